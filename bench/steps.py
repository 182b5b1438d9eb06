"""What a step costs the leader: a finished campaign's outputs are merged, and then all redone.

    python -m bench.steps --outputs 20000000 --files-per-task 100

Only the steps' part of the core runs. The ledger answers at once, and each task commits once it
is queued and has been given its inputs.
"""

import argparse
import gc
import resource
import time

import numpy as np

from bench.redo import finished, timed
from carousel.coordinator.memory import GC_THRESHOLDS
from carousel.core.buffer.copies import Buffer
from carousel.core.catalog import records as r
from carousel.core.catalog import snapshot
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.interface import Commit
from carousel.core.steps.manager import Production
from carousel.core.tasks.queues import TaskQueues
from carousel.inputs.resolve import TASKS_SCHEMA
from carousel.protocol.commands import CampaignSpec, Reading, Redo
from carousel.protocol.worker import OutputFile, Receipt, Result
from tests.support.core import Obliging

FILES = [OutputFile("events.root", 1, bytes(32))]
COMMITS_PER_STEP_INPUTS = 2_500


class Steps(Obliging):
    def __init__(self, context):
        super().__init__(context)
        self.queues = TaskQueues(context, Buffer(context))
        self.production = Production(
            context,
            (None, self.queues),
            admissions=None,
            cancel=lambda runs: None,
            bars_reads=lambda _: False,
        )

    def applied(self, record, unclaimed):
        self.queues.add_new()
        if isinstance(record, r.TasksFormed | r.TasksRepeated):
            self.queues.all[record.campaign].fit_columns()
        self.production.applied(record)


def merge_all(context, steps, queue):
    receipts = [Receipt(node.name, node.incarnation) for node in context.catalog.site.nodes[:2]]
    turns_s, inputs = [], 0
    while not queue.campaign.ended or context.ready.wake_at <= context.now or context.ready.lookups:
        began, ready = time.perf_counter(), context.take_ready()
        for job in ready.jobs:
            job.then(job.work())
        answers = [
            [Commit(lookup.campaign, task, 1, 1, FILES) for task in lookup.tasks.tolist()]
            for lookup in ready.lookups
        ]
        began = time.perf_counter()  # those two are done beside the loop
        for lookup, commits in zip(ready.lookups, answers, strict=True):
            lookup.then(commits)
        context.timers.fire(context.now)
        steps.production.advance(workers_known=True)
        results, before = [], inputs
        while queue.ready and inputs - before < COMMITS_PER_STEP_INPUTS:
            ((_, task, _),) = steps.queues.take(queue, 1)
            inputs += len(queue.find_inputs(task))
            attempt = context.new_id()
            results.append(Result(attempt, queue.id, task, 1, 1, 1, bytes(32), FILES, receipts))
        if results:
            context.record(r.Committed(context.now, results, [""] * len(results)))
        turns_s.append(time.perf_counter() - began)
    print(
        f"{sum(turns_s):6.1f} s  to run {queue.campaign.tasks.count:,} tasks with "
        f"{inputs:,} inputs: {1e6 * sum(turns_s) / inputs:.1f} µs an input; the longest turn took "
        f"{max(turns_s):.2f} s, and 99% under {np.quantile(turns_s, 0.99):.2f} s"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--outputs", type=int, default=1_000_000)
    parser.add_argument("--files-per-task", type=int, default=100)
    args = parser.parse_args()
    gc.set_threshold(*GC_THRESHOLDS)  # as a coordinator does
    engine, table = finished(args.outputs, intermediate=True)
    context, steps = engine.context, Steps(engine.context)
    engine.scheduler.spare_outputs = steps.production.spare
    engine.scheduler.steps_halted = steps.production.halted
    context.observers.append(steps.applied)
    reading = Reading(campaign="reco", files=["*.root"], files_per_task=args.files_per_task)
    context.catalog.attach("none", TaskBatch(TASKS_SCHEMA.empty_table()))
    context.record(
        r.Declared(0, CampaignSpec(name="merge", command=["a"], outputs_of=reading), "none")
    )
    context.set_phase(1, r.Phase.ACTIVE)
    context.record(r.Settled(0, 1))
    steps.queues.start(queue := steps.queues.all[1])
    merge_all(context, steps, queue)
    print(f"{context.catalog.campaigns[0].facts.deleted:,} outputs were removed")
    with timed("the pages of a checkpoint, which a coordinator makes on a thread"):
        snapshot.take(context.catalog, whole=True)
    redo = Redo(campaign="reco", name="fix", revision=1)
    batch = TaskBatch(table.append_column("origin", [np.arange(args.outputs, dtype=np.int32)]))
    context.catalog.files.tally(batch)
    engine.withdraw(1, 1, redo)
    parts, times = [], [time.perf_counter()]
    for part in engine.redos.select_in_turns(redo, None):
        parts += [part] if part else []
        times.append(time.perf_counter())
    print(
        f"{times[-1] - times[0]:6.2f} s  to find all that a redo of the parent reaches; "
        f"the longest turn took {np.diff(times).max():.2f} s"
    )
    times = [time.perf_counter()]
    engine.redo(1, 2, redo, parts, "fix", batch)
    while "fix" not in context.catalog.campaign_ids:
        times.append(time.perf_counter())
        context.take_ready()
        context.now += 1
        context.timers.fire(context.now)
        steps.production.advance(workers_known=True)
    turns_s = np.diff([*times, time.perf_counter()])
    print(
        f"{turns_s.sum():6.2f} s  to supersede it; the last turn, which declares the redo, took "
        f"{turns_s[-1]:.2f} s, and the longest before it {turns_s[:-1].max(initial=0):.2f} s"
    )
    print(
        f"{resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e6:.1f} GB of memory at the most"
    )


if __name__ == "__main__":
    main()
