"""Questions that the leader's own coroutines put to storage nodes."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

from carousel.coordinator.context import LeaderContext
from carousel.core.peers.node import LiveNode
from carousel.errors import Unavailable
from carousel.protocol.base import Message

A = TypeVar("A", bound=Message)


async def ask(
    leading: LeaderContext,
    node: LiveNode,
    make: Callable[[int], Message],
    kind: type[A],
    timeout_s: float,
) -> A:
    """`make` builds the question from a token. It goes once all records so far are durable."""
    outputs, token = leading.engine.outputs, leading.engine.context.new_id()
    answers: asyncio.Queue[Message | None] = asyncio.Queue(1)
    leading.leader.feed(lambda now: outputs.ask(node, token, make(token), answers.put_nowait))
    try:
        async with asyncio.timeout(timeout_s):
            answer = await answers.get()
    except TimeoutError:
        raise Unavailable(f"{node.facts.name} has not answered for {timeout_s:.0f} s") from None
    finally:
        outputs.forget(token)
    if not isinstance(answer, kind):
        raise Unavailable(f"storage node {node.facts.name} is away")
    return answer
