# An override registered a subclass of the script's module

**Found by** a model acting as tester of the clients. A LightningModule whose base class registers its subclasses raised "already registered" at the first update. 0.3.0 was not affected.

**Cause.** An override gives the object a subclass, which ran the script's `__init_subclass__`.

**Fix.** That subclass gets a first base with an empty `__init_subclass__`. A metaclass still sees it.

**Cost.** None.

**Test.** `test_overrides_do_not_register_a_subclass_of_the_module`.
