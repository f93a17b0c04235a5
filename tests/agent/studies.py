"""Studies with code, for the agent's tests."""

from tests.support.cluster import run_json_command, wait_until


def create_study(consortium, name, code_directory, peers=None, **settings):
    """The first of `peers` has approved the code. Each round needs every site."""
    peers = peers or consortium.peers
    options = "--code", code_directory, "--members", ",".join(peer.name for peer in peers)
    defaults = {"code": {"command": ["python", "train.py", name]}, "close_early": True, "min_updates": len(peers)}
    proposal_id = consortium.propose_study(name, *options, proposer=peers[0], **defaults | settings)
    consortium.approve_proposal(proposal_id, peers[1:])
    return consortium.get_study(name, peers)


def approve_code(peer):
    wait_until(lambda: (peer.get_status()["code"] or {}).get("is_stored"), f"the code at {peer.name}")
    run_json_command("code", "approve", peer.path)


def propose_code(peer, code_directory, command="python train.py"):
    """`peer` is the only member of its study."""
    previous_code = wait_until(peer.get_status)["code"] or {"hash": None}
    peer.wait_for_state("ready")
    run_json_command("code", "propose", peer.path, code_directory, "--command", command)
    wait_until(lambda: (peer.get_status()["code"] or previous_code)["hash"] != previous_code["hash"], "the new code")


def get_agent_states(peer):
    return {agent["member"]: (agent["state"], agent["exit_code"]) for agent in peer.get_status()["agents"]}


def wait_for_agent_state(peer, state, member=None):
    """Return the exit code that `peer` shows for `member`, by default for itself."""
    name = (member or peer).name

    def find_report():
        return (report := get_agent_states(peer).get(name)) and report[0] == state and report

    return wait_until(find_report, f"the state {state} of {name} at {peer.name}")[1]


def assert_full_rounds(study, round_count):
    """Require that the study finishes, and that each of its merges has every site."""
    study.wait_for_round(round_count, timeout_seconds=180)
    merges = [entry["updates"] for entry in study.assert_agreement()[1:] if entry["updates"]]
    assert merges and all(len(updates) == len(study) for updates in merges)
