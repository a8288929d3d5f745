"""The faults. Each scenario gets a new cluster, and the recorded clients call it throughout.

Storms deal random faults, nearly all of which caulk's documents say it survives. The others each stage one outage.
"""

import os
import random
import re
import shutil
import signal
import statistics
import subprocess
from collections.abc import Callable
from time import monotonic as now, sleep

from clients import ALL, REQUEST_TIMEOUT, value_of
from cluster import CAULK, LAB, LONG_LOG, SHORT_LOG, WINDOW, Cluster, LoneVoterChangeRefused, Node, patch, until

SCENARIOS = {}


def scenario(quick=False, **variants):
    """Each variant is a scenario of its own, with these arguments. `quick` is True, or names those of the quick form."""
    def register(function):
        for suffix, arguments in (variants or {"": {}}).items():
            name = f"{function.__name__}_{suffix}".strip("_").replace("_", "-")
            SCENARIOS[name] = function, arguments, quick is True or suffix in (quick or ())
        return function
    return register


def some(c, most):
    """Up to so many members, with the leader among them half of the time."""
    nodes = random.sample(c.nodes, random.randint(1, most))
    if random.random() < 0.5 and (leader := c.leader()) not in nodes:
        nodes[0] = leader
    return nodes


def minority(c):
    return (len(c.nodes) - 1) // 2


def harm(c, nodes, ways=("flip", "flip", "zero", "misplace", "cut", "remove")):
    c.note(", ".join(str(node.harm(random.choice(ways))) for node in nodes for _ in range(random.randint(1, 3))))


def calm(c, promises="P6"):
    """Until every member is whole, and no disk can forget that."""
    c.stage(c.whole(promises), "the members did not repair themselves")
    sleep(WINDOW + 0.5)


def reports_loss(c, seconds=30):
    return until(lambda: "lost" in c.states().values(), seconds)


def awaits_disks(c: Cluster, replaced: list[Node]) -> bool:
    """After a blackout, only a person can say that the disks of these members are gone."""
    names, statuses = {n.name for n in replaced}, [n.status() for n in c.nodes]
    return sum("the disks on record" in s.get("detail", "") and {*s["waiting_for"]} <= names for s in statuses) >= 4


# The rounds of a storm. Each ends with every member running.

def crash(c):
    whole = all(n.ready() for n in c.nodes)
    c.kill(down := some(c, len(c.nodes)))
    if len(down) <= minority(c) and whole:
        c.due(f"with {down} killed")
    elif len(down) >= len(c.nodes) / 2:
        with c.window("P10", c.others(down), serve=False):
            sleep(random.uniform(0, 2))
    c.start(down)


def freeze(c):
    c.pause(down := some(c, random.choice([1, 2, len(c.nodes)])))
    c.note(f"SIGSTOP {down}")
    sleep(random.choice([0.2, 0.5, 1.5, 4, 8]))
    c.resume(down)


def partition(c):
    whole = all(n.ready() for n in c.nodes)
    c.cut(few := some(c, minority(c)), c.others(few))
    with c.window("P10", few, serve=False):
        if whole and random.random() < 0.7:
            c.due(f"with {few} cut off")
        sleep(random.uniform(0, 1.5))
    if whole:
        read = c.do(c.client.read(("/a/probe/0", ""), "stale", node=few[0].number))
        c.expect("P15", not read.error, f"{few[0]} is cut off, and refuses a serializable read: {read.error}")
    c.heal()


def bad_links(c):
    """One-way cuts, lossy links, and nodes that can each reach only some others."""
    for _ in range(random.randint(1, 3)):
        one = some(c, 1)[0]
        pairs = random.choice([[(one, n) for n in c.others([one])], [(n, one) for n in c.others([one])],
                               [(a, b) for a in c.nodes for b in c.others([a]) if random.random() < 0.25]])
        c.drop(pairs, percent := random.choice([100, 100, 30, 5]))
        c.note(f"drop {percent}% of {pairs}")
        sleep(random.uniform(0.2, 2.5))
    c.heal()


