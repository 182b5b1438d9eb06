"""The buffer's split and the files' sizes change under campaigns that only just fit."""

from dataclasses import replace
from random import Random

import pyarrow as pa
import pytest

from carousel.core.catalog.bulk import FileBatch
from carousel.core.plan.joins import Joins
from carousel.protocol.commands import ChangeNode, Limit
from carousel.protocol.storage import Copy
from carousel.sim.storage import StorageNode
from tests.support.changing_sites import Growing, correct
from tests.support.node_faults import bring_back, with_grace
from tests.support.scheduler import FILE_BYTES, Site, each, groups, inventory, tidy
from tests.support.tight_sites import COLUMNS, ROWS, alarm, shares


def add_node(site, name, files):
    nodes = site.nodes
    nodes.storage[name] = StorageNode(
        nodes.wire, site, name, int(files * FILE_BYTES), nodes.storage, True
    )
    site.dial()


def with_blobs(table, shares):
    site = Site(table, shares)
    site.blobs = {}
    return site


@pytest.mark.parametrize("fail_over", [False, True])
def test_a_new_node_gets_its_share_only_once_the_running_tasks_would_still_fit(fail_over):
    site = Site(tidy(40), shares=(2, 2))
    site.submit("fours", groups(range(40), 4))
    site.until(lambda: site.status("fours").committed == 2)
    add_node(site, "s3", 2)
    if fail_over:
        site.fail_over()
    site.until(lambda: site.status("fours").committed == 8)
    assert shares(site) == [2, 2, 0] and not site.status().alarms
    site.finish()
    site.wait(60)
    assert shares(site) == [1.333] * 3 and set(site.reads.values()) == {1}


def test_a_new_node_gets_its_share_at_once_if_there_is_room_to_spare():
    site = Site(tidy(400), shares=(30, 30))
    site.submit("fours", groups(range(400), 4))
    site.until(lambda: site.status("fours").committed == 2)
    add_node(site, "s3", 30)
    site.wait(60)
    assert shares(site) == [20] * 3
    site.finish()
    assert set(site.reads.values()) == {1}


