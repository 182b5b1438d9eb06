# Alarms, stops and capacity for an operator who has not read the manual

A model played the night shift with only the page and the notices. The page blamed an owner for an operator's pause, and advised undoing it.
An alarm's command, `carousel storage s2`, was typed in the folder of `init` and started an empty twin. A new `cap_bytes` was ignored in silence.

## One table of alarms

`protocol/alarm_guides.py` has a row for each kind. An alarm takes its severity from the row when it is made or decoded, so stored notices of earlier releases get one too.
The kinds were a `Literal`. They are now the table's keys, since two lists would drift, and since a client of an earlier release must be able to read a kind that it does not know. A test compares the keys with the kinds that the source raises.

Prometheus gets the severity as a label, and one rule passes it on. A generated rule for each of 43 kinds would say the same, and would have to be installed again with each new kind.

The first page showed each alarm's risk and cure unfolded. On a phone, two alarms then pushed the campaign in trouble off the screen, which an existing test caught. They are folded now.

## The command that starts a node

| option | verdict |
| --- | --- |
| Guess from cluster.toml: loopback means `carousel up`, and anything else systemd | Wrong for the very trial that found the fault, which had separate folders on loopback |
| The node says it in its hello, and the leader records it | Three kinds of hello and a record. Coordinators send no hello |
| **Each node posts a report to every coordinator, which saves it in a file** | Chosen. It is outside the core and the log. It survives a power cut of the whole cluster, when it is needed most |

The core still words the command as `carousel storage s2`, and the coordinator replaces it on the way out. The first report waits 2 s, so that a second process, which fails on its locked folder, does not replace the true command.
A twin on another folder does report, until it is stopped. The alarm `node_runs_twice` stands meanwhile. The systemd form has not been seen under systemd.

The same report carries a digest of each setting that the node read at its start, and says which of those its file now gives otherwise. That made the alarm for edits nearly free.

## Stops

The catalog already had who, when and why for the last 20,000 requests, as English text. Parsing that was out. Matching a `Paused` record with the `Signed` of the same time could blame a person for a suspension by the scheduler.
So the `Signed` record itself lists the stops that it begins and lifts. That adds no record, so no seeded trial moved.

Advice is corrected in one place, after the blocks have been worded. A command that would undo a stop is replaced by the stop's story. That covers chains such as "it waits for reco, where it is paused" with no change to the blocks.
The first version dropped the command altogether, and an existing test showed that `why` then no longer told the person who had held a cartridge how to release it. It is now shown as "once NAME agrees".

## The cap and the pools

A command records them, and the record overrules cluster.toml. Letting a later edit of the file win was rejected: coordinators with different copies would change the cap at each failover.
A file that is newer than the command and disagrees raises the alarm. Ending the leader's term to apply the cap would have reused a tested path, but costs seconds on a large site, and the split already follows records. Twelve seeded trials change the cap four times each under faults.

The test on real processes found an old fault: `limit --buffer` was refused for the needs of a campaign that had ended, until the next plan.
