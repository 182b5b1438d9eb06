"""Finds the blocks of a campaign whose tasks fail, hang, or lack slots."""

from collections.abc import Sequence
from itertools import chain, islice
from typing import Any

from carousel.common.units import count, size
from carousel.core.blocks import kinds
from carousel.core.blocks.block import MAX_BLOCKERS, Block
from carousel.core.blocks.look import Look, Observed
from carousel.core.blocks.stalls import MAX_RUNS_EXAMINED, committed
from carousel.core.catalog.records import TaskState
from carousel.core.peers import domains
from carousel.core.peers.shortage import shortage, ways_around
from carousel.core.tasks.attempts import NOT_STARTED, Run, TaskQueue
from carousel.core.tasks.blame import BREAKER_TASKS, QUICK_PROBES
from carousel.core.tasks.verdicts import CampaignState

TELLING_TASKS = BREAKER_TASKS + QUICK_PROBES  # fewer failing ones may be a run of bad files
PROMISING_FACTOR = 2  # times the longest failure: a probe that runs so long may well be sound
MAX_RIVALS = 3


def by_retries(look: Look, queue: TaskQueue) -> Block | None:
    name, all_rest = queue.campaign.name, len(queue.resting) >= queue.open_tasks
    alarm = look.of.blame.retries.outlasting_alarm(queue)
    if alarm and (all_rest or queue.failing or not queue.runs):
        no_worker = None if queue.slots else _no_worker(look, queue).why().message
        message = alarm.message.removeprefix(f"{alarm.subject}: ")
        return kinds.OUTLASTING(name, no_worker=no_worker, message=message, cures=[*alarm.commands])
    if not queue.at_work and queue.reserved:
        hosts = {worker.host.name for its in queue.reserved.values() for worker in its.workers}
        named = ", ".join(sorted(hosts)[:MAX_BLOCKERS])
        return kinds.OTHER_HOST(name, tasks=len(queue.reserved), hosts=named)
    paused = [rest.until for task, rest in queue.resting.items() if task not in queue.outlasting]
    if all_rest and paused and queue.slots:
        return kinds.RESTING(name, tasks=len(paused), due_s=min(paused) - look.now)
    return None


def by_breaker(look: Look, queue: TaskQueue) -> Block | None:
    breaker = queue.breaker
    if not (queue.failing and (queue.slots or breaker.failure_s is not None)):
        return None
    untried = queue.has_ready_besides(breaker.failed) or gets_more_files(look.of, queue)
    awaits_host = queue.at_work and breaker.state is CampaignState.UNTRIED
    probes = {
        "probing": queue.probing
        or awaits_host
        or (untried and len(breaker.failed) < TELLING_TASKS),
        "untried": untried,
        "promising": awaits_host or _has_a_promising_probe(look, queue),
    }
    return kinds.FAILING(queue.campaign.name, due_s=breaker.probe_at - look.now, probes=probes)


def gets_more_files(of: Observed, queue: TaskQueue) -> bool:
    """Return whether a campaign has tasks whose files are yet to come, and room for them."""
    at_hand = queue.ready_tasks() + len(queue.runs) + len(queue.resting) + len(queue.parked)
    return queue.open_tasks > at_hand and queue.campaign.reads_tape and of.recall.has_room(queue)


def _has_a_promising_probe(look: Look, queue: TaskQueue) -> bool:
    """Return whether an attempt has outlasted every failed probe, and does not seem to hang."""
    failure_s, patience_s = queue.breaker.failure_s, look.stalls.run_patience_s(queue)
    if failure_s is None and not queue.runs:
        return queue.breaker.seeks_tasks or queue.ready_tasks() > 0
    runs = chain.from_iterable(islice(queue.runs.values(), MAX_RUNS_EXAMINED))
    ages_s = (0 if run.started == NOT_STARTED else look.now - run.started for run in runs)
    least_s = -1 if failure_s is None else PROMISING_FACTOR * failure_s
    return any(least_s < age_s < patience_s for age_s in ages_s)


def by_held_tasks(look: Look, queue: TaskQueue) -> Block | None:
    """Return a block if no open task is left, or if held tasks keep all the campaign's room."""
    campaign = queue.campaign
    if queue.open_tasks:
        is_full = queue.held_bytes > queue.backlog_bytes and look.recall.is_backed_up(queue)
        return held_tasks(look, queue, stops=False) if is_full else None
    if not look.of.preemption.owes_a_sweep(queue):
        if queue.held:
            return held_tasks(look, queue, stops=True)
        return kinds.DEFERRED_TWICE(campaign.name, tasks=campaign.facts.counts[TaskState.DEFERRED])
    if retried := look.recall.is_queued(queue) and int(campaign.retried().sum()):
        return kinds.RETRIED(campaign.name, tasks=retried)
    deferred = kinds.DEFERRED(campaign.name, tasks=campaign.facts.counts[TaskState.DEFERRED])
    return deferred.besides(held_tasks(look, queue, stops=False) if queue.held else None)


