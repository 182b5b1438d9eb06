"""Sites whose campaigns only just fit the buffer."""

from dataclasses import replace

import numpy as np

from carousel.core.catalog.bulk import FileBatch, TaskBatch
from carousel.core.plan.demand import Demand, Want
from carousel.protocol.commands import Limit
from carousel.protocol.storage import Copy
from carousel.protocol.worker import Resources, WorkerHello
from tests.support.node_faults import with_grace
from tests.support.scheduler import (
    FILE_BYTES,
    Site,
    each,
    groups,
    inventory,
    task_table,
    tidy,
)

ROWS, COLUMNS = groups(range(64), 8), [list(range(column, 64, 8)) for column in range(8)]


def shares(site):
    return [node.share_bytes / FILE_BYTES for node in site.nodes.storage.values()]


def alarm(site, kind):
    (found,) = (alarm for alarm in site.status().alarm_details if alarm.kind == kind)
    return found


def demand(table, campaigns, shares, **more):
    files = FileBatch(table)
    wants = [
        Want(number, TaskBatch(task_table(tasks)), np.ones(len(tasks), bool))
        for number, tasks in enumerate(campaigns)
    ]
    shares = tuple(int(share * FILE_BYTES) for share in shares)
    return Demand(wants, files.size, files.first.cartridge, files.first.position, shares, **more)


def roll_back(site, files):
    """The only node returns with copies that were deleted long ago."""
    node = site.nodes.storage["s1"]
    node.kill(site.now)
    node.lose([*node.staged, *node.arriving], site.now)
    for number, file in enumerate(files, 1):
        node.staged[number] = Copy(number, file, FILE_BYTES)
        node.used_bytes += FILE_BYTES
    node.restart(site.now)
    site.dial()


HOURS_S, FOR_EVER_S = 8 * 3_600, 10**7


def finish(site, name, within_s):
    campaign = site.catalog.campaign(name)
    site.until(lambda: not campaign.unfinished, within_s)


def tasks_in(site, name, state):
    return site.catalog.campaign(name).facts.counts[state]


def lower_the_cap(site, files):
    site.nodes.scenario = replace(site.nodes.scenario, cap_bytes=files * FILE_BYTES)
    site.fail_over()
    site.wait(30)


def with_cores(cores):
    site = Site(tidy(400), pools={"grid": (1, cores)})
    site.set_pool("grid", up=False)
    site.set_pool("grid", up=True)
    (hello,) = (message for _, message in site.nodes.wire.sent if type(message) is WorkerHello)
    hello.resources = Resources(cores=cores)
    site.wait(60)
    return site


def wide_tasks_waiting(paused_after_s, width):
    """`wide` reads the even files from 60 on."""
    site = Site(inventory([file % 6 for file in range(180)]), shares=(10, 10, 10, 10))
    site.submit("paused", groups(range(60), 3), seconds=5_000)
    site.wait(paused_after_s)
    site.tell("paused", "pause")
    site.wait(500)
    site.offer("wide", groups(range(60, 180, 2), width))
    site.wait(500)
    return site


GRACE_S, EARLY = 10_000, range(30, 36)


def unheard_beside(tasks, early=(), paused=False, width=22, **spec):
    """`wide` needs all three nodes. The `early` files of its second task are on disk."""
    site = with_grace(Site(tidy(120), shares=(10, 10, 10)), GRACE_S)
    if early:
        site.submit("early", each(early), seconds=10**6)
        site.until(lambda: len(site.runs) == len(early))
    site.command(Limit(drives=0))
    site.submit("wide", groups(range(2 * width), width))
    site.submit("small", tasks, **spec)
    if paused:
        site.tell("small", "pause")
    if early:
        site.tell("early", "cancel")
    site.nodes.storage["s3"].kill(site.now)
    site.wait(40)
    site.fail_over()
    with_grace(site, GRACE_S).command(Limit(lift=True))
    return site
