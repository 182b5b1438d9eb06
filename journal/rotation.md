# Renewing every secret under load

## The problem

Tokens and nodes' certificates were already read again when their files changed. Three things still stopped a rotation:

- A new `ca.pem` needed a restart of every process. A pilot cannot be given a file at all, so it would have refused every server.
- etcd reads its authority once, at its start.
- The `node` token had to reach the machines in two passes, digests first. A leader that got the token before the witnesses got its digest stopped all commits.

## The contract

`renew all --overlap T` is one command. Until T, any mix of old and new files works. At T the old ones end by themselves, so no last step can be forgotten.

| secret | how old and new meet |
| --- | --- |
| tokens | Servers accept both. Holders show the *old* one, from `ROLE.earlier`, until ten minutes before T |
| the HTTPS authority | It keeps its name. The old key signs the new one until T, and servers send that link with their certificate. `ca.pem` has the new authority, and the old key in a certificate that ends at T |
| etcd's authority | Each coordinator's new key gets a certificate from each authority. It shows the old one's until T. Meanwhile the coordinators replace their members in turn, holding the joiner's seat, so that all trust the new one |

## Options

| option | why not |
| --- | --- |
| Three passes: trust both, change the certificates, drop the old | It is what a site with its own authority must still do. Each pass has to outlast every pilot, and each can be forgotten |
| The leader sends pilots the new secrets | A holder of a leaked token would be sent the new one, and servers hold only digests |
| The same signed link for etcd | Existing authorities have a path length of 0. OpenSSL does not count a link whose subject and issuer are equal, as RFC 5280 says. Go's verifier counts every link, as we understand it; this was not tried |
| A new generation of etcd for a new authority | It reloads the whole log, with commits stopped. It remains the way with `--overlap 0s` |
| The earlier token as a second line of the token's file | Built first. It would have broken `curl` and Prometheus, which read those files whole, unless it was kept to `node`. The operator's own folder was then locked out between `renew` and the copying |

Python's `SSLContext` cannot forget an authority, and aiohttp keeps one for a session. `RenewedSsl` hands each handshake to the current one.
etcd now gets its files through descriptors in memory. It therefore never sees a half-copied pair, and no key lies in a data folder.

## What else turned up

- Workers fetched sent files from the coordinators' first addresses for ever. The client learned only a moved *leader's* address, and the page none. All now ask `Site.coordinator_urls` each time.
- Listed tape servers kept their first token, so a tape service that restarted after a renewal could read nothing.
- An expired certificate at most coordinators counted as a refusal for good, and would have ended each pilot at its next connection. One that has been accepted now waits.
- The watch on certificates matched authorities by name, which a renewal keeps. It now checks signatures, and so names the servers that were left out.
- The checker waited in vain for two minutes for an alarm on a certificate that had just been installed: servers were looked at every ten minutes. It is now every minute.

## Left

- `token_expiring` goes by the date, not by who still holds the old token. A tape service or worker that was left out is not named before T.
- A process that starts with a file in which no coordinator's address is good cannot find the cluster. Only a host name or a new file can help.
- Naming other witnesses after a rack is gone still restarts all coordinators together.

- One of four renewals under load had gaps of 6.7 and 5.9 s, and its logs were not kept. That is close to etcd's request timeout, so the replacing of members was suspected.
  Six rounds of that alone, under steady writes, had no gap over 0.3 s. The restart of the node with the hot file, which that scene includes, is the next suspect.
  [commit-gaps.md](commit-gaps.md) has what later runs showed.

The figures are in [docs/reference/performance.md](../docs/reference/performance.md#upkeep).
