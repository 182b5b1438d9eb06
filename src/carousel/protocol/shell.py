"""How a `script` is run, and the words of a `command` that only a shell would understand."""

import re
import shlex
from collections.abc import Sequence

from carousel.errors import BadInput

# `script = LINES` is stored as the command [SCRIPT, LINES], so it is amended and redone as any is.
SCRIPT = "{script}"
FUNCTION = "{function}"  # likewise
# Bash runs a trap for ERR wherever `-e` would end it, even if that is off. These are for that trap.
# A sourced file may have turned `-e` off. It is put back, unless such a file is still running.
_BE_STRICT = """[[ ${BASH_SOURCE[@]#"$_carousel_script"} = *[![:space:]]* ]] || set -e; """
# `-e` ends Bash without a word.
_SAY_WHERE = (
    """((BASHPID == $$)) && [[ $- = *e* ]] &&"""
    """ echo "the script stopped at line $LINENO: $BASH_COMMAND" >&2; """
)
# These aliases last only while Bash reads the script's own lines.
# A trap of its own for ERR would replace ours, so it gets ours at its end.
_KEEP_TRAP = (
    """alias trap='${_carousel_trap+"$_carousel_trap"} trap'; _carousel_trap=_carousel_trap;"""
    f""" _carousel_strict=$'\\n'{shlex.quote(_BE_STRICT)};"""
    """ _carousel_trap() { local IFS=' '; builtin "$@" || return;"""
    """ [[ ${2-} != -p && " ${*^^} " = *" ERR "* ]] || return 0;"""
    """ eval "set -- $(builtin trap -p ERR) '' '' ''";"""
    """ builtin trap -- "${3%"$_carousel_strict"}$_carousel_strict" ERR; }; """
)
# A script that turns `-e` off itself gets it back after a `source` only if it was on before.
_KEEP_ACROSS_SOURCE = (
    """alias source='_carousel_was=$- source' .='_carousel_was=$- .';"""
    f""" trap '[[ ${{_carousel_was-}} != *e* ]] || {_BE_STRICT}' RETURN; """
)
_FORGET_ALIASES = (
    "unalias trap source . 2>&- || :;"
    " [[ $_carousel_had = *expand_aliases* ]] || shopt -u expand_aliases; "
)
_ESCAPES = str.maketrans({"\\": r"\\", "'": r"\'", "\n": r"\n"})
_TRAPS_ERRORS = re.compile(r"\btrap\s(?s:.){0,4096}?\s['\"]?(?i:ERR)\b")
_BARS_ALIASES = re.compile(
    r"\btrap\s(?s:.){0,4096}?\s['\"]?(?:RETURN|DEBUG)\b|(?<![\w-])(?:trap|source|\.) *\( *\)"
)
_SOURCES = re.compile(r"(?<![^\s;&|(])(?:source|\.)\s")
_LIFTS_STRICTNESS = re.compile(
    r"\bset\s[^;\n]{0,80}\+[A-Za-z]*e|\+\w*o\s+errexit|\bshopt\s.{0,80}errexit|\beval\s"
)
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


def shown(command: Sequence[str]) -> str:
    """Return a command, a script or a function's name as its owner wrote it."""
    if len(command) == 2 and command[0] in (SCRIPT, FUNCTION):
        return command[1].strip()
    return shlex.join(command)


def is_function(command: Sequence[str]) -> bool:
    return FUNCTION in command[:1]


def function_of(command: Sequence[str]) -> str | None:
    """Give the `module:name` that a command stands for, if it does. Raises BadInput."""
    if not is_function(command):
        return None
    module, _, name = (text := " ".join(command[1:])).partition(":")
    if module.endswith(".py") or not all(map(str.isidentifier, f"{module}.{name}".split("."))):
        raise BadInput(
            f'{text!r} names no function: write "reco:run" for `def run(task)` in the file reco.py'
        )
    return text


def strict_bash(file: str, traced: bool) -> list[str]:
    """Give the words that run a script's file.

    A tracer judges each stage of a pipeline, with excuses that `pipefail` would not allow.
    There is no `-u`, since set-up scripts such as ROOT's read variables that are not set.
    """
    return ["bash", "-eE", *(() if traced else ("-o", "pipefail")), "-O", "inherit_errexit", file]


def script_file(lines: str) -> str:
    """Give the text of a script's file, in which its lines are one command.

    After an error in an expansion, as in `$((08))`, even `bash -e` goes on with the next command.
    Here there is none. A here-document that is never closed becomes a syntax error, too.
    """
    lifts = bool(_LIFTS_STRICTNESS.search(lines))
    on_error = _BE_STRICT * (not lifts) + _SAY_WHERE
    start = f"_carousel_script=$0; trap '(($?)) && {{ {on_error}}}' ERR; "
    if not lifts and _SOURCES.search(lines):  # so that a sourced file's functions are strict too
        start += f"trap '{_BE_STRICT}' RETURN; "
    aliases = _KEEP_ACROSS_SOURCE if lifts else _KEEP_TRAP
    if not (_SOURCES if lifts else _TRAPS_ERRORS).search(lines) or _BARS_ALIASES.search(lines):
        return f"{{ {start}{lines}\n\n}}\n"
    # An alias works only in what is read later. All stays on one line, to keep the lines' numbers.
    text = f"{{ {_FORGET_ALIASES}{lines}\n\n}}".translate(_ESCAPES)
    return f"{start}{aliases}_carousel_had=$BASHOPTS; shopt -s expand_aliases; eval $'{text}'\n"


def literal(word: str) -> str:
    """`{{WORD}}` stands for a word that would be refused, and any other word for itself."""
    inside = word[2:-2]
    if word != f"{{{{{inside}}}}}":
        return word
    known = any(syntax.fullmatch(inside) for syntax in (_JOINT, _REDIRECT, _VARIABLE, _HOME))
    return inside if known else word


def check_value(word: str) -> None:
    if _VARIABLE.fullmatch(word) or _HOME.fullmatch(word):
        raise _refusal(word, "nothing expands it", "write the value out")


def check_words(words: Sequence[str]) -> None:
    """`words` is a command without the redirects at its end."""
    in_shell = False
    for before, word, after in zip(["", *words], words, [*words[1:], ""], strict=False):
        in_shell |= before.rpartition("/")[2] in SHELLS
        if in_shell and re.fullmatch(r"-[a-z]*c", before):
            continue
        check_value(word)
        joins = _JOINT.fullmatch(word) and (_PROGRAM.fullmatch(after) or word + after == "&")
        if joins or _REDIRECT.fullmatch(word):
            raise _refusal(
                word,
                'the command runs without a shell, and may only end in "<", PATH and ">", NAME',
                "write the lines as `script` in place of `command`",
            )


def _refusal(word: str, cause: str, advice: str) -> BadInput:
    return BadInput(
        f"{word!r} would be taken as plain text, since {cause}: {advice}, or write "
        f"'{{{{{word}}}}}' for the text itself"
    )
