"""How a `script` is run, and the words of a `command` that only a shell would understand."""

import re
import shlex
from collections.abc import Iterator, Sequence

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
# A trap of its own for ERR would replace ours, so it gets `_carousel_strict` at its end.
_KEEP_TRAP = (
    """alias trap='${_carousel_trap+"$_carousel_trap"} trap'; _carousel_trap=_carousel_trap;"""
    """ _carousel_trap() { local IFS=' '; builtin "$@" || return;"""
    """ [[ ${2-} != -p && " ${*^^} " = *" ERR "* ]] || return 0;"""
    """ builtin eval "set -- $(builtin trap -p ERR) '' '' ''";"""
    """ builtin trap -- "${3%"$_carousel_strict"}$_carousel_strict" ERR; }; """
)
# For a script that may turn `-e` off itself. `_carousel_in` names the shell and the depth of calls
# at which that was on, at the start or at a `source`. The script's own `set` or `eval` clears it.
# Another shell, which is sent one of the script's functions, lacks it and so skips the note.
_HERE = "BASHPID<<16|${#BASH_SOURCE[@]}"
_HERE_IF_STRICT = "0x0${-//[!e]}?" + _HERE + ":0"
_NOTES = {"set": "0", "eval": "0", "source": _HERE_IF_STRICT, ".": _HERE_IF_STRICT}
_NOTE_WHO_LIFTS = f"_carousel_in=$(({_HERE})); " + "".join(
    f"alias {word}='_carousel=${{_carousel_in+$((_carousel_in={note}))}} {word}'; "
    for word, note in _NOTES.items()
)
_IF_NOT_OWN = f"((_carousel_in != ({_HERE}))) || "
_FORGET_ALIASES = (
    "unalias trap source . set eval 2>&- || :;"
    " [[ $_carousel_had = *expand_aliases* ]] || shopt -u expand_aliases; "
)
TOO_OLD = (
    "would go on after a failed redirection of a loop, an if, a case or { }, which this script"
    " seems to have. Put Bash 5.1 or later first on its PATH, or write `exec 3< FILE; LOOP <&3`"
)
_REFUSE_OLD_BASH = (
    "((100 * BASH_VERSINFO + BASH_VERSINFO[1] > 500)) ||"
    f" {{ echo Bash $BASH_VERSION {shlex.quote(TOO_OLD)} >&2; exit 1; }}; "
)
_ESCAPES = str.maketrans({"\\": r"\\", "'": r"\'", "\n": r"\n"})
_TRAPS_ERRORS = re.compile(r"\btrap\s(?s:.){0,4096}?\s['\"]?(?i:ERR)\b")
_AT_COMMAND = r"(?m:^|[;&|({]|\b(?:then|else|do))[ \t]*"
_DEFINES_ALIASED = re.compile(_AT_COMMAND + r"(?:trap|source|\.|set|eval) *\( *\)\s*[{(]")
_SOURCES = re.compile(r"(?<![^\s;&|(\\])(?:source|\.)\s")
_LIFTS_STRICTNESS = re.compile(
    r"\bset\s[^;\n]{0,80}?(?<!\w)\+[A-Za-z]*e|\+\w*o\s+errexit|\bshopt\s.{0,80}errexit"
)
_EVALUATES = re.compile(r"\beval\s")
_BYPASSES_ALIAS = re.compile(r"""(?:[\\'"]|\b(?:builtin|command)\s+)eval\s""")
_IN_QUOTES = r"""'[^']*'|"(?:\\.|[^"\\])*+\""""
_QUOTED = re.compile(rf"\\.|{_IN_QUOTES}|(?<!\S)#[^\n]*", re.DOTALL)
_MAY_BE_COMMENT = re.compile(
    rf"(?s)\\ #|\\.|(?P<quoted>{_IN_QUOTES})|(?<![^\s;&|()])(?P<comment>#[^\n]*)"
)
# Only those that cannot be the end of a quoted text, with code after it.
_COMMENT = re.compile(r"""(?m)^[ \t]*#[^;&|\n]*$|(?<!\S)(?<!\\\s)#[^'"`}\n]{0,400}$""")
# The rest are for lines without what is quoted.
_TRAPS_STEPS = re.compile(r"\btrap\s[^;\n]{0,200}\s(?:RETURN|DEBUG)\b")
_PLAIN_SET = re.compile(_AT_COMMAND + r"(set\s[^;&|\n]*)")
_TOKEN = re.compile(r"\|\||\|&|\)\}*|[;&|(\n]|[^\s;&|()<>]+")
_OPENERS = ("while", "until", "for", "select", "if", "case")
_CLOSERS = ("done", "fi", "esac", "}")
_BEFORE_COMMAND = {*";&|(){!\n", "||", "|&", "then", "else", "elif", "do", "time", *_OPENERS}
_SURE = r"(?:<<[<-]? *[^\s;&|<>]+|< *<\(.*?\)|[<>]&\d|(?:<|>>?) */dev/null\b)"  # these cannot fail
_BEFORE_ARROW = r"[ \t]*(?:\d+|&|\{\w+\})?"
_MAY_FAIL = re.compile(rf"(?:{_BEFORE_ARROW}{_SURE}){{0,3}}{_BEFORE_ARROW}(?!{_SURE}|< *<\()[<>]")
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


