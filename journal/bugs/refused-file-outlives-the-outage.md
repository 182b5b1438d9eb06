# A refused file was never held after an outage of the tape site

**Found** by a model tester. The last wanted file gave 403 for good, and the site refused all downloads for 40 polls just as it was tested. The task was still open 400 polls later, with an alarm that the site fails every file.

**Cause.** While the site is failing, a staged file keeps its pin and is tried for ever. Only another wanted file could end that.

**Fix.** After each 60 polls of such a wait, the gateway tests the site again. If the test works, the site is no longer failing, and the file is judged as usual. That test blames no file:
to accuse the file again, as the tester suggested, would give up its pin, and hold sound files in a long outage where tests are unsure.

**Tests.** `test_a_refused_file_is_blamed_once_an_outage_is_over` and `test_refused_files_in_a_row_are_blamed_in_the_end` failed without the fix. The tester's script now has its task held.

**Cost.** One more stage for each 60 polls of such an outage.

**Open** for a gateway that has been served no file, and takes the site for failing only by ten failures in a row. It makes no test, because `test_while_every_download_is_refused_no_file_is_staged_again` forbids a stage there.
This case was found by reading. The second test above is expected to fail for it.

**Since fixed.** A file is [never convicted](../failing-files.md) now.
