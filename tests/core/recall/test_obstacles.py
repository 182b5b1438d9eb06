"""Reads that keep failing through no fault of their file."""

from carousel.protocol.tape import ReadFailure
from tests.support.scheduler import Site, each, tidy


def test_a_file_that_kills_every_drive_is_named_and_tried_ever_less_often():
    site = Site(tidy(40), drives=1)
    site.submit("all", each(range(40)))
    tape, failed_at = site.nodes.tape, []
    for _ in range(10):
        site.until(lambda: any(read.file == 19 for read in tape.reading.values()))
        failure = ReadFailure(tape.reading[0].copy, "drive", "the drive hung")
        tape.drives.fail(site.now, tape.drives.visit_in(0), failure)
        failed_at.append(site.now)
        site.wait(1)
    assert failed_at[-1] - failed_at[-2] > 5 * (failed_at[3] - failed_at[2])
    assert site.status("all").committed == 39
    name = site.catalog.files.names[19]
    assert any(name in alarm and "the drive hung" in alarm for alarm in site.status().alarms)
    site.finish()
    assert not site.status().alarms
