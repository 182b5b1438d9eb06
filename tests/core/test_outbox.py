"""What may leave before the log has it, and what may not."""

from carousel.core.catalog import records as r
from carousel.core.interface import Ready
from carousel.protocol.storage import Delete
from tests.support.watched import outbox

PAUSED, SETTLED = r.Paused(0, 0, True), r.Settled(0, 0)


def test_a_send_waits_for_every_earlier_record_and_for_no_later_one():
    box, out = outbox()
    box.carry_out(Ready(sends=[(1, "at once")]))
    box.carry_out(Ready(records=[PAUSED], sends=[(1, "first")]))
    box.appending()
    box.carry_out(Ready(sends=[(1, "second")]))
    box.carry_out(Ready(records=[PAUSED], sends=[(1, "third")]))
    assert out == ["at once"]
    box.appended()
    assert out == ["at once", "first", "second"] and box.append_due


def test_an_assignment_does_not_wait_for_its_worker_s_verdicts():
    box, out = outbox()
    box.carry_out(Ready(records=[PAUSED], eager=[(1, "assign")], sends=[(1, "verdicts")]))
    assert out == ["assign"]


def test_nothing_goes_ahead_of_a_campaign_s_start():
    box, out = outbox()
    box.carry_out(Ready(records=[SETTLED], eager=[(1, "first")]))
    box.appending()
    box.carry_out(Ready(records=[PAUSED], eager=[(1, "second")]))
    assert not out
    box.appended()
    assert out == ["first", "second"]


def test_an_answer_waits_for_an_append_that_began_after_it_even_with_no_records():
    box, out = outbox()
    box.carry_out(Ready(records=[PAUSED]))
    box.appending()
    box.carry_out(Ready(replies=[(1, "unchanged")]))
    box.appended()
    assert not out and box.append_due
    box.appending()
    box.appended()
    assert out == ["unchanged"] and not box.append_due


def test_so_does_a_delete():
    box, out = outbox()
    box.carry_out(Ready(records=[PAUSED]))
    box.appending()
    box.carry_out(Ready(sends=[(1, Delete([7])), (1, "barrier")]))
    box.appended()
    assert not out and box.append_due
    box.appending()
    box.appended()
    assert out == [Delete([7]), "barrier"] and not box.append_due
