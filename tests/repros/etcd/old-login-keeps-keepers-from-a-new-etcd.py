#!/usr/bin/env python3
"""Keepers notice an emptied etcd, `recover-etcd` refills it, and they resume, also with a login
(docs/etcd.md).

etcd has TLS and the manual's user, and has been in use for a while. It loses its disk, and the operator sets
it up again in the same way. In the control etcd has TLS and no login.
"""

import shutil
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
CERTIFICATES = """
openssl req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.pem -subj /CN=ca -days 2
printf 'subjectAltName=IP:%s\\nextendedKeyUsage=serverAuth,clientAuth\\n' > extensions
for name in member client; do
  openssl req -newkey rsa:2048 -nodes -keyout $name.key -subj /O=$name |
    openssl x509 -req -CA ca.pem -CAkey ca.key -CAcreateserial -days 2 -extfile extensions -out $name.pem
done
printf password-of-tessera > password
"""


class Guarded(ByHand):
    def etcdctl(self, words):
        access = f"--endpoints https://{self.ips['etcd-0']}:2379"
        access += " --cacert ca.pem --cert client.pem --key client.key"
        return (
            subprocess.run(f"etcdctl {access} {words}".split(), cwd=self.dir, capture_output=True).returncode
            == 0
        )

    def boot(self, node, members=None):
        if node != "etcd-0":
            return super().boot(node, members)
        host, config = self.ips[node], self.dir / "cluster.toml"
        if is_first := node not in self.processes:
            subprocess.run(
                CERTIFICATES.replace("%s", host), shell=True, cwd=self.dir, capture_output=True, check=True
            )
            keys = 'etcd_ca_file = "ca.pem"\netcd_cert_file = "client.pem"\netcd_key_file = "client.key"\n'
            keys += "" if CONTROL else 'etcd_user = "tessera"\netcd_password_file = "password"\n'
            config.write_text(keys + config.read_text().replace(f'"{host}:2379"', f'"https://{host}:2379"'))
        words = (
            f"etcd --data-dir={node} --cert-file=member.pem --key-file=member.key --trusted-ca-file=ca.pem"
        )
        words += f" --client-cert-auth --listen-client-urls=https://{host}:2379"
        words += f" --advertise-client-urls=https://{host}:2379"
        self.processes[node] = self.spawn(*words.split(), cwd=self.dir, stderr=subprocess.DEVNULL)
        until(lambda: self.etcdctl("put history 0"), 20, "etcd answers")
        for number in range(200 * is_first):
            self.etcdctl(f"put history {number}")
        for words in () if CONTROL else LOGINS:
            until(lambda: self.etcdctl(words), 5, words)


isolate()
with Guarded(shards=2) as cluster:
    cluster.run("put", "gold:ann", 60).check_returncode()
    cluster.kill("etcd-0")
    shutil.rmtree(cluster.dir / "etcd-0")
    cluster.boot("etcd-0")
    time.sleep(6)
    tries = []
    while len(tries) < 3 and not any(done.returncode == 0 for done in tries):
        tries.append(cluster.run("recover-etcd"))
    time.sleep(3)
    log = (cluster.dir / "keeper-0.log").read_text()
    has_noticed = "etcd has lost data" in log
verdict(
    has_noticed and tries[-1].returncode == 0,
    f"recover-etcd exited with {[done.returncode for done in tries]}:"
    f" {(tries[-1].stdout + tries[-1].stderr).decode().strip()};"
    f" the keeper has {'' if has_noticed else 'not '}noticed the loss, and last said:"
    f" {log.splitlines()[-1][25:]}",
)
