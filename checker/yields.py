"""Judges the claims that campaigns gave up under an operator's `--yield-after`."""

from collections.abc import Iterator

from checker.history import History

# A status must show the alarm within this time of a yield, which leaves room for a failover.
TOLD_S = 20


def yields_by_decision(h: History) -> Iterator[str]:
    """`claims` excuses only the yields that are allowed, so a wrong one can break both."""
    for campaign, yields in h.yields.items():
        for given in yields:
            if not given.allowed:
                yield f"{campaign} gave up claims at {given.start}, undecided, healthy or too soon"
            statuses = h.between("status", given.start, given.start + TOLD_S)
            if not any(a.startswith(f"{campaign} held") for r in statuses for a in r["alarms"]):
                yield f"no alarm said that {campaign} gave up claims at {given.start}"
        tasks, partly = h.declared[campaign]["tasks"], [given for given in yields if given.tasks]
        bereft = [
            task
            for task, files in (tasks.items() if partly else ())
            if any(
                (spans := [y for y in yields if y.covers(copy.last_seen, copy.missed)])
                and all(span.tasks for span in spans)
                and copy.missed < h.committed_at(campaign, task)
                and h.is_spent(campaign, task, copy.missed)
                and not h.during(copy.last_seen, copy.missed, "storage")
                and any(a < copy.missed < b for a, b in h.wanted(campaign, task, surely=True))
                for file in files
                for copy in h.copies_of[file]
            )
        ]
        if len(bereft) > (told := sum(given.tasks for given in partly)):
            yield f"{len(bereft)} held tasks of {campaign} lost inputs, and {told} were deferred"
