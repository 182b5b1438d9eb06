"""A node may report a lost copy, and the file be ordered again, before tape says why."""

import pyarrow as pa
import pytest

from carousel.core.catalog.bulk import FileBatch
from carousel.core.catalog.records import TaskState
from carousel.protocol.commands import HoldCartridge
from carousel.protocol.tape import TapeReport
from tests.support.node_faults import spoil_reads
from tests.support.scheduler import Site, each, inventory, tidy


@pytest.mark.parametrize(("stays_bad", "held"), [(False, []), (True, [5])])
def test_a_file_that_is_blamed_late_is_held_unless_its_next_read_is_good(
    monkeypatch, stays_bad, held
):
    site = Site(tidy(20), drives=1)
    site.submit("all", each(range(10)))
    scheduler, late = site.engine.scheduler, []
    with monkeypatch.context() as patch:
        patch.setattr(scheduler.media, "failed", late.append)
        spoil_reads(site, 5, times=3)
        site.until(lambda: [failure.cause for failure in late].count("media") == 3)
        site.until(lambda: 5 in scheduler.buffer.by_file)
    site.nodes.tape.send(TapeReport(failed=late))
    site.nodes.tape.bad_files = {5} if stays_bad else set()
    site.wait(3000)
    (campaign,) = site.catalog.campaigns
    assert [t for t in range(10) if campaign.state[t] == TaskState.UNREADABLE] == held


@pytest.mark.parametrize("fail_over", [False, True])
@pytest.mark.parametrize("files", [1, 20])
def test_a_held_cartridges_files_come_from_their_second_copies(files, fail_over):
    site = Site(inventory([0] * 20, seconds=["copy"] * 20), (128,))
    site.command(HoldCartridge(cartridge="T0"))
    if fail_over:
        site.fail_over()
    site.submit("all", each(range(files)))
    site.finish()
    site.command(HoldCartridge(cartridge="T0", held=False))
    assert not site.engine.scheduler.media.detours


@pytest.mark.parametrize("second", ["east:copy", "copy"])
def test_a_file_is_not_turned_to_a_copy_that_cannot_be_read(second):
    site = Site(inventory([0] * 5, seconds=[second] * 5), others={"east": {}})
    main, east = sorted(site.nodes.tapes, key=lambda tape: tape.library == "east")
    east.kill(site.now) if ":" in second else site.command(HoldCartridge(cartridge=second))
    site.wait(5_000)
    main.bad_files = {2}
    site.submit("all", each(range(5)))
    site.wait(5_000)
    main.bad_files = set()
    site.finish("all")


def test_moves_of_other_files_give_a_bad_one_no_further_tries():
    site = Site(table := tidy(40))
    site.nodes.tape.bad_files = {2}
    site.submit("all", each(range(5)))
    moved = table.take([30]).append_column("id", pa.array([30], pa.int32()))
    for number in range(60):
        site._ask(site.engine.add_files, None, (f"move {number}", FileBatch(moved)), None)
        site.wait(50)
    assert site.catalog.campaign("all").state[2] == TaskState.UNREADABLE


def test_the_end_of_a_hold_frees_files_whose_second_copies_have_failed():
    site = Site(inventory([0] * 5, seconds=["copy"] * 5))
    site.command(HoldCartridge(cartridge="T0"))
    site.nodes.tape.bad_files = set(range(5))
    site.submit("all", each(range(5)))
    site.wait(50_000)
    site.nodes.tape.bad_files = set()
    site.command(HoldCartridge(cartridge="T0", held=False))
    site.wait(1)
    assert TaskState.UNREADABLE not in site.catalog.campaign("all").state
