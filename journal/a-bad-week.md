# What an operator's bad week showed

Each command had tests, but several had never been run in the order in which trouble comes. So a
model that had read only the README and the manual installed a wheel outside the checkout, and
played a bad week on three coordinators and 1,000 files: a bad release, a stalled campaign, tasks
that fail for good, a held cartridge and a repack, a node drained and another destroyed, new tokens,
and a restore. No output was lost or wrong. The faults were all silences.

## A cluster that hung, and said that it was well

The manual's way to retire a storage node was to drain it and stop it. That left two of three
witnesses. Then another node's disk was removed, and `carousel node destroyed` printed nothing for
ten minutes, until it was killed. `carousel status` gave no answer either.

Each part had done as designed. A leader that no other could replace stays, and its commits wait.
`status` waits for a commit, so as not to report what is not durable. The client has no time limit
while a leader answers, since a request may take minutes. The only trace was two lines in one log,
and the metrics' code would still have reported a leader.

| option | why not, or why |
| --- | --- |
| a time limit in the client | It could not say what to start, and would cut a long `inventory add` short |
| `status` without waiting for a commit | It could report a commit that is then lost, and the other commands would still hang |
| a leader that has waited a lease for its witnesses reports itself as `waiting` | Chosen. The client and the quorum alert already knew what to do with that role |

Only the last was built. Nothing changes in the log, and the leader goes on as soon as a witness
returns. A drained node is still a witness, because changing them takes a restart of all the
coordinators; `node drain` now says so.

## When `wait` gives up

A campaign whose every task fails is probed rather than held, so `wait` never ended. Ending at once
would also end a ten-week wait for any brief outage of something that the payload needs. It now
exits with 3 after 30 s of that, a figure that was chosen and not measured. It still waits for a
paused campaign, since somebody meant that.

## At 20 million files

| | before | after | change |
| --- | --- | --- | --- |
| `story`, or a verb on one named task | 1.7 to 2.7 s | 0.4 to 0.9 s | a scan in a thread, in place of a new process that hashed every name |
| `outputs --fetch`, with nothing committed | 10 to 16 s | 1.2 to 1.5 s | the leader builds only the rows that are wanted |
| a manifest of 2 million rows as CSV | 3.0 and 3.2 s | 2.6 and 3.2 s | four threads; taken out again |

These are single runs at loads of 30 to 115 on 32 cores. `inventory add` is the slowest command, and
was left: at 10 million files, reading took 3.0 s, comparing 2.8 s, writing the blob 3.2 s and the
upload's Parquet 2.1 s, so no one change would halve it.
