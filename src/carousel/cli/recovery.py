"""Backing the catalog up, bringing it back, and replacing a coordinator."""

import asyncio
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from carousel.cli import common
from carousel.cli.common import (
    DEFAULT_CLUSTER,
    ClusterOption,
    DataOption,
    DryRunOption,
    JsonOption,
    YesOption,
)
from carousel.common import units
from carousel.errors import BadInput, Conflict, Forbidden, NotFound
from carousel.protocol import commands
from carousel.protocol.status import CampaignQuery

if TYPE_CHECKING:
    from carousel.consensus.restore import Report

_REVOKED = (
    "\nA restore revokes every named token. "
    "`carousel token create` makes each again, in a new folder."
)


def backup(
    file: Annotated[Path, typer.Argument(help="The tar file to write. It must not exist.")],
    from_disk: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="Read this stopped coordinator's folder instead."),
    ] = None,
    data: DataOption = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Save the catalog of a running cluster, and check the copy. Outputs are not in it."""
    from carousel.config import Site
    from carousel.consensus.backup import copy_from_disk, download

    site = Site(cluster)
    if file.exists():
        raise Conflict(f"{file} exists already: name a new file")
    if not file.parent.is_dir():
        raise NotFound(f"the folder {file.parent} does not exist")
    if data and not from_disk:
        raise BadInput("--data goes with --from-disk")
    if from_disk:
        name = site.coordinator(from_disk).name
        manifest, left_out = asyncio.run(copy_from_disk(site, name, data or site.data(name), file))
    else:
        manifest, left_out = asyncio.run(download(site, file)), 0
    size = units.size(file.stat().st_size)
    text = (
        f"Saved the catalog up to entry {manifest.sequence:,} in {file} ({size}), and checked it."
    )
    if left_out:
        text += (
            f"\nThe log goes on to entry {manifest.sequence + left_out:,}, but this disk has no "
            "good copy of the next entry, or of a bulk file that it names. Another disk may have."
        )
    common.emit(manifest, as_json, text)


def restore(
    file: Annotated[Path, typer.Argument(help="What `carousel backup` wrote.")],
    name: Annotated[
        str | None,
        typer.Option(help="The coordinator to restore on.", show_default="the first"),
    ] = None,
    data: DataOption = None,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Put the catalog back as it was at a backup, and say what that loses.

    Stop the coordinators first, and leave the storage nodes running. Run this on one coordinator's
    machine only. Then start them all.
    """
    from carousel.config import Site
    from carousel.consensus.restore import restore

    site = Site(cluster)
    name = name or site.cluster.coordinator[0].name
    folder = data or site.data(name)
    if dry_run or not yes:
        report = asyncio.run(restore(site, name, folder, file, dry_run=True))
        if dry_run:
            return common.emit(report, as_json, f"{_losses(report)}\nNothing was changed.")
        common.confirm(f"{_losses(report)}\nRestore it on {name}?", yes)
    report = asyncio.run(restore(site, name, folder, file))
    text = f"{_losses(report)}\nRestored on {name}. Start the coordinators."
    common.emit(report, as_json, text)


def _losses(report: "Report") -> str:
    held = f"The backup of {units.moment(report.taken_at)} ends at entry {report.sequence:,}."
    if report.exact and not report.lost_entries:
        return f"{held} The witnesses know of no later entry, so nothing is lost.{_REVOKED}"
    count = f"{report.lost_entries:,} later entries are lost"
    if not report.exact:
        count = f"At least {count}" if report.lost_entries else "Whatever came later is lost"
        count += " (no witnesses could vouch for the number, or the log has been restored since)"
    return (
        f"{held} {count}.\n"
        "Tasks that were committed since will run again, and their first outputs stay on the "
        "storage nodes.\nStaged files stay, but for those that have been corrected since.\n"
        "Campaigns that have anything left to do are held. Give each command since the backup "
        "again, in its first order, and then `carousel accept` them.\n"
        "A cap that was lowered since stays as low as the storage nodes knew it."
        f"{_forgotten(report)}{_REVOKED}"
    )


