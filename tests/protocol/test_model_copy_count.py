"""The compressed replica count equals a count per round."""

from types import SimpleNamespace

from hypothesis import given
from hypothesis import strategies as st

from swarmledger.protocol.model_copy_count import ModelCopyState, count_replicas, decode_rounds, encode_missing_rounds

LAST_ROUND = 5
REPORTS = st.tuples(st.integers(0, LAST_ROUND + 2), st.sets(st.integers(0, LAST_ROUND + 2)), st.booleans())


class Members(set):
    @property
    def majority(self):
        return len(self) // 2 + 1


def count(member_count, reports, last_round=LAST_ROUND):
    """`reports` maps a key to (last round, missing rounds, has lost state). Keys from `member_count` are leavers."""
    state = SimpleNamespace(members=Members(range(member_count)), round=last_round, is_trusted=lambda *_: True)
    online = {
        key: SimpleNamespace(
            status=SimpleNamespace(voter=SimpleNamespace(has_lost_state=has_lost_state, incarnation=b"")),
            progress=SimpleNamespace(missing_rounds=encode_missing_rounds(last, [n for n in missing if n <= last])),
        )
        for key, (last, missing, has_lost_state) in reports.items()
    }
    return count_replicas(state, online)


@given(st.integers(1, 5), st.dictionaries(st.integers(0, 5), REPORTS, min_size=2))
def test_states_match_a_count_per_round(member_count, reports):
    members, majority, expected = set(range(member_count)), member_count // 2 + 1, []
    for number in range(LAST_ROUND + 1):
        informed = {key for key, (last, _, _) in reports.items() if number <= last}
        holders = {key for key in informed if number not in reports[key][1]}
        lacking = informed & members - holders
        if len(informed & members) < majority:
            break
        if len(holders & members) >= majority:
            expected.append(ModelCopyState.REPLICATED)
        elif not holders and lacking == members:
            expected.append(ModelCopyState.LOST)
        elif not holders and sum(not reports[key][2] for key in lacking) >= majority:
            expected.append(ModelCopyState.UNAVAILABLE)
        else:
            may_be_replicated = len(members - lacking) >= majority
            expected.append(ModelCopyState.UNCONFIRMED if may_be_replicated else ModelCopyState.UNDER_REPLICATED)
    result = count(member_count, reports)
    assert (decode_rounds(result.states, LAST_ROUND).tolist() if result else []) == expected


def test_count_of_a_long_study_with_many_members_stays_small():
    result = count(1000, dict.fromkeys(range(1000), (50_000, range(0, 50_000, 1000), False)), 50_000)
    assert (decode_rounds(result.states, 50_000) == ModelCopyState.LOST).sum() == 50
    assert len(result.states) < 300


def test_invalid_report_has_no_rounds():
    assert len(decode_rounds(b"invalid", 10)) == 0
