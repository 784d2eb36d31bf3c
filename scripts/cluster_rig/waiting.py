"""Waiting for a condition or for a moment."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def until(test: Callable[[], T], seconds: float, pause: float = 0.02) -> T:
    """Returns the test's first true result, or its last one once the time is up."""
    deadline = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < deadline:
        time.sleep(pause)
    return found


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))
