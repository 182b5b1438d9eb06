"""The nodes hold the successors while `collect` removes files, so a version is always left."""

from collections import Counter
from functools import partial
from itertools import product

import numpy as np
import pytest

from carousel.coordinator.manifest import Books
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.outputs import deletion
from carousel.core.outputs.delivery import batches
from carousel.protocol import commands as c
from carousel.protocol import delivery as m
from carousel.protocol.storage import ROW_BYTES, OutputKey, OutputSpace, SaveHolds
from carousel.protocol.worker import OutputFile
from tests.support.deliveries import OWN, URL, Moving
from tests.support.expected_failures import known, need

OTHER = "s3://other"


class Redone(Moving):
    """`fix` has redone all tasks of `reco`. No removal may land that leaves a task no version."""

    def __init__(self, drop=True, **more):
        super().__init__(path=OWN, drop=drop, **more)
        self.old = self.winners()
        self.redo("reco", range(len(self.old)))
        self.settle()
        self.new, self.unreplaced = self.winners(), False
        self.orders.clear()

    def carry_out(self, order):
        before = self.there()
        answer = super().carry_out(order)
        if before - self.there() and not self.unreplaced:
            left = self.there() | self.copies().keys()
            tasks = self.task_of()
            assert set(map(tasks.get, left)) >= set(tasks.values()), "a last version has gone"
        return answer

    def task_of(self) -> dict[int, int]:
        return {result.attempt: task for (_, task), result in self.ledger.items()}

    def there(self, url: str = URL) -> set[int]:
        return set(self.places[url].files.values())

    def copies(self) -> Counter[int]:
        return Counter(it for node in self.nodes.storage.values() for it in node.outputs)

    def is_held(self, attempts: set[int]) -> bool:
        return all(self.copies()[it] >= 2 for it in attempts)

    def lose(self, attempts: set[int]) -> None:
        place = self.places[URL]
        place.files = {path: it for path, it in place.files.items() if it not in attempts}

    def hang_a_collect(self) -> m.RemoveFiles:
        """Return the first removal. It and its repeats hang until `go_on`."""
        self.holds = lambda order: isinstance(order, m.RemoveFiles)
        self.collect()
        return self.orders_of("RemoveFiles")[0]

    def go_on(self) -> None:
        self.holds = lambda order: False
        self.wait(2_000)

    def delete(self, name: str, **how) -> c.Outcome:
        campaign, context = self.catalog.campaign(name), self.engine.at(self.now).context
        tasks = np.flatnonzero(campaign.state >= TaskState.COMMITTED)
        command = c.DeleteOutputs(campaign=name, **how)
        return deletion.delete(context, command, [(campaign.id, tasks, np.ones(len(tasks)))])

    def leave_room(self, *free_bytes: int) -> None:
        for node, its in zip(self.nodes.storage.values(), free_bytes, strict=True):
            node.send(OutputSpace(node.output_limit_bytes - its, node.output_limit_bytes, False))
        self.wait(1)

    def most_read_back(self) -> int:
        """Return the bytes of the largest order."""
        orders = self.orders_of("ReadBackOutputs")
        return max(
            sum(f.size + ROW_BYTES for p in it.delivery_items for f in p.files) for it in orders
        )

    def is_at_rest(self) -> bool:
        root, row = self.catalog.campaign("reco"), self.status("reco")
        alarms = self.engine.outputs.alarms()
        holds = root.facts.holds or any(it.holds for it in self.nodes.storage.values())
        return not (holds or row.uncollected or alarms) and row.ending == "complete"


def orders_of_a_collect(drop: bool) -> list[str]:
    (site := Redone(drop)).collect()
    assert site.there() == site.new and site.is_at_rest()
    return [type(order).__name__ for order in site.orders]


@pytest.mark.parametrize("drop", [True, False])
def test_each_successor_is_read_once(drop):
    rest = ["WriteManifest", "WriteManifest", "RemoveFiles", "FindOutputs"]
    assert orders_of_a_collect(drop) == ["ReadBackOutputs", *rest]


