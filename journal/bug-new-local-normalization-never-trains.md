# A local BatchNorm without parameters never trained beside a frozen backbone

**Found by** a model acting as tester of the clients: a linear probe scored 0.51 in a study of one site, and 0.98 alone.

**Cause.** Such a layer has no `requires_grad`, and counted as part of the backbone if all local parameters were frozen.

**Fix.** It must also have pretrained statistics. One that has seen no batch, or whose statistics the site has stored, follows the script's mode.

**Cost.** In an upgraded study, such a layer starts to train. The test of a frozen backbone now marks its layer as pretrained.

**Test.** `tests/client/test_torch.py::test_new_local_normalization_beside_a_frozen_backbone_is_trained`.
