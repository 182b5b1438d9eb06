"""The options of `amend` that say how a campaign's attempts are run and judged."""

from typing import Annotated, Any

import msgspec
import typer

from carousel.common import units
from carousel.common.files import absolute
from carousel.errors import BadInput
from carousel.protocol import commands, template
from carousel.protocol.commands import SettingsChange


def _option(help: str, metavar: str | None = None, *names: str) -> Any:
    return typer.Option(
        *names, help=help, metavar=metavar, rich_help_panel="For attempts from now on"
    )


Text = str | None
TimeLimit = Annotated[Text, _option("For one attempt; or `none`.", "DURATION")]
Cores = Annotated[int | None, _option("What one task needs.", "N")]
Memory = Annotated[Text, _option("Likewise; or `none`.", "SIZE")]
Scratch = Annotated[Text, _option("Likewise; or `none`.", "SIZE")]
Gpus = Annotated[int | None, _option("Likewise.", "N")]
Env = Annotated[list[str] | None, _option("Repeatable. It makes a new revision.", "NAME=VALUE")]
UnsetEnv = Annotated[list[str] | None, _option("Likewise.", "NAME")]
Send = Annotated[
    list[str] | None, _option("A file or folder, new or changed. Likewise.", "PATH", "--send")
]
Unsend = Annotated[list[str] | None, _option("Likewise.", "NAME")]
Container = Annotated[Text, _option("Likewise; or `none`.", "IMAGE")]
Require = Annotated[
    list[str] | None, _option("All the rules on counters; or `none`. Likewise.", "RULE")
]
Pools = Annotated[Text, _option("With commas between them; or `all`.", "NAMES")]
Retries = Annotated[int | None, _option("Further attempts after a failure.", "N")]
MaxRunning = Annotated[int | None, _option("Attempts at a time; 0 for no limit.", "N")]
FilesPerTask = Annotated[int | None, _option("A step may cut its groups to this size.", "N")]
BytesPerTask = Annotated[Text, _option("Likewise.", "SIZE")]
OptionalFiles = Annotated[
    list[str] | None,
    _option("A step's, that need not match.", "PATTERN", "--optional-files"),
]
FinalCodes = Annotated[Text, _option("They hold a task at once; or `none`.", "N,N")]
TemporaryCodes = Annotated[Text, _option("They use no retry; or `none`.", "N,N")]
MemoryGrowth = Annotated[float | None, _option("For a task that ran out of memory.", "FACTOR")]
TimeGrowth = Annotated[float | None, _option("For a task that ran out of time.", "FACTOR")]
KeepLogs = Annotated[bool | None, _option("Of tasks that succeed, in their outputs.")]
TraceProcesses = Annotated[bool | None, _option("Turn it off for tracers and setuid programs.")]
MayFail = Annotated[Text, _option("Harmless failed processes; or `none`.", "NAME:N,NAME:NxCOUNT")]
Intermediate = Annotated[bool | None, _option("Remove outputs once their steps have read them.")]
KeepFor = Annotated[
    commands.KeepFor | None, _option("For which tasks the files of requests are kept.")
]
DiscardUnread = Annotated[bool | None, _option("Even those with files that no step reads.")]


def change(
    amounts: tuple[Text, Text, Text, Text],
    variables: tuple[list[str] | None, list[str] | None],
    files: tuple[list[str] | None, list[str] | None],
    pools: Text,
    codes: tuple[Text, Text, Text],
    container: Text,
    require: list[str] | None,
    **others: object,
) -> SettingsChange | None:
    """None if no such option was given."""
    time_limit, memory, scratch, per_task = amounts
    given = others | {
        "time_limit_s": 0 if time_limit == "none" else _duration(time_limit),
        "memory_bytes": _size(memory),
        "scratch_bytes": _size(scratch),
        "bytes_per_task": _size(per_task),
        "env": dict(map(_variable, variables[0] or [])) | dict.fromkeys(variables[1] or []),
        "send": files[0] or [],
        "sent": dict.fromkeys(files[1] or []),
        "container": _image(container),
        "require": [] if require == ["none"] else require,
        "pools": _words(pools, "all"),
        "final_exit_codes": _words(codes[0], "none"),
        "temporary_exit_codes": _words(codes[1], "none"),
        "may_fail": _words(codes[2], "none"),
    }
    try:
        wanted = msgspec.convert(given, SettingsChange, strict=False)
    except msgspec.ValidationError as error:
        raise BadInput(str(error)) from None
    return None if wanted == SettingsChange() else wanted


def _duration(text: Text) -> float | None:
    if text is not None and text.strip().replace(".", "").isdecimal():
        raise BadInput('the time limit needs a unit, as in "30 min"')
    return None if text is None else units.parse_duration(text)


def _size(text: Text) -> int | None:
    if text is None:
        return None
    return 0 if text in ("none", "0") else units.parse_size(text, bare=False)


def _image(text: Text) -> str | None:
    if text == "":
        raise BadInput("--container is empty: to run with no image, give `none`")
    if text is None or "://" in text:
        return text
    return "" if text == "none" else absolute(text)


def _words(text: Text, empty: str) -> list[str] | None:
    if text is None:
        return None
    return [] if text == empty else [word.strip() for word in text.split(",")]


def _variable(text: str) -> tuple[str, str]:
    name, equals, value = text.partition("=")
    if not equals:
        raise BadInput(f"write --env {text}=VALUE, or --unset-env {text}")
    return name, template.as_setting(value)
