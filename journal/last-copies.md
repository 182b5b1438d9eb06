# When a last copy may go

Model testers lost data in a dozen ways that had two things in common. A copy was counted on weak or old evidence, and four places each decided for themselves which outputs could leave the nodes.
The options below were judged on paper, and only the chosen ones were built.

## A copy counts

`streams.read_back` is the test for a file on a disk: a regular file, flushed, and read with its pages dropped. Fetches and deliveries that find a file both use it.
Three things make that evidence stale, and each has one guard:

| since it was seen | guard |
| --- | --- |
| The place had an outage | The outlet [gives back](bugs/replaced-folder-lists-files-it-never-had.md) what waited for a manifest |
| Another write was open | A hard link in a folder, the condition or an abort at a store, [the lock](bugs/late-write-replaces-delivered-file.md) at XRootD |
| It was another folder | The mark, which [a second node](bugs/unshared-folder-takes-last-copies.md) must have seen |

## An output may go

`core/outputs/retention.py` answers for `outputs --delete`, for `drop`, and for both removals of intermediate outputs. A command yields to a destination and to a step.
A standing order also yields to a missing successor, to a removed destination, and to a restore, since nobody is there to agree.

## A replaced folder

| option | judged |
| --- | --- |
| The operator gives it the old mark | what 0.4.0 did. The leader cannot know |
| Any other mark means a replacement | A mark that was left in a bare mount point would pass for one |
| A new mark that follows from the old | After two replacements, one campaign's new mark is another's old one |
| A note of consent, after which a node makes the mark | The operator's `mkdir` may leave a folder in which the nodes cannot write |
| **A random mark that names the old one** | chosen |

At first only the family that met the new folder took the change up, so that an owner's move of old results would not be undone. That [lost data](bugs/replaced-folder-parent-drops-last-copies.md), and now all do.

## Evidence at the removal itself

An output that a step reads, or that its owner deletes, can go weeks after its delivery. Three finds [lost data](bugs/new-campaign-hides-replaced-folder.md) in that gap.

| option | judged |
| --- | --- |
| Tell other campaigns when one meets a strange folder | It needs work at that very folder, and had been patched twice |
| Look at all folders now and then | It leaves a window, and raises alarms about results that were moved on purpose |
| Look for the output's own files | Owners may move delivered files away, and their steps would then never free room |
| **Look for the marks, after the decision and before the removal** | chosen |