def flurry(c):
    """Kills and power cuts that overlap each other's recoveries, on disks that forget nothing."""
    c.mend_caches()
    for _ in range(random.randint(3, 6)):
        random.choice([c.kill, c.power_off])(down := random.sample(c.nodes, random.randint(1, 3)))
        sleep(random.uniform(0, 0.3))
        c.start(down)
        sleep(random.uniform(0, 0.8))


def rack_outage(c):
    """The brief's outage: disks drop their last syncs and are damaged, and at first only a majority is back."""
    calm(c)
    rack = [n for n in c.nodes if n.rack == "a"] or random.sample(c.nodes, 3 if len(c.nodes) == 5 else 1)
    c.power_off(rack, forget=rack, seconds=random.uniform(0.1, 1.4), tear=True, silent=random.random() < 0.5)
    harm(c, rack, ("flip", "zero", "misplace"))
    harm(c, rack[1:])
    c.heal()
    c.start(first := rack[:max(0, len(rack) - minority(c))])
    c.due(f"after {rack} lost power and {first} returned", "P5 P6")
    c.start([n for n in rack if n not in first])


def aftershocks(c):
    """A rack loses power again and again in the middle of its recovery, and forgets and is damaged each time."""
    calm(c)
    rack = [n for n in c.nodes if n.rack == "a"] or random.sample(c.nodes, 3 if len(c.nodes) == 5 else 1)
    for _ in range(random.randint(2, 4)):
        c.power_off(rack, forget=rack, seconds=random.uniform(0, 0.8), tear=True)
        harm(c, rack)
        c.start(rack)
        sleep(random.choice([0.02, 0.1, 0.5]))


def blackout(c, repeats=2):
    """One that happens to stage K3 must lose no write, and is then dealt again. The last has no such way out."""
    c.mend_caches()
    calm(c)
    c.power_off(c.nodes, forget=(hurt := some(c, minority(c))), seconds=random.uniform(0.1, 1.4), tear=True)
    harm(c, hurt)
    harm(c, c.others(hurt), ("flip",))
    if not c.end_blackout(hurt, may_stage_k3=repeats > 0):
        blackout(c, repeats - 1)


def all_forget(c):
    """Every disk drops its last syncs. Only `--survive-power-loss-of all` promises to lose nothing by that."""
    calm(c)
    c.power_off(c.nodes, forget=c.nodes, seconds=random.uniform(0.1, 1.2))
    c.start(c.nodes)
    c.due("after all lost power and forgot", "P5 P6")


def rot(c):
    calm(c)
    harm(c, some(c, minority(c)))
    c.kill(leader := [c.leader()])
    sleep(random.uniform(0, 1))
    c.start(leader)
    sleep(6)  # the scrubber's interval


def other_disk(c):
    """An empty disk, or one that the member used earlier."""
    calm(c)
    random.choice([c.kill, c.power_off])(down := some(c, minority(c)))
    for node in down:
        node.mount(earlier := bool(node.earlier) and random.random() < 0.7)
        c.note(f"{node} gets an {'earlier' if earlier else 'empty'} disk")
    c.start(down)
    c.whole("P34")


def old_image(c):
    calm(c)
    node, = some(c, 1)
    _, images = c.images([node])
    sleep(random.uniform(2, 4))
    random.choice([c.kill, c.power_off])([node])
    node.put_back(images[node])
    c.note(f"{node} gets an old image")
    c.start([node])


