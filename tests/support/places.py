"""Destinations in memory, which carry out a leader's orders as a storage node would.

An output is one file, whose content is the number of its attempt.
"""

from collections import defaultdict

from msgspec.structs import replace

from carousel.protocol import delivery as m
from carousel.protocol import paths
from carousel.protocol.worker import OutputFile

ONE_FILE = [OutputFile("out", 1)]
STANDING = ("delivered", "reinstated")


class Place:
    def __init__(self) -> None:
        self.files: dict[str, int] = {}
        self.manifests: defaultdict[str, dict[int, list[m.Entry]]] = defaultdict(dict)
        self.intents: defaultdict[str, dict[int, list[m.Entry]]] = defaultdict(dict)
        self.tombstones: set[str] = set()

    def deliver(self, parcel: m.Parcel, answer: m.OutputsDelivered) -> None:
        attempt, parcel = parcel.key.attempt, replace(parcel, files=ONE_FILE)
        written = filter(None, (parcel.templates[0], parcel.detour))
        for template in written if parcel.holders else parcel.templates:
            (path,) = paths.paths_of(parcel, template)
            if parcel.holders:
                self.files.setdefault(path, attempt)
            if self.files.get(path) == attempt:
                answer.arrived.append(m.Arrival(attempt, template))
                return
        if parcel.holders:
            answer.refused.append(m.Refusal(attempt, "in the way"))
        else:
            answer.absent.append(attempt)

    def run_order(self, order: m.Order) -> m.OrderDone:
        """A reading gives one manifest at a time."""
        answer = m.OrderDone(order.token)
        if isinstance(order, m.WriteManifest) and order.intent:
            self.intents[order.folder][order.number] = order.entries
        elif isinstance(order, m.WriteManifest):
            self.intents[order.folder].pop(order.number, None)
            its = self.manifests[order.folder].setdefault(order.number, order.entries)
            assert its == order.entries
            self.tombstones |= {it.output_id for it in its if it.event == "collected"}
        elif isinstance(order, m.ReadManifests):
            written = self.manifests[order.folder]
            folder = written if order.whole else self.intents[order.folder] | written
            answer.through = min((n for n in folder if n > order.after), default=0)
            answer.entries = folder.get(answer.through, [])
            answer.intent = answer.through in folder.keys() - written.keys()
        elif isinstance(order, m.RemoveFiles):
            ids = {entry.output_id for entry in order.entries if not entry.files}  # see ONE_FILE
            self.files = {p: it for p, it in self.files.items() if ids.isdisjoint(p.split("/"))}
            for file in (file for entry in order.entries for file in entry.files):
                self.files.pop(file.path.replace(file.name, ONE_FILE[0].name), None)
        return answer

    def standing(self) -> set[int]:
        """The attempts that a reader of the manifests takes for good."""
        last = {
            entry.output_id: entry
            for folder in self.manifests.values()
            for number in sorted(folder)
            for entry in folder[number]
        }
        found = (it for it in last.values() if it.output_id not in self.tombstones)
        return {entry.attempt for entry in found if entry.event in STANDING}
