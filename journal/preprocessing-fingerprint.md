# The preprocessing fingerprint

Sites that derive spacing and normalization from their own data, as nnU-Net does, train tensors of equal shapes on different inputs. They merge, and each site's own score looks good.

| Option | Result |
|---|---|
| The first merged update sets the study's fingerprint. | Rejected: a race decides which site is right, every update header grows, and the others learn of it after a round of training. |
| A setting, compared only if both sides have a value | Rejected: one forgotten line on either side silently disables the check. |
| A setting that must equal the trainer's value, where none equals only none | Chosen |

Members are trusted, so the site's own peer checks it, and entries are unchanged. The client compares it with the status before it downloads a model. The peer checks each update before reading its body, for plain HTTP, and each score, which would otherwise rank models by wrong inputs.
