# Signing in at the site's issuer

A site with 1,000 users had to hand each a folder with a token that never expired.

| option | verdict |
| --- | --- |
| Every server accepts the issuer's tokens | Each storage node would need the issuer's keys, and its transfer path a JWT check. Those tokens last minutes, and a `wait` lasts days |
| The client runs the code flow with a loopback redirect, and trades the ID token | It needs a browser on the machine of the command. Most users type on a login node. The page would need a second flow |
| The device flow | Right for login nodes, but the only issuer that could be run here lacks it, so it could not be tested |
| The link carries a token's digest, and the command polls | A stranger could send a link with the stranger's digest, and single sign-on would approve it unseen |
| **The leader runs the code flow, and shows a named token to paste, or hands it to the page** | Chosen. One flow, with the client's secret on the coordinators alone. Storage nodes, roles, groups, revocation and restore work as for any named token |

The cost: a person pastes one line, and the browser must reach the leader and trust the cluster's authority. A change at the issuer counts only from the next sign-in, at most a day later.

Campaigns belong to names, and `preferred_username` can often be changed by its holder. So a name is bound to the issuer's `sub` at first use, and stays bound after the token has expired.

Authlib does discovery, PKCE, the nonce and the ID token's checks. Two things are set on top: the audience must be the client, and only public-key algorithms count.
Nothing is cached. A sign-in costs four requests to the issuer, and rotated or withdrawn keys need no code.

## What went wrong

The four tests of forged tokens passed at the first run, while every honest sign-in failed: the issuer wanted a client secret, so all were refused before any token was seen. Each now requires its own cause.

Only `oidc-provider-mock` has been tried, behind a proxy that forges, replays and readdresses its ID tokens. INDIGO IAM and Keycloak have not.

## Under the checker's faults

In the lab part `rolling`, three people sign in again and again, while the leader is struck and the issuer hangs, dies and returns with new keys. Reading the code for that part found two faults.

- `carousel login` gave up at once if the leader changed as the token was pasted. It now waits for 30 s, as other commands do.
- Each of a sign-in's two requests loaded the system's authorities on the leader's loop. That took about 57 ms, and anyone may send 20 such requests a second. The load now runs in a thread, which leaves about 6 ms on the loop. A cache would have missed a change of the authorities.

With both mended, seed 1 had 142 sign-ins. Each token that was shown worked, all 40 revocations held, and a stranger was never let in, in 338 tries. A sign-in failed only during a fault.
The check `signs_in` still broke once, by the checker's own slip. After a change of leader the issuer's form rightly comes again, and the checker's browser took that form for the answer. The browser now fills the form in again.
With that browser, seed 2 had 143 sign-ins, and kept the check.
