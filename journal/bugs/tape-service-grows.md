# The tape service grew from 105 to 140 MB over 25 campaigns

A model tester saw that while storage nodes failed. It is no leak.

In 49 campaigns of 150 files, with a storage node killed in every fourth, the service's own pages went from 74 to 112 MB. It grew only in the campaigns with a kill, each time by 2,400 objects and 1.6 MB:
the tracebacks of failed deliveries, which form cycles. The service collects cycles only after 100,000 new objects, and had not yet done so once.

With a collection forced after each of 31 campaigns, the objects stayed at 87,400 to 88,700, and `malloc` held 34.5 to 37.8 MB from the tenth on. So the growth should be a sawtooth of some 70 MB. Nothing was changed.
