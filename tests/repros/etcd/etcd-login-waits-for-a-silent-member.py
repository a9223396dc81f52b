#!/usr/bin/env python3
"""With one of etcd's three members silent, a command asks the others within a moment, also with a login.

The two that answer ask for a login at once, but the command first waits out the silent one. In the control
etcd has TLS and no login.
"""

import subprocess
import time

from lib.byhand import ByHand
from lib.gateway import pause
from lib.harness import CONTROL, isolate, until, verdict

LOGINS = (
    "role add tessera",
    "role grant-permission tessera --prefix=true readwrite tessera/",
    "user add tessera:password-of-tessera",
    "user grant-role tessera tessera",
    "user add root:password-of-root",
    "user grant-role root root",
    "auth enable",
)


class Guarded(ByHand):
    def succeeds(self, command):
        return subprocess.run(command.split(), cwd=self.dir, capture_output=True).returncode == 0

    def prepare(self):
        names = ",".join("IP:" + self.ips[each] for each in self.etcds)
        making = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /O=etcd"
        assert self.succeeds(f"{making} -addext subjectAltName={names}")
        (self.dir / "password").write_text("password-of-tessera")
        text = (self.dir / "cluster.toml").read_text()
        for each in self.etcds:
            text = text.replace(f'"{self.ips[each]}:2379"', f'"https://{self.ips[each]}:2379"')
        login = "" if CONTROL else 'etcd_user = "tessera"\netcd_password_file = "password"\n'
        (self.dir / "cluster.toml").write_text('etcd_ca_file = "cert.pem"\n' + login + text)

    def boot(self, node, members=None):
        if node not in self.etcds:
            return super().boot(node, members)
        if node == self.etcds[0]:
            self.prepare()
        url, peers = f"https://{self.ips[node]}:2379", {
            each: f"http://{self.ips[each]}:2380" for each in self.etcds
        }
        words = f"""etcd --name={node} --data-dir={node} --cert-file=cert.pem --key-file=key.pem
            --listen-client-urls={url} --advertise-client-urls={url} --listen-peer-urls={peers[node]}
            --initial-advertise-peer-urls={peers[node]}
            --initial-cluster={",".join(map("=".join, peers.items()))}"""
        self.processes[node] = self.spawn(*words.split(), cwd=self.dir, stderr=subprocess.DEVNULL)
        for words in LOGINS if node == self.etcds[-1] and not CONTROL else ():
            until(lambda: self.succeeds(f"etcdctl --endpoints {url} --cacert cert.pem {words}"), 20, words)


isolate()
with Guarded(etcds=3, shards=2) as cluster:
    pause(cluster.processes["etcd-2"].pid), time.sleep(6)
    seconds = {}
    for words in (("status",), ("ok-to-stop", cluster.addresses["memd-5"]), ("check-secret",)):
        began = time.monotonic()
        cluster.run(*words).check_returncode()
        seconds[words[0]] = round(time.monotonic() - began, 1)
verdict(max(seconds.values()) < 3.5, f"the commands took these seconds: {seconds}")
