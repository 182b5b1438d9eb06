"""The work on an attempt's folder. It all blocks, and runs outside the worker's own process."""

import contextlib
import hashlib
import os
from pathlib import Path

import msgspec

from carousel import streams
from carousel.protocol import attachments
from carousel.protocol.template import Values
from carousel.protocol.worker import Input
from carousel.storage.client import Survey, survey
from carousel.worker import writeback
from carousel.worker.collect import collect, empty_output, files_under
from carousel.worker.removal import remove_tree
from carousel.worker.spares import set_aside

SPARE = "spare"
SCRIPT_FILE = "script"


def lay_out(folder: Path, inputs: list[Input], values: Values, spare: Path | None) -> None:
    """The first input is to be written over the file in the folder `spare`."""
    # A site's cleaner may have removed an idle worker's empty folder, and those above it.
    folder.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    for path in (folder, folder / "in", folder / "work", values.output):
        path.mkdir()
    for path in values.inputs:
        path.parent.mkdir()
    if spare:
        with contextlib.suppress(OSError):
            (spare / SPARE).rename(values.inputs[0])
        remove_tree(spare)
    listing = [
        {"name": wanted.path, "path": str(path), "size": wanted.size}
        for wanted, path in zip(inputs, values.inputs, strict=True)
    ]
    values.inputs_file.write_bytes(msgspec.json.encode(listing))


def unpack_if_sound(path: Path, sha256: str, target: Path) -> bool:
    """Unpack the attachment at `path`, unless it is gone or has another checksum."""
    try:
        attachment = path.read_bytes()
    except OSError:
        return False
    if sound := hashlib.sha256(attachment).hexdigest() == sha256:
        attachments.unpack(attachment, target)
    return sound


def copy_and_sum(source: Path, path: Path) -> tuple[int, int]:
    """The size and the Adler-32 of the copy."""
    streams.copy_over(source, path)
    return path.stat().st_size, streams.adler32_of(path)


class Expected(msgspec.Struct):
    """What an output must hold."""

    required: list[str]
    logs: list[str]  # these go first in the output, and are no result
    may_have_no_file: bool
    may_have_no_byte: bool


def clear_up(folder: Path, values: Values, expected: Expected, log_tail: str) -> tuple[Survey, int]:
    """Leaves only the output. Returns its files in order, and the size of the file that is now
    in `spare_of(folder)`, if there is one. Raises NoResult.
    """
    for path in (*values.inputs, *files_under(values.sent)):
        writeback.check(path)
    if os.path.lexists(values.sent):
        remove_tree(values.sent)
    sizes = collect(values.output, expected.required, log_tail)
    for name in sizes:
        writeback.flush(values.output / name)
    for name in expected.logs:
        del sizes[name]
    allowed = expected.may_have_no_byte if sizes else expected.may_have_no_file
    if not (any(sizes.values()) or allowed):
        logs = (values.output / name for name in expected.logs)
        raise empty_output(
            folder, {*values.inputs, values.inputs_file, folder / SCRIPT_FILE, *logs}, log_tail
        )
    output = survey(values.output, expected.logs + sorted(sizes))
    spare_bytes = set_aside(values.inputs[0], values.inputs_file, spare_of(folder) / SPARE)
    remove_tree(folder / "in")
    remove_tree(folder / "work")
    return output, spare_bytes


def remove_all(folders: list[Path]) -> list[Path]:
    """Returns those that could not be removed whole."""
    for folder in folders:
        remove_tree(folder)
    return [folder for folder in folders if os.path.lexists(folder)]


def spare_of(folder: Path) -> Path:
    return folder.with_name(f"spare-{folder.name}")