def test_a_file_stays_if_its_successors_is_damaged_though_the_nodes_have_that():
    site = Redone(drop=False)
    place, (damaged, *_) = site.places[URL], sorted(site.new)
    place.files = {path: -1 if it == damaged else it for path, it in place.files.items()}
    site.collect()
    (old,) = site.there() & site.old
    assert site.task_of()[old] == site.task_of()[damaged]
    assert [alarm.kind for alarm in site.engine.outputs.alarms()] == ["delivery_refused"]
    assert site.delete("fix").undelivered == 1
    site.wait(100)
    assert site.copies()[damaged] == 2


@pytest.mark.parametrize("drop", [True, False])
@pytest.mark.parametrize("fault", ["", "hangs", "failover", "hangs across a failover"])
def test_a_version_is_left_whenever_the_successors_are_lost(drop, fault):
    """They are lost just before each of the orders in turn, and each order in turn meets the fault.
    An order that hangs lands at any of three times, as after a node's pause.
    """
    numbers = range(len(orders_of_a_collect(drop)))
    for lost_at, fault_at, delay_s in product(numbers, numbers if fault else [None], [1, 60, 900]):
        site = Redone(drop)

        def intercept(order, site=site, lost_at=lost_at, fault_at=fault_at):
            if len(site.orders) - 1 == lost_at:
                site.lose(site.new)
            return len(site.orders) - 1 == fault_at and "hangs" in fault

        site.holds = intercept
        site.command(c.Collect(campaign="reco"))
        if fault:
            site.until(lambda site=site, at=fault_at: len(site.orders) > at or site.is_at_rest())
            if "failover" in fault:
                site.restart()
            site.wait(delay_s)
            for order in site.orders[fault_at : fault_at + 1]:
                site.carry_out(order)
        site.wait(2_000)
        case, stay = (lost_at, fault_at, delay_s), site.status("reco").collects_stopped
        assert sorted(map(site.task_of().get, site.there())) == [0, 1, 2, 3], case
        assert len(site.there() & site.old) == stay, case
        assert site.is_at_rest() and bool(site.copies()) != drop, case
        ordered = {it.attempt for order in site.orders_of("RemoveFiles") for it in order.paths}
        assert ordered.isdisjoint(site.there()) and (drop or not stay), case


def test_a_manifest_that_keeps_failing_causes_no_second_read_back():
    site = Redone()
    site.holds = lambda order: isinstance(order, m.WriteManifest)
    site.collect()
    site.wait(1_000)
    assert len(site.orders_of("ReadBackOutputs")) == 1 < len(site.orders_of("WriteManifest"))
    site.go_on()
    assert site.there() == site.new and site.is_at_rest() and not site.copies()


def test_a_removal_is_never_called_off_so_no_removed_output_counts_as_staying():
    def carry_out(order):
        if isinstance(order, m.RemoveFiles) and len(site.orders_of("RemoveFiles")) < 5:
            site.lose(site.new | {min(site.old)})
            return m.OrderDone(order.token, "it took too long")
        return Redone.carry_out(site, order)

    site = Redone()
    site.carry_out = carry_out
    site.collect()
    assert site.there() == site.new and not site.status("reco").collects_stopped


@pytest.mark.parametrize("trouble", ["lost", "damaged", "closed"])
def test_a_successor_that_cannot_be_had_keeps_only_its_own_predecessor(trouble):
    def carry_out(order):
        answer = Redone.carry_out(site, order)
        if isinstance(order, m.ReadBackOutputs) and trouble == "closed" and not order.past_errors:
            return m.OrderDone(order.token, "Permission denied")
        return answer

    site = Redone()
    site.carry_out, files = carry_out, site.places[URL].files
    (path,) = (it for it in files if it.startswith("t3/") and files[it] in site.new)
    files.pop(path) if trouble == "lost" else files.update({path: -1})
    site.collect()
    assert [site.task_of()[it] for it in site.there() & site.old] == [3]
    assert site.status("reco").collects_stopped == 1 and site.is_at_rest() and not site.copies()


