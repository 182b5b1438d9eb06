# A redo removed a file that another campaign had delivered through a link

**Open.** It is fixed where links or mounts lead to the destinations' folders, at any depth, and not for those within them. A model found it when it [compared the promises](../promises-compared.md): the manual had come to say "give one folder by one path".

**How it showed.** On real processes, two campaigns delivered the same files to one folder and dropped them. The second named it by a `file://` URL of a link. A redo of the first, with `--replace-superseded`, replaced the files, and the second's outputs were gone.

**Cause.** [The search for sharers](redo-removes-other-campaigns-file.md) compared URLs by their text. A plain path is resolved where it is submitted, but not a URL, a link that only the nodes see, or a second mount.

**Fix.** The catalog has each folder's mark. A destination with the mark of the redo's folder is also searched as if it had the redo's URL.

**Second fix.** A link to a subfolder gets a mark of its own, and the turns that keep deliveries apart went by text. Now each answer of a node gives the folder's path with no links, and its path on the mounted
device or share. The catalog keeps these names, and the search for sharers and the turns use all of them. A campaign's first order carries nothing, so its names are known before it delivers, and it then waits for any turn that covers them.

**What remains.** Names are those of a destination's own folder.

- A link or mount within it has none. The leader would need a name for each subfolder that a path may have, which is one for each task. That was not built.
  Refusing to remove through such a link was weighed: it would hold sound redos, and not help when the link is on the other campaign's side.
- One share that is mounted under two names, such as a host's name and its address, is tied only by its mark, so only at one depth and with no turns. `a_redo_looks_for_shared_files_behind_another_mount` shows that on the leader, and is expected to fail.
  A campaign that has delivered only under 0.2.0 has no names, which has no test of its own.

**Tests.** In `tests/storage/export/test_folder.py`, both nested cases of `so_it_does_if_one_of_them_names_the_folder_by_a_link` fail without the second fix, on real processes, and that of a link within the folder is expected to fail.
`tests/core/outputs/test_replacing_folders.py` has the newcomer, and fails without it too. Mounts are tested only on a made-up table of mounts.

**Guessed wrongly.** The first test named the link by a plain path, and passed without the fix.

**Cost.** A new record, once for each folder. Two file systems that gave one source [passed for one](two-mounts-pass-for-one.md). A copy of a folder has its mark too. A redo there spares a file that another campaign has at the same path in the original, and its own output is then refused, with the usual alarm. If that output has other paths, [the old file stays](copied-folder-keeps-superseded.md).

**Cured** since, by [writing each path once](../write-once.md). The code and the tests named above are gone.
