"""The real core looking after outputs on real storage nodes."""

import shutil
from collections import Counter

import numpy as np
import pytest

from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.outputs.replicas import reconcile
from carousel.errors import Corrupt
from carousel.protocol import storage as m
from carousel.protocol.base import first_id
from carousel.protocol.commands import CampaignSpec, ChangeCampaign, ChangeNode
from carousel.storage.output_index import PAGE_BYTES, Layout
from tests.support import stored_outputs
from tests.support.core import task_table
from tests.support.sites import until
from tests.support.storage import spoil_output
from tests.support.stored_outputs import DURATIONS, GRACE_S, TASKS

cluster = stored_outputs.cluster


async def test_a_wiped_node_is_noticed_and_its_outputs_are_copied_back(cluster):
    await cluster.commit(range(TASKS))
    await cluster.take_away("s1")
    cluster.wipe("s1")
    await cluster.start("s1")
    await cluster.healthy(range(TASKS))


async def test_a_wiped_node_counts_as_unchecked_until_all_its_losses_are_known(cluster):
    await cluster.commit(range(TASKS))
    await cluster.take_away("s1")
    cluster.wipe("s1")
    seen, step = set(), cluster.engine.step

    def watched(now):
        ready = step(now)
        if cluster.live("s1").peer is not None:
            believed = {task for task in range(TASKS) if "s1" in cluster.holders(task)}
            mistaken = bool(believed - set(cluster.on_disk("s1")))
            seen.add((mistaken, "s1" in cluster.outputs.unchecked()))
        return ready

    cluster.engine.step = watched
    await cluster.start("s1")
    await cluster.healthy(range(TASKS))
    assert (True, True) in seen and (True, False) not in seen
    assert not cluster.outputs.unchecked()


async def test_the_outputs_of_a_silent_node_count_as_degraded(cluster):
    await cluster.commit(range(TASKS))
    await cluster.settled()
    for over, degraded in ((False, TASKS), (True, 0)):
        cluster.engine.receive(cluster.now, cluster.live("s1").peer, [m.Silence(over=over)])
        await until(lambda due=degraded: cluster.outputs.degraded(0) == due)


async def test_a_repair_that_found_only_silent_nodes_goes_on_when_one_wakes(cluster):
    await cluster.commit(range(TASKS))
    await cluster.write_off("s4")
    await cluster.settled()
    peer = cluster.live("s3").peer
    cluster.engine.receive(cluster.now, peer, [m.Silence()])
    await until(lambda: cluster.live("s3").away)
    await cluster.take_away("s1")
    cluster.command(ChangeNode(node="s1", verb="write_off"))  # most are away, so no grace runs
    await cluster.settled()
    await until(lambda: cluster.outputs._repair._round is None)
    assert cluster.outputs.degraded(0) == TASKS
    cluster.engine.receive(cluster.now, peer, [m.Silence(over=True)])
    await cluster.healthy(range(TASKS))


@pytest.mark.parametrize("new_leader", [False, True])
async def test_the_degraded_count_never_understates_a_wiped_node(cluster, new_leader):
    await cluster.commit(range(TASKS - 5))
    await cluster.commit(range(TASKS - 5, TASKS - 1), on=("s2", "s3"))
    late = await cluster.run_task(TASKS - 1)
    await cluster.take_away("s1")
    cluster.wipe("s1")
    assert cluster.outputs.degraded(0) == TASKS - 5
    cluster.offer([late])
    await until(lambda: cluster.campaign.state[TASKS - 1] == r.TaskState.COMMITTED)
    assert cluster.outputs.degraded(0) == TASKS - 4
    await cluster.start("s1")
    if new_leader:
        await until(lambda: "s1" not in cluster.holders(0))
        await cluster.hub.close()
        cluster.lead()

    def repaired() -> bool:
        degraded = cluster.outputs.degraded(0)
        copies = Counter(task for name in cluster.names for task in cluster.on_disk(name))
        assert degraded >= sum(count < 2 for count in copies.values())
        return not degraded

    await until(repaired)
    await cluster.healthy(range(TASKS))


