# etcd's names, TLS and logins

**Problem.** libcurl looked up etcd's names itself, and keeps an answer for a minute. After a longer outage of the name service, the first new connection failed, and no server could be failed over (`etcd-name-is-forgotten`).

| option | verdict |
|---|---|
| Have libcurl keep its answers for ever | Not built. A member that moves would never be found. |
| Hand it our addresses with `CURLOPT_RESOLVE` | Not built. Its connections are pooled by name, so those to an address that has gone silent would be used first. |
| **Send each request to one address, with `CURLOPT_CONNECT_TO`** | Chosen. The address comes from the cache that servers' names use. One that fails is followed by the next at once, and one that is silent is tried last. |

The script had no service 25 s after a home's death, and now has it after 0.2 s.

TLS and logins are those of `a3dc86a`, with two changes. One call logs in for the whole process, and a refused login is not tried again for a second, since etcd hashes each password slowly and every shard would ask at once.
And a file that names certificates beside a plain address is refused, because it would send the password in the clear.

**A slow disk** is helped by [fewer resends](wide-clusters.md). With syncs of 500 ms, six failovers on a busy machine took 4.4 to 7.7 s. That is too few runs to take it off the known issues.
