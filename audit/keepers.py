"""Clusters with keepers, and all that can happen to a keeper while the cluster depends on it."""

import json
import random
from collections.abc import Callable
from time import sleep
from typing import Any

from cluster import LONG_LOG, WINDOW, Cluster, Node, until
from scenarios import (
    DISKS,
    NETWORK,
    calm,
    deal,
    minority,
    rack_outage,
    reports_loss,
    scenario,
    some,
)
from surroundings import small_disks

Mend = Callable[[], object]
GATES_OPEN_AFTER = 3


def keepers(c: Cluster) -> list[Node]:
    return c.machines[5:7]


def add(c: Cluster, keeper: Node) -> None:
    done = c.caulk("keeper", "add", keeper.name, "--peer-urls", keeper.peer_url, "--timeout", "60s", "--user", "root:x")
    c.stage(c.expect("P37", done.returncode == 0, f"caulk keeper add fails: {done.stdout[-300:]}"), "no keeper")


def found(c: Cluster, racks: str, keeper_racks: str, keeper_flags: str = "", **cluster: Any) -> list[Node]:
    nodes: list[Node] = c.found(size=len(racks), racks=racks, **cluster)
    small_disks(keepers(c), 200)
    for keeper, rack in zip(keepers(c), keeper_racks):
        keeper.identity = f"--name {keeper.name} --keeper --initial-cluster-state existing"
        keeper.rack, keeper.peers, keeper.flags = rack, [*nodes, keeper], keeper_flags
        c.start([keeper])
        add(c, keeper)
    counted(c)
    return nodes


def counted(c: Cluster) -> None:
    """Until every member is whole, and both keepers count."""
    calm(c)
    ready = until(lambda: all(keeper.get("/readyz/keeper")[0] == 200 for keeper in keepers(c)), 30)
    said = "" if ready else json.dumps([c.leader().status()["keepers"], [keeper.status().get("detail") for keeper in keepers(c)]])
    c.stage(c.expect("P6", ready, f"the keepers do not count after 30 s: {said}"), "no keepers")


def empty(keeper: Node) -> None:
    for path in keeper.files():
        path.unlink()


# Each of these strikes some keepers, and returns what ends that.

def kill(c: Cluster, hit: list[Node]) -> Mend:
    c.kill(hit)
    return lambda: c.start(hit)


def pause(c: Cluster, hit: list[Node]) -> Mend:
    c.pause(hit)
    return lambda: c.resume(hit)


def cut_off(c: Cluster, hit: list[Node]) -> Mend:
    c.cut(hit, c.nodes)
    return c.heal


def wipe(c: Cluster, hit: list[Node]) -> Mend:
    c.power_off(hit)
    for keeper in hit:
        empty(keeper)
    c.start(hit)
    return lambda: None


def fill(c: Cluster, hit: list[Node]) -> Mend:
    fillers = [keeper.fill() for keeper in hit]
    return lambda: [path.unlink() for path in fillers]


def roll_back(c: Cluster, hit: list[Node]) -> Mend:
    _, images = c.images(hit)
    sleep(random.uniform(0.5, 2 * WINDOW))
    c.kill(hit)
    for keeper in hit:
        keeper.put_back(images[keeper])
    c.start(hit)
    return lambda: None


def mislabel(c: Cluster, hit: list[Node]) -> Mend:
    def restart(racks: list[Any]) -> None:
        c.kill(hit)
        for keeper, rack in zip(hit, racks):
            keeper.rack = rack
        c.start(hit)
    right = [keeper.rack for keeper in hit]
    restart(["a", "a"])
    return lambda: restart(right)


# The rounds of a storm.

def on_keepers(fault: Callable[[Cluster, list[Node]], Mend]) -> Callable[[Cluster], None]:
    """A bare majority runs on the keepers when `fault` strikes one or both."""
    def play(c: Cluster) -> None:
        counted(c)
        c.kill(down := random.sample(c.nodes, minority(c)))
        c.due(f"with {down} killed")
        sleep(GATES_OPEN_AFTER + WINDOW)
        c.note(f"{fault.__name__} {(hit := random.sample(keepers(c), random.randint(1, 2)))}")
        mend = fault(c, hit)
        sleep(random.uniform(0, 2))
        c.due(f"with {down} killed, after {fault.__name__} of {hit}")
        mend()
        c.start(down)
        counted(c)
    play.__name__ = f"{fault.__name__} keepers"
    return play


