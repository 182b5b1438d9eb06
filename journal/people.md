# Named tokens, and who decided what

## The problem

Everyone who ran a campaign held the one operator's token. Anyone could cancel anyone's campaign, the
history said "cancelled" with no name, and when someone left, the only cure was to replace the token
on every machine and restart the nodes. A colleague who wanted only to fetch needed that token too.

## Where tokens live

| option | verdict |
| --- | --- |
| More digest files in `secrets/` | a revocation would have to be copied to every coordinator and storage node, and one that was missed would fail silently |
| In the catalog | chosen: durable, replicated and ordered with the decisions that it authorises |

The client draws the token and writes it to the new folder *before* it tells the cluster the digest.
A first sketch had the leader draw it, but then a repeat after a failover either makes a second token
or needs the secret in the log. Revoked digests are kept for the opposite race: a late repeat of the
issue must not bring one back. A restore from a backup would bring back every token revoked since,
so it revokes them all. Ownership goes by name, so people lose nothing but a folder.

A follower may be behind the log. It answers 503, not 403, for a named token that it does not know,
or a new token would fail at random for its first moments, and after each restart of a coordinator.
That is why named tokens have a prefix: a wrong role token still gets its 403 from anyone.

## Storage nodes

Outputs never pass through a coordinator, so the nodes must judge a reader's token themselves.

| option | revocation takes | cost |
| --- | --- | --- |
| Short tickets, signed by the leader | a ticket's life | clocks that agree, and a client that renews in a fetch of hours |
| The leader sends the valid digests on each link | one message | a node that is cut off hears nothing |

The second was built; the first was only reasoned about. Its gap is closed by a lapse of 60 s after
the link ends, which outlasts a failover.

## Signing

Adding `who` and `why` to each kind of record would have touched a dozen formats, and every later
command would have had to remember. Instead one record, `Signed`, follows whatever a request has
recorded, in the same batch, and `Leader.ask` adds it for every caller. Commands that were written
at the same time, such as `close` and the settings of `amend`, were signed with no change to them.

Signing when the answer goes out was the first idea, and is wrong: `submit` answers only after a
barrier, so a failover in between would leave a campaign with no owner, and the repeat would say
"submitted before". So the two requests whose records wait for a planning job carry their signature
along. The description is made from the command's fields, less a hook's address and the values of
an environment, since every viewer can read it.

An owner is refused by default: a command is allowed only if it names a campaign that they own. One
hole was found by reading, once second steps existed. A stranger's step on a campaign whose outputs
are intermediate would use them up before the owner's own step came. That now takes the owner.
