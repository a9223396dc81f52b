"""libraries.py PORT PASSWORD STOP_FILE: uses redis-py's lock and pipeline, Django's cache and a rate limiter,
with their default settings, until the file appears. It checks every answer."""

import contextlib
import os
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import django
import limits
import redis
from django.conf import settings

port, password, stop_file = sys.argv[1:]
url = f"redis://:{password}@127.0.0.1:{port}/0"
client = redis.Redis.from_url(url)

# Django has had a backend of its own since version 4.
backend = "django.core.cache.backends.redis" if django.VERSION >= (4,) else "django_redis.cache"
settings.configure(CACHES={"default": {"BACKEND": f"{backend}.RedisCache", "LOCATION": url}})
from django.core.cache import cache  # noqa: E402

storage = limits.storage.storage_from_string(url)
limiter = limits.strategies.FixedWindowRateLimiter(storage)


def add_under_lock(turn: int) -> None:
    lock = client.lock("py:lock", timeout=60, sleep=0.005)
    token = os.urandom(16)
    assert lock.acquire(token=token)
    client.set("py:guarded", int(client.get("py:guarded") or 0) + 1)
    assert lock.extend(1)
    try:
        lock.release()
    except redis.ResponseError as error:
        # After a failover, the next owner's write can hide whether the release was applied.
        assert str(error).startswith("UNKNOWN"), error
        with contextlib.suppress(redis.exceptions.LockError):
            lock.do_release(token)


def trade(turn: int) -> None:
    pipeline = client.pipeline()
    pipeline.hincrby("py:ann", "gold", -1).hincrby("py:bo", "gold", 1)
    pipeline.sadd("py:sold", turn).srem("py:sold", turn - 1).smembers("py:sold")
    assert pipeline.execute() == [-turn, turn, 1, int(turn > 1), {b"%d" % turn}]


def use_cache(turn: int) -> None:
    values = {f"page:{n}": [turn, n] for n in range(20)}
    assert not cache.set_many(values, timeout=100)
    assert cache.get_many(list(values)) == values
    assert cache.add(f"hits:{turn}", 1) and not cache.add(f"hits:{turn}", 5)
    assert cache.incr(f"hits:{turn}") == 2 and cache.touch(f"hits:{turn}", 100)
    cache.delete_many(list(values))
    assert cache.get("page:0") is None


def limit_rate(turn: int) -> None:
    allowed = [limiter.hit(limits.parse("3/hour"), f"player:{turn}") for _ in range(5)]
    assert allowed == [True, True, True, False, False], allowed


def repeat(step: Callable[[int], None]) -> int:
    turn, last = 0, False
    while not last:
        last = os.path.exists(stop_file)
        turn += 1
        step(turn)
    return turn


with ThreadPoolExecutor(6) as pool:
    runs = [pool.submit(repeat, step) for step in [add_under_lock] * 3 + [trade, use_cache, limit_rate]]
    print("running", flush=True)
    turns = [run.result() for run in runs]
assert int(client.get("py:guarded")) == sum(turns[:3]), "two threads held the lock at once"
print(f"redis-py {redis.__version__}, Django {django.__version__}: {turns} turns")
