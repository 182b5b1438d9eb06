"""A running process learns of coordinators that are added."""

from msgspec.structs import replace

from carousel.config import Site
from carousel.consensus.peers import Peers
from carousel.net import search
from carousel.site import init
from tests.support.sites import make_site


def test_they_are_learnt_from_the_file_or_the_leader_but_not_by_a_coordinator(tmp_path):
    three = make_site(tmp_path, coordinators=3).cluster
    init.save(tmp_path, replace(three, coordinator=three.coordinator[:1]))
    by_file, by_leader, coordinator = Site(tmp_path), Site(tmp_path), Peers(Site(tmp_path)).site
    grown = init.save(tmp_path, three)
    search.take_up_addresses(by_leader, search.addresses(grown))
    assert search.addresses(by_leader) == search.addresses(grown)
    assert by_file.coordinator_urls() == grown.coordinator_urls()
    assert list(coordinator.coordinator_urls()) == ["c1"]
