"""counter.py PORT PASSWORD STOP_FILE: uses redis-py until the file appears, and checks every answer."""

import os
import sys

import redis

port, password, stop_file = sys.argv[1:]
client = redis.Redis(host="127.0.0.1", port=int(port), password=password, client_name="counter")

assert client.set("py:blob", bytes(range(256)), ex=1000)
assert client.mget("py:blob", "py:none") == [bytes(range(256)), None]
assert list(client.scan_iter("py:*")) == [b"py:blob"]
with client.pipeline() as transaction:
    transaction.watch("py:blob")
    transaction.multi()
    assert transaction.append("py:blob", "!").ttl("py:blob").execute()[0] == 257

# What each counter may hold: an UNKNOWN increment widens the range, and an UNAVAILABLE one does not.
least = {f"py:{i}": 0 for i in range(32)}
most = dict(least)


def run_batch() -> None:
    batch = client.pipeline(transaction=False)
    for key in least:
        batch.incr(key).get(key)
    replies = batch.execute(raise_on_error=False)
    for key, written, read in zip(least, replies[::2], replies[1::2]):
        if isinstance(written, int):
            assert least[key] < written <= most[key] + 1, (key, least[key], most[key], written)
            least[key] = most[key] = written
        elif str(written).startswith("UNKNOWN"):
            most[key] += 1
        else:
            assert str(written).startswith("UNAVAILABLE"), written
        if isinstance(read, Exception):
            assert str(read).startswith("UNAVAILABLE"), read
        else:
            assert least[key] <= int(read or 0) <= most[key], (key, least[key], most[key], read)


run_batch()
print("running", flush=True)
while not os.path.exists(stop_file):
    run_batch()
before = dict(least)
run_batch()
assert all(least[key] > before[key] for key in least), "the last batch failed"
