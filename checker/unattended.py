"""The checks on a cluster's upkeep, which `weeks.py` and `upgrade.py` play."""

from collections.abc import Iterator

from checker.history import History

REFUSALS = (1, 5)  # the exit statuses of a refusal


def nothing_exits(h: History) -> Iterator[str]:
    for row in h.rows["exits"]:
        yield from (f"a process on {node} had ended by {row['at']}" for node in row["nodes"])


def refuses_clearly(h: History) -> Iterator[str]:
    for row in h.rows["refused"]:
        said = row["said"]
        if row["status"] not in REFUSALS or row["cause"] not in said or "Traceback" in said:
            yield f"{row['what']} ended with {row['status']}, and said: {said[-500:]}"


CHECKS = [nothing_exits, refuses_clearly]
