"""The checks that keep a faulty machine from changing a model. spec/fault-handling.md states what they detect."""
