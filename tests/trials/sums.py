"""Checks the sums in a catalog's books against the winners that the trial has seen."""

from carousel.coordinator import manifest
from carousel.core.catalog.account import redo_forgotten
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.catalog.standing import under_review
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.ties import head_of
from carousel.sim.workers import measure_of
from tests.trials.books import Books


def _stands(books: Books, campaign: int, task: int) -> bool:
    """Its revision has not been withdrawn, and any correction of its inputs has been accepted."""
    account = books.accounts[campaign]
    winner, floors = account.winners[task], {} if campaign in books.accepted else books.file_floors
    is_outdated = floors and any(winner < floors.get(it, 0) for it in account.declared.inputs[task])
    return not (winner in books.withdrawn or is_outdated)


def wrong_sums(catalog: Catalog, books: Books) -> list[str]:
    """Name the campaigns with a wrong CPU time or peak, or counters from the wrong outputs."""
    wrong, accounts = [], books.accounts
    for campaign, account in zip(catalog.campaigns, accounts, strict=True):
        measures, facts = list(map(measure_of, account.winners.values())), campaign.facts
        if (facts.committed_cpu_ms, facts.peak_kib) != (sum(measures), max(measures, default=0)):
            wrong.append(f"the use of {campaign.name}")
        if (
            campaign is not campaign.root
            or redo_forgotten(campaign)
            or under_review(catalog, campaign)
        ):
            continue
        valid = [
            (member.id, task)
            for member in campaign.family
            for task, state in enumerate(accounts[member.id].states)
            if state == TaskState.COMMITTED and _stands(books, member.id, task)
            if task not in member.lost() or member.flags[task] & TaskFlag.DELIVERED
        ]
        tasks = (head_of(campaign) if campaign.step else campaign).longest
        found = manifest.standing(manifest.Books.of(catalog, campaign, set()), tasks)
        if sorted((number, task) for number, its in found for task in its.tolist()) != valid:
            wrong.append(f"the counters of {campaign.name}")
    return wrong
