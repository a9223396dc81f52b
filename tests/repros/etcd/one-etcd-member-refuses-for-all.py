#!/usr/bin/env python3
# Marks: open
"""While two of etcd's three members accept a login, commands work, whatever the third says of its token.

etcd signs its tokens (JWT), and the key is being changed, so one member has been restarted with a new one. In
the control it is restarted with the old.
"""

import subprocess
import time

from lib.byhand import ByHand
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
    key, is_set_up = "old", False

    def succeeds(self, command):
        return subprocess.run(command.split(), cwd=self.dir, capture_output=True).returncode == 0

    def prepare(self):
        names = ",".join("IP:" + self.ips[each] for each in self.etcds)
        making = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /O=etcd"
        assert self.succeeds(f"{making} -addext subjectAltName={names}")
        for key in ("old", "new"):
            (self.dir / key).write_text(key * 20)
        (self.dir / "password").write_text("password-of-tessera")
        text = (self.dir / "cluster.toml").read_text()
        for each in self.etcds:
            text = text.replace(f'"{self.ips[each]}:2379"', f'"https://{self.ips[each]}:2379"')
        login = 'etcd_user = "tessera"\netcd_password_file = "password"\n'
        (self.dir / "cluster.toml").write_text('etcd_ca_file = "cert.pem"\n' + login + text)

    def boot(self, node, members=None):
        if node not in self.etcds:
            return super().boot(node, members)
        if node == self.etcds[0] and not self.is_set_up:
            self.prepare()
        url, peers = f"https://{self.ips[node]}:2379", {
            each: f"http://{self.ips[each]}:2380" for each in self.etcds
        }
        words = f"""etcd --name={node} --data-dir={node} --cert-file=cert.pem --key-file=key.pem
            --listen-client-urls={url} --advertise-client-urls={url} --listen-peer-urls={peers[node]}
            --initial-advertise-peer-urls={peers[node]}
            --auth-token=jwt,priv-key={self.key},sign-method=HS256
            --initial-cluster={",".join(map("=".join, peers.items()))}"""
        self.processes[node] = self.spawn(*words.split(), cwd=self.dir, stderr=subprocess.DEVNULL)
        for words in LOGINS if node == self.etcds[-1] and not self.is_set_up else ():
            until(lambda: self.succeeds(f"etcdctl --endpoints {url} --cacert cert.pem {words}"), 20, words)


isolate()
with Guarded(etcds=3, shards=2) as cluster:
    cluster.is_set_up, cluster.key = True, "old" if CONTROL else "new"
    cluster.kill("etcd-2")
    cluster.boot("etcd-2")
    time.sleep(8)
    runs = [cluster.run("ok-to-stop", cluster.addresses["memd-5"]) for _ in range(30)]
failed = [run for run in runs if run.returncode]
said = (failed[0].stdout + failed[0].stderr).decode().strip()[:300] if failed else ""
verdict(not failed, f"{len(failed)} of {len(runs)} commands failed: {said}")
