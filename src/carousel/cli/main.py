"""The entry point of the `carousel` command."""

import importlib
import pkgutil
import sys
from itertools import takewhile
from typing import Annotated, Any

import typer
from typer.core import TyperGroup

from carousel import cli, release
from carousel.cli import common, reasons
from carousel.errors import BadInput, CarouselError

EVERYDAY_COMMANDS = ("ls", "get", "submit", "status", "why", "wait", "failures", "outputs")


def _show_version(wanted: bool) -> None:
    if wanted:
        common.say(f"carousel {release()}")
        raise typer.Exit


def _options(
    version: Annotated[
        bool, typer.Option("--version", callback=_show_version, help="Print the release.")
    ] = False,
) -> None:
    """Reprocess a tape archive through a small disk buffer, sharing each read among campaigns.

    New here? Try `carousel demo`.
    """


class _Top(TyperGroup):
    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        _unlabel_switches(self, ctx)
        return super().parse_args(ctx, args)


def _unlabel_switches(command: Any, ctx: Any) -> None:
    """Typer's help would put `<bool>` after each switch, as if it took a value."""
    for parameter in command.get_params(ctx):
        if getattr(parameter, "is_flag", False):
            parameter.metavar = ""
    for inner in getattr(command, "commands", {}).values():
        _unlabel_switches(inner, ctx)


def build() -> typer.Typer:
    # Typer's own tracebacks can show local variables, and those may hold tokens.
    app = typer.Typer(
        cls=_Top,
        callback=_options,
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
        rich_markup_mode="markdown",
        context_settings={"help_option_names": ["-h", "--help"]},
    )
    for found in pkgutil.iter_modules(cli.__path__):
        module = importlib.import_module(f"{cli.__name__}.{found.name}")
        if hasattr(module, "register"):
            module.register(app)
    reasons.offer(app)
    by_function = {getattr(it.callback, "__name__", ""): it for it in app.registered_commands}
    for name in EVERYDAY_COMMANDS:
        by_function[name].rich_help_panel = common.EVERYDAY
    app.registered_commands.sort(
        key=lambda command: common.PANELS.index(str(command.rich_help_panel))
    )
    return app


def main() -> None:
    try:
        # Typer prints a wrong command line for people, so for scripts it is left to us.
        sys.exit(build()(prog_name="carousel", standalone_mode=not _wants_json()))
    except typer.TyperException as error:
        _fail(BadInput.code, error.format_message(), common.Exit.BAD_INPUT)
    except typer.Abort:
        _fail("aborted", "nothing was changed", common.Exit.FAILED)
    except CarouselError as error:
        _fail(error.code, str(error), common.exit_code(error))
    except UnicodeEncodeError as error:
        _fail(BadInput.code, f"a name is not valid text: {error}", common.Exit.BAD_INPUT)
    except OSError as error:
        cause = error.strerror or str(error) or repr(error)  # a write's error names no file
        _fail("file", f"{error.filename}: {cause}" if error.filename else cause, common.Exit.FAILED)


def _wants_json() -> bool:
    """Words after `--` belong to a payload."""
    return "--json" in takewhile(lambda word: word != "--", sys.argv)


def _fail(code: str, message: str, status: common.Exit) -> None:
    if _wants_json():
        common.emit({"code": code, "message": message}, True, "")
    common.warn(f"carousel: {message}")
    sys.exit(status)
