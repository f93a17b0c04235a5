"""An outbound-only site finds the members after it has lost data/, although no founder is left."""

import json

import pytest

from tests.support.cluster import wait_until


@pytest.mark.slow
def test_wiped_outbound_only_site_recovers_after_the_founders_have_left(create_study):
    cluster = create_study(1)
    founder, outbound_site = cluster[0], cluster.start_site(outbound_only=True)
    cluster.apply_change([founder], "add", record=outbound_site.record)
    members = [founder, outbound_site]
    for _ in range(2):
        joiner = cluster.start_site()
        cluster.apply_change(members, "add", record=joiner.record)
        joiner.wait_until_voting()
        members.append(joiner)
    cluster.apply_change(members[1:], "remove", member=founder.name)
    founder.wait_for_state("removed")
    founder.kill()
    seeds_path = outbound_site.path / "seeds.txt"
    wait_until(lambda: seeds_path.exists() and joiner.address in seeds_path.read_text(), "the stored seeds")
    outbound_site.wipe()
    outbound_site.start()
    outbound_site.wait_until_voting()


@pytest.mark.slow
def test_address_of_a_founder_is_stored_once_it_has_another_key(create_study):
    cluster = create_study(2)
    founders, outbound_site = cluster[:2], cluster.start_site(outbound_only=True)
    cluster.apply_change(founders, "add", record=outbound_site.record)
    outbound_site.wait_until_voting()
    founders[0].kill()
    joiner = cluster.add_site()
    for path in (joiner.path / "peer.toml", joiner.path / "member.json"):
        path.write_text(path.read_text().replace(joiner.address, founders[0].address))
    record = json.loads((joiner.path / "member.json").read_text())
    joiner.start()
    cluster.apply_change([founders[1], outbound_site], "replace", member=founders[0].name, record=record)
    seeds_path = outbound_site.path / "seeds.txt"
    wait_until(lambda: seeds_path.exists() and seeds_path.read_text().split() == [founders[0].address], "the seed")
