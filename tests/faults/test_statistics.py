"""Pooled statistics on real peers: exact totals through kills, wipes and changes of the members, and their evidence."""

import base64
import json
import math
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from harness import HarnessError
from swarmledger import Client
from swarmledger.client.http import ApiConnection
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.statistic_records import AddStatistic
from swarmledger.ledger.encoding import encode_value
from swarmledger.ledger.entry import CommittedDecision
from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader
from tests.support.cluster import run_json_command, wait_until
from tests.support.consortium import Consortium

# It has 24 significant bits, so it gets no dither, and cancels exactly.
LARGE = math.ldexp(2**24 - 1, 973)
SITE_ARRAYS = [
    {"labels": np.array([450, 65, 7]), "moments": np.array([[LARGE, 0.1], [5e-324, -3.0]]), "scan_count": 2**60},
    {"labels": np.array([0, 1, 2], np.uint8), "moments": np.array([[1.0, 0.2], [5e-324, 1.0]]), "scan_count": 1},
    {"labels": [10, 20, 30], "moments": np.array([[-LARGE, 0.3], [0.0, 2.0]]), "scan_count": np.int32(2)},
]
EXPECTED_SUMS = {
    "labels": [460, 86, 39],
    "moments": [[1.0, math.fsum([0.1, 0.2, 0.3])], [1e-323, 0.0]],
    "scan_count": 2**60 + 3,
}


def submit_concurrently(peers, name, site_arrays=SITE_ARRAYS, **options):
    with ThreadPoolExecutor(len(peers)) as pool:
        list(
            pool.map(
                lambda peer, arrays: Client(peer.path).submit_statistics(name, arrays, **options), peers, site_arrays
            )
        )


def get_sums(peer, name):
    return {key: array.tolist() for key, array in Client(peer.path).get_statistics(name, 60).items()}


def assert_refused(peer, code, message, *arguments, **options):
    with pytest.raises(RequestError, match=message) as error:
        Client(peer.path).submit_statistics(*arguments, **options)
    assert error.value.code == code


def list_payloads(peer):
    with SiteReader(Site(peer.path)) as reader:
        commands = [command for item in reader.iterate_entries() for command in item.entry.list_commands()]
        commands += (command for item in reader.decisions for command in item.decision.commands)
    return [command.operation.payload for command in commands if isinstance(command.operation, AddStatistic)]


def test_clients_and_plain_http_get_the_exact_total(create_cluster, tmp_path, monkeypatch):
    cluster, name = create_cluster(3, start_paused=True), "../größe {1}/50% ?#"
    submit_concurrently(cluster.peers, name)
    assert all(get_sums(peer, name) == EXPECTED_SUMS for peer in cluster)
    shown = run_json_command("statistics", "show", cluster[1].path, name)
    assert shown == {"members": [peer.name for peer in cluster], "sums": EXPECTED_SUMS}

    body = {"arrays": {"counts": {"dtype": "int64", "values": [1, 2]}, "sum": {"dtype": "float64", "values": [3]}}}
    assert cluster[0].request("PUT", "/v1/statistics/http", body)["missing_members"] == shown["members"][1:]
    arrays = {"counts": [1, 2], "sum": [0.5]}
    assert_refused(cluster[0], "conflicting_statistics", "other values", "http", arrays)
    assert_refused(cluster[1], "invalid_statistics", "'sum' is int64 .* but float64", "http", arrays | {"sum": [1]})
    assert_refused(cluster[1], "invalid_statistics", "'sum' is missing", "http", {"counts": [1, 2]})
    assert_refused(cluster[1], "invalid_statistics", "overflow", "http", arrays | {"counts": [2**62, 0]})
    assert_refused(cluster[1], "invalid_statistics", "at least 3", "two", arrays, shown["members"][:2])
    assert_refused(cluster[1], "invalid_statistics", "unknown", "new", arrays, ["unknown"])
    Client(cluster[1].path, dry_run=True).submit_statistics("http", arrays | {"sum": [9.0]})
    Client(cluster[1].path).submit_statistics("http", arrays)
    with pytest.raises(RequestError, match=f"until these sites submit: {cluster[2].name}$"):
        Client(cluster[0].path).get_statistics("http", 0)
    with pytest.raises(HarnessError, match=f"until these sites submit: {cluster[2].name}"):
        run_json_command("statistics", "show", cluster[1].path, "http")
    assert run_json_command("statistics", "list", cluster[1].path)["statistics"] == [
        {"name": name, "state": "released", "missing_members": []},
        {"name": "http", "state": "open", "missing_members": [cluster[2].name]},
    ]

    run_json_command("token", "create", cluster[2].path, "--role", "trainer", "--output", tmp_path / "token")
    monkeypatch.setenv("SWARMLEDGER_URL", ApiConnection.from_site(cluster[2].path).url)
    monkeypatch.setenv("SWARMLEDGER_TOKEN_FILE", str(tmp_path / "token"))
    Client().submit_statistics("http", arrays)
    assert Client().get_statistics("http")["sum"].tolist() == [4.0]
    assert cluster[0].request("GET", "/v1/statistics/http?wait=5")["sums"] == {"counts": [3, 6], "sum": [4.0]}


