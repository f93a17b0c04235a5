# The upgrade steps omitted `confirm-disk` for directories of 0.1.0

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** after a direct upgrade from 0.1.0, rounds stalled with every member online until `confirm-disk` ran.
- **Cause:** the changelog gave that step only for directories of 0.3.0.
- **Fix:** the changelog has the step. The upgrade still needs it, and no test covers the text.
- **Cost:** One command at the sites of such an upgrade.