def replace(c):
    """`caulk replace`, with a crash or a power cut in the middle. The old member runs on, and clients still call it."""
    calm(c)
    old, new = some(c, 1)[0], random.choice([n for n in c.machines if n not in c.nodes])
    c.power_off([new])
    shutil.rmtree(new.data, ignore_errors=True)
    command = [CAULK, "replace", old.name, "--peer-url", new.peer_url, "--timeout", "40s"]
    command += ["--endpoints", ",".join(n.url for n in c.nodes)] + (["--user", "root:x"] if c.board.token else [])
    command += ["--adopt"] * new.was_replaced  # as the runbook asks, of a newcomer with a name of its own at such an address
    running = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    c.note(f"replace {old} by {new}")
    new.rack, new.earlier, members = old.rack, [], c.others([old]) + [new]
    c.join(new, c.nodes + [new])
    sleep(random.uniform(0, 8))
    random.choice([c.kill, c.power_off])(down := [random.choice(c.nodes)])
    c.start(down)
    done = running.wait() == 0 or (again := subprocess.run(command, capture_output=True, text=True)).returncode == 0
    c.stage(c.expect("P37", done, f"caulk replace fails twice: {'' if done else again.stderr[-300:]}"), "no replacement")
    c.nodes, old.was_replaced = members, True
    for node in c.machines:
        node.peers, c.board.targets[node.number] = members, node in members or node is old
    with c.window("P25", [old], serve=False):
        c.due("after a replacement", "P37")
        c.do(c.client.write(("/a/probe/0",), node=old.number, timeout=WINDOW + 1))
        sleep(1)
    c.board.targets[old.number] = False


def sick_disk(c):
    """Failed reads, writes and syncs, and disks that hang, crawl or fill up."""
    calm(c)
    orders = random.choice([{"reads": 0.05}, {"writes": 0.02}, {"syncs": 0.02}, {"stalled": True}, {"delay_ms": 80},
                            {"full": True}, {"reads": 0.01, "writes": 0.01, "syncs": 0.01}])
    sick = some(c, 5 if "full" in orders else 2)
    c.note(f"{sick}: {orders}")
    for node in sick:
        node.steer(**orders)
    sleep(random.uniform(1, 4))
    if len(sick) <= 2:
        c.due(f"with {orders} on {sick}")
    for node in sick:
        node.steer()
    c.due(f"after {orders} on {sick}", "P5 P41" if "full" in orders else "P5")


def catastrophe(c):
    """More damage than can always be survived, on disks that forget nothing. A loss must be reported, and then recovered from."""
    calm(c)
    c.may_be_lost = True
    random.choice([c.kill, c.power_off, lambda nodes: None])(down := c.nodes if random.random() < 0.7 else some(c, 4))
    everywhere = random.choice(c.nodes[0].files("log-")).name[:20]
    replaced = []
    for node in c.nodes:
        if random.random() < 0.15 and not node.process and node is not c.nodes[0]:
            node.mount()
            replaced.append(node)
        for path in node.files(everywhere) if random.random() < 0.95 else ():
            path.unlink(missing_ok=True)
    c.note(f"most lose {everywhere}")
    harm(c, c.nodes * 2)
    c.start([n for n in down if not n.process])
    for _ in range(4):
        settled = until(lambda: reports_loss(c, 0) or awaits_disks(c, replaced) or all(n.ready() for n in c.nodes), 60)
        c.stage(c.expect("P2 P6", settled, f"after 60 s it neither is whole nor reports a loss. {c.details()}"), "it is stuck")
        if awaits_disks(c, replaced):
            c.recover(all_survive="Clients may have been told" not in c.caulk("recover").stdout)
        if not reports_loss(c, 7):  # the scrubber may find more
            break
        sleep(2)
        if reports_loss(c, 0):
            c.recover(all_survive=False)


NETWORK = [crash, freeze, partition, bad_links, flurry]
DISKS = [rack_outage, rack_outage, aftershocks, blackout, rot, other_disk, other_disk, old_image]


