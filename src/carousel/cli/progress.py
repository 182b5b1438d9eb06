"""Progress on stderr: bars on a terminal, and a line now and then anywhere else."""

import time
from typing import Self

from rich.console import Console
from rich.progress import BarColumn, Progress, TaskID, TextColumn

from carousel import units
from carousel.cli import common
from carousel.errors import Unavailable
from carousel.protocol.status import CampaignStatus

LINE_EVERY_S = 10
# The others are the ordinary pace of work, and not worth a warning beside the bar.
NOTABLE_LIMITS = ("campaign", "held", "cartridge", "breaker", "outputs", "owner")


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
        self._said: dict[str, str] = {}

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
            self._tell_once("", "outage", f"Still waiting: {news}")
            return
        self._said.pop("", None)
        for campaign in news:
            self.show(campaign.name, campaign.committed, campaign.tasks, _note(campaign))
            why = campaign.why
            if why.limit in NOTABLE_LIMITS and campaign.state != "held":
                advice = "".join(f"\n  {command}" for command in why.commands)
                self._tell_once(campaign.name, why.limit, f"{campaign.name}: {why.message}{advice}")

    def _tell_once(self, subject: str, topic: str, text: str) -> None:
        if self._said.get(subject) != topic:
            self._said[subject] = topic
            self.tell(text)


def _note(campaign: CampaignStatus) -> str:
    parts = [f"{campaign.committed:,} of {campaign.tasks:,}"]
    if campaign.state != "running":
        parts.append(campaign.state)
    elif campaign.forecast_at:
        parts.append(f"{units.duration(max(0, campaign.forecast_at - time.time()))} left")
    if campaign.failures:
        parts.append(f"{campaign.failures:,} failures")
    return ", ".join(parts)
