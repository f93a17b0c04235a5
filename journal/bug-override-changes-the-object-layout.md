# A LightningModule whose first base is `Generic[T]` or `ABC` crashed after its first round

**Found by** a model acting as tester of the callbacks: "`__class__` assignment: object layout differs". 0.3.0 was not affected.

**Cause.** The fix of [bug-override-registers-a-subclass.md](bug-override-registers-a-subclass.md) gave an override's subclass another first base. Its layout differs from that of a class whose first base has empty `__slots__`.

**Fix.** The subclass has one base again. That class's `__init_subclass__` is replaced while the subclass is created.

**Cost.** A subclass that another thread of the script defines at that instant would miss the hook.

**Test.** `test_override_accepts_a_first_base_with_empty_slots`.
