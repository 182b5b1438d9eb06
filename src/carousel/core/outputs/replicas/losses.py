"""Decides that an output is gone from the storage nodes. Nothing else may call one lost.

Any node may have a spare that the catalog does not name. So an output is gone only once every node
has been searched for it, or has been declared destroyed. No time-out stands in for either. Until
then the output is out of reach. The verdict is in the log, and a copy that turns up undoes it.
"""

import numpy as np

from carousel.common.units import count
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.state import COMMITTED
from carousel.core.context import Context
from carousel.core.outputs.delivery.manager import Deliveries
from carousel.core.outputs.delivery.owed import not_found
from carousel.core.outputs.replicas.needs import Need, Needs, Tasks, Worth, kept, pages
from carousel.core.outputs.replicas.reconcile import Reconciler
from carousel.core.outputs.replicas.repair import Repair
from carousel.core.peers.node import LiveNode
from carousel.protocol.alarms import Alarm

LOOK_AGAIN_S = 1.0  # at campaigns whose destination is still being read
MAX_NAMED = 10


class Losses:
    def __init__(
        self,
        context: Context,
        needs: Needs,
        repair: Repair,
        reconciler: Reconciler,
        deliveries: Deliveries,
    ) -> None:
        self._context, self._needs, self._repair = context, needs, repair
        self._reconciler, self._deliveries = reconciler, deliveries
        self._suspects: list[Campaign] = []  # those that may have outputs without a verdict
        self._listed_by: int | None = None  # an id from when the last node had been listed
        self._look_at = context.now

    def search(self) -> None:
        """Begin anew, because some output has been left with no good copy."""
        needs = self._needs
        self._suspects = [c for c in needs.unread() if needs.count(c.id, Need.MISSING, Need.REDONE)]
        self._listed_by = None

    def advance(self) -> None:
        context = self._context
        if not self._suspects:
            return
        if any(map(self._is_unsearched, context.nodes)):
            self._listed_by = None
            return
        self._listed_by = self._listed_by or context.next_id
        if self._repair.has_orders_before(self._listed_by):
            return  # a spare that was listed is still being read
        if context.now < self._look_at:
            context.wake(self._look_at)
            return
        suspects, self._suspects = self._suspects, []
        for campaign in suspects:
            if self._deliveries.is_seeking(campaign):
                self._suspects.append(campaign)
                self._look_at = context.now + LOOK_AGAIN_S
            else:
                self._pronounce(campaign)

    def lost(self, campaign: Campaign) -> int:
        """Count the valid outputs that are gone from the nodes, and were never delivered."""
        return len(campaign.lost()) - len(not_found(campaign)) if campaign.facts.gone else 0

    def out_of_reach(self, campaign: Campaign) -> int:
        """Count the valid outputs that cannot be read now, and are not known to be lost."""
        if not (unreadable := self._needs.count(campaign.id, Need.STRANDED, Need.MISSING)):
            return 0
        gone = r.unpack(campaign.facts.gone)
        unreadable -= int(
            np.count_nonzero(kept(campaign, gone) & (campaign.state[gone] == COMMITTED))
        )
        return unreadable and unreadable - self.delivered(campaign, Need.STRANDED, Need.MISSING)

    def delivered(self, campaign: Campaign, *needs: Need) -> int:
        """Count the delivered outputs with these needs that a node may still have."""
        total = 0
        if self._needs.count(campaign.id, *needs) and campaign.facts.delivered:
            for page in pages(campaign):
                tasks = self._needs.needy(campaign, page, *needs)
                delivered = campaign.flags[tasks] & r.TaskFlag.DELIVERED != 0
                total += int(np.count_nonzero(delivered & ~campaign.is_gone(tasks)))
        return total

    def alarms(self, campaign: Campaign) -> list[Alarm]:
        name, alarms = campaign.name, []
        if lost := self.lost(campaign):
            message = (
                f"LOST: every copy of {count(lost, 'committed output')} of {name} is gone. "
                f"`carousel outputs {name}` names them, and `carousel redo` runs their tasks again"
            )
            alarms.append(Alarm("outputs_lost", name, message))
        if campaign.destination and campaign.facts.gone and (unseen := len(not_found(campaign))):
            urls = " or ".join(dict.fromkeys(there.url for there in campaign.destinations))
            message = (
                f"no node has {count(unseen, 'output')} of {name} that went to {urls} before, "
                f"nor were the files found at {campaign.destination.url}. `carousel outputs {name} "
                "--manifest FILE` calls them not_found. Put the files at their present paths "
                "there and retry, or have `carousel redo` run their tasks again"
            )
            alarms.append(Alarm("outputs_not_found", name, message, (f"carousel retry {name}",)))
        if unreadable := self.out_of_reach(campaign):
            message = f"{count(unreadable, 'committed output')} of {name} cannot be read now"
            alarms.append(Alarm("outputs_stranded", name, f"{message}. {self.awaited()}"))
        return alarms

    def awaited(self) -> str:
        """Say what would show whether the outputs that are out of reach still exist."""
        nodes = [node for node in self._context.nodes if node.facts.standing != "destroyed"]
        if away := sorted(node.facts.name for node in nodes if not node.presence.answers):
            return (
                f"Bring back {' or '.join(away[:MAX_NAMED])}, which may have the only copies. If "
                "a disk is gone for good, say so with `carousel node destroyed`"
            )
        if full := sorted(node.facts.name for node in nodes if node.salvaging):
            return (
                f"The only copies may be in outputs.damaged on {' or '.join(full[:MAX_NAMED])}, "
                "which cannot take them over yet: make room on its disk and in its output area, "
                "or see its log"
            )
        if self._suspects and not any(map(self._is_unsearched, nodes)):
            return "Spare copies, or the destination, are being read"
        return "The nodes are being searched for spare copies"

    def _is_unsearched(self, node: LiveNode) -> bool:
        return node.facts.standing != "destroyed" and not self._reconciler.has_searched(node)

    def _pronounce(self, campaign: Campaign) -> None:
        context, needs = self._context, self._needs
        for page in pages(campaign):
            tasks: Tasks = needs.needy(campaign, page, Need.MISSING, Need.REDONE)
            unheld = needs.worth[campaign.holders[tasks]].max(axis=1) == Worth.GONE
            if len(tasks := tasks[unheld & ~campaign.is_gone(tasks)]):
                context.record(r.OutputsGone(context.now, campaign.id, r.pack(tasks)))
