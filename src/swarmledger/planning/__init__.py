"""The leader's plan for a round: the owners, the end of the collection and the merged list. No I/O."""
