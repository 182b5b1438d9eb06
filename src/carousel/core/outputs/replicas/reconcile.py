"""Compares a storage node's disk with the catalog, both ways, a page at a time.

No page depends on another, and a node is only ever asked about outputs that had committed before
the question, so outputs may be stored and committed throughout.
"""

from collections.abc import Generator
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np

from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context
from carousel.core.interface import Commit, Lookup, Peer
from carousel.core.outputs.replicas import verdicts
from carousel.core.outputs.replicas.needs import Needs, Tasks, among, held_by, keys_in, won_by
from carousel.core.outputs.replicas.repair import Repair
from carousel.core.outputs.replicas.spares import Spares
from carousel.core.outputs.replicas.unverified import UnverifiedReplicas
from carousel.core.peers.node import LiveNode
from carousel.protocol.storage import (
    NAMELESS,
    CheckOutputs,
    CollectOutputs,
    ListOutputs,
    NameOutputs,
    OutputKey,
    OutputListing,
    OutputsChecked,
)

PAGE_OUTPUTS = 4_096
MAX_PAGES_PER_S = 100  # of all nodes together

Question = CheckOutputs | ListOutputs | NameOutputs | Lookup
Answer = OutputsChecked | OutputListing | list[Commit]
Steps = Generator[Question | None, Any, None]  # a question gets its answer, and None just a pause


@dataclass(slots=True)
class _Pass:
    node: LiveNode
    steps: Steps | None = None
    token: int = 0  # of the question that is out
    check: bool = False  # these two are wanted, and have not begun
    listing: bool = False
    checking: bool = False
    is_outdated: bool = False  # the listing under way, by files that were found meanwhile
    campaigns: dict[int, None] = field(default_factory=dict)  # to be listed, if not all are


