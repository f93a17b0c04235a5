"""Until `study upgrade`, the next release writes files that the installed one reads."""

import pytest

from harness.next_release import NEXT_FORMAT_VERSION, build_next_release
from harness.polling import wait_until
from harness.processes import run_command, run_json_command
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def next_command(tmp_path_factory):
    return build_next_release(tmp_path_factory.mktemp("next-release"))


def test_installed_release_founds_a_study_that_the_next_one_proposes(create_consortium, next_command):
    consortium = create_consortium(3, start=False)
    consortium[0].command = next_command
    consortium.start()
    arguments = consortium.list_creation_arguments("study", min_updates=3)
    proposal_id = run_json_command(*arguments, command=next_command)["proposal_id"]
    for site in consortium[1:]:
        wait_until(lambda site=site: site.request("GET", "/v1/proposals")["proposals"], f"the proposal at {site.name}")
        run_command("proposal", "approve", site.path, proposal_id)
    study = consortium.get_study("study")
    study.start_trainers()
    study.wait_for_round(1)
    # The site can still return to the installed release.
    consortium[0].stop()
    run_command("verify", consortium[0].path)


def test_audit_bundle_has_the_format_of_its_study(create_cluster, next_command, tmp_path):
    cluster = create_cluster(1, start=False)
    site, model_path = cluster[0], tmp_path / "model.safetensors"
    site.start(command=next_command)
    cluster.start_trainers()

    def write_bundle(format_version):
        wait_until(lambda: site.get_status()["format_version"] == format_version, f"format {format_version}")
        model_path.write_bytes(site.get_model(cluster.wait_for_more_rounds(1)))
        path = tmp_path / f"bundle-{format_version}.json"
        run_command("audit", site.path, "--model", model_path, "--output", path, command=next_command)
        run_command("verify", "--bundle", path, command=next_command)
        return path

    run_command("verify", "--bundle", write_bundle(LEDGER_FORMAT_VERSION))
    run_command("study", "upgrade", site.path, command=next_command)
    result = run_command("verify", "--bundle", write_bundle(NEXT_FORMAT_VERSION), check=False)
    assert result.returncode == 1 and "the audit bundle" in result.stderr
