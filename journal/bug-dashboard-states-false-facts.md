# The dashboard and the `excluded` warning stated false facts

**Found by** a model acting as tester of the dashboard, in Chromium on real peers.

| Symptom | Cause | Fix |
|---|---|---|
| A chart jumped when two sites returned, and lay above the best round. | The data did not say which scores include estimates. | Points, headlines and details mark them, and the best round says how models are compared. |
| A cause of absence that recurred had no round, and lost its warning. | `History.absences` kept one round per reason. | It keeps the last five changes of the reason. |
| A site that was back read "missing", and those that were down had no text. | The row described only the last merge. | It also says "online again" or "offline now". `excluded` is silent without a quorum. |
| A joiner showed "No model has a score yet" and "None". | An absent round counted as an empty one. | A peer that may lack rounds says "Not known yet". |
| An outage of four rounds was blamed on the trainer. | The warning took the last reason, a deadline missed on return. | It takes the last reason if that lasts two merges, and else the most frequent one. |

Smaller ones: a stopped trainer under a green "Merged", a reverted headline, an ended or lost trainer drawn as "no merge" or "late", an invalid round that showed the newest, times without a zone, a badge that flickered with slow answers, backticks dropped from a name, and names hidden on a phone.

**Cost.** The history holds up to five causes for each absent member, and each score has the count of its estimates. Not measured.

**Tests.** `tests/dashboard/test_statements.py`, with 70 members in several groups, and `tests/api/test_exclusion_warning.py`.
