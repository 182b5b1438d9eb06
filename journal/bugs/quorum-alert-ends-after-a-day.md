# With two clusters in one Prometheus, `CarouselQuorumLost` ended after a day without a leader

Found by a model tester, with `promtool` on the shipped rules.

**How it showed.** The alert resolved after 24 hours, and stayed silent.

**Cause.** The rule knew a job for a cluster's by its figures of the past day. Its fallback, `absent`, is over all jobs.

**Fix.** The alert's own series keeps it going, for as long as Prometheus scrapes the job.

**Not chosen.** `up` alone, which would fire for the site's other jobs.

**Test.** `test_a_cluster_that_is_down_for_days_beside_another_keeps_its_alert` in `tests/web/test_metrics.py`.

**Cost.** Sites must install the rules again.
