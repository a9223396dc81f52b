# When a server is ready

**Problem.** A container platform goes on with a rolling update as soon as the new process accepts connections. A memory server does so at once, and is empty. With a
rebuild slowed to stand for a real server's minutes, such an update lost data.

| option | verdict |
|---|---|
| The server answers the probe. | It would have to know of shards, and no logic goes into a server. |
| `ok-to-stop` as a hook before the stop. | It works, but a platform kills the process when the hook's grace period ends. |
| A page on each keeper. | It is cheaper, but its status is seconds old, so it can vouch for the process that has just been killed. |
| **`tessera ready ADDRESS`.** | Chosen. It reads the servers now, and compares the process that answers with the views. |

It stays false for every server while any group is not whole, and not only for the new one. So a crash in the middle of an update stops the update too.
At first it looked only at the server's own group. But the StatefulSet controller (`updateStatefulSet`, with the `Parallel` policy and without `maxUnavailable`) waits only for the pods that it has already updated.
It would have gone from a whole group on to one that had just lost a server. For the same reason it deletes the first pod whatever the check says, so an update must begin with `tessera wait`.
The price is a reading of the whole cluster for each probe, which is quadratic in the servers.

Six servers of 768 MiB at 4+1, with 300,000 keys and rebuilds held to 20 MiB a second, were restarted in turn under new IP addresses, each once the last was ready. Every key was there afterwards.
