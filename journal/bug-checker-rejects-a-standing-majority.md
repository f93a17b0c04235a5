# The history checker rejected a change that a majority still approved

Found by one run of `test_every_scenario_passes`: "entry 9 applies {'training.choice': 10}, which only [] still request".

One of six sites proposed the value, `cluster approve --all` approved it at the others, and the proposer and a second site then corrected it before the next entry. The stored entry has the signed records of the four other sites. None of them had an acknowledged correction, so the entry was right.

The check also demanded that a request which names the change still stood at the entry, so that `--all` cannot revive an old proposal unnoticed. It now accepts one that stood when `--all` ran. The majority's approvals must still stand at the entry.

`test_approval_of_all_proposals_covers_only_standing_requests` has a correction before and after that command. The product is unchanged.

That first version would have passed a second `--all` that revives a proposal which every site had corrected since the first. The command now counts only for values that a member still requests, which `test_second_approval_of_all_proposals_cannot_revive_a_corrected_one` shows. Cost: none.
