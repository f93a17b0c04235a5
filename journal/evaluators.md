# Evaluators

## Problem

An external site could score a model only as a member. It then raised the majority, owned chunks, and its 0.60 was averaged with the internal 0.92. After the finish it could not be admitted at all, because only an entry changed the members.

## Decisions

None of the rejected options was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the role is | A second list in the configuration | A flag in the member record: every index, majority and group would have to skip it, and the consensus would need a new model check. |
| What applies an admission | The decision or entry whose commands complete the majority | An entry before the finish and a decision afterwards: two mechanisms, and an evaluator's admission would end a paused round. |
| Approvals | Ordinary proposals, which share their subjects with those about members | Own votes, as a consortium's studies have: `proposal list`, `approve`, `withdraw`, the warnings and the dashboard would each need a second case. |
| Scores of rounds | Own rows of the scoreboard, under the name that the evaluator signs | A filter by membership: the means already count former members when no member has a score. The command state: it would grow with the rounds, and each entry hashes it. |
| Model download | The catch-up, after the commit | The gather of a learner: it takes the owners' upload during the merge, and sees uncommitted models. |
| A consortium | A separate site that joins one study | A role in the consortium: the site would read every study's proposal, and need consents, drafts and a budget. |
| Statistics | An evaluator reads the totals, and contributes to none | Contributors are a bitmap over the members, which an evaluator's removal in a decision would have to abandon too. |

No promise, vote or majority counts an evaluator. Only the validity of commands and proposals reads the list, which follows from the committed records like the rest of the state. So the models in `spec/` are unchanged. The plan in ledger-format-5.md had the role in the admission, which would not have worked after the finish.

## An evaluator delayed the rounds

The leader waits for a learner that is catching up, so that it can join. An evaluator used the same heartbeats, and was awaited in every round. The members now drop those fields of its reports on arrival (`omit_round_reports`). The evaluator cannot omit them itself, because a new disk does not know its role until it has caught up.

Simulated seconds for 10 rounds of 3 members, with 12,000 parameters and `close_early` (`tests/simulator/test_evaluators.py`), one run each. Before the evaluator's start they took 18.0 s.

| The evaluator's link, in kB/s | Reports as sent | Without those fields |
|---|---|---|
| 3 | 35.2 | 17.1 |
| 15 | 21.8 | 16.2 |
| 25 | 17.6 | 17.2 |

## Checks

The fault scenario of that file passed 40 seeds with one group and 40 with several. It kills the evaluator and a member after each score, wipes the evaluator half of the time, and covers checkpoints, a removal, the finish and a readmission. The suite keeps two seeds.

## Costs and limits

- A member serves an evaluator only while it has a quorum, so a finished study needs a running majority even for a download.
- No decision records an evaluator's disk. After one wipe, each later start must reach a majority before the API answers reads of scores. The offline commands still read the disk.
- An evaluator cannot remove itself, because it signs no approval.

## Wrong guesses

- The changes were first described as `add` and `remove` with a role. A script that follows the members through an entry's changes would have counted the evaluator, so they got their own types.
- A former member's notice had only a round. An evaluator that was removed after the finish had that round already, and would never have fetched its removal. The notice now has the number of decisions.
