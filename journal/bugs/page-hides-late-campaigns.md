# "Most urgent first" hid late and paused campaigns behind queued requests

Found by a model tester, in Chromium on a real cluster.

**How it showed.** With 215 requests queued behind a group's limit, a late and a paused campaign were rows 224 and 225, and no tile spoke of the deadline.

**Cause.** There were three. The leader chose the first page by alarms and size alone, so the page could only sort what it was given. Being queued behind others counted as a warning.
And the tile said nothing of deadlines unless every open campaign was listed.

**Fix.** `CampaignStatus.urgency` orders both the leader's choice and the rows of `status`: alarms, warnings and the rest, with the late first in each. Those that hold others up lead the choice.
A queued campaign that waits its turn needs no attention, though `status` and `wait` still say why it waits. The tile counts the late ones that are listed.

The tester's guess, that the warnings were the cause, was only a part: with that alone mended, the two small campaigns would still have been on the second page.

**Test.** `late_and_paused_campaigns_come_before_a_page_of_queued_ones`, in `tests/web/test_page_of_a_cluster.py`.

**Cost.** Each `status` sorts the campaigns that have a warning too.
