"""Apply commits to the catalog a column at a time with NumPy, or a row at a time as it does.

python bench/alternatives/commit_columns.py SCENARIO columns|rows
"""

import sys
import time
from pathlib import Path

import numpy as np

from carousel.core.catalog.campaign import LAST_CLAIMING
from carousel.core.catalog.state import COMMITTED, Catalog
from carousel.core.scheduler import Scheduler
from carousel.sim import scenario, world


def columns(catalog, campaign, results, unclaimed):
    facts, node_ids, ids = campaign.facts, catalog.node_ids, [result.task for result in results]
    tasks = np.array(ids)
    before = campaign.state.take(tasks).tobytes()
    if max(before) > LAST_CLAIMING or len(set(ids)) < len(ids) or not facts.settled:
        raise ValueError(f"some of the tasks {ids} of {campaign.name} cannot commit")
    campaign.state[tasks] = COMMITTED
    campaign.attempt[tasks] = [result.attempt for result in results]
    holders = [node_ids[receipt.node] for result in results for receipt in result.receipts]
    campaign.holders[tasks] = np.array(holders, np.int16).reshape(-1, 2)
    campaign.touch(tasks)
    for state in set(before):
        facts.counts[state] -= before.count(state)
    facts.counts[COMMITTED] += len(ids)
    inputs, claims = campaign.tasks.inputs_of(tasks), catalog.files.claims
    facts.committed_input_bytes += int(catalog.files.size.take(inputs).sum())
    facts.committed_seconds += sum([result.seconds for result in results])
    facts.output_bytes += sum([result.size for result in results])
    np.subtract.at(claims, inputs, np.int32(1))
    unclaimed += dict.fromkeys(inputs[claims.take(inputs) == 0].tolist())


def main(folder: str, way: str) -> None:
    commit, spent_s = {"columns": columns, "rows": Catalog._commit}[way], []

    def timed(*arguments):
        began = time.thread_time()
        commit(*arguments)
        spent_s.append(time.thread_time() - began)

    Catalog._commit = timed
    summary = world.simulate(scenario.load(Path(folder)), Scheduler).summary
    tasks = sum(campaign.committed for campaign in summary.campaigns)
    print(
        f"{way}: {sum(spent_s) / tasks * 1e6:.2f} microseconds a task, "
        f"in batches of {tasks / len(spent_s):.0f}"
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
