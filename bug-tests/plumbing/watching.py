"""Watchers: a stream of the JSON gateway, and etcd's own Go library."""

import contextlib
import json
import threading
from collections.abc import Callable
from http.client import HTTPException
from typing import Any

from .cluster import Cluster, b64, endpoints
from .etcd import PROGRAM
from .machine import SCRATCH, launch, until
from .power import need

SHORT_LOG = "--retain-bytes=4MiB --segment-bytes=1MiB"


def watch(cluster: Cluster, n: int, key: str, agent: str | None = None, **request: Any) -> list[dict[str, Any]]:
    """The messages so far, of which the first is the confirmation. The list grows until the stream ends."""
    stream = cluster.send(n, "/v3/watch", {"create_request": {"key": b64(key), **request}}, timeout=150, agent=agent)
    messages: list[dict[str, Any]] = []

    def follow() -> None:
        with contextlib.suppress(OSError, HTTPException):
            for line in stream:
                if result := json.loads(line).get("result"):
                    messages.append(result)

    threading.Thread(target=follow, daemon=True).start()
    need(until(lambda: messages), "a confirmed watch")
    return messages


def watch_with_etcdctl(cluster: Cluster, n: int, key: str, *flags: str) -> Callable[[], str]:
    """Returns a way to read all that it has printed."""
    printed = SCRATCH / "watched"
    with printed.open("w") as file:
        launch(PROGRAM.with_name("etcdctl"), endpoints(n), "watch", key, *flags, stdout=file, stderr=file)
    need(until(lambda: cluster.status(n).get("watches")), "a watch")
    return printed.read_text
