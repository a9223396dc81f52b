# The gateway's password, and its flushes

## The problem

Two defaults of the gateway could cost a studio all its data.

- Without a password it served every program of its own user. [A proxy among them](bugs/own-users-proxy-opens-the-gateway.md) let in strangers.
- Every client could send `FLUSHALL` or `FLUSHDB`. There is one database, and frameworks clear their cache with `FLUSHDB`, so one cache's flush deleted every inventory. A review of the defaults found this.

## The password

| option | result |
|---|---|
| Tell a proxy from an application. | They differ in neither user nor bytes. Two earlier fixes narrowed who is served, and each left a proxy that passed. |
| Listen on a unix socket. | A proxy can open that too. |
| Always demand a password. | It is safe, but every trial and test would need a file first. |
| **Demand a password, or `--no-password`.** | Chosen. The risk is now a choice, and the error states it. |

`--no-password` keeps the earlier limits, which are loopback and the gateway's own user. Every earlier start without a password now fails with a message that names both flags.

## The flush

| option | result |
|---|---|
| Flush only the keys that are not archived. | `FLUSHALL` would answer OK and leave keys, and a cluster without an archive would still lose everything. |
| Give each gateway a prefix as its database. | It is a feature of its own, and the default would still be the whole cluster. |
| **Refuse, unless the gateway has `--allow-flush`.** | Chosen. |

The one function that starts a flush makes the check. `MULTI`, `ONCE` and scripts cannot hold a flush, and `DefaultGateway.RefusesAFlushByEveryRoute` keeps it so.

The harness of `tests/repros` gives a gateway both flags if its program has them, so the scripts also run on earlier releases.
