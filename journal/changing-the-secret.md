# Changing the secret under load

**The problem.** A secret could be changed only by restoring a backup into a new cluster. A restart is no way either, since a server's data goes with its process.

**Options.**

- Commit a3dc86a had a file `secret.next`, and two MACs in each proof and each value in etcd. That takes two steps, but changes the wire and the seals, which format 4 must share with 0.3.1.
- Provers use one secret and verifiers accept two. That takes three steps, and changes no byte. It was chosen.
- For the second secret, a second file cannot be swapped with the first at once. One secret on each line would break files that `base64` has wrapped. So the line begins with `accept`.

**Following the file.** The first design started a thread for each read, as the reread of the server list does. It was dropped before it ran, because several tests list a process's threads, and so may users' tools.
Reading in the caller's thread would hang a tick on a network file system. So one thread reads twice a second while somebody keeps asking. In a server and a keeper it stays. A client asks only when it dials, and waits 20 ms at most.

**etcd.** A transaction compares sealed bytes, and etcd has no "or". With two secrets, a failed comparison therefore reads the keys, and tries again if they hold the expected values under the other seal.
`check-secret` seals everything again, once each live keeper's own entry has the first seal. Keepers could do that themselves, but would have to list all of etcd repeatedly, and the operator needs the check anyway.

**Old connections.** A leaked secret's connections must end, and a server cannot tell them from ours. It cuts them all, 64 a second. A cut tells the peer just what was applied, so no write ends as unknown.
Archivers do not cut theirs.

**Runs,** on a machine with a load of about 100, at ab7a61bc:

| run | result |
|---|---|
| Five changes under 150 encrypted clients, 100,000 requests a second, a hot counter and two-key transactions | None of 6 million requests failed or was unknown, the counters were exact, and the longest wait was 183 ms. |
| Step 3 straight after step 1, for 6 s | Keepers lost etcd and status said why. No request failed, and step 2 mended it. |
| A check from a machine that was a step ahead | It named all six servers and both keepers. |

The simulator has no story for this.
