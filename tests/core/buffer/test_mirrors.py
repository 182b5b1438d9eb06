"""A much-read file is on several nodes, in room that nothing else needs."""

from collections import Counter
from types import SimpleNamespace

import pytest

from carousel.core.buffer import mirrors
from carousel.protocol.commands import ChangeNode, Limit
from carousel.protocol.tape import Need
from tests.support.node_faults import bring_back, holder
from tests.support.online_files import ask
from tests.support.scheduler import FILE_BYTES, Site, tidy


def holding_mirrors(site):
    for node in (nodes := list(site.nodes.storage.values())):
        node.hold_mirrors()
    return nodes


def held(node):
    return list(node.mirrors.whole.values())


def sharing_one_file(monkeypatch, share=100):
    monkeypatch.setattr(mirrors, "CLAIMS_PER_MIRROR", 150)
    site = Site(tidy(200), shares=[share] * 4)
    nodes = holding_mirrors(site)
    site.submit("reco", [[0, file] for file in range(1, 200)])
    site.until(lambda: site.runs)
    site.wait(2)
    return site, nodes


def with_mirrors(nodes):
    return [node for node in nodes if held(node) and node.alive]


def test_attempts_are_spread_over_all_holders_and_the_mirrors_go_with_the_file(monkeypatch):
    site, nodes = sharing_one_file(monkeypatch)
    holders = {node.name for node in (*with_mirrors(nodes), holder(site, 0))}
    assert len(holders) == 3 and {it.file for node in nodes for it in held(node)} == {0}
    firsts = Counter()
    site.started = lambda run: firsts.update(run.attempt.inputs[0].holders[:1])
    site.finish()
    assert firsts.keys() == holders and max(firsts.values()) < 80
    assert not with_mirrors(nodes) and site.reads[0] == 1


@pytest.mark.parametrize("with_the_leader", [False, True])
def test_a_mirror_takes_the_place_of_a_lost_copy_with_no_read_from_tape(
    monkeypatch, with_the_leader
):
    site, nodes = sharing_one_file(monkeypatch)
    site.tell("reco", "pause")
    site.command(Limit(drives=0))
    (lost := holder(site, 0)).kill(site.now)
    if with_the_leader:
        site.fail_over()
    site.wait(site.engine.context.durations.storage_grace_s + 5)
    assert site.engine.scheduler.buffer.servable[0] and len(with_mirrors(nodes)) == 2
    assert site.engine.scheduler.buffer.by_file[0].store.name != lost.name
    bring_back(site, lost)
    site.command(Limit(drives=2))
    site.tell("reco", "resume")
    site.finish()
    site.until(lambda: site.nodes.empty)
    assert site.reads[0] == 1


def test_a_failover_or_a_brief_absence_leaves_the_copy_that_tasks_may_be_reading(monkeypatch):
    site, nodes = sharing_one_file(monkeypatch)
    before = [*map(held, nodes)], site.engine.scheduler.buffer.by_file[0].id
    site.fail_over()
    site.wait(5)
    (node := holder(site, 0)).kill(site.now)
    site.wait(5)
    bring_back(site, node)
    site.wait(5)
    assert ([*map(held, nodes)], site.engine.scheduler.buffer.by_file[0].id) == before


def test_mirrors_use_no_room_that_is_booked_and_hold_no_read_up(monkeypatch):
    site, nodes = sharing_one_file(monkeypatch, share=2)
    stores = site.engine.scheduler.buffer.stores
    while site.catalog.campaigns[0].unfinished:
        site.wait(20)
        for store, node in zip(stores, nodes, strict=True):
            assert store.used_bytes + FILE_BYTES * len(held(node)) <= store.room_bytes
    plain = Site(tidy(200), shares=[2] * 4)
    plain.submit("reco", [[0, file] for file in range(1, 200)])
    plain.finish()
    assert site.now <= 1.02 * plain.now


@pytest.mark.parametrize("why", ["cancel", "drain"])
def test_a_mirror_that_is_of_no_use_goes(monkeypatch, why):
    site, nodes = sharing_one_file(monkeypatch)
    node = with_mirrors(nodes)[0]
    if why == "cancel":
        site.tell("reco", "cancel")
    else:
        site.command(ChangeNode(node=node.name, verb="drain"))
    site.wait(2)
    assert node not in with_mirrors(nodes)


def test_a_files_first_attempts_name_its_mirrors():
    site, named = Site(tidy(200), shares=[100] * 4, pools={"grid": (9, 1)}), []
    holding_mirrors(site)
    site.started = lambda run: named.append(run.attempt.inputs[1].mirrors)
    site.submit("reco", [[file, 199] for file in range(199)])
    site.until(lambda: named)
    assert all(len(dict(mirrors)) == 2 for mirrors in named)


