"""Destinations in memory, which carry out a leader's orders as a storage node would.

An output is one file, whose content is the number of its attempt.
"""

from collections import defaultdict
from itertools import product
from random import Random

from msgspec.structs import replace

from carousel.protocol import delivery as m
from carousel.protocol import paths
from carousel.protocol.commands import Destination
from carousel.protocol.worker import OutputFile

ONE_FILE = [OutputFile("out", 1)]
STANDING = ("delivered", "reinstated")


def _at(route: str, path: str) -> str:
    return f"{route}|/{path}" if route else path


class Place:
    """Its `files` include those at its routes."""

    def __init__(self, mark: str = "") -> None:
        self.mark = mark
        self.files: dict[str, int] = {}
        self.manifests: defaultdict[str, dict[int, list[m.Entry]]] = defaultdict(dict)
        self.intents: defaultdict[str, dict[int, list[m.Entry]]] = defaultdict(dict)
        self.tombstones: set[str] = set()
        self.waiting: set[str] = set()  # the paths of files that are to go to tape
        self.firsts: dict[tuple[str, str], str] = {}  # by URL and name, the folder that claimed it
        self.taped: set[str] = set()

    def refusal(self, order: m.Order) -> m.OrderDone | m.OutputsDelivered | None:
        """Give the answer to an order that is meant for another folder."""
        replaces = self.mark.endswith(m.replacing(order.mark))
        same = order.mark in ("", self.mark) or not self.mark
        if same or (replaces and isinstance(order, m.OpenDestination)):
            return None
        failure = {"outage": "it is another folder", "replaced": order.url * replaces}
        if isinstance(order, m.DeliverOutputs):
            return m.OutputsDelivered(order.token, [], **failure)
        return m.OrderDone(order.token, **failure)

    def deliver(
        self, order: m.DeliverOutputs, delivery_item: m.DeliveryItem, answer: m.OutputsDelivered
    ) -> None:
        attempt, delivery_item = delivery_item.key.attempt, replace(delivery_item, files=ONE_FILE)
        tapes = {route.url: route.on_tape for route in order.routes} | {"": order.on_tape}
        written = filter(None, (delivery_item.templates[0], delivery_item.detour))
        templates = written if delivery_item.holders else delivery_item.templates
        for named, template in product(delivery_item.namings(), templates):
            (path,) = paths.paths_of(named, template)
            copies = {_at(url, path): tapes[url] for url in paths.shares(["out"], order.routes)}
            for copy in copies if delivery_item.holders else ():
                self.files.setdefault(copy, attempt)
            if all(self.files.get(copy) == attempt for copy in copies):
                if waiting := {copy for copy, tape in copies.items() if tape} - self.taped:
                    self.waiting |= waiting
                    answer.archiving.append(attempt)
                else:
                    answer.arrived.append(m.Arrival(attempt, template, [], named.dataset))
                return
        if delivery_item.holders:
            answer.refused.append(m.Refusal(attempt, "in the way"))
        else:
            answer.absent.append(attempt)

    def shows(self, order: m.FindOutputs, delivery_item: m.DeliveryItem) -> bool:
        """As a node does, it goes by the content, which is the attempt."""
        tapes = {route.url: route.on_tape for route in order.routes} | {"": order.on_tape}

        def has(url: str, path: str) -> bool:
            is_sound = self.files.get(_at(url, path)) == delivery_item.key.attempt
            return is_sound and (_at(url, path) in self.taped or not tapes[url])

        ways = product(replace(delivery_item, files=ONE_FILE).namings(), delivery_item.templates)
        urls = paths.shares(["out"], order.routes)
        return any(all(has(url, *paths.paths_of(*way)) for url in urls) for way in ways)

    def gives(self, order: m.ReadBackOutputs, delivery_item: m.DeliveryItem) -> bool:
        """Tell whether one of the order's places has the output's file, with its content."""
        ways = product(replace(delivery_item, files=ONE_FILE).namings(), delivery_item.templates)
        copies = product(paths.shares(["out"], order.routes), ways)
        found = (self.files.get(_at(url, *paths.paths_of(*way))) for url, way in copies)
        return delivery_item.key.attempt in found

    def _remove(self, doomed: m.DoomedPath) -> None:
        """Any of an output's files stands for its ONE_FILE, and so does the lack of any."""
        if doomed.path:
            folder = doomed.path.rpartition("/")[0]
            self.files.pop(_at(doomed.route, f"{folder}/{ONE_FILE[0].name}"), None)
        else:
            gone = [path for path in self.files if doomed.output_id in path.split("/")]
            self.files = {path: it for path, it in self.files.items() if path not in gone}

    def archive(self, rng: Random, lossy: bool = True) -> None:
        """Put some of the files that wait on tape, and lose others from the site's disk."""
        for path in sorted(self.waiting):
            if rng.random() < 0.5:
                self.waiting.remove(path)
                if lossy and rng.random() < 0.3:
                    self.files.pop(path, None)
                elif path in self.files:
                    self.taped.add(path)

    def safe(self, destination: Destination) -> set[int]:
        """The attempts whose file is wherever this destination wants it, and on tape if it asks."""

        def at(route: str) -> set[int]:
            tape = (route or destination.url) in destination.tape_urls
            here = (path for path in self.files if path.rpartition("|/")[0] == route)
            return {self.files[path] for path in here if path in self.taped or not tape}

        return set.intersection(*map(at, paths.shares(["out"], destination.routes)))

    def run_order(self, order: m.Order) -> m.OrderDone:
        """A reading gives one manifest at a time."""
        answer = m.OrderDone(order.token, mark=self.mark, mount="/" * bool(self.mark))
        if isinstance(order, m.OpenDestination):
            name = order.folder.partition("/")[0]
            first = self.firsts.setdefault((order.url, name), order.folder)
            answer.namesake = first != order.folder
        elif isinstance(order, m.WriteManifest) and order.intent:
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
            answer.latest = max(written, default=0)
            answer.entries = folder.get(answer.through, [])
            answer.numbers = [answer.through] * len(answer.entries)
            answer.intent = answer.through in folder.keys() - written.keys()
        elif isinstance(order, m.FindOutputs):
            answer.found = [
                self.shows(order, delivery_item) for delivery_item in order.delivery_items
            ]
        elif isinstance(order, m.ReadBackOutputs):
            answer.found = [
                self.gives(order, delivery_item) for delivery_item in order.delivery_items
            ]
        elif isinstance(order, m.RemoveFiles):
            for doomed in order.paths:
                self._remove(doomed)
            answer.removed = len(order.paths)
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
