"""Scenarios in which the trouble lies around the nodes: in their mounts, their free space, their certificates, their callers and their operators."""

import os
import shutil
import signal
import socket
import subprocess
from time import monotonic as now, sleep

from clients import ALL
from cluster import LAB, WINDOW, members, shell, until
from scenarios import NETWORK, calm, reports_loss, scenario
from wire import PORT, TLS_PORT, Json


@scenario(quick=True)
def retried_lock(c):
    """Callers give up on Lock and Campaign, and call again with the same lease: first with no fault, and then with some."""
    c.found()
    c.board.retry_locks = True
    sleep(20)
    for round in NETWORK:
        round(c)
        c.stage(c.due(f"after {round.__name__}"), "writes did not resume")


# Disks that are mounted at the data directory, which is otherwise an empty mount point.

def mount(nodes):
    for node in nodes:
        node.data.mkdir(0o700, exist_ok=True)
        (disk := node.data.with_suffix(".disk")).mkdir(0o700, exist_ok=True)
        shell(f"mount --bind {disk} {node.data}")


def unmount(nodes):
    for node in nodes:
        shell(f"umount --lazy {node.data}")


def returns_on_other_directory(c, swap):
    """n1, n2 and n3 take writes alone, and lose power. n4 and n5 return, and n1 on a directory that is no witness to those writes."""
    calm(c, "P34")
    c.kill(c.nodes[3:])
    c.stage(c.due("with two killed"), "the three took no write")
    sleep(5)
    c.power_off(c.nodes[:3])
    swap()
    c.start(c.nodes[:1] + c.nodes[3:])
    sleep(12)
    c.note(c.details())
    c.start(c.nodes[1:3])


@scenario(quick=["mounted"], mounted=dict(late=True), unmounted=dict(late=False))
def disk_under_running_node(c, late):
    """n1's disk is mounted late, or is unmounted, while it runs. At its next start that is undone."""
    mount(first := c.machines[:1])
    c.found()
    c.vanishing = "P1 P34"
    if late:
        c.power_off(first)
        unmount(first)
        c.start(first)
        calm(c, "P34")
    sleep(WINDOW)
    (mount if late else unmount)(first)
    sleep(10)
    returns_on_other_directory(c, lambda: (unmount if late else mount)(first))


@scenario()
def original_of_a_copy(c):
    """n1 is moved to a copy of its files, and later starts on the original again."""
    first, c.vanishing = c.found()[0], "P1 P34"
    c.power_off([first])
    first.mount()
    shutil.copytree(first.earlier[-1], first.data, dirs_exist_ok=True)
    c.start([first])
    returns_on_other_directory(c, lambda: first.mount(earlier=True))


@scenario()
def rack_mounted_late(c):
    """Three start before their disks are mounted. A loss is reported, and the advice is to mount them."""
    mount(rack := c.machines[:3])
    c.found()
    c.may_be_lost = True
    c.power_off(rack)
    unmount(rack)
    c.start(rack)
    sleep(22)
    c.note(c.details())
    mount(rack)
    if not c.due("after the right disks were mounted under the running nodes", "P30"):
        c.kill(rack)
        c.start(rack)
        c.stage(c.due("after a restart on the right disks, none of which was damaged", "P1 P30"), "the cluster is stuck")


# Fails the reads that go past the page cache while the file FAILING exists, and leaves a mark in it. The faulty disk of
# `caulk-lab node` will not do here: it also fails the listing of the directory, and so the node never gets to its files.
FAILING_READS = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *into, size_t length, off64_t at) {
    if (fcntl(file, F_GETFL) & O_DIRECT && !truncate(getenv("FAILING"), 1)) return errno = EIO, -1;
    return syscall(SYS_pread64, file, into, length, at);
}
"""


@scenario(quick=True)
def read_errors_at_start(c):
    """Three lose power. For the first 2 s after their return every read of their disks fails. No byte is damaged."""
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", c.root / "failing.so"], input=FAILING_READS.encode(), check=True)
    rack = c.found()[:3]
    c.power_off(rack)
    for node, switch in zip(rack, switches := [c.root / f"{n}.failing" for n in rack]):
        switch.touch()
        node.environment = {"LD_PRELOAD": f"{c.root}/failing.so", "FAILING": str(switch)}
    c.start(rack)
    c.stage(until(lambda: all(switch.stat().st_size for switch in switches), 30), "no read could be made to fail")
    sleep(2)
    for switch in switches:
        switch.unlink()
    c.stage(c.due("after read errors that have passed", "P5 P6"), "the cluster is stuck")


@scenario(torn=dict(share=0.5), dropped=dict(share=0))
def last_sectors(c, share):
    """Three lose power at 8,000 writes a second. One returns, on a disk that takes 2 ms for a call, with half of the sectors
    of its last 1.2 s, or for comparison with none."""
    c.stage(LAB, "CAULK_LAB_BIN is not set")
    rack = c.found(lab=True)[:3]
    c.board.flood = 8000
    sleep(3)
    c.stage(c.power_off(rack, forget=rack[:1], seconds=1.2, tear=share), "the machine was too busy to forget less than 2 s")
    rack[0].steer(delay_ms=2)
    c.start(rack[:1])
    c.due(f"after one returned with {share:.0%} of its last sectors", "P5 P6")
    rack[0].steer()
    c.start(rack[1:])


# Disks that are small file systems of their own.

def small_disks(nodes, megabytes):
    for node in nodes:
        node.data.mkdir(0o700)
        shell(f"mount -t tmpfs -o size={megabytes}m,mode=700 small {node.data}")


@scenario()
def full_disk_everywhere(c):
    """Something else fills all five disks under load, and three lose power meanwhile. Then there is room again."""
    small_disks(c.machines[:5], 200)
    nodes = c.found()
    for _ in range(8):
        fillers = [node.fill() for node in nodes]
        sleep(1)
    c.power_off(nodes[:3])
    c.start(nodes[:3])
    sleep(4)
    c.note(c.details())
    for filler in fillers:
        filler.unlink()
    c.due("after there was room again", "P5 P41")


@scenario()
def full_disk_repair(c):
    """Three disks are full, though the log's newest file has room. Each comes back from a power cut with one flipped bit."""
    small_disks(rack := c.machines[:3], 300)
    c.found(flags="--segment-bytes 64MiB --verify-on-start full")
    records = [c.do(c.client.append()) for _ in rack]
    c.quiet()
    sleep(WINDOW)
    fillers = [node.fill() for node in rack]
    c.power_off(rack)
    for node, record in zip(rack, records):
        node.ruin(record.id)
    c.start(rack)
    c.board.hold = False
    c.due("with one flipped bit on each of three full disks", "P5 P6")
    for filler in fillers:
        filler.unlink()
    c.due("after there was room again", "P5 P41")


