"""A client's reading of the manifests, in virtual time."""

from carousel.errors import Unavailable
from tests.support.deliveries import OWN, Delivering


def read(site, since):
    """Give the page, or else the error."""

    def call(now, request):
        root = site.catalog.campaigns[0]
        site.engine.at(now).outputs.deliveries.read(request, root, since, pages.append)

    pages = []
    answer = site._answer(site._ask(call))
    return pages[0] if pages else answer


def test_pages_cover_all_and_only_news_needs_the_destination():
    site, cursor, tasks = Delivering(path=OWN), 0, []
    site.down = True
    failure = read(site, cursor)
    assert isinstance(failure, Unavailable) and "no route" in str(failure)
    site.down = False
    while (page := read(site, cursor)).entries:
        cursor, tasks = page.cursor, tasks + [entry.task_id for entry in page.entries]
    assert sorted(tasks) == [0, 1, 2, 3]
    site.down = True
    assert read(site, cursor).cursor == cursor
