# Hiding the site's key from shipped code

## Problem

The agent started shipped code as its own user, who owns `identity.key` and `api.token`. A script that packs its parent directories into a log upload would send both away. A model acting as a reader of the manual listed it.

## Options

Only the chosen one was built.

| Option | Result |
|---|---|
| Another user | It needs root or a `sudo` rule, so it cannot be a default. |
| Landlock | It only grants access, by directory. Denying `~/site` then denies every new file directly in `~`, and in `/tmp` if the site is below it. It also forbids mounts, and so Apptainer. |
| Bubblewrap | It is one more program that each node needs, with the same need for user namespaces. |
| `/dev/null` over each secret | The kernel drops such a mount when the peer replaces the file, and a later study's token has none. |
| An empty tmpfs over the site directory, in a user namespace | Chosen. The work directory, the sockets' directory and the operator's subdirectories are mounted back. |

The mounts are made in one namespace, and the command runs in a nested one, where they are locked. Root keeps all IDs there, because with only its own it could not read a data set of another user.

A bound file would keep its old content after a renewal, so every run now has a copy of the certificate, which the agent updates.

## Costs and limits

- The agent refuses to start without user namespaces, and setuid programs do not work in one. `hide_site_directory = false` is the way back. Apptainer, Docker and GPUs were not tried in the namespace.
- Hostile code can still change the user's other files, such as the agent's Python packages, or start a process outside through Slurm. That needs another user or a container, and has an expected failure in `tests/agent/test_open_agent_bugs.py`.

`tests/agent/test_isolation.py` has the tests. Its first one reads both secrets with the setting off.
