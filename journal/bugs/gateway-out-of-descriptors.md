# gateway-out-of-descriptors

**Found by.** An independent test of the gateway.

**How it showed.** With 4,200 clients and a limit of 4,096 open files, a gateway served nobody after a server's crash.

**Cause.** Connections were admitted without regard to that limit, so none was left to dial the new home.

**Fix.** The gateway lowers `--max-connections` to leave 512 descriptors for each thread, or half of the limit if that is less.

**Cost.** A gateway with a low limit takes fewer clients, and says so when it starts.

**Test.** `GatewayOnCluster.KeepsDescriptorsForTheServers` and `tests/repros/gateway-out-of-descriptors.py`.
