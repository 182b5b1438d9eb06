# Nothing is removed for a delivery until its files are seen

**For `collect`**, [a hold](collect-holds-successors.md) has replaced this look. The look has since come to [compare bytes](bugs/delete-compares-only-sizes.md), and not sizes.

## The problem

Three removals rest on a delivery that may be weeks old: a drop once a step has read an output, `outputs --delete`, and a `collect`, which rests on the successor's.
Each was guarded by judging the *place*: its mark, its mount points, and notes of which outputs had been dropped when it was left or missed. Model testers found one case after another in which the place passed and the files were gone.

A script on real processes then tried four removals against five cases, with 6 outputs each:

| the files | before | now |
| --- | --- | --- |
| went with a share below the folder, swapped between two looks | no version left, in all four | none lost |
| went with a share in a folder that takes no mark | likewise | none lost |
| went with a share below, which 0.4.0 had filled | likewise | none lost |
| were lost by a folder that kept its mark | likewise | none lost |
| were taken away by a program as they came | it got 6 | it gets 12 if a step reads them later. A delete needs `--unchecked`, and a `collect` `--unreplaced` |

## The rule

A node looks for each file, by path and size, at every kind of place. `Lookout` gives the orders, and all three removals go through it.

- A standing order delivers a missing output again. Its arrival counts as the look, or a quick consumer would get it for ever.
- A delete is refused, and changes nothing. To deliver again would fill a folder that its owner has just emptied.
- A `collect` is called off for that output. That needed `--unreplaced` in the catalog: before, it was inferred from a successor's not counting as delivered.

That removed each campaign's list of mount points, the bits of outputs dropped at each place, the rules about folders that were left or replaced, and the three places that called a `collect` off.
A successor in a sound folder that was left, or in a whole copy of its folder, now counts. Marks stay: they tell an outage from a loss, and keep files out of a bare mount point.

## What else was weighed

| option | judged |
| --- | --- |
| Excuse a missing file where the mark shows the same folder | It spares consumers, but not the fourth case, nor the third: a bare mount point looks like an emptied subfolder |
| Keep a missing output, with an alarm | With a consumer the output area fills, and the production stops unattended |
| Read each file through | It would double what is read from a destination, and recall files from tape. A path is written once, so its size will do, but for rot |
| Look at ended campaigns now and then | A lasting alarm for each result that was moved on |

## Wrong guesses

- That any path which an output may have will do. A redo's may be plain, from before 0.4.0, where the first version lies, often with the same size. An output that went under `redone/` is now looked for only there.
- That delivering again is unseen by others. It made an ended campaign `delivering` and then `done`, and hooks heard of a new end each time.
- That a look stays true until its removal. It did not for [a `collect`](bugs/collect-removes-long-after-its-look.md), [a drop](bugs/drop-goes-by-an-old-look.md) or [a delete](bugs/delete-takes-outputs-read-during-its-look.md).

## Cost

A delete of 2,500 outputs in a folder took 0.70, 0.65 and 0.71 s before, and takes 2.10, 1.56 and 2.17 s, in alternating runs at a load of about 10. With each path resolved first, it took 5 to 6 s.
Paths [are resolved first](bugs/look-counts-file-in-bare-mount-point.md) after all. At a load of about 100, that took the delete from 3.66, 2.62 and 1.99 s to 4.47, 3.82 and 3.40 s.
One more order in the protocol, and one record in the catalog. A dry run of `collect` counts outputs that the look may then spare.
