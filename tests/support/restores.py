"""Restores of a catalog in virtual time."""

from carousel.core.catalog.records import RestoredFromBackup
from carousel.protocol.base import first_id
from carousel.protocol.storage import SetShare, StorageHello
from tests.support.scheduler import Site, tidy


def roomy_site() -> Site:
    site = Site(tidy(120), shares=[10] * 4, pools={"grid": (1, 50)})
    for node in site.nodes.storage.values():
        node.most_bytes = site.cap_bytes
    site.fail_over()
    return site


def restore(site: Site) -> None:
    site.catalog.apply(RestoredFromBackup(site.now, first_id(3)))
    site.fail_over()
    for _, hello in site.nodes.wire.sent:
        if isinstance(hello, StorageHello):
            hello.last_share_bytes = hello.share_bytes
    site.wait(1_000)


def last_orders(site: Site) -> dict[str, SetShare]:
    """What each node has on its disk, from now on."""
    orders = {}
    for name, node in site.nodes.storage.items():

        def receive(message, now, name=name, then=node.receive):
            if isinstance(message, SetShare):
                orders[name] = message
            then(message, now)

        node.receive = receive
    site.fail_over()
    site.wait(100)
    return orders