def test_a_collect_ends_at_a_store_that_has_time_for_one_file_an_order():
    def carry_out(order):
        answer = Moving.carry_out(site, order)
        if isinstance(order, m.RemoveFiles):
            answer.removed = 1
        return answer

    def shape(name):
        files = [OutputFile(f"{n}.dat", 1, bytes(32)) for n in range(100)]
        site.nodes.farm.scripts[name].files = lambda _: files

    site = Moving(settle=False, path=OWN)
    site._shape, site.carry_out = shape, carry_out
    shape("reco")
    site.settle()
    site.redo("reco", [0])
    site.settle()
    site.collect()
    firsts = [order.paths[0].path for order in site.orders_of("RemoveFiles")]
    assert len(set(firsts)) == len(firsts) == 100 and not site.status("reco").uncollected


def test_a_delete_takes_no_held_copy_before_the_hold_ends():
    site = Redone(drop=False)
    site.hang_a_collect()
    assert site.delete("fix").tasks == 4
    site.restart()
    site.wait(10_000)
    assert site.is_held(site.new)
    site.lose(lost := {min(site.new)})
    site.go_on()
    assert site.there() == site.new and site.copies().keys() & site.new == lost
    assert site.catalog.campaign("fix").facts.deleted == 3 and site.is_at_rest()


def test_a_drop_takes_no_held_copy_before_the_hold_ends():
    site = Redone(drop=False)
    site.hang_a_collect()
    site.amend(drop=True)
    site.wait(1_000)
    assert not site.kept("reco") and site.is_held(site.new)
    site.lose(site.new)
    site.go_on()
    assert site.there() == site.new and not site.copies().keys() & site.new


@pytest.mark.parametrize("verb", ["drain", "destroyed"])
def test_a_held_copy_is_made_again_when_its_node_leaves(verb):
    site = Redone()
    site.hang_a_collect()
    site.lose(site.new)
    node = next(it for it in site.nodes.storage.values() if it.outputs)
    if verb == "destroyed":
        node.kill(site.now)
        site.wait(20)
    site.command(c.ChangeNode(node=node.name, verb=verb))
    site.wait(1_000)
    node.outputs.clear()
    assert site.is_held(site.new)
    site.go_on()
    assert site.there() == site.new


def test_a_copy_that_its_node_has_lost_unnoticed_does_not_count():
    site = Redone(drop=False)
    site.delete("reco", superseded=True)
    site.wait(100)
    site.lose(site.new)
    for node in site.nodes.storage.values():
        node.outputs.clear()
    site.collect()
    assert site.there() == site.old and site.status("reco").collects_stopped == 4


def test_no_removal_is_repeated_while_nothing_has_the_successor():
    site = Redone()
    site.hang_a_collect()
    files = site.places[URL].files.copy()
    site.lose(site.new)
    for node in site.nodes.storage.values():
        node.outputs.clear()
    site.restart()
    site.go_on()
    assert site.there() == site.old
    assert "put its files back" in site.engine.outputs.deliveries.alarms()[0].message
    site.places[URL].files = files
    site.go_on()
    assert site.there() == site.new and site.is_at_rest()


@pytest.mark.parametrize("third_is_lost", [False, True])
def test_a_held_successor_that_is_superseded_passes_its_hold_on(third_is_lost):
    site = Redone()
    site.hang_a_collect()
    site.redo("reco", range(4), "again", seconds=5_000)
    site.lose(site.new)
    site.go_on()
    site.delete("fix", superseded=True)
    site.restart()
    site.wait(1_000)
    assert not site.there() and site.is_held(site.new)
    site.until(lambda: site.status("again").delivered == 4, 20_000)
    site.lose(site.winners() if third_is_lost else set())
    site.wait(2_000)
    assert site.is_held(site.new) if third_is_lost else not site.copies()
    site.unreplaced = True
    site.collect(unreplaced=True)
    assert not site.copies() and not site.catalog.campaign("reco").facts.holds


