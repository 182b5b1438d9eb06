# A follower's page called a wrong personal token an outage

Found by a model tester, in Chromium on a real cluster.

**How it showed.** "c3 does not lead, and cannot vouch for this token. Trying again", for good.

**Cause.** The page asked every coordinator, and reported the first refusal. That was the follower's 503, which rightly does not know. The leader's 403 was ignored.

**Fix.** A 403 from any coordinator counts before the other refusals. The form and its message no longer speak only of the viewer's token.

Having a follower pass unknown tokens on was rejected, since anybody could then send it to the leader on their errands.
So a browser that can reach only one follower still gets "cannot vouch for this token", which is true, and links to the others.

**Test.** `a_followers_page_calls_a_wrong_personal_token_wrong`, in `tests/web/test_page_of_a_cluster.py`.

**Cost.** None.
