"""Compares the catalog with what is really on the storage nodes' disks, while campaigns run."""

import asyncio
from collections import Counter
from functools import partial

import numpy as np

from carousel.common import units
from carousel.coordinator import node_requests
from carousel.coordinator.context import LeaderContext
from carousel.core.interface import Peer
from carousel.core.outputs.replicas import verdicts
from carousel.core.outputs.replicas.needs import among, held_by, kept, keys_in, keys_of
from carousel.core.outputs.replicas.reconcile import PAGE_OUTPUTS
from carousel.core.peers.node import LiveNode
from carousel.errors import Unavailable
from carousel.protocol import storage as m
from carousel.protocol.api import Audit
from carousel.protocol.listing import ROW, Rows, joined

ANSWER_S = 60
SLOWEST_COPIES_PER_S = 1_000  # at which a node looks at its staged files
SECOND_LOOK_S = 1.0  # a copy that is on its way out has this long to go
# Past either, a node's outputs are only looked for. Its own scrub reads them through.
CAMPAIGNS_PER_TURN = 256
DEEP_LIMIT_BYTES = 4 << 30
DEEP_LIMIT_OUTPUTS = 1_000_000
SLOWEST_BYTES_PER_S = 10e6
EXAMPLES = 3


async def audit(leading: LeaderContext) -> Audit:
    """What it finds missing or corrupt is repaired, so a later audit may well be clean."""
    context, catalog = leading.engine.context, leading.catalog
    found = Audit(problems=[], notes=[], staged_files=0, buffer_bytes=0, outputs=0)
    found.outputs = catalog.sealing.outputs
    found.outputs += sum(int(kept(c, slice(None)).sum()) for c in catalog.unsealed())
    present = [node for node in context.nodes if node.facts.standing != "destroyed"]
    most_bytes = DEEP_LIMIT_BYTES + m.ROW_BYTES * found.outputs
    deep = [n.output_bytes <= most_bytes and found.outputs <= DEEP_LIMIT_OUTPUTS for n in present]
    if not all(deep):
        names = ", ".join(n.facts.name for n, read in zip(present, deep, strict=True) if not read)
        found.notes.append(
            f"there are too many outputs to read through, so each was looked for on {names}"
        )
    peers = await asyncio.gather(*map(partial(_node, leading, found), present, deep))
    unseen = {
        n.facts.id for n, peer in zip(present, peers, strict=True) if peer != n.presence.last_peer
    }
    doubted = leading.engine.outputs.doubted() & unseen
    shares_bytes = sum(node.facts.share_bytes for node in context.nodes if node.facts.share_known)
    if shares_bytes > context.settings.cap_bytes:
        past = f"the shares add up to {shares_bytes:,} bytes, which is past the cap"
        if catalog.site.cap and shares_bytes <= catalog.site.cap.held_bytes:
            found.notes.append(f"{past}, since the cap was lowered. They shrink as files go")
        else:
            found.problems.append(past)
    while leading.engine.outputs.scan():
        await asyncio.sleep(0)
    for turn, campaign in enumerate(catalog.with_outputs(), 1):
        if not turn % CAMPAIGNS_PER_TURN:
            await asyncio.sleep(0)
        if lost := leading.engine.outputs.lost(campaign.id):
            found.problems.append(
                f"no good copy is left of {units.count(lost, 'output')} of {campaign.name}"
            )
        if away := leading.engine.outputs.out_of_reach(campaign.id):
            found.problems.append(
                f"{units.count(away, 'output')} of {campaign.name} cannot be read now. "
                + leading.engine.outputs.awaited()
            )
        if degraded := leading.engine.outputs.degraded(campaign.id, doubted):
            lack = "are not known to have two copies" if doubted else "have only one copy"
            found.problems.append(f"{degraded:,} outputs of {campaign.name} {lack}")
    await leading.leader.confirm()
    return found


async def _node(leading: LeaderContext, found: Audit, node: LiveNode, deep: bool) -> Peer | None:
    """The connection over which it began, unless it could not be finished."""
    peer = node.peer
    try:
        await _buffer(leading, node, found)
        await _missing_outputs(leading, node, deep, found)
        await _extra_outputs(leading, node, found)
    except Unavailable as error:
        # What an absent node holds counts as degraded, and nothing else would tell of this one.
        mute = peer is not None and peer == node.peer and node.up
        lines = found.problems if mute else found.notes
        lines.append(f"{node.facts.name} was not audited: {error}")
        return None
    return peer


