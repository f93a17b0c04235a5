# The archive ships ignored data and a token, and omits committed files

**Found by** models acting as testers of the agent and of the public interface.

**How it showed.** Another site unpacked a `patients.csv` that Git ignores: in a linked worktree, in a submodule, with `core.ignorecase`, and in a directory that the repository ignores as a whole. A committed `settings.json` that a later pattern matched was omitted without a notice, so every site trained with a default. A trainer's token in a `curl` header was shipped.

**Cause.** The selection parsed ignore files itself. It knew neither Git's index nor its layouts and settings, and it dropped all of a repository's patterns if one matched a parent directory. The token's pattern had to match a whole file.

**Fix.** In a repository, `git check-ignore` and `git ls-files` decide. Elsewhere, Dulwich's patterns do, and the translation of globs is deleted. The command lists what it ships and which tracked files it omits. It refuses an ignored root, a tracked file that a pattern matches, any warning of Git, and a token anywhere in a file. `code hash` reads the archive's files whatever the receiving site ignores.

**Rejected.** Shipping a tracked and ignored file, as Git would: it may be data that was added by mistake. Only naming it: the study would still start without it. `pathspec` had already disagreed with Git (`shipping-code.md`). Dulwich accepts a final backslash, as in `data\`, so that is still refused here.

**Cost.** A dependency on Dulwich, and one `git` process per directory and enclosing repository. Code in a repository needs Git.

**Tests.** `tests/training_code/test_selection.py`, whose two seeded tests compare both paths with `git ls-files`.
