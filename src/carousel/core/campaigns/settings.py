"""`amend`, for the settings that say how a campaign's attempts are run and judged."""

import re
from collections.abc import Collection, Iterator, Mapping
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import asdict, replace
from numpy.typing import NDArray

from carousel.common.units import count, duration, size
from carousel.core.campaigns.revisions import recipe, shares_revision
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context
from carousel.core.outputs.delivery.redirect import deliver_again
from carousel.errors import BadInput, Conflict
from carousel.protocol import excuses, requirements
from carousel.protocol.commands import (
    SUPPLY,
    Amend,
    CampaignSpec,
    Reading,
    SettingsChange,
    is_external,
)
from carousel.protocol.sizes import encoded_bytes, require_sendable, require_small

T = TypeVar("T")
# These say how a worker runs a command, by the names that a campaign's file has for them.
_FOR_WORKERS = {
    "pools": "pools", "cores": "cores", "memory_bytes": "memory", "scratch_bytes": "scratch",
    "env": "env", "sent": "send", "required_outputs": "required_outputs", "keep_logs": "keep_logs",
    "in_place": "in_place", "container": "container", "gpus": "gpus",
}  # fmt: skip
_IMAGE = re.compile(r"(/|[a-z]+://)[^\0]+")
_LIMITS = ("files_per_task", "bytes_per_task")  # which are in `outputs_of`
_MERGED = ("env", "send", "sent", "optional_files")  # the other settings are replaced whole


def check(spec: CampaignSpec, pools: Collection[str]) -> None:
    for field, key in _FOR_WORKERS.items() if is_external(spec.command) else ():
        if getattr(spec, field):
            raise BadInput(f"`{key}` has no meaning with `external = true`: no worker runs it")
    for pool in spec.pools:
        if pool not in pools:
            raise BadInput(f"there is no pool named {pool!r}; the pools are {', '.join(pools)}")
    for name, value in spec.env.items():
        if not name or "=" in name or "\0" in name + value:
            raise BadInput(f"{name!r} cannot be set in an environment")
    if spec.container and not _IMAGE.fullmatch(spec.container):
        raise BadInput("a container is an image's absolute path, or a URL such as docker://NAME")
    if spec.gpus and "CUDA_VISIBLE_DEVICES" in spec.env:
        raise BadInput("with `gpus`, the worker sets CUDA_VISIBLE_DEVICES: take it out of `env`")
    excuses.parse(spec.may_fail)
    for rule in spec.require:
        requirements.parse(rule)
    require_sendable(spec.sent)
    if both := set(spec.final_exit_codes) & set(spec.temporary_exit_codes):
        raise BadInput(f"exit code {min(both)} cannot be both final and temporary")
    if spec.memory_growth > 1 and not spec.memory_bytes:
        raise BadInput("memory_growth needs a `memory` to start from")
    if spec.time_growth > 1 and not spec.time_limit_s:
        raise BadInput("time_growth needs a `time_limit` to start from")


def only_copies(supplier: Campaign) -> str:
    return (
        f"{supplier.name} only copies a step's shared files, which stay on the nodes: it takes no "
        "other command, and can neither drop its outputs nor make them intermediate"
    )


def check_amendment(campaign: Campaign, amend: Amend) -> None:
    removes = (amend.destination and amend.destination.drop) or (
        amend.settings and amend.settings.intermediate
    )
    if campaign.root.supplies and (removes or amend.command not in (None, SUPPLY)):
        raise Conflict(only_copies(campaign))


