# A hung leader blinded the page for 14 s, though another led within 5

Found by a model tester, in Chromium on a real cluster.

**How it showed.** The old figures stayed undimmed for 10 s, and the page then said that no coordinator answers.

**Cause.** Both followers passed the page's requests to the hung leader, and waited for it with no end. No poll began before those had timed out. The page also looked for refusals only once, after 1.5 s.

**Fix.** A follower gives up such a request once that coordinator has ceased to lead, and the page heeds a refusal whenever it comes. Figures are dimmed as soon as they are called out of date.

In four runs, the new leader's figures then showed 2.7, 3.3, 3.3 and 6.0 s after the pause.

Overlapping polls were rejected. They would multiply the load on a leader that is only slow, and hung requests would use up the browser's six connections to each follower.

**Test.** `no_request_of_the_page_has_to_time_out_when_the_leader_hangs`, in `tests/web/test_page_of_a_cluster.py`, takes the page's timeout away, so it needs no stopwatch.
`old_figures_are_dimmed_while_an_answer_is_awaited` is in `tests/web/test_page.py`.

**Cost.** The page dims briefly whenever an answer takes over 1.5 s.
