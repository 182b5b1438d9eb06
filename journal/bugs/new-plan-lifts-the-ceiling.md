# Each new plan started tasks with no ceiling on stakes, and each request started tasks far from the sweep

Found by a model on site 10044 of `bench/compare.py`, by noting for each stake which rule had ordered it. Of 520 on day 12, requests had read only about 100. We had blamed them for nearly all.

**Causes.**
- A new plan starts the tasks under way before it weighs stakes, and had no ceiling until then. Near the ceiling each request takes a seat, and so calls for a new plan.
- A request's files made a task due once they were half of its leads. That read the task's other files, which were stakes for its neighbours and for other campaigns, and so on.

**Fix.** A new plan inherits the last one's ceiling (`Legacy`). A request's read counts only if the task then lacks no lead, since no visit would come upon it otherwise.

**Tried,** as the stakes' part of the buffer on day 12:

| | stakes | requests over 6 h old |
| --- | --- | --- |
| before | 0.73 | 11 |
| no ceiling for requests | 0.72, and 0.85 two days later | 1 |
| the inherited ceiling | 0.71 | 11 |
| that, and a request's read never counts as a visit's | 0.73 | 11 |
| that, and a request's read makes no task due | 0.51 | 0 |

The last leaves a task to the end of the sweep if requests have read all its leads, so the fix has that one exception. [The results on whole sites](../testing-the-fixes-of-0.4.0.md#what-the-schedulers-fixes-cost).

**Tests.** The last three in `tests/core/recall/test_ceiling.py`. [A review](../review-of-later-test-changes.md) has their bounds.
