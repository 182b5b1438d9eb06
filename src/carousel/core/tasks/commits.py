"""Which results win. This is the only place that makes a Committed record.

No task commits while a step that reads its raw files is *behind*: see `core/steps/raw.py`. Its
result is put off until then, as if it had been slow to arrive.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from functools import cache

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.state import COMMITTED
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.peers.node import LiveNode
from carousel.locality import prefetch
from carousel.protocol.storage import ROW_BYTES
from carousel.protocol.worker import Cancel, Ended, Held, Report, Result, Verdicts, WorkerHello

SHA256_BYTES = 32
OTHER_IMAGE = (
    "The image on this host is another build than revision {0} has run in, and their outputs must "
    "not mix. Put the first build back, or make a new revision, as with\n"
    "  carousel amend {1} --env BUILD={2}"
)


class Judge:
    def __init__(self, context: Context, steps_behind: Callable[[], list[Campaign]]) -> None:
        self._context, self._steps_behind = context, steps_behind
        self._hosts: dict[Peer, str] = {}
        self._offers: list[tuple[Peer, str, list[Result]]] = []
        self._put_off: dict[Campaign, dict[Peer, list[Result]]] = {}  # by root
        self._images: dict[tuple[int, int], str] = {}  # by root and revision: the first offered

    def hello(self, peer: Peer, hello: WorkerHello) -> None:
        """Note the worker, and strike out attempts that this catalog cannot have assigned."""
        self._hosts[peer] = hello.host
        foreign = [held.attempt for held in hello.attempts if not self._known(held)]
        if foreign:
            hello.attempts = [held for held in hello.attempts if self._known(held)]
            self._context.send(peer, Cancel(foreign))

    def gone(self, peer: Peer) -> None:
        self._hosts.pop(peer, None)
        for offers in self._put_off.values():  # the worker offers them again on its next link
            offers.pop(peer, None)

    def report(self, peer: Peer, report: Report) -> None:
        """Strike out likewise, and turn a result from another build of an image into a failure."""
        if report.ended:
            report.ended = list(filter(self._known, report.ended))
        for result in report.results:
            if not self._known(result):
                foreign = [other.attempt for other in report.results if not self._known(other)]
                report.results = list(filter(self._known, report.results))
                self._context.send(peer, Verdicts(refused=foreign))
                break
        for result in report.results:
            if result.image and not self._has_its_revisions_image(result):
                self._fail_for_image(peer, report, result)

    def _has_its_revisions_image(self, result: Result) -> bool:
        campaign, revision = self._context.catalog.campaigns[result.campaign], result.revision
        if (key := (campaign.root.id, revision)) not in self._images:
            known = (member.facts.images.get(revision) for member in campaign.family)
            self._images[key] = next(filter(None, known), result.image)
        return self._images[key] == result.image

    def _fail_for_image(self, peer: Peer, report: Report, result: Result) -> None:
        name, revision = self._context.catalog.campaigns[result.campaign].name, result.revision
        names = result.attempt, result.campaign, result.task, revision, result.seconds
        advice = OTHER_IMAGE.format(revision, name, revision + 1)
        report.ended = [*report.ended, Ended(*names, "failed", "the image has changed", advice)]
        report.results = [other for other in report.results if other is not result]
        self._context.send(peer, Verdicts(refused=[result.attempt]))

    def offer(self, peer: Peer, results: list[Result]) -> None:
        """Take results for `judge`."""
        self._offers.append((peer, self._hosts[peer], results))

    def due(self) -> list[Campaign]:
        """Return the roots whose results need be put off no longer."""
        waiting = self._awaiting_steps() if self._put_off else ()
        return [root for root in self._put_off if root not in waiting]

    def take_due(self) -> list[tuple[Peer, list[Result]]]:
        """Return those results, to be offered again."""
        return [offer for root in self.due() for offer in self._put_off.pop(root).items()]

    def _awaiting_steps(self) -> set[Campaign]:
        return {it.step.parent for it in self._steps_behind() if it.step}

    def _put_off_offers(self, roots: set[Campaign]) -> None:
        campaigns, offers, self._offers = self._context.catalog.campaigns, self._offers, []
        for peer, host, results in offers:
            rest = []
            for result in results:
                if (root := campaigns[result.campaign].root) not in roots:
                    rest.append(result)
                elif peer in self._hosts:
                    self._put_off.setdefault(root, {}).setdefault(peer, []).append(result)
            if rest:
                self._offers.append((peer, host, rest))

    def judge(self, quota_left: Callable[[Campaign], float]) -> list[Result]:
        """Commit the winners and answer the offers. Return those that end with no commit."""
        if self._offers and (roots := self._awaiting_steps()):
            self._put_off_offers(roots)
        if not self._offers:
            return []
        context, campaigns = self._context, self._context.catalog.campaigns
        # Nothing looks at a new commit's holders, so neither may be one that is done without.
        grace_s = context.durations.storage_grace_s
        holders = {
            facts.name: node
            for node in context.nodes
            if (facts := node.facts).standing == "good"
            if not facts.draining and facts.absent_s < grace_s
        }
        self._prefetch()
        if any(
            its.output_bytes is not None for its in context.catalog.site.groups.by_name.values()
        ):
            self._void_past_quotas(cache(quota_left))
        record = r.Committed(context.now, [], [])
        winners: defaultdict[int, dict[int, int]] = defaultdict(dict)  # by campaign and task
        dismissed, answers = [], []
        for peer, host, results in self._offers:
            verdicts = Verdicts()
            answers.append((peer, verdicts))
            for result in results:
                task, attempt = result.task, result.attempt
                campaign, won = campaigns[result.campaign], winners[result.campaign]
                if task in won or not campaign.can_win(task, attempt):
                    again = won.get(task, _winner(campaign, task)) == attempt
                    (verdicts.accepted if again else verdicts.refused).append(attempt)
                    dismissed.append(result)
                elif campaign.facts.settled and _is_stored(campaign, result, holders):
                    won[task] = attempt
                    record.results.append(result)
                    record.hosts.append(host)
                    verdicts.accepted.append(attempt)
                else:
                    verdicts.stale.append(attempt)
        self._offers.clear()
        if record.results:
            context.record(record)
        context.ready.sends.extend(answers)
        return dismissed

    def _void_past_quotas(self, quota_left: Callable[[Campaign], float]) -> None:
        """Dispatch goes by the sizes that it expects. Results past a group's limit run again.

        Until a campaign has a commit, its quota leaves no room for a step, for lack of a size.
        """
        context, taken_bytes = self._context, defaultdict[str, int](int)  # by group
        floors: defaultdict[int, dict[int, int]] = defaultdict(dict)  # by campaign and task
        for result in (result for _, _, results in self._offers for result in results):
            campaign = context.catalog.campaigns[result.campaign]
            its_bytes = quota_left(campaign)
            if its_bytes < math.inf and campaign.can_win(result.task, result.attempt):
                group, its = context.catalog.group_of(campaign), floors[campaign.id]
                if taken_bytes[group] and not campaign.facts.output_bytes:
                    its_bytes -= result.size
                if its_bytes <= taken_bytes[group]:
                    its[result.task] = max(its.get(result.task, 0), result.attempt + 1)
                else:
                    taken_bytes[group] += result.size + ROW_BYTES
        for number, its in floors.items():
            if its:
                tasks = r.pack(list(its))
                context.record(r.AttemptsVoided(context.now, number, tasks, list(its.values())))

    def _prefetch(self) -> None:
        tasks: defaultdict[int, list[int]] = defaultdict(list)  # by campaign
        for _, _, results in self._offers if len(self._offers) >= prefetch.LEAST_BATCH else ():
            for result in results:
                tasks[result.campaign].append(result.task)
        catalog = self._context.catalog
        for number, its in tasks.items():
            inputs = catalog.campaigns[number].prefetch(its)
            prefetch.rows(inputs, catalog.files.claims_at, catalog.files.size)

    def _known(self, attempt: Held | Result | Ended) -> bool:
        """A deposed leader may have assigned work under records that never became durable, and a
        restored catalog has forgotten some that did.
        """
        catalog, number, revision = self._context.catalog, attempt.campaign, attempt.revision
        if number < 0 or number >= len(catalog.campaigns):
            return False
        campaign = catalog.campaigns[number]
        if attempt.task < 0 or attempt.task >= campaign.tasks.count:
            return False
        if attempt.attempt < catalog.site.restored_floor:
            return _winner(campaign, attempt.task) == attempt.attempt
        revisions = campaign.revisions
        if revision == revisions[0]:
            return True
        floors = campaign.facts.revision_floors
        return revision in revisions and attempt.attempt >= floors[revisions.index(revision) - 1]


def _winner(campaign: Campaign, task: int) -> int | None:
    return campaign.attempt_at[task] if campaign.state_at[task] >= COMMITTED else None


def _is_stored(campaign: Campaign, result: Result, holders: dict[str, LiveNode]) -> bool:
    """Say whether the present runs of two nodes, in two failure domains, have vouched for it. A
    download's result must have no output at all.
    """
    if campaign.is_download:
        is_empty = not (result.receipts or result.files or result.size)
        return is_empty and len(result.sha256) == SHA256_BYTES
    if len(result.receipts) != 2 or len(result.sha256) != SHA256_BYTES:
        return False
    first, second = result.receipts
    one, other = holders.get(first.node), holders.get(second.node)
    return (
        one is not None
        and other is not None
        and one.domain != other.domain
        and one.facts.incarnation == first.incarnation
        and other.facts.incarnation == second.incarnation
    )
