"""Has every campaign that delivers to a replaced folder owe its outputs to the new one."""

from collections.abc import Iterable
from dataclasses import dataclass

from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context
from carousel.core.outputs.delivery.redirect import replace_folder
from carousel.protocol.delivery import REPLACES, replacing
from carousel.protocol.location import place_of

TURN_CAMPAIGNS, TURN_EVERY_S = 200, 0.05  # of the sealed ones, which may be very many


@dataclass(eq=False)
class Replacement:
    context: Context
    place: str
    new_mark: str

    def begin(self, finder: Campaign) -> None:
        """No standing order removes a sealed campaign's outputs, so those can wait their turn."""
        self._record(finder)
        self._take_up(self.context.catalog.unsealed())
        self._turn(0)

    def spread(self) -> None:
        """Reach any campaigns that still know the folder which this one has replaced."""
        catalog = self.context.catalog
        self._take_up(catalog.unsealed())
        known = (old for place, old in catalog.sealing.folders if place == self.place)
        if self.new_mark.endswith(tuple(map(replacing, known))):
            self._turn(0)

    def _turn(self, first: int) -> None:
        context, end = self.context, first + TURN_CAMPAIGNS
        self._take_up(context.catalog.campaigns[first:end])
        if end < len(context.catalog.campaigns):
            context.timers.set(context.now + TURN_EVERY_S, self._turn, end)

    def _take_up(self, campaigns: Iterable[Campaign]) -> None:
        for campaign in campaigns:
            if (mark := self._mark_of(campaign)) and self.new_mark.endswith(replacing(mark)):
                self._record(campaign.root)

    def _mark_of(self, campaign: Campaign) -> str:
        """Give the mark by which it knows the place, if it delivers there."""
        if campaign.place == self.place:
            return campaign.facts.folder_mark
        routed = campaign.destination and self.place in map(place_of, campaign.destination.urls)
        return campaign.root.facts.earlier_marks.get(self.place, "") if routed else ""

    def _record(self, root: Campaign) -> None:
        for record in replace_folder(self.context.now, root, self.place, self.new_mark):
            self.context.record(record)


def resume(context: Context) -> None:
    """Take the turns again, if the last leader has not finished them."""
    marks = (it for c in context.catalog.unsealed() for it in c.facts.earlier_marks.items())
    for place, mark in sorted({(place, mark) for place, mark in marks if REPLACES in mark}):
        context.timers.set(context.now, Replacement(context, place, mark).spread)
