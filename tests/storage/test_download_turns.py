"""People who read slowly keep no task, and few other people, from a large file."""

import asyncio
from collections import Counter

from carousel.storage import download_turns as limits


async def test_each_person_and_all_people_have_only_their_part_of_the_turns():
    turns, sending, done = limits.DownloadTurns(), Counter(), asyncio.Event()

    async def download(person: str | None) -> None:
        async with turns.turn(person, lambda task: task):
            sending[person] += 1
            await done.wait()

    callers = [person for person in ("ann", "bob", "eve", "joe", None) for _ in range(140)]
    downloads = asyncio.gather(*map(download, callers))
    for _ in range(10):
        await asyncio.sleep(0)
    left = limits.MAX_DOWNLOADS - limits.MAX_OF_PEOPLE
    assert sending == dict.fromkeys(("ann", "bob", "eve"), limits.MAX_OF_ONE) | {None: left}
    done.set()
    await downloads
    assert sending == Counter(callers)