def test_a_hold_passes_to_a_third_version_that_has_no_destination():
    site = Redone()
    site.hang_a_collect()
    site.redo("reco", range(4), "again", seconds=5_000)
    site.lose(site.new)
    site.amend(remove=True)
    site.go_on()
    assert site.is_held(site.new)
    site.settle()
    site.wait(1_000)
    assert len(site.kept("reco")) == 4 == len(site.copies()) and site.is_at_rest()


@pytest.mark.parametrize("change", [{"url": OTHER}, {"remove": True}], ids=str)
def test_a_removal_that_was_decided_goes_on_at_a_place_that_its_campaign_leaves(change):
    site = Redone()
    site.hang_a_collect()
    message = site.amend(**change).message
    assert "4 superseded outputs has begun" in message and "stops" not in message
    site.restart()
    site.wait(1_000)
    assert site.is_held(site.new) and site.status("reco").ending == "complete"
    site.lose(site.new)
    site.go_on()
    assert not site.there() and not site.status("reco").collects_stopped
    assert site.there(OTHER) == site.new if "url" in change else site.is_held(site.new)
    assert site.is_at_rest()


@pytest.mark.parametrize("change", [{"url": OTHER}, {"remove": True}], ids=str)
def test_a_removal_at_a_dead_former_place_has_an_alarm_until_unreplaced_gives_it_up(change):
    site = Redone()
    site.hang_a_collect()
    site.dead.add(URL)
    site.amend(**change)
    for _ in range(2):
        site.go_on()
        (alarm,) = site.engine.outputs.alarms(deliveries=False)
        assert (alarm.kind, alarm.subject) == ("delivery_failing", "reco") and URL in alarm.message
        assert alarm.commands == ("carousel collect reco --unreplaced",)
        assert site.is_held(site.new) and site.status("reco").uncollected == 4
        site.restart()
    site.collect(unreplaced=True)
    site.wait(1_000)
    assert site.is_at_rest()
    if "url" in change:
        assert site.there(OTHER) == site.new and not site.copies()
    else:
        assert site.is_held(site.new)


def test_a_removal_that_fails_has_an_alarm_after_a_move_and_a_return():
    site = Redone()
    site.hang_a_collect()
    site.amend(url=OTHER)
    site.amend(url=URL)
    site.wait(1_000)
    assert "delivery_failing" in [it.kind for it in site.engine.outputs.alarms()]
    assert site.status("reco").uncollected == 4
    site.go_on()
    assert site.there() == site.new and site.is_at_rest()


def test_unreplaced_does_not_end_the_hold_of_a_successor_that_has_yet_to_be_seen():
    site = Redone()
    site.holds = lambda order: isinstance(order, m.FindOutputs)
    site.collect()
    assert site.status("reco").state == "delivering"
    site.lose(site.new)
    site.collect(unreplaced=True)
    site.go_on()
    assert site.there() == site.new and site.is_at_rest()


def test_a_restored_leader_goes_on_with_a_removal_that_its_backup_had_decided():
    site = Redone()
    site.hang_a_collect()
    saved = site.back_up()
    site.go_on()
    site.restore(saved)
    site.wait(2_000)
    assert site.there() == site.new and site.is_at_rest() and not site.copies()


def test_the_successors_that_are_held_at_once_are_bounded_by_their_bytes(monkeypatch):
    site = Redone(tasks=12)
    most_bytes = 3 * site.catalog.campaign("fix").mean_output_bytes
    monkeypatch.setattr(batches, "BATCH_BYTES", most_bytes)
    site.collect()
    assert max(len(order.delivery_items) for order in site.orders_of("ReadBackOutputs")) <= 3
    assert site.there() == site.new and site.is_at_rest()


def test_a_successor_that_is_being_recalled_is_waited_for():
    def carry_out(order):
        if isinstance(order, m.ReadBackOutputs) and site.now < online_at:
            attempts = [it.key.attempt for it in order.delivery_items]
            return m.OrderDone(order.token, found=[False] * len(attempts), recalling=attempts)
        return Redone.carry_out(site, order)

    site = Redone()
    site.carry_out, online_at = carry_out, site.now + 5_000
    site.collect()
    assert site.status("reco").uncollected == 4 and not site.engine.outputs.alarms()
    site.wait(6_000)
    assert site.there() == site.new and len(site.orders_of("ReadBackOutputs")) < 30


