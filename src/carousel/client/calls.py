"""The calls of the client. Arrow is imported only by those that need it, since that is slow."""

import asyncio
import logging
from collections.abc import (
    Callable,
    Coroutine,
    Iterable,
    Sequence,
)
from contextlib import nullcontext, suppress
from functools import partial
from operator import itemgetter
from pathlib import Path
from typing import TYPE_CHECKING, Any, NoReturn, Self, TypeVar
from urllib.parse import quote, urlencode

import msgspec

from carousel.client import answers, listing, sending, tokens
from carousel.client.forks import uses_polars
from carousel.client.reach import Reach
from carousel.client.requests import Requests
from carousel.client.transport import Transport
from carousel.client.waiting import Wait
from carousel.common import files, waits
from carousel.config import Site
from carousel.errors import (
    BadInput,
    CarouselError,
    Conflict,
    Forbidden,
    NoRoom,
    NotFound,
    TooLarge,
    Unavailable,
)
from carousel.net import security
from carousel.protocol import api, destination
from carousel.protocol.commands import (
    Amend,
    AnyCommand,
    CampaignSpec,
    DeleteOutputs,
    IssueToken,
    Outcome,
    PersonRole,
)
from carousel.protocol.delivery import ManifestPage
from carousel.protocol.members import MEMBERS_PATH
from carousel.protocol.operation import (
    CAPACITY_PATH,
    REPORTS_PATH,
    UPGRADE_PATH,
    Capacity,
    NodeReport,
    Upgrade,
)
from carousel.protocol.paths import DEFAULT_PATH
from carousel.protocol.people import (
    SESSION_PATH,
    Decision,
    Group,
    HookStatus,
    Person,
    Session,
    TaskLog,
    Usage,
)
from carousel.protocol.status import (
    MAX_PAGE_CAMPAIGNS,
    CampaignQuery,
    CampaignStatus,
    CartridgeMap,
    Sample,
    Status,
)
from carousel.protocol.tape import MAIN

if TYPE_CHECKING:
    import pyarrow as pa

    from carousel.client.submission import Draft, Source

log = logging.getLogger(__name__)

T = TypeVar("T")

PATIENCE_S = 30
BREAKER_PATIENCE_S = 30  # a probe may yet show that the cause has passed
SLOW_ANSWER_S = 3
NO_CAMPAIGNS = CampaignQuery(limit=0)
NAMES_PER_REQUEST = 100  # so that its URL stays short


