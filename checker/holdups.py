"""Works out from the `usage` rows whether a slow campaign had to stand aside.

The rule and the limits are those of docs/scheduling.md, under Budgets and Yielding.
"""

import itertools

# Of the room that running tasks leave: the pool for backlogs, where it is smallest.
POOL_FRACTION = 0.3 / 2
LEAST_FILL_S = 15
# Statuses come late, and none during a failover. They must show this part of each required time.
SEEN_FRACTION = 3 / 4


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


def has_idled_the_drives(rows: list[dict], name: str, others: set[str], after_s: float) -> bool:
    """Return whether, by the last row, the campaign had been over budget for `after_s` while one of
    the others had no task ready, and with over half the drives idle for a filling of the buffer.

    Both times run backwards while it holds nobody up.
    """

    def holds_up(usage: dict) -> bool:
        waiting = (its for other, its in usage["campaigns"].items() if other in others)
        is_starved = any(its["state"] == "running" and not its["ready"] for its in waiting)
        return is_starved and is_over_budget(usage, name)

    held_up_s, idle_s, fill_s = 0.0, 0.0, LEAST_FILL_S
    for pair in itertools.pairwise(row for row in rows if row["drives"] and row["room_bytes"]):
        (before, now), holding = pair, list(filter(holds_up, pair))
        seconds = now["at"] - before["at"]
        fed = min([1, *(usage["fed_drives"] / usage["drives"] for usage in holding)])
        held_up_s = min(max(held_up_s + (seconds if holding else -seconds), 0), after_s)
        idle_s = max(idle_s + (1 - 2 * fed) * seconds, 0)
        fill_s = max(now["room_bytes"] / (now["drives"] * now["drive_bytes_per_s"]), LEAST_FILL_S)
    return held_up_s >= SEEN_FRACTION * after_s and idle_s >= SEEN_FRACTION * fill_s
