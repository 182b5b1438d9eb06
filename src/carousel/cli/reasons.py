"""`--reason`, for every command that can change the catalog."""

import functools
import inspect
from collections.abc import Callable
from typing import Annotated, Any

import typer

ReasonOption = Annotated[
    str, typer.Option("--reason", metavar="TEXT", help="Why, for the record: see `decisions`.")
]
# A command with one of these parameters changes something. The others that do are named.
_MARKS = {"dry_run", "yes"}
_UNMARKED = ("submit", "add", "token_create", "notify_test")


def offer(app: typer.Typer) -> None:
    for command in app.registered_commands:
        if run := command.callback:
            parameters = inspect.signature(run).parameters
            changes = run.__name__ in _UNMARKED or not _MARKS.isdisjoint(parameters)
            if changes and "reason" not in parameters and "cluster" in parameters:
                command.callback = _with_reason(run)
    for group in app.registered_groups:
        if group.typer_instance:
            offer(group.typer_instance)


def _with_reason(run: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(run)
    def reasoned(*, reason: str, **options: Any) -> None:
        from carousel.client.reasons import because

        with because(reason):
            run(**options)

    signature = inspect.signature(run)
    option = inspect.Parameter(
        "reason", inspect.Parameter.KEYWORD_ONLY, default="", annotation=ReasonOption
    )
    reasoned.__annotations__ = run.__annotations__ | {"reason": ReasonOption}
    vars(reasoned)["__signature__"] = signature.replace(
        parameters=[*signature.parameters.values(), option]
    )
    return reasoned
