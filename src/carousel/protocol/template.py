"""A campaign's command, and how a task's names and paths are put into it. No I/O."""

import difflib
import re
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path, PurePosixPath
from urllib.parse import quote

from carousel.errors import BadInput
from carousel.protocol import shell

NAMES = ("input_name", "input_stem", "task", "campaign", "attempt")
PATHS = ("input", "inputs", "inputs_file", "output")
NAME_LIMIT_BYTES = 255  # of one component of a path
MOST_FOLDERS_DEEP = 500  # of a file in an output, so that any program can make its folders
SPELLING_CUTOFF = 0.75  # `{inptu}` is a slip; awk's `{print}` is not

# `${x}` belongs to a shell, and `{{x}}` stands for a literal `{x}`.
_BRACES = re.compile(r"(?<!\$)(?:\{\{(?P<escaped>\w+)\}\}|\{(?P<key>\w+)\})")
_NUMBERED = re.compile(r"input(\d{1,4})", re.ASCII)
_SCRIPT = re.compile(r"""[\s;&|<>()$`'"]""")
_INERT = re.compile(r"[\w./+,:@%=\x80-\U0010ffff-]*")


class UnfitFolder(Exception):
    """The command is sound, but not with this worker's paths in it."""


@dataclass(frozen=True, slots=True)
class Values:
    """What one attempt's placeholders stand for. Paths are absolute."""

    campaign: str
    task: str
    attempt: int
    input_name: str  # of the first input, as the inventory has it
    inputs: Sequence[Path]
    inputs_file: Path
    output: Path


@dataclass(frozen=True, slots=True)
class Invocation:
    argv: list[str]
    stdin: str | None
    stdout: str | None  # this and the required outputs are relative to the output folder
    required: list[str]
    script: str | None = None  # lines for Bash, in place of `argv`


class Template:
    """Raises BadInput for a command that no task could run."""

    def __init__(self, command: Sequence[str], required_outputs: Sequence[str]) -> None:
        self._is_script = shell.SCRIPT in command[:1]
        self._words = list(command[self._is_script :])
        for place, word in enumerate((*self._words, *required_outputs)):
            _check_word(word, is_script=self._is_script and not place)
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
        self._stdout = _output_name(redirects[">"]) if ">" in redirects else None
        self._required = [_output_name(name) for name in required_outputs]
        # Whatever reads such a word, `sh -c` or `python -c`, would run a name as code.
        code = [word for word in self._words if self._is_script or _SCRIPT.search(word)]
        in_script = {key for word in code for key in _keys(word)}
        self._scripted, self._paths_in_script = bool(in_script), bool(in_script - {*NAMES})

    def check_syntax(self) -> None:
        """For a new command. One that was accepted earlier runs as it is."""
        shell.check_words([] if self._is_script else self._words)
        for target in filter(None, (self._stdin, self._stdout)):
            shell.check_value(target)
        for name in filter(None, (self._stdout, *self._required)):
            check_depth(name)

    def file_name(self, path: str) -> str:
        """What to call an input on the worker's disk."""
        name = self._plain(PurePosixPath(path).name)
        return name if len(name.encode()) <= NAME_LIMIT_BYTES else "input"

    def fill(self, values: Values) -> Invocation:
        """Raises UnfitFolder rather than put a path where a script would take it apart."""
        if self._paths_in_script and not _INERT.fullmatch(folder := str(values.output.parent)):
            raise UnfitFolder(
                f"the command has a path inside a script, where {folder!r} would not stay one word."
                " Give this worker a --scratch with no space or punctuation in its path, or have"
                ' the script use "$CAROUSEL_INPUT" and "$CAROUSEL_OUTPUT"'
            )
        argv: list[str] = []
        for word in () if self._is_script else self._words:
            if word == "{inputs}":
                argv += map(str, values.inputs)
                continue
            filled = self._fill(shell.literal(word), values)
            # A name that begins a word must not be read as an option or a response file.
            disguised = word.startswith("{") and filled.startswith(("-", "@"))
            argv.append(f"./{filled}" if disguised else filled)
        return Invocation(
            argv,
            None if self._stdin is None else self._fill(self._stdin, values),
            None if self._stdout is None else self._fill(self._stdout, values),
            [self._fill(name, values) for name in self._required],
            # A file from Windows has CR at each line's end, which Bash would take for text.
            self._fill(self._words[0].replace("\r\n", "\n"), values) if self._is_script else None,
        )

    def _plain(self, name: str) -> str:
        """A name as one component of a path, and as one inert word if a script will hold it."""
        if not name.strip("."):
            return "%2E" * len(name) or "_"
        if self._scripted:
            return re.sub("^-", "%2D", quote(name, safe="").replace("~", "%7E"))
        return name.replace("/", "%2F").replace("\0", "%00")

    def _fill(self, word: str, values: Values) -> str:
        def replace(match: re.Match[str]) -> str:
            if escaped := match["escaped"]:
                return f"{{{escaped}}}" if _known(escaped) or _meant(escaped) else match[0]
            return self._value(match["key"], values) if _known(match["key"]) else match[0]

        return _BRACES.sub(replace, word)

    def _value(self, key: str, values: Values) -> str:
        if numbered := _NUMBERED.fullmatch("input0" if key == "input" else key):
            if int(numbered[1]) >= len(values.inputs):
                raise BadInput(f"the task has too few inputs for {{{key}}}")
            return str(values.inputs[int(numbered[1])])
        if key == "inputs":
            return " ".join(map(str, values.inputs))
        if key == "input_name":
            return self._plain(PurePosixPath(values.input_name).name)
        if key == "input_stem":
            return self._plain(PurePosixPath(values.input_name).stem)
        text = str(getattr(values, key))
        return self._plain(text) if key in NAMES else text


def check(command: Sequence[str], required_outputs: Sequence[str]) -> None:
    Template(command, required_outputs).check_syntax()


def check_depth(name: str) -> None:
    if name.count("/") > MOST_FOLDERS_DEEP:
        raise BadInput(f"{name[:60]!r}... is more than {MOST_FOLDERS_DEEP} folders deep")


def _known(key: str) -> bool:
    return key in NAMES or key in PATHS or bool(_NUMBERED.fullmatch(key))


def _meant(key: str) -> list[str]:
    return difflib.get_close_matches(key.lower(), NAMES + PATHS, 1, SPELLING_CUTOFF)


def _keys(word: str) -> set[str]:
    return {match["key"] for match in _BRACES.finditer(word) if _known(match["key"] or "")}


def _check_word(word: str, is_script: bool) -> None:
    if "\0" in word:
        raise BadInput(f"{word!r} holds a NUL character")
    if word != "{inputs}" and not is_script and "inputs" in _keys(word):
        raise BadInput(f"{word!r}: {{inputs}} must be a word of its own, except in a `script`")
    for match in _BRACES.finditer(word):
        key = match["key"]
        if key and not _known(key) and (meant := _meant(key)):
            raise BadInput(
                f"{word!r}: there is no placeholder {{{key}}}. Write {{{meant[0]}}},"
                f" or {{{{{key}}}}} for the text itself"
            )


def _output_name(word: str) -> str:
    path = PurePosixPath(word.removeprefix("{output}/"))
    if path.is_absolute() or not path.parts or ".." in path.parts or _keys(str(path)) - {*NAMES}:
        raise BadInput(
            f"{word!r} is not a file inside the output folder: write a name such as"
            ' "result.txt" or "{input_name}.gz"'
        )
    return str(path)
