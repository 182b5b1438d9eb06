# One submit's sent files pushed each other out

Found by a model tester, on real processes.

**How it showed.** With 400 MB free on a coordinator, three campaigns of 19 MB each were refused with "send it again".

**Cause.** Sent files that wait took at most an eighth of the free disk, however fresh, and the sender's oldest went first.

**Fix.** That bound is now for files older than ten minutes. All together may take half of the free disk, as task lists may. While room is short, a file leaves the lobby as soon as it is copied for a campaign, so naming them takes no second half.
The largest submission, 50 campaigns of 20 MB, is within the other bound of 2 GB.

**What failed.** The first answer only reworded the refusal. Half of the disk for a whole day was dropped, since a flood could then keep a coordinator below the 200 MB that it needs to start.

**Test.** `test_the_files_of_one_submission_fit_on_a_small_disk` in `tests/consensus/test_lobby.py`.

**Cost.** A submission that would take over half of a coordinator's free disk is still refused, and the refusal says so.
