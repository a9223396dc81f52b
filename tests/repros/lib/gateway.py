"""What the scripts about the Redis gateway share."""

import contextlib
import os
import signal
import socket
import subprocess
import threading
from pathlib import Path

from lib.harness import BIN, Resp, until

PASSWORD = "a-password-for-the-tests"
STALLING_GAME = """
const Redis = require('ioredis');
const [host, port, password, mode, stall] = process.argv.slice(1);
const redis = new Redis({host, port: +port, password, socketTimeout: 300}), calls = [];
const credit = () => calls.push(redis.incrby(mode + ':' + calls.length, 100).catch(() => {}));
const block = ms => { for (const end = Date.now() + ms; Date.now() < end;); };
const cases = {
  before() { credit(), block(+stall); },
  once() {
    calls.push(redis.call('ONCE', 'order-7', 'INCRBY', 'once:0', 100).catch(() => {})), block(+stall);
  },
  after() { redis.get('price').catch(() => {}), block(+stall), credit(), block(5); },
  throughout() { for (let n = 0; n < 10; ++n) block(stall / 10), credit(), block(2); },
  equal() {
    while (calls.length < 2000) calls.push(redis.incrby('equal', 100).catch(() => {}));
    block(+stall);
  },
  async pipeline() {
    while (calls.length < 5000) credit();
    await calls[500], await new Promise(setImmediate), block(+stall);
  },
};
redis.on('error', () => {});
redis.ping().then(() => setImmediate(async () => {
  await cases[mode](), await Promise.all(calls);
  console.log(calls.length), process.exit(0);
}));
"""


def encode(*words):
    words = [w if isinstance(w, bytes) else str(w).encode() for w in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)


def in_background(function, *args):
    thread = threading.Thread(target=function, args=args, daemon=True)
    thread.start()
    return thread


def pause(*pids):
    """On a busy machine a process's threads go on serving for a while after the signal has been sent."""
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    threads = [stat for pid in pids for stat in Path(f"/proc/{pid}/task").glob("*/stat")]
    until(lambda: all(") T " in stat.read_text() for stat in threads), 10, "the processes have stopped")


def open_gateway(cluster):
    """Starts a gateway for client-0 of a cluster whose nodes are apart. Returns its host and port."""
    (file := cluster.dir / "password").touch(0o600)
    file.write_text(PASSWORD)
    port = 6379
    cluster.start("gateway", port=port, bind="0.0.0.0", password_file=file)
    until(lambda: Resp(port)("AUTH", PASSWORD) == "OK", 5, "the gateway answers")
    return cluster.ips["client-0"].rpartition(".")[0] + ".1", port


def stalling_game(cluster, host, port, case, stall_ms, inside=(), password=""):
    """Runs an ioredis game that times out after 300 ms. Returns how many keys `case`:N it has credited."""
    modules = os.environ.get("NODE_PATH") or BIN.parent / "tests/gateway/clients/node_modules"
    command = [*inside, "node", "-e", STALLING_GAME, host, str(port), password, case, str(stall_ms)]
    return int(subprocess.check_output(command, env=dict(cluster.env, NODE_PATH=str(modules)), timeout=60))


def peak_mib(process):
    line = next(
        row for row in Path(f"/proc/{process.pid}/status").read_text().splitlines() if row.startswith("VmHWM")
    )
    return int(line.split()[1]) >> 10


def metric(port, name):
    import urllib.request

    page = (
        urllib.request.build_opener(urllib.request.ProxyHandler({}))
        .open(f"http://127.0.0.1:{port}/metrics")
        .read()
        .decode()
    )
    return float(
        next(row for row in page.splitlines() if row.startswith(f"tessera_gateway_{name} ")).split()[1]
    )


def copy(source, sink):
    try:
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        for each in (source, sink):
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
            each.close()


def proxy(listener, port):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for each in (near, far):
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        in_background(copy, near, far), in_background(copy, far, near)