async def test_a_new_leader_trusts_the_disks_that_the_last_one_checked(cluster):
    await cluster.commit(range(TASKS))
    await cluster.settled()
    answers, absent = [], m.CheckOutputs(-1, [m.OutputKey(0, 0, 1)])
    cluster.outputs.ask(cluster.live("s1"), -1, absent, answers.append)  # so it is checked again
    await until(lambda: answers)
    await cluster.hub.close()
    cluster.lead()
    assert cluster.outputs.degraded(0) == TASKS
    cluster.hub.send = lambda peer, message: None  # so no check can end
    await cluster.start()
    assert cluster.outputs.unchecked() and not cluster.outputs.degraded(0)


async def test_small_campaigns_share_their_questions_and_orders(cluster, monkeypatch):
    monkeypatch.setattr(reconcile, "PAGE_OUTPUTS", 100)
    for number in range(1, 20):
        spec = CampaignSpec(name=f"c{number}", command=["true"])
        cluster.engine.submit(0, 1, spec, f"c{number}", TaskBatch(task_table([[0]])))
    campaigns = cluster.catalog.campaigns
    await until(lambda: all(campaign.may_run for campaign in campaigns))
    cluster.offer([await cluster.run_task(0, campaign=each.id) for each in campaigns])
    await cluster.take_away("s1")
    cluster.wipe("s1")
    sent, send = Counter(), cluster.hub.send
    cluster.hub.send = lambda peer, message: (sent.update([type(message)]), send(peer, message))
    await cluster.start("s1")
    await until(lambda: not any(cluster.outputs.degraded(each.id) for each in campaigns))
    assert sum(len(cluster.on_disk(name)) for name in cluster.names) == 2 * len(campaigns)
    assert sent[m.CheckOutputs] == sent[m.CopyOutputs] == 1


@pytest.mark.parametrize("intact_bytes", [0, 4 * PAGE_BYTES], ids=["header", "rows"])
async def test_a_damaged_database_is_set_aside_and_its_outputs_are_copied_back(
    cluster, intact_bytes
):
    await cluster.commit(range(TASKS))
    await cluster.take_away("s1")
    data, incarnation = cluster.site.data("s1"), cluster.live("s1").facts.incarnation
    database = Layout(data / "outputs").database
    good = database.read_bytes()
    database.write_bytes(damaged := good[:intact_bytes].ljust(len(good), b"?"))
    cluster.launch("s1")
    await until((data / "outputs.damaged").exists)
    await until(lambda: cluster.live("s1").facts.incarnation != incarnation)
    await until(lambda: sum(len(cluster.on_disk(name)) for name in cluster.names) == 2 * TASKS)
    await cluster.healthy(range(TASKS))
    kept = Layout(data / "outputs.damaged").database.read_bytes()
    assert kept[PAGE_BYTES:] == damaged[PAGE_BYTES:]  # opening it counts a change in the header


async def test_a_rolled_back_disk_loses_only_what_it_lacks(cluster, tmp_path):
    await cluster.commit(range(20))
    await cluster.take_away("s1")
    shutil.copytree(cluster.site.data("s1"), tmp_path / "old")
    await cluster.start("s1")
    await cluster.commit(range(20, TASKS))
    await cluster.take_away("s1")
    cluster.wipe("s1")
    shutil.copytree(tmp_path / "old", cluster.site.data("s1"))
    await cluster.start("s1")
    await cluster.healthy(range(TASKS))
    assert all(cluster.holders(task) == ["s1", "s2"] for task in range(20))


async def test_a_short_absence_copies_nothing_and_a_write_off_everything(cluster):
    await cluster.commit(range(TASKS))
    await cluster.take_away("s1")
    await cluster.start("s1")
    await cluster.healthy(range(TASKS))
    assert cluster.on_disk("s3") == cluster.on_disk("s4") == []

    await cluster.write_off("s1")
    await cluster.healthy(range(TASKS))
    assert not cluster.outputs.holds_outputs(cluster.live("s1").facts.id)
    await cluster.start("s1")
    await cluster.settled()
    assert cluster.on_disk("s1") == list(range(TASKS))  # a winner's good copy is never collected


