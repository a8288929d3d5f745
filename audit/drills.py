"""Drills that a hostile reviewer might run: the brief's outage with worse damage, faults that never end, and the runbook to the letter."""

import contextlib
import itertools
import os
import random
import re
import shutil
import signal
import subprocess
import threading
from time import monotonic as now, sleep

from cluster import BLOCK, CAULK, LAB, WINDOW, patch, shell, until
from scenarios import SCENARIOS, awaits_disks, calm, harm, scenario, some, storm


# Damage to whole files. It spares one copy of the metadata: with none, a node may rightly wait (limits.md).

def wreck(c, node):
    spared = f"meta-{random.randrange(4)}"
    def files(kind, of=node):
        return [path for path in of.files(kind) if path.name != spared]
    kind, how = random.choice(["log-", "log-", "meta-", "checkpoint-"]), random.choice(WRECKS)
    with contextlib.suppress(FileNotFoundError, IndexError, ValueError):  # there are too few files of that kind
        how(files(kind), files(kind, random.choice(c.others([node]))))
        return f"{how.__name__} {node}/{kind}"


def remove_all(own, _):
    for path in own:
        path.unlink()


def remove_newest(own, _):
    remove_all(own[-random.randint(1, 3):], _)


def empty_newest(own, _):
    for path in own[-random.randint(1, 3):]:
        os.truncate(path, random.choice([0, 1, BLOCK - 1, path.stat().st_size // 2]))


def swap_names(own, _):
    one, other = random.sample(own, 2)
    aside = one.rename(one.with_name("aside"))
    other.rename(one)
    aside.rename(other)


def take_a_peers(own, peers):
    random.choice(own).write_bytes(random.choice(peers).read_bytes())


def add_garbage(own, _):
    with open(random.choice(own[-3:]), "ab") as file:
        file.write(os.urandom(random.choice([1, 100, BLOCK, 100_000])))


def overwrite(own, _):
    path = random.choice(own[-4:])
    patch(path, 0, random.choice([bytes, os.urandom, lambda size: b"\xff" * size])(path.stat().st_size))


def shift(own, _):
    """Every block lands one place too late."""
    path = random.choice(own[-4:])
    patch(path, BLOCK, path.read_bytes()[:-BLOCK])


def pepper(own, _):
    for path in own:
        data = bytearray(path.read_bytes())
        for _ in range(20):
            data[random.randrange(len(data))] ^= 1 << random.randrange(8)
        patch(path, 0, data)


WRECKS = [remove_all, remove_newest, empty_newest, swap_names, take_a_peers, add_garbage, overwrite, shift, pepper]


def three_of(c):
    three = random.sample(c.nodes, 3)
    if random.random() < 0.5 and (leader := c.leader()) not in three:
        three[random.randrange(3)] = leader
    return three


def wrecked_rack(c):
    """Three lose power, and their files are wrecked. One, two or all three return at first."""
    calm(c)
    c.power_off(rack := three_of(c), forget=rack, seconds=random.uniform(0.1, 1.4), tear=True)
    c.note(", ".join(str(wreck(c, node)) for node in rack for _ in range(1 if node is rack[0] else 3)))
    c.start(rack[:(back := random.randint(1, 3))])
    c.due(f"after {rack} were wrecked and {rack[:back]} returned", "P5 P6")
    c.start(rack[back:])


def wrecked_without_power_loss(c):
    """As a tester does who knows nothing of the run directory: three are killed, put back by some seconds, and wrecked."""
    calm(c)
    images = c.images(rack := three_of(c))[1]
    sleep(random.uniform(0.1, 3))
    c.kill(rack)
    for node in rack:
        node.put_back(images[node], random.choice([0, 0.5]))
    c.note(", ".join(str(wreck(c, node)) for node in rack))
    c.start(rack[:(back := random.randint(1, 3))])
    c.due(f"after {rack} were killed, put back and wrecked, and {rack[:back]} returned", "P5 P6")
    c.start(rack[back:])


def wrecked_while_running(c):
    calm(c)
    c.note(", ".join(str(wreck(c, node)) for node in some(c, 2)))
    sleep(7)  # the scrubber's interval


def hindered_repair(c):
    """While three are being repaired, anyone is killed, frozen, cut off or loses power. The survivors' disks stay honest."""
    calm(c)
    c.power_off(rack := three_of(c), forget=rack, seconds=random.uniform(0.1, 1.4), tear=True)
    harm(c, rack)
    c.start(rack)
    for _ in range(random.randint(2, 5)):
        sleep(random.choice([0, 0.03, 0.1, 0.3, 1]))
        few, how = random.sample(c.nodes, random.randint(1, 3)), random.choice(["kill", "power", "freeze", "cut"])
        if how == "freeze":
            c.pause(few)
            c.note(f"SIGSTOP {few}")
        elif how == "cut":
            c.cut(few, c.others(few))
        elif how == "kill":
            c.kill(few)
        else:
            c.power_off(few, forget=[n for n in few if n in rack], seconds=random.uniform(0, 0.5), tear=True)
        sleep(random.choice([0, 0.2, 1, 2.5]))
        c.resume(few) if how == "freeze" else c.heal() if how == "cut" else c.start(few)


def rolling_outages(c):
    """Other threes lose power in turn, each as soon as a write has been taken, and forget. At first just one of each returns."""
    calm(c)
    for _ in range(3):
        c.power_off(rack := three_of(c), forget=rack, seconds=random.uniform(0, 1.4), tear=True)
        c.start(rack[:1])
        sleep(random.choice([0, 1, 3, 6.5]))
        c.start(rack[1:])
        c.stage(c.due(f"after {rack} lost power and returned", "P5 P6"), "writes did not resume")


def shutdown_then_outage(c):
    """All are shut down in good order and rebooted. Three lose power as soon as they run, and forget that they ever started."""
    calm(c)
    c.kill(c.nodes, signal.SIGTERM)
    c.power_off(c.nodes)
    moment, images = c.images(rack := random.sample(c.nodes, 3))
    c.start(c.nodes)
    sleep(random.uniform(0.2, 1.6))
    if c.kill(rack) < moment + WINDOW - 0.1:
        for node in rack:
            node.put_back(images[node])
    c.power_off(rack)
    c.start(rack)


def four_after_shutdown(c):
    """All are shut down, at once or in turn, and rebooted. Four return, one of them damaged."""
    calm(c)
    order = random.sample(c.nodes, 5)
    for nodes in random.choice([[order], [[n] for n in order]]):
        c.kill(nodes, signal.SIGTERM)
        sleep(random.choice([0, 0, 0.3, 3]))
    c.power_off(c.nodes)
    random.shuffle(order)
    c.note(str(order[0].harm("flip")))
    c.start(order[:4])
    c.due(f"after a clean shutdown, and the return of {order[:4]}")
    c.start(order[4:])


def four_forget_their_start(c):
    """Four are shut down and started again, and then lose power and forget that start. The fifth is late to return."""
    calm(c)
    fifth, *four = random.sample(c.nodes, 5)
    c.kill(four, signal.SIGTERM)
    moment, images = c.images(four)
    c.start(four)
    sleep(random.uniform(0.5, 1.6))
    if c.kill(c.nodes) < moment + WINDOW - 0.1:
        for node in four:
            node.put_back(images[node])
    c.power_off(c.nodes)
    c.start(four)
    c.writes_resume(8)
    c.start([fifth])


def three_ran_alone(c):
    """Three take writes alone, lose power and forget. Two of them return at first."""
    calm(c)
    c.cut(rack := three_of(c), c.others(rack))
    c.due("with two cut off")
    sleep(random.uniform(0, 3))
    c.power_off(rack, forget=rack, seconds=random.uniform(0, 1.4), tear=True)
    c.heal()
    c.start(rack[:2])
    c.note(f"writes resumed after {c.writes_resume(12)} s. {c.details()}")  # the third may rightly be waited for (K2)
    c.start(rack[2:])


def outage_while_admitting(c):
    """Three lose power while a member, perhaps one of them, is being admitted on an empty disk. If that makes four, it is a blackout."""
    calm(c)
    c.power_off([new := some(c, 1)[0]])
    shutil.rmtree(new.data)
    c.note(f"{new} is wiped")
    c.start([new])
    sleep(random.uniform(0, 4))
    c.power_off(rack := three_of(c), forget=rack, seconds=random.uniform(0, 1.4), tear=True)
    c.start(rack)
    if new not in rack and until(lambda: awaits_disks(c, [new]) or c.writes_resume(0.5), 10) and awaits_disks(c, [new]):
        c.may_be_lost = True  # as members say while `recover` runs
        c.recover(all_survive=True)


def two_return_empty(c):
    """Three lose power. Two return first, on empty disks, and then the third with its own."""
    calm(c)
    c.power_off(rack := three_of(c), forget=rack, seconds=random.uniform(0.1, 1.4), tear=True)
    for node in rack[1:]:
        shutil.rmtree(node.data)
    c.start(rack[1:])
    sleep(random.choice([0, 1, 6]))
    c.start(rack[:1])


def monkey(c):
    """Faults overlap for 20 s with no rest. Only three disks forget, and only two of them are damaged, so every write keeps a copy."""
    calm(c)
    rack, deadline = random.sample(c.nodes, 3), now() + 20
    while now() < deadline:
        running, down = [n for n in c.nodes if n.process and not n.paused], [n for n in c.nodes if not n.process]
        few, draw = random.sample(running, min(len(running), random.choice([1, 1, 2, 3]))), random.random()
        if draw < 0.25 or len(running) < 3 and draw < 0.8:
            c.start(random.sample(down, random.randint(min(1, len(down)), len(down))))
            c.resume([n for n in c.nodes if n.paused])
        elif draw < 0.35:
            c.kill(few, random.choice([signal.SIGKILL, signal.SIGTERM]))
        elif draw < 0.55:
            c.power_off(few, forget=[n for n in few if n in rack], seconds=random.uniform(0, 1.2), tear=True)
            harm(c, [n for n in few if n in rack[:2]])
        elif draw < 0.65:
            c.pause(few)
            c.note(f"SIGSTOP {few}")
        elif draw < 0.75:
            c.cut(few, c.others(few))
        else:
            c.heal()
        sleep(random.choice([0.05, 0.3, 1, 2.5, 4.5]))
    c.heal()
    c.resume([n for n in c.nodes if n.paused])
    c.start([n for n in c.nodes if not n.process])


SCENARIOS["storm-wrecks"] = storm, dict(rounds=[wrecked_rack, wrecked_rack, wrecked_without_power_loss, wrecked_while_running]), True
SCENARIOS["storm-hindered"] = storm, dict(rounds=[hindered_repair, hindered_repair, rolling_outages, shutdown_then_outage]), False
SCENARIOS["storm-new-disks"] = storm, dict(rounds=[outage_while_admitting, outage_while_admitting, two_return_empty]), False
SCENARIOS["storm-denials"] = storm, dict(rounds=[four_after_shutdown, four_forget_their_start, three_ran_alone, three_ran_alone]), False
SCENARIOS["storm-monkey"] = storm, dict(rounds=[monkey]), False


@scenario(flips=dict(flips=3000, missing=0), segments=dict(flips=0, missing=0.5))
def long_log(c, flips, missing):
    """The default settings, and 500 MB of log. Three lose power, and much of it is damaged. Just one returns."""
    rack = c.found(flags="")[:3]
    c.board.flood, c.board.flood_keys = 8000, 100_000
    while rack[0].status()["log_bytes"] < 500 << 20:
        c.admin("kv/put", {"key": "/flood/large", "value": "x" * 100_000})
    c.power_off(rack)
    for node in rack:
        for path in (files := node.files("log-") + node.files("checkpoint-")):
            with open(path, "r+b") as file:
                for at in random.sample(range(path.stat().st_size), flips // len(files)):
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
            if random.random() < missing:
                path.unlink()
    c.start(rack[:1])
    goes_on(c, "after one returned", 20)
    c.start(rack[1:])
    c.whole()
    return "the scrubber may not have read everything"


@scenario()
def file_replaced(c):
    """Three lose power, and a bit of their metadata is flipped by a tool that replaces the file, as `sed -i` does."""
    c.power_off(rack := c.found()[:3])
    for node in rack:
        data = bytearray((node.data / "meta-3").read_bytes())
        data[100] ^= 1
        (node.data / "new").write_bytes(data)
        (node.data / "new").rename(node.data / "meta-3")
    c.start(rack)


@scenario()
def rack_returns_on_copies(c):
    """As a tester does who stages dropped fsyncs with `cp -a`: three return on copies of their files, made a second before the cut."""
    rack, c.may_be_lost = c.found()[:3], True
    images = c.images(rack)[1]
    sleep(1)
    c.power_off(rack)
    for node in rack:
        node.mount()
        for name, (_, _, data) in images[node].items():
            (node.data / name).write_bytes(data)
    c.start(rack)
    if not c.due("with two that kept their power, and three on copies that are a second old", "P5 P6"):
        c.recover(all_survive=True)


# Faults that never end, beside three members that are healthy and reach each other.

@contextlib.contextmanager
def again_and_again(step):
    done = threading.Event()
    def loop():
        while not done.is_set():
            step()
    (thread := threading.Thread(target=loop)).start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def goes_on(c, what, seconds=8):
    """For so long, no pause of 30 s. The first few writes may have been quicker than the fault."""
    deadline, pauses = now() + seconds, []
    while now() < deadline:
        began = now()
        if not c.due(what):
            return
        pauses.append(now() - began)
        sleep(0.3)
    c.measured.append(f"{what}, the longest pause is {max(pauses):.1f} s")


def restarts(c, nodes, stop, period):
    def step():
        stop(nodes)
        c.start(nodes)
        sleep(period)
    return again_and_again(step)


@scenario(quick=["power"], crash=dict(power=False), power=dict(power=True))
def restart_loop(c, power):
    """One member restarts every 200 ms: beside four, then beside three. Then two do."""
    c.found()
    for looping, dead in ((1, 0), (1, 1), (2, 0)):
        calm(c)
        two = random.sample(c.nodes, 2)
        c.kill(down := two[looping:looping + dead])
        with restarts(c, two[:looping], c.power_off if power else c.kill, 0.2):
            goes_on(c, f"while {looping} restart every 200 ms and {dead} is down")
        c.start(down)


@scenario()
def restart_loop_after_outage(c):
    """Three lose power. One returns for good, on a disk that takes 20 ms for a call as all do. The other two restart every 200 ms."""
    c.stage(LAB, "CAULK_LAB_BIN is not set")
    nodes = c.found(lab=True)
    c.board.flood = 500
    for node in nodes:
        node.steer(delay_ms=20)
    for stop in (c.power_off, c.kill):
        calm(c)
        c.power_off(rack := three_of(c), forget=rack)
        for node in nodes:
            node.steer(delay_ms=20 * (node not in rack[1:]))
        with restarts(c, rack[1:2], stop, 0.2), restarts(c, rack[2:], stop, 0.23):
            c.start(rack[:1])
            goes_on(c, "while two of the rack restart every 200 ms")
    for node in nodes:
        node.steer()


@scenario(cut=dict(how="cut"), frozen=dict(how="frozen"), dark=dict(how="dark"))
def long_outage(c, how):
    """Three are silent for 70 s, by when TCP sends again only once a minute. Then one is back."""
    nodes = c.found()
    rack = three_of(c)
    c.pause(rack) if how == "frozen" else c.cut(*[[n] for n in rack], c.others(rack))
    if how == "dark":
        c.power_off(rack)
    sleep(70)
    c.resume(rack[:1]) if how == "frozen" else c.cut(rack[1:], c.others(rack[1:]))
    c.start(rack[:1] * (how == "dark"))
    c.due(f"after {rack} were {how} for 70 s, and one is back")
    c.resume(rack[1:]) if how == "frozen" else c.heal()
    c.start([n for n in nodes if not n.process])


@scenario()
def large_packets_vanish(c):
    """As with a wrong MTU, the links of the leader, and then of the leader and one more, carry only small packets."""
    c.found()
    for count in (1, 2):
        calm(c)
        few = [leader := c.leader(), random.choice(c.others([leader]))][:count]
        c.drop([pair for a in few for b in c.others([a]) for pair in ((a, b), (b, a))], larger_than=1000)
        goes_on(c, f"while {count} lose their large packets")
        c.heal()


def link_patterns(leader, a, b, c, d):
    """{what: the directions in which packets vanish}. In each, three members still reach each other both ways."""
    def both(pairs):
        return pairs + [(to, source) for source, to in pairs]
    return {"the leader hears nobody": [(n, leader) for n in (a, b, c, d)],
            "nobody hears the leader": [(leader, n) for n in (a, b, c, d)],
            "the leader hears only one": [(n, leader) for n in (a, b, c)],
            "only one hears the leader": [(leader, n) for n in (a, b, c)],
            "two do not hear the leader, and it does not hear the other two": [(leader, a), (leader, b), (c, leader), (d, leader)],
            "the leader reaches two, who do not reach each other": both([(leader, a), (leader, b), (c, d)]),
            "the leader reaches one, and the fifth nobody": both([(leader, a), (leader, b)] + [(d, n) for n in (leader, a, b, c)]),
            "two hear nobody": [(n, deaf) for deaf in (leader, a) for n in (leader, a, b, c, d) if n is not deaf]}


@scenario()
def one_way_links(c):
    """Links round the leader fail, mostly in one direction, and stay so."""
    c.found()
    for what in link_patterns(*c.nodes):
        calm(c)
        c.drop(link_patterns(leader := c.leader(), *random.sample(c.others([leader]), 4))[what])
        c.note(f"{what}: the leader was {leader}")
        goes_on(c, f"while {what}", 4)
        c.heal()


def torment(c, node, links):
    """A fault of one node, as (what, one step of it). Steps leave the node running. `links` gets the directions to drop."""
    on, off = random.choice([0.05, 0.2, 0.7, 1.5, 2.5, 4]), random.choice([0.05, 0.2, 0.7, 1.5, 2.5, 4])
    def cycle(begin, end):
        def step():
            begin()
            sleep(off)
            end()
            sleep(on)
        return step
    def drop(pairs):
        with links["lock"]:
            links[node] = pairs
            c.drop([pair for n in c.nodes for pair in links.get(n, ())])
    def wipe():
        c.power_off([node])
        shutil.rmtree(node.data)
    others, start = c.others([node]), lambda: c.start([node])
    out, into = [(node, n) for n in others], [(n, node) for n in others]
    few = random.sample(out + into, 3)
    ways = {"is killed": (lambda: c.kill([node]), start), "loses power": (lambda: c.power_off([node]), start),
            "is shut down": (lambda: c.kill([node], signal.SIGTERM), start), "is wiped": (wipe, start),
            "is frozen": (lambda: c.pause([node]), lambda: c.resume([node])),
            "is mute": (lambda: drop(out), lambda: drop([])), "is deaf": (lambda: drop(into), lambda: drop([])),
            f"loses {few}": (lambda: drop(few), lambda: drop([])),
            "has a stalled disk": (lambda: node.steer(stalled=True), node.steer),
            "has a full disk": (lambda: node.steer(full=True), node.steer),
            "has failing syncs": (lambda: node.steer(syncs=0.3), node.steer),
            "has a slow disk": (lambda: node.steer(delay_ms=300), node.steer)}
    what = random.choice([*ways])
    return f"{node} {what} for {off} s in every {on + off:g}", cycle(*ways[what])


def two_tormented(c, outage=False):
    calm(c)
    three, links = three_of(c), {"lock": threading.Lock()}
    if outage:
        c.power_off(three, forget=three, seconds=random.uniform(0.1, 1.4), tear=True)
        harm(c, three[:2])
        harm(c, three[2:], ("flip",))
        c.start(three[:2])
    (one, step), (other, other_step) = (torment(c, node, links) for node in three[:2])
    c.note(what := f"while {one}, and {other}" + f", after they and {three[2]} lost power" * outage)
    with again_and_again(step), again_and_again(other_step):
        c.start(three[2:] * outage)
        goes_on(c, what, 5 if outage else 12)


def tormented_return(c):
    """After a rack's outage only one of the three works. The other two keep failing."""
    two_tormented(c, outage=True)


SCENARIOS["storm-torments"] = storm, dict(rounds=[two_tormented], lab=True), False
SCENARIOS["storm-tormented-returns"] = storm, dict(rounds=[tormented_return], lab=True), False
SCENARIOS["storm-torments-in-racks"] = storm, dict(rounds=[two_tormented], lab=True, racks="aaabc"), False


@scenario(behind=dict(retained="1GiB"), trimmed=dict(retained="130MiB"))
def lagging_member(c, retained):
    """n5 misses 150 MB, or more than the log retains, and is needed as soon as it returns. The budget for catching up is to scale: a gigabyte at 20 MB/s."""
    nodes = c.found(flags=f"--retain-bytes {retained} --segment-bytes 4MiB --recovery-budget 3MB")
    c.board.flood = 0
    c.kill(nodes[4:])
    for _ in range(300 if retained == "1GiB" else 600):
        c.admin("kv/put", {"key": "/flood/large", "value": "x" * 500_000})
    sleep(3 * WINDOW)
    if retained != "1GiB":  # it has time to jump, and none to fill the gap
        c.start(nodes[4:])
        sleep(3)
    c.kill([leader := c.leader(), c.others([leader])[0]])
    c.start([n for n in nodes[4:] if not n.process])
    c.due("with three healthy members, one of them far behind")
    c.start([n for n in nodes if not n.process])
    c.due("with every member back")
    return "it may take a minute to fetch the rest"


def laggards(c):
    """One misses 40 MB, and another a few seconds. Soon after their return two others are killed or lose power, so that a laggard votes and may lead."""
    calm(c)
    late, rest = (order := random.sample(c.nodes, 5))[:2], order[2:]
    c.kill(late[:1])
    for _ in range(80):
        c.admin("kv/put", {"key": "/flood/large", "value": "x" * 500_000})
    c.kill(late[1:])
    sleep(random.choice([0, 1, 5]))
    c.start(late)
    sleep(random.choice([0, 1, 3]))
    c.kill(rest[:2])
    c.due(f"with {late} far behind, and {rest[:2]} killed")
    c.kill(rest[2:])
    c.start(rest[:1])
    c.due(f"with {late} far behind, and {rest[:1]} back in place of {rest[2:]}")
    c.start(rest[1:])
    c.power_off(rack := three_of(c), forget=rack, seconds=random.uniform(0.1, 1.4), tear=True)
    c.start(rack)


SCENARIOS["storm-laggards"] = storm, dict(rounds=[laggards], flood=300,
                                          flags="--retain-bytes 48MiB --segment-bytes 4MiB --recovery-budget 4MB"), False
SCENARIOS["storm-laggards-busy"] = storm, SCENARIOS["storm-laggards"][1] | dict(flood=1900), False


@scenario(rack=dict(down=3), blackout=dict(down=5))
def read_only_disk(c, down):
    """After a power cut, n1's file system is read-only. Its files are intact, and all the others return whole."""
    first, *_ = nodes = c.found()
    c.power_off(nodes[:down])
    shell(f"mount --bind -o ro {first.data} {first.data}")
    c.start(nodes[:down])
    c.due(f"after {down} lost power and returned, one of them read-only")
    sleep(3)
    c.kill([first])
    shell(f"umount {first.data}")
    c.start([first])


@scenario(calm=dict(frozen_before=False), after_freeze=dict(frozen_before=True))
def failover_on_three(c, frozen_before):
    """The leader and one more fall silent, perhaps just after every machine has stood still for 4 s."""
    nodes = c.found()
    for _ in range(3):
        calm(c)
        if frozen_before:
            c.pause(nodes)
            sleep(4)
            c.resume(nodes)
            c.due("after all were frozen")
            sleep(0.5)
        c.pause(two := [leader := c.leader(), random.choice(c.others([leader]))])
        c.note(f"SIGSTOP {two}")
        first = c.do(c.client.write(("/a/probe/0",), node=c.others(two)[0].number))
        c.note(f"answered: {first.error}")
        c.timed("P36", "when the leader and one more are frozen, writes stop for", first.end - first.start if first.wrote else 30,
                worded=4, decided=5 * WINDOW + 1)
        c.resume(two)


# The runbook's "Replacing a disk or a machine", to the letter.

@scenario()
def runbook_new_disk(c):
    """Each member in turn starts on an empty directory, as soon as the last one's /readyz passes. Then each gets its old disk back."""
    nodes = c.found(racks="aabbc")
    c.board.flood, c.board.flood_keys = 8000, 50_000
    sleep(5)
    turns = [*itertools.product((False, True), nodes)]
    for (earlier, node), following in zip(turns, [*nodes[1:], *nodes, None]):
        with c.window("P34 P44", c.others([node, following]), serve=True):  # calls to the next may be under way when it is stopped
            c.kill([node], signal.SIGTERM)
            node.mount(earlier)
            c.start([node])
            c.stage(c.expect("P8 P34", until(node.ready, 60), f"{node} is not ready after 60 s. {c.details()}"), "no refill")
    c.expect("P29", c.caulk("status").returncode == 0, "caulk status fails after the replacements")


@scenario()
def runbook_new_address(c):
    """`caulk replace` of the leader, which runs, and of a member that is dead. Each new machine gets the flags that it prints."""
    c.found()
    c.board.flood = 8000
    for dead, new in zip((False, True), c.machines[5:]):
        calm(c)
        old = c.others([c.leader()])[0] if dead else c.leader()
        if dead:
            c.kill([old])
        with c.window("P37", staying := c.others([old]), serve=True), open(said := c.root / f"replace-{new}.log", "w") as output:
            command = subprocess.Popen([CAULK, "replace", old.name, "--peer-url", new.peer_url, "--endpoints",
                                        ",".join(n.url for n in c.nodes)], stdout=output, stderr=output)
            flags = until(lambda: re.search(r"^ +(--name .*)\n", said.read_text(), re.M), 20)
            c.stage(c.expect("P37", flags, f"caulk replace prints no flags: {said.read_text()}"), "no flags")
            new.name, new.identity = old.name, flags[1]
            c.nodes, c.board.targets[new.number] = c.nodes + [new], True
            c.start([new])
            c.stage(c.expect("P37", command.wait(90) == 0, f"caulk replace fails: {said.read_text()[-300:]}"), "no replacement")
        c.kill([old])
        c.nodes, c.board.targets[old.number] = staying + [new], False
        for node in c.nodes:
            node.peers = [] if node.identity else c.nodes
    calm(c)
    c.power_off(rack := c.nodes[2:], forget=rack, tear=True)
    c.start(rack[-1:])
    c.due("after both newcomers and one more lost power, and a newcomer returned")
    c.start(rack[:-1])
