# The promises of 0.2.0, compared with today's manual

A weaker promise is no fix. So a model read every change to the README and `docs/` since `e457525`, beside a model-made list of what that release promised. A promise may be narrower only if the
README lists the miss, or the changelog has it as a break with its gain.

## Narrowed, and listed nowhere

| promise | the manual had come to say | now |
| --- | --- | --- |
| A redo removes no file that a standing output shares | give one folder by one path | [It lost data.](bugs/redo-removes-file-behind-a-link.md) Fixed in part, and the rest is a known issue |
| A site's outage holds no task | after 240 polls only the count decides | [A known issue](bugs/long-outage-holds.md) |
| A single coordinator returns at 16 MB free | 16 MB more than its log | Restored, and [a known issue](bugs/lone-needs-more-than-16-mb.md) |
| Only tasks with an input on a sick node wait | a new leader orders no read for 11 s | [A known issue](bugs/r34-node-and-leader-lost-together.md). The page of promises had it, and the README did not |
| `library verify` reads each cartridge against its SHA-256 | it finds damaged ones | The code does, and the words are back |

## Breaks that the changelog lacked

Each has a gain, and now a row. They were judged from the manual, the journal and the code, and not run.

- An upload may go before its hour, a start after a blind restore may wait, and an unreadable last copy is `lost` only after 10 minutes.
- An attempt with no room for its output runs again, an unforeseen error uses a retry, and a scratch folder with a mount in it stays.
- New refusals: `abandon` or `defer` of more than was asked about, an intermediate redo of a campaign that is not, `inventory list` of a step, 50 `../`, long names of hosts, and two kinds of inventory.

## Narrower words that were left

Here 0.2.0's manual contradicted itself, and one page now says what another said then.

| the page now says | as 0.2.0 did in |
| --- | --- |
| a repeated `submit` is refused if its patterns match other files | `campaigns.md` |
| `backup` has a route outside the API | `recovery.md` |
| no node is written off while most are away; one alarm shows only at the client | `faults.md` |
| `drop` and operators remove outputs too | `storage.md`, `people.md` |
| nothing runs twice if the worker finds the next leader in time | `promises.md` |

The three rules of the trials whose words changed [became stricter](bugs/r39-checkers-excuses.md).

## Known issues and their tests

Each line of the known issues was matched with the tests that are expected to fail, and with the open entries, both ways. Lines marked *untested* were left out.

- Two lines had only a script, which the suite does not run: the copies of an old disk, and the paused campaign. Each now has a quick test too, and the scripts' mark is strict.
- Lost writes had a test for one case of three.
- One test, of an outage with no other file to try, had no line. One line, of a stopped node's shared input, had an entry that was not marked as open.
- Still with no test of their own: a plain request that is under a second late, and a shared input that takes over 25 s to copy. Each shares a line with a tested case. The test of `SA_NOCLDWAIT` cannot be strict, since a timer may see the child.
