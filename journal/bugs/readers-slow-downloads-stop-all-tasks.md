# A reader's slow downloads stopped all tasks with large inputs

A model tester found it at 81d249f5, with a script of this name. It held 140 connections to each node.

**Cause.** All callers shared 128 turns.

**Fix.** People have only a part of the turns. [what-a-person-may-send](../what-a-person-may-send.md) has the design.

**Test.** `tests/storage/test_download_turns.py`.
