"""Named tokens, campaigns' owners, and who decided what."""

import shlex
from pathlib import Path
from typing import Annotated

import typer

from carousel.cli import common, groups
from carousel.cli.common import (
    DEFAULT_CLUSTER,
    CampaignArgument,
    ClusterOption,
    DryRunOption,
    JsonOption,
)
from carousel.cli.sending import send
from carousel.common.units import moment
from carousel.errors import BadInput
from carousel.protocol import commands
from carousel.protocol.commands import PersonRole

NameArgument = Annotated[str, typer.Argument(help="The name of whoever holds the token.")]


def login(
    url: Annotated[str, typer.Argument(help="A coordinator, such as https://HOST:7400.")],
    ca: Annotated[
        Path | None, common.option("FILE", "The cluster's ca.pem, from its operators.")
    ] = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Sign in with your site's account. That makes, or renews, your folder for --cluster."""
    from carousel.client import login

    session = login(url, cluster, ca)
    group = f", in the group {session.group}" if session.group else ""
    until = f", until {moment(session.expires_at)}" if session.expires_at else ""
    text = f"You are {session.name}, with the role {session.role}{group}{until}.\n"
    folder = shlex.quote(str(cluster.resolve()))
    text += f"To use that from any folder: export CAROUSEL_CLUSTER={folder}"
    keys = ("name", "role", "group", "expires_at")
    common.emit({key: getattr(session, key) for key in keys}, as_json, text)


def token_create(
    name: NameArgument,
    role: Annotated[PersonRole, typer.Option(help="What they may do.")],
    to: Annotated[Path, typer.Option(metavar="DIR", help="A new folder, to hand to them.")],
    group: Annotated[str | None, typer.Option(help="Whose share an owner's campaigns use.")] = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Make a folder with a token of someone's own, for them to use with --cluster.

    A reader may look, plan and fetch. An owner may also submit, and steer their own campaigns. An
    operator may steer everything.
    """
    with common.connect(cluster) as client:
        outcome = client.issue_token(name, role, to, group)
    common.emit(outcome, as_json, f"{outcome.message}. Hand them {to}, to use with --cluster.")


def token_revoke(
    name: NameArgument,
    dry_run: DryRunOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """End someone's token. Their campaigns go on, and are theirs again with a new one."""
    send(cluster, commands.RevokeToken(name=name, dry_run=dry_run), as_json)


def token_list(cluster: ClusterOption = DEFAULT_CLUSTER, as_json: JsonOption = False) -> None:
    """Who has a named token, and which campaigns they own."""
    with common.connect(cluster) as client:
        people = client.people()
    rows = [
        [
            *(person.name, person.role, person.group or "", moment(person.issued_at)),
            *(moment(person.revoked_at) if person.revoked_at else "", " ".join(person.campaigns)),
        ]
        for person in people
    ]
    text = common.table(["NAME", "ROLE", "GROUP", "ISSUED", "REVOKED", "OWNS"], rows)
    common.emit(people, as_json, text if rows else "Nobody has a named token.")


def assign(
    campaign: CampaignArgument,
    owner: Annotated[str | None, typer.Argument(help="The name of their token.")] = None,
    nobody: Annotated[bool, typer.Option("--nobody", help="Leave it to the operators.")] = False,
    dry_run: DryRunOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Give a campaign, with its redos, to another owner."""
    if nobody == (owner is not None):
        raise BadInput("name the new owner, or give --nobody")
    send(cluster, commands.SetOwner(campaign=campaign, owner=owner, dry_run=dry_run), as_json)


def decisions(
    campaign: Annotated[
        str | None, typer.Argument(help="Only about this campaign.", show_default="all")
    ] = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Who changed what, when, and why."""
    with common.connect(cluster) as client:
        found = client.decisions(campaign)
    rows = [[moment(x.at), x.who, x.what, x.reason] for x in found]
    text = common.table(["WHEN", "WHO", "WHAT", "WHY"], rows)
    common.emit(found, as_json, text if rows else "No decision is on record.")


def register(app: typer.Typer) -> None:
    token = typer.Typer(no_args_is_help=True, help="Give people tokens of their own.")
    token.command("create")(token_create)
    token.command("list")(token_list)
    token.command("revoke")(token_revoke)
    app.add_typer(token, name="token", rich_help_panel=common.REPAIR)
    groups.register(app)
    app.command(rich_help_panel=common.START)(login)
    app.command(rich_help_panel=common.STEER)(assign)
    app.command(rich_help_panel=common.SEE)(decisions)
