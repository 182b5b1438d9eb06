"""Each manifest names the one before it, and a name is claimed wherever it is in a path."""

from carousel.protocol import commands as c
from tests.support.deliveries import OWN, URL, Moving, Restorable

ROUTES = (c.Route(files=("*",), url="s3://shared"),)


def detours(site, name: str) -> list[bool]:
    sent = (it for order in site.orders_of("DeliverOutputs") for it in order.delivery_items)
    return [bool(it.detour) for it in sent if it.campaign == name]


def test_the_manifests_form_one_chain_across_leaders_and_restores():
    site = Restorable(path=OWN)
    saved = site.back_up()
    for task in range(3):
        site.redo("reco", [task], f"fix-{task}")
        site.settle()
        site.restart()
    site.restore(saved)
    written = [it for it in site.orders_of("WriteManifest") if not it.intent]
    assert [it.previous for it in written] == [0, *(it.number for it in written[:-1])]


def test_a_forgotten_namesake_is_noticed_at_a_route():
    site = Moving(path=OWN)
    saved = site.back_up()
    for url in "s3://old", "s3://new":
        site.restore(saved)
        site.step("step", "reco", destination=c.Destination(url=url, routes=ROUTES))
        site.settle()
    assert detours(site, "step") == [False] * 4 + [True] * 4


def test_so_is_that_of_a_redo():
    site = Restorable(path=OWN)
    saved = site.back_up()
    for name in "old", "new":
        site.restore(saved)
        site.head(name, destination=c.Destination(url=URL))
        site.settle()
        site.redo(name, [0], "fix")
        site.settle()
    assert detours(site, "fix") == [False, True]


def test_one_redos_route_that_is_down_holds_up_no_other():
    site = Moving()
    site.dead = {"/away"}
    site.redo("reco", [0], "fix")
    site.amend("fix", routes=(c.Route(files=("*",), url="/away"),))
    site.wait(100)
    site.redo("reco", [1], "other")
    site.wait(500)
    assert site.status("other").delivered == 1
