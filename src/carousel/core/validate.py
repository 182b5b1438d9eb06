"""Works out every derived count and index again from the facts. Slow, so only tests call it."""

from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.store import DELETING, GONE, STAGED, Copy, Store
from carousel.core.catalog import standing
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import Flaw, TaskState, unpack
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.steps import Ints
from carousel.core.context import Context
from carousel.core.engine import Engine
from carousel.core.outputs.delivery.owed import owed, untold
from carousel.core.outputs.replicas.needs import kept
from carousel.core.peers.presence import SUSPECT
from carousel.core.recall.visits import Visits
from carousel.core.scheduler import Scheduler
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.backlog import PARKED, QUEUED, RESTING
from carousel.core.tasks.queues import HELD_STATES, TaskQueues
from carousel.core.tasks.workforce import Workforce
from carousel.protocol import excuses


class Inconsistent(Exception):
    pass


def validate(engine: Engine[Scheduler]) -> None:
    """Call it just after a step."""
    context, of = engine.context, engine.scheduler
    _catalog(context)
    _flaws(context.catalog)
    _sealed(context.catalog)
    _buffer(context, of.buffer)
    _visits(of.visits)
    _queues(of.queues)
    _workforce(of.workforce, of.queues)
    if not (of.buffer.taking_in or of.buffer.has_losses):
        _lanes(engine)


def _lanes(engine: Engine[Scheduler]) -> None:
    """The room that is free, or is being freed, covers the unused parts of all lanes."""
    files, steering = engine.context.catalog.files, engine.scheduler.steering
    book = steering.books.lanes
    for lane in book.lanes.values():
        its = book.files_in(lane)
        _same("bytes in a lane", lane.used_bytes, int(files.size[its].sum()))
        booked = steering.books.claimed_and_booked(its)
        _same("files in a lane that are not booked", np.setdiff1d(its, booked).tolist(), [])
    unused_bytes = sum(lane.unused_bytes for lane in book.lanes.values())
    _same("unused bytes of the lanes", book.unused_bytes, unused_bytes)
    kept_bytes = sum(lane.kept_bytes for lane in book.lanes.values())
    _same("bytes that the lanes keep", book.kept_bytes, kept_bytes)
    _same("bytes that the lanes lack", 0, steering.room.lanes.shortfall_bytes())


def _same(what: str, kept: object, derived: object) -> None:
    if kept != derived:
        raise Inconsistent(f"{what}: kept as {kept}, but the facts give {derived}")


def _catalog(context: Context) -> None:
    catalog = context.catalog
    wrong = np.flatnonzero(catalog.files.claims != catalog.derive_claims())
    _same("files with wrong claims", wrong.tolist(), [])
    for campaign in catalog.campaigns:
        counts = np.bincount(campaign.state, minlength=len(TaskState)).tolist()
        _same(f"tasks of {campaign.name} by state", campaign.facts.counts, counts)
        if counts[TaskState.HELD] and "cause" not in campaign.facts.failure_groups:
            raise Inconsistent(f"{campaign.name} has held tasks, and no failure to show for it")
    connected = {node.peer: node for node in context.nodes if node.peer is not None}
    _same("nodes by connection", context.node_at, connected)


def _flaws(catalog: Catalog) -> None:
    """The review asks what each task has read. This goes the other way, from each cause down."""
    derived: dict[tuple[Campaign, Flaw], set[int]] = defaultdict(set)  # rows
    for member in catalog.campaigns:
        for flaw, rows in _own_flaws(catalog, member):
            derived[member, flaw].update(rows.tolist())
    heads = (it for it in catalog.campaigns if it is it.root and not (it.step or it.supplies))
    for member in (it for head in heads for it in standing.makers_first(head)):
        for flaw in Flaw if derived or member.facts.flaws else ():
            made = np.flatnonzero(member.state[:] == TaskState.COMMITTED)
            rows = np.intersect1d(made, np.array(list(derived[member, flaw]), np.int32))
            keys, root = member.root.versions.keys(member, rows), member.root
            for reader in root.readers:
                if step := reader.step:
                    derived[reader, flaw].update(step.row.values[step.readers_of(keys)[1]].tolist())
            if root.supplies and len(rows):
                derived[root.supplies, flaw].update(range(root.supplies.tasks.count))
            kept = np.flatnonzero(standing.flaws(member, slice(None)) & int(flaw))
            what = f"{flaw.name} outputs of {member.name}"
            _same(f"number of {what}", standing.count(member, flaw), len(kept))
            if its := flaw is Flaw.WITHDRAWN and member.facts.flaws.get(flaw):
                _same(
                    f"bytes read for {what}", its.input_bytes, catalog.input_bytes_of(member, kept)
                )
            if not standing.under_review(catalog, member):
                _same(what, kept.tolist(), rows.tolist())


