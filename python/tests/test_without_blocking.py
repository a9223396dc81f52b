import asyncio
import contextlib
import random
import select
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
from test_client import frozen, status_of

from tessera import (
    Action,
    AsyncClient,
    Client,
    Expiring,
    Item,
    OutcomeUnknown,
    Pending,
    PolledClient,
    Status,
    Step,
    _operations,
)


def tally(item: Item | None) -> bytes:
    return (item.value if item else b"") + b"|"


@pytest.mark.parametrize("io_thread", [False, True])
def test_more_than_may_be_in_flight_keep_their_order(config: Path, io_thread: bool) -> None:
    with PolledClient(config, io_thread=io_thread, max_in_flight=16, open_in_background=True) as client:
        started = [client.increment(f"polled:{io_thread}") for _ in range(300)]
        ended: list[Pending[Any]] = client.poll()
        while len(ended) < 300:
            select.select([client], [], [], client.poll_due())
            ended += client.poll()
        assert set(ended) == set(started) and [each.result() for each in started] == list(range(1, 301))
        nothing, too_long = client.multi_get([]), client.put("k" * 2000, "v")
        assert client.poll(None) == [nothing, too_long] and nothing.result() == []
        assert status_of(too_long.result) == Status.INVALID
        assert client.poll(None) == [] and client.open_error() is None


@pytest.mark.parametrize("io_thread", [False, True])
def test_functions_run_without_blocking(config: Path, io_thread: bool) -> None:
    with PolledClient(config, io_thread=io_thread) as client:
        key = f"polled:tally:{io_thread}"
        counts = [client.update(key, tally) for _ in range(50)]
        fails = client.update(key, lambda _: str(1 // 0))
        meddles = client.update(key, lambda _: str(client.get(key)))
        end = client.time() + 1000
        client.update(key, lambda item: Expiring(tally(item), end))
        assert client.flush() == 0 and all(each.result() for each in counts) and len(client.poll()) == 53
        pytest.raises(ZeroDivisionError, fails.result)
        assert status_of(meddles.result) == Status.INVALID
        value, left = client.get(key), client.ttl(key)
        assert client.flush() == 0 and value.result() == b"|" * 51 and 900 < (left.result() or 0) <= 1001


def test_signals_lose_and_double_no_operation(config: Path) -> None:
    armed = False

    def on_alarm(*_: object) -> None:
        if armed:
            raise KeyboardInterrupt

    signal.signal(signal.SIGALRM, on_alarm)
    dice = random.Random(1)
    with PolledClient(config) as client:
        started: list[Pending[Any]] = []
        for _ in range(200):
            started += [client.increment("polled:signalled") for _ in range(10)]
            try:
                armed = True
                signal.setitimer(signal.ITIMER_REAL, dice.uniform(1e-5, 6e-4))
                client.flush()
                armed = False
            except KeyboardInterrupt:
                armed = False
            signal.setitimer(signal.ITIMER_REAL, 0)
        assert client.flush(60) == 0 and [each.result() for each in started] == list(range(1, 2001))


def test_the_interpreter_may_exit_while_functions_run(config: Path) -> None:
    program = f"""if True:
        import tessera
        client = tessera.PolledClient({str(config)!r}, io_thread=True)
        for n in range(2000):
            client.update(f"polled:exit:{{n}}", lambda _: "v")
    """
    assert subprocess.run([sys.executable, "-c", program], capture_output=True, check=True).stderr == b""


def test_asyncio_shares_messages_and_has_every_operation(config: Path) -> None:
    async def main() -> None:
        async with AsyncClient(config) as client:
            pairs = {f"async:{i}": b"%d" % i for i in range(500)}
            await client.multi_put(pairs)
            before: Any = client.stats()["messages"]
            assert await asyncio.gather(*map(client.get, pairs)) == list(pairs.values())
            assert client.stats()["messages"] < before + 250
            assert {
                entry.key.decode(): entry.value async for entry in client.scan("async:", values=True)
            } == pairs
            assert all(await asyncio.gather(*(client.update("async-tally", tally) for _ in range(100))))
            assert not await client.update("async-tally", lambda _: Action.KEEP)
            assert await client.get("async-tally") == b"|" * 100

    asyncio.run(main())
    operations = {name for name in dir(Client) if not name.startswith("_")}
    assert operations <= set(dir(AsyncClient)) and operations - set(dir(PolledClient)) == {
        "scan",
        "delete_prefix",
    }


def test_asyncio_goes_on_while_the_servers_are_silent(own_cluster: Path) -> None:
    async def main() -> None:
        with frozen(own_cluster):
            client, closed = (AsyncClient(own_cluster / "cluster.toml", timeout=60) for _ in range(2))
            kept, cancelled = (asyncio.create_task(client.increment("n")) for _ in range(2))
            abandoned = asyncio.create_task(closed.put("other", "v"))
            assert await client.flush(0.05) == 2 and client.open_error()
            cancelled.cancel()
            closed.close()
            with pytest.raises(OutcomeUnknown):
                await abandoned
        assert await client.flush() == 0 and await kept == 1 and await client.get("n") == b"2"
        client.close()

    asyncio.run(main())


@pytest.mark.parametrize("reads_first", [False, True])
def test_the_next_call_completes_a_cancelled_addition(own_cluster: Path, reads_first: bool) -> None:
    async def play() -> None:
        async with AsyncClient(own_cluster / "cluster.toml") as client:
            await client.put("the client", "is open")
            with frozen(own_cluster):
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(client.add_to_counter("kills", 5, timeout=1), 0.01)
                await client.flush()
            assert not reads_first or await client.get_counter("kills") == 5
            await client.add_to_counter("kills", 1)
            assert await client.get_counter("kills") == 6

    asyncio.run(play())


def test_a_delete_by_prefix_follows_cancelled_saves(config: Path) -> None:
    async def play() -> None:
        async with AsyncClient(config) as client:
            for match in range(10):
                keys = [f"ended:{match}:{part}" for part in ("score", "map")]
                await client.multi_put(dict.fromkeys(keys, "old"))
                steps = [Step.put(key, "saved") for key in keys]
                saves = [asyncio.create_task(client.commit(steps)) for _ in range(8)]
                await asyncio.sleep(0)
                for save in saves:
                    save.cancel()
                assert await client.delete_prefix(f"ended:{match}:") == 2
                await client.flush()
                assert await client.multi_get(keys) == [None, None]

    asyncio.run(play())


def test_only_a_transaction_that_may_write_counts_as_a_write() -> None:
    assert not _operations.snapshot(["a", "b"]).writes()
    assert _operations.commit([Step.get("a")], request_id="spent").writes()
    assert _operations.commit([Step.get("a"), Step.put("b", "")]).writes()
    assert _operations.transact(["a"], lambda items: None).writes()