def held_tasks(look: Look, queue: TaskQueue, *, stops: bool) -> Block:
    """With `stops`, the campaign has nothing else that may run."""
    facts = queue.campaign.facts
    kind = kinds.HELD_TASKS if stops else kinds.HELD_TASKS_FILL
    if (unreadable := facts.counts[TaskState.UNREADABLE]) > facts.counts[TaskState.HELD]:
        kind = kinds.UNREADABLE if stops else kinds.UNREADABLE_FILL
    return kind(
        queue.campaign.name,
        sure=bool(facts.on_hold) or not look.of.media.may_clear_soon(queue),
        held_bytes=queue.held_bytes,
        held=queue.held,
        unreadable=unreadable,
        latest=facts.unreadable,
    )


def by_hung(look: Look, queue: TaskQueue) -> Block | None:
    """Return a block once hung tasks are all that is left to run, or have all the slots."""
    hung = look.stalls.hung(queue)
    if not hung or len(hung) < min(queue.open_tasks, queue.slots, MAX_RUNS_EXAMINED):
        return None
    return overdue(look, queue, hung)


def overdue(look: Look, queue: TaskQueue, hung: list[Run]) -> Block:
    name, context, run = queue.campaign.name, look.context, hung[0]
    if not domains.are_enough(node for node in context.nodes if node.accepting):
        return kinds.CANNOT_STORE(name, shortage=shortage(context), cures=ways_around(context))
    tasks = [queue.campaign.tasks.names[it.task] for it in hung[:MAX_BLOCKERS]]
    started = min(it.started for it in queue.runs[run.task] if it.started != NOT_STARTED)
    longest_s = queue.longest_run_s()
    return kinds.OVERDUE(
        name,
        blockers=tasks,
        task=tasks[0],
        run_s=look.now - started,
        host=run.worker.host.name,
        is_first=longest_s is None,
        longest_s=longest_s if committed(queue) else None,
        estimate_s=None if committed(queue) else longest_s,
        several=len(hung) > 1 and len(hung),
    )


def by_slots(look: Look, queue: TaskQueue) -> Block | None:
    if not queue.open_tasks:
        return None
    if not queue.slots:
        return _no_worker(look, queue)
    if queue.id not in look.of.queues.waiting:
        return None
    is_short = queue.ready_tasks() > len(queue.runs) or look.recall.is_backed_up(queue)
    return slots(look, queue) if is_short else None


def slots(look: Look, queue: TaskQueue) -> Block:
    """Return the block of a campaign that more slots would make faster."""
    figures, ready = _of_pools(queue), queue.ready_tasks()
    others = (it for it in look.running_in(queue.pools) if it is not queue)
    rivals = list(islice(others, MAX_RIVALS))
    figures["rivals"] = [it.campaign.name for it in rivals]
    figures["blockers"] = figures["pools"] + figures["rivals"]
    figures |= outranked(queue, rivals)
    tasks, doing = ready, "ready"
    if ready < len(queue.runs):
        tasks, doing = min(len(queue.runs), queue.slots), "running"  # the rest are queued
    return kinds.SLOTS(queue.campaign.name, tasks=tasks, doing=doing, slots=queue.slots, **figures)


def outranked(queue: TaskQueue, others: Sequence[TaskQueue]) -> dict[str, Any]:
    own = queue.campaign.facts.priority
    above = [it.campaign.name for it in others if it.campaign.facts.priority > own]
    return {"priority": own, "above": above}


def _of_pools(queue: TaskQueue) -> dict[str, Any]:
    pools = sorted(queue.pools)
    return {"pools": pools, "blockers": pools, "start": [] if queue.external else pools}


def _no_worker(look: Look, queue: TaskQueue) -> Block:
    name, needs, figures = queue.campaign.name, queue.needs, _of_pools(queue)
    pools = [pool for pool in look.of.workforce.pools.values() if pool.name in queue.pools]
    workers = [worker for pool in pools for worker in pool.workers.values() if not worker.leaving]
    if not workers:
        kind = kinds.NO_LESSEE if queue.external else kinds.NO_WORKER
        left_at, host = max((it.last_left for it in pools), default=(0, ""))
        return kind(
            name, root=queue.campaign.root.name, last=host, left_s=look.now - left_at, **figures
        )
    if not (hosts := {worker.host.name for worker in workers if worker.has(needs)}):
        wants = {
            count(needs.cores, "core"): needs.cores,
            f"{size(needs.memory_bytes)} of memory": needs.memory_bytes,
            f"{size(needs.scratch_bytes)} of scratch space": needs.scratch_bytes,
            count(needs.gpus, "GPU"): needs.gpus,
        }
        return kinds.WORKERS_SMALL(name, needs=[it for it in wants if wants[it]], **figures)
    drained = sorted(hosts & look.catalog.site.drained_hosts.keys())
    kind = kinds.HOSTS_DRAINED if drained else kinds.WORKERS_UNFIT
    return kind(name, drained=drained, **figures)
