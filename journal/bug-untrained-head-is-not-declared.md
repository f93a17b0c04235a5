# An untrained head was not declared

A secure sum then revealed the head of the only site that trained it, because every member can compute the other sites' weight decay. There were three causes:

| Cause | Fix |
|---|---|
| With a closure, as in Lightning, the gradients were read after the step, when FedProx had added to them. | The monitor wraps the closure, inside FedProx's wrapper. |
| Each step read all parameters, also those to which another optimizer's FedProx had added. | A step reads its optimizer's parameters. |
| Any `modify_model` block cancelled all declarations of its round. | Only a change of the tensor itself cancels its declaration. |

The opposite error gave a wrong model: an EMA teacher or a manually updated layer with zero gradients was declared, and kept its initial values. A parameter is now declared only if nothing but its own optimizer has moved it, which a checksum after each of its steps shows.

The first fix omitted a `modify_model` change of such a tensor, with a warning. That loses the script's training, and a change inside a step has the same problem. The price of keeping both: a change that depends on no data, such as a clamp that alters the head, counts as a contribution.

The test is `tests/client/test_torch_untrained.py`.
