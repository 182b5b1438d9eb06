"""Requests beside a production: served at once, in their group's turn, and with no plan."""

import pytest

from carousel.core.catalog.records import GroupSet
from carousel.protocol.commands import HoldCartridge, Limit, SetGroup
from tests.support.expected_failures import need
from tests.support.scheduler import READ_S, Site, each, inventory, tidy

FILES, PER_CARTRIDGE, BUFFER = 6_000, 600, 640  # so a campaign of up to ten files is a request
VISIT_S = 100  # allows for the end of a read, the way back, an unmount, a mount and a locate


def site_with_production(drives=2, files=FILES, **shares):
    site = Site(tidy(FILES, PER_CARTRIDGE), (BUFFER,), drives, {"grid": (4, 10)})
    for name, share in shares.items():
        site.engine.context.record(GroupSet(site.now, name, share))
    site.submit("reco", each(range(files)), group="production")
    site.wait(200)
    return site


def far_files(site):
    """One from each cartridge that nothing has been read from."""
    last = range(PER_CARTRIDGE - 1, FILES, PER_CARTRIDGE)
    return [file for file in last if not site.reads[file - PER_CARTRIDGE + 1]]


def test_a_request_takes_a_drive_at_once_and_the_sweep_reads_on_where_it_ends():
    site = site_with_production()
    plan, file = site.engine.scheduler.steering.plan, far_files(site)[0] - 300
    site.submit("one", [[file]])
    site.until(lambda: "one" in site.ends, within_s=2 * VISIT_S + 20)
    site.wait(20 * READ_S)
    assert site.reads[file + 1] and site.engine.scheduler.steering.plan is plan
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_request_for_a_mounted_cartridge_costs_no_mount():
    site = site_with_production()
    file = site.read_order[-1] // PER_CARTRIDGE * PER_CARTRIDGE + PER_CARTRIDGE - 1
    site.submit("one", [[file]])
    site.until(lambda: "one" in site.ends, within_s=2 * VISIT_S)
    assert site.engine.scheduler.visits.mounts == 2


def test_hundreds_of_requests_are_accepted_and_outlive_a_failover():
    site = Site(tidy(FILES, PER_CARTRIDGE), (BUFFER,))
    site.command(Limit(drives=0))
    for number in range(300):
        assert site.submit(f"r{number}", each(range(3 * number, 3 * number + 5))).changed
    site.command(Limit(lift=True))
    site.wait(300)
    site.fail_over()
    site.finish()
    assert len(site.reads) == 902 and set(site.reads.values()) == {1}
    assert not site.engine.scheduler.queues.on_tape


def test_a_flood_leaves_a_production_its_share_and_a_light_group_its_quick_answers():
    site = site_with_production(drives=4, files=4_200, production=0.75)
    for number in range(180):
        site.submit(f"f{number}", each(range(4_200 + 10 * number, 4_210 + 10 * number)), group="f")
    before = len(site.read_order)
    site.wait(2_000)
    flood = sum(file >= 4_200 for file in site.read_order[before:])
    assert 0.1 < flood / (len(site.read_order) - before) < 0.3
    site.submit("light", [[next(f for f in far_files(site) if f < 4_200)]], group="team")
    site.until(lambda: "light" in site.ends, within_s=3 * VISIT_S)


def test_paused_requests_keep_only_their_part_of_the_buffer_and_stop_only_their_sharers():
    site = Site(tidy(FILES, PER_CARTRIDGE), (BUFFER,), 2, {"grid": (4, 10)})
    site.command(Limit(drives=0))
    for number in range(100):
        site.submit(f"p{number}", each(range(10 * number, 10 * number + 10)))
        site.tell(f"p{number}", "pause")
    site.submit("reco", each(range(2_000)))
    site.command(Limit(lift=True))
    site.wait(30_000)
    reco = site.status("reco")
    assert 1_000 < reco.committed < 2_000 and site.used_bytes < site.cap_bytes * 0.6
    assert reco.why.commands[0].startswith("carousel suspend p")
    site.submit("new", [[5_000]])
    site.until(lambda: "new" in site.ends, within_s=2 * VISIT_S)
    for number in range(100):
        site.tell(f"p{number}", "resume")
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_request_waits_for_a_held_cartridge_and_says_so():
    site = site_with_production()
    file = far_files(site)[0]
    name = site.catalog.files.cartridge_names[site.catalog.files.cartridge[file]]
    site.command(HoldCartridge(cartridge=name))
    site.submit("one", [[file]])
    site.wait(500)
    assert site.status("one").why.blockers == [name] and not site.reads[file]
    site.command(HoldCartridge(cartridge=name, held=False))
    site.until(lambda: "one" in site.ends, within_s=2 * VISIT_S + 20)


@pytest.mark.parametrize("fail_over", [False, True])
def test_a_request_with_several_inputs_needs_no_plan_beside_a_large_one(fail_over):
    site = Site(tidy(FILES, PER_CARTRIDGE), (BUFFER,), 2, {"grid": (4, 10)})
    site.submit("pairs", [[file, file + 1] for file in range(0, 3_000, 2)])
    site.wait(200)
    plan = site.engine.scheduler.steering.plan
    site.submit("wide", [[1_799, 2_399, 5_999], [2_999, 5_999]])
    assert site.engine.scheduler.steering.plan is plan
    assert list(site.engine.scheduler.queues.booked) == [1]
    if fail_over:
        site.wait(60)
        site.fail_over()
    site.until(lambda: site.status("wide").state == "done", within_s=6 * VISIT_S)
    site.finish()
    assert set(site.reads.values()) == {1}


