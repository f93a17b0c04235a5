# An override registered a subclass of the script's module

**Found by** a model acting as tester of the clients. A LightningModule whose base class registers its subclasses raised "already registered" at the first update. 0.3.0 was not affected.

**Cause.** An override gives the object a subclass, which ran the script's `__init_subclass__`.

**Fix.** That subclass is created while `__init_subclass__` is disabled, and without the constructor of the script's metaclass.

**Cost.** None.

**Tests.** `test_overrides_do_not_register_a_subclass_of_the_module`, `test_override_does_not_reach_a_metaclass`.
