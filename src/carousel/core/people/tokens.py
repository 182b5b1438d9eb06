"""Named tokens, and who owns which campaign."""

from collections import defaultdict

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.people.groups import check_priority
from carousel.core.people.logins import ROLE_TOKENS, SignIn, expired, sign_in
from carousel.errors import BadInput, Conflict, NotFound, TooLarge
from carousel.protocol import commands as c
from carousel.protocol.people import Person
from carousel.protocol.storage import Readers

MAX_TOKENS = 1_000  # that are valid

TokenCommand = c.IssueToken | c.RevokeToken | c.SetOwner | SignIn
Change = tuple[str, list[r.Record]]  # how things then stand, and the records that it takes


class Tokens:
    def __init__(self, context: Context) -> None:
        self._context, self._people = context, context.catalog.site.people

    def change(self, command: TokenCommand) -> Change:
        match command:
            case c.IssueToken():
                return self._issue(command)
            case SignIn():
                return sign_in(self._context.catalog, self._context.now, command)
            case c.RevokeToken():
                return self._revoke(command.name)
            case c.SetOwner():
                return self._set_owner(command)

    def greet(self, peer: Peer) -> None:
        """Tell a storage node whose tokens may read outputs."""
        if readers := self._readers():
            self._context.send(peer, readers)

    def _readers(self) -> Readers | None:
        # A restored catalog may have forgotten every token that the node knows.
        if not (self._people.tokens or self._context.catalog.site.restored_floor):
            return None
        valid = self._people.valid()
        return Readers(list(valid), [key for key, it in valid.items() if it.role != "reader"])

    def applied(self, record: r.Record) -> None:
        """Sign-ins end in numbers, or just before a new one. Either way the nodes are told once."""
        is_revoked = isinstance(record, r.TokenRevoked) and not record.keeps_name
        if is_revoked or isinstance(record, r.TokenIssued):
            self._tell_nodes()

    def end_expired(self) -> None:
        """Record the end of each token whose time is over. Storage nodes go by the records."""
        context = self._context
        for key in expired(context.catalog, context.now):
            context.record(r.TokenRevoked(context.now, key, keeps_name=True))
        self._tell_nodes()

    def _tell_nodes(self) -> None:
        if readers := self._readers():
            for peer in self._context.node_at:
                self._context.send(peer, readers)

    def people(self) -> list[Person]:
        """Each name once, with its latest token."""
        catalog = self._context.catalog
        owned: defaultdict[str | None, list[str]] = defaultdict(list)
        for it in catalog.campaigns:
            if it.sealed:
                owned[self._people.owners.get(it.id)].append(it.name)
            elif it is it.root:
                owned[catalog.owner_of(it)].append(it.name)
        latest = {token.name: token for token in self._people.tokens.values()}
        return [
            Person(
                name=name,
                role=token.role,
                issued_at=token.issued_at,
                revoked_at=token.revoked_at,
                campaigns=owned[name],
                expires_at=token.expires_at,
                group=self._people.groups.get(name) or None,
            )
            for name, token in sorted(latest.items())
        ]

    def _issue(self, issue: c.IssueToken) -> Change:
        name, valid = issue.name, self._people.valid()
        what = f"{name} has a token as {'a' if issue.role == 'reader' else 'an'} {issue.role}"
        if issue.group:
            what += f", in the group {issue.group}"
            self._context.catalog.site.groups.require(issue.group)
            if issue.role != "owner":
                raise BadInput("only an owner has a group: an operator's campaigns name theirs")
        if name.lower() in ROLE_TOKENS:
            raise BadInput(f"{name} is the name of a role: name the token after who will hold it")
        if known := self._people.tokens.get(issue.sha256):
            if known.revoked_at is not None:
                raise Conflict(f"this token of {known.name} was revoked: make one in a new folder")
            if (known.name, known.role) != (name, issue.role):
                raise Conflict(f"this token is that of the {known.role} {known.name} already")
            if (self._people.groups.get(name) or None) != issue.group:
                raise Conflict(f"to change the group of {name}, revoke the token and make another")
            return what, []
        if any(token.name.lower() == name.lower() for token in valid.values()):
            raise Conflict(f"{name} has a token: revoke it first. They will keep their campaigns")
        if self._people.is_anothers(name, ""):
            holder = next(it for it in self.people() if it.name.lower() == name.lower()).name
            raise Conflict(
                f"the name {holder} is taken, though its token has ended. To give the name and its "
                f"campaigns to a new token, first give `carousel token revoke {holder}`"
            )
        if sum(not token.subject for token in valid.values()) >= MAX_TOKENS:
            raise TooLarge(f"{MAX_TOKENS:,} tokens are valid, which is the limit: revoke one")
        return what, [r.TokenIssued(self._context.now, name, issue.role, issue.sha256, issue.group)]

    def _revoke(self, name: str) -> Change:
        person = self._person(name)
        tokens = self._people.tokens.items()
        theirs = [key for key, token in tokens if token.name == name and token.holds_name]
        kept = f"; their campaigns go on: {', '.join(person.campaigns)}" * bool(person.campaigns)
        records: list[r.Record] = [r.TokenRevoked(self._context.now, key) for key in theirs]
        return f"the token of {name} is revoked{kept}", records

    def _set_owner(self, change: c.SetOwner) -> Change:
        root, owner = self._context.catalog.campaign(change.campaign).root, change.owner
        if owner is not None and self._person(owner).role == "reader":
            raise Conflict(f"{owner} is a reader, and so could not steer {root.name}")
        same = self._context.catalog.owner_of(root) == owner
        if (step := root.supplies) and not same:
            raise Conflict(f"{root.name} belongs to whoever owns {step.name}: assign that")
        group = self._people.group_for(owner, root.spec.group)
        what = f"{root.name} belongs to {owner or 'the operators'}"
        what += f", in the group {group}" * bool(group)
        if same:
            return what, []
        if lowered := self._lowered(root, group):
            what += f"; what has ended gets that group's highest priority, {lowered[0].priority}"
        if ended := self._hooks_ended(root, owner):
            what += f"; its former owner's hooks are removed: {', '.join(x.hook for x in ended)}"
        return what, [r.OwnerChanged(self._context.now, root.id, owner), *lowered, *ended]

    def _hooks_ended(self, root: Campaign, owner: str | None) -> list[r.HookRemoved]:
        """An owner has hooks only about their own campaigns."""
        names = {member.name for member in _assigned_with(root)}
        return [
            r.HookRemoved(self._context.now, name)
            for name, hook in self._context.catalog.site.hooks.by_name.items()
            if hook.spec.campaign in names and hook.owner not in (None, owner)
        ]

    def _lowered(self, root: Campaign, group: str) -> list[r.Amended]:
        """Refuse a priority that is too high for the group, or lower it if its campaign has ended.
        A retry or a redo can bring that one back, and a cancelled one cannot be amended.
        """
        catalog, records = self._context.catalog, []
        for member in _assigned_with(root):
            priority = member.facts.priority
            if not member.ended:
                check_priority(catalog, group, priority, member.name)
            elif (highest := catalog.site.groups.allowed(group, priority)) < priority:
                records.append(r.Amended(self._context.now, member.id, highest, None))
        return records

    def _person(self, name: str) -> Person:
        for person in self.people():
            if person.name == name:
                return person
        raise NotFound(f"no token is named {name!r}: `carousel token list` has the names")


def _assigned_with(root: Campaign) -> list[Campaign]:
    supplier = root.step and root.step.supplier
    return root.family + (supplier.family if supplier else [])
