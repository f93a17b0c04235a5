"""The rules of each ledger format, and the code that only stored entries of earlier formats need."""
