# Partitions without root

## The problem

The stale-view promise needs a server that keepers cannot reach while some clients can. All of them share 127.0.0.1,
and operators must be able to run `tessera chaos` as ordinary users.

## Options

| option | against it |
|---|---|
| iptables or tc, in network namespaces | Needs root or user namespaces, and a namespace for each process to tell them apart. |
| A preloaded library that intercepts sockets | Tests other system calls than those that ship. |
| Fault switches in the event loop | Test code in the shipping client. |
| **A TCP relay in front of each server and etcd** | Two more hops, and a dead server looks like a closed connection and not a refused one. |

The relay learns which process a connection belongs to from sock_diag and `/proc/PID/fd`. It holds bytes and never drops
them, so a cut that heals delivers the verbs of a client that died long before. It can also cut after a given number of
bytes. That turned "kill a keeper and hope that a stripe was half-written" into a test that stops in mid-stripe every time.

Tests that time anything use no relay.
