"""Other loads than the usual one: large and compressed values, more calls than can be answered in time, and watches that see nothing."""

import asyncio
import random
import signal
from collections.abc import Callable
from time import sleep
from typing import Any

from clients import HOSTS
from cluster import LAB, LONG_LOG, Cluster, Node, until
from drills import hindered_repair, wrecked_rack
from scenarios import (
    DISKS,
    NETWORK,
    calm,
    deal,
    one_copy_left,
    scenario,
    some,
    torn_or_corrupt,
)
from wire import Failed, Json

FORMS = ("none", "blocks", "lz4")


def other_form(c: Cluster) -> None:
    """The leader and perhaps another restart with another --compression, so that one log has every form."""
    c.kill(few := list({c.leader(), *some(c, 1)}), random.choice([signal.SIGKILL, signal.SIGTERM]))
    for node in few:
        node.flags = f"--compression {random.choice(FORMS)}"
    c.start(few)


@scenario(blocks={"forms": ["blocks"], "rounds": [*DISKS, wrecked_rack]}, lz4={"forms": ["lz4"], "rounds": [*DISKS, wrecked_rack]},
          mixed={"forms": FORMS, "rounds": [*NETWORK, *DISKS, hindered_repair, *[other_form] * 5]})
def storm_large(c: Cluster, forms: list[str], rounds: list[Callable[[Cluster], None]]) -> None:
    for node in c.machines:
        node.flags = f"--compression {random.choice(forms)}"
    c.found()
    c.vanishing, c.board.large, c.board.flood = "P1 P110", 0.1, 1000
    deal(c, rounds, each=False)
    c.expect("P110", c.leader().status()["cluster_version"] >= 4, "the cluster is below the version that has milestones")


@scenario(one_copy_left={"play": one_copy_left}, torn_or_corrupt={"play": torn_or_corrupt})
def large(c: Cluster, play: Callable[[Cluster], None]) -> None:
    """The same scenario, aimed at records that span several blocks."""
    c.client.name, c.vanishing = "Ld", "P1 P110"
    play(c)


@scenario()
def overload(c: Cluster) -> None:
    """The disks are slow. A crowd calls n1 with deadlines not much longer than a write takes, and the leader fails meanwhile."""
    c.stage(LAB, "CAULK_LAB_BIN is not set")
    nodes = c.found(lab=True, flags=LONG_LOG)
    c.board.flood, c.board.crowd = 300, 600
    for delay_ms in (60, 100, 150):
        for node in nodes:
            node.steer(delay_ms=delay_ms)
        sleep(10)
        c.note(f"{c.board.shed} calls have been refused")
        c.kill(leader := [c.leader()])
        sleep(2)
        for node in nodes:
            node.steer()
        c.start(leader)
        c.due("after the leader of a crowded cluster was killed")
        c.whole()
    c.board.crowd = 0
    c.stage(c.board.shed > 100, f"only {c.board.shed} calls were refused")
    c.measured.append(f"{c.board.shed:,} calls were refused with `too many requests`")


async def position_after(c: Cluster, node: Node, ask: dict[str, Any], until_end: bool) -> tuple[int, dict[str, Any]]:
    """Follows a watch to its end, or to its first event. Returns the revision of its last message, and that message."""
    last: dict[str, Any] = {}
    stream = Json().stream(HOSTS[node.number], "watch", {"create_request": ask}, "")
    try:
        async for last in stream:
            if last.get("canceled") or last.get("events") and not until_end:
                break
    except Failed:
        pass
    finally:
        await stream.aclose()
    return last.get("header", {}).get("revision", 0), last


@scenario()
def quiet_watches(c: Cluster) -> None:
    """Watches see no event while the log is trimmed past their start. Their member then stops cleanly, and they resume on another."""
    async def both(node: Node, key: str) -> list[tuple[int, dict[str, Any]]]:
        def stop() -> None:
            first = node.status()["last_index"]
            c.stage(until(lambda: all(n.status().get("first_index", 0) > first for n in c.nodes), 90), "the log was not trimmed")
            c.kill([node], signal.SIGTERM)
        watches = [asyncio.create_task(position_after(c, node, {"key": key, "progress_notify": asks}, True)) for asks in (False, True)]
        await asyncio.sleep(1)
        await asyncio.to_thread(stop)
        return await asyncio.gather(*watches)

    for node in c.machines:
        node.flags = "--watch-progress-notify-interval 5s"  # the default
    c.found()
    for leads in (False, True):
        calm(c)
        node, key = c.leader() if leads else c.others([c.leader()])[0], f"/a/once/{c.client.fresh()}"
        positions = c.do(both(node, key))
        other = c.others([node])[0]
        write = c.do(c.client.write((key,), node=other.number))
        for revision, _ in positions:
            resumed = position_after(c, other, {"key": key, "start_revision": revision + 1}, False)
            _, message = c.do(asyncio.wait_for(resumed, 20))
            got = [event["kv"]["mod_revision"] for event in message.get("events", ())]
            c.expect("P112", got == [write.rev], f"a quiet watch that resumes after {revision} gets {message}")
        c.start([node])
