# The callback refused two scripts that ran on 0.4.0

**Found by** a model acting as tester of the trainers.

| Script | Cause | Fix | Test |
|---|---|---|---|
| DDP wraps a parent of a module with BatchNorm. | DDP broadcasts the buffers before the module's forward pass begins the step. | The forward pass of a DDP wrapper that contains the module begins it. | `test_ddp_may_wrap_a_parent_of_the_module` |
| A hook calls `eval()` while only a submodule trains. | Only a change of the root's mode counted as one of the whole module. | So does a change that leaves no layer in training mode. | `test_hook_may_call_eval_on_a_module_whose_root_is_in_evaluation_mode` |

**Cost.** A hook's `eval()` of the only training submodule is undone without an error.
