"""Which braces in a command's word are placeholders, and which belong to another language."""

import difflib
import re
from collections.abc import Callable, Iterator
from typing import Literal

import msgspec

NAMES = ("input_name", "input_stem", "task", "campaign", "attempt")
PATHS = ("input", "inputs", "inputs_file", "output")
NUMBERED = re.compile(r"input(\d{1,4})", re.ASCII)
SPELLING_CUTOFF = 0.75  # `{inptu}` is a slip; awk's `{print}` is not

# `${x}` belongs to a shell, and `{{x}}` stands for a literal `{x}`.
_BRACES = re.compile(r"(?<!\$)(?:\{\{(?P<escaped>[\w.:-]++)\}\}|\{(?P<key>[\w.:-]++)\})")
_COLUMN = re.compile(r"(?=.*[^\W\d_])\w+(?:[.-]\w+)*")  # it has a letter
_AWK_STATEMENTS = ("print", "next", "nextfile", "exit", "getline", "break", "continue", "return")
_THEIRS = re.compile(
    r"(?<![^\s(\[{,:=+])(?:[fF][rR]?|[rR][fF])"  # Python's f-string, unlike "$f" or -F'x'
    r"""(?:"{3}.*?"{3}|'{3}.*?'{3}|"[^"\n]*"|'[^'\n]*')"""
    r"|(?:%|\$\w++(?:->)?)\{+\w++\}"  # curl's %{x}, Perl's $h{x}
    r"|\\(?![tnr]\{)\w++\{+\w++\}"  # a pattern's \p{L}, unlike a tab and then a placeholder
    r"|\bexec +\{\w++\}(?=[<>])",  # Bash names a file descriptor
    re.DOTALL,
)

# An `unclear` key is a column's, where it may as well belong to another language.
Kind = Literal["placeholder", "unknown", "unclear", "text"]


class Scope(msgspec.Struct, frozen=True, array_like=True):
    """What a campaign adds to the placeholders that every command has."""

    columns: tuple[str, ...] = ()  # of its task table
    sent: tuple[str, ...] = ()  # the names under `{sent}`
    # It is from release 0.3 or earlier, which took any unknown key for text, but for a near miss.
    lenient: bool = False

    @property
    def names(self) -> tuple[str, ...]:
        """The placeholders that stand for a name."""
        return NAMES if self.lenient or "dataset" in self.columns else (*NAMES, "dataset")

    @property
    def paths(self) -> tuple[str, ...]:
        return PATHS if self.lenient and not self.sent else (*PATHS, "sent")

    def is_path(self, key: str) -> bool:
        return key in self.paths or bool(NUMBERED.fullmatch(key))

    def meant(self, key: str) -> list[str]:
        """Give the placeholder, if any, that this key may be a slip for."""
        choices = self.names + self.paths + self.columns
        return difflib.get_close_matches(key.lower(), choices, 1, SPELLING_CUTOFF)

    def keys(self, word: str, kind: Kind = "placeholder") -> list[str]:
        """List the keys of this kind that the word has in single braces."""
        return [match["key"] for match, its in self._scan(word) if match["key"] and its == kind]

    def possible_columns(self, word: str) -> list[str]:
        """List the keys whose meaning would change if the task table had such a column."""
        found = (
            match["key"] or match["escaped"]
            for match, kind in self._scan(word)
            if kind == "text" or (kind == "unknown" and match["key"])
        )
        return [key for key in found if _COLUMN.fullmatch(key)]

    def fill(self, word: str, value: Callable[[str], str]) -> str:
        """Replace each placeholder. Double braces become single ones wherever single ones would
        not have been text.
        """
        pieces, end = [], 0
        for match, kind in self._scan(word):
            if kind != "text":
                text = value(match["key"]) if match["key"] else f"{{{match['escaped']}}}"
                pieces += [word[end : match.start()], text]
                end = match.end()
        return "".join([*pieces, word[end:]])

    def _scan(self, word: str) -> Iterator[tuple[re.Match[str], Kind]]:
        theirs = _THEIRS.finditer(word) if "{" in word else iter(())
        span = next(theirs, None)
        for match in _BRACES.finditer(word):
            while span and span.end() <= match.start():
                span = next(theirs, None)
            foreign = span is not None and span.start() <= match.start()
            yield match, self._kind(match["key"] or match["escaped"], foreign)

    def _kind(self, key: str, foreign: bool) -> Kind:
        if key in self.names or self.is_path(key):
            return "placeholder"
        plain = re.fullmatch(r"\w+", key)
        if self.lenient:
            return "unknown" if plain and self.meant(key) else "text"
        if foreign or key in _AWK_STATEMENTS:
            return "unclear" if key in self.columns else "text"
        if key in self.columns:
            return "placeholder"
        if key[0].isdigit() or ".." in key:  # a{3}, or {a..z}
            return "text"
        return "unknown" if plain or self.meant(re.split(r"[.:]", key)[0]) else "text"