@pytest.mark.parametrize("places", [4_000, 20], ids=["in the line", "queued"])
def test_requests_with_several_inputs_that_would_overfill_the_buffer_take_turns(
    monkeypatch, places
):
    monkeypatch.setattr("carousel.core.recall.steering.campaign_admission.MAX_IN_LINE", places)
    site = Site(tidy(FILES, PER_CARTRIDGE), (BUFFER,))
    site.command(Limit(drives=0))
    for number in range(150):
        site.submit(f"w{number}", [list(range(number, FILES, PER_CARTRIDGE))])
    last = site.status("w149")
    need(150 * FILES / PER_CARTRIDGE > BUFFER and site.engine.scheduler.queues.sweep_places)
    assert last.state == ("queued" if places == 20 else "running"), last.why
    assert last.state == "running" or "all campaigns can finish" in last.why.message
    site.command(Limit(lift=True))
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_request_goes_on_when_its_cartridge_has_rested_though_nothing_else_moves():
    site = Site(tidy(FILES, PER_CARTRIDGE), (BUFFER,))
    site.engine.scheduler.libraries.main.obstacles._rest_until(0, site.now + 5_000)
    site.submit("one", [[5]])
    site.until(lambda: "one" in site.ends, within_s=5_000 + 2 * VISIT_S)


def test_an_errand_serves_the_other_groups_on_its_cartridge_in_the_order_of_their_files():
    site = Site(tidy(FILES, PER_CARTRIDGE), (BUFFER,), 1)
    site.engine.context.record(GroupSet(site.now, "production", 0.5))
    site.command(Limit(drives=0))
    for number, file in enumerate([0, 500, 100, 400, 200]):
        site.submit(f"r{number}", [[file]], group=f"team{number}")
    site.command(Limit(lift=True))
    site.finish()
    assert site.read_order == [0, 100, 200, 400, 500]


@pytest.mark.parametrize("steps", [1, 2])
def test_no_errand_begins_just_after_the_tape_service_has_gone(steps):
    """Its reads would be sent to nobody, and be waited for for ever."""
    site = Site(tidy(40, 10), (BUFFER,), 2)
    site.submit("first", [[0]])
    site.finish()
    site.command(Limit(drives=0))
    site.offer("few", each([9, 19]))
    for _ in range(steps):
        site._step()
    site.nodes.tape.disconnect()
    site.command(Limit(drives=2))
    site.wait(5)
    site.dial()
    site.finish()


def test_a_short_production_gets_its_mounts_in_a_stream_of_requests():
    site = Site(tidy(24_000, PER_CARTRIDGE), (BUFFER,), 6, {"grid": (4, 10)})
    site.engine.context.record(GroupSet(site.now, "production", 0.2))
    site.submit("reco", each(range(23_400)), group="production")
    for number in range(25):
        site.wait(60)
        site.submit(f"r{number}", [[number * 7 % 39 * PER_CARTRIDGE + 599 - number]], group="team")
        if number == 10:
            site.submit("calib", each(range(23_400, 23_430)), group="production")
            began = site.now
    site.finish("calib")
    assert site.ends["calib"] - began < 30 * READ_S + 2 * VISIT_S


def test_a_light_user_does_not_wait_for_the_late_requests_of_a_flood_in_his_group():
    site = Site(inventory([*(n // 600 for n in range(FILES)), *range(10, 161)]), (BUFFER,), 4)
    for group, share in ("production", 0.75), ("students", 0.25):
        site.command(SetGroup(name=group, share=share))
    site.join("ann", "students")
    site.join("bob", "students")
    site.submit("reco", each(range(FILES)), group="production")
    for number in range(150):
        site.submit_as("ann", f"f{number}", [[FILES + number]])
    site.until(lambda: len(site.ends) > 35)
    site.submit_as("bob", "light", [[FILES + 150]])
    site.until(lambda: "light" in site.ends, within_s=3 * VISIT_S)
    site.finish()


@pytest.mark.parametrize("file", [0, 151], ids=["same cartridge", "another"])
@pytest.mark.parametrize("fail_over", [False, True])
def test_a_request_interrupts_a_visit_that_has_all_its_reads_on_order(monkeypatch, file, fail_over):
    monkeypatch.setattr("carousel.core.recall.steering.room.REQUEST", 1 / 64)
    site = Site(tidy(152, 151), (5_000,), 1)
    site.submit("reco", each(range(1, 151)))
    site.until(lambda: len(site.reads) > 3)
    need(site.reads.keys() | site.engine.scheduler.buffer.ordered.keys() == set(range(1, 151)))
    site.submit("one", [[file]])
    if fail_over:
        site.fail_over()
    site.until(lambda: "one" in site.ends, within_s=2 * VISIT_S)
    site.finish()
    assert set(site.reads.values()) == {1} and len(site.reads) == 151
