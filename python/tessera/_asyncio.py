"""The client for asyncio."""

import asyncio
import contextlib
import functools
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, Unpack

from . import _operations
from ._operations import Operation
from ._options import ClientOptions, Config, open_session, stats_of
from ._requests import Data
from ._results import Entry, Error, Status
from ._session import Call, Session

T = TypeVar("T")
P = ParamSpec("P")


def _awaitable(
    operation: Callable[Concatenate[Session, P], Operation[T]],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    @functools.wraps(operation)
    async def method(self: "AsyncClient", /, *arguments: P.args, **keywords: P.kwargs) -> T:
        steps = operation(self._session, *arguments, **keywords)
        call = next(steps)
        self._running += 1
        self._idle.clear()
        try:
            while True:
                await self._run(call)
                call = _operations.advance(steps, call)
        except StopIteration as end:
            result: T = end.value
            return result
        finally:
            self._running -= 1
            if not self._running:
                self._idle.set()

    return method


class AsyncClient:
    """Has the operations of Client, as coroutines. It belongs to the event loop in which it was made.

    Requests that start in one turn of the loop share their messages. A write whose task is cancelled may
    still be applied.
    """

    def __init__(self, config: Config = None, **options: Unpack[ClientOptions]) -> None:
        """Connects in the background. Requests wait for that until their deadlines."""
        options["open_in_background"] = True
        self._loop = asyncio.get_running_loop()
        self._session = open_session(config, **options)
        self._next_poll: asyncio.Handle | None = None
        self._polls_soon = False
        self._running = 0
        self._idle = asyncio.Event()
        self._idle.set()
        self._fd: int | None = self._session.fd()
        self._loop.add_reader(self._fd, self._poll)
        self._poll_after(0)

    def close(self) -> None:
        if self._fd is not None:
            self._loop.remove_reader(self._fd)
        self._fd = None
        self._poll_after(None)
        self._session.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()

    get = _awaitable(_operations.get)
    get_item = _awaitable(_operations.get_item)
    get_if_changed = _awaitable(_operations.get_if_changed)
    multi_get = _awaitable(_operations.multi_get)
    put = _awaitable(_operations.put)
    multi_put = _awaitable(_operations.multi_put)
    create = _awaitable(_operations.create)
    delete = _awaitable(_operations.delete)
    increment = _awaitable(_operations.increment)
    expire = _awaitable(_operations.expire)
    persist = _awaitable(_operations.persist)
    ttl = _awaitable(_operations.ttl)
    mark = _awaitable(_operations.mark)
    update = _awaitable(_operations.update)
    commit = _awaitable(_operations.commit)
    snapshot = _awaitable(_operations.snapshot)
    transact = _awaitable(_operations.transact)
    scan_page = _awaitable(_operations.scan_page)
    erase_group = _awaitable(_operations.erase_group)
    delete_prefix = _awaitable(_operations.delete_prefix)
    acquire_lease = _awaitable(_operations.acquire_lease)
    renew_lease = _awaitable(_operations.renew_lease)
    release_lease = _awaitable(_operations.release_lease)

    async def scan(
        self, prefix: Data = b"", *, values: bool = False, group: Data | None = None
    ) -> AsyncIterator[Entry]:
        cursor = None
        while cursor != 0:
            entries, cursor = await self.scan_page(prefix, cursor or 0, values=values, group=group)
            for entry in entries:
                yield entry

    async def flush(self, timeout: float) -> int:
        """Waits at most `timeout` for the running operations to end, and returns how many have not."""
        await asyncio.sleep(0)  # Tasks that have only been created begin now.
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._idle.wait(), timeout)
        return self._running

    def open_error(self) -> Error | None:
        return self._session.open_error()

    def open_status(self) -> Status:
        return self._session.open_status()

    def time(self) -> float:
        return self._session.time()

    def stats(self) -> dict[str, int | list[int]]:
        return stats_of(self._session)

    async def _run(self, call: Call) -> None:
        ended = asyncio.Event()
        call.on_end = ended.set
        self._session.start(call)
        if not self._polls_soon:
            self._poll_after(0)
        await ended.wait()

    def _poll(self) -> None:
        more = self._session.pump(0)
        self._poll_after(0 if more else self._session.poll_due())

    def _poll_after(self, delay: float | None) -> None:
        if self._next_poll is not None:
            self._next_poll.cancel()
        self._polls_soon = delay == 0
        if delay is None:
            self._next_poll = None
        else:
            self._next_poll = (
                self._loop.call_later(delay, self._poll) if delay else self._loop.call_soon(self._poll)
            )
