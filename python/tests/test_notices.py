import asyncio
from pathlib import Path

from test_client import status_of

from tessera import AsyncClient, Client, Message, PolledClient, Status


def test_a_watch_gives_each_state_and_nothing_at_its_timeout(client: Client) -> None:
    absent = client.watch("watched")
    assert absent and absent.item is None
    assert client.watch("watched", absent.version, timeout=0.9) is None
    client.put("watched", "1")
    present = client.watch("watched", absent.version)
    assert present and present.item and present.item.value == b"1"
    client.expire("watched", 0.1)
    while present and present.item:
        present = client.watch("watched", present.version, every=0.001)
    assert present == absent


def test_a_flush_leaves_a_watch_waiting(client: Client, config: Path) -> None:
    with PolledClient(config) as game:
        watch = game.watch("watched:polled", client.put("watched:polled", "1").version, timeout=60)
        assert game.flush() == 0 and not watch.done()
        client.delete("watched:polled")
        assert game.poll(None) == [watch] and (change := watch.result()) and change.item is None


def test_messages_arrive_and_subscribers_are_counted(client: Client) -> None:
    plain, pattern = client.subscribe("py:news"), client.subscribe("py:n*", pattern=True)
    client.publish("py:news", b"\0first")
    client.publish("py:news", "elsewhere", sharded=True)
    for subscription in (plain, pattern):
        messages, rest = client.listen(subscription)
        assert messages == [Message(b"py:news", b"\0first")] and client.listen(rest, wait=False)[0] == []
    assert client.subscribers("py:news") == 1 and client.channels("py:*") == [b"py:news"]
    assert client.unsubscribe(plain) and not client.unsubscribe(plain) and client.channels("py:*") == []
    assert status_of(lambda: client.listen(plain._replace(position=b""))) == Status.INVALID


def test_a_cancelled_listen_loses_no_message(config: Path) -> None:
    async def main() -> list[Message]:
        async with AsyncClient(config) as client:
            subscription = await client.subscribe("py:async")
            cancelled = asyncio.create_task(client.listen(subscription, timeout=60))
            assert await client.flush() == 0
            cancelled.cancel()
            await client.publish("py:async", "kept")
            return (await client.listen(subscription))[0]

    assert asyncio.run(main()) == [Message(b"py:async", b"kept")]
