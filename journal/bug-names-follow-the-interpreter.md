# A ledger rule followed Python's Unicode version

**Found by** a model acting as tester of the assumptions about libraries.

**Symptom.** A peer on Python 3.12 committed a model whose name has a character of Unicode 15. Every member on Python 3.11 refused that decision for good.

**Cause.** The rules used `str.isprintable`, `str.casefold` and `unicodedata.normalize`, which follow the interpreter's tables.

**Fix.** `ledger/names.py` uses the tables of Unicode 3.2, which every interpreter has, and accepts all later characters. Accepting more changes no state, so that needs no format, and a stuck member recovers with the upgrade. Requests keep the stricter check. The comparison of two studies' names does change the state, so only format 6 folds their case by the fixed tables.

**Failed attempt.** `ucd_3_2_0.normalize` alone still gave different results under 3.11 and 3.12, because it orders marks by the interpreter's combining classes. Later characters are therefore replaced first. With that, the three functions gave equal results for every code point under Python 3.11, 3.13 and 3.15.

**Test.** `tests/ledger/test_names.py`

## An earlier Python could not use a committed name

**Found by** a model acting as tester of this fix.

**Symptom.** A site on Python 3.12 opened a statistic and published a model with such a name. The members on 3.11 accepted both, but refused their own sites' submissions, downloads and scores, so the total never appeared.

**Cause.** The client and the peer applied the interpreter's check to every request.

**Fix.** Only the peer applies it, and only to a name that the request creates.

**Test.** `test_site_uses_the_names_that_a_later_python_has_committed`
