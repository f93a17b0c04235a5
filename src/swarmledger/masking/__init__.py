"""The seeds, secret shares and ring scale of secure aggregation. No I/O."""