def _own_flaws(catalog: Catalog, member: Campaign) -> Iterator[tuple[Flaw, Ints]]:
    for revision in member.facts.half_redone:
        yield Flaw.WITHDRAWN, np.flatnonzero(member.made_by(revision))
    for tasks, counts in member.facts.doubts:
        if excuses.without(counts, member.spec.may_fail):
            yield Flaw.DOUBTFUL, unpack(tasks)
    reader = member.step.supplier if member.step else member.root
    if reader and reader.id in catalog.site.outdated_roots:
        differing = unpack(catalog.site.differing)
        for row in range(member.tasks.count):
            files = reader.tasks.inputs if member.step else member.inputs(row)
            is_old = member.attempt[row] < catalog.files.changed_at(np.array(files, np.int32))
            if np.isin(files, differing).any() or is_old.any():
                yield Flaw.OUTDATED, np.array([row])


def _sealed(catalog: Catalog) -> None:
    sealing, sealed = catalog.sealing, [it for it in catalog.campaigns if it.sealed]
    _same("unsealed", catalog.unsealed(), [it for it in catalog.campaigns if not it.sealed])
    outputs, sizes, use = 0, Counter[tuple[int, ...]](), Counter[object]()
    for campaign in sealed:
        holders = np.sort(campaign.holders[:][kept(campaign, slice(None))]).tolist()
        outputs += len(holders)
        for pair in holders:
            sizes[tuple(pair)] += round(campaign.mean_output_bytes)
        party = catalog.owner_of(campaign), campaign.spec.group
        use[party] += int(len(holders) * campaign.mean_output_bytes)
        if campaign.destination:
            behind = untold(campaign, slice(None)) & bool(campaign.facts.manifests)
            due = np.flatnonzero(owed(campaign, slice(None)) | behind).tolist()
            _same(f"what the destination of {campaign.name} lacks", [], due)
    pairs, sums = sealing.output_bytes.items()
    by_pair = dict(zip(map(tuple, pairs.tolist()), sums.tolist(), strict=True))
    _same("sealed outputs", (sealing.outputs, by_pair), (outputs, dict(sizes)))
    _same("their bytes", Counter({key: its["kept_bytes"] for key, its in sealing.use.items()}), use)


def _buffer(context: Context, buffer: Buffer) -> None:
    copies = [copy for store in buffer.stores for copy in _copies_on(buffer, store)]
    for store in buffer.stores:
        its = [copy for copy in copies if copy.store is store]
        _same(
            f"bytes on {store.name}",
            store.used_bytes,
            sum(copy.size for copy in its) + int(store.surplus["size"].sum()) + store.kept_bytes,
        )
        marked = {copy.id: copy for copy in its if copy.state is DELETING}
        _same(f"marked on {store.name}", store.marked.keys() - marked.keys(), set())
        _same(f"copies to delete on {store.name}", store.deleting, len(marked))
    _same(
        "bytes in the buffer", buffer.used_bytes, sum(store.used_bytes for store in buffer.stores)
    )
    _same("booked copies that are gone", [c.id for c in copies if c.state is GONE], [])
    _same("counted files", np.flatnonzero(buffer.counted).tolist(), sorted(buffer.by_file))
    _same(
        "copies in use",
        sorted(c.id for c in buffer.by_file.values()),
        sorted(c.id for c in copies if c.in_use),
    )
    _same("copies to delete", set(buffer.deleting), {c.id for c in copies if c.state is DELETING})
    within_reach = [c for c in copies if c.state is STAGED and c.store.node.up]
    servable = np.flatnonzero(buffer.servable).tolist()
    cached = {
        c.file for c in copies if c.state is STAGED and c.store.node.presence.state is SUSPECT
    }
    served = [file for file in servable if file not in cached]
    _same("servable files", served, sorted(copy.file for copy in within_reach))
    claims = context.catalog.files.claims
    unclaimed = [f for f in servable if not (claims[f] or buffer.by_file[f].store.untidy)]
    _same("servable files with no claim", unclaimed, [])


def _copies_on(buffer: Buffer, store: Store) -> list[Copy]:
    rows = store.table.rows()
    _same(f"staged copies on {store.name}", store.table.count, len(rows))
    staged = [buffer.by_file[file] for file in rows["file"].tolist()]
    _same(f"the index of {store.name}", [c.id for c in staged], rows["copy"].tolist())
    watched = {copy for copy in store.copies.values() if copy.state is STAGED}
    _same(f"staged copies that the table of {store.name} lacks", watched - set(staged), set())
    return staged + [copy for copy in store.copies.values() if copy not in watched]