def reconfigure(
    context: Context, campaign: Campaign, amend: Amend, change: SettingsChange
) -> tuple[str, list[r.Record]]:
    """It holds for the campaign's own redos too. Another environment, image, sent file or `require`
    may give other outputs, so they make a new revision, which takes in any new command.
    """
    if change.intermediate and not (campaign is campaign.root or campaign.root.spec.intermediate):
        raise BadInput(
            f"{campaign.name} is a redo, whose outputs are intermediate only if its root's are: "
            f"`carousel amend {campaign.root.name} --intermediate`"
        )
    given = {key: x for key, x in asdict(change).items() if x is not None and key not in _MERGED}
    if given.get("time_limit_s") == 0:
        given["time_limit_s"] = None
    files = (f"{name} {'sent' if its else 'sent no more'}" for name, its in change.sent.items())
    what = ", ".join([*map(_in_words, given.items()), *map(_variable, change.env.items()), *files])
    for name, its in change.sent.items():
        if its is None and not any(name in each for each in campaign.facts.sent.values()):
            raise BadInput(f"{campaign.name} sends no file named {name!r}")
    if limits := {key: given.pop(key) for key in _LIMITS if key in given}:
        given["outputs_of"] = _with_limits(campaign, limits)
    if optional := change.optional_files:
        reading = given.get("outputs_of") or campaign.spec.outputs_of
        given["outputs_of"] = _with_optional(campaign, reading, optional)
        what = ", ".join(filter(None, [what, *(f"{it!r} need not match" for it in optional)]))
    records: list[r.Record] = []
    specs: dict[Campaign, CampaignSpec] = {}
    for member in campaign.with_its_redos:
        there = member.destination
        if change.intermediate and not member.spec.intermediate and there and there.tape_urls:
            records += deliver_again(context.now, member)  # the site's word no longer does
        env, sent = merged(member.spec.env, change.env), merged(member.spec.sent, change.sent)
        spec = specs[member] = replace(member.spec, env=env, sent=sent, **given)
        check(spec, context.settings.pools)
        if change.env and encoded_bytes(spec) > encoded_bytes(member.spec):  # any may shrink
            require_small(spec, f"the settings of {member.name}")
        if spec != member.spec:
            onlookers = context.catalog.onlookers(member)
            records.append(r.Reconfigured(context.now, member.id, spec, what, onlookers))
    supplier = campaign.step and campaign.step.supplier
    for member in supplier.family if supplier and change.pools is not None else ():
        if member.spec.pools != change.pools:
            spec, words = (
                replace(member.spec, pools=change.pools),
                _in_words(("pools", change.pools)),
            )
            records.append(r.Reconfigured(context.now, member.id, spec, words))
    if any(recipe([], spec) != recipe([], member.spec) for member, spec in specs.items()):
        for member, command, number in _new_revisions(campaign, amend.command, specs):
            records.append(
                r.Amended(context.now, member.id, None, command, context.next_id, number)
            )
            if member is campaign or member.unfinished:
                what += f"; {'it' if member is campaign else member.name} runs revision {number}"
    for member, spec in specs.items():
        if len(tasks := _newly_excused(member, spec)):
            again = r.pack(tasks), r.TaskState.OPEN, context.next_id, "by the owner"
            records.append(r.TasksChanged(context.now, member.id, *again, cause=r.Cause.OWNER))
            what += f"; {count(len(tasks), 'held task')} of {member.name} will run again"
    return f"{campaign.name}: {what or 'no setting was given'}", records


def _newly_excused(campaign: Campaign, spec: CampaignSpec) -> NDArray[np.intp]:
    """Return the held tasks if `may_fail` grows, since any may have lacked just that excuse.

    An amendment runs a trial again anyway.
    """
    before, after = excuses.parse(campaign.spec.may_fail), excuses.parse(spec.may_fail)
    grows = any(most > before.get(entry, 0) for entry, most in after.items())
    if not grows or campaign.on_trial or campaign.ended:
        return np.zeros(0, np.intp)
    return np.flatnonzero(campaign.state == r.TaskState.HELD)


def _with_limits(campaign: Campaign, limits: dict[str, int]) -> Reading:
    reading = campaign.spec.outputs_of
    if not (reading and reading.group_by) or reading.with_raw:
        raise BadInput(
            f"the size of the tasks of {campaign.name} cannot be changed. Only a step with "
            "`group_by` and without `with_raw` takes a new limit: submit it under a new name"
        )
    return replace(reading, **limits)


def _with_optional(campaign: Campaign, reading: Reading | None, patterns: list[str]) -> Reading:
    strange = [it for it in patterns if not (reading and it in reading.files)]
    if strange or not reading:
        raise BadInput(
            f"{campaign.name} is no step with {strange[0]!r} among its `files`. To read other "
            "files, submit it again under a new name"
        )
    return replace(reading, optional_files=sorted({*reading.optional_files, *patterns}))


def _new_revisions(
    campaign: Campaign, given: list[str] | None, specs: Mapping[Campaign, CampaignSpec]
) -> Iterator[tuple[Campaign, list[str], int]]:
    """Yield each member that gets a new revision, with its command and number.

    A redo that has its command from the campaign takes the present one. Under a new number, a
    command that was replaced would escape the redo of its revision.
    """
    numbers: dict[object, int] = {}
    latest = max(member.revision for member in campaign.family)
    for member, spec in specs.items():
        command = old = member.facts.commands[-1]
        if member is campaign or shares_revision(member, campaign):
            command = given or campaign.facts.commands[-1]
        if (new := recipe(command, spec)) != recipe(old, member.spec):
            yield member, command, numbers.setdefault(new, latest + 1 + len(numbers))


def merged(old: Mapping[str, T], change: Mapping[str, T | None]) -> dict[str, T]:
    """Apply a change in which None removes an entry."""
    return {name: x for name, x in {**old, **change}.items() if x is not None}


def _in_words(setting: tuple[str, Any]) -> str:
    key, value = setting
    if key.endswith("_s"):
        key, value = key.removesuffix("_s"), duration(value) if value else "none"
    elif "bytes" in key:
        key, value = key.removesuffix("_bytes"), size(value)
    elif value == "":
        value = "none"
    elif isinstance(value, list):
        value = (" and " if key == "require" else " ").join(map(str, value))
        value = value or ("all" if key == "pools" else "none")
    return (
        f"{key.replace('_', ' ')} set to {str(value).lower() if isinstance(value, bool) else value}"
    )


def _variable(setting: tuple[str, str | None]) -> str:
    """Its value may be a secret."""
    return f"${setting[0]} {'removed' if setting[1] is None else 'set'}"
