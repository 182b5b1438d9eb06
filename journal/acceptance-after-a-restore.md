# Acceptance after a restore

## The problem

A restore forgets every decision since the backup, and cannot know which there were. It kept two narrow holds, for the two kinds that it could suspect: a forgotten redo, and intermediate outputs. One verb, `resume`, ended both, and also meant "unpause".
Model testers followed the manual word for word. They lost 6 of 6 kept outputs in two ways, and had a withdrawn release delivered in three. A forgotten `amend`, `cancel` or `pause` had no hold at all: the bad release was delivered 3 s after `up`.

## The designs

| design | verdict |
| --- | --- |
| mend the order of the manual's steps | It ends two of the seven bugs. Safety would still rest on a person's speed |
| more narrow holds, from the witnesses' marks | The witnesses would need every decision. That is a second log |
| one hold for the whole site, ended by the operator | One flag and one alarm. But the operator cannot vouch for the forgotten commands of 1,000 owners |
| a hold for each campaign, ended by `resume` when nothing else stops it | The testers' scripts would run unchanged, and so would programs. But the usual way to mend a release is `pause`, `amend`, `resume`. If a restore falls between the last two, that `resume` runs the bad release |
| **a hold for each campaign, ended only by `accept`** | Chosen |

`Campaign.held_by` is the one fact. `may_run`, `unvouched` and `may_go_unasked` read it, so it stops attempts, deliveries, `collect` and standing removals. It passes down to steps, also to those that are submitted later.
`accept` covers all of a production that has one owner. Without that, a reduction's rounds would each need a word. It says what will run, be delivered and be removed, and asks.

Only campaigns that could do something unasked are held. Or else a restore would raise an alarm for each of 100,000 ended requests. A `get` is not held: it has no command and no output.

A forgotten `cap` is the one decision of which the nodes do know, since each is told the latest `cap` and its time. The leader takes a lower cap that is later than the backup's. The first version went by the total of the shares, which stays high while the buffer is full.
A first thought was to take any lower total. But a node that was away when the cap was raised, before the backup, would then have lowered it.

## What went wrong

- The first test of "anything left to do" left out outputs that are delivered and wait for `drop`.
- The seeded walks' new rule first demanded that the kept outputs stay the same. They may grow: the manifests can show that a dropped output's files are gone.
- A held campaign is not sealed, so the walk of sealed campaigns met one kind of move less. It now accepts after each restore.

## The cost

Somebody must act after every restore that lost an entry. `accept --all` makes that one command. A held campaign still reads from tape as much as a paused one does, so a forgotten `hold` of a cartridge should be given first.

Logs of format 4 replay as they did. A campaign that such a log left with either old hold is now held whole, until `accept`.

## The testers' scripts

`restore-steps-delete-kept-outputs`, `restore-steps-redo-with-the-bad-release` and `explained-cure-deletes-kept-outputs` cannot set their scenes up: they wait for the alarm `outputs_spared`, or for work to go on after `resume`.
They are ported to `tests/cli/test_recovery_acceptance.py`, which also gives `resume` and the alarm's own command at the worst moment. Older scripts that restore a backup and then wait for a campaign need an `accept` too.
