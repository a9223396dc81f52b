#!/usr/bin/env python3
# Marks: open
"""Servers built on the libraries that the manual names outlive a failover that takes well under the promised
10 s.

A machine with the home and a keeper dies, and etcd needs 3 s to elect a leader, for which its one member is
paused here. In the control etcd answers throughout. TIMEOUT_MS sets the gateway's flag. NODE_PATH must have
socket.io, @socket.io/redis-adapter, ioredis, bee-queue, and Colyseus's core, sdk, ws-transport,
redis-presence and redis-driver.
"""

import os
import signal
import subprocess
import time

from lib.harness import CONTROL, Cluster, Resp, isolate, verdict

APPS = r"""
const [name, port] = [process.argv[1], Number(process.argv[2])], host = '127.0.0.1', ignore = () => {};
const io = () => new (require('ioredis'))({host, port}).on('error', ignore);
({
  socketio() {
    const server = new (require('socket.io').Server)(
      9011, {adapter: require('@socket.io/redis-adapter').createAdapter(io(), io())});
    let n = 0; setInterval(() => server.to('match:' + n++ % 16).emit('score', n), 20);
  },
  async colyseus() {
    const {Server, Room} = require('@colyseus/core'),
      {WebSocketTransport} = require('@colyseus/ws-transport');
    const presence = new (require('@colyseus/redis-presence').RedisPresence)({host, port});
    const driver = new (require('@colyseus/redis-driver').RedisDriver)({host, port});
    const server = new Server({greet: false, transport: new WebSocketTransport(), presence, driver});
    server.define('duel', class extends Room { maxClients = 2; });
    await server.listen(9001, host);
  },
  players() {
    const client = new (require('@colyseus/sdk').Client)(`ws://${host}:9001`);
    setInterval(() => client.joinOrCreate('duel')
      .then(room => setTimeout(() => room.leave().catch(ignore), 1000), ignore), 100);
  },
  beequeue() {
    const queue = new (require('bee-queue'))('tickets', {redis: {host, port}, stallInterval: 2000})
      .on('error', ignore);
    queue.process(async () => {}), queue.checkStalledJobs(1000, ignore);
    setInterval(() => queue.createJob({}).save().catch(ignore), 50);
  },
})[name]();
"""
isolate()
with Cluster(memory="256MiB", shards=1) as cluster:
    port = cluster.gateway(timeout_ms=os.environ.get("TIMEOUT_MS", 2000))
    apps = {
        name: cluster.spawn(
            "node", "-e", APPS, name, port, stdout=subprocess.DEVNULL, stderr=open(cluster.dir / name, "w")
        )
        for name in ("socketio", "colyseus", "players", "beequeue")
    }
    time.sleep(10)
    assert all(app.poll() is None for app in apps.values()), "a library is missing"
    shard, probe = cluster.status()["shards"][0], Resp(port)
    keeper = next(n for n in cluster.pids if n.startswith("keeper") and shard["keeper"].startswith(n))
    etcd, home, began = cluster.any("etcd"), cluster.node_at(shard["home"]), time.monotonic()
    CONTROL or cluster.signal(etcd, signal.SIGSTOP)
    cluster.signal(keeper), cluster.signal(home)
    CONTROL or time.sleep(3)
    cluster.signal(etcd, signal.SIGCONT)
    while probe("SET", "probe", 1) != "OK":
        assert time.monotonic() - began < 10, "the failover has passed its promise"
    took = time.monotonic() - began
    time.sleep(10)
    ended = [name for name, app in apps.items() if app.poll() is not None]
    for name in ended:
        print(
            name,
            next(
                (
                    line.strip()
                    for line in open(cluster.dir / name)
                    if "UNAVAILABLE" in line or "UNKNOWN" in line
                ),
                "",
            ),
        )
verdict(not ended, f"the failover took {took:.1f} s, and ended {', '.join(ended) or 'no process'}")
