# A `map`'s tasks shared the state of a class

Found by a model tester, on real processes.

It has the cause, the fix and the tests of [map-tasks-share-a-class](map-tasks-share-a-class.md).
