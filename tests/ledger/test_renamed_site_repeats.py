"""A site finds the earlier updates of a former key that had another name."""

import pytest

from swarmledger.masking.earlier_sums import list_earlier_sums
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import TensorSpec
from tests.ledger.builders import Study, hash_text
from tests.ledger.test_score_identity import admit_key, remove_key, replace_key


@pytest.mark.parametrize(("site_index", "expected_count"), [(5, 1), (1, 0)])
def test_renamed_site_declares_the_plain_update_of_its_former_key(site_index, expected_count):
    study, distances = Study(), {"distance": 2.0, "matrix_distance": 1.0}
    entry = study.create_entry([study.create_update(0, **distances)])
    study.commit_entry(entry)
    replace_key(study, 0, 5)
    remove_key(study, 5)
    admit_key(study, 5, "renamed")
    header = study.create_update(site_index, update_hash=hash_text("other metadata"), **distances)
    layout = ModelLayout([TensorSpec("weight", "F32", (32, 32))])
    records = list_earlier_sums(study.history, entry, study.signers[site_index], header, (2.0, 1.0), layout)
    assert [record.was_unmasked for record in records] == [True] * expected_count
