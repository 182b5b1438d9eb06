"""What a client finds in a cluster that has been restored from a backup."""

import itertools
import tempfile
from pathlib import Path

import msgspec

from carousel.client import Client
from carousel.protocol.commands import Amend, ChangeCampaign, DestinationChange, Redo
from checker.history import PRODUCED
from checker.load import fetch
from checker.local import until
from checker.poll import winners
from checker.production import COLUMNS, committed, contents, standing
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

    def settled() -> bool:
        """Meanwhile it does what the manual says of steps and deliveries after a restore."""
        status = client.status()
        for step in (c.name for c in status.campaigns if c.reads and c.unreadable):
            name = f"{PRODUCED}again{next(numbers)}"
            client.command(Redo(campaign=step, name=name, missing_inputs=True))
        for name in {a.subject for a in status.alarm_details if a.kind == "delivery_refused"}:
            client.command(Amend(campaign=name, destination=DestinationChange(path=APART)))
        return not status.buffer.files and all(c.finished_at for c in status.campaigns)

    history = read(record)
    plans, productions = [row for row in history if row["kind"] == "production"], {}
    for plan in plans:
        rows = itertools.chain(*manifests(plan).values())
        productions[plan["make"]] = {"first": [row["attempt"] for row in rows if committed(row)]}
    for campaign in client.status().campaigns:
        if campaign.state in ("paused", "suspended"):
            client.command(ChangeCampaign(campaign=campaign.name, verb="resume"))
    until(settled, "the restored campaigns to end", pause_s=PAUSE_S)
    for row in history:  # the manual: a redo since the backup is forgotten, so give it again
        if row["kind"] == "order" and row["verb"] in ORDERS and row["campaign"] in known:
            client.command(msgspec.convert(row["command"], ORDERS[row["verb"]]))
    until(settled, "the redos to end", pause_s=PAUSE_S)
    problems = msgspec.to_builtins(client.audit().problems)
    for plan in plans:
        # The fetch comes first, since an output may yet be removed and none can appear.
        got = {n: fetched(client, n) for n in (plan["make"], plan["merge"]) if n in known}
        productions[plan["make"]] |= {
            "got": got,
            "rows": manifests(plan),
            "listed": {name: standing(to["url"]) for name, to in plan["destinations"].items()},
            "there": {name: contents(to["url"], {}) for name, to in plan["destinations"].items()},
        }
    names = [name for name in known if not name.startswith(PRODUCED)]
    campaigns = {n: {"winners": winners(client.manifest(n)), **fetch(client, n)} for n in names}
    return {"campaigns": campaigns, "productions": productions, "problems": problems}


def fetched(client: Client, campaign: str) -> list[str]:
    with tempfile.TemporaryDirectory() as folder:
        client.fetch(campaign, Path(folder))
        return list(contents(folder, {}).values())
