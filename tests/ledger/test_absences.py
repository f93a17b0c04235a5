"""A member's absence starts with its first exclusion, whether or not that round merged."""

from msgspec.structs import replace

from swarmledger.ledger.entry import ExclusionReason
from tests.ledger.builders import Study


def test_round_without_a_merge_starts_only_the_absence_of_a_missing_member():
    study = Study(2)
    excluded = (0, ExclusionReason.NO_MERGE), (1, ExclusionReason.OFFLINE)
    study.commit_entry(replace(study.create_entry(), excluded=excluded))
    assert list(study.history.absences) == [study.keys[1]]
    study.commit_entry(study.create_entry([study.create_update(0)]))
    assert study.history.absences[study.keys[1]].first_round == 1
