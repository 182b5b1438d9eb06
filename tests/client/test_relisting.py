"""Which names the listings of an XRootD site leave, in every order of events."""

import itertools

import polars as pl
import pytest

from carousel.client.relisting import CHANGED, Listings
from carousel.tape.sites.xrootd import Inode

NAMES = TRUE, LINK = "/run1/a", "/latest/a"
COLUMNS = {"file": pl.String, "size": pl.Int64, "modified": pl.Int64}


class OneFile:
    """A site at which every name leads to the same file."""

    def path_of(self, name: str) -> str:
        return name

    async def inodes(self, paths) -> dict[str, Inode]:
        return dict.fromkeys(paths, Inode(7, (), False))


async def judged(seen: list[tuple[str, int]], bounds_s: list[int]) -> tuple[Listings, int]:
    """Each two sights of a name and a version are one listing. Version 0 is no file.
    Also return how many listings were taken.
    """
    rows = [[(name, it, it) for name, it in seen[at : at + 2] if it] for at in (0, 2, 4)]
    first, *later = (pl.LazyFrame(it, COLUMNS, orient="row") for it in rows)

    async def list_again() -> pl.LazyFrame:
        return later.pop(0)

    await (listings := Listings(first, bounds_s)).judge(list_again, OneFile())
    return listings, 3 - len(later)


@pytest.mark.parametrize("first_version", [0, 1], ids=["arrives", "changes"])
async def test_no_order_of_listings_and_changes_leaves_the_link(first_version):
    orders = itertools.product(itertools.permutations(NAMES), repeat=3)
    moments = itertools.combinations_with_replacement(range(1, 7), 2)
    for order, changes in itertools.product(orders, moments):
        versions = (first_version + sum(it <= at for it in changes) for at in range(6))
        seen = list(zip(itertools.chain(*order), versions, strict=True))
        listings, _ = await judged(seen, [0, 2])
        assert LINK in listings.left_out or (LINK, 0) in seen[:2], seen


@pytest.mark.parametrize("bounds_s", [[], [5], [1, 5], [5, 6]])
async def test_a_site_that_does_not_change_is_listed_twice(bounds_s):
    listings, taken = await judged([(TRUE, 5), (LINK, 5)] * 3, bounds_s)
    assert (listings.left_out, taken) == ({LINK: f"it is another name for {TRUE}"}, 2)


async def test_a_name_that_changes_is_left_out_for_that_reason():
    listings, taken = await judged([(TRUE, 1), (LINK, 0), *[(TRUE, 2), (LINK, 0)] * 2], [1])
    assert (listings.left_out, taken) == ({TRUE: CHANGED}, 3)
