# A command is checked as a whole

## The problem

Thirteen scripts of model testers had one cause. Rights, the test for a repeat and the dry run looked at a command as it was sent.
A reduction then turned it into one command for each round, and a trial's `amend` into a redo, and nothing looked again.
Four of the scripts superseded another owner's outputs.

## The design

`reductions.expand` turns any command into an `Expansion`: changes, each for one campaign, and then redos.
`Controls.check` raises what the core would raise for a change, and names the redos that an amendment in a trial brings.
`superseding.redo` then does the same for every command that has or brings a redo:

1. It looks for a repeat. If any part is one, the changes are dropped.
2. It reviews each redo: what it selects, whose that is, what could never be made again, and room.
3. A dry run ends here, and tells the union of what the redos have selected.
4. It checks the changes again, and posts them and all withdrawals in that same turn, so that they share one append.
5. It supersedes, and waits for the claims.

**Rights go by what was selected.** A redo may not take outputs of a campaign above its own that has another owner.
All else that it reaches was made from outputs that it may take. "No output of another owner" would be too strict: any reader could then stop an owner from withdrawing bad outputs.

**A dry run takes turns.** `Controls._work_out` and `removals.foresee` go through a campaign by portions. With portions of 512, the first turn of a dry run
of `cancel` allocates 17 kB, at 20,000 tasks and at 80,000. The check of rights no longer looks at any task.

## What was rejected

| Option | Why not |
| --- | --- |
| Have the old check of rights climb through the rounds | It guessed at the redo's search. It also refused a redo for gone outputs that this did not need, and went through whole campaigns on the loop. |
| Move the withdrawal out of `trials.run_again` | Then only the coordinator would see to it that an amended trial cannot be approved. The core still withdraws, in the amendment's append. Both take their list from `trials.reruns`. |
| Store in the redo whether an operator gave it | That changes a stored record, and says nothing of the redos that format 4 left unfinished. A leader that takes up a redo by itself applies the owners' rule. |
| Let a round's name take no command | The manual and `why` give a round's name for `retry --task`, `--files-per-task` and `--missing-inputs`. Only `cancel` is refused. |
| Cancel every round of a reduction | The manual's cure for too many files has a new reduction read the last round, and cancels the old. A cancelled round could follow no redo. |
| Dry-run each change, and then record each, as before | Another command can come between the two, and leave half of them refused. |

## What went wrong on the way

The first version left the new command on each round's redo, for the sake of the test for a repeat.
The second review of a later round then refused it, after the amendment had been recorded. The new seeded trial found that in two of its first three batches.
A redo now loses its command once that test is over, and the dry run takes the words from the amendment.

A command that was carried out first went by portions too, though all in one turn. `tests/core/test_growth.py` saw its calls grow with the tasks, so it takes one pass again.

## What it costs

- Some amendments in a trial are refused, and all wait for `redo_lock` and for their claims.
- A redo by tasks in a production is selected twice, as one by revision always was.
- An operator's redo across owners that loses its leader and its caller is not finished unasked. The alarm `redo_unfinished` says to give it again.
- `cancel` of a finished step now has an effect, and the step then counts as cancelled. Inputs that it had passed over for its `files` then count as missing.

## What is left

- A refusal can still follow a record, if room or an input goes between the review and the redo. The error says so, and the redo goes on once that is mended.
- The dry runs of `retry`, `abandon`, `defer`, `approve`, `accept`, `collect` and a new destination still pass over a campaign's states and flags in one turn, with arrays.
  So does `reductions._first_tasks` over the rounds. A command that is carried out works its figures out in the turn that records it.
- `outputs --delete` of a reduction takes the last step first, and then the rounds. If its leader goes between them, only the client's repeat removes the partial results.

`tests/trials/commands.py` checks the rules through the coordinator's own code.
