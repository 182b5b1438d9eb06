# Copies, editions and absence, outside the core

Model testers found some forty faults at 81d249f5 in the Snakemake plug-in, the file system, bundles and `inventory correct`. Most had one of three causes.

| Cause | Rule | Where all paths pass |
| --- | --- | --- |
| Snakemake took a user's files for storage | A user's file is never storage | `StorageObject.__bool__`, and `local_path` |
| An old check vouched for present bytes | What stems from a file carries its edition | `inputs/members.py: _unchanged`; `Entry.version` for `get` and caches |
| "Not found" passed for "does not exist" | Only a name that the inventory never had is absent | `file_cache.never_as_absence`, and `CarouselFileSystem._entry` |

None of this is in the core, so the seeded trials have no new invariant.

## Snakemake

As the default provider, the plug-in gets every path of the Snakefile. It gave each a local path in `.snakemake/storage`, and made links there to the user's files.
Snakemake deletes, lists and trusts that tree. A link to a folder led its deletes to the real files.

| Option | Why not |
| --- | --- |
| Copies or hard links in the tree | It ends the losses. But Snakemake removes `ref/genome.fa` from a copy of `ref` that it still trusts, and checkpoints and undeclared outputs stay wrong |
| Users' files in place, and tape's files in the tree | `samtools index {input}` then writes beside the tree's copy, and not at its declared output. A file on tape no longer matches the rule that makes it, so `--forceall` would keep it |
| Users' files in place, and links in the working folder to tape's files | `cp -a` or `tar` would commit a link to a copy that is about to go. A tree on a node's own disk is not seen by other nodes |
| Every relative path in place | Taken at first, and replaced: see below |

Those three were judged by reading Snakemake 9.27, and not built.

Snakemake asks `bool(storage_object)` whether a file is in storage. The object is false for a user's file, which Snakemake then handles as with no plug-in.
`keep_local` is a second guard, should a later Snakemake ignore the first.

**What failed.** The false object alone crashed three of five scripts, since `clone_flags` asserts that a plain file has no storage object.
`PathModifier.modify` also drops the storage of a path that stays the same. The plug-in wraps both methods.
A feared loss of a file with braces in its name could not be staged: Snakemake refuses such names itself.

### The third design: a file's place says whose it is

The second design, last at 71371ca5, moved a copy to its own relative path. A note in `.snakemake` had its inode, size and time.
A model tester broke it three ways in plain use. A hard link let Snakemake touch the copy, which then passed for the user's for good. `glob_wildcards` in a `run:` job saw it. So did any job that read its folder.
A better note would mend only the first. Nothing can hide a file from a job that lists the folder.

So the table's second option is now built, and the notes are gone. Copies lie only in the tree, and users' files only outside it. Its two drawbacks each have a hook, in `hooks.py`:

- Rules are matched against the path that the Snakefile gave. A file of tape that a rule makes again is written in the tree, and then copied to the working folder.
- A job's declared local inputs get links beside its copies, if the Snakefile has both in one folder. Only files get links, and deleting such a link loses nothing. A declared output that a tool wrote beside a copy is moved to its place.

Dangling links for such outputs would have saved a hook, but a tool that creates exclusively, or renames, defeats them. That was judged and not built, as was a shadow folder for each job, which drops undeclared outputs.
Any link on the way to a copy is removed before Snakemake looks at the copy, since a killed run may leave one. A run keeps its first answer to whether the working folder has a file.

**What failed.** A target on the command line has its flags but no attribute `storage_object`, so at first it matched no rule.

**Cost.** The plug-in wraps six of Snakemake's methods. A command must name a file of tape by `{input}`, as at 81d249f5. An undeclared file that a tool writes beside a copy stays in the tree, as it did then.
An absolute path on tape no longer lies beside an absolute local one. Reading the Snakefile asks the cluster about each plain path that is not there.

## `inventory correct` of a file with no checksum

The first fix gave a new edition to every row that no checksum proved unchanged. It passed both scripts, and failed 25 tests.
Those showed that people give `correct` a whole listing, as `scan --to` writes it. One wrong size would then have outdated every output of an archive with no checksums. It was taken back.

A listing cannot say that an equal row means new content, so the operator does, with `--rewritten`.
Without that, `correct` names the equal rows that have no checksum. If it would change nothing else, it refuses.

**Cost.** A repeated `correct` of a listing with no checksums exits with 2, and changes nothing as before. In a listing with other changes, such a rewrite gets only the note.

## The file system

Zarr 3 takes `FileNotFoundError` for an empty chunk, and Zarr 2's store takes any `OSError` or `KeyError`. So the cache turns those into `Unavailable`.
A name that a folder lacks costs one more query, for the folder's retired files, and that is kept with the listing. `exists` raises for a retired file too, since Zarr 2 asks it first.
Zarr probes several names of metadata, and a retired one would make the store unreadable for good. So the file system has `optional_files`, as a campaign of folders does.

Zarr 2.16 reads chunks through `getitems(on_error="omit")`, which asks `cat` to return errors and drops them all. A mapper of our own was built first. It passed its test and failed the script, since `fsspec.get_mapper` never asks the file system for one.
So `cat` raises a fault whatever `on_error` says. The cost is that `on_error="return"` no longer gives the sound files of a batch with a fault. They are in the cache, for a second call.

A kept cache may be a folder with other files. So it replaces only bytes that a download has noted, and fails that one name otherwise. A cache from an earlier release has notes only for files with no checksum in the inventory.

**Pools.** Dropping the pattern from a pickled file would make a request for each file. Ordering at the time of pickling would recall for somebody who only looked, since Dask pickles to name things.
A lock would let one stopped process hold the others up. So the processes share the parent's folder, and the one that orders a pattern keeps a file fresh. The others wait for their own file, or take over after 10 s with no sign of life.

## Members

An index is checked against its bundle's edition wherever it is read. Indexes and tasks of format 4 have no edition, and count as edition 0.
So a bundle that was ever corrected needs a new index after the upgrade, and its unfinished tasks fail with that advice.

Patterns of members now ignore what patterns of files do. These are scans of 5 million members with 4 threads, one run each, on a loaded machine:

| Patterns | Before | One scan, with `look` as a Python function | A scan each, that also keeps odd names (taken) |
| --- | --- | --- | --- |
| one bundle | 0.01 s | 0.01 s | 0.01 s |
| one name in all bundles | 0.13 to 0.20 s | 0.89 s | 0.46 s |
| 100 bundles | 0.27 to 0.42 s | 5.98 s | 0.68 s |

## Left

- A zip whose names are in code page 437 has those members left out and counted, since nothing tells them from other encodings.
- A folder that gains a file has its redo refused. Its unfinished tasks still read the files of the submission, and its committed outputs raise no alarm.
- Where a `*` ends a bundle's name, a bundle with no index is known only by its suffix.
- `get` gives a file its own cause only if the request's groups of failures show it. Otherwise it gives the latest failure, and says so.