@pytest.mark.parametrize(
    ("arrays", "message"),
    [
        ({}, "1 to 256 arrays"),
        ({"": [1]}, "printable"),
        ({"a": [1.0, np.inf]}, "finite"),
        ({"a": np.array([2**63], np.uint64)}, "overflow"),
        ({"a": [2**70]}, "got object"),
        ({"a": ["1"]}, "integers or floats"),
        ({"a": np.ma.array([1, 2], mask=[0, 1])}, "unmasked"),
        ({"a": [[1], [1, 2]]}, "cannot be converted"),
        ({"a": np.broadcast_to(0, 10**10)}, "the limit is"),
    ],
)
def test_client_refuses_invalid_arrays_without_a_request(arrays, message, tmp_path):
    (tmp_path / "peer.toml").write_text('api_listen = "127.0.0.1:1"')
    (tmp_path / "api.token").write_text("token")
    with pytest.raises(RequestError, match=message):
        Client(tmp_path, dry_run=True).submit_statistics("name", arrays)


@pytest.mark.slow
def test_kills_and_wipes_lose_no_submission_and_reuse_no_mask(create_cluster):
    cluster = create_cluster(3, secure_aggregation=True)
    cluster.start_trainers()
    for index, peer in enumerate(cluster):
        cluster.wait_for_all_voters()
        Client(peer.path).submit_statistics("cohort", SITE_ARRAYS[index])
        peer.kill()
        peer.wipe()
        peer.start()
        assert_refused(peer, "conflicting_statistics", "other values", "cohort", SITE_ARRAYS[index - 1])
        Client(peer.path).submit_statistics("cohort", SITE_ARRAYS[index])
    cluster.wait_for_all_voters()
    # Every site now submits with a new disk, and one is killed during its requests.
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(lambda: [submit_concurrently(cluster.peers, f"fold-{index}") for index in range(10)])
        get_sums(cluster[0], "fold-1")
        cluster[0].kill()
        cluster[0].start()
        future.result()
    for peer in cluster:
        assert all(get_sums(peer, name) == EXPECTED_SUMS for name in ["cohort", *(f"fold-{i}" for i in range(10))])
        peer.kill()
    assert len(set(list_payloads(cluster[1]))) == 3 * 11
    assert run_json_command("statistics", "show", cluster[2].path, "cohort")["sums"] == EXPECTED_SUMS


@pytest.mark.slow
def test_removal_abandons_a_statistic_and_a_selection_needs_consent(create_cluster):
    cluster = create_cluster(4, start_paused=True)
    peers, names = cluster.peers[:3], [peer.name for peer in cluster]
    Client(peers[0].path).submit_statistics("selected", {"ages": [1]}, names[:3])
    assert_refused(peers[1], "invalid_statistics", "members must be", "selected", {"ages": [1]})
    assert_refused(cluster[3], "invalid_statistics", "not among", "selected", {"ages": [1]})
    assert_refused(cluster[3], "invalid_statistics", "differ by only 1", "everybody", {"ages": [1]})
    submit_concurrently(peers, "cohort")
    for peer in peers:
        run_json_command("member", "remove", peer.path, names[3])
    with pytest.raises(RequestError, match=f"removed or replaced before they submitted: {names[3]}"):
        get_sums(peers[0], "cohort")
    submit_concurrently(peers, "selected", [{"ages": [1]}] * 3, members=names[:3])
    submit_concurrently(peers, "cohort-2")
    assert (get_sums(peers[1], "selected"), get_sums(peers[1], "cohort-2")) == ({"ages": [3]}, EXPECTED_SUMS)


@pytest.mark.slow
def test_largest_statistics_outlast_the_command_limit_of_a_round(create_cluster):
    cluster, values = create_cluster(3, start_paused=True), np.arange(65536)
    for index in range(6):
        submit_concurrently(cluster.peers, f"histogram-{index}", [{"bins": values + index}] * 3)
        assert get_sums(cluster[index % 3], f"histogram-{index}") == {"bins": (3 * (values + index)).tolist()}
    assert cluster.get_committed_round() >= 1


