"""The players of players.py, which also hold mirrors, deliver, and note what a judge needs."""

import argparse
import asyncio
import gc
import os
import time
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
import players
from notes import COLUMNS, STORAGE_NODES
from numpy.typing import ArrayLike

from carousel.config import Site
from carousel.net import process
from carousel.protocol import delivery as d
from carousel.protocol import listing
from carousel.protocol import storage as s
from carousel.protocol import worker as w
from carousel.protocol.room import Mirrors, MirrorsHeld

FLUSH_S = 0.5
NOTES: dict[str, list[int]] = {kind: [] for kind in COLUMNS}


def _note(kind: str, numbers: list[int]) -> None:
    at = int(time.time() * 1e6)
    NOTES[kind] += [it for number in numbers for it in (at, number)]


def _holders(attempt: Any) -> tuple[Any, Any]:
    """Give the numbers of the two nodes that have an attempt's output."""
    return attempt % STORAGE_NODES, (attempt + 1) % STORAGE_NODES


class Outputs:
    """One node's outputs. It learns of them from the workers' notes, when a listing begins."""

    def __init__(self, site: Site, number: int) -> None:
        self.folder, self.number = site.folder / "notes", number
        self.rows = np.empty((0, 3), np.int64)  # a campaign, a task and an attempt
        self.collected: list[int] = []
        self.read_bytes: Counter[Path] = Counter()

    def catch_up(self) -> None:
        parts, width = [self.rows], len(COLUMNS["acknowledged"])
        for path in self.folder.glob("acknowledged-*"):
            rows = np.fromfile(path, np.int64, offset=self.read_bytes[path])
            rows = rows[: len(rows) // width * width].reshape(-1, width)
            self.read_bytes[path] += rows.nbytes
            parts.append(rows[(np.array(_holders(rows[:, -1])) == self.number).any(axis=0), -3:])
        rows = np.concatenate(parts)
        rows = rows[~np.isin(rows[:, 2], self.collected)]
        self.rows, self.collected = rows[np.argsort(rows[:, 2], kind="stable")], []

    def page(self, order: s.ListOutputs) -> s.OutputListing:
        if order.after_attempt < 0:
            self.catch_up()
        rows = self.rows[self.rows[:, 2].searchsorted(order.after_attempt, "right") :]
        if order.campaigns is not None:
            rows = rows[np.isin(rows[:, 0], order.campaigns)]
        return s.OutputListing(order.token, *rows[: order.limit].T.tolist())


class Node(players.Node):
    def __init__(self, site: Site, name: str, found: listing.Rows) -> None:
        super().__init__(site, name, found)
        self.mirrors = MirrorsHeld([])
        self.outputs = Outputs(site, site.cluster.storage.index(self.config))

    def hello(self) -> s.StorageHello:
        hello = super().hello()
        self.link.send(self.mirrors)
        return hello

    def receive(self, message: object) -> None:
        send = self.link.send
        match message:
            case d.DeliverOutputs(token=token, delivery_items=items):
                _note("delivered", [it.key.attempt for it in items])
                arrived = [d.Arrival(it.key.attempt, it.templates[0], [1]) for it in items]
                send(d.OutputsDelivered(token, arrived))
            case d.OpenDestination() | d.WriteManifest() | d.ReadManifests():
                if isinstance(message, d.WriteManifest) and not message.intent:
                    _note("listed", [it.attempt for it in message.entries])
                send(d.OrderDone(message.token, mark=message.mark))
            case d.FindOutputs():
                send(d.OrderDone(message.token, found=[True] * len(message.delivery_items)))
            case s.SaveHolds() | s.NameOutputs():
                send(s.OutputsChecked(message.token, []))
            case s.CopyOutputs():
                send(s.OutputsCopied(message.source, message.keys, [], [], message.token))
            case Mirrors():
                self.mirrors = MirrorsHeld(message.wanted, [], message.kept)
                send(self.mirrors)
            case s.CollectOutputs():
                _note("collected", attempts := [key.attempt for key in message.keys])
                self.outputs.collected += attempts
            case s.ListOutputs():
                send(self.outputs.page(message))
            case s.Delete(reason="released"):
                held = self.copies
                _note("released", [held[it].file for it in message.copies if it in held])
                super().receive(message)
            case _:
                super().receive(message)


class Worker(players.Worker):
    def receive(self, message: object) -> None:
        for attempt in message.attempts if type(message) is w.Assign else ():
            number, inputs = attempt.attempt, attempt.inputs
            if inputs[0].part:
                NOTES["read"] += [n for it in inputs if it.part for n in (number, it.part.attempt)]
            else:
                NOTES["given"] += number, sum([it.file + 1 for it in inputs])
        super().receive(message)

    def finish(self, number: int, now: float) -> None:
        super().finish(number, now)
        if number in self.kept:
            self.kept[number][0].receipts = [self.team.receipts[it] for it in _holders(number)]


def _flush(folder: Path, notes: dict[str, ArrayLike]) -> None:
    for kind, numbers in notes.items():
        with (folder / f"{kind}-{os.getpid()}").open("ab") as file:
            np.array(numbers, np.int64).tofile(file)
        del numbers[:]


async def main(args: argparse.Namespace) -> None:
    players.Node, players.Worker = Node, Worker
    site, notes = Site(args.cluster), dict(NOTES)
    gc.disable()
    if args.role == "tape":
        positions = np.load(args.cluster / "positions.npy", "r")
        player = players.Tape(site, positions, players.LEAST_LINGER_S)
    else:
        player = players.Workers(site, args.first, args.slots, args.task_s, args.seed)
        notes |= {"acknowledged": player.acknowledged, "begun": player.begun}
    playing = asyncio.create_task(players.play(player))
    try:
        while not playing.done():
            await asyncio.sleep(FLUSH_S)
            _flush(args.cluster / "notes", notes)
        await playing
    finally:
        _flush(args.cluster / "notes", notes)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=("tape", "workers"))
    parser.add_argument("cluster", type=Path)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--slots", type=int, nargs="*")
    parser.add_argument("--task-s", type=float)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    process.run(arguments.role, main(arguments))
