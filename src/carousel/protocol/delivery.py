"""What the leader has storage nodes do at a destination. The manual describes manifests."""

from collections.abc import Sequence
from typing import Literal

import msgspec

from carousel.protocol.base import Message, Row
from carousel.protocol.storage import OutputKey
from carousel.protocol.worker import OutputFile, OutputPart, Tree

MANIFESTS = ".carousel-manifests"  # the folder of all manifests at a destination
MARKS = ".carousel-folder"  # the folder of the marks that tell one folder from another
REPLACES = (
    "-replaces-"  # in the mark of a folder that has taken another's place, before the old one
)

# `forgotten`: a restore has lost its commit. `collected` is the tombstone, and is final.
Event = Literal["delivered", "superseded", "collected", "forgotten", "reinstated", "outdated"]
LOOKS_AT_ONCE = 16  # the files of a FindOutputs that a node reads side by side


def replacing(mark: str) -> str:
    """Give the end of any mark that replaces this one."""
    return REPLACES + mark.partition("-")[0]


class ListedFile(msgspec.Struct, gc=False):
    """One file of an output, as a manifest gives it."""

    name: str
    path: str  # under its route, or else under the destination
    size: int
    sha256: str
    adler32: str | None = None  # None if no node had the output when it was listed
    url: str = ""  # the node that writes the manifest fills this in
    route: str = ""  # the URL of the route that it took, if any


class ListedFolder(msgspec.Struct, gc=False):
    """One empty folder of an output. Only a destination that is a folder has it."""

    name: str
    path: str  # empty unless the template ends with {file}
    route: str = ""


class Entry(msgspec.Struct, gc=False):
    """One line of a manifest. An output stands if its last line says delivered or reinstated."""

    event: Event
    output_id: str
    campaign: str  # or the redo that made it
    task: str
    task_id: int
    attempt: int
    revision: int
    files: list[ListedFile] = []
    empty_folders: list[ListedFolder] = []
    executables: list[str] = []  # names of its files

    @property
    def listed(self) -> list[ListedFile | ListedFolder]:
        """Give all that has a path."""
        return [*self.files, *(it for it in self.empty_folders if it.path)]

    @property
    def weight(self) -> int:
        return len(self.files) + len(self.empty_folders) or 1


class ManifestPage(msgspec.Struct):
    """The entries of the next few manifests, in order. There are none once all have been read."""

    cursor: str  # to read on from
    entries: list[Entry] = []


class DeliveryItem(Row):
    """An output to deliver, with all that its paths are made of."""

    key: OutputKey
    output_id: str
    campaign: str
    task: str
    revision: int
    files: list[OutputFile]  # each with its checksum
    templates: list[str]  # it is written under the first, and may be found under any
    holders: list[str] = []  # which may have left drafts of it. With none, it is only looked for
    dataset: str = ""  # if a template needs it
    elsewhere: dict[str, list[str]] = {}  # templates by earlier URL, where it is looked for too
    detour: str = ""  # the template to use if a forgotten output has its paths, or could take them
    former_datasets: list[str] = []  # under which it is looked for too
    tree: Tree = msgspec.field(default_factory=Tree)

    def namings(self) -> list["DeliveryItem"]:
        """Give the item under each name that its dataset has had, the present one first."""
        return [self, *(msgspec.structs.replace(self, dataset=it) for it in self.former_datasets)]


class Target(Row):
    """A place at which an order has work to do."""

    url: str
    mark: str
    on_tape: bool
    files: Sequence[str] = ()  # of a route: patterns of the names that take it


class DeliverOutputs(Message):
    """Create the files of these outputs, and read them back."""

    token: int
    url: str  # of a folder or an object store
    mark: str  # that a folder must have
    delivery_items: list[DeliveryItem]
    on_tape: bool = False  # an output arrives only once the site has archived it
    routes: list[Target] = []
    mounts: list[str] = []  # as in OpenDestination
    drops: bool = False  # the nodes' copies go once an output has arrived


class Arrival(Row):
    """An output whose files the destination has shown."""

    attempt: int
    template: str
    adler32s: list[int] = []  # of its files; with no copy, they may be NO_CHECKSUM or absent
    dataset: str | None = None  # in its paths, if it was only looked for


class Refusal(Row):
    """Something else is in an output's way at the destination."""

    attempt: int
    cause: str


class OutputsDelivered(Message):
    """The answer to one DeliverOutputs: the outputs that arrived, and why the others did not."""

    token: int
    arrived: list[Arrival]
    absent: list[int] = []  # attempts of which this node has no good copy
    refused: list[Refusal] = []
    outage: str = ""  # the destination failed, and the rest were not tried
    failed: list[int] = []  # the attempts that met the outage
    archiving: list[int] = []  # those whose files are there, but not yet on tape
    elsewhere: list[int] = []  # those that were found at an earlier destination
    mounts: list[str] = []  # the mount points below a folder into which paths have led
    replaced: str = ""  # as in OrderDone
    bare: bool = False  # with an outage: a share that has no mark of its own is gone


