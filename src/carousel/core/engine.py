"""The core of one leader's term. Feed it what happened, then call `step` for what to do."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any, Generic, Self, TypeVar

from msgspec.structs import replace

from carousel.common.units import count
from carousel.core.campaigns.controls import Controls, Tasks
from carousel.core.campaigns.corrections import Corrections
from carousel.core.campaigns.growth import Growth
from carousel.core.campaigns.intake import Candidate, Intake
from carousel.core.campaigns.outdated import Ids, OutdatedOutputs
from carousel.core.campaigns.reach import Part
from carousel.core.campaigns.redo import Redos
from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import FileBatch, TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import MembersIndexed
from carousel.core.catalog.state import Catalog
from carousel.core.context import Context, Scheduling
from carousel.core.interface import Job, Lookup, News, Peer, Ready, Settings
from carousel.core.outputs import deletion
from carousel.core.outputs.replicas.manager import ReplicaManager
from carousel.core.outputs.review import Reviews
from carousel.core.peers.greetings import Greetings
from carousel.core.peers.presence import Kind, Presence, State
from carousel.core.peers.roster import Roster
from carousel.core.peers.tape_services import TapeServices
from carousel.core.people import groups
from carousel.core.people.log_tails import LogTails
from carousel.core.people.notices import HookCommand, Notices
from carousel.core.people.tokens import Change, TokenCommand, Tokens
from carousel.core.tasks.commits import Judge
from carousel.errors import CarouselError
from carousel.locality import prefetch
from carousel.protocol import relay, room, storage, tape, worker
from carousel.protocol.base import Message
from carousel.protocol.commands import CampaignSpec, Command, DeleteOutputs, Outcome, Redo

S = TypeVar("S", bound=Scheduling)


class Engine(Generic[S]):
    """A `request` is the caller's number for an operator's call, and gets one reply in a Ready."""

    def __init__(
        self,
        catalog: Catalog,
        settings: Settings,
        epoch: int,
        now: float,
        scheduler: Callable[[Context], S],
    ) -> None:
        self.context = context = Context(catalog, settings, epoch, now)
        self._roster = Roster(context, self._drop)
        self._tapes = TapeServices(context)
        context.observers.append(lambda record, _: self._roster.applied(record))
        self.scheduler = scheduler(context)
        self._judge = Judge(context, self.scheduler.steps_behind)
        self.outputs = ReplicaManager(context)
        self._intake = Intake(context, self.scheduler)
        self._reviews = Reviews(context)
        self.outdated = OutdatedOutputs(context)
        self.corrections = Corrections(context, self.scheduler, self._intake, self.outdated)
        self._growth = Growth(context, self.scheduler, self._intake)
        self.redos = Redos(context, self.scheduler, self._intake)
        self.controls = Controls(
            context, self.scheduler, self._intake, self.outputs.deliveries, self.redos
        )
        context.observers += [self.scheduler.applied, self.outputs.applied]
        context.observers.append(lambda record, _: self._intake.applied(record))
        self.signer, self.log_tails = self._intake.signer, LogTails(context)
        self.tokens, self.notices = Tokens(context), Notices(context, self.outputs.deliveries.owed)
        context.observers.append(lambda record, _: self.tokens.applied(record))
        context.observers.append(lambda record, _: self.outdated.applied(record))
        self._peers: dict[Peer, None] = {}  # ordered, so that a seeded run repeats
        self._dropped: set[Peer] = set()
        self._greetings = Greetings()
        self._routes: dict[type, Callable[[Peer, Any], None]] = {
            worker.Report: self._report,
            worker.WorkerHello: self._worker_hello,
            relay.Detour: self.scheduler.receive,
            storage.StorageHello: self._storage_hello,
            storage.Complaints: self._complaints,
            storage.OutOfReach: lambda peer, it: context.presences.miss(peer, it.coordinators),
            storage.Staged: self.scheduler.receive,
            storage.Removed: self.scheduler.receive,
            room.CopiesSynced: self.scheduler.receive,
            room.Intake: self.scheduler.receive,
            room.MirrorsHeld: self.scheduler.receive,
            storage.MayUnlink: lambda peer, it: context.send(peer, storage.Unlink(it.turn)),
            storage.Restarting: lambda peer, _: context.presences.await_restart(peer),
            storage.Silence: self._silence,
            storage.BarrierPassed: self._roster.barrier_passed,
            room.DiskRoom: self._roster.disk_room,
            storage.OutputSpace: self._roster.output_space,
            tape.TapeHello: self._tape_hello,
            tape.TapeReport: self._tape_report,
            tape.OnlineFiles: self.scheduler.receive,
            tape.Tally: self._tapes.tally,
        }

    def tallies(self) -> list[tape.Tally]:
        return list(self._tapes.tallies.values())

    def at(self, now: float) -> Self:
        """For questions about this moment: an idle core has not been told the time."""
        self.context.now = now
        return self

    def receive(self, now: float, peer: Peer, messages: list[Message]) -> None:
        self.context.now = now
        if peer not in self._peers:
            messages = [whole for part in messages for whole in self._greetings.add(peer, part)]
        for message in messages:
            if peer not in self._dropped:
                route = self._routes.get(type(message)) or self.outputs.receive
                route(peer, message)

    def receive_all(self, now: float, news: News) -> None:
        """Like `receive` or `gone` for each in turn, but quicker."""
        if len(news) >= prefetch.LEAST_BATCH:
            firsts = [(peer, messages[0]) for peer, messages in news if messages]
            self.scheduler.expect([(p, m) for p, m in firsts if type(m) is worker.Report])
        for peer, messages in news:
            if messages is None:
                self.gone(now, peer)
            else:
                self.receive(now, peer, messages)

    def gone(self, now: float, peer: Peer) -> None:
        self.context.now = now
        self._dropped.discard(peer)
        self._greetings.gone(peer)
        is_node = peer in self.context.node_at
        self._forget(peer)
        if is_node:
            self._review_peers([Kind.STORAGE])

    def job_done(self, now: float, job: Job | Lookup, result: Any) -> None:
        self.context.now = now
        job.then(result)

    def add_files(
        self,
        now: float,
        request: int,
        added: tuple[str, FileBatch] | None,
        moved: tuple[str, FileBatch] | None = None,
        corrected: tuple[str, FileBatch] | None = None,
        scanned: tuple[Ids, Ids] | None = None,
    ) -> None:
        """Each is a blob's name and content, made by comparing with the inventory as it is now.

        `scanned` has the known files that differ from their entries, and those that match them.
        """
        context = self.context
        counts = [len(change[1].size) if change else 0 for change in (added, moved)]

        def worded(outcome: Outcome) -> Outcome:
            files = context.catalog.files
            parts = [f"{count(counts[0], 'file')} added and {counts[1]:,} moved"]
            parts = parts * (any(counts) or not corrected) + [outcome.message] * bool(corrected)
            parts.append(f"the inventory has {len(files) - len(files.retired):,}")
            return replace(outcome, message="; ".join(parts))

        def answer(outcome: Outcome) -> None:
            context.ready.replies.append((request, worded(outcome)))

        with self._answering(now, request):
            outcome = Outcome(changed=any(counts), message="")
            if corrected:
                self.corrections.require_room(corrected[1])  # a refusal must change nothing
            for kind, change in ((r.FilesAdded, added), (r.FilesMoved, moved)):
                if change:
                    context.catalog.attach(*change)
                    context.record(kind(now, change[0]))
            if scanned and self.outdated.note_scan(*scanned):
                outcome.changed = True
            if corrected:
                outcome = self.corrections.apply(*corrected, answer)
            else:
                answer(outcome)
            self.signer.will_answer(worded(outcome))

    def submit(
        self,
        now: float,
        request: int,
        spec: CampaignSpec,
        blob: str,
        tasks: TaskBatch,
        patterns: r.Patterns | None = None,
    ) -> None:
        record = r.Declared(now, spec, blob, patterns=patterns)
        self.submit_together(now, request, [Candidate(record, tasks)])

    def submit_together(self, now: float, request: int, candidates: list[Candidate]) -> None:
        """Accept all of these, or none. Each has its outcome once the request is answered."""
        with self._answering(now, request):
            self._intake.declare_together(request, candidates)

    def try_out(self, now: float, request: int, spec: CampaignSpec, tasks: TaskBatch) -> None:
        """Refuse what `submit` would refuse now, and accept nothing."""
        with self._answering(now, request):
            self._intake.try_out(request, r.Declared(now, spec, ""), tasks)

    def extend(
        self,
        now: float,
        request: int,
        campaign: Campaign,
        blob: str,
        piece: TaskBatch,
        dataset_edition: int = 0,
    ) -> None:
        """Append tasks to an open campaign's list."""
        with self._answering(now, request):
            self._growth.extend(request, campaign, blob, piece, dataset_edition)

    def command(
        self, now: float, request: int, command: Command, tasks: Tasks | None = None
    ) -> None:
        """`tasks` are the ids of those that the command names."""
        with self._answering(now, request):
            if isinstance(command, TokenCommand):
                self._carry_out(request, self.tokens.change(command), command.dry_run)
            elif isinstance(command, groups.GroupCommand):
                change = groups.change(self.context.catalog, now, command)
                self._carry_out(request, change, command.dry_run)
            elif isinstance(command, HookCommand):
                by = self.signer.current
                change = self.notices.change(
                    command, (by.person or "") if by and by.by_owner else None
                )
                self._carry_out(request, change, command.dry_run)
            else:
                self.controls.command(request, command, tasks)

    def add_members(self, now: float, request: int, blob: str, rows: int, what: str) -> None:
        with self._answering(now, request):
            is_known = [blob] == [it.blob for it in self.context.catalog.site.member_index[-1:]]
            change: Change = what, [] if is_known else [MembersIndexed(now, blob, rows)]
            self._carry_out(request, change, dry_run=False)

    def _carry_out(self, request: int, change: Change, dry_run: bool) -> None:
        what, records = change
        for record in () if dry_run else records:
            self.context.record(record)
        preface = "nothing to change: " if not records else "dry run: " * dry_run
        outcome = Outcome(changed=bool(records), message=preface + what)
        self.signer.will_answer(outcome)
        self.context.ready.replies.append((request, outcome))

    def answer_when_settled(self, now: float, request: int, name: str, outcome: Outcome) -> None:
        with self._answering(now, request):
            campaign = self.context.catalog.campaign(name)
            self._intake.answer_when_settled(request, campaign, outcome, name)

    def answer_when_claims_bind(
        self, now: float, request: int, name: str, outcome: Outcome
    ) -> None:
        """For the repeat of a request that gave the campaign claims. It waits as the first did."""
        with self._answering(now, request):
            campaign = self.context.catalog.campaign(name)
            settle = partial(self._intake.answer_when_settled, request, campaign, outcome)
            self._intake.when_claims_bind(campaign, settle)

    def withdraw(self, now: float, request: int, redo: Redo) -> None:
        """The first step of a redo."""
        with self._answering(now, request):
            self.context.ready.replies.append((request, self.redos.withdraw(redo)))

    def redo(
        self,
        now: float,
        request: int,
        redo: Redo,
        parts: list[Part],
        blob: str,
        batch: TaskBatch,
        settle: bool = True,
    ) -> None:
        """The second. `parts` are from `redos.select`, and `batch` has their tasks in turn.
        Without `settle`, the caller has yet to wait with `answer_when_settled`.
        """
        with self._answering(now, request):
            self.redos.declare(request, redo, parts, blob, batch, settle)

    def redo_in_place(self, now: float, request: int, redo: Redo, parts: list[Part]) -> None:
        """The second step, if every part is a step's."""
        with self._answering(now, request):
            self.redos.in_place(request, redo, parts)

    def delete_outputs(
        self,
        now: float,
        request: int,
        command: DeleteOutputs,
        outputs: list[deletion.Outputs],
        so_far: Outcome | None = None,
    ) -> None:
        """Delete a part of the command's outputs. The answer includes its outcome `so_far`."""
        with self._answering(now, request):
            outcome = deletion.delete(self.context, command, outputs)
            outcome = deletion.together(command, [so_far, outcome]) if so_far else outcome
            self.signer.will_answer(outcome)
            self.context.ready.replies.append((request, outcome))

    def judge(self, now: float) -> list[r.Record]:
        """Begin a step early, while the results that have come are still in the processor's cache.

        Return the records so far. They go into the same append as the rest of the step's.
        """
        self.context.now = now
        self._judge_offers()
        records, self.context.ready.records = self.context.ready.records, []
        return records

    def _judge_offers(self) -> None:
        for peer, results in self._judge.take_due():
            self._report(peer, worker.Report(results=results))
        dismissed = self._judge.judge(self.scheduler.quota_left)
        self.scheduler.dismissed(dismissed)
        if dismissed:
            self.outputs.dismissed(dismissed)

    def step(self, now: float) -> Ready:
        context = self.context
        context.now = now
        if context.catalog.sealing.advance(context.settings.portions.files):
            context.wake(now)
        self._judge_offers()
        context.timers.fire(now)
        self._reviews.advance()
        while context.hang_ups:
            if (peer := context.hang_ups.pop()) in self._peers:
                self._drop(peer)
        self._review_peers()
        self._relieve_tape()
        if self._roster.advance():
            context.ready.eager.extend((peer, self._roster.directory) for peer in self._peers)
        self.scheduler.advance()
        self.outputs.advance()
        self._growth.answer()
        self._roster.barriers.send()
        context.wake(min(context.presences.due_at.values()))
        self._intake.answer()
        if self._judge.due():
            context.wake(now)
        return context.take_ready()

    @contextmanager
    def _answering(self, now: float, request: int) -> Iterator[None]:
        self.context.now = now
        try:
            yield
        except CarouselError as error:
            self.context.ready.replies.append((request, error))

    def _greet(self, kind: Kind, name: str, host: str, peer: Peer, connection: int = 0) -> bool:
        """False if the hello was overtaken on its way by a newer connection."""
        context = self.context
        outdated = context.presences.outdated(kind, name, peer, connection)
        if outdated is not None:
            self._drop(outdated)
        if outdated == peer:
            return False
        self._peers[peer] = None
        context.presences.hello(kind, name, host, peer, context.now, connection)
        context.send_eager(peer, self._roster.directory)
        return True

    def _review_peers(self, kinds: Iterable[Kind] = Kind) -> None:
        self._announce(self._judge_peers(kinds))

    def _judge_peers(self, kinds: Iterable[Kind]) -> list[tuple[Presence, State]]:
        context = self.context
        if context.presences.due_at[Kind.STORAGE] <= context.now:
            self._roster.reviewed()
        return context.presences.review(context.now, context.durations, kinds)

    def _announce(self, changes: list[tuple[Presence, State]]) -> None:
        for presence, before in changes:
            if presence.kind is Kind.STORAGE:
                self._roster.moved(presence)
            self.scheduler.moved(presence, before)

    def _forget(self, peer: Peer) -> None:
        if peer in self._peers:
            del self._peers[peer]
            self.scheduler.gone(peer)
            self.outputs.gone(peer)
            self._judge.gone(peer)
            self._roster.gone(peer)
            self._tapes.gone(peer)
            self.context.presences.gone(peer, self.context.now)

    def _drop(self, peer: Peer) -> None:
        self._forget(peer)
        self._dropped.add(peer)
        self.context.ready.drops.append(peer)

    def _report(self, peer: Peer, report: worker.Report) -> None:
        if report.results or report.ended:
            self._judge.report(peer, report)
        if report.logs:
            self.log_tails.heard(report.logs)
        self.scheduler.receive(peer, report)  # which takes out the results that must wait
        if report.results:
            self._judge.offer(peer, report.results)

    def _worker_hello(self, peer: Peer, hello: worker.WorkerHello) -> None:
        if self._greet(Kind.WORKER, hello.worker, hello.host, peer, hello.connection):
            self._judge.hello(peer, hello)
            self.scheduler.receive(peer, hello)

    def _tape_hello(self, peer: Peer, hello: tape.TapeHello) -> None:
        greeted = self._greet(Kind.TAPE, hello.name, hello.name, peer)
        if greeted and self._tapes.hello(peer, hello):
            self.scheduler.receive(peer, hello)

    def _tape_report(self, peer: Peer, report: tape.TapeReport) -> None:
        if self._tapes.report(peer, report):
            self.scheduler.receive(peer, report)

    def _relieve_tape(self) -> None:
        for services in self._tapes.by_library.values():
            relieved = services.on_duty
            if relief := services.relieve():
                if relieved.peer is not None:  # its next hello says what it has to give up
                    self._drop(relieved.peer)
                self.scheduler.receive(*relief)

    def _storage_hello(self, peer: Peer, hello: storage.StorageHello) -> None:
        if self._roster.refuses(hello):
            self._drop(peer)
            return
        if self._greet(Kind.STORAGE, hello.name, hello.name, peer):
            self._roster.hello(peer, hello)
            changes = self._judge_peers([Kind.STORAGE])  # its listing is of use only if it is up
            self.scheduler.receive(peer, hello)
            self._announce(changes)
            self.outputs.receive(peer, hello)
        self.tokens.greet(peer)

    def _silence(self, peer: Peer, silence: storage.Silence) -> None:
        presences = self.context.presences
        presences.set_silent(presences.at[peer], not silence.over, self.context.now)
        if silence.over:  # before the news that ended it
            self._review_peers([Kind.STORAGE])

    def _complaints(self, peer: Peer, complaints: storage.Complaints) -> None:
        self.context.presences.complain(peer, complaints, self.context.now)
