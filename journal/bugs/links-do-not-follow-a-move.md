# `outputs --link` did not follow a campaign to another folder

A model tester changed the destination and removed the old folder. Each link was then "in the way", and led nowhere. After a move there and back, the links led to
the folder that had been left. A repeat during a move removed the links of outputs that were owed anew.

**Cause.** A link was known as its own only from the old folder's manifests, and the folders were ranked by their first use.

**Fix.** The manifests of all folders are read in the order of their numbers, and a link leads to the latest delivery that is still there. A dead link into
a former folder that has no manifests is its own, provided that another folder has some. With none at all the share is away, and no link goes.

**Tests.** `tests/client/test_links.py`.
