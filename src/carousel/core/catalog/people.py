"""What is durable about people: their tokens, their campaigns and their decisions."""

import msgspec

from carousel.core.catalog import records as r
from carousel.protocol.commands import PersonRole
from carousel.protocol.status import StopKind

MAX_DECISIONS = 20_000  # and as many repeated calls, deletes, and stops of a kind
MAX_ANSWERS_BYTES = 2**22  # the latest is kept whatever its size

PeopleRecord = (
    r.TokenIssued | r.TokenRevoked | r.OwnerChanged | r.Signed | r.CallRepeated | r.DeleteEnded
)


class Token(msgspec.Struct):
    name: str
    role: PersonRole
    issued_at: float
    revoked_at: float | None = None
    subject: str = ""  # these two are as in TokenIssued
    expires_at: float | None = None
    frees_name: bool = False  # an operator has revoked it

    @property
    def holds_name(self) -> bool:
        """Whether nobody else may sign in under its name."""
        return not self.frees_name

    def has_expired(self, now: float) -> bool:
        return self.expires_at is not None and now >= self.expires_at


class People(msgspec.Struct):
    # By SHA-256. A revoked one stays, so that a late repeat of its issue cannot bring it back.
    tokens: dict[str, Token] = {}
    owners: dict[int, str] = {}  # by campaign; a redo is its root's owner's
    decisions: list[r.Signed] = []
    repeats: dict[str, int] = {}  # by call: the number of its latest copy
    deletes: list[tuple[int, bool, int]] = []  # the fields of each `DeleteEnded`
    groups: dict[str, str] = {}  # by name, as that name's latest token says
    answers: dict[str, bytes] = {}  # by call, as in `Signed`. `decisions` do not have them
    answers_bytes: int = 0
    stops: dict[StopKind, dict[str, r.Signed]] = {}  # by subject, the latest last

    def group_for(self, owner: str | None, named: str | None) -> str:
        """Return the group of a campaign: its owner's, or else the one that it names, if any."""
        return self.groups.get(owner or "") or named or ""

    def valid(self) -> dict[str, Token]:
        return {key: token for key, token in self.tokens.items() if token.revoked_at is None}

    def is_anothers(self, name: str, subject: str) -> bool:
        """Say whether this account may not take the name, which stays with whoever first had it.

        An operator's tokens have no `subject`.
        """
        namesakes = (it for it in self.tokens.values() if it.name.lower() == name.lower())
        return any((it.name, it.subject) != (name, subject) for it in namesakes if it.holds_name)

    def apply(self, record: PeopleRecord) -> None:
        match record:
            case r.TokenIssued():
                self._issue(record)
            case r.TokenRevoked():
                token = self.tokens[record.sha256]
                token.revoked_at = token.revoked_at or record.at
                token.frees_name = not record.keeps_name
            case r.OwnerChanged(owner=None):
                self.owners.pop(record.campaign, None)
            case r.OwnerChanged(owner=str(owner)):
                self.owners[record.campaign] = owner
            case r.Signed():
                self.decisions.append(msgspec.structs.replace(record, answer=b""))
                del self.decisions[:-MAX_DECISIONS]
                self._keep_answer(record)
                self._note_stops(self.decisions[-1])
            case r.CallRepeated():
                self.repeats[record.call] = record.copy_number
                if len(self.repeats) > MAX_DECISIONS:
                    del self.repeats[next(iter(self.repeats))]
            case r.DeleteEnded():
                self.deletes.append((record.campaign, record.superseded, record.through))
                del self.deletes[:-MAX_DECISIONS]

    def _issue(self, record: r.TokenIssued) -> None:
        """The name's earlier sign-ins that have ended are forgotten: nothing can repeat those."""
        for key, token in list(self.tokens.items()):
            if token.name == record.name and token.subject and token.revoked_at is not None:
                del self.tokens[key]
        signed_in = record.subject, record.expires_at
        self.tokens[record.sha256] = Token(record.name, record.role, record.at, None, *signed_in)
        self.groups[record.name] = record.group or ""

    def _note_stops(self, record: r.Signed) -> None:
        for kind, subject in (*record.lifts, *record.stops):
            self.stops.get(kind, {}).pop(subject, None)
        for kind, subject in record.stops:
            of_kind = self.stops.setdefault(kind, {})
            of_kind[subject] = record
            if len(of_kind) > MAX_DECISIONS:
                del of_kind[next(iter(of_kind))]

    def _keep_answer(self, record: r.Signed) -> None:
        if record.answer:
            self.answers_bytes += len(record.answer) - len(self.answers.pop(record.call, b""))
            while self.answers and (
                self.answers_bytes > MAX_ANSWERS_BYTES or len(self.answers) >= MAX_DECISIONS
            ):
                self.answers_bytes -= len(self.answers.pop(next(iter(self.answers))))
            self.answers[record.call] = record.answer

    def restored(self, at: float) -> None:
        """Any token may have been revoked in the part of the log that a backup lacks."""
        latest_at = self.decisions[-1].at if self.decisions else 0
        for token in self.valid().values():
            token.revoked_at = at or max(latest_at, token.issued_at)  # old logs have no time
