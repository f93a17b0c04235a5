# The consortium's page hid proposals and stalls, and messages misled

**Found by** models acting as testers of the dashboard and of plain use.

| Symptom | Cause | Fix |
|---|---|---|
| No pending proposal was shown. | The page had no such list. | It uses the list of a study's page, with the proposals of studies. |
| A stalled study, or a frozen or stopped peer, was "ready". | The page had its own polling loop, and showed the raw state. | Both pages share `Poller` and `getRoundDelay`. |
| One stopped site gave one warning for each study. | The page printed the status's list. | `group_warnings` gives one for each cause, with its studies. |
| The chart was unreadable on a phone, and new studies changed its colors. | It scaled a fixed drawing, and colored by index. | It is drawn in pixels, and a name keeps its color while the page is open. |
| Back from a study failed. | Both pages stored their token under one key. | The key has the page's path. |
| Long names widened the page and the report. | Table headers did not wrap. | They do. |
| Links to rounds got no keyboard focus. | They were plain spans. | They take the focus and Enter. |
| Suggested commands failed in a consortium. | They said `SITE_DIR`. | `find_warnings` and the page say `STUDY_DIR` there. |
| `export` called a deleted study's model "not downloaded". | It did not check for the deletion. | It does. |
| `divergent_update` blamed the only site that had taken all steps. | It ignored `step_count`. | A distance that the steps explain is no divergence. Dividing by the steps' ratio was rejected, because it would hide a site with 10 times the steps and 50 times the distance. |

**Tests.** `tests/dashboard/test_page_layout.py`, `tests/consortium/test_open_site_bugs.py` and `tests/report/test_open_report_bugs.py`. All were expected failures before.