def _forgotten(report: "Report") -> str:
    from carousel.consensus.frames import KEPT_REDOS

    redos = [_with_its_cause(name) for name in report.forgotten_redos]
    names = ", ".join(redos) + ", and perhaps earlier ones" * (len(redos) >= KEPT_REDOS)
    text = bool(redos) * f"\nThese redos are forgotten: {names}."
    if not report.redos_known:
        text += (
            "\nToo few witnesses can tell what was redone since. Unless more can at the next "
            "start, every campaign is held, also those that have ended."
        )
    elif report.holds_campaigns:
        text += "\nCampaigns whose outputs were redone since are held, and `status` names them."
    return text


def _with_its_cause(redo: str) -> str:
    amended, is_rerun, _ = redo.rpartition(commands.TRIAL_RERUN)
    return f"{redo} (for it, amend {amended} again)" if is_rerun else redo


def accept(
    campaigns: Annotated[list[str] | None, typer.Argument(help="Their names.")] = None,
    every: Annotated[
        bool, typer.Option("--all", help="All that are held and that you may steer.")
    ] = False,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Let campaigns go on after a restore. First give again each command that it has forgotten."""
    if every == bool(campaigns):
        raise BadInput("name the campaigns to accept, or give --all")
    with common.connect(cluster) as client:
        unfinished = CampaignQuery(state="unfinished")
        names = campaigns or [it.name for it in client.campaigns(unfinished)]
        refusals: dict[str, Conflict | Forbidden] = {}

        def give(*, dry_run: bool) -> commands.Outcome:
            """One refusal keeps no other campaign held. With --all, others' are passed over."""
            outcomes = []
            refusals.clear()
            for name in names:
                try:
                    asked = commands.AcceptRestore(campaign=name, dry_run=dry_run)
                    outcomes.append(client.command(asked))
                except (Conflict, Forbidden) as refusal:
                    if campaigns or isinstance(refusal, Conflict):
                        refusals[str(refusal)] = refusal
            changed = [it for it in outcomes if it.changed]
            lines = dict.fromkeys(it.message for it in changed or outcomes[: len(campaigns or ())])
            message = "\n".join(lines) or "nothing was accepted"
            return commands.Outcome(changed=bool(changed), message=message)

        if not (yes or dry_run) and (effect := give(dry_run=True)).changed:
            common.confirm(f"If you go ahead: {effect.message.replace('dry run: ', '')}.", yes)
        outcome = give(dry_run=dry_run)
    if outcome.changed or not refusals:
        common.emit(outcome, as_json, outcome.message)
    if refusals:
        raise type(next(iter(refusals.values())))("; ".join(refusals))


def replace_coordinator(
    name: Annotated[str, typer.Argument(help="The coordinator. It keeps its name.")],
    host: Annotated[str, typer.Option(help="Its new host name or IP address.")],
    port: Annotated[
        int | None,
        typer.Option(min=1, max=65_533, help="The first of its three ports.", show_default="kept"),
    ] = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Give a coordinator a new address, in cluster.toml and in new certificates."""
    from carousel.config import FILE_NAME, Site
    from carousel.site.credentials import own_certificate
    from carousel.site.relocate import relocate

    site = Site(cluster)
    node = relocate(site, name, host, port)
    if kept := own_certificate(site, name):
        common.warn(kept)
    text = (
        f"{name} is now at {site.url(node)}. Next:\n"
        f"  1. Stop the old {name}, if it still runs.\n"
        f"  2. Copy {site.folder / FILE_NAME} to every machine. Coordinators take it up as they "
        "run. Running nodes and pilots learn the address, and need the file to start again.\n"
        f"  3. Give the new machine its folder with `carousel bundle`, and start {name} there. "
        + (
            "It needs no data."
            if len(site.cluster.coordinator) > 1
            else "First move its data folder there, or restore a backup: it has the only catalog."
        )
    )
    common.emit(node, as_json, text)


def register(app: typer.Typer) -> None:
    for command in (backup, restore, accept, replace_coordinator):
        app.command(rich_help_panel=common.REPAIR)(command)
