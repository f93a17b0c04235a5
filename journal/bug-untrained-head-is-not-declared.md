# An untrained head was not declared

A secure sum then revealed the head of the only site that trained it, because every member can compute the other sites' weight decay. There were three causes:

| Cause | Fix |
|---|---|
| With a closure, as in Lightning, the gradients were read after the step, when FedProx had added to them. | The monitor wraps the closure, inside FedProx's wrapper. |
| Each step read all parameters, also those to which another optimizer's FedProx had added. | A step reads its optimizer's parameters. |
| Any `modify_model` block cancelled all declarations of its round. | It cancels none. |

Cancelling only the declarations of the tensors that the block has changed would keep the leak for a clamp of all weights, which depends on no data either. So such a change of a tensor with zero gradients is omitted, with a warning. A tensor without `requires_grad` has no gradient, and is never declared.

The test is `tests/client/test_torch_untrained.py`.
