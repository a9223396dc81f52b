"""A purchase that is logged as its home dies, while the keepers stay paused for 15 minutes."""

import signal
import subprocess
import time

from .byhand import ByHand
from .gateway import pause
from .harness import CONTROL

BUY = r"""
#include <iostream>
#include <tessera/tessera.hpp>
int main() {
  tessera::Client client({.timeout = std::chrono::hours(1)});
  if (client.put("other", "so that it has a chunk").status != TESSERA_OK) return 2;
  std::cout << "open" << std::endl, std::cin.get();
  const auto answer = client.increment("gold", 100, "order-81");
  std::cout << tessera_status_name(answer.status) << (answer.repeated ? " (repeated)" : "");
}
"""


class LateOrder(ByHand):
    """In the control the keepers are paused for 20 s."""

    def __init__(self):
        super().__init__(servers=4, code="2+1", shards=1)

    def game(self):
        """Opens a client, which orders 100 gold when its input is closed."""
        process = self.spawn(self.build(BUY), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert process.stdout.readline() == "open\n"
        return process

    def hold_up_order(self):
        """Returns a game whose order has waited that long for a failover."""
        shard = self.status()["shards"][0]
        at = {address: self.processes[server] for server, address in self.addresses.items()}
        home, standby = at[shard["home"]], at[shard["standbys"][0]]
        self.gateway()  # It keeps the standby in view, so that the shard can do without its dead home.
        first = self.game()
        pause(*(self.pids[keeper] for keeper in self.keepers))
        pause(standby.pid)
        first.stdin.close()
        time.sleep(0.3)
        home.kill(), home.wait()
        standby.send_signal(signal.SIGCONT)
        time.sleep(20 if CONTROL else 905)
        assert first.poll() is None
        return first

    def resume_keepers(self):
        for keeper in self.keepers:
            self.processes[keeper].send_signal(signal.SIGCONT)
