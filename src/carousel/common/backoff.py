"""Pauses that grow, for everything that is tried again."""

from dataclasses import dataclass

MAX_STEPS = 64  # further failures change nothing, and would overflow


@dataclass(frozen=True, slots=True)
class Backoff:
    first_s: float
    last_s: float
    factor: float = 2

    def after(self, earlier: int) -> float:
        """The pause after a failure that follows so many others in a row."""
        return min(self.first_s * self.factor ** min(earlier, MAX_STEPS), self.last_s)

    def following(self, pause_s: float) -> float:
        """The next pause after one so long. After none, it is the first."""
        return min(max(pause_s * self.factor, self.first_s), self.last_s)
