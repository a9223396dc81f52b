import asyncio
from pathlib import Path

import pytest

from tessera import AsyncClient, Client, Error, Repeat, Status, Step


def test_replies_have_pythons_types(client: Client) -> None:
    assert client.command("zadd", "coll:board", 10, "ann", 0.1, b"\0bo") == 2
    assert client.command("zrange", "coll:board", 0, -1, "withscores") == [[b"\0bo", 0.1], [b"ann", 10.0]]
    assert client.command("zscore", "coll:board", "cy") is None
    client.command("hset", "coll:room", "seats", 4)
    assert client.command("hgetall", "coll:room") == {b"seats": b"4"}
    client.command("sadd", "coll:friends", "ann", "bo")
    assert client.command("smembers", "coll:friends") == {b"ann", b"bo"}
    assert client.command("lrange", "coll:none", 0, -1) == []


def test_refusals_raise(client: Client) -> None:
    client.command("rpush", "coll:list", "a")
    for refused in (lambda: client.command("hlen", "coll:list"), lambda: client.get("coll:list")):
        assert pytest.raises(Error, refused).value.status == Status.INVALID
    failure = pytest.raises(Error, client.command, "rpush", "coll:list", "b", if_absent=True)
    assert failure.value.status == Status.CONFLICT
    pytest.raises(TypeError, client.command, "rpush", "coll:list", None)
    assert client.command("llen", "coll:list") == 1


def test_a_request_id_applies_once(client: Client) -> None:
    assert client.command("rpush", "coll:jobs", "a", request_id="job", ttl=1000) == 1
    assert client.command("rpush", "coll:jobs", "a", request_id="job", ttl=1000) is Repeat.REPEATED


def test_commands_are_steps(client: Client) -> None:
    done = client.commit([Step.increment("coll:gold", -5), Step.command("hincrby", "coll:bag", "gems", 2)])
    assert done and done.steps[1].reply == 2


def test_the_asyncio_client_has_them(config: Path) -> None:
    async def play() -> list[int]:
        async with AsyncClient(config) as client:
            return list(await asyncio.gather(*(client.command("rpush", "coll:moves", n) for n in range(20))))

    assert asyncio.run(play()) == list(range(1, 21))
