"""The HTTP API: routes, roles and bodies. docs/reference/http.md describes it."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterator
from contextlib import AsyncExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any, NoReturn, Protocol, TypeVar

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.abc import AbstractStreamWriter

from carousel.common.waits import first
from carousel.config import Role, Site
from carousel.consensus.interface import BACKUP_PATH, Log
from carousel.coordinator import (
    access,
    audit,
    bounds,
    calls,
    changes,
    counting,
    detours,
    downloads,
    holdings,
    inquiries,
    inventory,
    login,
    members,
    notifier,
    sent,
    tables,
    task_logs,
    trials,
    upgrade,
)
from carousel.coordinator.callers import Caller
from carousel.coordinator.context import LeaderContext
from carousel.coordinator.watch import Watch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.cold_store import ColdStoreDamaged
from carousel.core.people import groups
from carousel.errors import BadInput, CarouselError, TooLarge, Unavailable
from carousel.net import http, hub, search, wire
from carousel.net.forward import forward
from carousel.net.relay import Relay
from carousel.net.security import Access, Identity
from carousel.protocol import attachments, levels
from carousel.protocol.api import (
    DeliveriesQuery,
    InventoryQuery,
    InventoryRequest,
    ManifestPart,
    Submission,
    Upload,
)
from carousel.protocol.commands import AnyCommand, FinishUpgrade, SetHook
from carousel.protocol.delivery import ManifestPage
from carousel.protocol.members import MEMBERS_PATH
from carousel.protocol.operation import (
    CAPACITY_PATH,
    REPORTS_PATH,
    UPGRADE_PATH,
    Capacity,
    NodeReport,
)
from carousel.protocol.people import SESSION_PATH
from carousel.protocol.status import CampaignQuery, CoordinatorStatus
from carousel.web import metrics, page

T = TypeVar("T")

OPERATORS: tuple[Role, ...] = ("operator",)
WORKERS: tuple[Role, ...] = ("worker",)
NODES: tuple[Role, ...] = ("node",)
SUBMITTERS: tuple[Access, ...] = ("operator", "owner")
PLANNERS: tuple[Access, ...] = (*SUBMITTERS, "reader")
READERS: tuple[Access, ...] = (*PLANNERS, "viewer")
OPERATOR_REQUESTS_PER_S = 1_000
LEADER_POLL_S = 0.1
PARQUET = {"Content-Type": "application/vnd.apache.parquet"}

_encode = msgspec.json.Encoder(enc_hook=lambda number: number.item()).encode  # NumPy's scalars

Handler = Callable[[LeaderContext, web.Request], Coroutine[Any, Any, Any]]


class Host(Protocol):
    site: Site
    log: Log
    watch: Watch
    relay: Relay
    session: aiohttp.ClientSession
    leading: LeaderContext | None  # while it leads

    def member(self) -> CoordinatorStatus: ...

    def person(self, request: web.Request, token: str) -> Identity: ...

    async def wait_to_lead(self) -> None: ...


def roles_for(request: web.Request) -> Collection[Access]:
    path = request.path
    if request.method == "OPTIONS" and page.reads(request):
        return http.PUBLIC
    if path.startswith(f"{wire.THROUGH}/v1/"):
        path = path.removeprefix(wire.THROUGH)
    if path == wire.PATH:
        return (*hub.LINK_ROLES, *SUBMITTERS)
    if path.startswith(f"{attachments.PATH}/"):
        return WORKERS
    if path == CAPACITY_PATH:
        return READERS + WORKERS
    if path == REPORTS_PATH and request.method == "POST":
        return NODES
    if path == BACKUP_PATH:
        return OPERATORS
    if request.method == "POST" and path == "/v1/inventory":  # a node may only scan
        return OPERATORS + NODES
    if request.method == "POST" and path == "/v1/uploads":
        return PLANNERS + NODES
    if path == "/v1/plan" or path.startswith("/v1/uploads"):
        return PLANNERS
    if request.method == "POST" and path in ("/v1/campaigns", "/v1/commands", attachments.PATH):
        return SUBMITTERS
    if path.startswith("/v1/consensus/"):
        return NODES
    if path in ("/v1/member", "/v1/member/history", "/v1/history"):
        return READERS + NODES
    if request.method not in ("GET", "HEAD"):
        return OPERATORS
    return READERS if path.startswith(("/v1/", "/metrics")) else http.PUBLIC


class Api:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._changes = http.RateLimit("operators' changes", OPERATOR_REQUESTS_PER_S)

    def routes(self) -> list[web.RouteDef]:
        reads: dict[str, Handler] = {
            "/v1/status": self._status,
            "/v1/campaigns": self._campaigns,
            "/v1/names": self._names,
            "/v1/history": self._history,
            "/v1/cartridges": _confirmed(_cartridges),
            "/v1/inventory": _droppable(_confirmed(_holdings)),
            "/v1/story": _droppable(_confirmed(_story)),
            "/v1/campaigns/{name}": _confirmed(_detail),
            "/v1/campaigns/{name}/failures": _droppable(_confirmed(_failures)),
            "/v1/campaigns/{name}/skipped": _confirmed(_skipped),
            "/v1/campaigns/{name}/manifest": _droppable(_manifest),
            "/v1/campaigns/{name}/counters": _droppable(_counters),
            "/v1/campaigns/{name}/trial": _droppable(_trial),
            "/v1/campaigns/{name}/deliveries": _deliveries,
            "/v1/campaigns/{name}/outdated": _outdated,
            "/v1/campaigns/{name}/log": _droppable(_confirmed(_log)),
            "/v1/people": _confirmed(_people),
            "/v1/groups": _confirmed(_groups),
            "/v1/usage": _confirmed(_usage),
            "/v1/decisions": _confirmed(_decisions),
            "/v1/hooks": _confirmed(_hooks),
            SESSION_PATH: _confirmed(login.session),
            CAPACITY_PATH: _confirmed(_capacity),
            REPORTS_PATH: self._reports,
            UPGRADE_PATH: self._upgrade,
            "/v1/uploads/{id}": _download,
        }
        writes: dict[str, Handler] = {
            "/v1/uploads": _upload,
            attachments.PATH: sent.receive,
            "/v1/inventory": _inventory,
            MEMBERS_PATH: _members,
            "/v1/campaigns": _submit,
            "/v1/plan": _droppable(_confirmed(_plan)),
            "/v1/commands": partial(_command, self._host.watch),
            "/v1/audit": _droppable(_audit),
        }
        return [
            web.get(wire.PATH, self._link),
            web.route("*", wire.THROUGH + "/v1/{rest:.*}", self._through),
            web.get(attachments.PATH + "/{sha256}", sent.Counter(self._host.log.blobs).handle),
            web.get("/v1/member", self._member),
            web.get("/v1/member/history", self._own_history),
            web.post(REPORTS_PATH, self._note_report),
            web.get("/metrics", self._metrics),
            *(web.get(path, self._on_leader(handler)) for path, handler in reads.items()),
            *(web.post(path, self._on_leader(handler)) for path, handler in writes.items()),
        ]

    def _on_leader(
        self, handler: Handler
    ) -> Callable[[web.Request], Awaitable[web.StreamResponse]]:
        async def handle(request: web.Request) -> web.StreamResponse:
            leading = self._host.leading
            if leading is None:
                return await Caller(request).awaits(self._elsewhere(request))
            if (me := self._host.member()).detail:  # every answer would wait for a commit
                raise Unavailable(f"{me.name} waits for {me.detail}")
            if wire.THROUGH_HEADER in request.headers:
                self._host.watch.client_detoured_at = time.monotonic()
            if request.method == "POST":
                self._changes.take()
            try:
                answer = await handler(leading, request)
            except OSError as error:  # a full or failing disk, which soon costs it the lead too
                cause = error.strerror or error
                raise Unavailable(f"{me.name} cannot use its data folder: {cause}") from error
            except ColdStoreDamaged as error:
                leading.leader.give_up(error)
                raise Unavailable(f"{me.name} has to read its log again: {error}") from error
            except CarouselError as refusal:
                if not isinstance(refusal, Unavailable):  # it is final, so it must not be stale
                    await leading.leader.confirm()
                raise
            finally:
                calls.end()
            return (
                answer
                if isinstance(answer, web.StreamResponse)
                else self._with_addresses(_json(answer))
            )

        return handle

    async def _elsewhere(self, request: web.Request) -> web.StreamResponse:
        """Our own clients go to the leader. A browser cannot, so its reads are fetched for it."""
        host = self._host
        refusal = self._not_leader()
        leader = refusal.headers.get(wire.LEADER_HEADER)
        if not leader or request.method == "POST" or http.PROTOCOL_HEADER in request.headers:
            return refusal
        fetching = forward(host.session, request, leader, {})
        if page.reads(request):  # other answers may be long, and are not cut off
            return await first(fetching, self._deposed(host.log.leader()))
        return await fetching

    async def _deposed(self, leader: str | None) -> NoReturn:
        """Raise once it has ceased to lead. If it hangs, it would never say so itself."""
        while self._host.log.leader() == leader:
            await asyncio.sleep(LEADER_POLL_S)
        raise Unavailable(f"{leader} no longer leads")

    async def _through(self, request: web.Request) -> web.StreamResponse:
        host = self._host
        leader = hub.leader_header(host.site, host.log.leader()).get(wire.LEADER_HEADER)
        passing = detours.pass_on(host.session, request, host.member().name, leader, host.relay)
        return await Caller(request).awaits(passing)

    def _offer_detour(self, response: web.Response) -> web.Response:
        if (epoch := self._host.relay.hears) is not None:
            response.headers[wire.HEARS_HEADER] = str(epoch)
        return response

    def _not_leader(self) -> web.Response:
        me = self._host.member()
        why = f"{me.name} waits for {me.detail}" if me.detail else None
        return self._offer_detour(hub.not_leader(self._host.site, self._host.log.leader(), why))

    async def _link(self, request: web.Request) -> web.StreamResponse:
        if wire.WAIT in request.query:
            await self._host.wait_to_lead()
        leading, identity = self._host.leading, request[http.IDENTITY]
        if leading and identity.role in SUBMITTERS:
            named = partial(self._host.person, request, http.token_of(request))
            link = downloads.ClientLink(
                leading.catalog, named if identity.person else lambda: identity
            )
            return await leading.leader.hub.handle(request, link.screen)
        if leading:
            return await leading.leader.hub.handle(request)
        if request[http.ROLE] == "worker":
            return await self._host.relay.handle(request)
        return self._not_leader()

    async def _member(self, request: web.Request) -> web.Response:
        response = _json(me := self._host.member())
        response.headers.update(hub.leader_header(self._host.site, self._host.log.leader()))
        if me.role == "leader":
            self._with_addresses(response)
        return self._offer_detour(response)

    def _with_addresses(self, response: web.Response) -> web.Response:
        """Add where the coordinators are now, so that a client follows their moves."""
        addresses = msgspec.json.encode(search.addresses(self._host.site))
        response.headers[wire.ADDRESSES_HEADER] = addresses.decode()
        return response

    async def _own_history(self, request: web.Request) -> web.Response:
        return _json(self._host.watch.history)

    async def _note_report(self, request: web.Request) -> web.Response:
        self._host.watch.reports.note(await _body(request, NodeReport))
        return web.Response(status=204)

    async def _reports(self, leading: LeaderContext, request: web.Request) -> object:
        return self._host.watch.reports.fresh()

    async def _upgrade(self, leading: LeaderContext, request: web.Request) -> object:
        return upgrade.status(leading, self._host.watch.reports.fresh())

    async def _metrics(self, request: web.Request) -> web.Response:
        host = self._host
        me = host.member()
        status = (
            await host.watch.status(host.leading.leader) if host.leading and not me.detail else None
        )
        body = metrics.render(status, me)
        return web.Response(body=body, headers={"Content-Type": metrics.CONTENT_TYPE})

    async def _status(self, leading: LeaderContext, request: web.Request) -> object:
        status = await self._host.watch.status(leading.leader, _campaign_query(request))
        await leading.leader.confirm()  # a commit is not reported before it is durable
        return status

    async def _campaigns(self, leading: LeaderContext, request: web.Request) -> object:
        rows = await self._host.watch.campaigns(leading.leader, _campaign_query(request))
        await leading.leader.confirm()
        return rows

    async def _names(self, leading: LeaderContext, request: web.Request) -> object:
        names = await self._host.watch.names(leading.leader, _campaign_query(request))
        await leading.leader.confirm()
        return names

    async def _history(self, leading: LeaderContext, request: web.Request) -> object:
        return self._host.watch.history


def _droppable(handler: Handler) -> Handler:
    """For bulk work that changes nothing."""
    return lambda leading, request: Caller(request).awaits(handler(leading, request))


def _confirmed(handler: Handler) -> Handler:
    """For a read of the catalog, which may be ahead of the log, or that of a deposed leader."""

    async def handle(leading: LeaderContext, request: web.Request) -> object:
        answer = await handler(leading, request)
        await leading.leader.confirm()
        return answer

    return handle


class _SentOnce(web.FileResponse):
    def __init__(self, path: Path) -> None:
        super().__init__(path, headers=PARQUET)
        self._spent = path

    async def prepare(self, request: web.BaseRequest) -> AbstractStreamWriter | None:
        try:
            return await super().prepare(request)
        finally:
            self._spent.unlink(missing_ok=True)


def _json(answer: object) -> web.Response:
    return web.Response(body=_encode(answer), content_type="application/json")


async def _body(request: web.Request, kind: Any) -> Any:
    if (request.content_length or 0) > http.MAX_BODY_BYTES:
        raise TooLarge(f"a request may have {http.MAX_BODY_BYTES >> 20} MiB of JSON at most")
    body = await request.read()
    try:
        bounds.check_body(body, names_tasks=kind is AnyCommand)
        return msgspec.json.decode(body, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise BadInput(f"the request's body is wrong: {error}") from None


def _query(request: web.Request, kind: type[T], lists: Collection[str]) -> T:
    keys = {k: request.query.getall(k) if k in lists else request.query[k] for k in request.query}
    try:
        return msgspec.convert(keys, kind, strict=False)
    except msgspec.ValidationError as error:
        raise BadInput(f"the query is wrong: {error}") from None


def _campaign_query(request: web.Request) -> CampaignQuery:
    return _query(request, CampaignQuery, ["names"])


def _campaign(leading: LeaderContext, request: web.Request) -> Campaign:
    return leading.catalog.campaign(request.match_info["name"])


def _parquet(path: Path) -> web.FileResponse:
    return web.FileResponse(path, headers=PARQUET)


async def _cartridges(leading: LeaderContext, request: web.Request) -> object:
    return leading.engine.scheduler.cartridge_map()


async def _story(leading: LeaderContext, request: web.Request) -> object:
    match dict(request.query):
        case {"file": file, **rest} if not rest:
            return await inquiries.file_story(leading, file)
        case {"campaign": campaign, "task": task, **rest} if not rest:
            return await inquiries.task_story(leading, leading.catalog.campaign(campaign), task)
    raise BadInput("ask for the story of a `file`, or of a `campaign` and a `task`")


async def _detail(leading: LeaderContext, request: web.Request) -> object:
    detail = inquiries.detail(leading, _campaign(leading, request))
    return access.shown(request, leading.catalog, detail)


async def _failures(leading: LeaderContext, request: web.Request) -> object:
    return await inquiries.failures(leading, _campaign(leading, request))


async def _skipped(leading: LeaderContext, request: web.Request) -> object:
    return _parquet(await inquiries.skipped(leading, _campaign(leading, request)))


async def _manifest(leading: LeaderContext, request: web.Request) -> object:
    path, with_inputs = leading.uploads.fresh(), request.query.get("inputs") != "0"
    try:
        part = msgspec.convert(request.query.get("part", "all"), ManifestPart)
    except msgspec.ValidationError:
        raise BadInput(
            "`part` is all, committed, left, superseded, unreplaced or remainder"
        ) from None
    try:
        await inquiries.write_manifest(
            leading,
            _campaign(leading, request),
            part,
            with_inputs,
            path,
            request.query.get("datasets") == "1",
        )
    except BaseException:
        path.unlink(missing_ok=True)
        raise
    return _SentOnce(path)


async def _counters(leading: LeaderContext, request: web.Request) -> object:
    return await counting.sums(leading, _campaign(leading, request))


async def _trial(leading: LeaderContext, request: web.Request) -> object:
    return await trials.report(leading, _campaign(leading, request))


async def _deliveries(leading: LeaderContext, request: web.Request) -> object:
    root = _campaign(leading, request).root
    since, pages = _query(request, DeliveriesQuery, ()).since, list[ManifestPage]()

    def read(now: float, number: int) -> None:
        leading.engine.at(now).outputs.deliveries.read(number, root, since, pages.append)

    await leading.leader.ask(read)
    return pages[0]


async def _holdings(leading: LeaderContext, request: web.Request) -> object:
    query = _query(request, InventoryQuery, ("datasets", "files", "cartridges"))
    if query.uncovered and query.campaign is None:
        raise BadInput("name the campaign that has not covered them")
    await holdings.write(leading, query, path := leading.uploads.fresh())
    return _SentOnce(path)


async def _outdated(leading: LeaderContext, request: web.Request) -> object:
    await inventory.write_outdated(
        leading, _campaign(leading, request), path := leading.uploads.fresh()
    )
    return _SentOnce(path)


async def _log(leading: LeaderContext, request: web.Request) -> object:
    if "task" not in request.query:
        raise BadInput("say which `task`")
    return await task_logs.latest(leading, _campaign(leading, request), request.query["task"])


async def _people(leading: LeaderContext, request: web.Request) -> object:
    return leading.engine.tokens.people()


async def _groups(leading: LeaderContext, request: web.Request) -> object:
    return groups.listed(leading.catalog)


async def _usage(leading: LeaderContext, request: web.Request) -> object:
    return leading.engine.scheduler.usage()


async def _decisions(leading: LeaderContext, request: web.Request) -> object:
    return access.decisions(leading.catalog, request.query.get("campaign"))


async def _capacity(leading: LeaderContext, request: web.Request) -> object:
    settings = leading.engine.context.settings
    return Capacity(cap_bytes=settings.cap_bytes, pools=list(settings.pools))


async def _hooks(leading: LeaderContext, request: web.Request) -> object:
    return notifier.statuses(leading.leader)


async def _download(leading: LeaderContext, request: web.Request) -> object:
    return _parquet(leading.uploads.path(request.match_info["id"]))


async def _upload(leading: LeaderContext, request: web.Request) -> object:
    path = await leading.uploads.receive(request)
    try:
        await leading.offload.run(0, tables.upload_rows, path)
    except CarouselError:
        path.unlink(missing_ok=True)
        raise
    return Upload(id=path.name)


async def _inventory(leading: LeaderContext, request: web.Request) -> object:
    change = await _body(request, InventoryRequest)
    access.check_inventory(request, change)
    signature = access.signature(request, f"inventory {change.verb}", "inventory")
    await calls.begin(leading, request, signature)
    return await inventory.change(leading, change, Caller(request))


async def _members(leading: LeaderContext, request: web.Request) -> object:
    upload = await _body(request, Upload)
    await calls.begin(leading, request, access.signature(request, "inventory index", "inventory"))
    return await members.add(leading, leading.uploads.path(upload.id))


async def _submit(leading: LeaderContext, request: web.Request) -> object:
    body = await _body(request, Submission | list[Submission])
    levels.require_usable(body, leading.catalog.site.level)
    given = body if isinstance(body, list) else [body]
    given = [bounds.as_first_given(each, leading.catalog) for each in given]
    bounds.check_submissions(given, leading.catalog)
    if given[0].sample:
        spec = access.within_priority(request, leading.catalog, given[0].spec)
        given = [msgspec.structs.replace(given[0], spec=spec)]

    def check() -> None:
        for each in given:
            access.check_submission(request, leading.catalog, leading.site, each.spec)

    name = given[0].spec.name
    calls.sign(leading, request, access.signature(request, f"submit {name}", name, name), check)
    async with AsyncExitStack() as stack:
        for each in given:
            await stack.enter_async_context(sent.secured(leading.blobs, each.spec))
        uploaded = [stack.enter_context(_uploaded(leading, each)) for each in given]
        answers = await changes.submit(leading, uploaded, Caller(request))
    return answers if isinstance(body, list) else answers[0]


async def _plan(leading: LeaderContext, request: web.Request) -> object:
    bounds.check_submission(submission := await _body(request, Submission), leading.catalog)
    access.check_group(request, leading.catalog, leading.site, submission.spec)
    async with leading.plan_turns:
        with _uploaded(leading, submission) as submission:
            return await changes.plan(leading, submission, request[http.IDENTITY].person)


@contextmanager
def _uploaded(leading: LeaderContext, submission: Submission) -> Iterator[Submission]:
    """Turn a table that came inside the submission into its upload."""
    if not submission.table:
        yield submission
    elif submission.upload:
        raise BadInput("a submission has either an `upload` or a `table`")
    else:
        with leading.uploads.lent(submission.table) as path:
            yield msgspec.structs.replace(submission, upload=path.name, table=b"")


async def _command(watch: Watch, leading: LeaderContext, request: web.Request) -> object:
    bounds.check_command(command := await _body(request, AnyCommand))
    levels.require_usable(command, leading.catalog.site.level)
    if isinstance(command, FinishUpgrade):
        upgrade.require_all_upgraded(await watch.ask_others())
    check = partial(access.check_command, request, leading.catalog, leading.site, command)
    await calls.begin(leading, request, access.command_signature(request, command), check)
    if isinstance(command, SetHook):
        notifier.check(command)
    if outcome := await calls.answer_repeat(leading, command):
        outcome = await changes.finish_repeat(leading, command, outcome)
    else:
        async with sent.secured(leading.blobs, getattr(command, "settings", None)):
            outcome = await changes.command(leading, command, Caller(request))
    return changes.with_advice(leading, command, calls.of_all_copies(leading, outcome))


async def _audit(leading: LeaderContext, request: web.Request) -> object:
    return await audit.audit(leading)
