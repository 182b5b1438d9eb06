"""What the holder of a named token may do, and the record of who asked for what."""

import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import msgspec
from aiohttp import web
from msgspec.structs import replace

from carousel.config import Endpoint, Site, closed_endpoint, endpoint_of
from carousel.coordinator import downloads, webhooks
from carousel.core.campaigns.signer import Signature
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import Phase
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.ties import head_of
from carousel.core.outputs.delivery.redirect import destinations_after
from carousel.core.people.groups import check_priority
from carousel.core.views import stops
from carousel.errors import BadInput, Conflict, Forbidden
from carousel.net import http
from carousel.protocol import commands as c
from carousel.protocol import destination
from carousel.protocol.api import CampaignDetail, InventoryRequest
from carousel.protocol.location import is_grid
from carousel.protocol.people import MAX_REASON_CHARACTERS, REASON_HEADER, Decision

MAX_WHAT_CHARACTERS = 300
HIDDEN = "(hidden)"
# A hook's may be secret, and all can read the record.
_UNRECORDED = ("type", "sha256", "url", "proxy", "program")
_SUBJECTS = ("campaign", "name", "node", "cartridge", "host")


def check_command(request: web.Request, catalog: Catalog, site: Site, command: c.Command) -> None:
    """A campaign that was accepted goes on. But to have it run something else, deliver elsewhere or
    rank otherwise takes the rights with which it could be submitted so now.
    """
    _check_right(request, catalog, command)
    if not isinstance(command, c.Amend | c.Redo):
        return
    downloads.check_change(catalog, command)
    campaign = catalog.campaign(command.campaign)
    places = [campaign.destination]
    is_new = isinstance(command, c.Redo)
    if isinstance(command, c.Amend):
        if change := command.destination:
            places = [new for _, new in destinations_after(campaign, change)]
        else:
            places = [member.destination for member in campaign.with_its_redos]
        is_new = _changes_payload(command)
        places *= is_new or bool(change and change.moves_files)
        if command.priority is not None and command.priority != campaign.facts.priority:
            check_priority(catalog, catalog.group_of(campaign), command.priority, campaign.name)
            is_new |= command.priority > campaign.facts.priority
    if is_new:
        _require_member(request, catalog, catalog.group_of(campaign), "ask one")
    if isinstance(command, c.Redo) or _changes_payload(command):
        places += _own_steps_destinations(request, catalog, campaign.root)
    for place in set(filter(None, places)):
        _check_destination(request, catalog, site, place)


def _own_steps_destinations(
    request: web.Request, catalog: Catalog, root: Campaign
) -> Iterator[c.Destination | None]:
    """Yield where the caller's steps would deliver what they make of this campaign's outputs."""
    for step in [root.supplies] if root.supplies else root.readers:
        if step.facts.phase != Phase.CANCELLED:
            if catalog.owner_of(step) == request[http.IDENTITY].person:
                yield step.destination
            yield from _own_steps_destinations(request, catalog, step)


def _changes_payload(amend: c.Amend) -> bool:
    settings = amend.settings or c.SettingsChange()
    return bool(amend.command or settings.env or settings.sent or settings.container is not None)


def _check_right(request: web.Request, catalog: Catalog, command: c.Command) -> None:
    """An owner steers only their own campaigns. `reach.require_own` sees to what a redo takes."""
    identity = request[http.IDENTITY]
    if identity.person and getattr(command, "program", None):
        raise Forbidden(
            "a hook's command runs on the coordinators, where it can read the cluster's secrets, "
            "so it takes the cluster's own operator token"
        )
    if identity.role == "operator":
        return
    who, campaigns = identity.person, [getattr(command, "campaign", None)]
    if isinstance(command, c.SetHook | c.RemoveHook | c.TestHook):
        hook = catalog.site.hooks.by_name.get(command.name)
        campaigns = campaigns * isinstance(command, c.SetHook)
        campaigns += [hook.spec.campaign] if hook else []
        if hook and (hook.spec.program or hook.maker == "operator"):
            raise Forbidden(f"the hook {command.name} is an operator's")
    if None in campaigns or isinstance(command, c.SetOwner):
        raise Forbidden(f"{who} may steer their own campaigns only: this takes an operator")
    if isinstance(command, c.Approve):
        campaigns = [head_of(catalog.campaign(command.campaign)).name]
    for name in filter(None, campaigns):
        _require_owner(request, catalog, name)
    if isinstance(command, c.SetHook) and command.url:
        webhooks.require_elsewhere(command.url)
        webhooks.require_elsewhere(command.proxy or "")