class AsyncClient(Requests):
    """Create it inside the event loop. Errors are the classes of `carousel.errors`.

    It uses the folder's named token, or else the operator's, or else the viewer's. A node's
    token serves only to scan.
    """

    CREDENTIALS: tuple[security.Credential, ...] = ("personal", "operator", "viewer", "node")

    def __init__(self, site: Site | Path | str, patience_s: float = PATIENCE_S) -> None:
        self.site = site if isinstance(site, Site) else Site(Path(site))
        held = [it for it in self.CREDENTIALS if security.token_path(self.site, it).exists()]
        self.role: security.Credential = held[0] if held else "viewer"
        self._transport = Transport(self.site, self.role, patience_s)
        self._reach = Reach(self._transport.answers)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._transport.close()

    def begin_anew(self) -> None:
        """Forget that the cluster has answered, so that a call fails at once if it is down."""
        self._transport.has_answered = False
        self._reach = Reach(self._transport.answers)

    async def status(self, query: CampaignQuery | None = None) -> Status:
        """Return the site's figures with one page of campaigns, or without a query with all."""
        asking = self._get(f"/v1/status?{_encoded(query or CampaignQuery())}", Status)
        status = await self._reach.added_to(asking, self._transport.others())
        if query is None and len(status.campaigns) < status.campaigns_matching:
            status.campaigns = await self.campaigns()
        return status

    async def campaigns(self, query: CampaignQuery | None = None) -> list[CampaignStatus]:
        """Return all the campaigns that match, from every page. The query's `limit` is ignored."""
        query = query or CampaignQuery()
        names, rows = query.names, dict[str, CampaignStatus]()
        if not names:
            sort = "oldest" if query.sort == "urgent" else query.sort
            query = msgspec.structs.replace(query, sort=sort, limit=MAX_PAGE_CAMPAIGNS)
            if len(page := await self._rows(query)) < query.limit:
                return page
            # Further pages would miss a campaign that has changed its place in the meantime.
            names = await self._get(f"/v1/names?{_encoded(query)}", list[str])
            rows = {row.name: row for row in page}
        lacking = [name for name in names if name not in rows]
        for first in range(0, len(lacking), NAMES_PER_REQUEST):
            some = CampaignQuery(names=lacking[first : first + NAMES_PER_REQUEST])
            rows |= {row.name: row for row in await self._rows(some)}
        return [rows[name] for name in names]

    async def _rows(self, query: CampaignQuery) -> list[CampaignStatus]:
        return await self._get(f"/v1/campaigns?{_encoded(query)}", list[CampaignStatus])

    async def page_url(self) -> str:
        """Of the live page. It holds the viewer's token after a #, which browsers never send.

        A named token can do more than read, so it is left out, and the page asks for it.
        """
        members = (await self.status(NO_CAMPAIGNS)).coordinators
        leader = self.site.coordinator(next(m.name for m in members if m.role == "leader"))
        url = f"{self.site.url(leader)}/"
        named = self.role == "personal"
        return url if named else f"{url}#token={security.token(self.site, 'viewer')}"

    async def campaign(self, name: str) -> CampaignStatus:
        return (await self._rows(CampaignQuery(names=[name])))[0]

    async def detail(self, campaign: str) -> api.CampaignDetail:
        return await self._get(_campaign_path(campaign), api.CampaignDetail)

    async def cartridges(self) -> CartridgeMap:
        return await self._get("/v1/cartridges", CartridgeMap)

    async def history(self) -> list[Sample]:
        return await self._get("/v1/history", list[Sample])

    async def failures(self, campaign: str) -> list[api.FailureGroup]:
        return await self._get(f"{_campaign_path(campaign)}/failures", list[api.FailureGroup])

    async def task_story(self, campaign: str, task: str) -> api.Story:
        return await self._get("/v1/story", api.Story, campaign=campaign, task=task)

    async def file_story(self, file: str) -> api.Story:
        return await self._get("/v1/story", api.Story, file=file)

    async def command(self, command: AnyCommand) -> Outcome:
        """Pause, cancel, retry, limit and the rest: see `carousel.protocol.commands`."""
        if isinstance(command, Amend) and command.settings:
            if command.settings.send:
                known = (await self.detail(command.campaign)).spec.sent
                await asyncio.to_thread(sending.refuse_second_copies, command.settings, known)
            settings = await sending.uploaded(command.settings, self._send_attachment)
            command = msgspec.structs.replace(command, settings=settings)
        return await self._explained(self._post("/v1/commands", Outcome, command))

    async def delete_outputs(
        self,
        campaign: str,
        superseded: bool = False,
        dry_run: bool = False,
        through: int | None = None,
        at_most: int | None = None,
        keep_unreplaced: bool = False,
        unchecked: bool = False,
    ) -> Outcome:
        """Remove outputs from the storage nodes for good: all, or only the `superseded` ones.

        To delete no more than was fetched, make a dry run before the fetch, and pass its `through`.
        A fetch leaves out superseded outputs that have no successor: `keep_unreplaced` spares them.
        It is refused if it would take more than `at_most`, or a delivered output whose files are
        not at the destination. `unchecked` and `keep_unreplaced` skip the look for those.
        """
        ask = partial(
            DeleteOutputs,
            campaign=campaign,
            superseded=superseded,
            keep_unreplaced=keep_unreplaced,
            unchecked=unchecked,
        )
        if through is None and not dry_run:
            through = (await self.command(ask(dry_run=True))).through
        return await self.command(ask(dry_run=dry_run, through=through, at_most=at_most))

    async def task_log(self, campaign: str, task: str) -> TaskLog:
        """The end of a running or failed task's log, or the log that a committed one has kept."""
        answer = await self._get(f"{_campaign_path(campaign)}/log", api.LogAnswer, task=task)
        if answer.kept:
            from carousel.client import kept_logs

            if self.role == "viewer":
                raise Forbidden("a kept log is part of an output, which the viewer may not read")
            answer.log.text = await kept_logs.read(self.site, self.role, answer.kept)
        return answer.log

    async def issue_token(
        self, name: str, role: PersonRole, folder: Path | str, group: str | None = None
    ) -> Outcome:
        """Make a folder with a named token, for its holder to use as the cluster's folder."""
        with tokens.personal_folder(self.site, Path(folder)) as digest:
            return await self.command(IssueToken(name=name, role=role, sha256=digest, group=group))

    async def usage(self) -> Usage:
        return await self._get("/v1/usage", Usage)

    async def groups(self) -> list[Group]:
        return await self._get("/v1/groups", list[Group])

    async def capacity(self) -> Capacity:
        """The cap and the pools that are in force."""
        return await self._get(CAPACITY_PATH, Capacity)

    async def node_reports(self) -> list[NodeReport]:
        """How each coordinator, storage node and tape service that is up was started."""
        return await self._get(REPORTS_PATH, list[NodeReport])

    async def upgrade_status(self) -> Upgrade:
        return await self._get(UPGRADE_PATH, Upgrade)

    async def people(self) -> list[Person]:
        return await self._get("/v1/people", list[Person])

    async def decisions(self, campaign: str | None = None) -> list[Decision]:
        """Who changed what, and why: see `because`."""
        query = {} if campaign is None else {"campaign": campaign}
        return await self._get("/v1/decisions", list[Decision], **query)

    async def hooks(self) -> list[HookStatus]:
        return await self._get("/v1/hooks", list[HookStatus])

    async def audit(self) -> api.Audit:
        return await self._post("/v1/audit", api.Audit, {})

    async def add_inventory(
        self,
        inventory: "Path | str | pa.Table",
        paths: Path | str | None = None,
        unchanged: bool = False,
        library: str = MAIN,
        second_copies: bool = False,
    ) -> Outcome:
        """A file or a folder as `inventory add` takes, or a table of `inputs.inventory.SCHEMA`.

        An entry with no checksum may move or gain one only on the word that it is `unchanged`.
        A file's rows that name no library are in `library`, and may all be `second_copies`.
        """
        request = api.InventoryRequest(upload="", unchanged=unchanged)
        return await self._offer_inventory(inventory, paths, request, library, second_copies)

    @uses_polars
    async def scan_inventory(
        self,
        url: Path | str,
        dataset: str | None = None,
        to: Path | str | None = None,
        progress: Callable[[int], None] | None = None,
        second_copies: bool = False,
    ) -> api.Scanned:
        """List a folder of one of the cluster's libraries, from here, and add its new files.

        By default a file's folder is its dataset. With `to`, the listing is only written there.
        `progress` is told how many files have been found. `second_copies` is the word that a file
        with the name and size of another library's is a copy of it, though it has no checksum.
        """
        from carousel.client import exports, scanning
        from carousel.tape import scan

        if self.role == "viewer" and security.token_path(self.site, "node").exists():
            async with _NodeClient(self.site, self._transport.patience_s) as node:
                return await node.scan_inventory(url, dataset, to, progress, second_copies)

        async def offer(table: "pa.Table") -> api.InventoryOutcome:
            return await self._with_upload(
                table,
                "/v1/inventory",
                api.InventoryOutcome,
                lambda upload: api.InventoryRequest(
                    upload=upload, verb="scan", unchanged=second_copies
                ),
            )

        if target := Path(to) if to else None:
            exports.require_known_format(target)
        start = scan.start_of(self.site, str(url))
        return await scanning.run(self.site, start, dataset, target, offer, progress)

    async def correct_inventory(
        self,
        inventory: "Path | str | pa.Table",
        paths: Path | str | None = None,
        dry_run: bool = False,
        library: str | None = None,
        rewritten: bool = False,
    ) -> Outcome:
        """As `add_inventory`, but a file may have another content. Its tasks then start anew.

        With `rewritten`, every file has, unless its row has its entry's checksum.
        """
        request = api.InventoryRequest(upload="", verb="correct", dry_run=dry_run)
        offer = self._offer_inventory(inventory, paths, request, library, rewritten=rewritten)
        return await self._explained(offer)

    async def retire_files(self, names: Sequence[str], dry_run: bool = False) -> Outcome:
        """Take files out of the inventory, and abandon the unfinished tasks that read them."""
        import pyarrow as pa

        return await self._with_upload(
            pa.table({"file": [names] if isinstance(names, str) else list(names)}),
            "/v1/inventory",
            Outcome,
            lambda upload: api.InventoryRequest(upload=upload, verb="retire", dry_run=dry_run),
        )

    @uses_polars
    async def index_bundles(
        self, patterns: Sequence[str] = (), resume: str = ""
    ) -> answers.Indexed:
        """Read these tar and zip files once, on the workers, and index their members.

        `resume` takes up the campaign of an earlier call in place of `patterns`.
        """
        from carousel.client import bundles

        if bool(patterns) == bool(resume) or isinstance(patterns, str):
            raise BadInput("give a list of patterns of bundles, or else the campaign to resume")
        if self.role == "personal" and (await self._get(SESSION_PATH, Session)).role != "operator":
            raise Forbidden("the index is part of the inventory, so it takes an operator")
        if not resume:
            resume = await bundles.submit(self, patterns)
            log.warning("Reading the bundles. If this is cut short, --resume %s goes on", resume)
        return await bundles.finish(self, resume)

    @uses_polars
    async def add_zstash(self, database: Path | str, under: str) -> answers.Indexed:
        """Index the members of the tars in the folder `under`, from zstash's `index.db`."""
        from carousel.client import bundles

        return await bundles.add_zstash(self, Path(database), under)

    async def add_members(self, table: "pa.Table") -> Outcome:
        """Index bundles from a table with `inputs.members.SCHEMA`, which has all their members."""
        return await self._with_upload(table, MEMBERS_PATH, Outcome, lambda id: api.Upload(id=id))

    async def inventory(self, query: api.InventoryQuery | None = None) -> "pa.Table":
        """What is on tape, by default a row a dataset. `save_inventory` needs less memory."""
        return await self._table(_inventory_path(query))

    @uses_polars
    async def save_inventory(
        self, path: Path | str, query: api.InventoryQuery | None = None
    ) -> int:
        """As Parquet, CSV, or (`.txt`) the first column alone. Return the number of rows."""
        from carousel.client import exports

        exports.require_known_format(path := Path(path), exports.LIST_FORMATS)
        async with self._downloaded(_inventory_path(query)) as rows:
            return await asyncio.to_thread(exports.write_inventory, rows, path)

    async def ls(self, path: str = "/", where: bool = True) -> list[listing.Entry]:
        """List what is directly in a folder, or else the files that a name or a pattern matches."""
        return await listing.ls(self, path, where)

    async def get(
        self,
        patterns: Iterable[str],
        folder: Path | str,
        overwrite: bool = False,
        watch: Callable[[answers.Downloaded], object] = lambda _: None,
        priority: int = 0,
    ) -> answers.Downloaded:
        """Recall files, folders or patterns as one request, each to its whole path in `folder`.

        A repeat gets only what is missing. One bad file does not stop the rest: see `failed`.
        """
        from carousel.client.downloads import Download, with_retired

        names = [patterns] if isinstance(patterns, str) else list(patterns)
        found = await listing.find(self, names)
        result = await Download(self, Path(folder), overwrite).get(found.entries, watch, priority)
        return with_retired(result, found.retired, names)

    async def outdated(self, campaign: str) -> "pa.Table":
        """`task` and `file`, for each output that was made before an input's entry changed."""
        return await self._table(f"{_campaign_path(campaign)}/outdated")

    async def _require_libraries(self, names: Iterable[str]) -> None:
        """A leader would take the cartridges of a library that it lacks for the first one's."""
        status = await self.status(CampaignQuery(limit=0))
        if lacking := set(names) - {library.name for library in status.tape.libraries}:
            raise Conflict(
                f"the leader does not know the library {min(lacking)}: give every coordinator "
                "the new cluster.toml, and restart them in turn"
            )

    @uses_polars
    async def _offer_inventory(
        self,
        inventory: "Path | str | pa.Table",
        paths: Path | str | None,
        request: api.InventoryRequest,
        library: str | None = None,
        second_copies: bool = False,
        rewritten: bool = False,
    ) -> Outcome:
        from carousel.inputs.inventory import as_rewritten, locate, read
        from carousel.inputs.libraries import Shelving

        inventory, paths = _as_path(inventory), _as_path(paths)
        shelving = Shelving(self.site.cluster.libraries, library, second_copies)
        if not isinstance(inventory, Path) and (library not in (None, MAIN) or second_copies):
            raise BadInput("`library` and `second_copies` go with a file, not with a table")
        if len(shelving.known) > 1:
            await self._require_libraries(shelving.known)
        table = read(inventory, paths, shelving) if isinstance(inventory, Path) else inventory
        try:
            return await self._with_upload(
                as_rewritten(table) if rewritten else table,
                "/v1/inventory",
                Outcome,
                lambda id: msgspec.structs.replace(request, upload=id),
            )
        except Conflict as refusal:
            if isinstance(inventory, Path):
                raise locate(inventory, paths, refusal) from None
            raise

    @uses_polars
    async def submit(
        self,
        campaign: "Source",
        skip_unknown: bool = False,
        sample: int | None = None,
        unknown_to: Path | str | None = None,
    ) -> answers.Acceptance:
        """Submit a campaign file, a dict with its keys, or what `read` gives. Safe to repeat.

        Inputs that the inventory lacks are written to `unknown_to`, and raise BadInput unless they
        are to be skipped. A `sample` is a small campaign of its own, which goes ahead of the rest.
        """
        from carousel.client import submission

        draft = await self._draft(campaign, unknown_to)
        if sample is not None:
            query = CampaignQuery(search=submission.sample_prefix(draft.spec))
            taken = {row.name for row in await self.campaigns(query)}
            draft.spec = submission.as_sample(draft.spec, taken, sample)
        return (await self._submit([draft], skip_unknown, sample))[0]

    @uses_polars
    async def submit_together(
        self,
        campaigns: "Iterable[Source]",
        skip_unknown: bool = False,
        unknown_to: Sequence[Path | str] = (),
        first: int | str | None = None,
    ) -> list[answers.Acceptance]:
        """Submit all of these or none, so that they share every read. Safe to repeat.

        A step may come before its parent. `unknown_to` has a path for each campaign, or none.
        With `first`, such as 200 or "1%", only so many tasks run until an `Approve` command.
        """
        from carousel.client import submission

        paths = iter(unknown_to)
        drafts = [await self._draft(each, next(paths, None)) for each in campaigns]
        accepted = await self._submit(submission.parents_first(drafts), skip_unknown, first=first)
        by_name = {each.name: each for each in accepted}
        return [by_name[draft.spec.name] for draft in drafts]

    async def _draft(self, campaign: "Source", unknown_to: Path | str | None) -> "Draft":
        """Read a campaign. The cluster is asked about a pool that this folder does not know."""
        from carousel.client import submission

        draft = submission.draft(campaign, None, unknown_to)
        if set(draft.spec.pools) <= set(self.site.cluster.pools):
            return draft
        pools = (await self.capacity()).pools
        is_known = set(draft.spec.pools) <= set(pools)
        return draft if is_known else submission.draft(campaign, pools, unknown_to)

    async def _submit(
        self,
        drafts: "list[Draft]",
        skip_unknown: bool,
        sample: int | None = None,
        first: int | str | None = None,
    ) -> list[answers.Acceptance]:
        from carousel.client import submission

        for draft in drafts:
            if draft.refusal_if_new:
                try:  # under a known name, the cluster takes nothing but a repeat
                    await self.campaign(draft.spec.name)
                except NotFound:
                    raise draft.refusal_if_new from None
        try:
            bodies = []
            for draft in drafts:
                spec = await sending.uploaded(draft.spec, self._send_attachment)
                body = api.Submission(
                    spec=spec, skip_unknown=skip_unknown, sample=sample, first=first
                )
                bodies.append((body, draft.selection))
            submitting = self._with_selections(bodies, "/v1/campaigns", list[api.Submitted], list)
            results = list(zip(drafts, await self._explained(submitting), strict=True))
        except (BadInput, Conflict, NoRoom, TooLarge) as refusal:
            raise submission.locate(drafts, refusal) from None
        for draft, submitted in results:
            if draft.unknown_to and submitted.unknown_upload:
                listing = self._table(f"/v1/uploads/{submitted.unknown_upload}")
                submitted.outcome.message += await submission.save_unknown(
                    listing, draft.unknown_to, draft.list_path
                )
        if refused := [submitted for _, submitted in results if not submitted.accepted]:
            raise BadInput(max(refused, key=lambda each: each.unknown).outcome.message)
        return [answers.Acceptance(name=draft.spec.name, submitted=its) for draft, its in results]

    async def plan(
        self, spec: CampaignSpec, selection: "pa.Table", kind: type[T], skip_unknown: bool = False
    ) -> T:
        """What a campaign would cost, as the forecast type `kind`. Nothing is submitted."""
        body = api.Submission(spec=spec, skip_unknown=skip_unknown)
        return await self._with_selections([(body, selection)], "/v1/plan", kind, itemgetter(0))

    async def submit_upload(self, submission: api.Submission) -> api.Submitted:
        return await self._post("/v1/campaigns", api.Submitted, submission)

    async def wait(
        self,
        campaigns: Iterable[str] = (),
        timeout_s: float | None = None,
        watch: Callable[[list[CampaignStatus] | Unavailable], object] = lambda _: None,
        breaker_patience_s: float = BREAKER_PATIENCE_S,
        awaits_probes: bool = True,  # time with a promising probe does not count as failing
    ) -> list[CampaignStatus]:
        """Until each campaign has ended, with its outputs delivered, or only its owner can help.

        That includes one whose every task has been failing for `breaker_patience_s`. With no names,
        it waits for all that are unfinished now. It outlasts any outage of a cluster that is
        running, and raises TimeoutError after `timeout_s`. `watch` is told of progress and outages.
        """
        asks, never_up = (self.campaigns, self._rows), self._transport.never_up
        wait = Wait(*asks, never_up, watch, breaker_patience_s, awaits_probes)
        names = [campaigns] if isinstance(campaigns, str) else list(campaigns)
        async with asyncio.timeout(timeout_s):
            return await wait.until_settled(names)

    async def trial(
        self,
        campaign: str,
        wait: bool = True,
        watch: Callable[[list[CampaignStatus] | Unavailable], object] = lambda _: None,
    ) -> api.TrialReport:
        """Report on the trial of the campaign's production, by default once it stands still."""
        report = await self._get(f"{_campaign_path(campaign)}/trial", api.TrialReport)
        if not wait:
            return report
        waiting = Wait(
            self.campaigns, self._rows, self._transport.never_up, watch, 0, is_trial=True
        )
        await waiting.until_settled([it.name for it in report.campaigns])
        return await self.trial(campaign, wait=False)

    async def books(self, campaign: str) -> answers.Books:
        return answers.books(await self.campaign(campaign))

    async def counters(self, campaign: str) -> api.Counters:
        """Sum what its tasks have written to `$CAROUSEL_COUNTERS`, over the outputs that stand."""
        return await self._get(f"{_campaign_path(campaign)}/counters", api.Counters)

    async def manifest(
        self,
        campaign: str,
        inputs: bool = True,
        part: api.ManifestPart = "all",
        datasets: bool = False,
    ) -> "pa.Table":
        """A row for each task, or for a `part` of them. `save_manifest` needs far less memory."""
        return await self._table(_manifest_path(campaign, inputs, part) + "&datasets=1" * datasets)

    @uses_polars
    async def save_manifest(self, campaign: str, path: Path | str) -> None:
        """As Parquet or CSV, by the path's suffix."""
        from carousel.client import exports

        exports.require_known_format(path := Path(path))
        async with self._downloaded(_manifest_path(campaign, True)) as manifest:
            await asyncio.to_thread(exports.write_manifest, manifest, path)

    async def deliveries(self, campaign: str, since: str = "0") -> ManifestPage:
        """Read the next few manifests at its destination. Give the page's `cursor` to read on."""
        path = f"{_campaign_path(campaign)}/deliveries"
        return await self._get(path, ManifestPage, since=str(since))

    async def save_deliveries(self, campaign: str, path: Path | str, since: str = "0") -> str:
        """Write all their entries after this cursor as JSON lines, and give the next cursor."""
        from carousel.client import exports

        exports.require_known_format(path := Path(path), (exports.LINES,))
        with files.replacing(path) as file:
            while (page := await self.deliveries(campaign, since)).entries:
                file.write(msgspec.json.Encoder().encode_lines(page.entries))
                since = page.cursor
        return since

    @uses_polars
    async def save_remainder(self, campaign: str, path: Path | str) -> int:
        """Write the tasks that have no output as a task table, and count them. For a step, they are
        the tasks on tape whose outputs have not got through it.
        """
        from carousel.client import exports

        exports.require_known_format(path := Path(path))
        skipped = None
        head = await self.campaign(campaign)
        while head.reads:
            head = await self.campaign(head.reads)
        if head.skipped:
            skipped = await self._table(f"{_campaign_path(head.name)}/skipped")
        async with self._downloaded(_manifest_path(campaign, True, "remainder")) as manifest:
            return await asyncio.to_thread(exports.write_remainder, manifest, skipped, path)

    async def fetch(
        self,
        campaign: str,
        folder: Path | str,
        path: str = DEFAULT_PATH,
        overwrite: bool = False,
        watch: Callable[[answers.Fetched], object] = lambda _: None,
        unreplaced: bool = False,
    ) -> answers.Fetched:
        """Copy the committed outputs into a folder, each checked against the manifest's SHA-256.

        A repeat fetches only what is missing. One bad output does not stop the rest: see `failed`.
        Files of outputs that have since been superseded go with `overwrite`: see `superseded`.
        With `unreplaced`, copy instead the last superseded output of each task with no valid one.
        """
        from carousel.client.fetching import Fetch, Layout, Stale

        fetch = Fetch(layout := Layout(campaign, Path(folder), path), overwrite)
        status = await self.status(CampaignQuery(names=[campaign]))
        root = status.campaigns[0].redoes
        part = partial(_manifest_path, campaign, layout.needs_inputs)
        if unreplaced:
            async with self._downloaded(part("unreplaced")) as manifest:
                return await fetch.run(self.site, self.role, status.storage, manifest, None, watch)
        roots = partial(_manifest_path, root or campaign, layout.needs_inputs)
        async with (
            self._downloaded(part("committed")) as manifest,
            self._downloaded(roots("superseded")) as superseded,
            self._downloaded(roots("unreplaced")) as last,
            self._downloaded(roots("committed")) if root else nullcontext(manifest) as valid,
        ):
            stale = Stale(root or campaign, valid, superseded, last)
            now = await self.campaign(campaign)  # the manifest has waited for any review
            done = await fetch.run(self.site, self.role, status.storage, manifest, stale, watch)
        _count_withheld(done, now)
        return done

    async def link(
        self, campaign: str, folder: Path | str, path: str = DEFAULT_PATH
    ) -> answers.Linked:
        """Make a tree of symbolic links to the delivered files that stand, or bring one up to date.

        The destination must be a folder that this machine has at the same path.
        """
        from carousel.client import links
        from carousel.client.fetching import Layout

        layout = Layout(campaign, Path(folder), path)
        detail = await self.detail(campaign)
        if not (places := list(filter(None, map(destination.folder_of, detail.destination_urls)))):
            raise BadInput(f"{campaign} has delivered to no folder, so there is nothing to link to")
        root = (await self.campaign(campaign)).redoes
        async with (
            self._downloaded(_manifest_path(campaign, layout.needs_inputs, "committed")) as books,
            self._downloaded(_manifest_path(root, False, "committed"))
            if root
            else nullcontext() as roots,
        ):
            await asyncio.to_thread(layout.check, self.site, books)
            now = await self.campaign(campaign)
            done = await asyncio.to_thread(
                links.link, layout, books, places, detail.manifests, roots
            )
        _count_withheld(done, now)
        return done

    async def _explained(self, call: Coroutine[Any, Any, T]) -> T:
        """An answer can wait for a storage node, and an alarm then says which and for how long."""

        async def explain() -> NoReturn:
            alarms: list[str] = []
            while True:
                await asyncio.sleep(SLOW_ANSWER_S)
                with suppress(CarouselError):  # the call itself meets it too
                    if not alarms and (alarms := (await self.status(NO_CAMPAIGNS)).alarms):
                        log.warning("Still waiting. The cluster's alarms: %s", "; ".join(alarms))

        return await waits.first(call, explain())


