from carousel.protocol.storage import NewsPace


def test_only_a_node_that_keeps_sending_has_to_gather_its_news():
    pace, now, times = NewsPace(), 0.0, []
    while now < 10:
        now += 0.001
        times.append(now := now + pace.book(now))
    assert times[39] < 0.041
    assert 500 < len(times) < 560
    assert pace.book(now + 1) == 0
