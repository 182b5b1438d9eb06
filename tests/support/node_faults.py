"""Faults of nodes and tapes, for the scheduler in virtual time."""

from dataclasses import replace

from carousel.protocol.storage import Complaints, Copy
from carousel.protocol.tape import ReadFailure
from tests.support.scheduler import Site, each, tidy

GRACE_S = 5_000  # in which the buffer turns over many times


def four_nodes(files, share=10, grace_s=GRACE_S, per_cartridge=20, down_share=1, **site):
    site = Site(tidy(files, per_cartridge), shares=[share] * 4, **site)
    context = site.engine.context
    waits = {"down_s": grace_s * down_share, "start_wait_s": grace_s}
    context.durations = replace(context.durations, storage_grace_s=grace_s, **waits)
    return site


def holder(site, file):
    nodes = site.nodes.storage.values()
    return next((n for n in nodes if any(c.file == file for c in n.staged.values())), None)


def bring_back(site, node):
    node.restart(site.now)
    site.dial()


def stage_one_file(site, seconds=500):
    site.submit("first", each([0]), seconds)
    site.until(lambda: site.runs)
    return holder(site, 0)


def lose_a_delete(site):
    """Returns a node that has been told to delete file 0, and has not heard."""
    node = stage_one_file(site)
    receive, node.receive = node.receive, lambda message, now: None
    site.finish("first")
    node.receive = receive
    node.kill(site.now)
    return node


def complain(site, callers, *nodes):
    for caller in callers:
        caller.send(Complaints(list(nodes)))
    site.wait(0.1)


def spoil_reads(site, file, times):
    tape = site.nodes.tape
    for _ in range(times):
        site.until(lambda: any(read.file == file for read in tape.reading.values()))
        drive, read = next(pair for pair in tape.reading.items() if pair[1].file == file)
        failure = ReadFailure(read.copy, "media", "the checksum is wrong")
        tape.drives.fail(site.now, tape.drives.visit_in(drive), failure)


def staged(site) -> dict[int, Copy]:
    nodes = site.nodes.storage.values()
    return {copy.file: copy for node in nodes for copy in node.staged.values()}


def given_up_with_the_leader(site, node, seconds):
    """On a library whose mounts are quick."""
    node.kill(site.now)
    site.fail_over()
    site.wait(0.1)
    site.engine.context.presences.price_a_mount(2)
    site.wait(seconds)
    return site.engine.context.nodes[site.catalog.node_ids[node.name]].given_up


def with_grace(site, seconds):
    context = site.engine.context
    context.durations = replace(context.durations, storage_grace_s=seconds, start_wait_s=seconds)
    return site
