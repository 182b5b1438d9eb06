# `carousel cap` accepted a cap in which running campaigns could not finish

A model tester found it at 81d249f5, with a script of this name. A new leader that waited for a node took 50 kB with files of 100 kB to read. The second script, `cap-below-a-requests-task-is-accepted`, got 80 kB past a request whose task needs 123 kB.

**Cause.** The review passed everything while there was no plan, and left out promised requests while there was no guard. By reading, it also passed any cap above the shares of the nodes that are present.

**Fix.** The largest unread file comes from the catalog. With linked tasks, a lower cap is refused until there is a plan, and must then hold the guard's need or the promises.

**Test.** `tests/core/recall/test_admission.py`, `test_a_limit_below_the_task_of_a_promised_request_is_refused` and the next.
