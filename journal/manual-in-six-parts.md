# The manual in six parts

The manual had 38 pages in one folder, and mixed instructions with internal rules. One page covered disks, delivery, grid servers and restores.
It now has a tutorial, concepts, users' guides, operators' guides, a reference and internals.

- Pages that were short and recent were moved as they stood. The long pages were written anew from the old text, and not from the code. So a fact that was stale before may still be stale.
- What went was mostly thresholds and rare branches of rules, which stand beside their code. Limits, formats, reasons and upgrade steps were moved.
- The lists of commands, of `cluster.toml`'s keys and of alarms are generated, and a test fails if a page is out of date. A key's meaning is the comment on its field. Most fields had no comment, and there had been no list of all keys.
- The campaign file's keys are still a table that we keep by hand. Its keys are not one struct: `script`, `time_limit` and others are converted before the struct is made.
- A test runs the tutorial's commands as they stand on the page.

The target was half of 0.5.0's 67,000 words. That is missed: new features brought the old manual to 80,000, and the new manual has about 54,000 by `wc -w`. The generated lists and the figures take a fifth of that.
