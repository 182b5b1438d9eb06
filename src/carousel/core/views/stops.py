"""Deliberate stops: who has paused, drained, held or limited something, when, and why."""

import shlex
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from carousel.core.catalog.records import Phase, Signed
from carousel.core.catalog.state import Catalog
from carousel.protocol import commands as c
from carousel.protocol.alarms import Alarm
from carousel.protocol.status import CampaignStatus, Stop, StopKind

MAX_LISTED = 200  # of one kind
MAX_QUOTED = 3  # in one message
_WORDS: dict[StopKind, tuple[str, str]] = {  # what was done, and the command that undoes it
    "pause": ("paused {}", "carousel resume {}"),
    "suspend": ("suspended {}", "carousel resume {}"),
    "cancel": ("cancelled {}", ""),
    "host": ("drained the workers on {}", "carousel drain {} --undo"),
    "cartridge": ("held the cartridge {}", "carousel hold {} --undo"),
    "node": ("began to drain the storage node {}", "carousel node drain {} --undo"),
    "limit": ("limited the drives or the buffer", "carousel limit --lift"),
}


Subjects = list[tuple[StopKind, str]]


def changed_by(command: c.Command) -> tuple[Subjects, Subjects]:
    """Return the stops that a command begins, and those that it ends."""
    stop: tuple[StopKind, str]
    match command:
        case c.ChangeCampaign(verb="pause" | "suspend" | "cancel" | "resume" as verb):
            name = command.campaign
            both: Subjects = [("pause", name), ("suspend", name)]
            if verb == "resume":
                return [], both
            return [(verb, name)], both if verb == "cancel" else []
        case c.DrainWorker():
            stop, begins = ("host", command.host), command.drained
        case c.HoldCartridge():
            stop, begins = ("cartridge", command.cartridge), command.held
        case c.ChangeNode(verb="drain" | "undrain"):
            stop, begins = ("node", command.node), command.verb == "drain"
        case c.Limit() if command.lift or (command.drives, command.buffer_bytes) != (None, None):
            stop, begins = ("limit", ""), (command.drives, command.buffer_bytes) != (None, None)
        case _:
            return [], []
    return ([stop], []) if begins else ([], [stop])


class Stops:
    """For one moment."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog, self._signed = catalog, catalog.site.people.stops

    def of_site(self) -> list[Stop]:
        """Return the latest stops of each kind that are in force, other than cancellations."""
        found: list[Stop] = []
        for kind in self._signed.keys() - {"cancel"}:
            stops = (self._stop(kind, subject) for subject in [*self._signed[kind]][-MAX_LISTED:])
            found += filter(None, stops)
        return sorted(found, key=lambda stop: (stop.at, stop.what))

    def explain(self, row: CampaignStatus) -> None:
        """Have a campaign's `why` name the stops that it meets."""
        stops = self._undone_by(row.why.commands)
        if row.state == "cancelled":
            stops += filter(None, [self._stop("cancel", row.name)])
        if stops:
            message = row.why.message + _in_words(stops)
            row.no_forecast = message if row.no_forecast == row.why.message else row.no_forecast
            commands = _without_undoing(row.why.commands, stops)
            row.why = replace(row.why, message=message, commands=commands, stops=stops)

    def explained(self, alarm: Alarm) -> Alarm:
        stops = self._undone_by(alarm.commands)
        commands = tuple(_without_undoing(alarm.commands, stops))
        return replace(alarm, message=alarm.message + _in_words(stops), commands=commands)

    def _undone_by(self, commands: Sequence[str]) -> list[Stop]:
        found = []
        for command in commands if self._signed else ():
            for kind, (_, undo) in _WORDS.items():
                before, _, after = undo.partition("{}")
                if undo and command.startswith(before) and command.endswith(after):
                    subject = shlex.split(command.removeprefix(before).removesuffix(after))
                    found.append(self._stop(kind, "".join(subject)))
        return list(filter(None, found))

    def _stop(self, kind: StopKind, subject: str) -> Stop | None:
        signed: Signed | None = self._signed.get(kind, {}).get(subject)
        if not (signed and self._is_in_force(kind, subject)):
            return None
        what, undo = _WORDS[kind]
        return Stop(
            kind=kind,
            subject=subject,
            what=what.format(subject),
            who=signed.who,
            at=signed.at,
            reason=signed.reason,
            undo=undo.format(shlex.quote(subject)),
        )

    def _is_in_force(self, kind: StopKind, subject: str) -> bool:
        """A stop ends with the command that undoes it, or else in one of these ways."""
        catalog = self._catalog
        if kind == "node":
            return catalog.site.nodes[catalog.node_ids[subject]].standing != "destroyed"
        if kind in ("pause", "suspend"):
            campaign = catalog.unfinished.get(catalog.campaign_ids[subject])
            return bool(campaign and (kind == "pause" or campaign.facts.phase == Phase.SUSPENDED))
        return True


def _in_words(stops: list[Stop]) -> str:
    said = "".join(f"; {stop.text}" for stop in stops[:MAX_QUOTED])
    asked = dict.fromkeys(stop.who for stop in stops if stop.reason and stop.undo)
    return f"{said}, so ask {' and '.join(asked)} before you undo that" if asked else said


def _without_undoing(commands: Iterable[str], stops: list[Stop]) -> list[str]:
    """Nobody is advised to undo a stop for which a reason was given."""
    return [it for it in commands if not any(stop.reason and stop.undo == it for stop in stops)]
