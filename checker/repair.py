"""When a repair is over, as an operator sees it, and the wait for that."""

import json
import time
import urllib.request
from collections.abc import Callable, Collection
from dataclasses import dataclass
from http.client import HTTPException
from pathlib import Path

from checker import access
from checker.judge import CATCH_UP_S

LIMIT_S = 120
COMMITS = 100
GAP_S = 0.2
ANSWER_S = 5
SERVING = ("leader", "follower")


@dataclass
class View:
    """What each coordinator says of itself, and the leader's status. Silence is an empty answer."""

    members: dict[str, dict]
    status: dict

    @property
    def leader(self) -> str | None:
        return next((n for n, m in self.members.items() if m.get("role") == "leader"), None)

    @property
    def committed(self) -> int:
        return sum(campaign["committed"] for campaign in self.status.get("campaigns", []))

    def outside(self) -> list[str]:
        """The coordinators that have not rejoined, in their own word or in the leader's."""
        listed = {c["name"]: c["role"] for c in self.status.get("coordinators", [])}
        return [
            name
            for name, member in self.members.items()
            if member.get("role") not in SERVING or listed.get(name, "follower") not in SERVING
        ]

    def pending(self, workers: int) -> list[str]:
        found = [f"{name} has not rejoined" for name in self.outside()]
        if not self.status:
            return [*found, "no leader answers"]
        for node in self.status["storage"]:
            if node["state"] != "up" or node["checking"]:
                state = "checking" if node["state"] == "up" else node["state"]
                found.append(f"{node['name']} is {state}")
        if degraded := sum(campaign["outputs_degraded"] for campaign in self.status["campaigns"]):
            found.append(f"{degraded} outputs are degraded")
        if unspread := sum(its.get("outputs_unspread", 0) for its in self.status["campaigns"]):
            found.append(f"{unspread} outputs have both copies in one rack")
        if not self.status["tape"]["connected"]:
            found.append("the tape service is away")
        services = self.status["tape"].get("services", [])
        found += [f"{each['name']} is away" for each in services if each["state"] == "away"]
        if (linked := sum(pool["workers"] for pool in self.status["pools"])) < workers:
            found.append(f"{linked} of {workers} workers are linked")
        return found


def look(cluster: Path, absent: Collection[str] = ()) -> View:
    """`absent` names the coordinators that are meant to be off."""
    urls, headers = access.urls(cluster), access.headers(cluster)
    direct = access.opener(cluster)

    def get(name: str, path: str) -> dict:
        request = urllib.request.Request(urls[name] + path, headers=headers)
        try:
            with direct.open(request, timeout=ANSWER_S) as response:
                return json.load(response)
        except (OSError, HTTPException):
            return {}

    view = View({name: get(name, "/v1/member") for name in urls if name not in absent}, {})
    if view.leader:
        view.status = get(view.leader, access.STATUS)
    return view


def wait(
    see: Callable[[], View], workers: int, commits: int = COMMITS, limit_s: float = LIMIT_S
) -> View:
    """Until the repair is over, and still is after so many more commits; else TimeoutError.

    Whatever the limit, coordinators get no longer to rejoin than `catches_up` allows.
    """
    start, goal = time.monotonic(), None
    late: set[str] | None = None
    while True:
        view = see()
        if not (pending := view.pending(workers)):
            goal = view.committed + commits if goal is None else goal
            if view.committed >= goal:
                return view
            pending = [f"{goal - view.committed} more commits are due"]
        late = set(view.outside()) if late is None else late & set(view.outside())
        waited_s = time.monotonic() - start
        if waited_s > limit_s or (late and waited_s > CATCH_UP_S):
            raise TimeoutError(f"after {waited_s:.0f} s, {'; '.join(pending)}")
        time.sleep(GAP_S)
