# Claimed copies that an old disk brings back are deleted

**Open.** It was in the project's own records, and a model tester showed it on real processes. The disk had one file each of eight tasks, each of which needs 26 of the buffer's 30 places, and all eight went.

**Cause.** With all of them kept, no task could ever be staged whole, so no full fix keeps the cap and lets the campaign finish. More is deleted than must be: a task and four further files would fit. That has not been tried.
