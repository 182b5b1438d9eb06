"""Words that only a shell would understand. No shell reads a campaign, so they are refused."""

import re
from collections.abc import Sequence
from pathlib import PurePosixPath

from carousel.errors import BadInput

SHELLS = ("sh", "bash", "dash", "ksh", "zsh", "csh", "tcsh")

# These may also be a separator, as in `cut -d "|" -f 1`, so they count only before a program.
_JOINT = re.compile(r"\|[|&]?|&&?|;")
_PROGRAM = re.compile(r"[\w./][\w./+-]*(?: .*)?")
_REDIRECT = re.compile(
    r"[12&]?>>?|<|[12]?>&[12]|(?:[12&]>|>)>?(?:[A-Za-z_./{][^\s<>]*)|<\{input\S*"
)
_IN_PATH = r"(?:[\w./:=+,@-]|\{\w+\})*+"
# Where other text touches it, a name must be all in capitals: `Outer$Inner` is a class.
_VARIABLE = re.compile(
    r"(?:--?[\w-]+=|[\w./:-]*[/:])?\$(?:[A-Z_]\w*|\{[A-Z_]\w*\})(?:[/:]\S*)?"
    rf"|{_IN_PATH}(?:\$(?:[A-Z_][A-Z\d_]++(?![a-z])|\{{[A-Z_]\w*\}}){_IN_PATH})++"
)
_HOME = re.compile(r"~/\S*")
# In a script: what is only text, and the patterns of a `case`.
_TEXT = re.compile(
    r"""\\.|'[^']*+'|"(?:\\.|[^"\\])*+"|(?<!\S)#[^\n]*+|\$\{[^{}]*+\}"""
    r"""|(?:\bin|;;)\s++\(?[^\s()|;]++(?: ?\| ?[^\s()|;]++)++\)""",
    re.DOTALL,
)
_HERE_DOCUMENT = re.compile(
    r"""(?<!<)<<-? ?(['"]?)(?P<end>[A-Za-z_]\w{0,63}+)\1(?P<rest>[^\n]{0,999}+)"""
    r"""(?:\n[^\n]*+){0,999}?\n\t*+(?P=end)(?![^\n])"""
)
# A test or a sum, in which `|` is an operator, unless it runs a command.
_EXPRESSION = re.compile(
    r"\[\[ (?:(?!\$\(| \]\])[^`\n]){0,999}+ \]\]"
    r"|\(\((?:[^()`]|(?<!\$)\([^()`]{0,99}+\)){0,999}+\)\)"
)
_TAKES_A_VALUE = re.compile(r"[-+][A-Za-z]*[oO]c?|--rcfile|--init-file")
_CANNOT_FAIL = re.compile(
    r"(?:^|(?<=[;&(\n`]))[ \t]*+(?:echo|printf|seq|yes)\b[^|;&()\n`]*+\|(?!\|)"
)
_PIPE = re.compile(r"(?<![|>])\|(?!\|)")


def literal(word: str) -> str:
    """`{{WORD}}` stands for a word that would be refused, and any other word for itself."""
    inside = word[2:-2]
    known = any(syntax.fullmatch(inside) for syntax in (_JOINT, _REDIRECT, _VARIABLE, _HOME))
    return inside if known and word == f"{{{{{inside}}}}}" else word


def check_value(word: str) -> None:
    if _VARIABLE.fullmatch(word) or _HOME.fullmatch(word):
        raise _refusal(word, "nothing expands it", "write the value out")


def check_words(words: Sequence[str]) -> None:
    """`words` is a command without the redirects at its end."""
    in_shell = False
    for before, word, after in zip(["", *words], words, [*words[1:], ""], strict=False):
        in_shell |= PurePosixPath(before).name in SHELLS
        if in_shell and re.fullmatch(r"-[a-z]*c", before):
            continue
        check_value(word)
        joins = _JOINT.fullmatch(word) and (_PROGRAM.fullmatch(after) or word + after == "&")
        if joins or _REDIRECT.fullmatch(word):
            raise _refusal(
                word,
                'the command runs without a shell, and may only end in "<", PATH and ">", NAME',
                'use ["bash", "-eo", "pipefail", "-c", SCRIPT]',
            )


def check_pipelines(words: Sequence[str]) -> None:
    """A shell reports only a pipeline's last stage, so one whose first fails half-way exits 0."""
    names = [PurePosixPath(word).name for word in words]
    shells = [at for at, name in enumerate(names) if name in SHELLS and not name.endswith("csh")]
    if not shells or any("pipefail" in word for word in words):
        return
    for script in (_script_in(words[at + 1 :]) for at in shells):
        code = _TEXT.sub(_code_in, _HERE_DOCUMENT.sub(r"\g<rest>", script))
        if _PIPE.search(_CANNOT_FAIL.sub("_ ", _EXPRESSION.sub("_", code))):
            raise BadInput(
                "the script has a pipeline, and a shell would hide the failure of any stage but"
                ' the last, so that a cut-off output would commit: use ["bash", "-eo",'
                ' "pipefail", "-c", SCRIPT]. If a stage is meant to fail, as before `head` or'
                ' as `grep` does with no match, say so with "+o" in place of "-eo"'
            )


def _script_in(arguments: Sequence[str]) -> str:
    """What a shell is given with `-c`. Its options end at the first word that is none."""
    given = False
    for before, word in zip(["", *arguments], arguments, strict=False):
        if word.startswith(("-", "+")):
            given |= bool(re.fullmatch(r"-[A-Za-z]*", word)) and "c" in word
        elif not _TAKES_A_VALUE.fullmatch(before):
            return word * given
    return ""


def _code_in(text: re.Match[str]) -> str:
    """Commands in double quotes are still run."""
    runs = text[0].startswith('"') and ("$(" in text[0] or "`" in text[0])
    return re.sub(r"'[^']*+'", "_", text[0]) if runs else "_"


def _refusal(word: str, cause: str, advice: str) -> BadInput:
    return BadInput(
        f"{word!r} would be taken as plain text, since {cause}: {advice}, or write "
        f"'{{{{{word}}}}}' for the text itself"
    )
