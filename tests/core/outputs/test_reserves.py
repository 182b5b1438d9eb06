"""A folder that only 0.4.0 has delivered to gets its reserve for tombstones from a new leader."""

import pytest

from carousel.protocol.commands import Destination
from tests.support.deliveries import OWN, Moving
from tests.support.places import Place


def site_with_redos(*folders: str) -> Moving:
    site = Moving()
    for number, folder in enumerate(folders):
        site.places[folder] = Place("old")
        site.head(f"c{number}", destination=Destination(url=folder, path=OWN))
        site.settle()
        site.redo(f"c{number}", [0], f"fix{number}")
        site.settle()
    return site


def asked_by_a_new_leader(site: Moving) -> list[tuple[str, str]]:
    site.orders.clear()
    site.restart()
    site.wait(10_000)
    assert not site.engine.outputs.deliveries.alarms()
    return sorted(
        (it.url, it.mark) for it in site.orders_of("DeliverOutputs") if not it.delivery_items
    )


def test_each_folder_is_asked_once_while_it_has_something_to_collect():
    site = site_with_redos("/a", "/a", "/b")
    assert asked_by_a_new_leader(site) == [("/a", "old"), ("/b", "old")]
    site.collect("c0")
    site.collect("c2")
    assert asked_by_a_new_leader(site) == [("/a", "old")]


@pytest.mark.parametrize("trouble", ["fails", "hangs"])
def test_one_that_is_out_of_use_raises_no_alarm_and_holds_up_no_other(trouble):
    site = site_with_redos("/a", "/b", "/c")
    site.dead.add("/b")
    site.holds = lambda order: trouble == "hangs" and order.url == "/b"
    assert [url for url, _ in asked_by_a_new_leader(site)] == ["/a", "/b", "/c"]