def _as_path(value: T | str) -> T | Path:
    return Path(value) if isinstance(value, str) else value


def _campaign_path(name: str) -> str:
    return f"/v1/campaigns/{quote(name, safe='')}"


def _encoded(query: CampaignQuery) -> str:
    keys, usual = map(msgspec.structs.asdict, (query, CampaignQuery()))
    return urlencode({key: it for key, it in keys.items() if it != usual[key]}, doseq=True)


def _inventory_path(query: api.InventoryQuery | None) -> str:
    keys = msgspec.structs.asdict(query or api.InventoryQuery())
    given = {key: int(x) if x is True else x for key, x in keys.items() if x}
    return f"/v1/inventory?{urlencode(given, doseq=True)}"


def _count_withheld(result: answers.Fetched | answers.Linked, status: CampaignStatus) -> None:
    """A committed output that the manifest leaves out is a failure, or a part passes for all."""
    for flaw, outputs in (("outdated", status.outdated), ("doubtful", status.doubtful)):
        if outputs:
            result.failed += outputs
            result.withheld += outputs
            result.problems.append(f"{outputs:,} {flaw}: see `carousel why {status.name}`")


def _manifest_path(name: str, inputs: bool, part: api.ManifestPart = "all") -> str:
    return f"{_campaign_path(name)}/manifest?inputs={inputs:d}&part={part}"


class _NodeClient(AsyncClient):
    CREDENTIALS = ("node",)
