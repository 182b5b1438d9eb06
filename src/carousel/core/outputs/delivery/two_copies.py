"""Sees to it that two storage nodes have checked copies of held outputs."""

from collections.abc import Callable, Mapping
from functools import partial
from itertools import count

import numpy as np

from carousel.core.catalog.campaign import NO_NODE, Campaign
from carousel.core.context import Context, Heard, Sighting
from carousel.core.outputs.delivery.routines import Resume, Routine, Start, pause
from carousel.core.outputs.replicas.needs import Need, Needs, Tasks, Worth, kept, keys_of
from carousel.core.outputs.replicas.repair import SLOWEST_BYTES_PER_S
from carousel.core.peers.node import LiveNode
from carousel.protocol.base import Message
from carousel.protocol.storage import CheckOutputs, OutputsChecked, SaveHolds

Ask = Callable[[LiveNode, int, Message, Callable[[Message | None], None]], None]


class TwoCopies:
    """An output with no copy is read back from its destination. `Repair` makes the second copy."""

    def __init__(
        self,
        context: Context,
        needs: Needs,
        ask: Ask,
        read_back: Callable[[Campaign, Tasks, Heard], None],
    ) -> None:
        self._context, self._needs, self._ask, self._read_back = context, needs, ask, read_back
        self.outage = ""  # why it waits, if that is a fault

    def are_counted(self, campaign: Campaign, tasks: Tasks) -> bool:
        """Tell whether the catalog counts two good copies of each of these outputs."""
        return bool((self._needs.of_pairs(campaign.holders[tasks]) < Need.COPY).all())

    def bare(self, campaign: Campaign, tasks: Tasks) -> Tasks:
        """Return the tasks whose outputs have no copy that counts."""
        lacking = self._needs.of_pairs(campaign.holders[tasks]) >= Need.STRANDED
        return np.extract(lacking | ~kept(campaign, tasks), tasks)

    def get(self, campaign: Campaign, tasks: Tasks, wanted: Callable[[], bool]) -> Routine[Tasks]:
        """Return the tasks whose outputs cannot be had, or were unchecked when `wanted` ended."""
        context, lacking = self._context, tasks[:0]
        for tries in count():
            if not wanted():
                break
            outage, pauses = "", context.durations.delivery_outage
            if len(bare := self.bare(campaign, tasks)):
                sighting = Sighting(np.zeros(len(bare), np.bool_))
                if campaign.destination:
                    sighting = yield partial(self._read_back, campaign, bare)
                if not (outage := sighting.trouble):
                    missed = bare[~(sighting.seen | sighting.put_off)]
                    missed, outage = yield from self.search_nodes(campaign, missed)
                    lacking = np.union1d(lacking, missed)
                    tasks = np.setdiff1d(tasks, lacking)
                if sighting.put_off.any():
                    pauses = context.durations.delivery_archive
            elif self.are_counted(campaign, tasks):
                tasks, outage = yield from self._check(campaign, tasks)
            self.outage = outage
            if not len(tasks):
                break
            yield pause(context, pauses.after(tries))
        self.outage = ""
        return np.union1d(lacking, tasks)

    def unsound_at_destination(
        self, campaign: Campaign, tasks: Tasks, wanted: Callable[[], bool]
    ) -> Routine[Tasks]:
        """Have these delivered outputs read through there. Return those that are missing or
        damaged. The answer counts only if they are still `wanted` then.
        """
        durations, unsound = self._context.durations, tasks[:0]
        for tries in count():
            if not (len(tasks) and campaign.destination and wanted()):
                break
            sighting = yield partial(self._read_back, campaign, tasks)
            self.outage = sighting.trouble
            undecided = ~sighting.seen & (sighting.put_off | bool(sighting.trouble))
            unsound = np.union1d(unsound, tasks[~(sighting.seen | undecided)])
            if len(tasks := tasks[undecided]):
                is_recall = sighting.put_off.any()
                pauses = durations.delivery_archive if is_recall else durations.delivery_outage
                yield pause(self._context, pauses.after(tries))
        self.outage = ""
        return np.union1d(unsound, tasks)

    def have_saved(self, successors: dict[Campaign, Tasks]) -> Routine[bool]:
        """Tell whether each holder has on its disk the holds that it has been told to save."""
        context = self._context
        holders = {node for it, rows in successors.items() for node in it.holders[rows].flat}
        asked = {int(node): SaveHolds(context.new_id()) for node in sorted(holders - {NO_NODE})}
        answers = (yield partial(self._ask_all, asked, 0)) if asked else {}
        silent = [context.nodes[node].facts.name for node in asked if node not in answers]
        self.outage = f"{silent[0]} has copies of successors, and does not answer" if silent else ""
        return not silent

    def search_nodes(self, campaign: Campaign, tasks: Tasks) -> Routine[tuple[Tasks, str]]:
        """Take up the copies of holds that a restore has forgotten. Return the tasks of which no
        node has such a copy, and words for any node that did not answer.
        """
        context, needs = self._context, self._needs
        older = tasks[campaign.attempt[tasks] < context.catalog.site.restored_floor]
        nodes = np.flatnonzero(needs.worth > Worth.GONE).tolist()
        if not (len(older) and nodes):
            return tasks, ""
        asked = dict.fromkeys(nodes, older)
        missing: dict[int, list[int]] = yield self._check_all(campaign, asked)
        for node, attempts in missing.items():
            found = self.bare(campaign, older[~np.isin(campaign.attempt[older], attempts)])
            needs.set_holders(campaign, found, np.full((len(found), 2), [node, NO_NODE], np.int16))
        tasks = self.bare(campaign, tasks)
        silent = [context.nodes[node].facts.name for node in nodes if node not in missing]
        if silent and np.isin(older, tasks).any():
            outage = (
                f"{silent[0]} may have the last copies of successors, and does not answer: "
                f"bring it back, or give `carousel node destroyed {silent[0]}`"
            )
            return np.setdiff1d(tasks, older), outage
        return tasks, ""

    def _check(self, campaign: Campaign, tasks: Tasks) -> Routine[tuple[Tasks, str]]:
        """Have the holders read their copies through. Return the tasks that did not pass twice,
        and words for any node that did not answer.
        """
        holders = campaign.holders[tasks]
        asked = {node: tasks[(holders == node).any(axis=1)] for node in np.unique(holders).tolist()}
        missing: dict[int, list[int]] = yield self._check_all(campaign, asked)
        unchecked, outage = tasks[:0], ""
        for node, its in asked.items():
            if node in missing:
                its = its[np.isin(campaign.attempt[its], missing[node])]
                self._needs.strike(campaign, its, node)
            else:
                name = self._context.nodes[node].facts.name
                outage = f"{name} has copies of successors, and does not answer"
            unchecked = np.union1d(unchecked, its)
        return unchecked, outage

    def _check_all(self, campaign: Campaign, asked: dict[int, Tasks]) -> Start:
        questions = {
            node: CheckOutputs(self._context.new_id(), keys_of(campaign, its), deep=True)
            for node, its in asked.items()
        }
        most_bytes = campaign.mean_output_bytes * max(map(len, asked.values()))
        return partial(self._ask_all, questions, most_bytes)

    def _ask_all(
        self, asked: Mapping[int, CheckOutputs | SaveHolds], most_bytes: float, resume: Resume
    ) -> None:
        """`resume` gets the attempts that each node lacks, by the nodes that answered in time."""
        context, awaited, missing = self._context, set(asked), dict[int, list[int]]()

        def end() -> None:
            context.timers.cancel(end)
            awaited.clear()
            resume(missing)

        def heard(node: int, answer: Message | None) -> None:
            if node in awaited:
                awaited.remove(node)
                if isinstance(answer, OutputsChecked):
                    missing[node] = answer.missing
                if not awaited:
                    end()

        limit_s = context.durations.repair_order_s + most_bytes / SLOWEST_BYTES_PER_S
        context.timers.set(context.now + limit_s, end)
        for node, question in asked.items():
            self._ask(context.nodes[node], question.token, question, partial(heard, node))
