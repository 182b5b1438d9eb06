# Three states that 0.2.0 can leave had no upgrade step

**Found** by a model tester. Each was then shown on real processes, and cured there by the step that the changelog now gives. Only one message has changed.

- **A single coordinator with most of its witnesses retired** does not start, and they cannot be started. The cure is to name nodes that remain in `witnesses`.
- **A folder that its consumer has emptied** has no mark yet, and looks like a bare mount point, so deliveries wait. Any folder under `.carousel-folder/` is a mark, and can be made beforehand.
- **A redo that made fewer files an output.** 0.2.0 shared them among the step's old tasks, and abandoned those that got none. That step ended with exit 7 and kept those tasks' superseded files, and the next step was held. After the upgrade the next step runs, but ends with exit 7 too, and keeps its superseded files. It said that the new outputs lack some inputs, though they lack none. It now says what is known: a task on the way was given up or left no file, so they may. `tests/core/outputs/test_replacing_in_steps.py` has those words, and they were seen on data of e457525. A further redo of the parent's tasks forms the step's tasks anew: both steps then exit with 0, and the old files go.

**Why the last is not mended unasked.** A checkpoint does not say who abandoned a task, and one that its owner gave up must keep the old files. Nothing is lost meanwhile.

**Cost.** That redo reads its inputs from tape again.
