# Invariants of proposals

A change to this code must keep each of these. `simulator/requests.py` checks 1 to 5 against the acknowledged requests.

1. An entry applies only what a majority of its own members approves. A site removes itself alone, and turning secure aggregation off needs every member.
2. An entry ends every other proposal about its subjects, and no ID recurs. All peers derive an ID from the state alone.
3. A site approves at most one of two contradicting changes: its newer request. It approves nothing that is invalid after its other approvals.
4. Once a request is answered, no entry ignores it. That covers later ballots, the votes of earlier ballots, and later members.
5. A peer approves something without a request only to renew a correction whose mistake was applied, or to approve its own change under the ID of format 3 too.
6. A site's records have one order, which survives the loss of its disk. None counts after the site's removal.
7. A proposal of format 3 stays only if the ledger shows that no entry has ended it.

## Two results that are no bugs

**A deferred proposal can lose its majority when the members change.** Keeping the earlier majority would count the approval of a removed, perhaps stolen key. Two majorities of different members also need not intersect, so a change and its correction could both apply. Making the membership change wait would let an absent joiner delay the removal of a stolen key. The members that have not approved get `proposal_waiting`, and one more approval applies the change.

**An approved change that another one makes invalid applies once it is valid again.** Requests that exclude each other are refused, so this needs a race, or a member's deferred removal of itself. Its approvals were never withdrawn, and ending it would lose them, for example those of a removal that only waits for an addition. It used to wait silently; now every peer warns.

`tests/simulator/test_changed_majority.py` shows both.
