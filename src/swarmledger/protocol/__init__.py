"""The messages between the members, and what a peer knows from them. No I/O; time is an argument."""
