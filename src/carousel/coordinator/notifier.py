"""Gives hooks their notices: a POST to a webhook, or a run of a command."""

import asyncio
import contextlib
import logging
import os
import re
import shlex
import shutil
import signal
import sys
import tempfile
import time
from functools import partial
from typing import NoReturn
from urllib.parse import urlsplit

import aiohttp
import msgspec
from msgspec.structs import replace

from carousel.common import files
from carousel.common.backoff import Backoff
from carousel.config import Site
from carousel.consensus import die_with_parent
from carousel.coordinator import webhooks
from carousel.coordinator.leader import Leader
from carousel.coordinator.watch import Watch
from carousel.errors import BadInput, Unavailable
from carousel.net import proxy
from carousel.protocol.alarm_guides import GUIDES
from carousel.protocol.alarms import Alarm
from carousel.protocol.commands import SetHook
from carousel.protocol.people import HookStatus, Notice

log = logging.getLogger(__name__)

REVIEW_EVERY_S = 1
TIME_LIMIT_S = 60  # for a hook to take one notice
FRESH_S = 1  # for so long after a leader was confirmed, no successor has sent a notice
PAUSES = Backoff(1, 300)
ERROR_TAIL_BYTES = 300
TEXT_CHARACTERS = 30_000  # of up to 4 bytes. Linux runs no program with a variable of 128 KiB


class _Refused(Exception):
    """The hook has not taken the notice."""


def check(spec: SetHook) -> None:
    if spec.proxy is not None:
        proxy.check(spec.proxy)
        if spec.url is None:
            raise BadInput("only a webhook takes a proxy")
    if spec.url is not None:
        try:
            parts = urlsplit(spec.url)
            good = parts.scheme in ("http", "https") and parts.hostname and parts.port != 0
        except ValueError:
            good = False
        if not good or not spec.url.isprintable() or " " in spec.url:
            raise BadInput("a webhook's URL begins with http:// or https://, and names a host")
    if any("\0" in word for word in spec.program or ()):
        raise BadInput("a hook's command has a NUL in it")


def statuses(leader: Leader) -> list[HookStatus]:
    context = leader.engine.context
    return [
        HookStatus(
            name=name,
            target=_target(hook.spec),
            campaign=hook.spec.campaign,
            on=hook.spec.on,
            waiting=len(hook.queue),
            trouble=alarm.message if (alarm := context.alarms.get(("hook_failing", name))) else "",
        )
        for name, hook in sorted(leader.engine.notices.hooks.items())
    ]


def _target(spec: SetHook) -> str:
    return spec.program[0] if spec.program else str(urlsplit(spec.url or "").hostname)


