"""A request with several inputs a task is answered as queued only if it really has to wait."""

from carousel.protocol.commands import Limit
from tests.support.scheduler import Site, groups, tidy

FILES, PER_CARTRIDGE, BUFFER = 6_000, 600, 640  # so a campaign of up to ten files is a request
WIDE = [[1_799, 2_399, 5_999], [2_999, 5_999]]


def test_a_submit_waits_for_the_tape_service_to_return():
    site = Site(tidy(FILES, PER_CARTRIDGE), (BUFFER,))
    next(node for node in site.nodes if node.name == "tape").disconnect()
    request = site.offer("wide", WIDE)
    site.wait(5)
    assert site.status("wide").state == "running"
    site.dial()
    site.until(lambda: request in site.replies)
    assert site.replies[request].message == "wide is accepted, with 2 tasks"


def test_a_resume_waits_for_a_new_leader_to_have_its_plan():
    site = Site(tidy(FILES, PER_CARTRIDGE), (BUFFER,))
    site.submit("pairs", groups(range(1_000), 2))
    site.submit("wide", WIDE)
    site.tell("wide", "suspend")
    site.planning_s = 10
    site.fail_over()
    site.wait(1)
    assert site.tell("wide", "resume").message == "wide may run"


def test_an_owner_whose_requests_hold_all_that_they_may_is_answered_at_once():
    site = Site(tidy(FILES, PER_CARTRIDGE), (BUFFER,))
    site.command(Limit(drives=0))
    began = site.now
    for number in range(50):
        answer = site.submit(f"w{number}", [list(range(number, FILES, PER_CARTRIDGE))])
    assert "accepted" in answer.message and site.now == began


def test_a_request_waits_for_no_job_beside_a_large_campaign_with_several_inputs_a_task():
    site = Site(tidy(FILES, PER_CARTRIDGE), (BUFFER,))
    site.submit("pairs", groups(range(1_000), 2))
    site.wait(1)
    site.planning_s, began = 10, site.now
    assert site.submit("wide", WIDE).message == "wide is accepted, with 2 tasks"
    assert site.submit("plain", [[5], [3_000]]).message == "plain is accepted, with 2 tasks"
    assert site.now == began


def test_a_rush_of_requests_needs_no_plan_while_there_is_room_to_promise():
    site = Site(tidy(FILES, PER_CARTRIDGE), (10 * BUFFER,), planning_s=1_000)
    site.wait(2_000)
    site.command(Limit(drives=0))
    asked_at = site.now
    for number in range(130):
        site.submit(f"w{number}", [[number, number + PER_CARTRIDGE]])
    assert site.now < asked_at + site.planning_s and not site.engine.scheduler.queues.sweep_places
    site.command(Limit(lift=True))
    site.finish()
