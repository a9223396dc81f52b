# Five billion keys on 40 servers

**The question.** Do 40 servers load and serve the brief's five billion keys, and is a crash at that size over in 10 s? One machine holds a fortieth of them, and has loaded and crashed that share.
It cannot say what the links make of the load, whether a view and a status of the whole size work, or how long a server's 17 GiB take to rebuild over a network.

The smallest cluster that holds them has 40 servers with 32 GiB each. Those machines also run loaders, so that only keepers and a few clients need others.
