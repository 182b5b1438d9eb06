"""Putting new cartridges on the shelf, all or none, and knowing later that none has gone.

    register/        the SHA-256 that each cartridge came with. It is only ever added to
    .ingest-*/       an ingest's drafts. Once its `plan` is there, the next ingest would finish it

All of it blocks.
"""

import itertools
import os
import re
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from carousel.common import files
from carousel.errors import CarouselError
from carousel.tape.simulator.cartridge import Shelf

DRAFTS, PLAN, LISTING = ".ingest-", "plan", "listing"
_LABEL = re.compile(r"TC(\d{4,6})")


class Ingested(msgspec.Struct):
    inventory: str
    dataset: str
    files: int
    bytes: int
    cartridges: list[str]
    skipped: list[str]  # what was left out of the folder


@contextmanager
def alone(shelf: Shelf) -> Iterator[None]:
    """One ingest at a time, so that any other drafts are those of one that was killed."""
    files.make_folder(shelf.folder)
    descriptor = os.open(shelf.folder, os.O_RDONLY)
    try:
        files.take_lock(descriptor, shelf.folder, wait=True)
        yield
    finally:
        os.close(descriptor)


@contextmanager
def drafting(shelf: Shelf) -> Iterator[Shelf]:
    with tempfile.TemporaryDirectory(prefix=DRAFTS, dir=shelf.folder) as scratch:
        try:
            yield Shelf(Path(scratch))
        finally:  # the plan goes first, since it says that the other drafts are whole
            Path(scratch, PLAN).unlink(missing_ok=True)


def new_labels(shelf: Shelf, count: int) -> list[str]:
    """The label of a cartridge that has gone is not given again."""
    return list(map(_label, itertools.islice(itertools.count(_last_number(shelf) + 1), count)))


def publish(shelf: Shelf, drafts: Shelf, done: Ingested) -> None:
    """The drafts' folder has the inventory too, which appears last."""
    plan = msgspec.structs.replace(done, inventory=str(Path(done.inventory).absolute()))
    files.write_atomic(drafts.folder / PLAN, msgspec.json.encode(plan))
    files.sync(shelf.folder)
    try:
        _shelve(shelf, drafts)
        _list(drafts, Path(done.inventory))
    except BaseException:
        for label in drafts.labels():
            if _is_shelved(shelf, drafts, label):
                _entry(shelf, label).unlink(missing_ok=True)
                shelf.path(label).unlink()
        raise
    files.sync(Path(done.inventory).parent)


def finish_killed(shelf: Shelf) -> list[Ingested]:
    """Returns those that had got as far as their plan."""
    finished = []
    for drafts in _drafts(shelf):
        if _has_begun(shelf, drafts):
            try:
                _shelve(shelf, drafts)
            except FileExistsError:  # an earlier release gave its labels away: `audit` says so
                continue
            if (plan := drafts.folder / PLAN).exists() and (drafts.folder / LISTING).exists():
                finished.append(done := msgspec.json.decode(plan.read_bytes(), type=Ingested))
                files.make_folder(Path(done.inventory).parent)
                with suppress(FileExistsError):
                    _list(drafts, Path(done.inventory))
                files.sync(Path(done.inventory).parent)
                plan.unlink()
        shutil.rmtree(drafts.folder)
    return finished


def audit(shelf: Shelf) -> tuple[dict[str, str], dict[str, str]]:
    """Read every cartridge. By label: the SHA-256 of the sound, and what is wrong with the rest."""
    sound, damaged = {}, {}
    numbered = map(_label, range(1, _last_number(shelf) + 1))
    for label in sorted({*shelf.labels(), *numbered}):
        entry = _entry(shelf, label)
        try:
            cartridge = shelf.open(label)
            cartridge.verify()
            other = entry.exists() and entry.read_bytes() != cartridge.sha256.hex().encode()
        except OSError as error:
            path = error.filename or shelf.path(label)
            damaged[label] = f"{path} cannot be read: {error.strerror}"
            continue
        except CarouselError as error:
            damaged[label] = str(error)
            continue
        if other:
            damaged[label] = f"{shelf.path(label)} is not the cartridge that {entry} records"
        else:
            sound[label] = cartridge.sha256.hex()
    for drafts in filter(lambda one: _has_begun(shelf, one), _drafts(shelf)):
        for label in drafts.labels():
            if not _is_shelved(shelf, drafts, label):
                sound.pop(label, None)
                damaged[label] = (
                    f"{label} is still in {drafts.folder}, since an ingest was cut short: "
                    "give that command again"
                )
    return sound, damaged


def _shelve(shelf: Shelf, drafts: Shelf) -> None:
    """A link, unlike a rename, never replaces a cartridge."""
    for label in drafts.labels():
        if not _is_shelved(shelf, drafts, label):
            os.link(drafts.path(label), shelf.path(label))
    files.sync(shelf.folder)
    for label in shelf.labels():  # also those from before there was a register
        if not (entry := _entry(shelf, label)).exists():
            files.make_folder(entry.parent)
            files.write_atomic(entry, shelf.sha256(label).hex().encode())


def _list(drafts: Shelf, inventory: Path) -> None:
    """By way of a copy, since it may go to another file system."""
    with tempfile.NamedTemporaryFile(dir=inventory.parent) as out:
        shutil.copyfile(drafts.folder / LISTING, out.name)
        os.fchmod(out.fileno(), 0o644)
        os.fsync(out.fileno())
        os.link(out.name, inventory)


def _drafts(shelf: Shelf) -> list[Shelf]:
    return [Shelf(folder) for folder in sorted(shelf.folder.glob(f"{DRAFTS}*"))]


def _has_begun(shelf: Shelf, drafts: Shelf) -> bool:
    """An earlier release wrote no plan."""
    shelved = (_is_shelved(shelf, drafts, label) for label in drafts.labels())
    return (drafts.folder / PLAN).exists() or any(shelved)


def _is_shelved(shelf: Shelf, drafts: Shelf, label: str) -> bool:
    try:
        return shelf.sha256(label) == drafts.sha256(label)
    except CarouselError:
        return False


def _entry(shelf: Shelf, label: str) -> Path:
    return shelf.folder / "register" / f"sha256.{shelf.path(label).stem}"


def _last_number(shelf: Shelf) -> int:
    """Ingests leave no gaps, so every label up to it has been given."""
    labels = [
        *shelf.labels(),
        *(path.suffix[1:] for path in shelf.folder.glob("register/sha256.*")),
    ]
    return max((int(found[1]) for label in labels if (found := _LABEL.fullmatch(label))), default=0)


def _label(number: int) -> str:
    return f"TC{number:04d}"
