# test-port-race

**Found by.** CI.

**How it showed.** A run failed with "another program has taken keeper-0's address".

**Cause.** A node's port is free while the node is down, and the other tests of a run pick thousands of ports.

**Fix.** Every test outside the simulator, and every script, runs in a network namespace of its own (`tests/support/isolated.sh`), so no other test
can see its ports. Each also has its own cores, and a process namespace that ends whatever it started.

**Cost.** The tests need root or user namespaces, and the gateway's Node packages are fetched by the build.

**Test.** The whole suite runs that way. The race was too rare to show on demand.
