"""A cluster that is deployed by hand, with racks or groups."""

import time

from lib.byhand import ByHand, ip
from lib.harness import Resp


class Racked(ByHand):
    """`racks` has a letter for each server, and `groups` a digit. The last `spares` are not listed."""

    def __init__(self, racks="", groups="", spares=0, **flags):
        super().__init__(servers=len(racks or groups) + spares, **flags)
        self.spares = [self.servers.pop() for _ in range(spares)][::-1]
        self.rack, self.group = dict(zip(self.servers, racks)), dict(zip(self.servers, groups))

    def list_servers(self, servers):
        file = self.dir / "cluster.toml"
        file.write_text(
            file.read_text().partition("[[server]]")[0]
            + "".join(
                f'[[server]]\naddress = "{self.addresses[s]}"\ngroup = {self.group.get(s, 0)}\n'
                + (f'rack = "{self.rack[s]}"\n' if s in self.rack else "")
                for s in servers
            )
            + self.voter_tables(with_racks=bool(self.rack))
        )

    def run(self, *words, **flags):
        if words == ("create",):
            self.list_servers(self.servers)
        return super().run(*words, **flags)

    def tell(self, *words, **flags):
        """Runs a command, and prints how it ended."""
        done = self.run(*words, **flags)
        last = (done.stdout + done.stderr).decode().strip().splitlines()[-1:]
        print(f"{words[0]} exits {done.returncode}:", *last, flush=True)
        return done.returncode

    def in_rack(self, name):
        return [server for server in self.servers if self.rack[server] == name]

    def power_off(self, *nodes):
        """Their machines fall silent."""
        ip(*(f"link set {node} down" for node in nodes))
        ip(*(f"route add blackhole {self.ips[node]}" for node in nodes))
        self.kill(*nodes)

    def prober(self):
        """Returns a function that tells how long it takes until puts work on all shards, or None."""
        store = Resp(self.gateway(unordered=True, threads=1, timeout_ms=500))

        def wait(most):
            start = time.monotonic()
            while time.monotonic() - start < most:
                if set(store.all(("SET", f"probe:{n}", n) for n in range(60))) == {"OK"}:
                    return time.monotonic() - start
                time.sleep(0.05)

        return wait
