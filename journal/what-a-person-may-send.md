# What a person may send

## The problem

`carousel get` reuses the worker: its client links to the leader, is given attempts, and commits them. That saved a second scheduler. But it let an owner's token reach code that was written for trusted pilots.
One hello of 7 MB hung each leader in turn. A killed `get` alarmed the operators. One reader's 140 slow downloads took all of a node's 128 turns.

Separately, a person was a name in some checks and an account in others.

## The designs

| for the link | verdict |
| --- | --- |
| bound each field in the protocol's types | Pilots rightly send far more, such as trees of 8 MB |
| patch the caller's hello, as before | Each new field is unbounded until somebody remembers it |
| **make each message anew from bounded fields** | Chosen. A new field does not pass until somebody adds it. It also keeps an owner from answering for another's log |

| for the node's turns | verdict |
| --- | --- |
| a least speed | It would cut off people on thin lines, who do no wrong |
| **a part for each token, inside a part for all people** | Chosen: 32 and 96 of 128. Tasks always have 32 |

Three slow readers can still make other people wait at one node. They cannot make a task wait.

`People.is_anothers` is now the one test of whose a name is, for `token create` and for a sign-in. A sign-in finds the account's earlier ones by the issuer's subject.

## The cost

One token fetches at most 32 large files at once from a node. A name that an account has used needs `token revoke` before `token create`, also after its sign-in has expired.

The tester's `readers-slow-downloads-stop-all-tasks` imports two modules that have moved to `transfer/`. With just those two lines changed, it holds.
