"""A block is one thing that keeps a campaign from going on, or from going faster."""

import re
import shlex
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from carousel.common.units import count, duration, size
from carousel.core.tasks.attempts import TaskQueue
from carousel.protocol.alarms import Alarm, AlarmKind
from carousel.protocol.status import CampaignState, Limiter, Why

MAX_BLOCKERS = 20
MAX_IN_A_MESSAGE = 5
_FIELD = re.compile(r"\{(\w+)(?::([^}]+))?\}")
_PART = re.compile(r"\[([^]]*)\]|([^[]+)")
_FORMS: dict[str, Callable[[Any], str]] = {
    "size": size,
    "time": lambda seconds: duration(max(seconds, 0)),
    "repr": repr,
    "raw": str,
    "if": lambda _: "",
}


@dataclass(frozen=True, eq=False)
class Kind:
    """One row of the table in `kinds.py`, which explains the templates."""

    limit: Limiter
    message: str
    commands: Sequence[str] = ()
    needs_person: bool = False  # waiting does not end it
    state: CampaignState | None = None  # in place of the state that the campaign's phase gives
    alarm: AlarmKind = "campaign_stalled"

    def __call__(
        self, name: str, waits_for: Sequence[TaskQueue] = (), *, sure: bool = True, **figures: Any
    ) -> "Block":
        """Return a block of this kind for the campaign with this name."""
        others = [it.campaign.name for it in waits_for]
        return Block(self, {"name": name, "others": others, **figures}, waits_for, sure)


@dataclass(slots=True)
class Block:
    kind: Kind
    figures: dict[str, Any]
    waits_for: Sequence[TaskQueue] = ()  # the campaign may go on for as long as any of these does
    sure: bool = True  # nothing but those campaigns, or a person, can end the block
    notes: list["Block"] = field(default_factory=list)  # what else its owner should know

    @property
    def needs_person(self) -> bool:
        return self.kind.needs_person and self.sure

    @property
    def state(self) -> CampaignState | None:
        return self.kind.state if self.sure else None

    def besides(self, *notes: "Block | None") -> "Block":
        self.notes += filter(None, notes)
        return self

    def why(self) -> Why:
        blocks, figures = (self, *self.notes), self.figures
        blockers = (name for it in blocks for name in it.blockers[:MAX_BLOCKERS])
        pools = {pool for it in blocks for pool in it.figures.get("pools", ())}
        own = {figures["name"]} - pools  # a pool may have the campaign's name
        return Why(
            limit=self.kind.limit,
            message="; ".join([_message(it.kind.message, it.figures) for it in blocks]),
            blockers=[name for name in dict.fromkeys(blockers) if name not in own],
            commands=list(dict.fromkeys(command for it in blocks for command in it._commands())),
            blocked=self.needs_person,
            **figures.get("probes", {}),
        )

    def alarm(self, preface: str = "") -> Alarm:
        why = self.why()
        return Alarm(self.kind.alarm, self.figures["name"], preface + why.message, (*why.commands,))

    @property
    def blockers(self) -> list[str]:
        return list(self.figures.get("blockers", self.figures["others"]))

    def _commands(self) -> Iterator[str]:
        for template in self.kind.commands:
            names = [name for name, _ in _FIELD.findall(template)]
            if not all(_is_given(self.figures.get(name)) for name in names):
                continue
            many = next((it for it in names if isinstance(self.figures[it], list)), "")
            for item in self.figures[many][:MAX_BLOCKERS] if many else [None]:
                yield _FIELD.sub(partial(_argument, self.figures | {many: item}), template)


def _is_given(figure: object) -> bool:
    return figure is not None and figure is not False and figure not in ("", [])


def _message(template: str, figures: dict[str, Any]) -> str:
    parts = (
        optional or plain
        for optional, plain in _PART.findall(template)
        if all(_is_given(figures.get(name)) for name, _ in _FIELD.findall(optional))
    )
    return _FIELD.sub(partial(_words, figures), "".join(parts))


def _words(figures: dict[str, Any], found: re.Match[str]) -> str:
    figure, form = figures[found[1]], found[2] or ""
    if isinstance(figure, list) and not form:
        more = len(figure) - MAX_IN_A_MESSAGE
        shown = ", ".join(figure[:MAX_IN_A_MESSAGE])
        return f"{shown} and {count(more, 'other')}" if more > 0 else shown
    if form.startswith("#"):
        return count(figure, form[1:])
    return _FORMS[form](figure) if form in _FORMS else format(figure, form)


def _argument(figures: dict[str, Any], found: re.Match[str]) -> str:
    words = _words(figures, found)
    return words if found[2] else shlex.quote(words)