class Reconciler:
    def __init__(
        self,
        context: Context,
        needs: Needs,
        repair: Repair,
        doubts: UnverifiedReplicas,
        spares: Spares,
    ) -> None:
        self._context, self._needs, self._repair, self._doubts = context, needs, repair, doubts
        self._spares = spares
        # A listing costs a call for each campaign, and finds only garbage and spares.
        wait_s = context.durations.chores_wait_s(len(context.catalog.unfinished))
        self._lists_from = context.started_at + wait_s
        self._passes: dict[Peer, _Pass] = {}
        self._searched: dict[Peer, int] = {}  # `Needs.losses`, as its last whole listing began

    def unchecked(self) -> set[str]:
        """The nodes that have yet to be asked for every output that they should have."""
        return {its.node.facts.name for its in self._passes.values() if its.check or its.checking}

    def is_listing(self, node: LiveNode) -> bool:
        return node.peer in self._passes

    def has_searched(self, node: LiveNode) -> bool:
        """Say whether the node has listed all its outputs since one last lost its copies."""
        is_listed = node.peer is not None and self._searched.get(node.peer) == self._needs.losses
        return is_listed and not node.salvaging

    def search_again(self, peer: Peer) -> None:
        """The node has found files that no listing so far has had."""
        self._searched.pop(peer, None)
        self._pass(peer).is_outdated = True
        self.start(peer, check=False)

    def start(self, peer: Peer, check: bool) -> None:
        """List the node's outputs. With `check`, first look for those it should have."""
        current = self._pass(peer)
        current.listing = True
        current.check |= check

    def start_for(self, peer: Peer, campaign: int) -> None:
        """List only this campaign's outputs on the node."""
        self._pass(peer).campaigns[campaign] = None

    def _pass(self, peer: Peer) -> _Pass:
        if peer not in self._passes:
            self._passes[peer] = _Pass(self._context.node_at[peer])
            self._context.timers.set(self._context.now, self._step, peer, None)
        return self._passes[peer]

    def gone(self, peer: Peer) -> None:
        self._passes.pop(peer, None)
        self._searched.pop(peer, None)
        self._context.timers.cancel(self._step, peer, None)

    def answered(self, peer: Peer, answer: OutputsChecked | OutputListing) -> None:
        current = self._passes.get(peer)
        if current and current.token == answer.token:
            current.token = 0
            self._step(peer, answer)

    def _looked_up(self, peer: Peer, commits: list[Commit] | str) -> None:
        """The ledger has answered, or has said why it cannot."""
        context = self._context
        if peer not in self._passes:
            return
        if isinstance(commits, str) or not commits:
            again_at = context.now + context.durations.repair_retry_s
            context.timers.set(again_at, self._step, peer, None)
        else:
            self._step(peer, commits)

    def _step(self, peer: Peer, answer: Answer | None) -> None:
        context, current = self._context, self._passes[peer]
        if not (current.steps or current.check) and context.now < self._lists_from:
            context.timers.set(self._lists_from, self._step, peer, None)
            return
        current.steps = current.steps or self._steps(peer, current)
        try:
            question = current.steps.send(answer)
        except StopIteration:
            del self._passes[peer]
            return
        if isinstance(question, Lookup):
            context.ready.lookups.append(question)
            return
        if question:
            current.token = question.token
            context.send(peer, question)
            return
        turns = len(self._passes) if self._doubts.checked(current.node) else 1
        context.timers.set(context.now + turns / MAX_PAGES_PER_S, self._step, peer, None)

    def _steps(self, peer: Peer, current: _Pass) -> Steps:
        node = current.node
        while current.listing or current.campaigns:
            if not current.listing:
                some = self._take_some(current.campaigns)
                if (yield from self._find_extra(node, peer, some)):
                    yield from self._find_missing(node, peer, some)
                yield None
                continue
            if current.check:
                current.check, current.checking = False, True
                yield from self._find_missing(node, peer)
                current.checking = False
            current.listing, current.is_outdated = current.check, False
            current.campaigns.clear()
            # A winner whose row has a damaged key passes for a loser, and has to be missed.
            if (yield from self._find_extra(node, peer)) and not current.check:
                yield from self._find_missing(node, peer)

    def _take_some(self, waiting: dict[int, None]) -> list[int]:
        """Remove and return the first campaign, and as many more as fit on a page beside it."""
        campaigns, some, tasks = self._context.catalog.campaigns, list[int](), 0
        for number in waiting:
            if (tasks := tasks + campaigns[number].tasks.count) > PAGE_OUTPUTS and some:
                break
            some.append(number)
        for number in some:
            del waiting[number]
        return some

    def _find_missing(self, node: LiveNode, peer: Peer, only: list[int] | None = None) -> Steps:
        """Strike out what the node lacks. A file that lacks only its row is first named and read
        through, or a repair would make a third copy.
        """
        context, mine, every = self._context, node.facts.id, self._context.catalog.campaigns
        campaigns = [every[n] for n in only] if only else context.catalog.with_outputs()
        nameless: set[int] | None = None
        unnamed: list[OutputKey] = []
        for bundle in held_by(campaigns, mine, PAGE_OUTPUTS):
            if (
                bundle
                and (answer := (yield CheckOutputs(context.new_id(), keys_in(bundle)))).missing
            ):
                if nameless is None:
                    nameless = yield from self._list_nameless()
                keys = keys_in(among(bundle, answer.missing))
                unnamed += [key for key in keys if key.attempt in nameless]
                self._strike(node, [key for key in keys if key.attempt not in nameless])
            yield None
        for start in range(0, len(unnamed), PAGE_OUTPUTS):
            keys = unnamed[start : start + PAGE_OUTPUTS]
            for found in verdicts.of_keys(context.catalog, keys):
                yield from self._name(node, peer, found.campaign, found.winners())
            bad = set((yield CheckOutputs(context.new_id(), keys, deep=True)).missing)
            self._strike(node, [key for key in keys if key.attempt in bad])
        if not only:
            self._doubts.vouch(node)

    def _list_nameless(self) -> Generator[Question, Any, set[int]]:
        attempts = [-1]
        while True:
            page = yield ListOutputs(self._context.new_id(), attempts[-1], PAGE_OUTPUTS, [NAMELESS])
            attempts += page.attempts
            if len(page.attempts) < PAGE_OUTPUTS:
                return set(attempts[1:])

    def _strike(self, node: LiveNode, keys: list[OutputKey]) -> None:
        for found in verdicts.of_keys(self._context.catalog, keys):
            self._needs.strike(found.campaign, found.winners(), node.facts.id)

    def _find_extra(
        self, node: LiveNode, peer: Peer, only: list[int] | None = None
    ) -> Generator[Question | None, Any, bool]:
        """Returns whether it had losers collected. A winner's spare is only passed on."""
        context, after_attempt, losers = self._context, -1, False
        kept, losses, nameless = 0, self._needs.losses, list[int]()
        while True:
            page = yield ListOutputs(context.new_id(), after_attempt, PAGE_OUTPUTS, only)
            columns = page.campaigns, page.tasks, page.attempts
            for found in verdicts.by_campaign(context.catalog, *columns):
                losers |= self._judge(node, peer, found)
            if NAMELESS in page.campaigns:
                nameless += [a for its, _, a in zip(*columns, strict=True) if its == NAMELESS]
            forgotten = verdicts.forgotten(context.catalog, page)
            unwanted = [key for key in forgotten if key.attempt < node.facts.tidied_floor]
            kept += len(forgotten) - len(unwanted)
            if unwanted:
                losers = True
                context.send(peer, CollectOutputs(unwanted))
            if len(page.attempts) < PAGE_OUTPUTS:
                if nameless:
                    kept += yield from self._identify(node, peer, nameless)
                if not (only or self._passes[peer].is_outdated):
                    context.forgotten[node.facts.id] = kept
                    self._searched[peer] = losses
                return losers
            after_attempt = page.attempts[-1]
            yield None

    def _judge(self, node: LiveNode, peer: Peer, found: verdicts.Found) -> bool:
        """Use or collect what a node has. Say whether there were losers among it."""
        context = self._context
        garbage = found.garbage(context.catalog.site.restored_floor, context.next_id)
        self._repair.adopt(node, found.campaign, winners := found.winners())
        self._spares.seen(node, found.campaign, winners)
        if garbage.any():
            context.send(peer, CollectOutputs(found.keys(garbage)))
        return bool((garbage & ~found.won()).any())

    def _identify(
        self, node: LiveNode, peer: Peer, nameless: list[int]
    ) -> Generator[Question | None, Any, int]:
        """Name the winners among these attempts, and collect the others. One that may yet win is
        stored anew, since its node has restarted. Return how many stay, as a restore may have
        forgotten their commits.
        """
        context, others = self._context, set(nameless)
        for bundle in won_by(context.catalog.with_outputs(), nameless):
            for campaign, tasks in bundle:
                others.difference_update(campaign.attempt[tasks].tolist())
                yield from self._name(node, peer, campaign, tasks)
            yield None
        floor, tidied = context.catalog.site.restored_floor, node.facts.tidied_floor
        unwanted = [a for a in sorted(others) if a < tidied or floor <= a < context.next_id]
        for start in range(0, len(unwanted), PAGE_OUTPUTS):
            some = unwanted[start : start + PAGE_OUTPUTS]
            context.send(peer, CollectOutputs([OutputKey(NAMELESS, NAMELESS, a) for a in some]))
            yield None
        return sum(tidied <= attempt < floor for attempt in others)

    def _name(self, node: LiveNode, peer: Peer, campaign: Campaign, tasks: Tasks) -> Steps:
        """The sums come from the ledger, so a file counts only if it is what was committed."""
        context, then = self._context, partial(self._looked_up, peer)
        while len(tasks):
            if commits := (yield Lookup(campaign.id, tasks[:PAGE_OUTPUTS], then, PAGE_OUTPUTS)):
                keys = [OutputKey(it.campaign, it.task, it.attempt) for it in commits]
                yield NameOutputs(context.new_id(), keys, [it.sha256 for it in commits])
                for found in verdicts.of_keys(context.catalog, keys):
                    self._judge(node, peer, found)
                tasks = np.setdiff1d(tasks, [key.task for key in keys])
