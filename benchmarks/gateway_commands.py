#!/usr/bin/python3
"""gateway_commands.py PORT... times commands and pipelines on each Redis server in turn.

It uses one connection to each, prints medians in milliseconds, and fails if their answers differ. It
overwrites keys that start with `bench:`. It does not parse replies, so its own time is small.
"""

import socket
import statistics
import sys
import time
from typing import Callable, Iterator, Sequence

Words = Sequence[object]
Case = tuple[str, list[Words], Callable[[int], list[Words]]]
VALUE = "x" * 100
ROUNDS = 15


def encode(commands: list[Words]) -> bytes:
    lines = (
        f"*{len(words)}\r\n" + "".join(f"${len(str(w))}\r\n{w}\r\n" for w in words) for words in commands
    )
    return "".join(lines).encode() + b"PING\r\n"


def exchange(link: socket.socket, request: bytes) -> tuple[float, bytes]:
    reply = bytearray()
    began = time.perf_counter()
    link.sendall(request)
    while not reply.endswith(b"+PONG\r\n"):
        reply += link.recv(1 << 18) or sys.exit("a server has closed its connection")
    return time.perf_counter() - began, bytes(reply)


def keys(name: str, count: int) -> list[str]:
    return [f"bench:{name}:{i}" for i in range(count)]


def pipelines() -> Iterator[Case]:
    many = keys("many", 1000)
    yield "1000 SETs, new keys", [], lambda n: [["SET", key, VALUE] for key in keys(f"new{n}", 1000)]
    yield "1000 SETs", [], lambda n: [["SET", key, VALUE] for key in many]
    yield "100 MGETs of 10", [], lambda n: [["MGET", *many[i::100]] for i in range(100)]
    yield "1000 HSETs", [], lambda n: [["HSET", key, n, VALUE] for key in keys("hashes", 1000)]


def on_keys(count: int) -> Iterator[Case]:
    some = keys(f"of{count}", count)
    mset = ["MSET", *(word for key in some for word in (key, VALUE))]
    script = "for _, key in ipairs(KEYS) do redis.call('set', key, ARGV[1]) end"
    yield f"MSET of {count}", [], lambda n: [mset]
    yield f"MGET of {count}", [], lambda n: [["MGET", *some]]
    yield f"MULTI of {count}", [], lambda n: [["MULTI"], *(["SET", key, n] for key in some), ["EXEC"]]
    yield f"EVAL of {count}", [], lambda n: [["EVAL", script, count, *some, n]]
    yield f"DEL, MSET of {count}", [], lambda n: [["DEL", *some], mset]


def on_collections(size: int) -> Iterator[Case]:
    bag, one, two, three = keys(f"size{size}", 4)
    fields = (word for i in range(size) for word in (f"item:{i}", i))
    yield f"HSET in {size}", [["HSET", bag, *fields]], lambda n: [["HSET", bag, "item:5", n]]
    yield f"HGET in {size}", [], lambda n: [["HGET", bag, "item:5"]]
    yield f"100 HGETs in {size}", [], lambda n: [["HGET", bag, f"item:{i}"] for i in range(100)]
    yield f"100 HINCRBYs in {size}", [], lambda n: [["HINCRBY", bag, f"item:{i % 10}", 1] for i in range(100)]
    yield f"HGETALL of {size}", [], lambda n: [["HGETALL", bag]]
    sets: list[Words] = [
        ["SADD", key, *(f"m{i * step}" for i in range(size))] for key, step in ((one, 1), (two, 2))
    ]
    yield f"SADD in {size}", sets, lambda n: [["SADD", one, f"new{n}"]]
    yield f"SISMEMBER in {size}", [], lambda n: [["SISMEMBER", one, "m5"]]
    yield f"SINTERCARD of {size}", [], lambda n: [["SINTERCARD", 2, one, two]]
    yield f"SUNIONSTORE of {size}", [], lambda n: [["SUNIONSTORE", three, one, two]]
    yield f"2 RENAMEs of {size}", [], lambda n: [["RENAME", one, three], ["RENAME", three, one]]


def main() -> None:
    links = [socket.create_connection(("127.0.0.1", int(port)), timeout=10) for port in sys.argv[1:]]
    cases = [*pipelines(), *on_keys(2), *on_keys(128)]
    cases += [case for size in (10, 1000, 100_000) for case in on_collections(size)]
    for name, setup, commands in cases:
        for link in links:
            exchange(link, encode(setup))
        rounds = []
        for number in range(ROUNDS):
            request = encode(commands(number))
            times, replies = zip(*(exchange(link, request) for link in links))
            if len({tuple(sorted(reply.split())) for reply in replies}) > 1:
                sys.exit(f"{name}: the answers differ: {[reply[:200] for reply in replies]}")
            rounds.append(times)
        print(f"{name:24}", *(f"{1000 * statistics.median(each):8.2f}" for each in zip(*rounds)), flush=True)


if __name__ == "__main__":
    main()