async def test_a_corrupt_copy_is_replaced(cluster):
    await cluster.commit(range(12))
    for task in (3, 10):
        spoil_output(cluster.site, "s2", int(cluster.campaign.attempt[task]))
    moves = []
    cluster.context.observers.append(lambda record, _: moves.extend(r.unpack(record.tasks)))
    keys = [cluster.key(task) for task in range(12)]
    cluster.hub.send(cluster.live("s2").peer, m.CheckOutputs(-1, keys, deep=True))
    await until(lambda: sorted(moves) == [3, 3, 10, 10])  # each struck out, and then replaced
    await cluster.healthy(range(12))


async def test_a_drain_moves_every_output_and_removes_none(cluster):
    await cluster.commit(range(TASKS))
    cluster.command(ChangeNode(node="s1", verb="drain"))
    cluster.command(ChangeNode(node="s2", verb="drain"))
    assert cluster.outputs.holds_outputs(cluster.live("s1").facts.id)
    await cluster.drained("s1", "s2")
    await cluster.healthy(range(TASKS))
    assert all(cluster.on_disk(name) == list(range(TASKS)) for name in cluster.names)


async def test_a_drain_keeps_the_last_copy_until_another_is_proved(cluster):
    await cluster.commit(range(11))
    for task in range(11):
        spoil_output(cluster.site, "s2", int(cluster.campaign.attempt[task]))
    cluster.command(ChangeNode(node="s1", verb="drain"))
    await cluster.drained("s1")
    await cluster.healthy(range(11))


async def test_a_draining_node_keeps_its_spares_while_their_holders_are_in_doubt(cluster):
    await cluster.commit(range(5))
    await cluster.write_off("s1")
    await cluster.healthy(range(5))
    cluster.command(ChangeNode(node="s1", verb="drain"))
    await cluster.take_away("s2", "s3", "s4")
    for name in ("s2", "s3", "s4"):
        cluster.wipe(name)
    heard, receive = [], cluster.engine.receive
    cluster.engine.receive = lambda *args: (heard.extend(map(type, args[2])), receive(*args))
    await cluster.start("s1")

    def listed() -> bool:
        cluster.now += 0.01  # the clock waits for the nodes that are away
        return m.OutputListing in heard

    await until(listed)
    assert cluster.on_disk("s1") == list(range(5))
    await cluster.start("s2", "s3", "s4")
    await cluster.healthy(range(5))
    await cluster.drained("s1")
    await cluster.healthy(range(5))


async def test_a_drain_with_nowhere_to_go_removes_nothing_and_says_so(cluster):
    await cluster.commit(range(5))
    await cluster.take_away("s3", "s4")
    cluster.command(ChangeNode(node="s1", verb="drain"))
    cluster.now += GRACE_S + 1
    await cluster.settled()
    assert "5 outputs wait" in cluster.outputs.alarms()[0].text
    assert cluster.on_disk("s1") == list(range(5))
    await cluster.start("s3")
    await cluster.drained("s1")
    await cluster.healthy(range(5))


def figures(cluster) -> tuple[int, int]:
    return cluster.outputs.out_of_reach(0), cluster.outputs.lost(0)


async def test_losing_both_copies_is_recorded_and_loud(cluster):
    await cluster.commit(range(5))
    await cluster.commit(range(5, 9), on=("s2", "s3"))
    await cluster.write_off("s1", "s2")
    assert figures(cluster) == (5, 0)
    assert "Bring back s1 or s2" in cluster.outputs.alarms()[0].text

    cluster.wipe("s1")
    cluster.command(ChangeNode(node="s2", verb="destroyed"))
    await cluster.start("s1")
    await cluster.settled()
    await until(lambda: not cluster.outputs.degraded(0) and cluster.outputs.lost(0))
    await cluster.hub.close()
    cluster.lead()
    assert figures(cluster) == (0, 5)
    assert cluster.outputs.alarms()[0].text.startswith(
        "LOST: every copy of 5 committed outputs of reco"
    )


async def test_a_spare_copy_saves_an_output_whose_holders_are_both_gone(cluster):
    await cluster.commit(range(12))
    await cluster.write_off("s1")
    await cluster.healthy(range(12))
    await cluster.start("s1")
    await cluster.settled()
    await cluster.take_away("s2", "s3", "s4")
    for name in ("s2", "s3", "s4"):
        cluster.wipe(name)
    await cluster.start("s2", "s3", "s4")
    await cluster.healthy(range(12))


