"""One of several libraries is down."""

import pytest

from carousel.protocol.commands import HoldCartridge, Limit
from carousel.protocol.tape import Obstacle, ReadFailure, Recall, TakeBack, TapeReport
from tests.support.scheduler import FILE_BYTES, Site, each, inventory

COUNT = 100  # files in each library
MAIN, EAST = range(COUNT), range(COUNT, 2 * COUNT)
LONG_S = 50_000


def two_libraries(doubled=False, **keys):
    labels = [file // 20 for file in MAIN]
    seconds = [None] * COUNT + [f"copy{label}" for label in labels] if doubled else None
    table = inventory(labels + [f"east:T{label}" for label in labels], seconds=seconds)
    return Site(table, others={"east": {}}, **keys)


def east_of(site):
    return next(tape for tape in site.nodes.tapes if tape.library == "east")


def kill(site):
    east_of(site).kill(site.now)
    return lambda: (east_of(site).restart(site.now), site.dial())


def kill_with_the_leader(site):
    mend = kill(site)
    site.fail_over()
    return mend


def stop_the_drives(site):
    for drive in (0, 1):
        east_of(site).drives.outage(drive, site.now, LONG_S)
    return lambda: None


def fail_every_read(site):
    east_of(site).bad_files = set(EAST)
    return east_of(site).bad_files.clear


outages = pytest.mark.parametrize(
    "strike", [kill, kill_with_the_leader, stop_the_drives, fail_every_read]
)


@outages
def test_it_delays_only_its_own_files_and_keeps_no_room(strike):
    site = two_libraries()
    site.submit("there", each(EAST))
    site.submit("here", each(MAIN))
    site.wait(60)
    mend = strike(site)
    site.finish("here")
    assert site.ends["here"] < 800
    site.wait(200)
    status = site.status()
    assert strike is fail_every_read or site.engine.scheduler.buffer.used_bytes == 0
    assert [bool(library.problem) for library in status.tape.libraries] == [False, True]
    assert "library east" in site.status("there").why.message
    assert any("library east" in alarm for alarm in status.alarms)
    mend()
    site.finish()
    assert site.status("there").committed == COUNT
    assert {site.reads[file] for file in MAIN} == {1}


@outages
def test_tasks_that_need_it_do_not_fill_the_buffer_half_read(strike):
    site = two_libraries(shares=(12, 12, 12))
    across = [[MAIN[n], EAST[n]] for n in range(60)]
    within = [[n, n + 1] for n in range(60, COUNT, 2)]
    site.submit("pairs", across + within)
    site.wait(60)
    mend = strike(site)
    site.wait(5_000)
    state = site.catalog.campaign("pairs").state
    assert site.status("pairs").committed >= len(within) and len(set(state[60:])) == 1
    assert site.used_bytes <= 24 * FILE_BYTES
    mend()
    site.finish()
    assert site.status("pairs").committed == 80


@outages
def test_files_with_a_copy_elsewhere_are_read_from_that(strike):
    site = two_libraries(doubled=True)
    site.submit("all", each([*MAIN, *EAST]))
    site.wait(60)
    strike(site)
    site.finish("all")
    assert site.ends["all"] < 1_800


def test_a_request_turns_to_the_other_copy():
    site = two_libraries(doubled=True, shares=(200, 200, 200))
    kill(site)
    site.submit("few", each(EAST[::20]))
    site.finish("few")
    assert site.ends["few"] < 400


def test_a_request_that_needs_it_books_no_room_and_holds_up_no_other():
    site = two_libraries(shares=(200, 200, 200))
    mend = kill(site)
    site.wait(200)
    site.submit("across", [[0, EAST[0]]])
    site.submit("within", [[1, 2]])
    site.finish("within")
    assert not site.reads[0] and "library east" in site.status("across").why.message
    mend()
    site.finish()


def test_the_relief_of_one_service_costs_the_other_libraries_no_read():
    site = two_libraries(tapes=("tape", "tape2"))
    site.submit("all", each([*MAIN, *EAST]))
    site.wait(65)
    kill(site)
    site.finish()
    assert site.catalog.site.reliefs["east"].service == "east-tape2"
    assert sorted(name for name, _, _ in site.mounts if ":" not in name) == [
        f"T{n}" for n in range(5)
    ]


def test_a_service_that_a_new_leader_never_hears_can_deliver_nothing():
    site = two_libraries()
    site.submit("all", each([*MAIN, *EAST]))
    site.wait(5)
    east = east_of(site)
    east.alive = False  # it no longer dials, and reads on
    site.fail_over()
    site.wait(1_000)
    assert set(site.reads) == set(MAIN)


def test_no_other_library_is_asked_for_the_files_of_one_that_has_left_the_settings():
    site = two_libraries()
    kill(site)
    site.nodes.tapes.pop()
    site.fail_over()
    site.submit("all", each([*MAIN, *EAST]))
    site.wait(2_000)
    assert set(site.reads) == set(MAIN)
    assert "cluster.toml no longer has it" in site.status("all").why.message
    floor = site.catalog.site.read_floor
    site.fail_over()
    site.wait(100)
    assert site.catalog.site.read_floor == floor


def test_a_service_that_keeps_dying_before_its_first_file_counts_as_down():
    site = two_libraries(doubled=True)
    site.submit("all", each(EAST))
    while site.catalog.campaign("all").unfinished and site.now < 3_000:
        mend = kill(site)
        site.wait(100)
        mend()
        site.wait(5)
    assert site.status("all").committed == COUNT


def test_a_file_that_was_turned_to_it_turns_back():
    site = two_libraries(doubled=True, shares=(200, 200, 200))
    site.nodes.tape.drives.outage(0, 0, 50), site.nodes.tape.drives.outage(1, 0, 50)
    east_of(site).bad_files = {EAST[0]}
    site.submit("one", [[EAST[0]]])
    site.until(lambda: site.engine.scheduler.media.detours)
    site.nodes.tape.kill(site.now)
    east_of(site).bad_files.clear()
    site.finish("one")


def test_a_request_takes_a_drive_only_in_its_own_library():
    site = two_libraries(shares=(40, 40, 40))
    site.submit("all", each([*MAIN, *EAST[:80]]))
    site.wait(60)
    site.submit("one", [[EAST[-1]]])
    site.finish()
    assert site.ends["one"] < 200
    assert len([name for name, _, _ in site.mounts if ":" not in name]) == 5


def test_a_limit_on_the_drives_counts_all_libraries_together():
    site = two_libraries()
    site.command(Limit(drives=3))
    site.submit("all", each([*MAIN, *EAST]))
    at_once = []
    while site.catalog.campaign("all").unfinished:
        site.wait(5)
        at_once.append(sum(len(tape.drives.visits()) for tape in site.nodes.tapes))
    assert max(at_once) == 3


def stall(tape):
    """Make it queue its orders and call them overdue, as a gateway does. Return what mends it."""
    receive, queued = tape.receive, {}

    def keep(message, now):
        report = TapeReport()
        if isinstance(message, Recall):
            queued.update({read.copy: (message, read) for read in message.reads})
            report.ended = [message.visit]
        elif isinstance(message, TakeBack):
            back = [copy for copy in message.copies if queued.pop(copy, None)]
            report.failed = [ReadFailure(copy, "taken_back", "") for copy in back]
        report.obstacles = [Obstacle("overdue", "", [], list(queued))] * bool(queued)
        tape.send(report)

    def mend(now):
        tape.receive = receive
        for order, read in queued.values():
            receive(Recall(order.visit, order.cartridge, [read], True, 0), now)
        tape.send(TapeReport(obstacles=[]))

    tape.receive, mend.queued = keep, queued
    return mend


@pytest.mark.parametrize("tasks", [each(EAST), each(EAST[:1]), [[n, n + 50] for n in EAST[:50]]])
def test_reads_that_it_only_queues_are_made_by_another(tasks):
    site = two_libraries(doubled=True)
    stall(east_of(site))
    site.submit("all", tasks)
    site.wait(2_000)
    assert site.status("all").committed == len(tasks)
    assert set(site.reads.values()) == {1}


@pytest.mark.parametrize("other", ["absent", "held", "down"])
def test_reads_that_no_other_can_make_keep_their_place_in_its_queue(other):
    site = two_libraries(doubled=other != "absent")
    if other == "held":
        site.command(HoldCartridge(cartridge="copy0"))
    if other == "down":
        site.nodes.tape.kill(site.now)
    mend = stall(east_of(site))
    site.submit("one", each(EAST[:1]))
    site.until(lambda: mend.queued)
    first = list(mend.queued)
    site.wait(LONG_S)
    assert list(mend.queued) == first
    mend(site.now)
    site.finish()


def test_two_that_only_queue_do_not_pass_a_read_to_and_fro():
    site = two_libraries(doubled=True)
    mends, copies = [stall(tape) for tape in (east_of(site), site.nodes.tape)], set()
    site.submit("one", each(EAST[:1]))
    while site.now < LONG_S:
        site.wait(50)
        copies.update(*(mend.queued for mend in mends))
    assert 2 <= len(copies) <= 4
    mends[0](site.now)
    site.wait(4 * LONG_S)
    assert site.status("one").committed == 1


def test_one_that_has_given_files_since_its_last_stall_rests_no_longer_than_then():
    site, rests_s = two_libraries(doubled=True), []
    east = site.engine.scheduler.libraries.named["east"]
    for turn in range(3):
        mend = stall(east_of(site))
        site.submit(f"turned{turn}", each(EAST))
        site.until(lambda: east.out)
        site.wait(1)
        mend(since_s := site.now)
        while east.out:
            site.wait(10)
        rests_s.append(site.now - since_s)
        site.submit(f"read{turn}", each(EAST))
        site.finish()
    assert max(rests_s) < 1.1 * rests_s[0]
