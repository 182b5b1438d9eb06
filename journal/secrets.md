# Which machine holds which secret

Submitting a campaign runs commands on every worker, so the operator's token is worth as much as all
the workers. The plain design, one folder copied to every machine, would put it on each disk server
and in each pilot. These choices were reasoned; none needed a measurement.

**Servers hold digests.** A storage node must recognise the operator's token to serve outputs, but
need not know it. Tokens are 256 random bits, so a bare SHA-256 is enough, and costs one hash a
request. The limit: a machine that is already taken over sees the token when an operator fetches
from it. Client certificates would close that, but browsers, Prometheus and `curl` all make them
awkward, and pilots would need a key each.

**etcd has an authority of its own.** etcd accepts any client certificate that its authority has
signed. With one authority for the cluster, a storage node's certificate would open the catalog;
with a site's own authority, so would any host's. The filters of etcd 3.4 take one name,
and there are five coordinators. A second authority that only ever signs for coordinators needs no filter, and
lets a site swap the HTTPS certificates without touching etcd's.

**TLS is a property of the configuration, not of the listener.** Refusing only to listen in the
clear would still let a client with an edited `cluster.toml` send its token across the network. So
every process refuses to load a configuration that has an address off loopback and no TLS.

**A founder's mark is moved, never copied.** Only `init` may bootstrap a cluster, by leaving a mark
in each coordinator's data folder. If `bundle` copied it, reinstalling the coordinators from fresh
bundles would found a second, empty cluster with the same id. So the first bundle takes the mark
away with it.

**A payload runs as the worker's user**, because a pilot has no root.
[hiding-secrets.md](hiding-secrets.md) says how it is kept from the token's file all the same.

**A proxy must not see the token.** The first version of `--proxy` only set aiohttp's `proxy`. Its
test looks for the token in all that the proxy was sent, and found it: aiohttp copies a session's
`Authorization` header into the `CONNECT`. The token is now added to each request instead.
