"""One peer's part in elections, votes and replication. No I/O; time is an argument."""
