"""The work on an attempt's folder. It all blocks, and runs outside the worker's own process."""

import contextlib
import errno
import hashlib
import os
import stat
from collections.abc import Sequence
from pathlib import Path
from typing import Self

import msgspec

from carousel.common import files, streams
from carousel.errors import BadInput
from carousel.protocol import attachments, counters, patterns, requirements
from carousel.protocol.template import Template, Values
from carousel.protocol.worker import (
    MAX_EMPTY_FOLDERS_CHARACTERS,
    Attempt,
    Input,
    Payload,
    Tree,
    log_name,
)
from carousel.transfer.survey import Survey, survey
from carousel.worker import fullness, spares, writeback
from carousel.worker.collect import collect, empty_output, files_under
from carousel.worker.outcomes import NoResult
from carousel.worker.removal import remove_tree

SCRIPT_FILE, COUNTERS_FILE = "script", "counters"


def lay_out(folder: str, inputs: list[Input], values: Values, spare: str) -> None:
    """The first input is to be written over the file in the folder `spare`."""
    try:
        os.mkdir(folder)
    except FileNotFoundError:  # a site's cleaner has removed an idle worker's empty folders
        os.makedirs(os.path.dirname(folder), mode=0o700, exist_ok=True)
        os.mkdir(folder)
    for name in ("in", "work", "out"):
        os.mkdir(f"{folder}/{name}")
    for path in set(map(os.path.dirname, values.inputs)):
        os.makedirs(path, exist_ok=True)
    if spare:
        with contextlib.suppress(OSError):
            os.rename(f"{spare}/{spares.NAME}", values.inputs[0])
        remove_tree(spare)
    listing = [
        {"name": wanted.path, "path": path, "size": wanted.size}
        for wanted, path in zip(inputs, values.inputs, strict=True)
    ]
    streams.write_new(values.inputs_file, msgspec.json.encode(listing))


def complete_inputs(
    folder: str, inputs: list[Input], paths: Sequence[str], template: Template
) -> None:
    """Give the outputs among these inputs, which have come, their modes and empty folders."""
    for place, wanted in enumerate(inputs):
        if not (part := wanted.part):
            continue
        if part.executable:
            files.let_run(paths[place])
        if part.empty_folders is None:
            limit = f"their names have over {MAX_EMPTY_FOLDERS_CHARACTERS:,} characters"
            advice = f"{limit}: give the step `files`, or a smaller `files_per_task`"
            raise NoResult("failed", "too many empty folders among the inputs", advice)
        for name in filter(None, part.empty_folders.split("\0")):
            below = "/".join(map(template.file_name, name.split("/")))
            try:
                os.makedirs(f"{folder}/in/{place}/{below}", exist_ok=True)
            except OSError as error:
                if error.errno not in (errno.EEXIST, errno.ENOTDIR, errno.ENAMETOOLONG):
                    raise
                raise NoResult("failed", "an input's folder cannot be made", str(error)) from None


def unpack_if_sound(path: Path, sha256: str, target: Path) -> bool:
    """Unpack the attachment at `path`, unless it is gone or has another checksum."""
    try:
        attachment = path.read_bytes()
    except OSError:
        return False
    if sound := hashlib.sha256(attachment).hexdigest() == sha256:
        attachments.unpack(attachment, target)
    return sound


class Expected(msgspec.Struct):
    """What an output must hold."""

    required: list[str]
    logs: list[str]  # these go first in the output, and are no result
    may_have_no_file: bool
    may_have_no_byte: bool
    kept_bytes: int  # an output of up to this size is returned with its data

    @classmethod
    def of(cls, attempt: Attempt, payload: Payload, required: list[str], kept_bytes: int) -> Self:
        logs, allowed = [log_name(attempt.attempt)] * payload.keep_logs, payload.allow_empty_output
        # An empty file is a fair result of empty inputs.
        fair = allowed or not any(wanted.size for wanted in attempt.inputs)
        return cls(required, logs, allowed, fair, kept_bytes)


def take_output(
    folder: str, values: Values, expected: Expected, log_tail: str, lent: Sequence[int]
) -> tuple[Survey, Tree]:
    """Check the output, hand back the inputs at the places `lent`, and perhaps put a spare in
    `spare_of(folder)`. Raises NoResult.
    """
    spent_bytes, *_ = map(writeback.check, values.inputs)
    if os.access(values.sent, os.F_OK):
        for path in files_under(Path(values.sent)):
            writeback.check(path)
        remove_tree(values.sent)
    sizes, tree = collect(values.output, expected.required, log_tail)
    for name in sizes:
        writeback.flush(f"{values.output}/{name}")
    for name in expected.logs:
        del sizes[name]
    allowed = expected.may_have_no_byte if sizes else expected.may_have_no_file
    if not (any(sizes.values()) or allowed):
        logs = (f"{values.output}/{name}" for name in expected.logs)
        ours = (*values.inputs, values.inputs_file, f"{folder}/{SCRIPT_FILE}", *logs)
        raise empty_output(Path(folder), set(map(Path, ours)), log_tail)
    output = survey(values.output, expected.logs + sorted(sizes), expected.kept_bytes)
    for place in lent:
        if os.path.realpath(spent := values.inputs[place]) == spent:  # and no file elsewhere
            with contextlib.suppress(OSError):
                os.rename(spent, handed_back(folder, place))
    if spent_bytes >= spares.LEAST_BYTES:
        spare = Path(spare_of(folder), spares.NAME)
        spares.set_aside(Path(values.inputs[0]), Path(values.inputs_file), spare)
    return output, tree


def leave_only_output(folder: str) -> None:
    remove_tree(f"{folder}/in")
    remove_tree(f"{folder}/work")


def read_counters(folder: str, log_tail: str) -> str:
    """Encode the counters that the command has written, if any. Raises NoResult for bad ones."""
    if not os.access(path := f"{folder}/{COUNTERS_FILE}", os.F_OK, follow_symlinks=False):
        return ""
    try:
        if not (stat.S_ISREG(os.lstat(path).st_mode) and os.access(path, os.R_OK)):
            raise BadInput("it is not a plain file that can be read")
        writeback.flush(path)
        with open(path, "rb") as file:
            return counters.from_file(file.read(counters.MAX_FILE_BYTES + 1))
    except BadInput as error:
        advice = f"$CAROUSEL_COUNTERS: {error}. Each line is a name and a number: `events 1200`"
        raise NoResult("failed", "bad counters", f"{log_tail}\n{advice}".lstrip("\n")) from None


def check_counters(rules: list[str], encoded: str, log_tail: str) -> None:
    """Raise NoResult if the counters break the campaign's `require`."""
    if broken := requirements.first_broken(rules, encoded):
        raise NoResult("failed", broken[0], f"{log_tail}\n{broken[1]}".lstrip("\n"))


def check_partial(read: list[str], names: list[str], log_tail: str) -> None:
    """Raise NoResult if a reduction's next round would pass over this output, and so lose it."""
    if read and not any(map(patterns.matcher(read), names)):
        advice = f"the next round reads only {', '.join(read)}: name the command's output so"
        raise NoResult("failed", "no output to reduce", f"{log_tail}\n{advice}".lstrip("\n"))


def remove_all(scratch: str, folders: list[str]) -> list[str]:
    """Returns those that could not be removed whole."""
    fullness.look(scratch)
    for folder in folders:
        remove_tree(folder)
    return [folder for folder in folders if os.path.lexists(folder)]


def handed_back(folder: str, place: int) -> str:
    return f"{folder}/lent-{place}"


def spare_of(folder: str) -> str:
    return "/spare-".join(folder.rsplit("/", 1))
