"""How many inputs a campaign's tasks have, and whether a command accounts for them."""

import re
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from carousel.errors import BadInput
from carousel.protocol import shell
from carousel.protocol.braces import NUMBERED, Scope
from carousel.protocol.commands import MAX_INPUTS_PER_TASK, Reading
from carousel.protocol.worker import Input

NEEDED_FIELD = "inputs needed"  # in `Attempt.fields`. No column has such a name

_FIRST_VARIABLE = re.compile(r"\bCAROUSEL_INPUT\b")


class Folders(msgspec.Struct, frozen=True, array_like=True):
    """Each task's own input is the folder that has its name, with any number of files."""

    shared: int  # files that follow those
    change_count: int  # of the inventory from which the files were listed


class Arity(msgspec.Struct, frozen=True, array_like=True):
    """A task's own inputs come first. Shared files, or the outputs of `with_raw`, follow them."""

    fewest: int = 1  # own inputs of any task
    most: int = 1
    by_rule: bool = False  # they were grouped by a rule, and not listed in a task table
    followed: bool = False  # each task has further inputs
    by_outputs: bool = False  # some of those are a parent's outputs, which must be read too
    folders: Folders | None = None

    @classmethod
    def of_step(cls, reading: Reading, parent: "Arity") -> "Arity":
        """The parent's matters only with `with_raw`."""
        if reading.with_raw:
            raw = cls(1, MAX_INPUTS_PER_TASK, by_rule=True) if reading.group_by else parent
            return msgspec.structs.replace(raw, followed=True, by_outputs=True)
        unlimited = MAX_INPUTS_PER_TASK if reading.group_by or reading.bytes_per_task else 1
        return cls(1, reading.files_per_task or unlimited, True, bool(reading.shared))

    @property
    def shifts(self) -> bool:
        """Say whether grouping has moved the further inputs to higher numbers."""
        return self.by_rule and self.followed and self.most > 1

    @property
    def needed(self) -> int:
        """Count the inputs that a program must name, if it calls the first one `input`."""
        return self.most + (self.shifts or self.by_outputs)


class Naming(NamedTuple):
    """Which inputs a command names."""

    numbers: set[int]
    names_any: bool
    is_counted: bool  # they must be enough: it has {input}, or neither takes all nor has {input0}
    has_list: bool  # it has {inputs}, which names them all
    takes_all: bool  # by that, or by the file that lists them

    @classmethod
    def of(cls, command: Sequence[str]) -> "Naming":
        """What may be a comment excuses nothing. Nor does `{inputs}` excuse `{input}`, since a
        command that has both may only print the former.
        """
        numbers, first, every = _named([shell.surely_code(word) for word in command])
        all_numbers, any_first, any_every = _named(command)
        first |= any_first and _named([shell.without_comments(word) for word in command])[1]
        finds_others = every or 0 in numbers or not (all_numbers or any_first)
        names_any = bool(all_numbers or any_first or any_every)
        has_list = any("inputs" in Scope().keys(shell.surely_code(word)) for word in command)
        is_counted = first or not finds_others
        return cls(numbers | {0} if first else numbers, names_any, is_counted, has_list, every)


def _named(words: Sequence[str]) -> tuple[set[int], bool, bool]:
    """Return the inputs that these words number, and whether they have `{input}` and `{inputs}`."""
    keys = {key for word in words for key in Scope().keys(word)}
    numbers = {int(match[1]) for match in map(NUMBERED.fullmatch, keys) if match}
    first = "input" in keys or any(map(_FIRST_VARIABLE.search, words))
    every = not keys.isdisjoint(("inputs", "inputs_file"))
    return numbers, first, every or any("CAROUSEL_INPUTS_FILE" in word for word in words)


def first_variable(naming: Naming, paths: Sequence[str], needed: int) -> str:
    """Return the value of `CAROUSEL_INPUT`. Nothing has checked a program whose command names no
    input, so among several inputs it gets a path that cannot be opened, and that says why.
    An empty value would have a shell's `cat $CAROUSEL_INPUT` succeed.
    """
    if naming.names_any or min(needed, len(paths)) == 1:
        return paths[0]
    return f"{paths[0]}_is_only_the_first_input_so_use_CAROUSEL_INPUTS_FILE"


def outputs_among(inputs: Sequence[Input]) -> list[int]:
    """Return the places of the inputs that are files of a parent's outputs."""
    return [place for place, it in enumerate(inputs) if it.part and not it.shared]


def check_outputs(naming: Naming, inputs: Sequence[Input]) -> None:
    """Fail an attempt of a `with_raw` step in which a number may stand for another kind of file
    than in the other tasks, or that would pass over a file of its parent's.

    Only the number of the parent's files is unknown at submission. A command whose numbers go past
    the raw files fits one such number: the least with which all the files that it names exist.
    """
    raw = sum(not it.part for it in inputs)
    if not 0 < raw < len(inputs):
        return
    places, highest = outputs_among(inputs), max(naming.numbers, default=0)
    fitting = max(highest + 1 - (len(inputs) - len(places)), 1)
    is_shifted = highest >= raw and len(places) != fitting
    skips_all = 0 < highest < raw and not naming.takes_all and bool(places)
    if is_shifted or skips_all or (naming.is_counted and not naming.numbers.issuperset(places)):
        them = ", ".join(f"{{input{place}}}" for place in places[:3]) + ", ..." * (len(places) > 3)
        raise BadInput(
            f"the parent's files are {them or 'none'} in this task, so the command may take one"
            " for another file, or some would pass for done unread. Choose among them with `files`"
            " under [inputs], write {inputs} or {inputs_file}, or number all inputs up to the last"
        )


def check(command: Sequence[str], arity: Arity) -> None:
    """Refuse a command that would pass over inputs, or take a grouped file for a shared one."""
    numbers, _, is_counted, *_ = Naming.of(command)
    highest = max(numbers, default=0)
    varies = arity.followed and arity.fewest <= highest and arity.fewest < arity.most
    if varies or (arity.shifts and 0 < highest < arity.most):
        further = "the parent's outputs" if arity.by_outputs else "the shared files"
        raise BadInput(
            f"a task here has up to {arity.most:,} files of its own before {further}, so"
            f" {{input{highest}}} may be the wrong file. Use {{inputs}} or {{inputs_file}}, which"
            f" have {further} last"
        )
    if is_counted and len(numbers) < arity.needed:
        cause = "{input} or $CAROUSEL_INPUT is only" if 0 in numbers else "the command skips"
        raise BadInput(
            f"a task here has several files, and {cause} the first, so others would pass for done"
            " unread. Write {inputs} for them all, and {input0} where the first alone is meant"
        )
