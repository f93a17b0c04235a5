"""The checks that keep a faulty machine from changing a model. docs/guarantees.md states what they detect."""