def _visits(visits: Visits) -> None:
    pending = {copy: visit for visit in visits.unsettled() for copy in visit.pending.values()}
    _same("reads on order", visits.visit_of, pending)
    for visit in visits.unsettled():
        size_bytes = sum(copy.size for copy in visit.pending.values())
        _same(f"bytes on order in visit {visit.id}", visit.pending_bytes, size_bytes)
    _same("feeding visits that are not open", visits.feeding.keys() - visits.open.keys(), set())


def _queues(queues: TaskQueues) -> None:
    live = {queue.id for queue in queues.all.existing() if queue.live}
    _same("live campaigns", queues.running.keys() | queues.requests.keys(), live)
    asleep = (queue for queue in queues.requests.values() if queue.id not in queues.running)
    _same("requests at work unseen", [q.id for q in asleep if q.at_work or q.held], [])
    troubled = {queue.id for queue in queues.all.existing() if queue.live and queue.troubled}
    _same("troubled campaigns unseen", troubled - queues.troubled.keys(), set())
    _same("campaigns in the sweep", set(queues.swept), queues.live.keys() & queues.sweep_places)
    _same("requests", set(queues.requests), queues.live.keys() - queues.sweep_places)
    _same(
        "those that read tape", set(queues.live), {q.id for q in queues.on_tape.values() if q.live}
    )
    waiting = {queue.id for queue in queues.all.existing() if queue.ready or queue.again}
    _same("campaigns with tasks to run", set(queues.waiting), waiting)
    for queue in queues.all.existing():
        _queue(queue)


def _queue(queue: TaskQueue) -> None:
    name = queue.campaign.name
    _same(
        f"the overflow of {name}",
        queue.overflow.count,
        len(list(queue.overflow)) * bool(queue.ready),
    )
    listed = [entry[1:] for entry in (*queue.ready, *queue.overflow)] + [
        entry[:2] for entry in queue.again
    ]
    queued = [task for task, _ in listed] + [task for bulk in queue.bulk for task in bulk.tolist()]
    for place, tasks in ((QUEUED, queued), (RESTING, queue.resting), (PARKED, queue.parked)):
        placed = np.flatnonzero(queue.place == place).tolist()
        _same(f"{place.name.lower()} tasks of {name}", placed, sorted(tasks))
    _same(f"ready bytes of {name}", queue.ready_bytes, sum(size for _, size in listed))
    resting_bytes = sum(rest.input_bytes for rest in queue.resting.values())
    _same(f"resting bytes of {name}", queue.resting_bytes, resting_bytes)
    held = np.flatnonzero(np.isin(queue.campaign.state, HELD_STATES, kind="table")).tolist()
    _same(f"held tasks of {name}", queue.held, len(held))


def _workforce(workforce: Workforce, queues: TaskQueues) -> None:
    workers = [worker for pool in workforce.pools.values() for worker in pool.workers.values()]
    for worker in workers:
        needs = [run.queue.needs for run in worker.runs.values() if run.in_slot]
        _same(f"load of {worker.name}", worker.load, len(needs))
        listed = worker in worker.pool.idle or worker in worker.pool.spare
        _same(f"{worker.name} is unusable and on offer", listed and not worker.usable, False)
    for pool in workforce.pools.values():
        _same(f"slots of {pool.name}", pool.slots, sum(w.slots for w in pool.workers.values()))
        runs = [run for w in pool.workers.values() for run in w.runs.values() if run.in_slot]
        booked = {its: its.attempts for its in pool.holdings.values() if its.attempts}
        counted = Counter(its for run in runs for its in (run.group, run.owner))
        _same(f"slots held in {pool.name}", booked, dict(counted))
    loads = Counter(run.queue.id for w in workers for run in w.runs.values() if run.in_slot)
    _same(
        "loads of campaigns", {q.id: q.load for q in queues.all.existing() if q.load}, dict(loads)
    )
    hosts = {name: len(host.workers) for name, host in workforce.hosts.items() if host.workers}
    _same("workers by host", hosts, dict(Counter(worker.host.name for worker in workers)))
    held = {run for worker in workers for run in worker.runs.values()}
    listed_runs = {
        run for queue in queues.all.existing() for runs in queue.runs.values() for run in runs
    }
    _same("attempts that no worker holds", [run.attempt for run in listed_runs - held], [])
