"""Faults that have hit other systems, each set up exactly. tests/sim draws them at random."""

import pytest

from carousel.protocol.storage import Delete, Removed
from carousel.protocol.tape import ReadFailure, TapeReport
from tests.support.node_faults import spoil_reads, staged
from tests.support.scheduler import FILE_BYTES, Site, each, groups, tidy


@pytest.mark.parametrize("verb", ["cancel", "suspend"])
@pytest.mark.parametrize("gone", ["low", "even", "high"])
def test_one_of_three_overlapping_campaigns_takes_only_its_own_files_with_it(gone, verb):
    reads = {"low": range(30), "even": range(0, 60, 2), "high": range(20, 50)}
    site = Site(tidy(60), shares=(200, 200, 200))
    site.set_pool("grid", up=False)
    for width, (name, files) in enumerate(reads.items(), 1):
        site.submit(name, groups(files, width))
    site.until(lambda: staged(site).keys() == set().union(*reads.values()))
    before = staged(site)
    site.tell(gone, verb)
    del reads[gone]
    site.wait(300)
    assert staged(site) == {file: before[file] for file in set().union(*reads.values())}
    site.set_pool("grid", up=True)
    site.finish(*reads)
    site.wait(300)
    assert set(site.reads.values()) == {1}
    assert site.used_bytes == 0 and not site.catalog.files.claims.any()


@pytest.mark.parametrize("cause", ["media", "drive", "node", "taken_back"])
def test_late_news_of_an_earlier_mount_frees_nothing_of_a_later_one(cause):
    site = Site(tidy(20), drives=1)
    site.set_pool("grid", up=False)
    site.submit("all", each(range(10)))
    tape = site.nodes.tape
    site.until(lambda: any(read.file == 5 for read in tape.reading.values()))
    (old,), visit = tape.reading.values(), tape.drives.visit_in(0)
    spoil_reads(site, 5, times=1)
    site.until(lambda: any(r.file == 5 and r.copy != old.copy for r in tape.reading.values()))
    for _ in ("while it is read again", "once it is staged"):
        tape.send(TapeReport(failed=[ReadFailure(old.copy, cause)] * 2, ended=[visit]))
        for node in site.nodes.storage.values():
            node.send(Removed([old.copy] * 2))
        site.wait(200)
    assert site.engine.scheduler.buffer.used_bytes == site.used_bytes == 10 * FILE_BYTES
    site.set_pool("grid", up=True)
    site.finish()
    assert set(site.reads.values()) == {1} and site.engine.scheduler.buffer.used_bytes == 0


@pytest.mark.parametrize("victim", ["node", "leader"])
@pytest.mark.parametrize("unlinked", [False, True], ids=["before", "after"])
def test_a_crash_around_an_unlink_leaves_nothing_being_deleted(monkeypatch, victim, unlinked):
    site = Site(tidy(20))
    node, heard = site.nodes.storage["s1"], []
    receive = node.receive

    def crash_on_delete(message, now):
        if not isinstance(message, Delete):
            return receive(message, now)
        heard.append(message)
        if unlinked:
            receive(message, now)

    with monkeypatch.context() as patch:
        send = node.send
        patch.setattr(node, "receive", crash_on_delete)
        patch.setattr(node, "send", lambda news: isinstance(news, Removed) or send(news))
        site.submit("all", each(range(20)))
        site.finish("all")
        site.wait(10)
    assert heard and site.engine.scheduler.buffer.deleting
    if victim == "leader":
        site.fail_over()
    else:
        node.kill(site.now)
        node.restart(site.now)
        site.dial()
    site.wait(300)
    buffer = site.engine.scheduler.buffer
    assert not buffer.deleting and buffer.used_bytes == site.used_bytes == 0
