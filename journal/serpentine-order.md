# The order of reads on serpentine tape

A visit read its files by position. On serpentine tape that takes 1.5 to 2.5 times as long as a good order, for 10 to 1,000 scattered files.
`protocol/read_order.py` joins neighbours into runs, starts from one lap out and home, and exchanges stretches of the tour until none gains.
