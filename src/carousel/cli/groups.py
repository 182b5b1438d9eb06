"""The groups among which a site is shared."""

from collections.abc import Callable
from functools import partial
from typing import Annotated, Any

import typer

from carousel.cli import common
from carousel.cli.common import DEFAULT_CLUSTER, ClusterOption, DryRunOption, JsonOption
from carousel.cli.sending import send
from carousel.common.units import duration, parse_duration, parse_percent, parse_size, percent, size
from carousel.errors import BadInput
from carousel.protocol import commands
from carousel.protocol.commands import GroupSetting
from carousel.protocol.people import Use

NameArgument = Annotated[str, typer.Argument(help="The group's name.")]


def _option(metavar: str, text: str) -> Any:
    return typer.Option(metavar=metavar, help=f"{text}; or `none`.")


def group_set(
    name: NameArgument,
    share: Annotated[str | None, _option("N%", "Its part of the drives and the slots")] = None,
    max_priority: Annotated[str | None, _option("N", "The highest that it may ask for")] = None,
    campaigns: Annotated[str | None, _option("N", "Its members' at a time. More queue")] = None,
    outputs: Annotated[str | None, _option("SIZE", "What it may keep on the nodes")] = None,
    yield_after: Annotated[
        str | None, _option("TIME", "Its campaigns give up claims that hold others up for so long")
    ] = None,
    dry_run: DryRunOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Make a group, or change its settings. Those that are not given stay as they are."""
    texts: dict[GroupSetting, tuple[str | None, Callable[[str], Any]]] = {
        "share": (share, parse_percent),
        "max_priority": (max_priority, _whole_number),
        "campaigns": (campaigns, _whole_number),
        "output_bytes": (outputs, partial(parse_size, bare=False)),
        "yield_after_s": (yield_after, partial(parse_duration, bare=False)),
    }
    unset = [key for key, (text, _) in texts.items() if text == "none"]
    given: dict[str, Any] = {
        key: parse(text)
        for key, (text, parse) in texts.items()
        if text is not None and key not in unset
    }
    send(cluster, commands.SetGroup(name=name, unset=unset, dry_run=dry_run, **given), as_json)


def _whole_number(text: str) -> int:
    try:
        return int(text)
    except ValueError:
        raise BadInput(f"{text!r} is not a whole number, or `none`") from None


def group_remove(
    name: NameArgument,
    dry_run: DryRunOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Remove a group that has no member and no unfinished campaign."""
    send(cluster, commands.RemoveGroup(name=name, dry_run=dry_run), as_json)


def group_list(cluster: ClusterOption = DEFAULT_CLUSTER, as_json: JsonOption = False) -> None:
    """Each group, with its share, its limits and its members."""
    with common.connect(cluster) as client:
        groups = client.groups()
    rows = [
        [
            group.name,
            percent(group.share) if group.share else "",
            "" if group.max_priority is None else group.max_priority,
            "" if group.campaigns is None else group.campaigns,
            "" if group.output_bytes is None else size(group.output_bytes),
            "" if group.yield_after_s is None else duration(group.yield_after_s),
            " ".join(group.members),
        ]
        for group in groups
    ]
    header = ["GROUP", "SHARE", "MAX PRIORITY", "CAMPAIGNS", "OUTPUTS", "YIELD AFTER", "MEMBERS"]
    text = common.table(header, rows)
    common.emit(groups, as_json, text if rows else "There are no groups.")


def usage(cluster: ClusterOption = DEFAULT_CLUSTER, as_json: JsonOption = False) -> None:
    """What each group and each owner holds now and has used, beside the groups' shares."""
    with common.connect(cluster) as client:
        found = client.usage()
    totals = [group.total for group in found.groups]
    site = Use(attempts=sum(x.attempts for x in totals), slot_s=sum(x.slot_s for x in totals))
    rows = []
    for group in found.groups:
        share = percent(group.share) if group.share else ""
        most = "" if group.may_keep_bytes is None else size(group.may_keep_bytes)
        rows.append([group.name or "(no group)", "", share, *_cells(group.total, site), most])
        for owner, use in group.owners.items():
            rows.append(["", owner or "(operators)", "", *_cells(use, site), ""])
    header = ["GROUP", "OWNER", "SHARE", "UNFINISHED", "ATTEMPTS", "TASKS", "SLOT TIME", "CPU"]
    text = common.table([*header, "PEAK MEMORY", "READ", "KEPT", "MAY KEEP"], rows)
    common.emit(found, as_json, text if rows else "Nothing has been submitted.")


def _cells(use: Use, site: Use) -> list[object]:
    def part(amount: int, whole: int) -> str:
        return f" ({amount / whole:.0%})" if amount else ""

    return [
        use.unfinished,
        f"{use.attempts:,}{part(use.attempts, site.attempts)}",
        use.tasks,
        f"{use.slot_s / 3_600:,.2f} h{part(use.slot_s, site.slot_s)}",
        f"{use.cpu_s / 3_600:,.2f} h",
        size(use.peak_memory_bytes),
        size(use.input_bytes),
        size(use.kept_bytes),
    ]


def register(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Share the site among groups of people.")
    group.command("set")(group_set)
    group.command("list")(group_list)
    group.command("remove")(group_remove)
    app.add_typer(group, name="group", rich_help_panel=common.REPAIR)
    app.command(rich_help_panel=common.SEE)(usage)
