"""Between the leader and a storage node. A node handles messages strictly in order."""

from typing import Literal

import msgspec

from carousel.protocol.base import Message, Row


class Copy(Row):
    """One stay of one file in the buffer."""

    copy: int
    file: int
    size: int


class OutputKey(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """The name of one attempt's output."""

    campaign: int
    task: int
    attempt: int


class Address(Row):
    name: str
    url: str
    incarnation: int  # drawn anew each time the node starts
    writable: bool  # reachable, not draining, and with room for outputs
    accepting: bool = False  # reachable and not draining: if full, it has a reserve for results


class Directory(Message):
    """Every storage node, sent to each peer of the leader when it connects and on any change."""

    nodes: list[Address]


class StorageHello(Message):
    name: str
    url: str
    incarnation: int
    most_bytes: int  # the node's own limit, which no share can raise
    share_bytes: int  # in force now; 0 from the node's start until a SetShare
    staged: list[Copy]
    arriving: list[Copy]  # begun; each ends in one Staged or Removed
    output_bytes: int
    output_limit_bytes: int


class SetShare(Message):
    """Admit a new copy only while all that is on disk stays within this."""

    share_bytes: int


class Delete(Message):
    """Unlink copies, arriving ones too. Each is answered in a Removed, even an unknown one, and
    is refused if it arrives afterwards. `lost` is for a spare or written-off copy.
    """

    copies: list[int]
    reason: Literal["released", "lost"] = "released"


class Barrier(Message):
    """Answer once every earlier message has taken effect and been answered."""

    token: int


class BarrierPassed(Message):
    token: int
    buffer_bytes: int  # on disk or set aside for arriving copies


class Staged(Message):
    """Whole, checked and ready to serve."""

    copies: list[Copy]


class Removed(Message):
    """The bytes are gone: on request, or because a transfer broke or a copy proved corrupt."""

    copies: list[int]


class OutputSpace(Message):
    """Sent when `full` changes, and now and then as usage moves."""

    output_bytes: int
    output_limit_bytes: int
    full: bool


class ListOutputs(Message):
    """Ask for the outputs held of a campaign's tasks from `first_task` up to `end_task`."""

    token: int
    campaign: int
    first_task: int
    end_task: int


class OutputListing(Message):
    """Covers every output stored before the request arrived. Both are little-endian int64."""

    token: int
    tasks: bytes
    attempts: bytes


class CollectOutputs(Message):
    keys: list[OutputKey]


class CopyOutputs(Message):
    """Fetch these from the node named `source`, check them and store them durably."""

    keys: list[OutputKey]
    source: str


class OutputsCopied(Message):
    """The answer to one CopyOutputs. `absent`: the source said it has no good copy."""

    source: str
    stored: list[OutputKey]
    absent: list[OutputKey]
    failed: list[OutputKey]


class OutputsLost(Message):
    """These were found corrupt or missing, and are no longer served."""

    keys: list[OutputKey]
