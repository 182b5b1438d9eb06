"""The answer to `carousel plan`. Durations count from `at`, a Unix time."""

from carousel.protocol.status import Limiter, View


class Neighbour(View, kw_only=True):
    """A running campaign, and what the new one would do to it."""

    name: str
    shared_bytes: int  # that both still have to read
    finish_s: float  # without the new campaign
    delay_s: float
    unknown: str = ""  # if anything: why it may end far later


class Forecast(View, kw_only=True):
    name: str
    at: float
    reads: str | None = None  # for a step: its parent, whose outputs `files` and `input_bytes` are
    tasks: int
    files: int
    input_bytes: int  # each file once
    cartridges: int  # that are known
    tranches: int = 0  # of files whose cartridges are not
    shared_bytes: int  # that running campaigns read anyway
    least_buffer_bytes: int  # with less, no order that the planner knows can finish
    streaming_buffer_bytes: int  # with less, drives wait for room
    buffer_bytes: int
    refusal: str | None  # what `submit` would answer, if it can never fit
    finish_s: float | None
    earliest_s: float | None = None  # nine finishes in ten lie between these two
    latest_s: float | None = None
    limit: Limiter
    deadline: float | None
    neighbours: list[Neighbour]
    waits_for: list[str]  # stalled campaigns that share its files; times count from their recovery
    assumptions: list[str]
    unknown: str = ""  # if anything: why the times are only the earliest possible
