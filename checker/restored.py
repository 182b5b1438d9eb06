"""What a client finds in a cluster that has been restored from a backup."""

import itertools
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from carousel.client import Client
from carousel.errors import Conflict
from carousel.protocol.commands import AcceptRestore, Amend, ChangeCampaign, DestinationChange, Redo
from checker.history import PRODUCED
from checker.load import fetch
from checker.local import until
from checker.poll import winners
from checker.production import COLUMNS, contents, standing
from checker.record import read

APART = "restored/{attempt}/{task}/{file}"
PAUSE_S = 1
ORDERS = {"amend": Amend, "redo": Redo}


def look(client: Client, record: Path) -> dict:
    """Lets every campaign end, and gives its winners, a fetch of them, and the audit."""
    known, numbers = [c.name for c in client.status().campaigns], itertools.count()

    def manifests(plan: dict) -> dict[str, list[dict]]:
        names = (name for name in (plan["make"], plan["merge"]) if name in known)
        return {name: client.manifest(name).select(COLUMNS).to_pylist() for name in names}

    def from_the_backup(plan: dict) -> list[int]:
        names = (name for name in (plan["make"], plan["merge"]) if name in known)
        parts = itertools.product(names, ("committed", "superseded"))
        rows = (
            row for name, part in parts for row in client.manifest(name, False, part).to_pylist()
        )
        return [row["attempt"] for row in rows if row["committed_at"] < restored_at]

    def settled() -> bool:
        """Meanwhile it does what the manual says of steps and deliveries after a restore."""
        status = client.status()
        for step in (c.name for c in status.campaigns if c.reads and c.unreadable):
            name = f"{PRODUCED}again{next(numbers)}"
            client.command(Redo(campaign=step, name=name, missing_inputs=True))
        for name in {a.subject for a in status.alarm_details if a.kind == "delivery_refused"}:
            client.command(Amend(campaign=name, destination=DestinationChange(path=APART)))
        ended = accept_all(client) and all(c.finished_at for c in status.campaigns)
        return not status.buffer.files and ended

    history = read(record)
    restored_at = time.time()
    plans, productions = [row for row in history if row["kind"] == "production"], {}
    for campaign in client.status().campaigns:
        if campaign.state in ("paused", "suspended"):
            client.command(ChangeCampaign(campaign=campaign.name, verb="resume"))
    for row in history:  # the manual: give each command since the backup again, and then accept
        if row["kind"] == "order" and row["verb"] in ORDERS and row["campaign"] in known:
            client.command(msgspec.convert(row["command"], ORDERS[row["verb"]]))
    until(settled, "the restored campaigns to end", pause_s=PAUSE_S)
    problems = msgspec.to_builtins(client.audit().problems)
    for plan in plans:
        # The fetch comes first, since an output may yet be removed and none can appear.
        got = {n: fetched(client, n) for n in (plan["make"], plan["merge"]) if n in known}
        productions[plan["make"]] = {
            "first": from_the_backup(plan),
            "got": got,
            "rows": manifests(plan),
            "listed": {name: standing(to["url"]) for name, to in plan["destinations"].items()},
            "there": {name: contents(to["url"], {}) for name, to in plan["destinations"].items()},
        }
    names = [name for name in known if not name.startswith(PRODUCED)]
    campaigns = {n: {"winners": winners(client.manifest(n)), **fetch(client, n)} for n in names}
    return {"campaigns": campaigns, "productions": productions, "problems": problems}


def accept_all(client: Client) -> bool:
    """Accept the campaigns that the restore holds. Say whether there was none."""
    held = [a.subject for a in client.status().alarm_details if a.kind == "restore_unaccepted"]
    for name in held:
        with suppress(Conflict):  # until its manifests have been read
            client.command(AcceptRestore(campaign=name))
    return not held


def fetched(client: Client, campaign: str) -> list[str]:
    with tempfile.TemporaryDirectory() as folder:
        client.fetch(campaign, Path(folder))
        return list(contents(folder, {}).values())