class Notifier:
    """For one term. Each hook gets its notices in order, and one that hangs holds up no other."""

    def __init__(self, site: Site, leader: Leader, watch: Watch) -> None:
        self._site, self._leader, self._watch, self._cwd = site, leader, watch, site.folder
        self._notices = leader.engine.notices
        self._senders: dict[str, tuple[SetHook, asyncio.Task[None]]] = {}
        # The last leader may have sent these, and not lived to record it.
        self._tried = {hook.queue[0].id for hook in self._notices.hooks.values() if hook.queue}
        # A restore brings back those that were sent after the backup.
        floor = leader.engine.context.catalog.site.restored_floor
        waiting = (notice.id for hook in self._notices.hooks.values() for notice in hook.queue)
        self._tried.update(each for each in waiting if int(each) < floor)

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as group:
            while True:
                await asyncio.sleep(REVIEW_EVERY_S)
                if self._notices.hooks:
                    await self._review()
                self._keep_senders(group)
        raise Unavailable("the notifier has stopped")

    async def _review(self) -> None:
        with self._leader.alone("the search for hooks' news"):
            status = await self._watch.status_for_hooks(self._leader)
            unlisted = self._leader.survey.unlisted.values()
            self._leader.feed(lambda _: self._notices.review(status, unlisted))

    def _keep_senders(self, group: asyncio.TaskGroup) -> None:
        hooks = self._notices.hooks
        for name, (spec, task) in list(self._senders.items()):
            if task.done() or name not in hooks or hooks[name].spec != spec:
                task.cancel()
                del self._senders[name]
                self._leader.engine.context.clear_alarm("hook_failing", name)
        for name, hook in hooks.items():
            if hook.queue and name not in self._senders:
                self._senders[name] = hook.spec, group.create_task(self._send(hook.spec))

    async def _send(self, spec: SetHook) -> None:
        leader, name, pause_s = self._leader, spec.name, 0.0
        while (hook := self._notices.hooks.get(name)) and hook.spec == spec and hook.queue:
            if (notice := hook.queue[0]).id in self._tried:
                notice = replace(notice, maybe_repeat=True)
            last_check = partial(self._confirm_again, time.monotonic())
            try:
                await leader.confirm()  # the notice is durable, and no other leader has sent it
                self._tried.add(notice.id)
                await self._give(spec, self._addressed(notice), hook.maker == "owner", last_check)
            except Unavailable:
                return
            except _Refused as refusal:
                message = f"the hook {name} takes no notices, and is being tried again: {refusal}"
                way_out = (f"carousel notify remove {shlex.quote(name)}",)
                leader.engine.context.raise_alarm(Alarm("hook_failing", name, message, way_out))
                await asyncio.sleep(pause_s := PAUSES.following(pause_s))
            else:
                leader.feed(lambda _, taken: self._notices.sent(name, taken), notice)
                leader.engine.context.clear_alarm("hook_failing", name)
                self._tried.discard(notice.id)
                pause_s = 0

    def _addressed(self, notice: Notice) -> Notice:
        """Return the notice with the cluster's name, its alarm's host, and the alarm's guide."""
        cluster, text, guide = self._site.cluster.label, notice.text, None
        notes = [f"cluster {cluster}"]
        if alarm := notice.alarm and self._watch.reports.located(notice.alarm):
            guide = GUIDES.get(alarm.kind)
            notes += [f"host {alarm.host}"] if alarm.host else []
            if notice.event == "alarm_raised":
                text = f"ALARM: {alarm.text}"
                notes.append(alarm.urgency)
        text += f" [{'; '.join(notes)}]"
        return replace(notice, cluster=cluster, alarm=alarm, help=guide, text=text)

    async def _confirm_again(self, asked_at: float) -> None:
        """Raise Unavailable if this leader was replaced while it stood still since `asked_at`.

        Its first try would else follow its successor's repeat. A slow log gets ever more patience.
        """
        patience_s = FRESH_S
        while time.monotonic() > asked_at + patience_s:
            asked_at, patience_s = time.monotonic(), 2 * patience_s
            await self._leader.confirm()

    async def _give(
        self, spec: SetHook, notice: Notice, by_owner: bool, last_check: webhooks.Check
    ) -> None:
        try:
            if spec.program:
                await self._run(spec, notice, last_check)
            else:
                await _post(spec, notice, by_owner, last_check)
        except (_Refused, Unavailable):
            raise
        except Exception as error:  # its words might quote the hook
            raise _Refused(f"the leader failed with {type(error).__name__}") from None

    async def _run(self, spec: SetHook, notice: Notice, last_check: webhooks.Check) -> None:
        """Run the hook's command, which has the whole notice from its start.

        It ends with this coordinator, since the next leader will run it again.
        """
        name, *words = spec.program or [""]
        text = notice.text[:TEXT_CHARACTERS].replace("\0", "")
        told = {"ID": notice.id, "EVENT": notice.event, "TEXT": text}
        try:
            program = shutil.which(self._cwd / name if "/" in name else name)
            if program is None:
                raise _Refused(f"the leader has no program {name}")
            with tempfile.TemporaryFile() as errors, open(files.in_memory("notice"), "wb") as given:
                given.write(msgspec.json.encode(notice) + b"\n")
                given.seek(0)
                await last_check()
                process = await asyncio.create_subprocess_exec(
                    *[sys.executable, "-I", "-S", die_with_parent.__file__, str(os.getpid())],
                    *[program, *words],
                    stdin=given,
                    stdout=asyncio.subprocess.DEVNULL,
                    stderr=errors,
                    cwd=self._cwd,
                    env=os.environ | {f"CAROUSEL_NOTICE_{key}": x for key, x in told.items()},
                    start_new_session=True,
                )
                status = await _wait_for(process)
                errors.seek(max(0, errors.seek(0, os.SEEK_END) - ERROR_TAIL_BYTES))
                said = " ".join(errors.read().decode(errors="replace").split())
        except TimeoutError:
            raise _Refused(f"{name} did not end in {TIME_LIMIT_S} s") from None
        except (OSError, UnicodeError) as error:
            raise _Refused(f"{name} cannot be run: {error}") from None
        if status:
            if said:  # every viewer reads the alarm, and programs print their addresses
                log.warning("a hook failed", extra={"hook": spec.name, "said": _blank(said, words)})
            where = ", and the leader's log has what it said" * bool(said)
            raise _Refused(f"{name} ended with status {status}{where}")


def _blank(said: str, words: list[str]) -> str:
    """Without anything that it has from the hook's own words, which may be secret."""
    own = " ".join(words)
    return re.sub(r"\w{4,}", lambda found: "***" if found[0] in own else found[0], said)


async def _wait_for(process: asyncio.subprocess.Process) -> int:
    try:
        async with asyncio.timeout(TIME_LIMIT_S):
            return await process.wait()
    finally:
        if process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


async def _post(spec: SetHook, notice: Notice, by_owner: bool, last_check: webhooks.Check) -> None:
    """No error quotes the URL, whose path is often a secret."""
    headers, host = (
        {"Content-Type": "application/json", "Idempotency-Key": notice.id},
        _target(spec),
    )
    body = msgspec.json.encode(notice)
    try:
        async with (
            webhooks.session(TIME_LIMIT_S, by_owner, last_check) as session,
            session.post(
                spec.url or "", data=body, headers=headers, allow_redirects=False, proxy=spec.proxy
            ) as reply,
        ):
            if not 200 <= reply.status < 300:
                raise _Refused(f"{host} answers {reply.status}")
    except aiohttp.ClientProxyConnectionError as error:
        raise _Refused(f"the proxy for {host} cannot be reached: {error.os_error}") from None
    except aiohttp.ClientHttpProxyError as error:
        raise _Refused(f"the proxy for {host} answers {error.status}") from None
    except aiohttp.ClientConnectorError as error:
        raise _Refused(f"{host} cannot be reached: {error.os_error}") from None
    except (aiohttp.ClientError, TimeoutError, ValueError) as error:
        raise _Refused(f"no answer from {host}: {type(error).__name__}") from None