def _own_group(request: web.Request, catalog: Catalog) -> str:
    return catalog.site.people.group_for(request[http.IDENTITY].person, None)


def _require_member(request: web.Request, catalog: Catalog, group: str | None, advice: str) -> None:
    identity = request[http.IDENTITY]
    known = group in catalog.site.groups.by_name
    if identity.role == "owner" and known and group != _own_group(request, catalog):
        raise Forbidden(
            f"{identity.person} is not in the group {group}, and to use another's group takes an "
            f"operator: {advice}"
        )


def _check_destination(
    request: web.Request, catalog: Catalog, site: Site, to: c.Destination
) -> None:
    """Refuse the archive, and a grid server for which no endpoint lends its credentials to the
    caller. The storage nodes look at each file's whole path, which only they get to see.
    """
    start = to.path.partition("{")[0].rpartition("/")[0]  # the folders that are named outright
    for url in to.urls:
        destination.check_url(url)
        if is_grid(url):
            _require_admitted(request, catalog, endpoint_of(site.folder, url)[0])
            if inner := closed_endpoint(site.folder, url, start):
                _require_admitted(request, catalog, inner)
                raise BadInput(f"the destination's path leads into {inner.url}: put that in `url`")
        elif folder := destination.folder_of(url):
            under = Path(os.path.normpath(folder / start)).is_relative_to
            for root in filter(under, site.cluster.archives):
                raise BadInput(
                    f"the destination is in the archive, {root}, which is only read: name another"
                )


def _require_admitted(request: web.Request, catalog: Catalog, endpoint: Endpoint) -> None:
    identity, group = request[http.IDENTITY], _own_group(request, catalog)
    if identity.role == "owner" and not endpoint.admits(group):
        who = f"the group {group}" if group else f"{identity.person}, who is in no group,"
        raise Forbidden(
            f"{who} may not use the credentials for {endpoint.url}: an operator says who may, "
            "in the `groups` of that [[endpoint]]"
        )


def check_submission(
    request: web.Request, catalog: Catalog, site: Site, spec: c.CampaignSpec
) -> None:
    """Where outputs leave the nodes, a step that reads them decides when, and paces its parent."""
    check_group(request, catalog, site, spec)
    downloads.check_submission(catalog, spec)
    identity = request[http.IDENTITY]
    is_taken = identity.role == "owner" and spec.name in catalog.campaign_ids
    if is_taken and (owner := owner_of(catalog, spec.name)) != identity.person:
        # Whatever its content, or the answer would tell whether a guess at its `env` is right.
        raise Conflict(f"{spec.name} belongs to {owner or 'the operators'}: use a new name")
    if spec.outputs_of and spec.outputs_of.campaign in catalog.campaign_ids:
        parent = catalog.campaign(spec.outputs_of.campaign).root
        drops = any(member.destination and member.destination.drop for member in parent.family)
        if parent.spec.intermediate or drops:
            _require_owner(request, catalog, parent.name)


def check_group(request: web.Request, catalog: Catalog, site: Site, spec: c.CampaignSpec) -> None:
    """Refuse a new campaign whose group, priority or endpoint is not its submitter's to ask for."""
    if spec.name in catalog.campaign_ids:  # a repeat, or a name that is refused anyway
        return
    identity, people = request[http.IDENTITY], catalog.site.people
    if spec.group:
        _require_member(request, catalog, spec.group, "leave `group` out")
        catalog.site.groups.require(spec.group)
    group = people.group_for(identity.person, spec.group)
    check_priority(catalog, group, spec.priority, spec.name)
    if spec.destination:
        _check_destination(request, catalog, site, spec.destination)


def within_priority(request: web.Request, catalog: Catalog, spec: c.CampaignSpec) -> c.CampaignSpec:
    """Lower the priority to its group's highest. It is for a sample, which nobody gave one."""
    name = catalog.site.people.group_for(request[http.IDENTITY].person, spec.group)
    return replace(spec, priority=catalog.site.groups.allowed(name, spec.priority))


