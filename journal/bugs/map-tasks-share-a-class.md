# A map's tasks shared what they put on a notebook's class

**Found by** a model tester.

**How it showed.** With a singleton, 20 files of 10 events summed to 790. A second model tester found it too, as `map-tasks-share-class-state`.

**Cause.** cloudpickle remembers each class by an id. Loading it again gives the same class, and resets only the pickled attributes.

**Fix.** `unpack` clears that table before each task. The table is private, so the test guards against a change in cloudpickle.

**Test.** In tests/client/test_mapping.py, `test_no_task_finds_what_an_earlier_one_has_put_on_a_class`.

**What failed, and wrong guesses.** Nothing else was tried.

**Cost.** None to speak of: the class was built for each task before, and thrown away.
