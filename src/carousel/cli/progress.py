"""Progress on stderr: bars on a terminal, and a line now and then anywhere else."""

import math
import time
from typing import Self

from rich.console import Console
from rich.progress import BarColumn, Progress, TaskID, TextColumn

from carousel.cli import common, views
from carousel.common import units
from carousel.errors import Unavailable
from carousel.protocol.status import CampaignStatus

LINE_EVERY_S = 10
LASTING_S = 5  # an obstacle that passes sooner is not worth a word


class Bars:
    def __init__(self) -> None:
        self._console = Console(stderr=True)
        self._progress = Progress(
            TextColumn("{task.description}", markup=False),
            BarColumn(bar_width=24),
            TextColumn("{task.percentage:>3.0f}%"),
            TextColumn("{task.fields[note]}", markup=False),
            console=self._console,
            disable=not self._console.is_terminal,
            redirect_stdout=False,
        )
        self._bars: dict[str, TaskID] = {}
        self._line_due: dict[str, float] = {}
        self._obstacles: dict[str, tuple[str, float]] = {}  # each with when to speak of it

    def __enter__(self) -> Self:
        self._progress.start()
        return self

    def __exit__(self, *_: object) -> None:
        if self._console.is_terminal:
            self._progress.stop()

    def show(self, name: str, done: float, total: float, note: str) -> None:
        if name not in self._bars:
            self._bars[name] = self._progress.add_task(common.plain(name), note="")
            self._line_due[name] = time.monotonic() + LINE_EVERY_S
        self._progress.update(
            self._bars[name], completed=done, total=total, note=common.plain(note)
        )
        if not self._console.is_terminal and time.monotonic() >= self._line_due[name]:
            self._line_due[name] = time.monotonic() + LINE_EVERY_S
            common.warn(f"{name}: {note}")

    def gauge(self, name: str, share: float, note: str) -> None:
        """A bar that goes up and down, which is of no use in a log."""
        if self._console.is_terminal:
            self.show(name, share, 1, note)

    def offer(self, text: str) -> None:
        """Only on a terminal, since it may hold a token."""
        if self._console.is_terminal:
            self.tell(text)

    def tell(self, text: str) -> None:
        self._console.print(common.plain(text), markup=False, highlight=False, soft_wrap=True)

    def campaigns(self, news: list[CampaignStatus] | Unavailable) -> None:
        """For `Client.wait` to call."""
        if isinstance(news, Unavailable):
            if self._obstacles.get("") is None:
                self.tell(f"Still waiting: {news}")
            self._obstacles[""] = ("outage", math.inf)
            return
        self._obstacles.pop("", None)
        for campaign in news:
            self.show(campaign.name, campaign.committed, campaign.tasks, _note(campaign))
            self.tell_if_lasting(campaign)

    def tell_if_lasting(self, campaign: CampaignStatus) -> None:
        limit, due = self._obstacles.get(campaign.name, ("", math.inf))
        now = campaign.why.limit if views.needs_explaining(campaign) else ""
        if now != limit:
            self._obstacles[campaign.name] = (now, time.monotonic() + LASTING_S)
        elif limit and time.monotonic() >= due:
            self._obstacles[campaign.name] = (limit, math.inf)
            self.tell(views.why(campaign))


def _note(campaign: CampaignStatus) -> str:
    parts = [f"{campaign.committed:,} of {campaign.tasks:,}" + " so far" * campaign.forming]
    if campaign.state != "running":
        parts.append(campaign.state)
    elif campaign.forecast_at and campaign.forecast_at > time.time():
        parts.append(f"{units.duration(campaign.forecast_at - time.time())} left")
    if campaign.failures:
        parts.append(units.count(campaign.failures, "failure"))
    return ", ".join(parts)