@scenario(quick=["unlabelled", "racks_221"],
          unlabelled=dict(rounds=NETWORK + DISKS), racks_221=dict(rounds=NETWORK + DISKS, racks="aabbc", users=True),
          racks_311=dict(rounds=NETWORK + DISKS, racks="aaabc"), three_voters=dict(rounds=NETWORK + DISKS, size=3, users=True),
          network=dict(rounds=NETWORK, users=True), members=dict(rounds=[replace, replace, rack_outage, partition, flurry]),
          outages=dict(rounds=[rack_outage, aftershocks, blackout, rot, other_disk], each=True),
          catastrophes=dict(rounds=[catastrophe]), tls=dict(rounds=NETWORK + DISKS, tls=True),
          honest_disks=dict(rounds=NETWORK + [rot, other_disk], flags=SHORT_LOG + " --fsync-window 0"),
          sick_disks=dict(rounds=[sick_disk, sick_disk, crash], lab=True), flooded=dict(rounds=NETWORK + DISKS, flood=10_000),
          survive_all=dict(rounds=NETWORK + DISKS + [all_forget] * 3, flags=SHORT_LOG + " --survive-power-loss-of all"),
          survive_rack=dict(rounds=NETWORK + DISKS, racks="aaabc", flags=SHORT_LOG + " --survive-power-loss-of rack"))
def storm(c, rounds, flood=3000, each=False, **cluster):
    c.stage(LAB or not cluster.get("lab"), "CAULK_LAB_BIN is not set")
    c.found(**cluster)
    c.board.retry_locks = "racks" in cluster
    c.board.flood = flood
    deal(c, rounds, each)


def deal(c: Cluster, rounds: list[Callable[[Cluster], None]], each: bool) -> None:
    """With `each`, every kind of round is dealt once, however short the storm."""
    deadline = now() + float(os.environ["STORM_SECONDS"])
    while now() < deadline:
        for round in random.sample(rounds, len(rounds)):
            if each or now() < deadline:
                c.note(f"-- {round.__name__}")
                round(c)
                c.stage(c.due(f"after {round.__name__}, with every member running"), "writes did not resume")
                sleep(random.uniform(0, 1))
        each = False


# Outages that the documents say caulk handles.

@scenario()
def failover(c):
    c.found(racks="aabbc")
    c.admin("lease/grant", {"TTL": 10, "ID": 1})
    for what in ("killed", "silent", "restarted"):
        pauses = []
        for _ in range(3):
            calm(c)
            with c.window("P44" if what == "restarted" else "P12", c.others(old := [c.leader()]), serve=True):
                if what == "silent":
                    c.cut(old, c.others(old))
                else:
                    c.kill(old, signal.SIGKILL if what == "killed" else signal.SIGTERM)
                pauses.append(c.writes_resume(30) or 30)
                sleep(0.5)
            c.heal() if what == "silent" else c.start(old)
        c.note(f"a leader was {what}: {pauses}")
        c.timed("P36", f"when a leader is {what}, writes stop for", statistics.median(pauses), worded=1)
    c.expect("P17", c.admin("lease/timetolive", {"ID": 1}).get("TTL") == -1, "a lease of 10 s outlives nine elections in 27 s")


@scenario(rack=dict(racks="aabbc", worded=1), followers=dict(racks="", worded=4))
def silent(c, racks, worded):
    """Two members fall silent: a labelled rack, with the leader and without, or two followers with no labels. The other
    three now commit only what no disk can forget, and the pause is longer than P36 words it. No call to them may fail."""
    nodes = c.found(racks=racks)
    for with_leader in (False, True) if racks else (False,):
        calm(c)
        if with_leader:
            while (leader := c.leader()) is nodes[4]:  # its rack has no other member
                c.kill([leader])
                c.start([leader])
                calm(c)
            two = [n for n in nodes if n.rack == leader.rack]
        else:
            two = nodes[2:4] if c.leader() in nodes[:2] else nodes[:2]
        with c.window("P12", rest := c.others(two), serve=True):
            c.cut(two, rest)
            first = c.do(c.client.write(("/a/probe/0",), node=rest[0].number))
            pause = first.end - first.start if first.wrote else 30
            sleep(WINDOW)
        what = f"when two {'of a labelled rack' if racks else 'with no labels'} fall silent{', one of them the leader' * with_leader},"
        c.timed("P36", f"{what} writes stop for", pause, worded, decided=5 * WINDOW + 1)
        c.timed("P12", f"{what} a call's true answer takes", pause, worded=7, decided=REQUEST_TIMEOUT)
        later = c.do(c.client.write(("/a/probe/0",), node=rest[0].number))
        c.timed("P36", "and each write after that takes", later.end - later.start, worded=1, decided=WINDOW + 1)
        c.heal()