@pytest.fixture
async def only_spares(cluster, monkeypatch) -> None:
    """They are on s1, which a new leader has yet to hear. The clock waits for it."""
    monkeypatch.setattr(reconcile, "MAX_PAGES_PER_S", float("inf"))
    await cluster.commit(range(12))
    await cluster.write_off("s1")
    await cluster.healthy(range(12))
    await cluster.start("s1")
    await cluster.settled()
    await cluster.take_away(*cluster.names)
    await cluster.hub.close()
    cluster.lead()
    for name in ("s2", "s3", "s4"):
        cluster.wipe(name)
    await cluster.start("s2", "s3", "s4")
    await until(lambda: not any(map(cluster.holders, range(12))))
    await cluster.settled()


@pytest.mark.parametrize("found", [True, False])
async def test_nothing_is_lost_until_the_nodes_have_been_searched(cluster, only_spares, found):
    assert figures(cluster) == (12, 0) and "redo" not in cluster.outputs.alarms()[0].text
    if not found:
        cluster.wipe("s1")
    seen = set()
    cluster.launch("s1")
    await until(lambda: seen.add(figures(cluster)[1]) or not figures(cluster)[0])
    assert max(seen) == cluster.outputs.lost(0) == (0 if found else 12)
    assert found or "`carousel redo`" in cluster.outputs.alarms()[0].text


async def test_a_node_that_stays_away_is_waited_for_until_it_is_declared_destroyed(
    cluster, only_spares
):
    cluster.now += 100 * GRACE_S
    await until(lambda: cluster.live("s1").facts.standing == "written_off")
    await cluster.settled()
    assert figures(cluster) == (12, 0) and "Bring back s1," in cluster.outputs.alarms()[0].text
    cluster.command(ChangeNode(node="s1", verb="destroyed"))
    await until(lambda: figures(cluster) == (0, 12))
    await cluster.start("s1")  # the operator was wrong
    await cluster.healthy(range(12))
    assert not cluster.campaign.facts.gone


@pytest.mark.parametrize("ignored", [m.ListOutputs, m.CopyOutputs])
async def test_so_is_one_that_is_up_and_leaves_the_search_unanswered(cluster, only_spares, ignored):
    send, asked = cluster.hub.send, []

    def unless_searching(peer, message):
        if isinstance(message, ignored) and peer == cluster.live("s1").peer:
            asked.append(cluster.now)
        else:
            send(peer, message)

    cluster.hub.send = unless_searching
    cluster.launch("s1")
    await until(lambda: asked)
    cluster.now += 10 * DURATIONS.repair_order_s
    later = cluster.now + 10
    await until(lambda: cluster.now > later)
    assert figures(cluster) == (12, 0)


async def test_the_search_goes_on_until_a_holder_that_is_back_has_been_asked(cluster):
    await cluster.commit(range(5))
    await cluster.write_off("s1", "s2")
    send, seen = cluster.hub.send, []

    def noting_the_check(peer, message):
        if isinstance(message, m.CheckOutputs):
            seen.append((figures(cluster), cluster.outputs.seeking()))
        send(peer, message)

    cluster.hub.send = noting_the_check
    cluster.wipe("s1")
    await cluster.start("s1")
    assert (await until(lambda: seen))[0] == ((0, 0), True)
    await until(lambda: figures(cluster) == (5, 0) and not cluster.outputs.seeking())


async def test_a_delivered_output_is_never_lost(cluster):
    await cluster.commit(range(5))
    cluster.context.record(r.OutputsFlagged(cluster.now, 0, r.pack([0, 1]), r.TaskFlag.DELIVERED))
    await cluster.write_off("s1", "s2")
    assert figures(cluster) == (3, 0)
    for name in "s1", "s2":
        cluster.command(ChangeNode(node=name, verb="destroyed"))
    await until(lambda: figures(cluster) == (0, 3))
    assert cluster.campaign.lost().tolist() == [2, 3, 4]


async def test_a_new_leader_finishes_a_repair(cluster):
    await cluster.commit(range(TASKS))
    await cluster.write_off("s1", "s3", "s4")
    assert cluster.outputs.degraded(0) == TASKS
    await cluster.hub.close()
    cluster.lead()
    assert cluster.outputs.degraded(0) == TASKS
    await cluster.start("s3")
    await cluster.healthy(range(TASKS))