def test_a_step_s_lost_successor_that_a_later_step_has_read_is_delivered_and_dropped_again():
    site = Moving()
    site.step("skim", "reco", destination=c.Destination(url=OTHER, path=OWN, drop=True))
    site.step("sum", "skim")
    site.settle()
    site.redo("reco", range(4))
    site.settle()
    site.holds = lambda order: isinstance(order, m.RemoveFiles)
    site.collect("skim")
    site.places[OTHER].files.clear()
    site.holds = lambda order: False
    site.wait(2_000)
    assert len(site.places[OTHER].files) == 4 and not site.kept("skim")


@pytest.mark.parametrize("is_away", [False, True])
@pytest.mark.parametrize("lands_after_s", [0, 1_000])
def test_a_restore_that_forgets_a_hold_frees_no_held_copy(lands_after_s, is_away):
    site = Redone()
    saved, removal = site.back_up(), site.hang_a_collect()
    site.lose(site.new)
    holders = [it for it in site.nodes.storage.values() if it.outputs and is_away]
    for node in holders:
        node.kill(site.now)
    site.restore(saved)
    for node in holders:
        node.restart(site.now)
        site.dial()
    site.wait(lands_after_s)
    site.carry_out(removal)
    site.go_on()
    assert site.there() == site.new and not site.status("reco").collects_stopped
    assert site.is_at_rest() and not site.copies()


def test_a_restore_keeps_no_copy_of_a_dropped_output_that_no_hold_has():
    site = Redone()
    saved, fix = site.back_up(), site.catalog.campaign("fix")
    spare = OutputKey(fix.id, 0, int(fix.attempt[0]))
    next(iter(site.nodes.storage.values())).outputs[spare.attempt] = spare
    site.restore(saved)
    assert not site.copies()


def test_a_superseded_output_that_only_a_hold_keeps_is_listed_as_on_the_nodes():
    site = Redone()
    site.hang_a_collect()
    site.redo("reco", range(4), "again", seconds=5_000)
    site.lose(site.new)
    site.go_on()
    books = Books.of(site.catalog, site.catalog.campaign("fix"), set())
    assert not site.there() and not (books.flags & TaskFlag.DROPPED).any()


def test_a_batch_goes_by_the_real_sizes_of_its_successors():
    class Skewed(Redone):
        def _shape(self, name):
            def files(attempt):
                is_large = self._runs[attempt].attempt.task < 4
                return [OutputFile("out", 10_000 if is_large else 1, bytes(32))]

            self.nodes.farm.scripts[name].files = files

    site = Skewed(tasks=40)
    site.leave_room(*[50_000] * len(site.nodes.storage))
    site.collect()
    assert site.there() == site.new and site.most_read_back() <= 50_000 / 4


def test_a_batch_fits_on_two_nodes():
    site = Redone(tasks=16)
    site.leave_room(10**6, *[1_000] * (len(site.nodes.storage) - 1))
    site.collect()
    assert site.there() == site.new and site.most_read_back() <= 1_000 / 4


def test_batches_side_by_side_share_the_free_room():
    site = Moving(tasks=16, path=OWN, drop=True)
    names = [f"other-{n}" for n in range(8)]
    for name in names:
        site.head(name, destination=c.Destination(url=f"s3://{name}", path=OWN, drop=True))
        site.settle()
        site.redo(name, range(16), f"{name}-fix")
    site.settle()
    free_bytes = 4 * 16 * (1 + ROW_BYTES)
    Redone.leave_room(site, *[free_bytes] * len(site.nodes.storage))
    site.holds = lambda order: isinstance(order, m.ReadBackOutputs)
    for name in names:
        site.collect(name)
    held = sum(len(it.held()) for it in site.catalog.campaigns)
    assert len(names) <= held <= free_bytes / (1 + ROW_BYTES)


