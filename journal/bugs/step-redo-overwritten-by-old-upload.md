# An old upload in parts landed on the redo's file, after that had been delivered and dropped

A model tester found it on real processes. A step's task was redone while its old output, of over 8 MiB, was on its way to S3. The new output was written, read back and dropped, and then the old upload
completed on top of it. The step was `done`, and the valid bytes were nowhere.

**Cause.** Every guard looked first and wrote later. Small files were saved by `If-None-Match`; the completion of an upload in parts had no condition. The reservation that was to make up for
that was skipped for `{campaign}/{task}/...`, though a step is redone under its own name.

**Fix.** The write carries its condition: `If-None-Match: *`, or `If-Match` with the tag of the very object whose content was found to be the superseded one. A refused upload is aborted, and the
content that is there is compared, so a repeat of one's own completion counts as delivered. A step with redone tasks now waits for its old orders whether or not it replaces.

**Siblings.** A node that read its object back late found the fix there, took it for a garbled write, and *deleted* it. It now deletes only an object with the tag that its own write returned
(`test_a_late_reading_back_does_not_delete_the_fix`). In a folder, a late rename could land on a later redo's file. The later delivery now removes the drafts of the attempts that it supersedes, which
makes that rename fail, and then checks that the file is still its own (`test_a_late_rename_does_not_land_on_the_fix`).

**What did not work at first** ([and now does](late-upload-overwrites.md)). Google allows no condition on an upload in parts, obstore can give Azure one only by holding the whole file in memory, and rclone ignores them. There the node looks once more just
before it completes, which leaves a window of one request. Uploading under another name and copying with a condition would close it for the first two. It was not built, since neither store can be run here and a wrong
guess would stop all their deliveries. I first meant to probe each store with a small upload in parts; but nothing different could be done with the answer.

**Cost.** One more HEAD for each large file, and two for each file that is there already.

**Test.** `tests/storage/export/test_export_races.py`, `test_a_late_upload_does_not_land_on_the_output_that_supersedes_it`, which fails on e457525. The tester's script now holds, with its trigger and without.