@scenario(own_log=dict(squeezed=False), filler=dict(squeezed=True))
def full_disk_after_absence(c, squeezed):
    """n5 is away while the others write more than the log holds. Its disk has room for one log but not for two, or, if something
    else has taken the rest, for none. The other four must go on, and it must return as soon as one log fits."""
    small_disks(c.machines[:5], 100)
    nodes = c.found(flags=f"--retain-bytes {16 if squeezed else 56}MiB --segment-bytes 2MiB")
    def write(megabytes):
        for _ in range(2 * megabytes):
            c.admin("kv/put", {"key": "/flood/large", "value": "x" * 500_000})
    write(60)
    calm(c)
    c.kill([away := nodes[4]])
    filler = squeezed and away.fill(spare=4 << 20)
    write(70)
    sleep(2 * WINDOW)
    c.start([away])
    if squeezed:
        with c.window("P5 P41", nodes[:4], serve=True):
            sleep(40)
        filler.unlink()
    c.stage(c.whole("P8 P41"), "it did not return")


@scenario(quick=True)
def restore(c):
    """Every member is restored from one backup, and is started as etcd's guide has it, with no --initial-cluster."""
    nodes, c.vanishing = c.found(), "P42"
    c.quiet()
    sleep(WINDOW)
    c.stage(c.expect("P42", c.caulk("backup", "take", "--dir", c.root / "backups").returncode == 0, "no backup"), "no backup")
    c.kill(nodes)
    file, began = next((c.root / "backups").glob("*.caulk")), now()
    for node in nodes:
        shutil.rmtree(node.data)
        done = c.caulk("restore", file, "--name", node.name, "--data-dir", node.data, "--run-dir", node.memory,
                       "--initial-cluster", members(nodes), "--initial-cluster-token", "second", "--bump-revision", 10**9)
        c.stage(c.expect("P42", done.returncode == 0, f"restore fails: {done.stdout[-300:]}"), "no restore")
        node.peers = []
    c.start(nodes)
    kept = until(lambda: (op := c.do(c.client.read(ALL, "final"))).views and op, 30)
    c.stage(c.expect("P42", kept, "the restored cluster does not serve"), "no restore")
    c.recoveries.append((began, kept, "", False, "P42"))
    c.board.hold = False
    c.due("after a restore", "P42")
    sleep(5)
    c.power_off(nodes[:3], forget=nodes[:3])
    c.start(nodes[:3])


@scenario()
def recover_with_users(c):
    """Authentication is on, all five lose power, and three disks are wiped. Only someone who has the machines may run `recover`,
    and the users are still needed after it."""
    nodes, c.may_be_lost = c.found(users=True), True
    c.power_off(nodes)
    for node in nodes[:3]:
        node.mount()
    c.start(nodes)
    c.stage(reports_loss(c), "no loss is reported")
    (secret := c.root / "secret").write_bytes(os.urandom(32))
    for flags in ((), ("--admin-secret-file", secret)):
        refused = c.caulk("recover", "--accept-loss", *flags, timeout=200).returncode
        c.stage(c.expect("P22 P27", refused, f"recover obeys a caller who is no administrator {flags}"), "it was recovered")
    for node in nodes:
        (node.memory / "admin-secret").touch(0o600)
        (node.memory / "admin-secret").write_bytes(secret.read_bytes())
    c.recover(all_survive=True, flags=("--admin-secret-file", secret))
    sleep(5)


