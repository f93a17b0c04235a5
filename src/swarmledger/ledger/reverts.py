"""Which rounds a sequence of reverts has undone. A later revert to an undone round restores that round."""


def list_reverted_ranges(reverts: dict[int, int]) -> list[range]:
    """Return the rounds that the newest model does not descend from, the newest range first.

    `reverts` has the target of each reverting round, in ascending order. A range's `stop` is the round that undid it.
    """
    ranges: list[range] = []
    for round_number, target_round in reversed(reverts.items()):
        if not ranges or round_number < ranges[-1].start:
            ranges.append(range(target_round + 1, round_number))
    return ranges
