import asyncio
from pathlib import Path

import pytest

from tessera import Action, AsyncClient, Client, Error, Item, PolledClient, Status, Step, _in_line


def move_coin(purses: list[Item | None]) -> list[bytes] | None:
    one, other = (int(purse.value) if purse else 0 for purse in purses)
    return [b"%d" % (one - 1), b"%d" % (other + 1)] if one > 0 else None


def test_a_batch_is_all_or_nothing(client: Client) -> None:
    version = client.put("t:a", "1").version
    steps = [
        Step.get("t:a", if_version=version),
        Step.put("t:b", "2", if_absent=True),
        Step.increment("t:n", 5),
    ]
    done = client.commit(steps)
    assert done and done.steps[2].counter == 5
    refused = client.commit(steps)
    assert not refused and [step.status for step in refused.steps] == [Status.OK, Status.CONFLICT, Status.OK]
    a, b, n, none = client.snapshot(["t:a", "t:b", "t:n", "t:none"])
    assert a and a.version == version and b and b.value == b"2" and n and n.value == b"5" and none is None
    with pytest.raises(Error):
        client.commit([Step.delete("t:a"), Step.get("t:a")])


def test_a_function_runs_once_for_a_request_id(client: Client) -> None:
    client.put("t:ann", "1", ttl=1000)
    assert not client.transact(["t:ann", "t:bo"], move_coin, request_id="trade").repeated
    assert client.transact(["t:ann", "t:bo"], move_coin, request_id="trade").repeated
    assert client.transact(["t:bo", "t:ann"], move_coin, request_id="trade").repeated
    assert client.transact(["t:bo", "t:ann"], lambda _: None, request_id="trade").repeated
    assert not client.transact(["t:ann", "t:bo"], move_coin)
    assert client.multi_get(["t:ann", "t:bo"]) == [b"0", b"1"] and (client.ttl("t:ann") or 0) <= 1001
    assert client.transact(["t:ann", "t:bo"], lambda _: [Action.REMOVE, Action.KEEP])
    assert client.multi_get(["t:ann", "t:bo"]) == [None, b"1"]
    assert not client.transact(["t:bo", "t:ann"], lambda _: Action.DECLINE, request_id="declined")
    assert not client.transact(["t:bo", "t:ann"], move_coin, request_id="declined")
    assert not client.transact(["t:bo", "t:ann"], lambda _: ["0", Action.DECLINE])
    pytest.raises(ValueError, client.transact, ["t:bo", "t:ann"], lambda _: "no")
    for unordered in ({"t:bo": "0", "t:ann": "2"}, {"0", "2"}):
        pytest.raises(ValueError, client.transact, ["t:bo", "t:ann"], lambda _: unordered)
    assert client.multi_get(["t:ann", "t:bo"]) == [None, b"1"]


def test_a_function_that_asks_to_write_spends_its_id(client: Client) -> None:
    assert client.transact(["t:energy"], lambda _: [Action.KEEP], request_id="refill")
    assert client.transact(["t:energy"], lambda _: ["100"], request_id="refill").repeated


def test_rivals_conserve_coins_by_poll_and_by_asyncio(client: Client, config: Path) -> None:
    client.multi_put({"t:x": "40", "t:y": "0"})
    with PolledClient(config) as polled:
        started = [polled.transact(["t:x", "t:y"], move_coin) for _ in range(20)]
        assert polled.flush(60) == 0 and len(polled.poll()) == 20 and all(each.result() for each in started)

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
    for holder in (second, first):
        saved = client.commit([Step.renew_lease("t:lease", holder.token, 60), Step.put("t:match", "state")])
        assert saved.applied == (holder is second)
    assert client.renew_lease("t:lease", first.token, 60) is None and not client.release_lease(
        "t:lease", first.token
    )


def test_a_flush_tidies_up_behind_a_transaction(client: Client) -> None:
    assert client.commit([Step.put("t:first", "1"), Step.put("t:second", "1")])
    sent = client.stats()["bytes_sent"]
    client.flush()
    assert client.stats()["bytes_sent"] != sent


def test_a_counter_sums_what_every_client_adds(client: Client, config: Path) -> None:
    with Client(config) as other:
        other.add_to_counter("t:kills", 5)
    client.add_to_counter("t:kills", -7)
    assert client.get_counter("t:kills") == -2
    client.delete_counter("t:kills")
    assert client.get_counter("t:kills") == 0


def test_a_function_that_keeps_losing_waits_in_line(client: Client) -> None:
    in_line = []

    def lose_three_times(purses: list[Item | None]) -> list[bytes] | None:
        in_line.append(bool(_in_line._running))
        if len(in_line) <= 3:
            client.increment("t:busy")
        return move_coin(purses)

    client.put("t:busy", "1")
    assert client.transact(["t:busy", "t:idle"], lose_three_times) and in_line == [False, False, False, True]
    assert client.multi_get(["t:busy", "t:idle"]) == [b"3", b"1"]
