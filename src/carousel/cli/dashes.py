"""Verbs that take a program's words, which must follow a literal `--`."""

import shlex
from typing import Any

from typer.core import TyperCommand

from carousel.errors import BadInput

PARAMETERS = ("command", "program")


class TakesCommand(TyperCommand):
    """The parser would take any stray word for one of them, such as `false` in `--drop false`."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        meant = len(args) - args.index("--") - 1 if "--" in args else 0
        rest = super().parse_args(ctx, args)
        words = [word for name in PARAMETERS for word in ctx.params.get(name) or ()]
        if len(words) > meant:
            raise BadInput(
                f"no option takes `{shlex.join(words[: len(words) - meant])}`. A switch takes no "
                "value, another option takes one, and a command goes after `--`"
            )
        return rest
