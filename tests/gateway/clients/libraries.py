"""libraries.py PORT PASSWORD STOP_FILE: uses django-redis, redis-py's lock and pipeline, and a rate limiter,
with their default settings. It races them on shared keys first, and goes on alone until the file appears."""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

import limits
import redis
from django.conf import settings
from django.core.cache import cache

port, password, stop_file = sys.argv[1:]
url = f"redis://:{password}@127.0.0.1:{port}/0"
client = redis.Redis.from_url(url)
settings.configure(CACHES={"default": {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": url}})
storage = limits.storage.storage_from_string(url)  # The limiter does not keep it alive.
limiter = limits.strategies.FixedWindowRateLimiter(storage)


def add_under_lock(_: int) -> None:
    with client.lock("py:lock", timeout=60, sleep=0.005) as lock:
        client.set("py:guarded", int(client.get("py:guarded") or 0) + 1)
        assert lock.extend(1)


def is_allowed(player: str) -> bool:
    return bool(limiter.hit(limits.parse("3/hour"), player))


cache.set("hits", 0, None)
with ThreadPoolExecutor(8) as pool:
    counts = sorted(pool.map(lambda _: cache.incr("hits"), range(2000)))
    assert counts == list(range(1, 2001)), f"2000 increments gave {cache.get('hits')}"
    list(pool.map(add_under_lock, range(100)))
    assert client.get("py:guarded") == b"100", "two threads held the lock at once"
    assert sum(pool.map(is_allowed, ["everyone"] * 50)) == 3
print("running", flush=True)

turn, last = 0, False
while not last:
    last = os.path.exists(stop_file)
    turn += 1
    assert cache.incr("hits") == 2000 + turn
    add_under_lock(turn)
    assert [is_allowed(f"player:{turn}") for _ in range(4)] == [True, True, True, False]
    replies = client.pipeline().incr("py:turn").set("py:last", turn, ex=600).get("py:guarded").execute()
    assert replies == [turn, True, b"%d" % (100 + turn)]
    cache.set_many({"map": turn, "rules": turn})
    assert cache.get_many(["map", "rules"]) == {"map": turn, "rules": turn}
    assert cache.delete_many(["map", "rules"]) == 2
assert int(client.get("py:guarded") or 0) == 100 + turn