def _require_owner(request: web.Request, catalog: Catalog, name: str) -> None:
    identity, owner = request[http.IDENTITY], owner_of(catalog, name)
    if identity.role != "operator" and owner != identity.person:
        raise Forbidden(f"{name} belongs to {owner or 'the operators'}, not to {identity.person}")


def shown(request: web.Request, catalog: Catalog, detail: CampaignDetail) -> CampaignDetail:
    """An environment may hold passwords, so its values are for those who could have set them."""
    identity, spec = request[http.IDENTITY], detail.spec
    owns = identity.role == "owner" and identity.person == owner_of(catalog, spec.name)
    if owns or identity.role == "operator":
        return detail
    return replace(detail, spec=replace(spec, env=dict.fromkeys(spec.env, HIDDEN)))


def owner_of(catalog: Catalog, name: str) -> str | None:
    return catalog.owner_of(catalog.campaign(name))


def check_inventory(request: web.Request, change: InventoryRequest) -> None:
    """A node may report the new files that it sees at a site. All else is an operator's word."""
    if request[http.ROLE] == "node" and (change.verb != "scan" or change.unchanged):
        what = "--second-copies" if change.verb == "scan" else f"`inventory {change.verb}`"
        raise Forbidden(f"{what} takes an operator's token: the node token may only scan")


def signature(
    request: web.Request, what: str, subject: str, campaign: str | None = None
) -> Signature:
    try:
        reason = unquote(request.headers.get(REASON_HEADER, ""), errors="strict")
        reason.encode()
    except UnicodeError:
        raise BadInput(f"{REASON_HEADER} must be percent-encoded UTF-8") from None
    if len(reason) > MAX_REASON_CHARACTERS:
        raise BadInput(f"a reason may have {MAX_REASON_CHARACTERS} characters at most")
    if len(what) > MAX_WHAT_CHARACTERS:
        what = what[: MAX_WHAT_CHARACTERS - 3] + "..."
    identity = request[http.IDENTITY]
    who = "node" if identity.role == "node" else identity.person
    by_owner = identity.role != "operator"
    return Signature(who, what, reason, campaign, by_owner, subject=subject)


def command_signature(request: web.Request, command: c.Command) -> Signature:
    """It is worded from the command's fields, such as `amend reco priority=3`."""
    fields = {k: v for k, v in _given(command).items() if k not in _UNRECORDED}
    kind = re.sub(r"(?<=.)([A-Z])", r" \1", type(command).__name__).lower()
    words = [str(fields.pop("verb", kind))]
    words += [str(fields.pop(key)) for key in _SUBJECTS if key in fields]
    stated = str(fields.pop("reason", ""))
    what = " ".join([*words, *_settings(fields)])
    signed = signature(request, what, words[-1], getattr(command, "campaign", None))
    signed.verb = words[0]
    signed.reason = signed.reason or stated[:MAX_REASON_CHARACTERS]
    signed.stops, signed.lifts = stops.changed_by(command)
    return signed


def _settings(fields: dict[str, Any], prefix: str = "") -> Iterator[str]:
    for key, value in fields.items():
        if isinstance(value, dict):
            yield from _settings(value, f"{prefix}{key}.")
        else:
            shown = value[:MAX_WHAT_CHARACTERS] if isinstance(value, list) else value
            text = shown if isinstance(shown, str) else msgspec.json.encode(shown).decode()
            yield f"{prefix}{key}={text}"


def _given(value: msgspec.Struct) -> dict[str, object]:
    """Its fields that are not at their defaults. Of an environment, only the names are told."""
    given: dict[str, object] = {}
    for field in msgspec.structs.fields(value):
        x = getattr(value, field.name)
        factory = field.default_factory
        if x != (field.default if factory is msgspec.NODEFAULT else factory()):
            inner = _given(x) if isinstance(x, msgspec.Struct) else x
            given[field.name] = list(x) if field.name == "env" else inner
    return given


def decisions(catalog: Catalog, campaign: str | None) -> list[Decision]:
    """A campaign's include those about its redos."""
    family = campaign and {member.name for member in catalog.campaign(campaign).family}
    return [
        Decision(at=x.at, who=x.who, what=x.what, reason=x.reason, campaign=x.campaign)
        for x in catalog.site.people.decisions
        if not x.continued and (not family or x.campaign in family)
    ]