async def _buffer(leading: LeaderContext, node: LiveNode, found: Audit) -> None:
    name, paths = node.facts.name, leading.catalog.files.names
    disk, staged, unwanted = await _survey(leading, node)
    if disk.damaged:
        found.problems.append(
            f"{name} had lost {units.count(len(disk.damaged), 'staged file')} from its disk"
        )
    if len(unwanted):
        await asyncio.sleep(SECOND_LOOK_S)
        disk, staged, still = await _survey(leading, node)
        files = still["file"][np.isin(still["copy"], unwanted["copy"], assume_unique=True)]
        if len(files):
            known = [paths[f] for f in files[:EXAMPLES].tolist() if f < len(leading.catalog.files)]
            found.problems.append(
                f"{name} keeps {units.count(len(files), 'file')} that nothing claims: "
                + ", ".join(known)
            )
    found.staged_files += staged
    found.buffer_bytes += disk.buffer_bytes
    if disk.strays:
        found.problems.append(
            f"{name} has {len(disk.strays):,} files in its buffer folder that are not staged "
            f"copies: {', '.join(disk.strays[:EXAMPLES])}. Remove them and restart the node"
        )
    if disk.buffer_bytes > node.facts.share_bytes:
        found.problems.append(
            f"{name} holds {disk.buffer_bytes:,} bytes; its share is {node.facts.share_bytes:,}"
        )


async def _survey(leading: LeaderContext, node: LiveNode) -> tuple[m.CopyListing, int, Rows]:
    """Return the node's findings, how many copies it has, and those that nothing claims."""
    copies = leading.engine.scheduler.buffer.store(node.facts.id).count()
    timeout_s = ANSWER_S + copies / SLOWEST_COPIES_PER_S
    disk = page = await node_requests.ask(leading, node, m.ListCopies, m.CopyListing, timeout_s)
    count, unwanted = 0, []
    while True:
        rows, claims = np.frombuffer(page.copies, ROW), leading.catalog.files.claims
        wanted = rows["file"] < len(claims)
        wanted[wanted] = claims[rows["file"][wanted]] > 0
        count += len(rows)
        unwanted.append(rows[~wanted])
        if not page.more:
            return disk, count, joined(*unwanted)
        question = partial(m.ListCopies, after_copy=int(rows["copy"][-1]))
        page = await node_requests.ask(leading, node, question, m.CopyListing, ANSWER_S)


async def _missing_outputs(
    leading: LeaderContext, node: LiveNode, deep: bool, found: Audit
) -> None:
    missing: Counter[str] = Counter()
    timeout_s = ANSWER_S + deep * node.output_bytes / SLOWEST_BYTES_PER_S
    for bundle in held_by(leading.catalog.with_outputs(), node.facts.id, PAGE_OUTPUTS):
        if not bundle:
            await asyncio.sleep(0)
            continue
        question = partial(m.CheckOutputs, keys=keys_in(bundle), deep=deep)
        answer = await node_requests.ask(leading, node, question, m.OutputsChecked, timeout_s)
        for campaign, absent in among(bundle, answer.missing):
            tasks = absent[kept(campaign, absent)]
            if len(tasks):
                missing[campaign.name] += len(tasks)
                leading.leader.feed(_strike, leading, node, keys_of(campaign, tasks))
    found.problems += [
        f"{node.facts.name} had no good copy of {units.count(count, 'output')} of {name}"
        for name, count in missing.items()
    ]


def _strike(_: float, leading: LeaderContext, node: LiveNode, keys: list[m.OutputKey]) -> None:
    leading.engine.outputs.strike(node.facts.id, keys)


async def _extra_outputs(leading: LeaderContext, node: LiveNode, found: Audit) -> None:
    catalog, context = leading.catalog, leading.engine.context
    floor, after_attempt = catalog.site.restored_floor, -1
    garbage = strangers = 0
    while True:
        question = partial(m.ListOutputs, after_attempt=after_attempt, limit=PAGE_OUTPUTS)
        page = await node_requests.ask(leading, node, question, m.OutputListing, ANSWER_S)
        strangers += len(page.attempts)
        for some in verdicts.by_campaign(catalog, page.campaigns, page.tasks, page.attempts):
            garbage += int(some.garbage(floor, context.next_id).sum())
            strangers -= int(((some.attempts >= floor) | some.won()).sum())
        if len(page.attempts) < PAGE_OUTPUTS:
            break
        after_attempt = page.attempts[-1]
    if garbage:
        found.notes.append(
            f"{node.facts.name} has {units.count(garbage, 'output')} waiting to be collected"
        )
    if strangers:
        found.notes.append(
            f"{node.facts.name} has {units.count(strangers, 'output')} that the catalog does not "
            f"know, as after a restore. They are kept until `carousel node tidy {node.facts.name}`"
        )