class OpenDestination(Message):
    """Check that it works. If the order has no mark, learn the folder's, or give it one. If its
    operator has replaced the folder that has the order's mark, learn the new one's.
    """

    token: int
    url: str
    mark: str
    first: bool  # nothing has been delivered yet, so a missing folder is made
    mounts: list[str] = []  # where destinations have been mounted; none is made in a bare one
    may_be_empty: bool = True  # False if others have delivered there, to an unknown mount
    folder: str = ""  # under MANIFESTS: it claims its campaign's name here
    seen_by: str = ""  # the node that has found the mark, if this one is only to confirm that


class WriteManifest(Message):
    """Create a manifest in this folder under MANIFESTS, and then remove its intent."""

    token: int
    url: str
    mark: str
    folder: str
    number: int
    entries: list[Entry]
    intent: bool = False  # create only the intent: the same lines, which only a restore reads
    previous: int = 0  # the number of the latest manifest that is known to be there


class ReadManifests(Message):
    """Read the next few manifests of this folder."""

    token: int
    url: str
    mark: str
    folder: str
    after: int
    # Otherwise it is for a restore, which gets intents too, and of manifests only the first files.
    whole: bool = False
    past_gaps: bool = False  # the reader can do without manifests that are lost
    past_replacement: bool = True  # or at least without those of a folder that this one replaced


class DoomedPath(Row):
    """One path that a tombstone lists."""

    task: int
    attempt: int
    output_id: str
    path: str  # empty for an output that has nothing to remove
    route: str = ""
    is_folder: bool = False


def doomed_paths(tombstones: Sequence[Entry]) -> list[DoomedPath]:
    """Return at least one path for each tombstone. An output's paths at one route are adjacent."""
    found = []
    for entry in tombstones:
        output = entry.task_id, entry.attempt, entry.output_id
        found += [
            DoomedPath(*output, it.path, it.route, isinstance(it, ListedFolder))
            for it in sorted(entry.listed, key=lambda it: it.route)
        ] or [DoomedPath(*output, "")]
    return found


class RemoveFiles(Message):
    """Remove the first few of these paths. Only a path with its output's id is ever removed.

    No other output gets such a path, so the order is safe however late it is carried out.
    """

    token: int
    url: str
    mark: str
    paths: list[DoomedPath]
    routes: list[Target] = []
    mounts: list[str] = []  # as in OpenDestination
    on_tape: bool = False  # the site can say what it has archived


class FindOutputs(Message):
    """Look for the files of the first few of these outputs, each at its path and with its bytes."""

    token: int
    url: str
    mark: str
    delivery_items: list[DeliveryItem]
    on_tape: bool = False  # a file counts only if the site has it on tape
    routes: list[Target] = []
    mounts: list[str] = []  # as in OpenDestination
    past_errors: bool = False  # a file that fails counts as missing, if its place is sound
    # The nodes' copies of these files. They give the Adler-32s for a site that has one offline.
    copies: list[OutputPart] = []


class ReadBackOutputs(Message):
    """Store the first few of these outputs on this node again, from their delivered files."""

    token: int
    url: str
    mark: str
    delivery_items: list[DeliveryItem]
    sha256s: list[bytes]  # of each whole output
    on_tape: bool = False  # a file that is offline is recalled
    routes: list[Target] = []
    mounts: list[str] = []  # as in OpenDestination
    past_errors: bool = False  # as in FindOutputs
    only_checked: list[int] = []  # attempts that nodes have: they are read through, and not stored


Order = (
    DeliverOutputs
    | OpenDestination
    | WriteManifest
    | ReadManifests
    | RemoveFiles
    | FindOutputs
    | ReadBackOutputs
)


class OrderDone(Message):
    """The answer to any order but DeliverOutputs."""

    token: int
    outage: str = ""
    mark: str = ""  # these three are for OpenDestination
    mount: str = ""
    namesake: bool = False  # another campaign claimed the name first
    entries: list[Entry] = []  # and these for ReadManifests
    through: int = 0  # the number of the last that was read; 0 if there was none
    intent: bool = False  # the entries are those of one intent, which has no manifest yet
    numbers: list[int] = []  # of the manifest that each entry is from
    previous: int = 0  # what the intent names as the manifest before it
    latest: int = 0  # the number of the folder's last manifest, read or not
    lost: list[int] = []  # the numbers of manifests that an operator has declared lost
    replaced: str = ""  # with an outage: the URL of a folder that its operator has replaced
    # For FindOutputs and ReadBackOutputs: of the order's first outputs, and of at least one.
    found: list[bool] = []
    recalling: list[int] = []  # attempts that were not read back, since they are being recalled
    removed: int = 0  # for RemoveFiles: how many of its first paths, and at least one
