"""With tiny portions, a few hundred staged files stand for millions."""

from collections import Counter
from dataclasses import replace

import pytest

from carousel.core.buffer.store import Copy
from carousel.core.portions import Portions
from carousel.core.recall.steering import steering
from carousel.core.recall.steering.books import Books
from carousel.core.tasks import dispatch
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.commands import Limit
from carousel.protocol.storage import Delete, StagedPage
from tests.support.node_faults import bring_back, staged
from tests.support.scheduler import Site, each, groups, tidy
from tests.support.tight_sites import roll_back

FILES, PORTIONS = 300, Portions(files=20, deletes=6, ready=8)


def full_site(tasks=None, shares=(10 * FILES,) * 3, seconds=20_000, portions=PORTIONS):
    """Every file is staged, and the one slot is taken for a long time."""
    site = Site(tidy(FILES), shares, pools={"grid": (1, 1)}, portions=portions)
    for node in site.nodes.storage.values():
        node.page_copies = 7
    site.submit("reco", tasks or each(range(FILES)), seconds)
    site.until(lambda: len(staged(site)) == FILES)
    return site


def most_in_a_step(site, monkeypatch, kind, name, count=lambda *_: 1):
    """Return a function that says how much any one step has done in calls of this method."""
    counts, step, method = [0], site._step, getattr(kind, name)

    def counted(*arguments, **keys):
        counts[-1] += count(*arguments)
        return method(*arguments, **keys)

    def counted_step():
        counts.append(0)
        with monkeypatch.context() as patch:
            patch.setattr(kind, name, counted)
            step()

    monkeypatch.setattr(site, "_step", counted_step)
    return lambda: max(counts)


@pytest.mark.parametrize("width", [1, 3])
def test_a_new_leader_makes_no_object_for_a_staged_file_and_reads_none_again(monkeypatch, width):
    site = full_site(groups(range(FILES), width))
    made = most_in_a_step(site, monkeypatch, Copy, "__init__")
    site.fail_over()
    known = [0]
    while known[-1] < FILES:
        site._step()
        known.append(len(site.engine.scheduler.buffer.by_file))
    assert not made() and len(set(known)) > FILES / PORTIONS.files
    site.wait(100)
    (queue,) = site.engine.scheduler.queues.all.existing()
    assert queue.ready_tasks() + len(queue.runs) == FILES // width
    assert len(queue.ready) <= PORTIONS.ready
    site.wait(30_000)
    assert site.status("reco").committed
    assert set(site.reads.values()) == {1}


def test_a_node_is_not_heard_until_its_last_page_has_come():
    site, held = full_site(), []
    node = site.nodes.storage["s1"]
    send = node.send
    node.send = lambda it: held.append(it) if isinstance(it, StagedPage) else send(it)
    site.fail_over()
    for page in held[:-1]:
        send(page)
    site.wait(1)
    assert not site.engine.context.nodes[0].presence.heard
    send(held[-1])
    site.wait(1)
    assert site.status().buffer.files == FILES


def test_a_cancel_deletes_a_portion_at_a_time(monkeypatch):
    site = full_site()
    made = most_in_a_step(site, monkeypatch, Copy, "__init__")
    site.tell("reco", "cancel")
    site.finish()
    assert made() <= PORTIONS.deletes


def without_deletes(site):
    """The nodes get no further with any delete. Return how many each has been sent."""
    sent = Counter()
    for name, node in site.nodes.storage.items():
        node.receive = lambda it, now, name=name, receive=node.receive: (
            sent.update({name: len(it.copies)}) if type(it) is Delete else receive(it, now)
        )
    return sent


def test_deletes_that_never_end_delay_the_others_and_do_not_stop_them():
    site = full_site()
    sent = without_deletes(site)
    site.tell("reco", "cancel")
    site.wait(1)
    assert set(sent.values()) == {PORTIONS.deletes}
    assert site.status().buffer.release_lag_s >= 1
    site.wait(200)
    assert sent.total() == FILES


