"""A site's `vote_witness` covers the consortium and each of its studies."""

import pytest

from swarmledger.storage.marker import remove_markers

pytestmark = pytest.mark.slow


def test_study_resumes_after_a_reboot_of_a_bare_majority(create_consortium, tmp_path):
    consortium = create_consortium(3, start=False)
    (witness_path := tmp_path / "witness").mkdir()
    consortium.set_config(consortium[0], vote_witness="../../witness")
    consortium.start()
    study = consortium.create_study("trial")
    study.start_trainers()
    study.wait_for_round(2)
    assert len(list(witness_path.glob("*/*"))) == 2
    consortium[2].kill()
    consortium[0].kill()
    remove_markers(consortium[0].path)
    consortium.start(consortium[:1])
    study.wait_for_round(study[1].get_status()["committed_round"] + 2)
