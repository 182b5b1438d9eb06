"""Limits on the bodies of requests, checked before anything works on them.

They are not on the types, since those are stored too, and what was once accepted must still open.
"""

from collections.abc import Iterable

import msgspec
from msgspec.structs import asdict, replace

from carousel.core.catalog.state import Catalog
from carousel.errors import BadInput, TooLarge
from carousel.inputs.matching import MAX_WILDCARD_PATTERNS
from carousel.inputs.values import MAX_FILE_NAME_BYTES
from carousel.protocol import commands as c
from carousel.protocol import patterns
from carousel.protocol.api import MAX_ROWS, Submission
from carousel.protocol.paths import PLACEHOLDER
from carousel.protocol.people import MAX_REASON_CHARACTERS
from carousel.protocol.sizes import MAX_SETTINGS_BYTES, require_small

MAX_TOGETHER = 50  # campaigns in one submission
MAX_STRINGS = 2**19  # in a body, beside the names of a command's tasks
MAX_PATH_CHARACTERS, MAX_PATH_PLACEHOLDERS = 1_024, 16  # an order has it once for each output


class _Naming(msgspec.Struct):
    tasks: msgspec.Raw = msgspec.Raw()


def check_body(body: bytes, *, names_tasks: bool) -> None:
    """Refuse JSON with more values than any settings have. Counting is quick, while decoding
    millions of them would keep the interpreter's lock for longer than the leader's lease.
    """

    def is_crowded(but: bytes = b"") -> bool:
        commas, quotes, escaped = (body.count(it) - but.count(it) for it in (b",", b'"', b'\\"'))
        return commas > MAX_SETTINGS_BYTES or quotes - escaped > 2 * MAX_STRINGS

    if len(body) > 2 * MAX_STRINGS and is_crowded(
        bytes(msgspec.json.decode(body, type=_Naming).tasks) if names_tasks else b""
    ):
        raise TooLarge("the request has more values than 1 MiB of settings can have")


def check_submissions(submissions: list[Submission], catalog: Catalog) -> None:
    if not 0 < len(submissions) <= MAX_TOGETHER:
        raise BadInput(f"submit 1 to {MAX_TOGETHER} campaigns at a time")
    if len(submissions) > 1 and any(each.sample for each in submissions):
        raise BadInput("a sample is submitted by itself")
    if any(each.first != submissions[0].first for each in submissions):
        raise BadInput("give all the campaigns of one submission the same `first`")
    if submissions[0].sample and submissions[0].first is not None:
        raise BadInput("give either --sample or --first")
    for each in submissions:
        check_submission(each, catalog)


def check_submission(submission: Submission, catalog: Catalog) -> None:
    reading = submission.spec.outputs_of
    for sample in submission.sample, reading and reading.sample:
        if sample and sample > MAX_ROWS:
            raise BadInput(f"a sample may have {MAX_ROWS:,} tasks at most")
    require_small(submission.spec, "a campaign's settings")
    if submission.spec.destination and not _was_accepted(submission.spec, catalog):
        _check_destination(submission.spec.destination)
    if reading:
        if any(len(name) > MAX_FILE_NAME_BYTES for name in (*reading.files, *reading.shared)):
            raise BadInput(f"a name or pattern may have {MAX_FILE_NAME_BYTES:,} characters at most")
        if (wild := sum(map(patterns.has_wildcard, reading.files))) > MAX_WILDCARD_PATTERNS:
            raise BadInput(
                f"`files` has {wild:,} patterns with wildcards, but the limit is "
                f"{MAX_WILDCARD_PATTERNS}. Whole names do not count"
            )
        if not _was_accepted(submission.spec, catalog):
            _check_patterns(reading.files)


def _check_patterns(written: Iterable[str]) -> None:
    for cause in filter(None, map(patterns.fault, written)):
        raise BadInput(cause)


def as_first_given(submission: Submission, catalog: Catalog) -> Submission:
    """Return it with format 4's default of `may_fail`, if it may repeat a submission with that."""
    spec = submission.spec
    if not spec.may_fail and spec.name in catalog.campaign_ids:
        stored = catalog.campaign(spec.name).facts.declared.spec.may_fail
        if stored == ["grep:1", "diff:1", "cmp:1"]:
            return replace(submission, spec=replace(spec, may_fail=stored))
    return submission


def _was_accepted(spec: c.CampaignSpec, catalog: Catalog) -> bool:
    known = spec.name in catalog.campaign_ids
    return known and catalog.campaign(spec.name).facts.declared.spec == spec


def _check_destination(to: c.Destination | c.DestinationChange) -> None:
    for url in (to.url or "", *(route.url for route in to.routes or ())):
        if len(url) > MAX_FILE_NAME_BYTES:
            raise BadInput(f"a destination's `url` may have {MAX_FILE_NAME_BYTES:,} characters")
    _check_patterns(pattern for route in to.routes or () for pattern in route.files)
    path = to.path or ""
    if len(path) > MAX_PATH_CHARACTERS or len(PLACEHOLDER.findall(path)) > MAX_PATH_PLACEHOLDERS:
        raise BadInput(
            f"a destination's `path` may have {MAX_PATH_CHARACTERS:,} characters and "
            f"{MAX_PATH_PLACEHOLDERS} placeholders at most"
        )


def check_command(command: c.AnyCommand) -> None:
    for key, value in asdict(command).items():
        most = MAX_REASON_CHARACTERS if key == "reason" else MAX_FILE_NAME_BYTES
        if isinstance(value, str) and len(value) > most:
            raise BadInput(f"`{key}` may have {most:,} characters at most")
    if isinstance(command, c.Amend) and command.destination:
        _check_destination(command.destination)
    if isinstance(command, c.ChangeTasks | c.Redo):  # their names of tasks are not stored
        command = replace(command, tasks=None)
    require_small(command, "a command's settings")
