# `server-out-of-descriptors`

**Found by** a public report of another system's bug.

**How it showed.** Clients used up the servers' descriptors. Status then called the cluster down, and keepers that restarted could not get in, so puts failed.

**Cause.** A server accepted connections until it had no descriptor left, whoever made them.

**Fix.** A client of the library says so in its proof. A server refuses those once fewer than 2,048 descriptors, or half of its limit, are left, and tells them why. Keepers and commands use the rest. This is part of connection set-up, and no verb knows of it.

**Cost.** The proof is 8 bytes longer, and a server takes that many fewer clients.

**Tests.** `Host.KeepsItsLastDescriptorsFromApplications`, and the script.
