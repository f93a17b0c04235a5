# A restart after a checkpoint loses the records that an entry carried

**Found by** a model acting as tester of proposals, as a lead. Reproduced in the simulator.

**How it showed.** A joiner had a withdrawal only from the entry that admitted it. It was restored from a later backup, skipped to a checkpoint, and restarted before it had fetched the skipped entries. It then counted as a holder of all records, but had the withdrawn approval. A wrong entry would need the same at a majority.

**Cause.** Such records are stored only in their entry, which a start looked up in the history. A history that begins at a checkpoint does not list it.

**Fix.** The write that applies such an entry also stores its round, and a start reads that entry.

**Cost.** The data directory has one more value.

**Test.** `test_records_of_an_entry_survive_a_checkpoint_and_a_restart`.