async def test_only_outputs_that_can_never_win_are_collected(cluster):
    await cluster.run_task(0)  # its worker died
    refused = await cluster.run_task(1)
    slow = await cluster.run_task(2)
    await cluster.run_task(3, attempt=first_id(9))  # under a later leader
    await cluster.commit([0, 1, 3], on=("s3", "s4"))
    cluster.offer([refused])
    await until(lambda: cluster.on_disk("s1") == [0, 2, 3])

    cluster.hub.drop(cluster.live("s1").peer)
    await until(lambda: cluster.on_disk("s1") == [2, 3])
    cluster.offer([slow])
    await until(lambda: cluster.holders(2) == ["s1", "s2"])
    await cluster.run_task(4)
    cluster.command(ChangeCampaign(campaign="reco", verb="cancel"))
    await until(lambda: cluster.on_disk("s1") == cluster.on_disk("s2") == [2, 3])
    await cluster.healthy(range(4))


async def test_nothing_from_before_a_restore_is_collected(cluster):
    await cluster.run_task(0)  # it may have won, in the part of the log that is lost
    await cluster.hub.close()
    cluster.catalog.apply(r.RestoredFromBackup(0, first_id(2)))
    cluster.lead()
    await cluster.start()
    await cluster.run_task(0)
    await cluster.commit([0], on=("s3", "s4"))
    cluster.command(ChangeCampaign(campaign="reco", verb="cancel"))
    await cluster.settled()
    await until(lambda: len(cluster.on_disk("s1")) < 2)
    assert cluster.on_disk("s1") == [0]


async def test_dropped_outputs_leave_every_node_and_are_not_repaired(cluster):
    await cluster.commit(range(12))
    await cluster.take_away("s1")
    flags = r.TaskFlag.DELIVERED | r.TaskFlag.DROPPED
    cluster.context.record(r.OutputsFlagged(cluster.now, 0, r.pack(np.arange(11)), flags))
    await until(lambda: cluster.on_disk("s2") == [11])
    await cluster.start("s1")
    await until(lambda: cluster.on_disk("s1") == [11])
    await cluster.healthy([11])
    assert cluster.on_disk("s3") == cluster.on_disk("s4") == []


async def test_a_dropped_output_s_spare_copy_goes_though_its_campaign_never_ends(cluster):
    await cluster.commit([0, 1])
    await cluster.write_off("s1")
    await until(lambda: "s1" not in cluster.holders(0) + cluster.holders(1))
    await cluster.start("s1")
    await cluster.healthy([0, 1])
    flags = r.TaskFlag.DELIVERED | r.TaskFlag.DROPPED
    cluster.context.record(r.OutputsFlagged(cluster.now, 0, r.pack(np.arange(1)), flags))
    await until(lambda: cluster.on_disk("s2") == [1])
    assert cluster.on_disk("s1") == [0, 1]
    cluster.now += 3_600
    await until(lambda: cluster.on_disk("s1") == [1])


@pytest.mark.parametrize("new_leader", [False, True])
async def test_a_copy_lost_between_its_receipt_and_its_commit_is_repaired(cluster, new_leader):
    result = await cluster.run_task(1)
    spoil_output(cluster.site, "s1", result.attempt)
    with pytest.raises(Corrupt):
        await cluster.operator.peek_output(m.OutputKey(0, 1, result.attempt), "s1")
    if new_leader:
        await cluster.hub.close()
        cluster.lead()
        await cluster.start()
    answers = []
    cluster.outputs.ask(cluster.live("s1"), -1, m.ListOutputs(-1, -1, 1), answers.append)
    await until(lambda: answers)
    await cluster.settled()
    cluster.offer([result])
    await until(lambda: cluster.campaign.state[1] == r.TaskState.COMMITTED)
    await cluster.healthy([1])


async def test_a_delivered_output_stays_degraded_while_its_holders_are_written_off(cluster):
    await cluster.commit(range(2))
    cluster.context.record(r.OutputsFlagged(cluster.now, 0, r.pack([0]), r.TaskFlag.DELIVERED))
    await cluster.write_off("s1", "s2")
    await cluster.settled()
    assert (cluster.outputs.degraded(0), cluster.outputs.out_of_reach(0)) == (1, 1)