@pytest.mark.slow
def test_bundle_proves_the_totals_from_before_and_after_the_finish(create_cluster, tmp_path):
    cluster = create_cluster(3, max_rounds=2, start_paused=True)
    submit_concurrently(cluster.peers, "before")
    for peer in cluster.peers[:2]:
        run_json_command("study", "resume", peer.path)
    cluster.start_trainers()
    for peer in cluster:
        peer.wait_for_state("finished")
    submit_concurrently(cluster.peers, "after")
    cluster[0].kill()
    cluster[0].wipe()
    cluster[0].start()
    assert get_sums(cluster[0], "after") == EXPECTED_SUMS
    wait_until(lambda: run_json_command("verify", cluster[0].path), "a valid directory")
    path = tmp_path / "bundle.json"
    run_json_command("audit", cluster[0].path, "--model", cluster.model_path, "--output", path)
    expected = {"members": [peer.name for peer in cluster], "sums": EXPECTED_SUMS}
    assert run_json_command("verify", "--bundle", path)["statistics"] == {"before": expected, "after": expected}

    original = path.read_text()
    bundles = [json.loads(original) for _ in range(3)]
    bundles[0]["summary"]["statistics"]["after"]["sums"]["labels"][2] += 1
    bundles[1]["decisions"].pop()
    committed = msgspec.msgpack.decode(base64.b64decode(bundles[2]["decisions"][-1]), type=CommittedDecision)
    uncertified = replace(committed, certificate=replace(committed.certificate, votes=committed.certificate.votes[:1]))
    bundles[2]["decisions"][-1] = base64.b64encode(encode_value(uncertified)).decode()
    for bundle, message in zip(bundles, ["'statistics' differs", "'statistics' differs", "1 votes"], strict=True):
        path.write_text(json.dumps(bundle))
        with pytest.raises(HarnessError, match=message):
            run_json_command("verify", "--bundle", path)


@pytest.mark.slow
def test_studies_of_a_consortium_have_separate_statistics(tmp_path):
    consortium = Consortium(tmp_path, 3)
    try:
        consortium.start()
        assert_refused(consortium[0], "bad_request", "studies/NAME", "cohort", SITE_ARRAYS[0])
        studies = [consortium.create_study(name, max_rounds=1) for name in ("first", "second")]
        for study in studies:
            wait_until(lambda study=study: all(len(peer.get_status()["members"]) == 3 for peer in study), "all members")
        studies[1].start_trainers()
        for peer in studies[1]:
            peer.wait_for_state("finished")
        for study in studies:
            submit_concurrently(study.peers, "cohort")
            assert all(get_sums(peer, "cohort") == EXPECTED_SUMS for peer in study)
        assert len({payload for study in studies for payload in list_payloads(study[0])}) == 6
    finally:
        consortium.close()


@pytest.mark.slow
def test_three_totals_that_determine_the_values_of_one_site_are_refused(create_cluster):
    cluster = create_cluster(5, start_paused=True)
    names = [peer.name for peer in cluster]
    for start in (0, 2):
        arrays = [{"counts": [start + index + 1]} for index in range(3)]
        submit_concurrently(
            cluster.peers[start : start + 3], f"total-{start}", arrays, members=names[start : start + 3]
        )
    members = [*names[:2], *names[3:]]
    assert_refused(cluster[0], "invalid_statistics", "combination", "third", {"counts": [7]}, members)
    Client(cluster[0].path).submit_statistics("third", {"ages": [70]}, members)


@pytest.mark.slow
@pytest.mark.parametrize("is_in_entry", [False, True])
def test_renamed_array_is_recognized_by_its_values(create_cluster, is_in_entry):
    cluster = create_cluster(4, start_paused=True)
    submit_concurrently(cluster.peers[:3], "first", members=[peer.name for peer in cluster[:3]])
    if is_in_entry:
        for peer in cluster[:3]:
            run_json_command("study", "resume", peer.path)
        cluster.wait_for_all_voters()
        wait_until(lambda: cluster[0].get_status()["committed_round"], "the entry")
    for values in (SITE_ARRAYS[0]["labels"].astype(float), SITE_ARRAYS[0]["moments"].ravel()):
        assert_refused(cluster[0], "invalid_statistics", "another name", "second", {"other": [1], "renamed": values})
    submit_concurrently(cluster.peers, "second", [{"ages": [40, 50, 60]}] * 4)
    assert get_sums(cluster[3], "second") == {"ages": [160, 200, 240]}


@pytest.mark.slow
def test_equal_small_counts_do_not_block_a_statistic_of_more_sites(create_cluster):
    cluster = create_cluster(4, start_paused=True)
    arrays = [{"scanners": count, "has_modality": [1] * 20} for count in (1, 3, 2)]
    submit_concurrently(cluster.peers[:3], "equipment", arrays, members=[peer.name for peer in cluster[:3]])
    arrays = [{"deaths": count, "has_label": [1] * 20} for count in (14, 9, 2, 7)]
    submit_concurrently(cluster.peers, "outcomes", arrays)
    assert get_sums(cluster[3], "outcomes") == {"deaths": 32, "has_label": [4] * 20}
