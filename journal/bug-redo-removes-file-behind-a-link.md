# A redo removed a file that another campaign had delivered through a link

**Open.** It is fixed where both campaigns name the same folder, and the other had delivered before. A model found it when it [compared the promises](promises-compared.md): the manual had come to say "give one folder by one path".

**How it showed.** On real processes, two campaigns delivered the same files to one folder and dropped them. The second named it by a `file://` URL of a link. A redo of the first, with `--replace-superseded`, replaced the files, and the second's outputs were gone.

**Cause.** [The search for sharers](bug-redo-removes-other-campaigns-file.md) compared URLs by their text. A plain path is resolved where it is submitted, but not a URL, a link that only the nodes see, or a second mount.

**Fix.** The catalog has each folder's mark. A destination with the mark of the redo's folder is also searched as if it had the redo's URL.

**What remains.** A link to a subfolder gets a mark of its own, so nothing ties it to the outer folder. A campaign has no mark before its first delivery, or while it has delivered only under 0.2.0, and the turns that keep deliveries apart still go by text.
The leader cannot resolve the nodes' paths. The nodes would have to report them, and agree, which was not built.

**Test.** `tests/storage/test_destination_folders.py`, `so_it_does_if_that_campaign_names_the_folder_by_a_link`. Its first case failed without the fix, and the nested one is expected to fail.

**Guessed wrongly.** The first test named the link by a plain path, and passed without the fix.

**Cost.** A copy of a folder has its mark too. A redo there spares a file that another campaign has at the same path in the original, and its own output is then refused, with the usual alarm. If that output has other paths, [the old file stays](bug-copied-folder-keeps-superseded.md).