@scenario()
def power_cut_after_recover(c):
    """Three are wiped. As soon as `recover` is done, the two that it rests on, and one more, lose power and their last syncs."""
    nodes, c.may_be_lost = c.found(), True
    c.power_off(nodes[2:])
    for node in nodes[2:]:
        node.mount()
    c.start(nodes[2:])
    c.stage(reports_loss(c), "no loss is reported")
    c.recover(all_survive=True)
    c.power_off(nodes[:3], forget=nodes[:3], seconds=0.5, tear=True)
    c.start(nodes[:3])


@scenario()
def clean_shutdown(c):
    """All five are shut down in good order, and lose power. One never starts again until the others have had their time."""
    nodes = c.found()
    c.kill(nodes, signal.SIGTERM)
    c.power_off(nodes)
    c.start(nodes[:4])
    c.due("after a clean shutdown of all five, and the return of four")
    c.start(nodes[4:])


@scenario()
def down_during_replacements(c):
    """n5 is down while n1 and n2 are replaced. It returns, and has only the two newcomers to make a majority with."""
    nodes = c.found()
    c.kill(nodes[4:])
    for old, new in zip(nodes, c.machines[5:7]):
        c.remove(old)
        c.kill([old])
        c.board.targets[old.number] = False
        c.add(new)
        sleep(WINDOW)
    sleep(2 * WINDOW)
    c.kill(nodes[2:4])
    c.start(nodes[4:])
    c.due("with three healthy voters, of which one had not heard of the other two")
    c.start(nodes[2:4])


def der(tag, *parts):
    body = b"".join(parts)
    return bytes([tag, len(body)] if len(body) < 128 else [tag, 0x81, len(body)]) + body


def show_tangled_chain(host, port):
    """Begins a handshake of TLS 1.2, which needs no key, and sends nine authorities of one name and 15,000 entries of one byte."""
    def certificate(number):
        dates, name = der(0x30, der(0x17, b"000101000000Z"), der(0x17, b"491231000000Z")), der(0x30, b"x")
        constraints = der(0x30, der(6, b"\x55\x1d\x13"), der(4, der(0x30, der(1, b"\xff") if number else b"")))
        body = der(0x30, der(0xA0, der(2, b"\2")), der(2, b"\1"), der(0x30), name, dates, name, der(0x30, bytes([number])),
                   der(0xA3, der(0x30, constraints)))
        return der(0x30, body, der(0x30), der(3, b"\0"))

    def sized(width, data):
        return len(data).to_bytes(width, "big") + data

    def records(data):
        return b"".join(b"\x16\3\3" + sized(2, data[at:at + 16384]) for at in range(0, len(data), 16384))

    extensions = b"\0\x0a\0\4\0\2\0\x17" b"\0\x0b\0\2\1\0" b"\0\x0d\0\6\0\4\4\3\x08\4" b"\0\x17\0\0"
    hello = b"\3\3" + os.urandom(32) + b"\0" + sized(2, b"\xc0\x2b\xc0\x2f") + b"\1\0" + sized(2, extensions)
    stranger = socket.create_connection((host, port), 5, ("10.0.0.200", 0))
    stranger.sendall(records(b"\1" + sized(3, hello)))
    stranger.recv(65536)
    chain = [*map(certificate, range(10))] + [b"\0"] * 15000
    stranger.sendall(records(b"\x0b" + sized(3, sized(3, b"".join(sized(3, each) for each in chain)))))
    return stranger


@scenario()
def tls_stranger(c):
    """A stranger with no key shows three nodes a chain of certificates that is costly to search."""
    nodes = c.found(tls=True)
    shell("ip address add 10.0.0.200/24 dev switch")
    with c.window("P26", nodes, serve=True):
        strangers = [show_tangled_chain(node.host, port) for node, port in zip(nodes, (PORT + 1, PORT + 1, TLS_PORT))]
        sleep(1)
        for node in nodes:
            c.expect("P26", node.status(), f"{node} does not answer /status after one message from a stranger")
        sleep(5)
    for stranger in strangers:
        stranger.close()


@scenario()
def tls_revoked(c):
    """A certificate is revoked, in a list of version 1 as `openssl ca -gencrl` writes it. It must open no new connection, also
    after a restart, and the other clients must go on."""
    nodes = c.found(tls=True)
    def thief_writes(node, **facts):
        return c.do(c.client.write(("/a/probe/0",), node=node.number, **facts), Json(c.certificates, "thief")).wrote
    c.stage(thief_writes(nodes[0]), "the certificate did not work to begin with")
    c.openssl("ca -config version-1.cnf -revoke thief.pem")
    c.openssl("ca -config version-1.cnf -gencrl -out next.pem")
    (c.certificates / "next.pem").rename(c.certificates / "revoked.pem")
    for restart in (False, True):
        if restart:
            c.kill(nodes)
            c.start(nodes)
            c.stage(c.due("after a restart with the new list"), "the nodes did not return")
        for node in nodes:
            thief_writes(node, trespass=True, user="a revoked certificate")