def test_a_new_claim_keeps_the_files_that_were_waiting_to_be_deleted():
    site = full_site()
    sent = without_deletes(site)
    site.tell("reco", "cancel")
    site.submit("again", each(range(FILES)), seconds=20_000)
    site.wait(1_000)
    assert sent.total() == 3 * PORTIONS.deletes
    assert site.reads.total() <= FILES + sent.total()


def test_a_node_that_returns_with_many_spares_stays_within_its_share_and_loses_them(monkeypatch):
    site = full_site()
    node = site.nodes.storage["s1"]
    node.kill(site.now)
    site.wait(5_000)
    assert sum(len(each.staged) for each in site.nodes.storage.values()) > FILES + 50
    made = most_in_a_step(site, monkeypatch, Copy, "__init__")
    reads = site.reads.total()
    bring_back(site, node)
    site.wait(100)
    assert not node.staged and len(staged(site)) == FILES and site.reads.total() == reads
    assert made() <= 6 * PORTIONS.deletes
    assert not any(store.copies for store in site.engine.scheduler.buffer.stores)


def test_a_spare_that_waits_for_its_turn_is_kept_if_the_other_copy_is_lost():
    site = full_site()
    first, *others = site.nodes.storage.values()
    first.kill(site.now)
    site.wait(5_000)
    sent, spares = without_deletes(site), {copy.file for copy in first.staged.values()}
    bring_back(site, first)
    site.wait(1)
    reads = site.reads.total()
    for node in others:
        node.lose([copy.copy for copy in node.staged.values() if copy.file in spares], site.now)
    site.wait(1)
    site.dial()  # the leader has hung up, which calls its deletes back
    site.wait(1_000)
    assert site.reads.total() - reads == 0 and sent["s1"] == PORTIONS.deletes


def test_ready_tasks_that_have_lost_their_inputs_are_not_all_dropped_in_one_step(monkeypatch):
    portions = replace(PORTIONS, pairs=10 * dispatch.ATTEMPT_PAIRS)
    site = full_site(shares=(30 * FILES, 0, 0), portions=portions)
    taken = most_in_a_step(site, monkeypatch, TaskQueues, "take", lambda _, __, most: most)
    site.wait(site.runs[0].start_s + 19_999 - site.now)
    site.nodes.storage["s1"].kill(site.now)
    site.wait(5)
    assert not site.engine.scheduler.queues.all[0].ready_tasks() and taken() <= 12


@pytest.mark.parametrize("stride", [1, 2], ids=["whole tasks", "half tasks"])
def test_tasks_that_come_due_together_are_counted_over_several_steps(monkeypatch, stride):
    site = Site(tidy(FILES), shares=[10 * FILES] * 3, pools={"grid": (1, 1)}, portions=PORTIONS)
    site.command(Limit(drives=0))
    site.submit("pairs", groups(range(FILES), 2), seconds=20_000)
    opened = most_in_a_step(site, monkeypatch, Books, "open")
    pinned = most_in_a_step(site, monkeypatch, Books, "_add_pin")
    roll_back(site, range(0, FILES, stride))
    site.wait(10)
    books = site.engine.scheduler.steering.books
    (need,) = books.linked
    assert opened() <= 12 and pinned() <= 2 * PORTIONS.files
    assert need.open_tasks + len(need.pins) == FILES // 2 and bool(need.pins) == (stride == 2)


def test_a_new_leader_opens_half_read_tasks_over_several_steps(monkeypatch):
    monkeypatch.setattr(steering, "RESUMED_PER_STEP", 10)
    site = Site(tidy(FILES), shares=[10 * FILES] * 3, pools={"grid": (1, 1)}, portions=PORTIONS)
    site.command(Limit(drives=0))
    site.submit("pairs", groups(range(FILES), 2), seconds=20_000)
    roll_back(site, range(0, FILES, 2))
    site.wait(10)
    opened = most_in_a_step(site, monkeypatch, Books, "open")
    site.fail_over()
    site.wait(100)
    (need,) = site.engine.scheduler.steering.books.linked
    assert opened() <= 12 and need.open_tasks == FILES // 2
