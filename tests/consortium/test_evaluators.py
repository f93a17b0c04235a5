"""An evaluator of one study is no member of the consortium."""

import pytest

from harness import HarnessError
from swarmledger import Client
from tests.consortium.test_isolation import SHORT_IDLE_COMMAND, wait_for_suspension
from tests.faults.test_evaluators import admit_evaluator, create_score
from tests.support.cluster import PeerProcess, run_command, run_json_command, wait_until


@pytest.mark.slow
def test_evaluator_resumes_a_suspended_study_and_scores_it(create_consortium):
    consortium = create_consortium(3, start=False)
    for peer in consortium:
        peer.command = SHORT_IDLE_COMMAND
    consortium.start()
    study = consortium.create_study("study", max_rounds=2, min_updates=3)
    study.start_trainers()
    study.wait_for_round(2)
    study.stop_trainers()
    path, port = consortium.directory / "external", consortium.ports.reserve(1)
    consortium.initialize_site(path, "external", None, f"127.0.0.1:{port}")
    with pytest.raises(HarnessError, match="--role evaluator"):
        run_command("join", path, study[0].path / "genesis.json")
    run_command("join", path, study[0].path / "genesis.json", "--role", "evaluator")
    consortium.peers.append(evaluator := PeerProcess(path))
    with pytest.raises(HarnessError, match="belongs to one study"):
        admit_evaluator(consortium, evaluator)
    admit_evaluator(study, evaluator)
    wait_for_suspension(study)

    evaluator.start()
    client = Client(path)
    client.submit_evaluation(client.get_model().round, {"auc": 0.6}, 7)
    evaluator.kill()
    wait_for_suspension(study)
    members = run_json_command("member", "list", study[2].path)["members"]
    assert [member["online"] for member in members] == [True] * 3
    assert Client(study[2].path).get_evaluator_scores(2) == [create_score(evaluator, 0.6, 7)]

    proposal_id = run_json_command("study", "delete", study[0].path)["proposal_id"]
    consortium.approve_proposal(proposal_id, [consortium[1]])
    wait_until(lambda: all(consortium.get_states(peer) == {"study": "deleted"} for peer in consortium[:3]))
    evaluator.start()
    (warning,) = wait_until(lambda: [item for item in evaluator.get_status()["warnings"] if "majority" in item])
    assert "if they have deleted the study" in warning