def test_a_hot_file_that_a_worker_cannot_get_is_mirrored_for_it_and_not_moved(monkeypatch):
    site, nodes = sharing_one_file(monkeypatch)
    site.tell("reco", "pause")
    of, original = site.engine.scheduler, site.engine.scheduler.buffer.by_file[0]
    slow = frozenset(node.name for node in (*with_mirrors(nodes), holder(site, 0)))
    of.mover.bring_within_reach([0], SimpleNamespace(complaints=slow))
    site.wait(5)
    assert len(with_mirrors(nodes)) == 3 and of.buffer.by_file[0].id == original.id


def test_no_read_is_ordered_for_a_file_whose_mirror_is_being_promoted():
    site = Site(tidy(100), shares=[200] * 4)
    holding_mirrors(site)
    site.submit("reco", [[0, file] for file in range(1, 100)], seconds=1_000)
    site.wait(900)  # the drives are idle again
    buffer, ordered = site.engine.scheduler.buffer, []
    reserve = buffer.reserve
    buffer.reserve = lambda file, size: ordered.append(file) or reserve(file, size)
    holder(site, 0).lose([buffer.by_file[0].id], site.now)
    site.finish()
    assert 0 not in ordered and site.reads[0] == 1


def test_a_file_on_the_sites_disk_is_needed_when_its_mirror_goes(monkeypatch):
    site, nodes = sharing_one_file(monkeypatch)
    site.tell("reco", "pause")
    mirroring, answers = with_mirrors(nodes)[0], set()
    site.command(ChangeNode(node=mirroring.name, verb="drain"))
    site.until(lambda: answers.update(ask(site, [0]).needs) or mirroring not in with_mirrors(nodes))
    site.wait(5)
    assert answers | set(ask(site, [0]).needs) == {Need.BOOKED}


def kill_the_original(site):
    (lost := holder(site, 0)).kill(site.now)
    site.wait(1)
    return lost


def has_file(node, file=0):
    return node.alive and any(it.file == file for it in (*held(node), *node.staged.values()))


def test_the_last_copy_in_reach_stays_when_few_tasks_claim_it():
    site = Site(tidy(1), shares=[100] * 4)
    nodes = holding_mirrors(site)
    site.submit("many", [[0]] * 70, seconds=1_000)
    site.submit("few", [[0]] * 3, seconds=1_000)
    site.until(lambda: with_mirrors(nodes))
    site.tell("few", "pause")
    kill_the_original(site)
    site.tell("many", "cancel")
    site.wait(1)
    assert any(map(has_file, nodes))
    site.tell("few", "resume")
    site.finish("few")
    assert site.reads[0] == 1


def test_no_read_takes_the_room_of_a_mirror_that_stands_in():
    site = Site(tidy(100), shares=[3] * 3)
    nodes = holding_mirrors(site)
    site.submit("many", [[0]] * 70, seconds=1_000)
    site.until(lambda: with_mirrors(nodes))
    site.tell("many", "pause")
    kill_the_original(site)
    (node,), buffer = with_mirrors(nodes), site.engine.scheduler.buffer
    store = next(it for it in buffer.stores if it.name == node.name)
    assert store.used_bytes == store.kept_bytes == node.mirrors.kept_bytes == FILE_BYTES
    assert list(ask(site, [0]).needs) == [Need.BOOKED]
    site.submit("other", [[file] for file in range(1, 100)])
    site.until(lambda: not any(map(has_file, nodes)) or not site.catalog.campaigns[1].unfinished)
    assert any(map(has_file, nodes)) and site.reads[0] == 1 and not store.kept_bytes


def test_a_mirror_that_stands_in_is_released_as_any_copy_is(monkeypatch):
    site, nodes = sharing_one_file(monkeypatch)
    kill_the_original(site)
    site.tell("reco", "cancel")
    site.wait(5)
    assert not any(map(has_file, nodes))


def test_mirrors_stay_under_the_operators_limit_while_a_node_is_away():
    site = Site(tidy(8), shares=[20] * 4)
    nodes = holding_mirrors(site)
    site.command(Limit(buffer_bytes=12 * FILE_BYTES))
    site.submit("hot", [list(range(8))] * 70, seconds=10_000)
    site.wait(1_000)
    assert with_mirrors(nodes)
    max(nodes, key=lambda node: len(node.staged)).kill(site.now)
    for _ in range(20):  # past its write-off
        site.wait(10)
        assert sum(len(node.staged) + len(held(node)) for node in nodes) <= 12


def test_status_counts_mirrors(monkeypatch):
    site, nodes = sharing_one_file(monkeypatch)
    site.command(Limit(drives=0))
    site.tell("reco", "pause")
    site.wait(1_000)
    status = site.status()
    on_disk = [node.used_bytes + FILE_BYTES * len(held(node)) for node in nodes]
    assert with_mirrors(nodes) and [node.buffer_bytes for node in status.storage] == on_disk
    assert status.buffer.staged_bytes == sum(on_disk)
