# One gateway, and thin adapters

The gateway was written around the WLCG Tape REST API: its HTTP client held the retries, and its visits read the API's
states. Sites also have XRootD's `prepare`, S3's restore and commands of their own, and each would have needed all of it again.

Now `tape/gateway/` owns visits, windows, retries, pins and slowing down. An adapter makes one try of a call, and says one of three
things when it fails: not done, refused, or reply lost. A poll gives each file's state, and whether its pin bears the request's name.
That bit replaces all knowledge of dialects outside the adapter. [Three more adapters](more-adapters.md) have since used the interface.

## Mismatches with real servers

A model reviewer found these by reading dCache's source, and by running XRootD.

| what | cure | not taken |
| --- | --- | --- |
| dCache shows a file as `STARTED` once its request runs, and we spared started files a cancel | Cancel regardless. The dialect now says `STARTED` as early | |
| dCache runs 100 requests at once, releases included. With 1 GB files we kept 192 to 215 open | `open_requests`, shared among the visits: 50 where the endpoint has dCache's path. The dialect queues requests past 100 | One default for all. CTA needs hundreds of small visits queued, to age together |
| TLS 1.3 refuses an expired proxy after the call is sent, which looked like a lost reply | Read the expiry, and send nothing. An alarm comes ahead | |
| XRootD 6 wants the token at the server to which it redirects | The same host over TLS gets it, and so do `token_hosts` | Sending it anywhere, as gfal2 does |
| XRootD without checksums answers 405 to `Want-Digest` | Ask only if the inventory has none, and again without | |
| conda-forge's Python has no `os.memfd_create` | Call the C library | |
| Revocation lists were never read | Look the server up after the handshake | OpenSSL's flag, which also refuses any authority whose list is missing or stale |

## Pins

A request that the site kept failing was written off, and its files staged again on top of `staged_bytes`. Making sure that
only this request was failing took three control calls. Now such holds are parked: they keep their room until the site answers or
`disk_lifetime_s` has passed, so a wrong guess does no harm and two of the controls are gone. They are asked about after a restart too.

A release with no reply is made again where the pin bears the request's name, as on dCache and StoRM. An empty answer to a
release counts only if a ping then gets the API's own answer, which catches a maintenance front.

Counting the pins of a stage with no reply was considered. A burst of 503s, which staged nothing, would then leave no room for four hours.
Those pins, those of a lost folder, and an EOS release that never arrived cannot be undone through this API, and stay a known issue.

## Its speed

The rewrite cost none. `bench/tape_gateway.py` with TLS, three nodes and four drives ran alternately with `f013c15`, three times each, on a machine with a load over 50. The smaller
sizes had `FILE_BYTES` changed, and 1,600 files at once.

| | `f013c15` | now |
| --- | --- | --- |
| 12 files of 500 MB, GB/s | 2.19, 2.30, 2.52 | 2.23, 2.47, 2.75 |
| 6,000 of 200 kB, seconds | 9.5, 10.3, 11.2 | 9.9, 10.4, 10.5 |
| 6,000 of 20 kB, seconds | 5.5, 5.6, 5.7 | 5.3, 5.5, 5.6 |

The gateway has 11 MB more. With small files it takes 0.7 to 0.9 of a core in both, for 600 to 1,100 files a second.
