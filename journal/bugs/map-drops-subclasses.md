# Cuts that a mapped function looks for are missing in its task

**Ended** by [a new order of loading, and stand-ins](../map-order-and-stand-ins.md). The rest of this entry tells of the time before.

Found by a model tester, on real processes. 0.4.0 has it too.

**How it showed.** `Cut.__subclasses__()` was empty, so all 1,000 events passed, and not 290. `globals().get("CUT", 0)` gave 0. There was no error.

**Cause.** cloudpickle sends only the globals that the byte code names.

**Tried, and undone.** Each of these passed that tester's script. A second model tester then broke [sound maps](map-fixes-send-bystanders.md) with each.

| what was sent too | what broke |
| --- | --- |
| All of the notebook's subclasses | An unrelated one with a lock, a table or an unsent module stopped the map. A hook ran twice, and the order was wrong, in silence |
| The subclasses of each class that is sent, ahead of the function | Another class's hook doubled a list: 250 for 500 |
| The same, inside their base's state | Another class's subclass with a lock got the map refused |
| Beside `globals()`, each global that any text names | The keys `"pt"` and `"eta"` sent arrays of 8 MB |
| Only those that are looked up there | Two caches of 12 MB, which the function would have made itself, passed the limit |

**Why it is not refused.** That code names `__subclasses__` or `globals` does not show that anything is missing. `if "model" not in globals()` and `eval(text, globals())` are sound, and 0.4.0 runs them.

**Test.** `test_a_function_finds_what_its_byte_code_does_not_name`, which is expected to fail. `test_bystanders_are_not_sent` has what a fix must spare.
