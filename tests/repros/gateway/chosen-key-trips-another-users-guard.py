#!/usr/bin/env python3
"""A user with a prefix cannot make another user's writes fail.

There is no fault. The user `shop` increments a key of its own, whose std::hash is that of a key of the user
`bank`, and closes without reading the reply. The bank's increment then gets UNKNOWN. In the control the
shop's key is an ordinary one.
"""

import subprocess
import time

from lib.gateway import encode
from lib.harness import CONTROL, Cluster, Refused, Resp, isolate, until, verdict

PORT, GOLD, ROUNDS, FACTOR, WORD = 7001, b"bank:gold:player", 10, 0xC6A4A7935BD1E995, 2**64


def mixed(number, factor):
    number = number * factor % WORD
    return (number ^ number >> 47) * factor % WORD


def twin(start, key):
    """A key of 16 bytes with that start, which libstdc++ hashes as it does `key`."""

    def block(text):
        return mixed(int.from_bytes(text, "little"), FACTOR)

    def state(text):
        return (0xC70F6907 ^ 16 * FACTOR % WORD ^ block(text)) * FACTOR % WORD

    return start + mixed(state(start) ^ state(key[:8]) ^ block(key[8:]), pow(FACTOR, -1, WORD)).to_bytes(
        8, "little"
    )


def login(user):
    client = until(lambda: Resp(PORT), 10, "the gateway listens")
    assert client("AUTH", user, user * 5) == "OK"
    return client


isolate()
with Cluster(memory="256MiB") as cluster:
    (users := cluster.dir / "users.toml").touch(0o600)
    users.write_text(
        "".join(f'[{user}]\npassword = "{user * 5}"\nprefix = "{user}:"\n' for user in ("bank", "shop"))
    )
    cluster.spawn(
        cluster.tessera, "gateway", "--port", PORT, "--users-file", users, stdout=subprocess.DEVNULL
    )
    replies = []
    for n in range(1, ROUNDS + 1):
        shop = login("shop")
        shop.socket.sendall(encode("INCRBY", b"shop:gold:player" if CONTROL else twin(b"shop:own", GOLD), n))
        time.sleep(0.4)
        shop.replies.close(), shop.socket.close(), time.sleep(0.05)
        replies.append(login("bank")("INCRBY", GOLD, n))
failed = [reply for reply in replies if isinstance(reply, Refused)]
verdict(not failed, f"{len(failed)} of the bank's {ROUNDS} writes failed {failed[:1]}")
