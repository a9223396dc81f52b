import asyncio
from pathlib import Path

import pytest

from tessera import Action, AsyncClient, Client, Error, Item, Status, Step, Type


def move_coin(purses: list[Item | None]) -> list[bytes] | None:
    one, other = (int(purse.value) if purse else 0 for purse in purses)
    return [b"%d" % (one - 1), b"%d" % (other + 1)] if one > 0 else None


def test_a_batch_is_all_or_nothing(client: Client) -> None:
    version = client.put("t:a", "1").version
    steps = [
        Step.check("t:a", if_version=version),
        Step.put("t:b", "2", if_absent=True, type=Type.SET),
        Step.increment("t:n", 5),
    ]
    done = client.commit(steps)
    assert done and done.steps[2].counter == 5
    refused = client.commit(steps)
    assert not refused and [step.status for step in refused.steps] == [Status.OK, Status.CONFLICT, Status.OK]
    a, b, n, none = client.snapshot(["t:a", "t:b", "t:n", "t:none"])
    assert a and a.version == version and b and b.type == Type.SET and n and n.value == b"5" and none is None
    with pytest.raises(Error):
        client.commit([Step.delete("t:a"), Step.get("t:a")])


def test_a_function_runs_once_for_a_request_id(client: Client) -> None:
    client.put("t:ann", "1", ttl=1000)
    assert not client.transact(["t:ann", "t:bo"], move_coin, request_id="trade").repeated
    assert client.transact(["t:ann", "t:bo"], move_coin, request_id="trade").repeated
    assert not client.transact(["t:ann", "t:bo"], move_coin)
    assert client.multi_get(["t:ann", "t:bo"]) == [b"0", b"1"] and (client.ttl("t:ann") or 0) <= 1001
    assert client.transact(["t:ann", "t:bo"], lambda _: [Action.REMOVE, Action.KEEP])
    assert client.multi_get(["t:ann", "t:bo"]) == [None, b"1"]


def test_rivals_conserve_coins_by_poll_and_by_asyncio(client: Client, config: Path) -> None:
    client.multi_put({"t:x": "40", "t:y": "0"})
    submitted = [client.submit.transact(["t:x", "t:y"], move_coin) for _ in range(20)]
    assert client.flush(60) == 0 and len(client.poll()) == 20 and all(each.result() for each in submitted)

    async def main() -> None:
        async with AsyncClient(config) as other:
            done = await asyncio.gather(*(other.transact(["t:x", "t:y"], move_coin) for _ in range(25)))
            assert sum(map(bool, done)) == 20

    asyncio.run(main())
    assert client.multi_get(["t:x", "t:y"]) == [b"0", b"40"]


def test_a_lease_has_one_holder_and_a_token_that_rises(client: Client) -> None:
    first = client.acquire_lease("t:lease", "ann", 60)
    assert first and client.acquire_lease("t:lease", "bo", 60) is None
    assert client.renew_lease("t:lease", first.token, 60) and client.release_lease("t:lease", first.token)
    second = client.acquire_lease("t:lease", "bo", 60)
    assert second and second.token > first.token
    assert client.renew_lease("t:lease", first.token, 60) is None and not client.release_lease(
        "t:lease", first.token
    )


def test_a_group_and_a_prefix_are_listed_and_erased(client: Client) -> None:
    client.put("g:name", "ann", group="ann")
    assert client.increment("g:gold", 5, group="ann") == 5
    client.multi_put({"g:other": "1", "g:more": "2"})
    assert {entry.key: entry.value for entry in client.scan(group="ann", values=True)} == {
        b"g:name": b"ann",
        b"g:gold": b"5",
    }
    assert client.erase_group("ann") == 2 and client.delete_prefix("g:") == 2 and not list(client.scan("g:"))
