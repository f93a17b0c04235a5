"""An audit bundle lists the scores of a published model by site, also if two sites have had one name."""

import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from swarmledger.ledger.commands.model_records import PublishModel, ScoreModel
from swarmledger.ledger.commands.published_models import describe_published_model
from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember
from tests.cli.test_incomplete_ledgers import audit_newest_model
from tests.ledger.builders import Study, hash_text


def audit_scores(cli, is_new_site):
    """Two keys score one model under the name site-2. Return the study, and the verified AUCs by label."""
    study = Study()

    def create_change_entry(change):
        approvers = [study.keys.index(key) for key in study.state.members.keys]
        return study.create_entry(proposals=[study.create_proposal(change)], approvers=approvers)

    def create_entries():
        study.commit_operation([0], PublishModel("local", hash_text("local"), 4096))
        study.commit_operation([2], ScoreModel("local", 900, {"auc": 0.6}))
        member = replace(study.records[3], name="site-2")
        if is_new_site:
            yield create_change_entry(RemoveMember("site-2", study.keys[2]))
            yield create_change_entry(AddMember(member))
        else:
            yield create_change_entry(ReplaceMember("site-2", study.keys[2], member))
        study.commit_operation([3], ScoreModel("local", 100, {"auc": 0.9}))
        yield study.create_entry([study.create_update(0)])

    audit_newest_model(cli, study, create_entries)
    (model,) = cli.get_json("verify", "--bundle", "bundle.json")["published_models"]
    return study, {item["member"].partition(" site ")[0]: item["metrics"]["auc"] for item in model["evaluations"]}


@pytest.mark.parametrize(
    ("is_new_site", "expected"), [(True, {"site-2": 0.9, "site-2 (former": 0.6}), (False, {"site-2": 0.9})]
)
def test_bundle_has_one_score_for_each_site(cli, is_new_site, expected):
    assert audit_scores(cli, is_new_site)[1] == expected


def test_bundle_with_the_scores_by_name_of_release_0_5_verifies_unless_it_is_edited(cli):
    study, path = audit_scores(cli, True)[0], Path("bundle.json")
    bundle, model = json.loads(path.read_text()), describe_published_model(*study.state.command_state.published_models)
    bundle["summary"]["published_models"] = [model]
    path.write_text(json.dumps(bundle))
    assert cli.get_json("verify", "--bundle", path)["published_models"] == [model]
    model["evaluations"][0]["metrics"]["auc"] = 0.6
    path.write_text(json.dumps(bundle))
    assert "'published_models' differs" in cli.invoke("verify", "--bundle", path)[2]
