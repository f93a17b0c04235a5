# Replacing disks or keys lost retained models

Found by models acting as testers of the operator's tools, of scale, of the core and of the manual's caveats.

| Symptom | Cause |
|---|---|
| After two `member replace` in turn, one lost disk took 37 of 40 models. | A joiner needed only the newest model, and never passed the gate of a new disk. |
| One damaged or deleted file made "Replace disks" lose a model. | A copy counted from the directory listing at its holder's start. |
| `status --check` passed on the only copy in a finished study, in the first seconds after a start, while joiners fetched old entries, just after another site had stopped, and with `quorum_margin = 0` in a study with several groups. | It passed whenever there was no warning, and a warning needs evidence. |
| In a finished study with several groups, a leaver waited for one particular member. | Only the expected leader counted copies. |

## Fix

One rule, in `archive/copy_survey.py`: a round is safe once a majority has replied that it has read the entry and the retained model since the caller began to wait. A new disk's vote, a joiner's admission, a leaver's release and `status --check` all use it.

- A joiner counts against the majority that includes all approved joiners, so two founders cannot become a minority that alone holds the old models. The members read their files for it only if it may stand in for a lost disk: in a replacement, or after any departure.
- The removal of an offline member waits until a majority of the rest holds the models. That of an online one does not, because the leaver hands them over.
- `status --check` needs one copy more than a majority, so that a majority remains after the erasure. It also needs a margin that is not thin. With two members it needs both, and at the only member it fails; a tester found that the first version passed there.
- `thin_quorum` without an absent neighbor appears after two failure timeouts. `member list` shows no `voting` for a member without a route.

Verification epochs in the heartbeats were not chosen. A requester cannot tell that its epoch is the newest, and every reboot would have made all members read all models. A request names the rounds and the maximum age, so holders share their reads and no clock is compared.

## Cost

- A new disk, a replacement and a leaver wait until the holders have read the models in question, or until the downloads end. Without `[retention]` that can take hours. A stolen key is therefore removed first.
- A joiner of a small study downloads every retained model before its admission, and cannot join if they do not fit.
- `status --check` reads every retained model at every member. Monitoring passes `--no-verify`.
- Each poll is one request to every member.

The script with two founders and three joiners no longer gets through its setup: the later joiners are not admitted within its 60 s, because their links need twice that for the models.

**Tests.** `tests/simulator/test_model_handover.py`, `tests/cli/test_status_check.py`
