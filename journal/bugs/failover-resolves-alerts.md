# A change of leader ended Prometheus alerts whose causes stood

Found by a model tester, with a real Prometheus.

**How it showed.** At 4 of 14 failovers an alert ended, and its `for` began again.

**Cause.** Only the leader has the figures. An evaluation between the old one's failed scrape and the new one's first saw none, and only `CarouselAlarm` looked back.

**Fix.** Every rule takes the last value of the past two minutes.

**What failed.** A node's state is a label, so at first its last `away` outlived its return. The two rules about states now look back only while no leader is scraped.

**A wrong guess.** That was blamed when the tester's script and its control both failed. But Debian's Prometheus keeps its data in one fixed folder, so each run saw the alerts of the last. With a folder for each run, both hold.

**Not chosen.** The highest value, as `CarouselAlarm` takes. One scrape of a high release lag would then outlast that rule's minute, and fire it.

**Test.** `test_an_alert_lasts_through_a_scrape_with_no_leader` in `tests/web/test_metrics.py`.

**Cost.** An alert can end two minutes late. Sites must install the rules again.
