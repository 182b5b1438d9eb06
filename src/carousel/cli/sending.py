"""Sends one of the recorded commands, after showing its effect if that is to be agreed to."""

import math
import time
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import typer

from carousel.cli import common
from carousel.errors import BadInput
from carousel.protocol import commands
from carousel.protocol.commands import AnyCommand

if TYPE_CHECKING:
    from carousel.client import Client

COLLECT_PATIENCE_S, LOOK_EVERY_S = 120, 0.5
STAYING = ("undrain", "tidy")
STILL_A_WITNESS = (
    ". It is still one of the `witnesses`, half of which must be up for anything to commit. If it"
    " goes for good, name another in cluster.toml and restart all the coordinators together"
)


def send(cluster: Path, command: AnyCommand, as_json: bool, ask: bool = False) -> None:
    try:
        msgspec.convert(msgspec.to_builtins(command), type(command))
    except msgspec.ValidationError as error:
        raise BadInput(str(error)) from None
    with common.connect(cluster) as client:
        stopped = 0
        if isinstance(command, commands.Collect):
            stopped = client.campaign(command.campaign).collects_stopped
        if ask and not command.dry_run:
            effect = client.command(msgspec.structs.replace(command, dry_run=True))
            if not effect.changed:
                _conclude(client, command, effect, as_json, stopped)
                return
            harmless = isinstance(command, commands.Amend) and not effect.removed_outputs
            common.confirm(
                f"If you go ahead: {effect.message.removeprefix('dry run: ')}.", yes=harmless
            )
            if isinstance(command, commands.ChangeTasks | commands.Collect):  # more may be due
                command = msgspec.structs.replace(command, at_most=effect.tasks)
        outcome = client.command(command)
        leaving = isinstance(command, commands.ChangeNode) and command.verb not in STAYING
        if leaving and getattr(command, "node", None) in client.site.cluster.witnesses:
            outcome.message += STILL_A_WITNESS
        _conclude(client, command, outcome, as_json, stopped)


def _conclude(
    client: "Client", command: AnyCommand, outcome: commands.Outcome, as_json: bool, stopped: int
) -> None:
    """Show the outcome. A `collect` succeeds only once its files have left.

    `stopped` is its campaign's `collects_stopped` from before the command.
    """
    left = staying = 0
    if isinstance(command, commands.Collect) and not command.dry_run:
        left = _await_collection(client, command.campaign)
        more = (
            f". {left:,} have NOT left yet: `carousel wait {command.campaign}` waits for them, "
            "unless the campaign has left their place"
        )
        outcome.message += more * bool(left)
        staying = max(client.campaign(command.campaign).collects_stopped - stopped, 0)
        more = (
            f". {staying:,} do NOT leave, since their successors' files were not found, or a place "
            "has changed meanwhile: `collect` again, with --unreplaced if you have moved those"
        )
        outcome.message += more * bool(staying)
    common.emit(outcome, as_json, outcome.message)
    if left or staying:
        raise typer.Exit(common.Exit.TIMED_OUT if left else common.Exit.FAILED)


def _await_collection(client: "Client", campaign: str) -> int:
    """Wait for as long as the files go on leaving, and count the outputs that are left."""
    fewest, until = math.inf, 0.0
    while left := client.campaign(campaign).uncollected:
        if left < fewest:
            fewest, until = left, time.monotonic() + COLLECT_PATIENCE_S
        elif time.monotonic() > until:
            break
        time.sleep(LOOK_EVERY_S)
    return left
