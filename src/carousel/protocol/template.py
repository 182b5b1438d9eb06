"""A campaign's command, and how a task's names and paths are put into it. No I/O."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import PurePosixPath
from posixpath import dirname
from unicodedata import normalize
from urllib.parse import quote

from msgspec.structs import replace

from carousel.errors import BadInput
from carousel.protocol import shell
from carousel.protocol.braces import NUMBERED, Scope
from carousel.protocol.commands import is_external
from carousel.protocol.worker import Input

NAME_LIMIT_BYTES = 255  # of one component of a path
MOST_FOLDERS_DEEP = 500  # of a file in an output, so that any program can make its folders
SUBFOLDERS_BYTES = 2_048  # of an input's path, so that the whole is never too long
NO_COLUMNS = Scope()

_SCRIPT = re.compile(r"""[\s;&|<>()$`'"]""")
_SENT_NAME = re.compile(r"(?<![${])\{sent\}/([\w.+-]*\w)")
_COLUMN_VARIABLE = re.compile(r"CAROUSEL_COLUMN_(\w+)", re.ASCII)
_SHELL_VARIABLE = re.compile(r"\$(\{)?(\w+)(?(1)\})", re.ASCII)  # with no default or check
INERT = re.compile(r"[\w./+,:@%=\x80-\U0010ffff-]*")


class UnfitFolder(Exception):
    """The command is sound, but not with this worker's paths in it."""


@dataclass(frozen=True, slots=True)
class Values:
    """What one attempt's placeholders stand for. Paths are absolute."""

    campaign: str
    task: str
    attempt: int
    input_name: str  # of the first input, as the inventory has it
    inputs: Sequence[str]
    inputs_file: str
    output: str
    fields: Mapping[str, str] = field(default_factory=dict)  # as in `Attempt`
    with_folder: Sequence[str] = ()  # if the task reads a folder: that, and any shared files

    @property
    def given(self) -> Sequence[str]:
        """The inputs as the program sees them."""
        return self.with_folder or self.inputs

    @property
    def sent(self) -> str:
        return f"{dirname(self.output)}/sent"


@dataclass(frozen=True, slots=True)
class Invocation:
    argv: list[str]
    stdin: str | None
    stdout: str | None  # this and the required outputs are relative to the output folder
    required: list[str]
    script: str | None = None  # lines for Bash, in place of `argv`
    function: str | None = None  # likewise, as `module:name`


class Template:
    """Raises BadInput for a command that no task could run."""

    def __init__(
        self, command: Sequence[str], required_outputs: Sequence[str], scope: Scope = NO_COLUMNS
    ) -> None:
        self._function = shell.function_of(command)
        command = ["python3"] if self._function or is_external(command) else command
        self._is_script = shell.SCRIPT in command[:1]
        # No earlier release had scripts, so none needs the old rules.
        self._scope = scope = replace(scope, lenient=False) if self._is_script else scope
        self._names = tuple(f"{{{name}}}" for name in scope.names)
        self._words = list(command[self._is_script :])
        for place, word in enumerate((*self._words, *required_outputs)):
            self._check_word(word, is_script=self._is_script and not place)
        redirects: dict[str, str] = {}
        while len(self._words) > 2 and self._words[-2] in {"<", ">"} - redirects.keys():
            target = self._words.pop()
            redirects[self._words.pop()] = target
        if self._is_script and (len(self._words) != 1 or not self._words[0].strip()):
            raise BadInput("a script is one text, and cannot be empty")
        if not self._words or not self._words[0]:
            raise BadInput("the command names no program")
        self._stdin = redirects.get("<")
        if self._stdin == "{inputs}":
            raise BadInput('"<" takes one file, such as {input}')
        self._stdout = self._output_name(redirects[">"]) if ">" in redirects else None
        self._required = [self._output_name(name) for name in required_outputs]
        # Whatever reads such a word, `sh -c` or `python -c`, would run a name as code.
        code = [word for word in self._words if self._is_script or _SCRIPT.search(word)]
        in_script = {key for word in code for key in scope.keys(word)}
        self.columns_in_script = in_script & {*scope.columns}
        self._scripted = bool(in_script - self.columns_in_script)
        self._paths_in_script = any(map(scope.is_path, in_script))

    def check_syntax(self) -> None:
        """For a new command. One that was accepted earlier runs as it is."""
        shell.check_words([] if self._is_script else self._words)
        for target in filter(None, (self._stdin, self._stdout)):
            shell.check_value(target)
        for name in filter(None, (self._stdout, *self._required)):
            check_depth(name)
        for word in (*self._words, self._stdin or ""):
            self._check_sent(word)
            self._check_variables(word)

    def file_name(self, path: str) -> str:
        """What to call an input on the worker's disk."""
        last = path.rpartition("/")[2]
        name = self._plain(PurePosixPath(path).name if last in ("", ".") else last)
        return name if len(name.encode()) <= NAME_LIMIT_BYTES else "input"

    def input_paths(self, folder: str, inputs: Sequence[Input]) -> list[str]:
        """Give each input's path in an attempt's folder.

        Those of one folder in the archive stay together, since programs look for an index or a
        header beside its file. Those of one output lie as they were written. A file or a subfolder
        whose name is taken there gets a folder of its own.
        """
        firsts, owners, paths = dict[str, int](), dict[str, object](), []

        def take(path: str, owner: object) -> bool:
            key = normalize("NFD", path).casefold()  # as some file systems compare names
            return owners.setdefault(key, owner) == owner

        for place, wanted in enumerate(inputs):
            depth, file = wanted.part.depth if wanted.part else 0, self.file_name(wanted.path)
            source, *below = dirname(wanted.path).rsplit("/", depth)
            home = str(firsts.setdefault(source, place))
            for name in below:
                home, source = f"{home}/{self.file_name(name)}", f"{source}/{name}"
                if len(home.encode()) > SUBFOLDERS_BYTES or not take(home, source):
                    home = str(firsts.setdefault(dirname(wanted.path), place))
                    break
            paths.append(f"{folder}/in/{home if take(f'{home}/{file}', place) else place}/{file}")
        return paths

    def fill(self, values: Values) -> Invocation:
        """Raises UnfitFolder rather than put a path where a script would take it apart."""
        if self._paths_in_script and not INERT.fullmatch(folder := dirname(values.output)):
            raise UnfitFolder(
                f"the command has a path inside a script, where {folder!r} would not stay one word."
                " Give this worker a --scratch with no space or punctuation in its path, or have"
                ' the script use "$CAROUSEL_INPUT" and "$CAROUSEL_OUTPUT"'
            )
        for column in self.columns_in_script:
            if not INERT.fullmatch(values.fields[column]):
                raise BadInput(unfit_for_a_script(column, values.fields[column]))
        argv: list[str] = []
        for word in () if self._is_script else self._words:
            if word == "{inputs}":
                argv += map(str, values.given)
                continue
            filled = self._fill(shell.literal(word), values)
            # A name that begins a word must not be read as an option or a response file.
            disguised = word.startswith(self._names) and filled.startswith(("-", "@"))
            argv.append(f"./{filled}" if disguised else filled)
        return Invocation(
            argv,
            None if self._stdin is None else self._fill(self._stdin, values),
            None if self._stdout is None else self._fill_name(self._stdout, values),
            [self._fill_name(name, values) for name in self._required],
            # A file from Windows has CR at each line's end, which Bash would take for text.
            self._fill(self._words[0].replace("\r\n", "\n"), values) if self._is_script else None,
            self._function,
        )

    def _plain(self, name: str) -> str:
        """A name as one component of a path, and as one inert word if a script will hold it."""
        if not name.strip("."):
            return "%2E" * len(name) or "_"
        if self._scripted:
            pieces = (x if self._is_script and _stays(x) else quote(x, safe="") for x in name)
            return re.sub("^-", "%2D", "".join(pieces).replace("~", "%7E"))
        return name.replace("/", "%2F").replace("\0", "%00")

    def _fill(self, word: str, values: Values) -> str:
        if "{" not in word:
            return word
        if word == "{input}" and values.inputs:
            return str(values.given[0])
        return self._scope.fill(word, lambda key: self._value(key, values))

    def _fill_name(self, name: str, values: Values) -> str:
        """A column's text goes in as it is, so it could lead out of the output folder."""
        filled = self._fill(name, values)
        return name if filled is name else _inside_output(filled, filled)

    def _value(self, key: str, values: Values) -> str:
        if numbered := NUMBERED.fullmatch("input0" if key == "input" else key):
            if int(numbered[1]) >= len(values.given):
                raise BadInput(f"the task has too few inputs for {{{key}}}")
            return str(values.given[int(numbered[1])])
        if key == "inputs":
            return " ".join(map(str, values.given))
        if key == "input_name":
            return self._plain(PurePosixPath(values.input_name).name)
        if key == "input_stem":
            return self._plain(PurePosixPath(values.input_name).stem)
        if key == "dataset" and key in self._scope.names:
            if not values.fields.get(key):
                raise BadInput(f"{values.input_name!r} has no dataset in the inventory")
            return self._plain(values.fields[key])
        if key in self._scope.columns:
            return values.fields[key]
        text = str(getattr(values, key))
        return self._plain(text) if key in self._scope.names else text

    def _check_word(self, word: str, is_script: bool) -> None:
        if "\0" in word:
            raise BadInput(f"{word!r} holds a NUL character")
        if word != "{inputs}" and not is_script and "inputs" in self._scope.keys(word):
            raise BadInput(f"{word!r}: {{inputs}} must be a word of its own, except in a `script`")
        for key in self._scope.keys(word, "unknown")[:1]:
            line = next(line for line in word.split("\n") if f"{{{key}}}" in line)
            raise BadInput(
                f"{line[:200]!r}: there is no placeholder {{{key}}}. {self._advice(key)},"
                f" or write {{{{{key}}}}} for the text itself"
            )

        for key in self._scope.keys(word, "unclear")[:1]:
            line = next(line for line in word.split("\n") if f"{{{key}}}" in line)
            raise BadInput(
                f"{line[:200]!r}: {{{key}}} may be the task table's column, or part of a program."
                f" Use $CAROUSEL_COLUMN_{key} for the cell, or write {{{{{key}}}}} for the text"
            )

    def _check_variables(self, word: str) -> None:
        """Refuse a variable that is meant to hold a task's value, and would read as empty."""
        for name in {match[2] for match in _SHELL_VARIABLE.finditer(word)}:
            column = _COLUMN_VARIABLE.fullmatch(name)
            if column and column[1] not in self._scope.columns:
                raise BadInput(
                    f"${name} would be empty: no column {column[1]!r} of a task table was kept at"
                    " submission"
                )
            known = self._scope.is_path(name) or name in self._scope.names + self._scope.columns
            if self._is_script and known and not _may_set(word, name):
                raise BadInput(
                    f"the script never sets ${{{name}}}, so it would be empty. Write {{{name}}} for"
                    f" the placeholder, or ${{{name}:?}} if the variable comes from elsewhere"
                )

    def _advice(self, key: str) -> str:
        scope = self._scope
        if meant := key != "input_dir" and scope.meant(key):
            return f"Write {{{meant[0]}}}"
        known = ", ".join(f"{{{name}}}" for name in scope.paths + scope.names + scope.columns)
        return f"Use one of {known}, or a task table's column that was kept at submission"

    def _check_sent(self, word: str) -> None:
        sent = self._scope.sent
        if "sent" in self._scope.keys(word):
            if not sent:
                raise BadInput("the command has {sent}, but no file is sent: list them in `send`")
            for name in _SENT_NAME.findall(word):
                if not any(its.startswith(name) for its in sent):
                    raise BadInput(f"{{sent}}/{name} is not among those sent: {', '.join(sent)}")

    def _output_name(self, word: str) -> str:
        name = word.removeprefix("{output}/")
        return _inside_output(
            "" if any(map(self._scope.is_path, self._scope.keys(name))) else name, word
        )


def check(
    command: Sequence[str], required_outputs: Sequence[str], scope: Scope = NO_COLUMNS
) -> None:
    Template(command, required_outputs, scope).check_syntax()


def wanted_columns(words: Sequence[str]) -> list[str]:
    """List the keys in these words that a task table's columns could give a meaning."""
    wanted = [key for word in words for key in NO_COLUMNS.possible_columns(word)]
    wanted += (key for word in words for key in _COLUMN_VARIABLE.findall(word))
    dataset = ["dataset"] * any("dataset" in NO_COLUMNS.keys(word) for word in words)
    return list(dict.fromkeys([*wanted, *dataset]))


def as_setting(value: str) -> str:
    """Give the text that a variable of `env` stands for. It takes no placeholder."""
    shell.check_value(value)
    for key in NO_COLUMNS.keys(value)[:1]:
        raise BadInput(
            f"`env` takes no placeholder: give {{{key}}} in the command, or write {{{{{key}}}}}"
            " for the text itself"
        )
    for key in NO_COLUMNS.names + NO_COLUMNS.paths:
        value = value.replace(f"{{{{{key}}}}}", f"{{{key}}}")
    return shell.literal(value)


def unfit_for_a_script(column: str, text: str) -> str:
    return (
        f"the column {column!r} has {text!r}, which a script would not take as one word. Have"
        f' the script use "$CAROUSEL_COLUMN_{column}"'
    )


def check_depth(name: str) -> None:
    if name.count("/") > MOST_FOLDERS_DEEP:
        raise BadInput(f"{name[:60]!r}... is more than {MOST_FOLDERS_DEEP} folders deep")


def _may_set(script: str, variable: str) -> bool:
    """Whether the script has this name before `=`, or as a word, as `for` and `read` do."""
    return bool(re.search(rf"(?<![\w-]){variable}\s*\+?=|\s{variable}(?![^\s;<])", script))


def _stays(character: str) -> bool:
    """Whether a `script` gets this character of a name as it is, although a URL would not."""
    return character in "+=" or (not character.isascii() and character.isprintable())


def _inside_output(name: str, written: str) -> str:
    path = PurePosixPath(name)
    if path.is_absolute() or not path.parts or ".." in path.parts:
        raise BadInput(
            f"{written!r} is not a file inside the output folder: write a name such as"
            ' "result.txt" or "{input_name}.gz"'
        )
    return str(path)
