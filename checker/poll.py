"""Asks every coordinator for status and manifests over plain HTTP, and records each answer."""

import asyncio
import itertools
import json
from pathlib import Path

import aiohttp
import pyarrow as pa
import pyarrow.parquet as pq

from checker.access import STATUS, headers, tls, urls
from checker.history import PRODUCED
from checker.record import Recorder

STATUS_GAP_S = 0.1
MANIFEST_GAP_S = 0.2
# Longer than any pause, so that what a deposed leader says when it wakes is recorded too.
STATUS_TIMEOUT_S = 30
MANIFEST_TIMEOUT_S = 2
WINNER = ["attempt", "sha256", "committed_at", "sequence"]
USAGE = ["state", "tasks", "input_bytes", "ready", "running", "buffer_bytes"]


def winners(manifest: pa.Table) -> dict[str, dict]:
    rows = manifest.select(["task", "state", *WINNER]).to_pylist()
    return {r["task"]: {k: r[k] for k in WINNER} for r in rows if r["state"] == "committed"}


def usage(status: dict) -> dict:
    """Give what a status says of the use of the drives and the buffer."""
    tape, buffer = status["tape"], status["buffer"]
    return {
        "drives": len(tape["drives"]),
        "fed_drives": sum(visit["files"] > 0 for visit in tape["queue"]),
        "drive_bytes_per_s": tape["drive_bytes_per_s"],
        "room_bytes": buffer["usable_bytes"],
        "used_bytes": buffer["staged_bytes"] + buffer["arriving_bytes"],
        "campaigns": {
            c["name"]: {key: c[key] for key in USAGE} | {"blockers": c["why"]["blockers"]}
            for c in status["campaigns"]
            if c["state"] in ("running", "paused", "held")
        },
    }


class Poller:
    def __init__(self, recorder: Recorder, session: aiohttp.ClientSession, cluster: Path) -> None:
        self._recorder, self._session, self._cluster = recorder, session, cluster
        self._read_folder()
        self._states: dict[str, str] = {}
        self._winners: dict[str, dict] = {}

    def _read_folder(self) -> None:
        """A coordinator may have been given a new address, or the secrets renewed."""
        self._urls = urls(self._cluster)
        self._secrets = {"ssl": tls(self._cluster) or False, "headers": headers(self._cluster)}

    async def _get(self, node: str, path: str, timeout_s: float) -> tuple[dict, bytes | None]:
        call = {"node": node, "asked": self._recorder.now()}
        options = {"timeout": aiohttp.ClientTimeout(total=timeout_s), **self._secrets}
        try:
            async with self._session.get(self._urls[node] + path, **options) as response:
                body = await response.read()
                if response.status == 200:
                    return call, body
                code, message = response.status, body.decode()
        except (aiohttp.ClientError, TimeoutError) as error:
            code, message = None, type(error).__name__
        self._recorder.add("refusal", **call, path=path, code=code, message=message)
        return call, None

    async def _status(self, node: str) -> None:
        call, body = await self._get(node, STATUS, STATUS_TIMEOUT_S)
        if body:
            status = json.loads(body)
            campaigns = {
                c["name"]: [c["state"], c["committed"]]
                for c in status["campaigns"]
                if not c["name"].startswith(PRODUCED)
            }
            self._states.update({name: state for name, (state, _) in campaigns.items()})
            self._recorder.add(
                "status",
                **call,
                epoch=status["epoch"],
                campaigns=campaigns,
                unlisted=status["campaigns_matching"] - len(status["campaigns"]),
                storage={s["name"]: s["state"] for s in status["storage"]},
                racks={s["name"]: s["rack"] for s in status["storage"]},
                lost=sum(c["outputs_lost"] for c in status["campaigns"]),
                degraded=sum(c["outputs_degraded"] for c in status["campaigns"]),
                alarms=status["alarms"],
                workers=sum(pool["workers"] for pool in status["pools"]),
            )
            self._recorder.add("usage", **usage(status))

    async def _member(self, node: str) -> None:
        call, body = await self._get(node, "/v1/member", STATUS_TIMEOUT_S)
        if body:
            self._recorder.add("member", **call, **json.loads(body))

    async def _manifest(self, node: str, name: str) -> None:
        path = f"/v1/campaigns/{name}/manifest?inputs=0"
        call, body = await self._get(node, path, MANIFEST_TIMEOUT_S)
        if body:
            old, new = self._winners.get(name, {}), winners(pq.read_table(pa.BufferReader(body)))
            changed = {t: new.get(t) for t in old.keys() | new.keys() if old.get(t) != new.get(t)}
            self._winners[name] = new
            self._recorder.add("manifest", **call, campaign=name, changed=changed)

    async def manifests(self) -> None:
        """One at a time, so that each is asked after the last was answered."""
        nodes = itertools.cycle(self._urls)
        for turn in itertools.count():
            ended = [n for n, state in self._states.items() if state in ("done", "cancelled")]
            names = [name for name in self._states if name not in ended]
            for name in names + ([ended[turn % len(ended)]] if ended else []):
                await self._manifest(next(nodes), name)
            await asyncio.sleep(MANIFEST_GAP_S)
            self._read_folder()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self.manifests())
            for node in itertools.cycle(self._urls):
                self._recorder.note_date()
                group.create_task(self._status(node))
                group.create_task(self._member(node))
                await asyncio.sleep(STATUS_GAP_S)


async def run(recorder: Recorder, cluster: Path) -> None:
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        await Poller(recorder, session, cluster).run()
