# On Google, Azure and stores that ignore conditions, a paused node's upload could overwrite a later file

Left by [the fix for S3](step-redo-overwritten-by-old-upload.md), and shown by a model with stand-ins and a real rclone.

**How it showed.** A node looked at the path, was paused, and then completed its upload on top of a file that had been delivered meanwhile.
On rclone that held for small files too.

**Cause.** The last step had no condition, and nothing could take it back.

**Fix.** Each store has its own.

- *Google.* A file goes in one PUT, which takes `x-goog-if-generation-match` at any size. We had thought that one request could not be given up
  half-way. It can: the last piece is held back until the whole is known to be sound and still wanted, and a short body makes no object.
- *Azure.* By its specification, any write of a blob drops the blocks that wait for it, which fails a late block list. That covers every
  write after the first block has landed, and the last look covers those before, if it comes after that block. With two blocks in flight it need not. They now go one at a time.
- *No conditions.* As in a folder, the later writer takes away the earlier one's draft. Every file is an upload in parts, and a redo aborts those at
  the paths that it inherits, before it reads back. So a late one is seen, or fails.

**What was tried.** Uploading aside and copying on condition was the plan. It leaves a second object to clear away, and Azure's library can copy only to a free name.

**Not shown.** Neither Google nor Azure can be run here. On Azurite, a large file that overtakes does fail the late upload. A small one does not, since that
emulator keeps the blocks, against the specification. There the fix rests on the specification and our stand-in.

**Tests.** `tests/storage/export/test_export_late_writes.py`, and `test_a_late_upload_to_google_does_not_land_on_another_file`. Each fails without its fix.

**Cost.** One connection for each file to Google or Azure, in place of twelve and two, and a broken write to Google starts again. On a store with no conditions, four
requests for a small file, and a redo needs the right to list uploads. [Two cases stay open](late-removal.md).
