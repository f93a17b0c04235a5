"""The members' signed requests that the log orders, and the state machine that applies them. No I/O.

To add a kind of command, add its record to `Operation` and its results to `CommandState` (`records.py`), and handle it
in `_check_operation` and `apply_commands` (`machine.py`). A peer sends it with `CommandSubmitter.submit_command`.
"""