@scenario(quick=True)
def every_copy_gone(c):
    """A loss is reported. A disk with an intact copy ends it, and so does `caulk recover`."""
    nodes, c.may_be_lost = c.found(flags=LONG_LOG + " --verify-on-start full"), True
    c.expect("P31", c.caulk("recover", "--accept-loss").returncode, "recover accepts a cluster that takes writes")
    c.expect("P33", c.caulk("init").returncode, "init accepts a cluster that has data")
    for mended in (True, False):
        record = c.do(c.client.append())
        sleep(0.5)
        c.kill(nodes) if mended else c.power_off(nodes)
        spared = nodes[0].image()
        for node in nodes:
            node.ruin(record.id)
        with c.window("P2 P10 P38", nodes, serve=False):
            c.start(nodes)
            lost = until(lambda: set(c.states().values()) == {"lost"}, 30)
            c.stage(c.expect("P2 P29", lost, f"a record is ruined on all five, and they say {c.states()}"), "no loss")
            c.expect("P29", "corrupt cluster" in c.do(c.client.write(("/a/probe/0",))).error, "a client does not get DATA_LOSS")
            c.expect("P29", c.do(c.client.call("admin", "maintenance/alarm", {}))[1] == {"alarms": [{"alarm": 2}]}, "no CORRUPT alarm")
            c.expect("P29", c.caulk("status").returncode, "caulk status succeeds during a loss")
            c.expect("P33", c.caulk("init").returncode, "init accepts a cluster that is lost")
            c.expect("P40", not any(n.ready() for n in nodes), "/readyz passes during a loss")
        if mended:
            c.kill(nodes[:1])
            nodes[0].put_back(spared)
            c.start(nodes[:1])
            c.due("after a disk with an intact copy returned", "P1 P30")
            calm(c, "P30")
    c.recover(all_survive=False)
    c.expect("P19 P31", c.do(c.client.verify(record.receipt)).verdict != 1, "a record that is gone counts as in the history")


@scenario()
def one_copy_left(c):
    """All five are damaged. Each of five records is intact on just one."""
    nodes = c.found(flags=LONG_LOG)
    records = [c.do(c.client.append()) for _ in nodes]
    sleep(0.5)
    c.power_off(nodes)
    for record, keeper in zip(records, nodes):
        for node in c.others([keeper]):
            node.ruin(record.id)
    c.start(nodes)
    c.due("with one intact copy of each record", "P1 P5 P6")
    calm(c)
    sleep(3)
    for record in records:
        c.do(c.client.verify(record.receipt))
        c.expect("P1 P6", all(n.find(record.id) for n in nodes), f"the record {record.id} was not repaired everywhere")


@scenario()
def torn_or_corrupt(c):
    """The last entry is torn, and was never acknowledged. Then it is corrupt on all five, and was."""
    nodes = c.found(flags=LONG_LOG)
    c.quiet()
    sleep(8)  # the leases end
    leader = c.leader()
    _, images = c.images([leader])
    c.pause(c.others([leader]))
    torn = c.do(c.client.append(node=leader.number, timeout=0.1))
    c.power_off(nodes)
    c.stage(found := leader.find(torn.id), "the leader did not write the record")
    path, at = found[0]
    landed = path.read_bytes()[:at + 50]
    leader.put_back(images[leader])
    patch(path, 0, landed)
    c.start(nodes)
    c.board.hold = False
    c.due("after a torn write that was never acknowledged", "P7")
    calm(c)
    c.quiet()
    sleep(8)
    c.may_be_lost, record = True, c.do(c.client.append())
    c.power_off(nodes)
    for node in nodes:
        node.ruin(record.id) if node.find(record.id) else None
    with c.window("P2 P7", nodes, serve=False):
        c.start(nodes)
        c.board.hold = False
        c.stage(c.expect("P2 P7", reports_loss(c), "the last entry is corrupt on all, and no loss is reported"), "no loss")
    c.recover(all_survive=False)


