"""What an owner's decision means, judged from the durable log and what the workers were sent."""

from collections import defaultdict
from dataclasses import dataclass

from carousel.core.catalog import records as r
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.interface import Ready
from carousel.protocol import commands as c
from carousel.protocol.status import CampaignStatus
from carousel.protocol.worker import Assign, Payload
from tests.trials.books import Account
from tests.trials.checks import Checker, require

WAITS_FOR_ITS_OWNER = (TaskState.HELD, TaskState.UNREADABLE)


@dataclass(slots=True)
class Output:
    account: Account
    task: int
    attempt: int
    revision: int
    position: int  # how many records were durable before it

    @property
    def stands(self) -> bool:
        return self.account.states[self.task] == TaskState.COMMITTED


def root_of(account: Account) -> str:
    return account.declared.root or account.declared.spec.name


def origin(account: Account, task: int) -> int:
    return account.declared.origins[task] if account.declared.root else task


class Meanings:
    def __init__(self, checker: Checker) -> None:
        self.position = 0
        self.outputs: defaultdict[str, list[Output]] = defaultdict(list)  # by root
        self._books = checker.books
        self._redone: set[tuple[str, int]] = set()  # each a root and a revision
        self._withdrawn: set[tuple[str, int]] = set()  # each a campaign and a revision
        self._refused: set[tuple[str, int]] = set()  # each a root and a withdrawn revision
        self._payloads: dict[tuple[int, int, int], list[str]] = {}  # by epoch, campaign, revision
        self._ran: dict[int, list[str]] = {}  # by attempt
        self._commands: dict[tuple[str, int], list[str]] = {}  # by root and revision
        self._amended: defaultdict[int, list[list[str]]] = defaultdict(list)  # by campaign
        self._since: dict[int, int] = {}  # by attempt: its campaign's durable commands then
        self._changed_at: dict[tuple[str, int], int] = {}  # a position, by campaign and task
        self._over: set[str] = set()  # campaigns, as of the last record
        self._over_at: dict[str, int] = {}  # the last position at which each had been so
        self._deletes: list[c.DeleteOutputs] = []
        self._dispensable = checker.dispensable
        checker.followers.append(self.durable)
        checker.overseers.append(self.decided)

    def family(self, root: str) -> list[Account]:
        return [account for account in self._books.accounts if root_of(account) == root]

    def decided(self, epoch: int, ready: Ready, deposed: bool) -> None:
        for _, message in ready.eager:
            if isinstance(message, Payload):
                self._payloads[epoch, message.campaign, message.revision] = message.command
            for a in message.attempts if isinstance(message, Assign) else ():
                self._ran[a.attempt] = self._payloads[epoch, a.campaign, a.revision]
                self._since[a.attempt] = 0 if deposed else len(self._amended[a.campaign]) - 1

    def durable(self, record: r.Record) -> None:
        """The books have the record already."""
        accounts = self._books.accounts
        match record:
            case r.Declared():
                self._amended[len(accounts) - 1].append(record.spec.command)
                self._check_one_stands(root_of(accounts[-1]))
            case r.Amended() if record.command:
                self._amended[record.campaign].append(record.command)
            case r.RevisionWithdrawn():
                account = accounts[record.campaign]
                self._withdrawn.add((account.declared.spec.name, record.revision))
                self._books.withdrawn.update(
                    output.attempt
                    for output in self.outputs[root_of(account)]
                    if output.account is account and output.revision == record.revision
                )
            case r.Committed():
                for result in record.results:
                    self._committed(result.campaign, result.task, result.attempt, result.revision)
            case r.TasksChanged():
                name = accounts[record.campaign].declared.spec.name
                self._changed_at |= {(name, t): self.position for t in r.unpack(record.tasks)}
                self._check_one_stands(root_of(accounts[record.campaign]))
            case r.OutputsDeleted():
                self._dispensable |= self._books.deleted
                self._check_deleted(accounts[record.campaign], set(r.unpack(record.tasks).tolist()))
        self._over_at |= dict.fromkeys(self._over, self.position)
        self._over = {account.declared.spec.name for account in accounts if account.over}
        self.position += 1

    def _committed(self, campaign: int, task: int, attempt: int, revision: int) -> None:
        account, command = self._books.accounts[campaign], self._ran[attempt]
        root, what = root_of(account), f"attempt {attempt}, of revision {revision}"
        require((root, revision) not in self._redone, "a redone revision stands", what)
        first = self._commands.setdefault((root, revision), command)
        require(first == command, "two commands under one revision", what)
        current = self._amended[campaign][max(self._since[attempt], 0) :]
        require(command in current, "an amended command was assigned", what)
        self.outputs[root].append(Output(account, task, attempt, revision, self.position))

    def standing(self, root: str) -> dict[int, list[TaskState]]:
        """By task of the root: its state wherever it has a valid output, or may yet get one."""
        found = defaultdict(list)
        for account in self.family(root):
            void = account.phase == Phase.CANCELLED and account.declared.root
            for task, state in enumerate(account.states):
                if state == TaskState.COMMITTED or (state < TaskState.COMMITTED and not void):
                    found[origin(account, task)].append(state)
        return found

    def _check_one_stands(self, root: str) -> None:
        for task, states in self.standing(root).items():
            require(len(states) == 1, "two campaigns stand for a task", f"{task} of {root}")

    def redone(self, root: str, revision: int) -> None:
        """A redo of this revision has been answered."""
        self._redone.add((root, revision))
        for output in self.outputs[root]:
            stands = output.stands and output.revision == revision
            require(not stands, "a redone revision stands", f"attempt {output.attempt}")

    def refused(self, root: str, revision: int) -> None:
        """A redo has withdrawn this revision, and has then been refused."""
        self._refused.add((root, revision))

    def answered(
        self, command: c.Command, tasks: list[int] | None, asked_at: int, changed: bool
    ) -> None:
        """`asked_at` is the position at which it was first asked."""
        account = self._books.account(getattr(command, "campaign", ""))
        match command:
            case c.ChangeCampaign(verb="cancel") if account:
                # It may have found the campaign finished, just before a retry took tasks back.
                found_over = self._over_at.get(command.campaign, -1) >= asked_at
                fine = account.phase == Phase.CANCELLED if changed else account.over or found_over
                require(fine, "a cancelled campaign goes on", command.campaign)
            case c.ChangeTasks(verb="retry") if account and account.phase != Phase.CANCELLED:
                for task in tasks or range(len(account.states)):
                    untouched = self._changed_at.get((command.campaign, task), -1) < asked_at
                    still = untouched and account.states[task] in WAITS_FOR_ITS_OWNER
                    require(not still, "a retried task is held", f"{task} of {command.campaign}")

    def asked_to_delete(self, command: c.DeleteOutputs) -> None:
        self._deletes.append(command)

    def covered(self, command: c.DeleteOutputs, output: Output) -> bool:
        account = output.account
        named = command.campaign in (account.declared.spec.name, root_of(account))
        in_time = output.position < command.through
        return named and in_time and not (command.superseded and output.stands)

    def _check_deleted(self, account: Account, tasks: set[int]) -> None:
        outputs = [o for o in self.outputs[root_of(account)] if o.account is account]
        asked = {o.task for o in outputs if any(self.covered(d, o) for d in self._deletes)}
        require(tasks <= asked, "deleted unasked", f"{tasks} of {account.declared.spec.name}")

    def check_account(self, row: CampaignStatus) -> None:
        """Of a root, when nothing is on its way to the log."""
        states = [state for (state,) in self.standing(row.name).values()]
        root = self._books.account(row.name)
        if root.waiting and root.phase == Phase.CANCELLED:  # those that were never let in
            listed = len(self._books.declarations[root.waiting].inputs)
            states += [TaskState.OPEN] * (listed - len(root.states))
        deleted = sum(o.stands and o.attempt in self._books.deleted for o in self.outputs[row.name])
        # A redo that is refused after its revision has been withdrawn leaves void outputs standing.
        revisions = [
            o.revision
            for o in self.outputs[row.name]
            if o.stands and (o.account.declared.spec.name, o.revision) in self._withdrawn
        ]
        unexplained = {n for n in revisions if (row.name, n) not in self._refused}
        require(not unexplained, "withdrawn and never redone", f"{unexplained} of {row.name}")
        void = len(revisions)
        require(not void or row.state != "done", "untrue account", f"{row}")
        wanted = states.count(TaskState.COMMITTED) - void, row.tasks - len(states) + void, deleted
        shown = row.committed, row.superseded, row.outputs_deleted
        require(shown == wanted, "untrue account", f"{row} should have {wanted}")
        if row.committed == row.tasks:
            require(row.committed_input_bytes == row.input_bytes, "untrue account", f"{row}")
        require(row.output_bytes == row.committed, "untrue account", f"{row}")  # a byte each
