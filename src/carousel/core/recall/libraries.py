"""The libraries as the leader sees them: whose each cartridge is, and how each library is doing."""

import math
from collections.abc import Callable, Iterator

import numpy as np
from msgspec.structs import replace

from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.peers.node import LiveNode
from carousel.core.peers.presence import DOWN
from carousel.core.plan.demand import Flags, Ints
from carousel.core.recall.obstacles import Obstacles
from carousel.protocol.tape import MAIN, Drive, Timing, qualified

_BLENDED = ("drive_bytes_per_s", "mount_s", "unmount_s", "locate_s", "locate_bytes_per_s")


class Library:
    def __init__(
        self, context: Context, name: str, number: int, rested: Callable[[], None], alone: bool
    ) -> None:
        self._context, self.name, self.number, self.alone = context, name, number, alone
        self.obstacles = Obstacles(context, rested, "" if alone else name)
        self.peer: Peer | None = None  # of its service on duty
        self.lost_at = context.now  # when it last had one
        self.timing: Timing | None = None
        self.drives: dict[int, tuple[float, Drive]] = {}  # with when it was described
        self.drives_up = 0
        # Every read that an earlier leader ordered here is accounted for. So it is if they were
        # voided as the library left the settings.
        relief = context.catalog.site.reliefs.get(name)
        self.known = bool(relief and not relief.service and name not in context.presences.on_duty)
        self.trusted = False  # and so is every read of an earlier connection
        self.unasked: list[LiveNode] = []  # suspect as those were accounted for
        self.out = False  # plans are made without it: see `outages.py`
        self.take_back: list[int] = []
        self.read_bytes = self.read_files = self.mounts = 0
        self.last_file_at = -math.inf

    @property
    def service_is_down(self) -> bool:
        """Whether it has no service that works, or that is still waited for."""
        presence = self._context.presences.on_duty.get(self.name)
        return presence is None or presence.state is DOWN

    @property
    def usable_drives(self) -> int:
        """The drives that can be given work. A lone library's outage stops all ordering anyway."""
        usable = self.alone or not (self.peer is None or self.service_is_down)
        return self.drives_up * usable

    def label(self, cartridge: int) -> str:
        """Return the name by which the library itself knows a cartridge."""
        name = self._context.catalog.files.cartridge_names[cartridge]
        return name.removeprefix(qualified(self.name, ""))


class Libraries:
    """One that has left the settings is still counted, so that no other is asked for its files."""

    def __init__(self, context: Context, rested: Callable[[], None]) -> None:
        self._files = context.catalog.files
        configured, recorded = context.settings.tape_services, context.catalog.site.reliefs
        names = dict.fromkeys([MAIN, *configured.values(), *recorded])
        self.several = len(names) > 1
        self._all = [
            Library(context, name, number, rested, not self.several)
            for number, name in enumerate(names)
        ]
        self.main, self.named = self._all[0], {library.name: library for library in self._all}
        self._numbers: Ints = np.zeros(0, np.int32)
        self._out: frozenset[int] | None = None

    def __iter__(self) -> Iterator[Library]:
        return iter(self._all)

    def __len__(self) -> int:
        return len(self._all)

    def at(self, peer: Peer) -> Library | None:
        return next((library for library in self._all if library.peer == peer), None)

    def of(self, cartridge: int) -> Library:
        return self._all[self.numbers.item(cartridge)] if self.several else self.main

    @property
    def numbers(self) -> Ints:
        """The number of each cartridge's library."""
        if new := self._files.cartridge_names[len(self._numbers) :]:
            prefixes = {qualified(it.name, ""): it.number for it in self._all}
            found = [prefixes.get(name[: name.find(":") + 1], 0) for name in new]
            self._numbers, self._out = np.r_[self._numbers, found].astype(np.int32), None
        return self._numbers

    def holding(
        self, chosen: Callable[[Library], object], cartridges: Ints | slice = slice(None)
    ) -> Flags:
        """Return which of the cartridges are in the chosen libraries."""
        flags = np.array([bool(chosen(library)) for library in self._all])
        return np.asarray(flags[self.numbers[cartridges]])

    @property
    def out(self) -> frozenset[int]:
        """The cartridges of the libraries that are out."""
        if self._out is None or len(self._numbers) < len(self._files.cartridge_names):
            self._out = frozenset(np.flatnonzero(self.holding(lambda it: it.out)).tolist())
        return self._out

    def set_out(self, library: Library, out: bool) -> None:
        library.out, self._out = out, None

    @property
    def resting(self) -> set[int]:
        return {cartridge for library in self._all for cartridge in library.obstacles.resting}

    def typical_timing(self) -> Timing | None:
        """Return the costs of the average drive, for estimates that concern no one library."""
        timed = [(it.timing, len(it.drives) or 1) for it in self._all if it.timing]
        if len(timed) <= 1:
            return timed[0][0] if timed else None
        total = sum(drives for _, drives in timed)
        means = {key: sum(getattr(it, key) * n for it, n in timed) / total for key in _BLENDED}
        return replace(max(timed, key=lambda pair: pair[1])[0], **means)
