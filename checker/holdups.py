"""Works out from the `usage` rows whether a campaign had to yield.

The rule and the limits are those of docs/concepts/scheduling.md, under Budgets and Yielding.
"""

import itertools
from collections.abc import Callable, Container, Iterator

# Of the room that running tasks leave: the pool for backlogs, where it is smallest.
POOL_FRACTION = 0.3 / 2
LEAST_FILL_S = 15
HARMLESS_FRACTION = 1 / 32  # of the room
# Statuses come late. They must show this part of each required time, and all but so many seconds.
SEEN_FRACTION, UNSEEN_S = 3 / 4, 2

HoldsUp = Callable[[dict], bool]


def is_over_budget(usage: dict, name: str) -> bool:
    """Return whether its backlog is past its limit, or it pins more room than is left."""

    def size_bytes(its: dict, tasks: str) -> float:
        if its["state"] == "paused":
            return its["buffer_bytes"] * (tasks == "ready")
        return min(its[tasks] * its["input_bytes"] / max(its["tasks"], 1), its["buffer_bytes"])

    campaigns, room_bytes = usage["campaigns"], usage["room_bytes"]
    if name not in campaigns:
        return False
    backlogs, running = (
        sum(size_bytes(its, tasks) for its in campaigns.values()) for tasks in ("ready", "running")
    )
    limit_bytes = max(POOL_FRACTION * (room_bytes - running) - backlogs, 0) / 2
    own, free_bytes = campaigns[name], room_bytes - usage["used_bytes"]
    return size_bytes(own, "ready") > limit_bytes or own["buffer_bytes"] > free_bytes


def is_any_starved(usage: dict, names: Container[str]) -> bool:
    waiting = (its for name, its in usage["campaigns"].items() if name in names)
    return any(its["state"] == "running" and not its["ready"] for its in waiting)


def keeps_files_out(name: str, sharers: set[str], usage: dict) -> bool:
    """Return whether the campaign is over budget while one of its sharers has no task ready."""
    return is_any_starved(usage, sharers) and is_over_budget(usage, name)


def is_in_the_way(name: str, usage: dict) -> bool:
    """Return whether a sick campaign is over budget or pins room while another starves."""
    campaigns = usage["campaigns"]
    if name not in campaigns or not is_any_starved(usage, campaigns.keys() - {name}):
        return False
    harmless_bytes = HARMLESS_FRACTION * usage["room_bytes"] if usage["fed_drives"] else 0
    return campaigns[name]["buffer_bytes"] > harmless_bytes or is_over_budget(usage, name)


def stretches(rows: list[dict], holds_up: HoldsUp) -> Iterator[tuple[float, list[dict]]]:
    """Yield the seconds from each row to the next, with those of the two that show a holdup."""
    for pair in itertools.pairwise(row for row in rows if row["drives"] and row["room_bytes"]):
        yield pair[1]["at"] - pair[0]["at"], list(filter(holds_up, pair))


def has_held_up(rows: list[dict], holds_up: HoldsUp, after_s: float, *, is_sick: bool) -> bool:
    """Return whether the time had added up by the last row. Only a sound campaign earns it back."""
    held_up_s = 0.0
    for seconds, holding in stretches(rows, holds_up):
        if holding:
            held_up_s = min(held_up_s + seconds, after_s)
        elif not is_sick:
            held_up_s = max(held_up_s - seconds, 0)
    return is_long_enough(held_up_s, after_s)


def has_idled_the_drives(rows: list[dict], holds_up: HoldsUp) -> bool:
    """Return whether, by the last row, a holdup had kept over half the drives idle for a filling
    of the buffer. That time runs backwards while it does not.
    """
    idle_s, fill_s = 0.0, LEAST_FILL_S
    for seconds, holding in stretches(rows, holds_up):
        fed = min([1, *(usage["fed_drives"] / usage["drives"] for usage in holding)])
        idle_s = max(idle_s + (1 - 2 * fed) * seconds, 0)
        for usage in holding:
            fill_s = usage["room_bytes"] / (usage["drives"] * usage["drive_bytes_per_s"])
    return is_long_enough(idle_s, max(fill_s, LEAST_FILL_S))


def is_long_enough(seen_s: float, required_s: float) -> bool:
    return seen_s >= max(SEEN_FRACTION * required_s, required_s - UNSEEN_S)
