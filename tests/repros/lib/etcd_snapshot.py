"""A snapshot of the memory of etcd's machine, as keepers would see it."""

import contextlib
import email.utils
import http.client
import http.server
import os
import re
import shutil
import signal
import threading
import time

from lib.byhand import ByHand
from lib.harness import CONTROL, until, verdict

START = re.compile(rb"\nprocess_start_time_seconds \S+")


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    etcd, start, keeps_start, lag_s = "", b"", False, 0.0

    def do_GET(self):
        self.close_connection = True
        with contextlib.suppress(OSError), contextlib.closing(http.client.HTTPConnection(self.etcd)) as far:
            far.request(self.command, self.path, self.rfile.read(int(self.headers["Content-Length"] or 0)))
            reply = far.getresponse()
            body = reply.read()
            if found := START.search(body):
                Proxy.start = Proxy.start if Proxy.keeps_start else found[0]
                body = body.replace(found[0], Proxy.start)
            self.send_response_only(reply.status)
            self.send_header("Date", email.utils.formatdate(time.time() - Proxy.lag_s, usegmt=True))
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)
            self.close_connection = False

    do_POST = do_GET


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 64

    def handle_error(self, request, client_address):
        """Keepers hang up on requests that they no longer need."""


class Proxied(ByHand):
    def boot(self, node, members=None):
        if node == "etcd-0" and not Proxy.etcd:
            Proxy.etcd, router = self.ips[node] + ":2379", self.ips[node].rpartition(".")[0] + ".1"
            threading.Thread(target=Server((router, 2379), Proxy).serve_forever, daemon=True).start()
            file = self.dir / "cluster.toml"
            file.write_text(file.read_text().replace(Proxy.etcd, router + ":2379"))
        super().boot(node, members)


def split_and_restore(clock_goes_back, least_age_s=5):
    with Proxied(servers=4, voters=1, code="2+2", shards=1, clients=4, memory="1GiB", apart=True) as cluster:
        east, west = (
            cluster.connect(client, threads=1, unordered=True, timeout_ms=4000)
            for client in cluster.clients[:2]
        )
        until(lambda: cluster.status()["whole"], 20, "whole")
        keepers = cluster.keepers
        far = [cluster.node_at(address) for address in cluster.status()["shards"][0]["standbys"]]
        near = [server for server in cluster.servers + cluster.voters if server not in far]
        os.kill(cluster.pids["etcd-0"], signal.SIGSTOP)
        shutil.copytree(cluster.dir / "etcd-0", cluster.dir / "old")
        taken_at = time.monotonic()
        os.kill(cluster.pids["etcd-0"], signal.SIGCONT)

        cluster.cut(far, keepers + ["client-0"]), cluster.cut(near, cluster.clients[1:])
        until(lambda: east("SET", "probe", 1) == "OK", 20, "the east goes on")
        by_east = east("SET", "sword", "east", "NX")
        time.sleep(max(0, taken_at + least_age_s - time.monotonic()))

        cluster.kill("etcd-0", *keepers)
        for keeper, machine in zip(keepers, cluster.clients[2:]):
            cluster.move(keeper, machine)
        age_s = time.monotonic() - taken_at
        if not CONTROL:
            shutil.rmtree(cluster.dir / "etcd-0")
            (cluster.dir / "old").rename(cluster.dir / "etcd-0")
            Proxy.keeps_start, Proxy.lag_s = True, age_s * clock_goes_back
        for node in "etcd-0", *keepers:
            cluster.boot(node)
        time.sleep(12)
        by_west = west("SET", "sword", "west", "NX")
    verdict(
        not by_east == by_west == "OK",
        f"with a snapshot of {age_s:.1f} s the create got {by_east} in the east, and {by_west} in the west",
    )
