# The manual in six parts

The manual had 38 pages in one folder, and mixed instructions with internal rules. One page covered disks, delivery, grid servers and restores.
It now has a tutorial, concepts, users' guides, operators' guides, a reference and internals.

- Pages that were short and recent were moved as they stood. The long pages were written anew from the old text, and not from the code. So a fact that was stale before may still be stale.
- What went was mostly thresholds and rare branches of rules, which stand beside their code. Limits, formats, reasons and upgrade steps were moved.
- The lists of commands, of `cluster.toml`'s keys and of alarms are generated, and a test fails if a page is out of date. A key's meaning is the comment on its field. Most fields had no comment, and there had been no list of all keys.
- The campaign file's keys are still a table that we keep by hand. Its keys are not one struct: `script`, `time_limit` and others are converted before the struct is made.
- A test runs the tutorial's commands as they stand on the page.

The target was half of 0.5.0's 67,000 words. That is missed: new features brought the old manual to 80,000, and the new manual has about 54,000 by `wc -w`. The generated lists and the figures take a fifth of that.

## A stranger's trial

The reader was a model that had seen nothing of the project. It wrote its notes before it read any code, at `81d249f5`. It then made the changes below, and no second stranger has read them.

**The README and the tutorial** ran to their ends, and every number in the tutorial was right. The reader was stopped once: the README's commands need a folder `raw`, and a clone has none.
The tutorial did not explain the buffer, a commit, the nodes that `up` names, a file's name in the inventory, or `amend`. The tutorial now does.

**Mistakes.** A typo in a key, a placeholder or a campaign's name got a good answer, as did a cluster that was down and a file larger than the cap. These answers did not say what to do:

| mistake | the answer was | the answer now |
| --- | --- | --- |
| a pattern, name or dataset that matches nothing | "Correct the inputs" | names `ls`, `inventory list` and `inventory scan` |
| `--archive` with no such folder | "raw is none" | says what the folder is for |
| `scan` of a wrong folder | "is in no library" | says why that matters, and what to scan |
| a second `init` | "needs a new folder" | names `up` and `--cluster` |
| a command in the wrong folder | first advised `init` | first advises `--cluster` |
| `submit lines` for `lines.toml` | "No such file" | suggests `lines.toml` |
| text without quotes | "Invalid value" | says that text needs quotes |
| a failing script | neither `wait` nor `failures` named `amend` | `failures` names `amend` |

Not changed: `wait` counts a script's failures for 33 s and shows no cause. A script that cannot find the user's program gets no pointer to `send`, except in the tutorial. `carousel stop` suggests `story`, and `--cap 100` means 100 bytes.

**Ten paragraphs** were drawn from the 473 with 25 words or more, by `random.Random(20270110).sample`. The reader understood five from their pages alone, four in part, and one not at all.

- The one, on a worker's memory, was also wrong. It gave the reserve as 40 MB a task, and the code keeps the reserve between 5% and 25% of the limit.
- The paragraph after the one on several inputs was too broad: `{input1}` is refused for uneven groups only if further files follow the group.
- Most of the trouble came from shortening. A sentence had lost its reason, or a verb its object, as in "cannot pass" and "faster than the worker can look".

Half of a random sample was unclear, so many paragraphs that were not drawn are likely to be unclear too.
