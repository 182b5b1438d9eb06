"""Checks the sums in a catalog's books against the winners that the trial has seen."""

from carousel.coordinator import manifest
from carousel.core.catalog.account import redo_forgotten
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.ties import head_of
from carousel.sim.workers import measure_of
from tests.trials.books import Account


def wrong_sums(catalog: Catalog, accounts: list[Account], withdrawn: set[int]) -> list[str]:
    """Name the campaigns with a wrong CPU time or peak, or counters from the wrong outputs."""
    wrong = []
    for campaign, account in zip(catalog.campaigns, accounts, strict=True):
        measures, facts = list(map(measure_of, account.winners.values())), campaign.facts
        if (facts.committed_cpu_ms, facts.peak_kib) != (sum(measures), max(measures, default=0)):
            wrong.append(f"the use of {campaign.name}")
        if campaign is not campaign.root or redo_forgotten(campaign):
            continue
        valid = [
            (member.id, task)
            for member in campaign.family
            for task, state in enumerate(accounts[member.id].states)
            if state == TaskState.COMMITTED and accounts[member.id].winners[task] not in withdrawn
            if task not in member.lost() or member.flags[task] & TaskFlag.DELIVERED
        ]
        tasks = (head_of(campaign) if campaign.step else campaign).longest
        found = manifest.standing(manifest.Books.of(catalog, campaign, set()), tasks)
        if sorted((number, task) for number, its in found for task in its.tolist()) != valid:
            wrong.append(f"the counters of {campaign.name}")
    return wrong
