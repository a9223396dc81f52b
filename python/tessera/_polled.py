"""The client for a loop that must not block."""

import functools
import math
import time
from collections.abc import Callable
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, Unpack

from . import _notices, _operations
from ._connection import Connection, Inspectable
from ._operations import Call
from ._options import ClientOptions, Config, options_of
from ._pump import Pending, Pump
from ._results import Error, for_writer

T = TypeVar("T")
P = ParamSpec("P")


def _started(operation: Callable[P, Call[T]]) -> Callable[Concatenate["PolledClient", P], Pending[T]]:
    @functools.wraps(operation)
    def method(self: "PolledClient", /, *arguments: P.args, **keywords: P.kwargs) -> Pending[T]:
        call = operation(*arguments, **keywords)
        try:
            return self._pump.start(Pending(call))
        except Error as error:
            raise for_writer(error) if call.writes() else error

    return method


class PolledClient(Inspectable):
    """Has the operations of Client. Each returns a Pending at once, which poll returns when it has ended."""

    def __init__(self, config: Config = None, **options: Unpack[ClientOptions]) -> None:
        self._pump = Pump(options_of(config, options))

    def close(self) -> None:
        """What has not ended becomes unknown, so flush first."""
        self._pump.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    get = _started(_operations.get)
    get_item = _started(_operations.get_item)
    get_if_changed = _started(_operations.get_if_changed)
    multi_get = _started(_operations.multi_get)
    put = _started(_operations.put)
    multi_put = _started(_operations.multi_put)
    create = _started(_operations.create)
    delete = _started(_operations.delete)
    increment = _started(_operations.increment)
    sync = _started(_operations.sync)
    expire = _started(_operations.expire)
    persist = _started(_operations.persist)
    ttl = _started(_operations.ttl)
    mark = _started(_operations.mark)
    scan_page = _started(_operations.scan_page)
    delete_prefix_page = _started(_operations.delete_prefix_page)
    commit = _started(_operations.commit)
    snapshot = _started(_operations.snapshot)
    transact = _started(_operations.transact)
    acquire_lease = _started(_operations.acquire_lease)
    renew_lease = _started(_operations.renew_lease)
    release_lease = _started(_operations.release_lease)
    add_to_counter = _started(_operations.add_to_counter)
    command = _started(_operations.command)
    get_counter = _started(_operations.get_counter)
    delete_counter = _started(_operations.delete_counter)
    watch = _started(_notices.watch)
    publish = _started(_notices.publish)
    subscribe = _started(_notices.subscribe)
    listen = _started(_notices.listen)
    unsubscribe = _started(_notices.unsubscribe)
    subscribers = _started(_notices.subscribers)
    channels = _started(_notices.channels)
    update = _started(_operations.update)

    def poll(self, wait: float | None = 0) -> list[Pending[Any]]:
        """Sends, receives, and returns the operations that have ended.

        It waits up to `wait` for the first, and with None for as long as any is in flight.
        """
        self._poll_until(lambda: bool(self._pump.ended) or (wait is None and not self._pump.unfinished), wait)
        return self._pump.take_ended()

    def flush(self, timeout: float | None = None) -> int:
        """Waits for every operation to end, and returns how many have not. The next poll returns the rest."""
        began = time.monotonic()
        self._poll_until(lambda: not any(self._pump.awaited()), timeout)
        self._pump.tidy_up(None if timeout is None else began + timeout - time.monotonic())
        return len(list(self._pump.awaited()))

    def fileno(self) -> int:
        """For an event loop: poll when this is readable, after starting, and when poll_due has passed."""
        return self._use(Connection.fd)

    def poll_due(self) -> float | None:
        return self._pump.poll_due()

    def _use(self, action: Callable[[Connection], T]) -> T:
        return self._pump.use(action)

    def _poll_until(self, done: Callable[[], bool], timeout: float | None) -> None:
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        self._pump.poll(0)
        while not done() and (left := deadline - time.monotonic()) > 0:
            self._pump.poll(left)