@pytest.mark.parametrize("planning_s", [0, 5])
@pytest.mark.parametrize("tasks", [[[0]], [[0, 1]]], ids=["single", "joined"])
def test_a_read_that_a_new_node_leaves_too_large_for_any_share_gets_another_split(
    tasks, planning_s
):
    table = inventory([0, 0], [3 * FILE_BYTES, FILE_BYTES // 10])
    site = Site(table, shares=(4, 4), planning_s=planning_s)
    site.submit("large", tasks)
    site.until(lambda: 0 in site.engine.scheduler.buffer.by_file)
    add_node(site, "s3", 4)
    site.finish()


@pytest.mark.parametrize("tasks", [[[0]], [[0, 1]]], ids=["single", "joined"])
def test_a_lost_copy_that_no_share_would_hold_any_longer_gets_another_split(tasks):
    site = Site(inventory([0, 0], [3 * FILE_BYTES, FILE_BYTES // 10]), shares=(4, 4))
    site.set_pool("grid", False)
    site.submit("large", tasks)
    site.until(lambda: site.engine.scheduler.buffer.servable[0])
    add_node(site, "s3", 4)
    site.wait(100)
    copy = site.engine.scheduler.buffer.by_file[0]
    site.nodes.storage[copy.store.name].lose([copy.id], site.now)
    site.set_pool("grid", True)
    site.finish()


def test_a_lost_copy_that_the_limit_keeps_from_coming_back_is_not_called_staged():
    site = Site(inventory([0], [3 * FILE_BYTES]), shares=(4,))
    site.set_pool("grid", False)
    site.submit("large", each([0]))
    site.until(lambda: site.engine.scheduler.buffer.servable[0])
    assert site.command(Limit(buffer_bytes=2 * FILE_BYTES)).changed
    site.wait(100)
    site.nodes.storage["s1"].lose([site.engine.scheduler.buffer.by_file[0].id], site.now)
    site.set_pool("grid", True)
    site.wait(100)
    assert "carousel limit --lift" in site.status("large").why.commands
    site.command(Limit(lift=True))
    site.finish()


def test_a_queued_campaign_keeps_the_split_that_it_was_accepted_for():
    site = Site(tidy(64), shares=(4, 4))
    site.submit("rows", ROWS)
    assert "queued" in site.submit("columns", COLUMNS).message
    add_node(site, "s3", 4)
    site.finish()


def test_a_campaign_that_resumes_after_a_node_was_added_gets_a_split_that_it_fits():
    site = Site(tidy(40), shares=(2, 2))
    site.submit("fours", groups(range(40), 4))
    site.tell("fours", "suspend")
    add_node(site, "s3", 2)
    site.wait(1_000)
    assert shares(site) == [1.333] * 3
    site.tell("fours", "resume")
    site.finish()


@pytest.mark.parametrize("fail_over", [False, True])
def test_a_campaign_that_resumes_gets_its_old_split_back_if_it_fits_no_other(fail_over):
    site = Site(tidy(30), shares=(1.1, 1.1, 1.1))
    site.submit("threes", groups(range(30), 3))
    site.tell("threes", "suspend")
    add_node(site, "s4", 1.9)
    add_node(site, "s5", 1.9)
    site.wait(1_000)
    assert shares(site)[0] < 1
    if fail_over:
        site.fail_over()
    site.tell("threes", "resume")
    site.finish()


def test_new_nodes_get_the_rest_of_the_cap_once_all_that_had_a_share_are_written_off():
    site = Site(tidy(40), shares=(4, 0, 0))
    settings = site.engine.context.settings
    site.engine.context.settings = replace(settings, cap_bytes=12 * FILE_BYTES)
    site.cap_bytes = 12 * FILE_BYTES
    site.submit("pairs", groups(range(40), 2))
    site.until(lambda: site.status("pairs").committed)
    site.nodes.storage["s1"].kill(site.now)
    site.wait(100)
    add_node(site, "s4", 4)
    site.finish("pairs")
    site.until(lambda: not any(it.used_bytes for it in site.nodes.storage.values() if it.alive))


def test_a_large_new_file_waits_for_its_share_until_the_running_tasks_can_do_without():
    site, large_bytes = Site(tidy(40), shares=(2, 2)), int(3.5 * FILE_BYTES)
    for node in site.nodes.storage.values():
        node.most_bytes = large_bytes
    site.fail_over()
    site.submit("fours", groups(range(40), 4))  # no split holds four files, and the large one too
    large = inventory([9], [large_bytes]).set_column(0, "file", tidy(41)["file"][40:])
    site._ask(site.engine.add_files, ("large", FileBatch(large)))
    site.nodes.tape._positions = [*site.nodes.tape._positions, 0]
    site.submit("large", each([40]), seconds=500)
    site.finish("fours")
    assert not site.reads[40]
    site.until(lambda: site.reads[40])
    assert shares(site) == [3.5, 0.5]
    site.finish()


@pytest.mark.parametrize("fail_over", [False, True])
def test_a_task_that_a_correction_makes_too_large_raises_an_alarm_with_its_cure(fail_over):
    site = with_blobs(table := tidy(40), (6,))
    site.submit("fours", groups(range(40), 4))
    correct(site, table, [21], 4 * FILE_BYTES)
    site.wait(1)
    if fail_over:
        site.fail_over()
    site.until(lambda: site.status("fours").committed == 9)
    site.wait(100)
    found = alarm(site, "campaign_too_large")
    assert "task t5 of fours (/raw/21 and 3 more) reads 7 kB" in found.message
    assert "the whole buffer is 6 kB" in found.message
    assert found.commands == ("carousel abandon fours t5",)
    assert site.status("fours").why.commands == list(found.commands)
    site.tell("fours", "abandon", [5])
    site.finish()
    assert not site.status().alarms


def test_a_queued_campaign_that_no_order_fits_any_longer_says_what_it_would_need():
    site = with_blobs(table := tidy(10), (4,))
    site.submit("ring", [[0, 1], [1, 2], [2, 3], [3, 0]])
    site.tell("ring", "suspend")
    correct(site, table, [0, 1, 2, 3], 2 * FILE_BYTES)
    assert "queued" in site.tell("ring", "resume").message
    found = alarm(site, "campaign_too_large")
    assert "keep 6 kB on disk at once" in found.message and "buffer of 4 kB" in found.message
    assert found.commands == ("carousel cancel ring",)
    correct(site, table, [0, 1, 2, 3])
    site.finish()


@pytest.mark.parametrize(
    ("shrink", "undo", "cure"),
    [
        (Limit(buffer_bytes=5 * FILE_BYTES), Limit(lift=True), "carousel limit --lift"),
        (
            ChangeNode(node="s1", verb="drain"),
            ChangeNode(node="s1", verb="undrain"),
            "carousel node drain s1 --undo",
        ),
    ],
)
def test_a_campaign_that_waits_for_buffer_which_was_taken_away_names_that(shrink, undo, cure):
    site = Site(tidy(64), shares=(8, 3, 3))
    site.submit("rows", ROWS)
    site.tell("rows", "suspend")
    site.wait(100)
    assert site.command(shrink).changed
    site.tell("rows", "resume")
    assert alarm(site, "campaign_too_large").commands[0] == cure
    site.command(undo)
    site.finish()


def test_a_limit_above_a_lowered_cap_is_no_cure():
    site = Site(tidy(64), shares=(14,))
    site.submit("rows", ROWS)
    site.tell("rows", "suspend")
    site.wait(100)
    site.command(Limit(buffer_bytes=12 * FILE_BYTES))
    site.nodes.scenario = replace(site.nodes.scenario, cap_bytes=5 * FILE_BYTES)
    site.fail_over()
    site.wait(100)
    site.tell("rows", "resume")
    assert "carousel limit --lift" not in alarm(site, "campaign_too_large").commands


def test_a_limit_is_not_blamed_for_a_task_that_the_whole_cap_could_not_hold():
    site = Site(tidy(64), shares=(14,))
    site.submit("rows", ROWS)
    site.tell("rows", "suspend")
    site.wait(100)
    assert site.command(Limit(buffer_bytes=3 * FILE_BYTES)).changed
    site.nodes.scenario = replace(site.nodes.scenario, cap_bytes=5 * FILE_BYTES)
    site.fail_over()
    site.wait(100)
    site.tell("rows", "resume")
    (command,) = alarm(site, "campaign_too_large").commands
    assert command.startswith("carousel abandon rows")


def with_a_cap_below_what_half_read_tasks_hold(others, planning_s=10):
    site = Site(tidy(130, per_cartridge=60), shares=(30, 30, 30), drives=1, planning_s=planning_s)
    site.submit("pairs", [[file, file + 60] for file in range(60)])
    site.until(lambda: len(site.reads) >= 45)
    site.command(Limit(drives=0))
    site.submit("other", others)
    site.nodes.scenario = replace(site.nodes.scenario, cap_bytes=30 * FILE_BYTES)
    site.planning_s = 10  # so that time passes even if one plan follows another
    site.fail_over()
    site.wait(100)
    site.command(Limit(lift=True))
    site.wait(500)
    return site


@pytest.mark.parametrize("others", [[[120]], [[120, 121]]], ids=["one input", "two"])
def test_after_the_cap_is_lowered_the_advice_is_to_suspend_the_campaign_that_holds_it(others):
    site = with_a_cap_below_what_half_read_tasks_hold(others)
    row = site.status("other")
    assert not row.buffer_bytes and not row.committed
    assert (row.why.commands, row.why.blockers) == (["carousel suspend pairs"], ["pairs"])
    assert alarm(site, "buffer_too_small").commands == ("carousel suspend pairs",)
    why = site.status("pairs").why
    assert (why.commands, why.blockers) == (["carousel suspend pairs"], [])
    site.tell("pairs", "suspend")
    site.finish("other")
    site.tell("pairs", "resume")
    site.finish()


def test_the_alarm_offers_no_lift_that_would_leave_the_buffer_too_small():
    site = with_a_cap_below_what_half_read_tasks_hold([[120]])
    site.command(Limit(buffer_bytes=20 * FILE_BYTES))
    site.wait(100)
    assert "carousel limit --lift" not in alarm(site, "buffer_too_small").commands


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/lowered-cap-stops-all-work.md"
)
def test_work_goes_on_under_a_cap_that_is_below_what_half_read_tasks_hold():
    assert with_a_cap_below_what_half_read_tasks_hold([[120]]).status("other").committed


def test_the_leader_chooses_no_split_that_passes_a_lowered_cap():
    site = with_a_cap_below_what_half_read_tasks_hold([[120]], planning_s=0)
    chosen_bytes = sum(site.catalog.site.split.values())
    assert chosen_bytes == site.cap_bytes or chosen_bytes <= 30 * FILE_BYTES  # the old, or a new


def test_further_tasks_that_wait_behind_a_paused_campaign_raise_an_alarm_with_the_figures():
    site = Site(tidy(66), shares=(12,))
    grown = Growing(site, [[64, 65], *COLUMNS], 1)
    site.until(lambda: site.status("open").committed)
    site.submit("rows", ROWS)
    site.tell("rows", "pause")
    grown.extend(9)
    site.wait(5_000)
    found = alarm(site, "campaign_stalled")
    assert "together they need" in found.message and "there is 12 kB" in found.message
    assert found.commands == ("carousel suspend rows", "carousel resume rows")
    site.tell("rows", "resume")
    grown.finish()


def test_a_campaign_of_single_inputs_has_its_claims_even_while_the_others_have_no_proof():
    site = Site(tidy(64), shares=(8, 2, 2, 2))
    site.submit("rows", ROWS)
    site.nodes.storage["s1"].kill(site.now)
    site.wait(200)
    assert "they need" in alarm(site, "buffer_too_small").message
    assert "queued" not in site.submit("plain", each(range(64))).message


def test_a_full_buffer_drains_no_further_than_a_late_campaign_needs():
    site = Site(tidy(4_000), shares=(100,), drives=4, pools={"grid": (9, 10)})
    site.submit("first", each(range(3_900)), seconds=2_000)
    site.until(lambda: len(site.nodes.storage["s1"].staged) >= 88)
    on_disk = sorted(copy.file for copy in site.nodes.storage["s1"].staged.values())
    late = [[file, *range(3_900 + file % 3 * 19, 3_919 + file % 3 * 19)] for file in on_disk]
    assert "queued" in site.submit("late", late).message
    site.until(lambda: site.catalog.campaign("late").active)
    kept = {copy.file for copy in site.nodes.storage["s1"].staged.values()}
    assert 0 < len(set(on_disk) - kept) <= 12


def with_an_early_copy_on_a_node_that_is_down():
    """The tasks need all of the buffer but one file, and the last task's copy has that room."""
    site = with_grace(Site(tidy(40), shares=(2, 2, 2)), 1_000)
    site.command(Limit(drives=0))
    site.submit("fives", groups(range(40), 5))
    node = site.nodes.storage["s3"]
    node.kill(site.now)
    node.staged[1], node.used_bytes = Copy(1, 39, FILE_BYTES), FILE_BYTES
    bring_back(site, node)
    site.wait(10)
    node.kill(site.now)
    site.wait(40)
    return site, node


def test_the_copies_on_a_node_that_is_down_keep_their_room_if_the_tasks_need_that_node():
    site, node = with_an_early_copy_on_a_node_that_is_down()
    assert not site.engine.scheduler.steering.guard.grant(30, FILE_BYTES)
    site.command(Limit(lift=True))
    site.wait(100)
    bring_back(site, node)
    site.finish()
    assert 39 not in site.reads


def test_a_new_leader_reads_nothing_for_tasks_that_need_a_node_whose_copies_it_does_not_know():
    site, node = with_an_early_copy_on_a_node_that_is_down()
    site.fail_over()
    site.command(Limit(lift=True))
    site.wait(10)
    assert not site.mounts and not site.nodes.tape.loaded
    bring_back(site, node)
    site.finish()


def test_the_split_stays_while_a_node_is_down_with_copies():
    site = with_grace(Site(tidy(400), shares=(30, 30, 30)), 1_000)
    site.submit("fours", groups(range(400), 4), seconds=500)
    site.until(lambda: site.runs)
    site.nodes.storage["s1"].kill(site.now)
    site.wait(100)
    add_node(site, "s4", 30)
    site.wait(100)
    assert shares(site)[1:] == [30, 30, 0]
    bring_back(site, site.nodes.storage["s1"])
    site.until(lambda: shares(site) == [22.5] * 4, within_s=2_000)


def test_while_a_drain_leaves_no_order_the_way_back_to_the_old_split_is_guarded():
    site = Site(tidy(40), shares=(2, 2, 0))
    site.command(Limit(drives=0))
    site.submit("fours", groups(range(40), 4))
    add_node(site, "s4", 1.5)
    add_node(site, "s5", 1.5)
    site.wait(10)
    assert site.command(ChangeNode(node="s1", verb="drain")).changed
    site.fail_over()
    site.wait(10)
    assert not site.engine.scheduler.steering.guard.grant(39, FILE_BYTES)
    assert "carousel node drain s1 --undo" in alarm(site, "buffer_too_small").commands
    site.command(Limit(lift=True))
    site.wait(1_000)
    site.command(ChangeNode(node="s1", verb="undrain"))
    site.finish()


def test_a_campaign_that_waits_for_a_tighter_split_is_not_called_too_large():
    site = Site(tidy(80), shares=(2, 2))
    site.submit("fours", groups(range(40), 4))
    site.tell("fours", "suspend")
    add_node(site, "s3", 2)
    site.submit("threes", groups(range(40, 79), 3), seconds=2_000)
    site.until(lambda: site.nodes.storage["s3"].staged)
    site.tell("fours", "resume")
    assert "campaign_too_large" not in [alarm.kind for alarm in site.status().alarm_details]
    site.finish()


def test_no_repack_correction_or_new_cartridge_changes_a_fixed_order():
    rng = Random(1)
    table = inventory([rng.randrange(6) for _ in range(60)])
    site = with_blobs(table, (100,))
    site.command(Limit(drives=0))
    site.submit("strays", [rng.sample(range(50), 3) for _ in range(30)])

    def orders():
        site.fail_over()
        site.wait(30)
        demand = site.engine.scheduler.steering.plan.demand
        return [order.tolist() for order in Joins(demand).fixed_orders()]

    before, moved = orders(), rng.sample(range(60), 30)
    rows = table.take(moved).set_column(1, "cartridge", pa.array([f"R{f % 9}" for f in moved]))
    batch = FileBatch(rows.append_column("id", pa.array(moved, pa.int32())))
    site._ask(site.engine.add_files, None, ("repack", batch))
    correct(site, table, moved[:10], 3 * FILE_BYTES)
    site.wait(30)
    assert orders() == before


@pytest.mark.parametrize("planning_s", [0, 5])
def test_a_campaign_that_fits_only_without_a_drained_node_starts_by_itself(planning_s):
    table = inventory([0] * 17, [135] * 16 + [806])
    site = Site(table, shares=(2, 2), planning_s=planning_s)
    for name in "s3", "s4", "s5":
        add_node(site, name, 2)
    site.wait(60)
    site.command(ChangeNode(node="s5", verb="drain"))
    site.wait(60)
    site.submit("reco", [[file, 16] for file in range(16)])
    site.until(lambda: site.fates["reco", "committed"] == 16, within_s=5_000)