def majority_forgets(c: Cluster) -> None:
    """A bare majority runs on the keepers, loses power, and forgets. Only the keepers have its last writes."""
    counted(c)
    c.kill(down := random.sample(c.nodes, minority(c)))
    c.due(f"with {down} killed")
    sleep(GATES_OPEN_AFTER + WINDOW)
    c.power_off(rest := c.others(down), forget=rest, seconds=random.uniform(0.1, 1.2), tear=True)
    c.start(c.nodes)
    c.due(f"after {rest} ran on keepers and lost power", "P5 P6")


def exchange(c: Cluster) -> None:
    """A keeper, dead or alive, is removed and added again, with a voter's crash in between."""
    counted(c)
    c.kill([keeper := random.choice(keepers(c))][:random.randint(0, 1)])
    done = c.caulk("keeper", "remove", keeper.name, "--timeout", "60s", "--user", "root:x")
    c.stage(c.expect("P37", done.returncode == 0, f"caulk keeper remove fails: {done.stdout[-300:]}"), "no removal")
    c.kill(down := [keeper, *some(c, 1)])
    if random.random() < 0.5:
        empty(keeper)
    c.start(down)
    add(c, keeper)


ROUNDS = [*map(on_keepers, (kill, pause, cut_off, wipe, fill, roll_back, mislabel)), majority_forgets, exchange]


@scenario(quick=["221"], **{"221": {"racks": "aabbc", "keeper_racks": "cc", "rounds": ROUNDS, "users": True},
                            "three": {"racks": "abc", "keeper_racks": "de", "rounds": ROUNDS, "tls": True},
                            "outages": {"racks": "aaabc", "keeper_racks": "bc", "rounds": NETWORK + DISKS}})
def storm_keepers(c: Cluster, rounds: list[Callable[[Cluster], None]], **cluster: Any) -> None:
    found(c, **cluster)
    deal(c, rounds, each=True)


@scenario()
def keepers_stand_in(c: Cluster) -> None:
    """Two voters fall silent, with the leader and without. Once the gates are open, no write waits for ageing."""
    found(c, "abcde", "fg")
    for with_leader in (False, True):
        counted(c)
        two = [leader := c.leader(), *random.sample(c.others([leader]), 2)][not with_leader:][:2]
        with c.window("P12", rest := c.others(two), serve=True):
            c.cut(two, rest + keepers(c))
            first = f"when two fall silent{', one of them the leader' * with_leader}, writes stop for"
            for what, decided in ((first, 6 if with_leader else 4), ("and a later write takes", 0)):
                write = c.do(c.client.write(("/a/probe/0",), node=rest[0].number))
                c.timed("P36", what, write.end - write.start if write.wrote else 30, worded=1, decided=decided)
                sleep(2 * WINDOW)
        c.heal()


@scenario(one_with_it={"count": 1, "before": 0}, both_before={"count": 2, "before": 20})
def rack_outage_keepers(c: Cluster, count: int, before: int) -> None:
    """The brief's outage needs no person although keepers are dead."""
    found(c, "aaabc", "bc")
    rack, dead = c.nodes[:3], keepers(c)[:count]
    if before:
        c.power_off(dead)
        sleep(before)
        rack_outage(c)
    else:
        c.power_off(rack + dead, forget=rack, tear=True)
        c.start(rack[:1])
        c.due(f"after {rack} and {dead} lost power, and {rack[0]} returned", "P5 P6")
        c.start(rack[1:])
    c.start(dead)


@scenario(forgets={"images": False}, gets_old_images={"images": True})
def loss_with_keepers(c: Cluster, images: bool) -> None:
    """Three run on the keepers, and all five machines forget. Or every voter gets an old image. Either must be reported."""
    nodes, c.vanishing, c.may_be_lost = found(c, "aabbc", "cd", flags=LONG_LOG), "P2", True
    if images:
        _, old = c.images(nodes)
        sleep(15)  # a keeper that is not needed hears of the commit only now and then
        c.power_off(nodes)
        for node in nodes:
            node.put_back(old[node])
    else:
        c.kill(nodes[:2])
        sleep(GATES_OPEN_AFTER + 2 * WINDOW)
        c.stage(c.power_off(five := nodes[2:] + keepers(c), forget=five), "the machine was too busy to forget less than 2 s")
        c.start(keepers(c))
    with c.window("P2 P10", nodes, serve=False):
        c.start(nodes)
        c.stage(c.expect("P2", reports_loss(c), f"writes are gone, and no loss is reported. {c.details()}"), "no loss")
    c.recover(all_survive=False)
    counted(c)