def test_held_copies_count_towards_their_group_s_limit_and_stay_under_it():
    site, output_bytes = Moving(), 1 + ROW_BYTES
    site.command(c.SetGroup(name="students", output_bytes=8 * output_bytes))
    site.head("own", group="students", destination=c.Destination(url=OTHER, path=OWN, drop=True))
    site.settle()
    site.redo("own", range(4))
    site.settle()
    site.holds = lambda order: isinstance(order, m.RemoveFiles)
    site.collect("own")
    room = site.engine.scheduler.group_room
    assert room.kept_by_group()["students"] == 2 * output_bytes and room.is_collecting("students")
    site.holds = lambda order: False
    site.wait(2_000)
    assert len(site.places[OTHER].files) == 4 and not room.kept_by_group()["students"]


@known("journal/collect-holds-successors.md")
def test_an_output_that_was_removed_before_a_restore_does_not_count_as_staying():
    site = Redone()
    saved = site.back_up()
    site.collect()
    site.lose(site.new)
    site.restore(saved)
    site.wait(2_000)
    need(not site.there())
    assert not site.status("reco").collects_stopped


def backup_that_lacks_the_place(site: Redone):
    site.amend(remove=True)
    saved = site.back_up()
    site.amend(url=URL, path=OWN, drop=True)
    site.wait(100)
    return saved


def backup_after_unreplaced(site: Redone):
    site.catalog.campaign("reco").facts.collects_unreplaced = True
    return site.back_up()


@pytest.mark.parametrize("back_up", [backup_that_lacks_the_place, backup_after_unreplaced])
@pytest.mark.parametrize("is_lost_first", [True, False])
def test_no_backup_makes_the_nodes_forget_a_hold(back_up, is_lost_first):
    site = Redone()
    saved, removal = back_up(site), site.hang_a_collect()
    site.lose(site.new if is_lost_first else set())
    site.restore(saved)
    site.wait(1_000)
    site.lose(site.new)
    site.carry_out(removal)
    assert site.is_held(site.new)
    site.go_on()
    assert site.new <= site.there() | site.copies().keys() and site.is_at_rest()


def test_a_collect_that_a_restore_takes_up_again_has_no_unreplaced_from_the_backup():
    site = Redone()
    saved, carry_out = backup_after_unreplaced(site), site.carry_out

    def write_tombstones_and_hang(order):
        if isinstance(order, m.WriteManifest) and len(site.orders_of("WriteManifest")) >= 2:
            return bool(carry_out(order))
        return False

    site.holds = write_tombstones_and_hang
    site.collect()
    site.lose(site.new)
    site.holds = lambda order: False
    site.restore(saved)
    site.go_on()
    assert sorted(map(site.task_of().get, site.there())) == [0, 1, 2, 3]


def test_no_removal_is_ordered_before_the_holders_have_saved_the_hold():
    site = Redone()
    for node in site.nodes.storage.values():
        node.receive = partial(ignore_saves, node.receive)
    site.collect()
    site.wait(2_000)
    assert not site.orders_of("RemoveFiles") and site.engine.outputs.alarms()
    for node in site.nodes.storage.values():
        del node.receive
    site.restart()
    site.go_on()
    assert site.there() == site.new and site.is_at_rest()


def ignore_saves(receive, message, now):
    if not isinstance(message, SaveHolds):
        receive(message, now)


def test_a_hold_outlasts_the_restore_of_a_backup_that_lacks_its_successors():
    site, earlier = Redone(), Moving(path=OWN, drop=True).back_up()
    saved, removal = backup_that_lacks_the_place(site), site.hang_a_collect()
    site.lose(site.new)
    site.restore(earlier)
    site.restore(saved)
    site.wait(1_000)
    site.carry_out(removal)
    assert site.is_held(site.new)


def test_a_restore_keeps_a_successor_that_a_second_redo_has_superseded_since():
    site = Redone()
    saved = backup_that_lacks_the_place(site)
    site.hang_a_collect()
    site.redo("reco", range(4), "again", seconds=50_000)
    site.lose(site.new)
    site.go_on()
    site.restart()
    site.restore(saved)
    site.wait(1_000)
    assert not site.there() and site.is_held(site.new)
