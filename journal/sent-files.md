# A campaign's own files are blobs, and part of its revision

**Problem.** A model tester edited a file of cuts on a shared disk in mid-campaign. 20 of 32 outputs had one cut and 12 the other, all as revision 1. Without a shared disk there was no way to ship a script at all.

**Design.** Each entry of `send` is packed as one *attachment*, and stored as a blob. The campaign's `sent` maps names to checksums, and is treated exactly as `env` is: merged by `amend`, inherited by a redo, and compared for a revision's number. So redos, steps, samples, failover and backups needed almost no code of their own.

| choice | why |
| --- | --- |
| an attachment for each entry, not one archive | `amend --send cuts.json` keeps the rest, and workers keep their cached `lib` |
| nor one for each file | a checkpoint can name only 55,000 blobs |
| MessagePack, not tar | the same files always give the same bytes, and there is no link or device to refuse |
| a copy for each attempt, checked against the checksum | a command may write there, and a cleaner may take the cache |
| HTTP from any coordinator, not the worker's link | 20,000 copies would queue before the leader's verdicts |
| not from storage nodes | they would need repair, and a place in backups |

Sending every file that a command happens to name was rejected: `/usr/bin/gzip` and a file on the workers' own disks look the same. So the tester's script, which names a shared disk, still shows its mix, and docs/concepts/promises.md now states that assumption. `tests/cli/test_send.py` has its scene with `send`.

**Pace.** A coordinator writes 200 MB/s in chunks of 256 KiB to 128 workers at a time, lets 1,000 wait, and tells the rest to come back, which they do after up to a minute. `python -m bench.sent`, with three coordinators, TLS and a connection for each pilot, once each on a machine with a load of 30 to 45:

| pilots | bytes | all have it after | a coordinator's answer: median, 99%, worst | failovers |
| --- | --- | --- | --- | --- |
| 20,000 | 100 kB | 39 s | 7, 54, 100 ms | 0 |
| 1,000 | 19 MB | 36 s | 2, 30, 84 ms | 0 |

These pilots held no links and ran no tasks. The limit of 20 MB comes from the second row: by arithmetic, 20,000 pilots would need 12 minutes.

## Placeholders

`{input_dir}` or a task table's `{first}` reached the command as text, and committed. Only near misses were refused, since awk's `{print}` must pass.

The rule is now the other way round: any one name in braces is refused, but for a short list of other languages' forms. In a Python f-string an unknown name passes, since Python itself then fails. Refusing only outside scripts was rejected, because `script` is what the manual teaches.

`{{name}}` must then give `{name}`, where it used to stay as it was, and `{dataset}` gains a meaning. So a stored campaign keeps the old rules, by a flag in its declaration. `{{name}}` has left the cases of `test_other_braces_are_left_alone` for `test_a_command_of_an_earlier_release_runs_as_it_did`.

A cell goes in exactly, unlike a name: `pt%20%3E%2020` or `./-5` would be a wrong answer of a new kind. Only the columns in use are stored, so that a wide table costs no memory, and a resubmitted old one gives the same blob.