@scenario(quick=True)
def wiped_disks(c):
    """Three are wiped, and `caulk recover` keeps all that the other two hold. Then all five start on empty disks."""
    nodes, c.may_be_lost = c.found(), True
    c.power_off(wiped := random.sample(nodes, 3))
    for node in wiped:
        node.mount()
    c.start(wiped)
    if until(lambda: "lost" in c.states().values() or all(n.ready() for n in nodes), 40) and "lost" in c.states().values():
        c.recover(all_survive=True)
    calm(c)
    c.power_off(nodes)
    for node in nodes:
        node.mount()
    with c.window("P2 P33", nodes, serve=False):
        c.start(nodes)
        sleep(4)
    c.power_off(nodes)
    for node in nodes:
        node.mount(earlier=True)
    c.start(nodes)


@scenario()
def backup(c):
    """A backup that is taken under load must be the history at one revision."""
    c.found()
    c.expect("P42", c.caulk("backup", "take", "--dir", c.root / "backups").returncode == 0, "no backup can be taken")
    file, node = next((c.root / "backups").glob("*.caulk")), c.machines[-1]
    done = c.caulk("restore", file, "--data-dir", node.data, "--name", node.name, "--run-dir", node.memory)
    c.expect("P42", done.returncode == 0, "restore fails")
    node.peers = [node]
    c.start([node])
    c.expect("P42", until(node.ready, 30), "the restored cluster does not serve")
    read, revision = c.do(c.client.read(ALL, "backup", node=node.number)), int(file.stem.rsplit("-r", 1)[1])
    if c.expect("P42", read.rev >= revision, f"the restored cluster is at revision {read.rev}, below the backup's: {read.error}"):
        read.rev, read.views = revision, ((ALL, revision, read.views[0][2]),)  # its own revision has jumped
    patch(file, file.stat().st_size // 2, b"damage")
    c.expect("P42", c.caulk("restore", file, "--data-dir", c.root / "again").returncode, "a damaged backup is restored")


# The known bugs and the stated limits.

@scenario(quick=["unlabelled"], unlabelled=dict(racks="", seconds=5), labelled=dict(racks="aaabc", seconds=22))
def switch_then_power(c, racks, seconds):
    """A rack's switch dies, and later its power. Its three disks forget their last second."""
    nodes, c.vanishing, c.may_be_lost = c.found(racks=racks), "P2 P35" if racks else "P2", not racks
    c.cut(rack := nodes[:3], nodes[3:])
    deadline, pause = now() + seconds, c.writes_resume(30)
    c.note(f"writes resumed after {pause} s")
    if racks:
        c.timed("P36", "a rack that is left alone takes no write for", pause or 30, worded=17 + WINDOW)
    c.stage(c.expect("P5", pause, "three healthy members take no write in 30 s"), "no write was taken that could be forgotten")
    sleep(max(0, deadline - now() - 1))
    c.stage(c.power_off(rack, forget=rack), "the machine was too busy to forget less than 2 s")
    c.heal()
    c.start(rack)
    if not c.writes_resume(30) and reports_loss(c, 0) and not racks:
        return c.recover(all_survive=False)
    c.expect("P35" if racks else "P5", c.writes_resume(1 + WINDOW), "no write is taken after the outage")


@scenario(quick=["lone_voter"], lone_voter=dict(size=1), removed_member=dict(size=2),
          allowed_lone=dict(size=1, allowed=True), allowed_removed=dict(size=2, allowed=True))
def image_before_change(c, size, allowed=False):
    """n1 gets an image from before the voters changed. The two new voters hold every write. Without the flag that allows it,
    caulk may refuse the change instead, and must then go on as it was."""
    first, *removed = c.found(size, flags=LONG_LOG + " --allow-lone-voter-changes" * allowed)
    _, images = c.images([first])
    try:
        for node in removed:
            c.remove(node)
        for node in c.machines[size:size + 2]:
            c.add(node)
    except LoneVoterChangeRefused:
        c.stage(not allowed, "the change is refused in spite of the flag")
        c.expect("P11", len(c.admin("cluster/member/list", {})["members"]) == size, "a refused change of members took effect")
        return c.measured.append("the change was refused")
    c.may_be_lost = True
    sleep(WINDOW)
    c.power_off([first])
    first.put_back(images[first])
    c.start([first])
    sleep(8)
    c.note(c.details())
    return "forked or not"


@scenario(quick=True)
def slow_learner(c):
    """The voters get old images. Only a learner, which answers 3 s late, has the last commits."""
    voters, c.may_be_lost = c.found(3, flags=LONG_LOG), True
    c.add(learner := c.machines[3], learner=True)
    sleep(WINDOW)
    _, images = c.images(voters)
    sleep(1)
    c.quiet()
    def has_everything():
        """Leases go on ending for a while, and a learner gets only what has aged. Its reads prove nothing, for it forwards them."""
        leader = c.leader()
        commit, leases = leader.status()["commit_index"], c.do(c.client.read(("/a/lease/", "/a/lease0"), node=leader.number))
        sleep(2 * WINDOW)
        own, is_idle = learner.status(), leader.status()["commit_index"] == commit and leases.views and not leases.views[0][2]
        return is_idle and own["commit_index"] == commit and not own["lacking_bytes"]
    c.stage(until(has_everything, 60), "the learner did not get the last commit")
    c.pause([learner])
    c.power_off(voters)
    for node in voters:
        node.put_back(images[node])
    c.start(voters)
    c.board.hold = False
    sleep(3)
    c.resume([learner])
    sleep(5)
    c.note(c.details())
    return "forked or not"


def last_before_election(c, three, doomed):
    """Starts the three, which may wait before they cut `doomed` off. Returns the last images of all five that are from before
    any cut and any new term, and a time before those were taken."""
    def terms():
        return {n.status().get("term") for n in c.others(three)}
    before, value, last = terms(), value_of(doomed.id).encode(), c.images(c.nodes)
    c.start(three)
    deadline = now() + 30
    while now() < deadline:
        sleep(0.2)
        moment, images = c.images(c.nodes)
        if terms() != before or not all(any(value in data for _, _, data in images[n].values()) for n in three):
            break
        last = moment, images
    return last


@scenario(quick=[""], **{"": {}, "wiped": dict(wipe=True)})
def forgotten_election(c, wipe=False):
    """Three cut off entries that were never committed, a new leader commits others, and all five lose power. Those three
    disks forget all that. The other two forget only their metadata, and so have every acknowledged write between them.
    With `wipe`, one disk is left of each kind, and `caulk recover` must keep the right one's branch."""
    nodes, c.may_be_lost = c.found(flags=LONG_LOG), True
    for _ in range(5):
        c.quiet()
        three = [leader := c.leader(), *random.sample(c.others([leader]), 2)]
        c.cut(three, two := c.others(three))
        doomed = c.do(c.client.append(node=leader.number, timeout=0.2))
        c.power_off(three)
        sleep(4)  # until their kernels have given up sending it
        c.heal()
        sleep(0.5)
        c.note(f"{(holders := [n for n in nodes if n.find(doomed.id)])} hold an entry that is not committed")
        moment, images = last_before_election(c, three, doomed) if {*holders} == {*three} else (0, c.start(three))
        c.board.hold = False
        if c.writes_resume(moment + WINDOW - 0.3 - now()):
            sleep(0.03)
            c.pause(nodes)
            in_time = now() < moment + WINDOW - 0.1
            c.power_off(nodes)
            if in_time:
                break
            c.start(nodes)
        calm(c)
    else:
        c.stage(False, "no election could be staged within 2 s")
    for node in two:
        images[node] = node.image() | {name: file for name, file in images[node].items() if name.startswith("meta-")}
    for node, image in images.items():
        node.put_back(image)
    if wipe:
        def last_entry(node):
            return int(re.search(r"^entries .* to (\d+)", c.caulk("inspect", "--data-dir", node.data).stdout, re.M)[1])
        for node in c.others([three[0], max(two, key=last_entry)]):
            node.mount()
    c.start(nodes)
    if not c.writes_resume(10) and reports_loss(c):
        c.note(c.details())
        c.recover(all_survive=True)


@scenario(quick=["restarted"], restarted=dict(restart=True), running=dict(restart=False))
def unread_damage(c, restart):
    """An old record is ruined on all five, and then there is an election. The log is a twentieth of the brief's 2 GB, and so is
    the machine's budget for reading it."""
    nodes, c.may_be_lost = c.found(flags=LONG_LOG + " --recovery-budget 45MB"), True
    def log_grows_to(megabytes):
        while nodes[0].status()["log_bytes"] < megabytes << 20:
            c.admin("kv/put", {"key": "/flood/large", "value": "x" * 500_000})
    log_grows_to(60)
    record = c.do(c.client.append())
    log_grows_to(100)
    c.quiet()
    down = nodes if restart else [c.leader()]
    c.kill(down) if restart else None
    for node in nodes:
        node.ruin(record.id)
    votes = {n: n.status().get("counters", {}).get("votes_cast", 0) for n in nodes}
    c.start(down) if restart else c.kill(down)
    began, c.board.hold = now(), False
    with c.window("P2", nodes, serve=False):
        reports_loss(c, 10)
    voted = {f"n{s.node + 1}" for s in c.samples if s.time > began and (s.role == "leader" or s.votes > votes[nodes[s.node]])}
    c.expect("P4", not voted, f"{sorted(voted)} voted or led with a ruined record on their disks")
    c.note(c.details())
    return "lost or not"


@scenario(quick=["three"], three=dict(back=3), four=dict(back=4))
def blackout_returns(c, back):
    """All five lose power, on disks that lose nothing. Some return at once, and the rest later."""
    nodes = c.found()
    c.power_off(nodes)
    c.start(nodes[:back])
    c.due(f"after all five lost power and {back} returned whole")
    c.start(nodes[back:])


@scenario()
def outage_across_racks(c):
    """Three in different racks lose power, on disks that lose nothing. One of them returns."""
    nodes = c.found(racks="aabbc")
    c.power_off(down := [nodes[0], nodes[1], nodes[4]])
    c.start(down[:1])
    c.due("with two that kept their power and one that returned whole")
    c.start(down[1:])


@scenario(quick=True)
def add_under_load(c):
    """A member is added to a cluster whose log is so short that it writes a checkpoint every second or less."""
    c.found(3, flags="--retain-bytes 4MiB --segment-bytes 512KiB")
    c.board.flood, c.board.flood_keys = 8000, 500
    sleep(5)
    c.admin("cluster/member/add", {"peerURLs": [(new := c.machines[3]).peer_url]})
    c.join(new, c.nodes + [new])
    joined = until(new.ready, 30)
    state = {field: new.status().get(field) for field in ("loaded", "lacking_bytes", "log_bytes")}
    c.expect("P8 P37", joined, f"{new} has not joined after 30 s: {state}")
    c.quiet()
    c.whole("P37")


@scenario(quick=True)
def refill_under_load(c):
    """A member refills an empty disk while 8,000 more writes a second trim the log, and its sources fail."""
    c.found()
    c.board.flood, c.board.flood_keys = 8000, 100_000
    sleep(15)
    for crash_too in (False, True):
        c.power_off([node := some(c, 1)[0]])
        node.mount()
        c.start([node])
        began, flooded = now(), c.board.flooded
        if crash_too:
            sleep(0.5)
            c.kill(source := [c.leader()])
            c.start(source)
        c.stage(c.whole("P8 P34", 30), "no refill")
        c.note(f"refilled in {now() - began:.1f} s, beside {(c.board.flooded - flooded) / (now() - began):.0f} more writes a second")
        sleep(WINDOW)
