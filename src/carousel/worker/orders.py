"""What a worker and its runners say to each other, each message after its length.

For an attempt the worker sends `Begin`, and `Go` with its slot. The runner answers `Fetched`,
`Freed`, `Made` and `Put`, or `Outcome` at any point. A `terse` one leaves out the first two if they
come quickly, since the worker's one loop pays for each message.

A `Begin` with followers is a batch. It is answered by `Ran`, and then by `Put`. As soon as the
runner has anything to say about one of the attempts, the batch ends: `Ran` goes first, and all
that follows is about that attempt.
"""

import struct
from typing import Any

import msgspec

from carousel.protocol.storage import OutputKey
from carousel.protocol.worker import Attempt
from carousel.transfer.survey import Survey
from carousel.transfer.wire import Reply
from carousel.worker.outcomes import Measures
from carousel.worker.verdict import End

LINGER_S = 10.0
BATCH_S = 0.1  # that a batch should take. It starts no attempt after twice as long
GPUS = "CUDA_VISIBLE_DEVICES"
LENGTH = struct.Struct("<I")

Target = tuple[str, str]  # a storage node's name and URL


class _Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    pass


class Setup(_Message):
    """The first message to a runner."""

    label: str
    environment: dict[bytes, bytes] = {}
    slot_cores: int = 1
    hidden: list[bytes] = []
    landlock: bool = False  # hides them, in place of mounts
    may_trace: bool = True
    access: tuple[bytes | None, str | None] | None = None  # the authority's file, and the proxy
    site_buffer: bytes = b""  # the real path of the site's disk, if that is the buffer


class Order(_Message):
    """One command. Sent by itself, it is answered by an `Outcome` with an `Answer`."""

    argv: list[str]
    cwd: str
    env: dict[str, str]
    stdin: str | None
    stdout: str | None
    time_limit_s: float | None
    trace: bool = True
    keep_log: str | None = None  # a file for the log, if the command succeeds
    linger_s: float = LINGER_S  # for the command's other processes to end by themselves after it
    more_env: tuple[bytes, ...] = ()  # each as NAME=VALUE
    reads_input: bool = False  # `stdin` is a file that the worker has made
    has_gpus: bool = False  # which are another task's once it has ended
    memory_bytes: int = 0  # that its task declares
    may_halt: bool = True  # while it waits for `Room`
    scratch: str = ""  # the worker's folder, whose disk is watched
    may_fail: list[str] = []
    awaits_code: bool = False  # its exit code matters even once it cannot commit


class Answer(msgspec.Struct):
    tail: str
    status: int | None = None  # negative for a signal; none if it was stopped or never started
    errno: int | None = None  # why it could not be started
    traced: bool = False
    signalled: tuple[int, str] | None = None  # a signal from outside the attempt, and to whom
    ends: list[End] = []
    counts: dict[End, int] = {}  # how often each end came about, with those left to a parent
    unread: list[str] = []  # inputs that it names, and has passed over
    cut_short: str = ""  # a process of whose write tracing or a suspension may have lost a part
    given_up: bool = False  # it was stopped before its time, since it could not commit
    left: list[str] = []  # the processes that the runner had to kill
    removed_in: list[str] = []  # the folders in which it removed files
    written_bytes: int = 0  # of the pages that its processes dirtied on any disk
    peak_bytes: int = 0  # of memory
    cpu_ms: int = 0  # if it was traced


class Source(msgspec.Struct, array_like=True, gc=False):
    """Where a runner gets an input: from a storage node, or as a copy of a file here."""

    url: str = ""
    path: str = ""
    adler32: int | None = None  # that the copy must have: its node's, and never one read back here
    in_place: bool = False  # link to the file; or else copy a cached one, and leave a node's


class Begin(_Message):
    """Lay out the attempt's folder, and get the inputs that have a source."""

    attempt: Attempt
    folder: str
    sources: list[Source | None] | None = None  # None: another runner has done all that
    payload: bytes = b""  # encoded, unless it is the last that was sent for this campaign
    token: str = ""
    spare: str = ""  # a folder with a spent input, for the first to be written over
    waits: bool = False  # for `Supplied`, as it does anyway if it lacks an input
    terse: bool = False
    discarded: list[str] = []  # folders to remove
    followers: list[tuple[Attempt, str]] = []  # with their folders. They have the same source


class Copy(_Message):
    """While the attempt waits for `Supplied`, get these inputs too. The answer is a `Fetched`."""

    sources: list[Source | None]


class Supplied(_Message):
    lent: list[int] = []  # the places of the inputs that the worker wants back after the task


class Room(_Message):
    """By how much a command's memory may grow from now on. It replaces the last. 0 is no limit."""

    own_bytes: int = 0
    spare_bytes: int = 0  # all that the worker has beyond that, for one that cannot be halted


class Go(_Message):
    targets: list[Target]  # for the output, if that comes soon
    gpus: tuple[str, ...]
    room: Room
    followers: list[int] = []  # the attempts among those of the `Begin` that are still wanted


class Store(_Message):
    key: OutputKey
    folder: str
    output: Survey
    targets: list[Target]


class ShowLog(_Message):
    pass


class Leave(_Message):
    pass


class Born(_Message):
    pid: int


class Fetched(_Message):
    paths: list[str] = []  # of the inputs, if it waits
    adler32s: list[int | None] = []  # likewise, as their sources have them; None if it lacks one

    @property
    def lacking(self) -> list[int]:
        return [place for place, adler32 in enumerate(self.adler32s) if adler32 is None]


class Declined(_Message):
    """The runner is no longer as good as new, and has not started the command."""


class LogEnd(_Message):
    text: str


class Grown(_Message):
    """The command has used half of its `Room`."""


class Freed(_Message):
    """The command has ended well, and none of its processes needs the slot."""


class Made(_Message):
    output: Survey  # without its data, if it is being stored
    storing: list[str]  # the nodes for which a `Put` will follow
    resident_bytes: int  # of a function's process that lives on
    measures: Measures
    seconds: float  # from its command's start
    has_imported: bool  # that time includes the start of a function's process
    why_ended: str = ""  # if that process could not be kept
    image: str = ""  # as in `Result`


class Ran(_Message):
    """A batch has ended. The attempts that it does not name have not started."""

    made: dict[int, Made]  # by attempt, in order
    going_on: int | None = None  # the attempt that the next messages are about
    storing: list[str] = []  # the nodes for which one `Put` will follow, for all that is made
    lacking: list[int] = []  # the attempts whose input has not come


class Put(_Message):
    replies: list[Reply]


class Outcome(_Message):
    pickled: bytes


ToRunner = Setup | Order | Begin | Copy | Supplied | Go | Room | Store | ShowLog | Leave
ToWorker = Born | Fetched | Declined | LogEnd | Grown | Freed | Made | Ran | Put | Outcome

_encode = msgspec.msgpack.Encoder().encode


def framed(message: ToRunner | ToWorker) -> bytes:
    return LENGTH.pack(len(data := _encode(message))) + data


class Reader:
    """Turns the bytes of one direction into messages."""

    def __init__(self, kinds: Any) -> None:
        self._decode, self._unread = msgspec.msgpack.Decoder(kinds).decode, bytearray()

    def add(self, data: bytes) -> list[Any]:
        unread, messages = self._unread, []
        unread += data
        while len(unread) > LENGTH.size:
            if len(unread) < (end := LENGTH.size + LENGTH.unpack_from(unread)[0]):
                break
            messages.append(self._decode(unread[LENGTH.size : end]))
            del unread[:end]
        return messages
