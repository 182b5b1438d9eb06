"""The client for code that has no event loop."""

import functools
import os
import threading
import weakref
from abc import ABCMeta
from collections import UserList
from collections.abc import Callable, Coroutine, Iterable
from enum import EnumType
from pathlib import Path
from typing import TYPE_CHECKING, Any, Concatenate, ParamSpec, Self, TypeVar, cast

from carousel.client.calls import PATIENCE_S, AsyncClient
from carousel.client.loops import Loop
from carousel.config import Site
from carousel.errors import BadInput
from carousel.protocol.status import CampaignQuery, CampaignStatus, Status

if TYPE_CHECKING:
    from carousel.client.leases import Leases
    from carousel.client.mapping import Mapped

P = ParamSpec("P")
T = TypeVar("T")

TIDY_S = 15  # for an interrupted `get` to cancel its request


def _blocking(
    call: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]], tidy_s: float = 0
) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(call)
    def method(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return client._run(call(client._client, *args, **kwargs), tidy_s)

    return method


class _EncodedByValue(EnumType, ABCMeta):
    """msgspec saves such a class's objects as their `value`, as it does an enum's members.

    It has no other way to ask an object for its content. In all else the class is an ordinary one.
    """

    __new__, __prepare__ = staticmethod(ABCMeta.__new__), type.__prepare__  # type: ignore[assignment]
    __call__, __getattr__ = type.__call__, type.__getattribute__


class _AllCampaigns(UserList[CampaignStatus], metaclass=_EncodedByValue):
    """A list that is fetched when it is first used, since most who ask for a status never do."""

    fetch: Callable[[], list[CampaignStatus]]
    value = _value_ = property(lambda self: self.data)

    def __init__(self, rows: Iterable[CampaignStatus] | None = None) -> None:
        if rows is not None:
            super().__init__(rows)

    @functools.cached_property
    def data(self) -> list[CampaignStatus]:  # type: ignore[override]
        return self.fetch()


class Client:
    """AsyncClient's calls, on a loop in a thread of its own, so that it works in a notebook too."""

    def __init__(self, site: Site | Path | str, patience_s: float = PATIENCE_S) -> None:
        self._leases: weakref.WeakSet[Leases] = weakref.WeakSet()
        self._loop, self._pid = Loop.take(site, patience_s), os.getpid()
        self._client, self._closed = self._loop.client, threading.Lock()
        self.site, self._patience_s = self._client.site, patience_s
        self._if_dropped = weakref.finalize(self, self._loop.abandon)
        self._if_dropped.atexit = False  # other handlers may still call it then

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        if self._pid == os.getpid() and not self._closed.locked():
            self._require_callable()
            for leases in list(self._leases):
                leases.close()
            if self._closed.acquire(blocking=False):
                self._if_dropped.detach()
                self._loop.leave()

    def _require_callable(self, call: Coroutine[Any, Any, object] | None = None) -> None:
        if self._closed.locked() or not self._loop.may_be_called:
            if call:
                call.close()
            raise BadInput(
                "a Client cannot be called once it is closed, from its own `watch`, or in a forked "
                "process: make another Client there"
            )

    def _run(self, call: Coroutine[Any, Any, T], tidy_s: float = 0) -> T:
        self._require_callable(call)
        return self._loop.run(call, tidy_s)

    def status(self, query: CampaignQuery | None = None) -> Status:
        """Return the site's figures with one page of campaigns, or without a query with all.

        If all are more than a page, they are fetched only once `campaigns` is used.
        """
        status = self._run(self._client.status(query or CampaignQuery()))
        if query is None and len(status.campaigns) < status.campaigns_matching:
            every = _AllCampaigns()
            every.fetch = self._all_campaigns
            status.campaigns = cast(list[CampaignStatus], every)
        return status

    def _all_campaigns(self) -> list[CampaignStatus]:
        """It has a client of its own, since this one may have been closed by now."""
        with Client(self.site, self._patience_s) as client:
            return client.campaigns()

    def leases(
        self, campaign: str, folder: Path | str | None = None, at_most: int = 16
    ) -> "Leases":
        """Borrow the staged tasks of a campaign with `external = true`, to run them elsewhere.

        The inputs of `at_most` tasks at a time are copied under `folder`, by default `$TMPDIR`.
        """
        from carousel.client.leases import Leases

        leases = Leases(self._client, self._run, campaign)
        self._run(leases.open(Path(folder) if folder else None, at_most))
        self._leases.add(leases)
        return leases

    def map(self, function: Callable[..., object], /, **keys: Any) -> "Mapped":
        """Have workers call `function(path)` for each file, as in `map(f, datasets=["run*"])`.

        The keys are those of a campaign's file, and of its `[inputs]`. It returns at once.
        A task fails if you have changed what it reads of a sent module, unless in `ignore_changes`.
        """
        from carousel.client import mapping

        return self.mapped(mapping.submit(self, function, keys))

    def mapped(self, campaign: str) -> "Mapped":
        """Take up an earlier `map` by its name, say after a notebook's restart."""
        from carousel.client.mapping import Mapped

        return Mapped(self, campaign)

    campaigns = _blocking(AsyncClient.campaigns)
    page_url = _blocking(AsyncClient.page_url)
    campaign = _blocking(AsyncClient.campaign)
    detail = _blocking(AsyncClient.detail)
    cartridges = _blocking(AsyncClient.cartridges)
    history = _blocking(AsyncClient.history)
    failures = _blocking(AsyncClient.failures)
    task_story = _blocking(AsyncClient.task_story)
    file_story = _blocking(AsyncClient.file_story)
    command = _blocking(AsyncClient.command)
    delete_outputs = _blocking(AsyncClient.delete_outputs)
    task_log = _blocking(AsyncClient.task_log)
    issue_token = _blocking(AsyncClient.issue_token)
    groups = _blocking(AsyncClient.groups)
    usage = _blocking(AsyncClient.usage)
    capacity = _blocking(AsyncClient.capacity)
    node_reports = _blocking(AsyncClient.node_reports)
    upgrade_status = _blocking(AsyncClient.upgrade_status)
    people = _blocking(AsyncClient.people)
    decisions = _blocking(AsyncClient.decisions)
    hooks = _blocking(AsyncClient.hooks)
    audit = _blocking(AsyncClient.audit)
    add_inventory = _blocking(AsyncClient.add_inventory)
    scan_inventory = _blocking(AsyncClient.scan_inventory)
    correct_inventory = _blocking(AsyncClient.correct_inventory)
    retire_files = _blocking(AsyncClient.retire_files)
    index_bundles = _blocking(AsyncClient.index_bundles)
    add_zstash = _blocking(AsyncClient.add_zstash)
    add_members = _blocking(AsyncClient.add_members)
    inventory = _blocking(AsyncClient.inventory)
    save_inventory = _blocking(AsyncClient.save_inventory)
    ls = _blocking(AsyncClient.ls)
    get = _blocking(AsyncClient.get, TIDY_S)
    outdated = _blocking(AsyncClient.outdated)
    submit = _blocking(AsyncClient.submit)
    submit_together = _blocking(AsyncClient.submit_together)
    upload = _blocking(AsyncClient.upload)
    submit_upload = _blocking(AsyncClient.submit_upload)
    wait = _blocking(AsyncClient.wait)
    trial = _blocking(AsyncClient.trial)
    books = _blocking(AsyncClient.books)
    counters = _blocking(AsyncClient.counters)
    manifest = _blocking(AsyncClient.manifest)
    save_manifest = _blocking(AsyncClient.save_manifest)
    deliveries = _blocking(AsyncClient.deliveries)
    save_deliveries = _blocking(AsyncClient.save_deliveries)
    save_remainder = _blocking(AsyncClient.save_remainder)
    fetch = _blocking(AsyncClient.fetch)
    link = _blocking(AsyncClient.link)
    plan = _blocking(AsyncClient.plan)
