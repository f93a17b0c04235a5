# The archive misses a global ignore file and malformed patterns

**Found by** a model acting as tester of the fix in `bug-archive-disagrees-with-git.md`, which had caused all three faults.

| How it showed | Cause | Fix |
|---|---|---|
| Outside a repository, a globally ignored file was shipped. | Dulwich takes an empty `XDG_CONFIG_HOME` for a directory, and reads no settings from Git's variables. | `git config` names the file. Dulwich does so only without Git. |
| A directory was shipped despite the pattern `data\`, which 0.5.0 refuses. | Only the `.gitignore` files inside the code's directory were checked, and Git skips such a pattern. | The enclosing ones, `info/exclude` and the global file are checked too. |
| `code hash` refused code that 0.5.0 had shipped with `// comment` in its `.gitignore`. | It applied the sender's checks, but a receiver cannot change the file. | It skips malformed patterns, because it ships nothing. |

**Cost.** Two more `git` processes per repository.

**Tests.** `test_global_excludes_file_is_that_of_git`, `test_malformed_pattern_outside_the_directory_is_an_error` and `test_installed_files_may_have_a_malformed_pattern` in `tests/training_code/test_selection.py`.
