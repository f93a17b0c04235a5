# Code runs that the site never reviewed

**Found by** a model acting as tester of the agent.

**How it showed.** A site reviewed a sweep's code in one fold. After the other members had replaced another fold's code, `code approve` there approved it unseen. And `code propose` without `--command` approved and signed the other members' `sh -c ...`, which the site had revoked.

**Cause.** A study without a record of a review accepted any code. `code propose` inherited the command whatever the site had decided about it.

**Fix.** Without a record in the study, `code approve` accepts only the genesis's code, or what the site last showed or approved in another study. A prefix in `--hash` counts as typed only from 16 digits on, because a short one is cheap to collide with. `code propose` inherits only an approved command, and prints it.

**Rejected.** One set of all shown hashes for the site. The majority could then return to a version that the operator has seen and declined, between a `code show` and its `code approve`.

**Cost.** A script that approves later code needs `code show` or `--hash`.

**Test.** `test_unreviewed_code_and_its_command_are_not_approved` in `tests/agent/test_revocation.py`.