def without_comments(lines: str) -> str:
    """Return the lines less what is surely a comment."""
    return _COMMENT.sub("", lines)


def surely_code(lines: str) -> str:
    """Return the lines less what may be a comment, which inside quotes ends with the quotes.

    A quote may span lines, or be a lone apostrophe in a here-document. So the text is read both
    whole and line by line.
    """
    readings = [(0, len(lines)), *(line.span() for line in re.finditer(".+", lines))]
    kept = list(lines)
    for start, end in (span for reading in readings for span in _comments(lines, *reading)):
        kept[start:end] = " " * (end - start)
    return "".join(kept)


def _comments(text: str, start: int, end: int) -> Iterator[tuple[int, int]]:
    for match in _MAY_BE_COMMENT.finditer(text, start, end):
        if match["quoted"]:
            yield from _comments(text, match.start() + 1, match.end() - 1)
        elif match["comment"]:
            yield match.span()


def is_function(command: Sequence[str]) -> bool:
    return FUNCTION in command[:1]


def is_mapped(command: Sequence[str]) -> bool:
    """Say whether it is the function by which `map` calls a user's, with a path for each input."""
    return [*command] == [FUNCTION, "mapped_task:run"]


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
    joined = lines.replace("\\\n", " ")
    readings = _QUOTED.sub("_", joined), joined  # what seems to be quoted may be code
    start = _REFUSE_OLD_BASH * any(map(_redirects_compound, readings))
    on_error, on_return, aliases = _guards(lines)
    start += f"_carousel_script=$0; trap '(($?)) && {{ {on_error}{_SAY_WHERE}}}' ERR; "
    start += f"trap '{on_return}' RETURN; " * bool(on_return)
    if not aliases:
        return f"{{ {start}{lines}\n\n}}\n"
    # An alias works only in what is read later. All stays on one line, to keep the lines' numbers.
    text = f"{{ {_FORGET_ALIASES}{lines}\n\n}}".translate(_ESCAPES)
    return f"{start}{aliases}_carousel_had=$BASHOPTS; shopt -s expand_aliases; eval $'{text}'\n"


def _redirects_compound(bare: str) -> bool:
    """Whether a loop or the like is redirected to or from a file. After a bar that is safe."""
    are_piped, last = list[bool](), "\n"
    for token in _TOKEN.finditer(bare):
        word, is_first = token[0], last in _BEFORE_COMMAND or last in _CLOSERS
        if word == "{" or (is_first and word in _OPENERS):
            are_piped.append(last in ("|", "|&"))
        elif is_first and word in _CLOSERS:
            is_piped = bool(are_piped) and are_piped.pop()
            if not is_piped and _MAY_FAIL.match(bare, token.end(), token.end() + 400):
                return True
        last = last if (last, word) == ("|", "\n") else word
    return False


def _guards(lines: str) -> tuple[str, str, str]:
    """Give what undoes a sourced `set +e` at a failure and after the file, and their aliases."""
    bare, lifts = _QUOTED.sub("_", lines), len(_LIFTS_STRICTNESS.findall(_COMMENT.sub("", lines)))
    may_alias = not (_TRAPS_STEPS.search(bare) or _DEFINES_ALIASED.search(lines))
    on_error, on_return, aliases = _BE_STRICT, _BE_STRICT * bool(_SOURCES.search(lines)), ""
    if lifts or _EVALUATES.search(lines):
        if not (on_return and may_alias):
            return "", "", ""
        on_return, aliases = _IF_NOT_OWN + _BE_STRICT, _NOTE_WHO_LIFTS
        # No alias reaches one in a trap's text, say.
        are_plain = lifts == len(_LIFTS_STRICTNESS.findall("\n".join(_PLAIN_SET.findall(bare))))
        on_error = on_return * (are_plain and not _BYPASSES_ALIAS.search(lines))
        # The file may have called a function of the script, and so cleared the note.
        on_return = "((_carousel_in = ${_carousel:-_carousel_in}, 1)); " + on_return
    if on_error and may_alias and _TRAPS_ERRORS.search(lines):
        aliases += f"_carousel_strict=$'\\n'{shlex.quote(on_error)}; {_KEEP_TRAP}"
    return on_error, on_return, aliases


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
