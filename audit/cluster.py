"""The dealer of faults: up to eight machines on one switch, each with a network stack, a disk and a memory of its own.

It runs in fresh network, mount and process namespaces (see `run`), so the host is not touched and nothing outlives it.
"""

import asyncio
import collections
import contextlib
import http.client
import itertools
import json
import os
import pickle
import random
import re
import shutil
import signal
import struct
import subprocess
import threading
import traceback
from time import monotonic as now, sleep

import clients
from clients import ALL, HOSTS, WINDOW, Board, Client, prefix
from wire import PORT, TLS_PORT, Json, varint

CAULK, LAB = os.environ.get("CAULK_BIN"), os.environ.get("CAULK_LAB_BIN")
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith(("CAULK_", "ETCD_"))}
BLOCK, SECTOR = 4096, 512
SHORT_LOG = "--retain-bytes 24MiB --segment-bytes 2MiB --scrub-interval 5s"
LONG_LOG = "--retain-bytes 1GiB --segment-bytes 4MiB"  # nothing is trimmed, so that damage can be aimed
Sample = collections.namedtuple("Sample", "time node run state role damaged found votes")


class NotStaged(Exception):
    """The scenario could not be set up. What was recorded until then is still judged."""


class LoneVoterChangeRefused(NotStaged):
    """caulk will not make a change to or from one voter."""


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def until(condition, seconds):
    deadline = now() + seconds
    while not (result := condition()) and now() < deadline:
        sleep(0.02)
    return result


def members(nodes):
    return ",".join(f"{n.name}={n.peer_url}" for n in nodes)


def places_of(value, data):
    at = -len(value)
    while (at := data.find(value, at + len(value))) >= 0:
        yield at


class Node:
    def __init__(self, number, root):
        self.number, self.name, self.host = number, f"n{number + 1}", HOSTS[number]
        self.url, self.peer_url = f"http://{self.host}:{PORT}", f"http://{self.host}:{PORT + 1}"
        self.tls_url, self.environment = f"https://{self.host}:{TLS_PORT}", {}
        self.identity = ""  # flags in place of the usual --name
        self.flags = ""  # its own, which override the cluster's
        self.was_replaced = False
        self.data, self.output = root / self.name, root / f"{self.name}.log"
        self.memory, self.side = root / "memory" / self.name, root / "memory" / f"{self.name}.side"
        self.cache = root / "memory" / f"{self.name}.cache"
        self.process, self.rack, self.peers, self.paused, self.earlier = None, None, [], False, []
        self.stack = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 3000"], stdout=subprocess.PIPE)
        self.stack.stdout.readline()
        self.inside = f"nsenter --net=/proc/{self.stack.pid}/ns/net"
        shell(f"""ip link add {self.name} up master switch type veth peer eth0 netns {self.stack.pid}
                  {self.inside} sh -c 'ip address add {self.host}/24 dev eth0; ip link set eth0 up; ip link set lo up'""")

    def __repr__(self):
        return self.name

    def get(self, path, timeout=2):
        """The HTTP status and the body, or zero and nothing."""
        with contextlib.suppress(OSError, http.client.HTTPException):
            with contextlib.closing(http.client.HTTPConnection(self.host, PORT, timeout=timeout)) as link:
                link.request("GET", path)
                return (answer := link.getresponse()).status, answer.read()
        return 0, b""

    def status(self):
        code, body = self.get("/status")
        return json.loads(body) if code == 200 else {}

    def ready(self):
        return self.get("/readyz")[0] == 200

    def files(self, kind=""):
        return sorted(self.data.glob(f"{kind}*"))

    def find(self, id):
        """(file, offset) for each intact copy of this value."""
        value, found = clients.value_of(id).encode("latin-1"), []
        for path in self.files():
            with contextlib.suppress(FileNotFoundError):
                data = path.read_bytes()
                places = set(places_of(value, data))
                if path.name.startswith("log-"):
                    # A long entry has a milestone of 8 bytes at the start of each block.
                    joined = b"".join(data[at + 8:at + BLOCK] for at in range(0, len(data), BLOCK))
                    places.update(at + 8 * (1 + at // (BLOCK - 8)) for at in places_of(value, joined))
                found += [(path, at) for at in sorted(places)]
        return found

    def ruin(self, id):
        """Flips a bit in each copy of a value."""
        if not (found := self.find(id)):
            raise NotStaged(f"{id} is not on {self.name}'s disk")
        for path, at in found:
            patch(path, at + 1, bytes([id.encode()[0] ^ 1]))

    def harm(self, how):
        """Random damage to one file."""
        kind = random.choice(["log-"] * 4 + ["meta-", "checkpoint-"])
        with contextlib.suppress(FileNotFoundError, IndexError, ValueError):  # a running node removes files
            data = (path := random.choice(self.files(kind))).read_bytes()
            at, block = random.randrange(len(data)), random.randrange(len(data)) // BLOCK * BLOCK
            if how == "flip":
                patch(path, at, bytes([data[at] ^ 1 << random.randrange(8)]))
            elif how == "zero":
                patch(path, block, bytes(BLOCK))
            elif how == "misplace":
                other = random.choice(self.files(kind)).read_bytes()
                patch(path, block, other[random.randrange(len(other)) // BLOCK * BLOCK:][:BLOCK])
            else:
                os.truncate(path, at) if how == "cut" else path.unlink()
            return f"{how} {self.name}/{path.name[:20]}"

    def image(self, cached=None):
        """{name: (inode, time of change, bytes)}. The node must be stopped for this to be one instant."""
        image = {}
        for path in self.files():
            with contextlib.suppress(FileNotFoundError):
                stat, old = path.stat(), (cached or {}).get(path.name)
                fresh = old and old[:2] == (stat.st_ino, stat.st_ctime_ns)
                image[path.name] = old if fresh else (stat.st_ino, stat.st_ctime_ns, path.read_bytes())
        return image

    def put_back(self, image, keep=0.0):
        """Returns to an image, in place. Each sector that was written since stays with the probability `keep`."""
        names = {inode: name for name, (inode, _, _) in image.items()}
        present = {path.stat().st_ino: path for path in self.files()}
        for inode, path in present.items():
            path.rename(self.data / f"back-{inode}") if inode in names else path.unlink()
        for name, (inode, _, old) in image.items():
            path, data = self.data / name, bytearray(old)
            if inode in present:
                new = (self.data / f"back-{inode}").rename(path).read_bytes()
                if keep and name[:20] == present[inode].name[:20] and new != old:
                    for at in range(0, min(len(old), len(new)), SECTOR):
                        if random.random() < keep:
                            data[at:at + SECTOR] = new[at:at + SECTOR]
            path.touch(0o600)
            patch(path, 0, data)
            os.truncate(path, len(data))

    def mount(self, earlier=False):
        """Puts an empty disk in place of the present one, which is kept, or the last that was kept."""
        wanted = self.earlier.pop() if earlier else None
        self.earlier.append(self.data.rename(self.data.with_name(f"{self.name}.{random.getrandbits(32)}")))
        wanted.rename(self.data) if wanted else self.data.mkdir(0o700)

    def fill(self, spare=0):
        """Something else takes the rest of a disk that is a file system of its own. Returns that file."""
        with open(path := self.data / "something-else", "ab") as file:
            if (room := shutil.disk_usage(self.data).free - spare) > 0:
                with contextlib.suppress(OSError):  # the node took some of it meanwhile
                    for at in range(0, room, 1 << 20):
                        os.write(file.fileno(), bytes(min(room - at, 1 << 20)))
        return path

    def steer(self, reads=0.0, writes=0.0, syncs=0.0, full=False, stalled=False, delay_ms=0):
        """Orders for the faulty disk of `caulk-lab node`: shares of calls that fail, and the rest.

        They are the simulator's `Faults`, in postcard. A node that cannot decode them ends.
        """
        orders = struct.pack("<4d", reads, writes, syncs, 0) + (b"\1\0" if full else b"\0") + bytes([0, 0, stalled, 0])
        (self.side / "next").write_bytes(orders + varint(delay_ms * 10**6) + b"\0")
        (self.side / "next").rename(self.side / "faults")


def patch(path, at, data):
    with open(path, "r+b") as file:
        file.seek(at)
        file.write(data)
        os.fdatasync(file.fileno())


class Cluster:
    def __init__(self, root):
        self.root, self.began, self.board = root, now(), Board.shared()
        (root / "memory").mkdir()
        shell(f"""mount -t tmpfs -o mode=700 memory {root}/memory
                  ip link set lo up; ip link add switch up type bridge; ip address add 10.0.0.100/24 dev switch
                  echo 1 > /proc/sys/net/ipv4/tcp_tw_reuse""")
        self.machines, self.nodes = [Node(i, root) for i in range(len(HOSTS))], []
        self.samples, self.facts, self.notes, self.windows, self.recoveries = [], [], [], [], []
        self.vanishing = "P1"  # the promise that is broken if an acknowledged write vanishes
        self.may_be_lost, self.slowest, self.costs, self.measured, self.certificates = False, 0, [], [], None
        self.after_blackout = "resume"  # so that a blackout is reported only for something that a disk shows
        self.fleet = None  # a lock, from which the nodes take their flags
        self.clears_records = True
        self.has_forgotten = False  # some disk may be on record for dropping syncs
        self.board.hold, self.board.flood, self.board.flood_keys = True, 3000, 5000
        callers = {"j": 64, "w": 0, "g": 16}
        self.children = [self.fork(clients.record, name, self.board, n, root / f"{name}.record") for name, n in callers.items()]
        self.children.append(self.fork(clients.flood, self.board))
        self.client, self.loop = Client("d", Json(), self.board), asyncio.new_event_loop()
        for node in self.machines:
            threading.Thread(target=self.monitor, args=(node,), daemon=True).start()

    @staticmethod
    def fork(body, *arguments):
        if pid := os.fork():
            return pid
        try:
            body(*arguments)
            os._exit(0)
        except BaseException:
            traceback.print_exc()
            os._exit(1)

    def do(self, call, wire=None):
        """One of the dealer's own calls, on a new connection: it would not notice that an idle one had been closed."""
        self.client.wire = wire or Json()
        result = self.loop.run_until_complete(call)
        for _, writer in itertools.chain(*self.client.wire.idle.values()):
            writer.close()
        return result

    def together(self, calls):
        """Several of the dealer's own calls, side by side."""
        async def gather():
            return await asyncio.gather(*calls)
        return self.do(gather())

    def note(self, text):
        self.notes.append((now(), text))

    def expect(self, promises, held, complaint):
        """A check that the dealer makes itself."""
        self.facts.append((promises, bool(held), now(), complaint))
        if not held:
            self.note(f"BROKEN {promises}: {complaint}")
        return held

    def timed(self, promise, what, seconds, worded, decided=0):
        """A time that the promise puts at `worded` or less. Where a fix has knowingly raised it to `decided`, a time between the
        two is reported as that fix's cost, and only one above both counts as broken."""
        text = f"{what} {seconds:.2f} s"
        if self.expect(promise, seconds < max(worded, decided), f"{text}, against {max(worded, decided):g} s") and seconds >= worded:
            self.costs.append((promise, f"{text}, against {worded:g} s as worded and {decided:g} s as decided"))
        elif seconds < worded:
            self.measured.append(text)

    def monitor(self, node):
        heard = now()
        while True:
            sleep(0.1)
            process = node.process
            if not process or node.paused:
                heard = now()
            elif process.poll() is not None and node.process is process:
                node.process = None
                self.expect("P28", False, f"{node} exited with {process.returncode}: {node.output.read_text()[-300:]}")
            elif status := node.status():
                heard, counters = now(), status["counters"]
                self.samples.append(Sample(heard, node.number, process.pid, status["state"], status["role"],
                                           {"disk" if it["kind"] == "disk" else "files" for it in status["damage"]},
                                           counters["damage_found"], counters["votes_cast"]))
                if status["state"] == "lost" and not self.may_be_lost:
                    self.may_be_lost = True
                    self.expect("P6", False, f"{node} reports a loss, and there is none: {status['detail']}")
            elif now() > heard + 20 and node.process is process:
                heard = now()
                self.expect("P28", False, f"{node} has not answered /status for 20 s")

    # Processes

    def found(self, size=5, racks="", flags=SHORT_LOG, users=False, lab=False, tls=False):
        if tls:
            self.certify()
        self.flags, self.lab, self.nodes = flags.split(), lab, self.machines[:size]
        for node, rack in itertools.zip_longest(self.nodes, racks):
            node.rack, node.peers, self.board.targets[node.number] = rack, list(self.nodes), True
        self.start(self.nodes)
        self.stage(until(lambda: all(n.status() for n in self.nodes), 30), "the nodes did not start")
        self.stage(self.caulk("init").returncode == 0, "caulk init failed")
        if users:
            self.admin("auth/user/add", {"name": "root", "password": "x"})
            self.admin("auth/user/grant", {"user": "root", "role": "root"})
            self.admin("auth/enable", {})
            self.board.token = self.admin("auth/authenticate", {"name": "root", "password": "x"})["token"].encode()
        self.board.hold = False
        self.stage(self.writes_resume(30), "no write was taken")
        sleep(WINDOW + 1)
        return self.nodes

    def certify(self):
        """Members and recorded clients will speak TLS. The dealer and the flood keep to a second port, in plain text."""
        (folder := self.root / "certificates").mkdir()
        (folder / "index").touch()
        (folder / "number").write_text("01\n")
        settings = "[ca]\ndefault_ca=it\n[it]\ndatabase=index\ncertificate=ca.pem\nprivate_key=ca.key\ndefault_md=sha256\ndefault_crl_days=2\n"
        (folder / "version-1.cnf").write_text(settings)
        (folder / "version-2.cnf").write_text(settings + "crlnumber=number\n")
        self.certificates, new = folder, "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
        self.openssl(f"{new} -keyout ca.key -out ca.pem -subj /CN=ca")
        for name, host in [*((n.name, n.host) for n in self.machines), *((name, "10.0.0.100") for name in ("client", "thief", "root"))]:
            self.openssl(f"{new} -keyout {name}.key -out {name}.pem -subj /CN={name} -CA ca.pem -CAkey ca.key "
                         f"-addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{host}")
        self.openssl("ca -config version-2.cnf -gencrl -out revoked.pem")
        for node in self.machines:
            node.peer_url = node.peer_url.replace("http:", "https:")

    def openssl(self, words):
        subprocess.run(["openssl", *words.split()], cwd=self.certificates, check=True, capture_output=True)

    @staticmethod
    def stage(condition, complaint):
        if not condition:
            raise NotStaged(complaint)

    def start(self, nodes):
        self.note(f"start {nodes}")
        for node in nodes:
            node.data.mkdir(0o700, exist_ok=True)
            program = [LAB, "node", "--side-dir", node.side] if self.lab else [CAULK, "serve"]
            urls = node.url + f",{node.tls_url}" * bool(self.certificates)
            flags = f"""{node.identity or f"--name {node.name}"} --listen-client-urls {urls} --listen-peer-urls {node.peer_url}
                        {f"--initial-cluster {members(node.peers)}" if node.peers else ""} --allow-plain-text
                        --bcrypt-cost 4 --watch-progress-notify-interval 500ms {f"--rack {node.rack}" if node.rack else ""}"""
            if self.fleet:
                flags = f"--fleet {self.fleet} --cluster one --machine {node.host}"
            if folder := self.certificates:
                flags += f" --client-crl-file {folder}/revoked.pem"
                for port in ("--", "--peer-"):
                    flags += f" {port}cert-file {folder}/{node}.pem {port}key-file {folder}/{node}.key {port}trusted-ca-file {folder}/ca.pem"
            with open(node.output, "ab") as output:
                node.process = subprocess.Popen(
                    [*node.inside.split(), *program, "--data-dir", node.data, "--run-dir", node.memory, *flags.split(), *self.flags,
                     *node.flags.split()],
                    stdin=subprocess.DEVNULL, stdout=output, stderr=output,
                    env=ENVIRONMENT | {"CACHE_DIRECTORY": str(node.cache), "CAULK_AFTER_BLACKOUT": self.after_blackout} | node.environment)

    def kill(self, nodes, how=signal.SIGKILL):
        """Returns a time by which they were all dead."""
        self.note(f"{how.name} {nodes}")
        processes = [node.process for node in nodes if node.process]
        for node in nodes:
            node.process, node.paused = None, False
        for process in processes:
            process.send_signal(how)
        for process in processes:
            process.wait(60)
            self.facts.append(("P28", True, now(), ""))
        return now()

    def pause(self, nodes):
        for node in nodes:
            node.paused = True
            node.process.send_signal(signal.SIGSTOP)
        for node in nodes:
            os.waitid(os.P_PID, node.process.pid, os.WSTOPPED)  # all its writes to the disk have returned

    def resume(self, nodes):
        for node in nodes:
            node.process.send_signal(signal.SIGCONT)
            node.paused = False

    def images(self, nodes):
        """When it was, and what each disk held then. Running nodes stand still only while their newest files are read."""
        running, images = [n for n in nodes if n.process], {n: n.image() for n in nodes}
        images = {n: n.image(images[n]) for n in nodes}
        for image in images.values():  # a file's time of change is too coarse for the files that are in use
            for name in sorted(image, key=lambda name: image[name][1])[-8:]:
                del image[name]
        moment = now()
        self.pause(running)
        images = {n: n.image(images[n]) for n in nodes}
        self.resume(running)
        return moment, images

    def power_off(self, nodes, forget=(), seconds=1.0, tear=False, silent=False):
        """The disks of `forget` drop the syncs of their last `seconds`. With `tear`, some of the sectors land: that share, if it is a number."""
        if forget:
            moment, images = self.images(forget)
            sleep(max(0, moment + seconds - now()))
        if silent:
            self.cut(*[[n] for n in nodes], self.others(nodes))
        dead = self.kill(nodes)
        for node in nodes:
            shutil.rmtree(node.memory, ignore_errors=True)
        if forgot := forget and dead - moment < WINDOW - 0.1:  # on a busy machine it can take too long
            keeps = {node: random.choice([0, 0, 0.5, 0.99]) if tear is True else tear or 0 for node in forget}
            for node in forget:
                node.put_back(images[node], keeps[node])
            self.has_forgotten = True
        for node in nodes if self.clears_records else ():  # each outage chooses afresh which disks forget. This clears the record once the node has recovered
            for record in [*node.data.glob("drops-syncs"), *node.cache.glob("drops-syncs-*")]:
                record.unlink()
        self.note(f"power off {nodes}" + (f"; the share of the last {dead - moment:.1f} s that stays: {keeps}" if forgot else ""))
        return forgot

    # The network. Packets vanish, and nobody gets a reset. Clients reach every node.

    def drop(self, pairs, percent=100, larger_than=0):
        some = f"numgen random mod 100 < {percent}" * (percent < 100) + f" meta length > {larger_than}" * bool(larger_than)
        rules = "".join(f"ip saddr {a.host} ip daddr {b.host} {some} drop; " for a, b in pairs)
        shell(f"nft 'flush ruleset; table bridge t {{ chain c {{ type filter hook forward priority 0; {rules}}}; }}'")

    def cut(self, *sides):
        self.drop([(a, b) for one, other in itertools.permutations(sides, 2) for a in one for b in other])
        self.note(f"cut {list(sides)}")

    def heal(self):
        self.drop([])
        self.note("heal")

    # Looking, and waiting

    def others(self, nodes):
        return [n for n in self.nodes if n not in nodes]

    def leader(self):
        leader = until(lambda: next((n for n in self.nodes if n.status().get("role") == "leader"), None), 30)
        self.stage(leader, "there is no leader")
        return leader

    def states(self, nodes=None):
        return {n.name: n.status().get("state", "down") for n in nodes or self.nodes}

    def details(self):
        return "; ".join(f"{n} {s['state']}: {s['detail'][:150]}" for n in self.nodes if (s := n.status()))

    def caulk(self, *arguments, nodes=None, timeout=90):
        settings = {"CAULK_ENDPOINTS": ",".join(n.tls_url if self.certificates else n.url for n in nodes or self.nodes)}
        if folder := self.certificates:
            settings |= {"CAULK_CACERT": f"{folder}/ca.pem", "CAULK_CERT": f"{folder}/root.pem", "CAULK_KEY": f"{folder}/root.key"}
        done = subprocess.run([CAULK, *map(str, arguments)], env=ENVIRONMENT | settings, text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=timeout)
        self.note(f"caulk {' '.join(map(str, arguments))}: exit {done.returncode}\n{done.stdout}".strip())
        return done

    def admin(self, path, ask):
        for _ in range(100):
            op, answer = self.do(self.client.call("admin", path, ask, self.leader().number, timeout=30))
            if not op.error or "already exists" in op.error or "not found" in op.error:
                return answer
            if "--allow-lone-voter-changes" in op.error:
                raise LoneVoterChangeRefused(op.error)
            sleep(0.2)
        raise NotStaged(f"{path}: {op.error}")

    def writes_resume(self, seconds, since=None):
        """How long it took until a write that was sent from now on, or `since`, was acknowledged, or None."""
        began = since or now()
        return now() - began if until(lambda: self.board.acked > began, began + seconds - now()) else None

    def due(self, why, promises="P5", since=None):
        """A majority is healthy, or can be repaired, from now on, or `since`."""
        took = self.writes_resume(30, since)
        self.slowest = max(self.slowest, took or 30)
        self.note(f"writes resumed after {took:.2f} s" if took else "writes did not resume")
        return self.expect(promises, took, f"no write in 30 s {why}. {'' if took else self.details()}")

    def whole(self, promises="P6", seconds=60):
        """Every member repairs itself."""
        def lacking():
            return {n: n.status().get("lacking_bytes") for n in self.nodes if not n.ready()}
        deadline = now() + seconds
        while not (done := until(lambda: all(n.ready() for n in self.nodes), min(10, deadline - now()))) and now() < deadline:
            self.note(f"not ready, and the bytes that they lack: {lacking()}")
        for node in () if done else self.nodes:
            self.note(f"{node} says {node.get('/readyz')[1]} and {json.dumps(node.status())}")
        return self.expect(promises, done, f"not all are in service after {seconds} s. {'' if done else f'{lacking()} {self.details()}'}")

    @contextlib.contextmanager
    def window(self, promises, nodes, serve):
        """While the block runs, these nodes must refuse all writes, or `serve` them all."""
        began = now()
        yield
        self.windows.append((promises, began, now(), {n.number for n in nodes}, serve))

    def quiet(self):
        """Stops the load, and waits for the calls that are under way."""
        self.board.hold, last = True, None
        while last != (last := self.board.acked):
            sleep(0.5)

    # Blackouts

    def mend_caches(self) -> None:
        """Each round chooses afresh which disks forget. Once enough are on record for that, every blackout must be reported (L850).
        So this does as the manual says, and beforehand: during the outage it would be too late (L1109)."""
        if self.has_forgotten and self.whole():
            if len(caught := [n for n in self.nodes if n.files("drops-syncs")]) > len(self.nodes) / 2:
                self.kill(caught)
                for node in caught:
                    (node.data / "drops-syncs").unlink()
                self.start(caught)
                self.whole()
            self.has_forgotten = False

    def reports_torn_tail(self, hurt: list[Node]) -> bool:
        """K3: a minority has torn entries that its metadata names, and that had reached nobody else. The disks would look the same
        if the others had acknowledged and dropped them, so P2 demands a report."""
        statuses = {n: n.status() for n in self.nodes}
        if not all(s.get("state") == "lost" and s.get("loss") for s in statuses.values()):
            return False
        end = max(statuses[n]["last_index"] for n in self.others(hurt))
        return all(not loss["certain"] and loss["first"] > end and "finished writing further" in loss["reason"]
                   and {*re.findall(r"\bn\d\b", loss["reason"])} <= {n.name for n in hurt}
                   for loss in (s["loss"] for s in statuses.values()))

    def end_blackout(self, hurt: list[Node], may_stage_k3: bool) -> bool:
        """Starts all. Writes are due, and none may report a loss. Returns False if it was K3, from which every write must be recovered."""
        was_allowed, self.may_be_lost, dark = self.may_be_lost, True, now()  # reports are judged here, and not by the monitor
        self.start(self.nodes)
        back = now()
        until(lambda: self.board.acked > back or self.reports_torn_tail(hurt), 30)
        if is_k3 := may_stage_k3 and self.board.acked < dark and self.reports_torn_tail(hurt):
            self.costs.append(("P6", f"{hurt} tore entries that nobody else had, which needed a person (K3)"))
            self.recover(all_survive=True)
            self.whole()
        else:
            self.due("after all lost power and returned damaged", "P5 P6", since=back)
        self.may_be_lost = was_allowed
        reporters = sorted({f"n{s.node + 1}" for s in self.samples if s.time > dark and s.state == "lost"})
        self.expect("P6", was_allowed or is_k3 or not reporters, f"{reporters} reported a loss, and there is none")
        return not is_k3

    # Members, and the way out of a refusal

    def add(self, node, learner=False):
        self.admin("cluster/member/add", {"peerURLs": [node.peer_url], "isLearner": learner})
        self.join(node, self.nodes + [node])
        self.stage(until(lambda: node.status().get("loaded") if learner else node.ready(), 60), f"{node} did not join")

    def join(self, node, members):
        self.nodes, node.peers, self.board.targets[node.number] = members, members, True
        self.start([node])

    def remove(self, node):
        """It is left running, and clients go on calling it."""
        id = next(m["ID"] for m in self.admin("cluster/member/list", {})["members"] if node.peer_url in m["peerURLs"])
        self.admin("cluster/member/remove", {"ID": id})
        self.nodes = self.others([node])
        self.note(f"removed {node}")

    def recover(self, all_survive, flags=()):
        """`all_survive` says that every acknowledged write has an intact copy."""
        self.quiet()
        sleep(WINDOW)  # a leader takes over a second to notice that it has lost its majority
        for _ in range(2):  # "If more damage comes to light, run it again."
            plan, keep = self.caulk("recover", *flags), ()
            if "\nBranch " in "\n" + plan.stdout:
                keep = "--keep", self.choose_branch(flags)
                plan = self.caulk("recover", *flags, *keep)
            self.expect("P31", not self.do(self.client.write(("/a/probe/0",))).wrote, "a write was taken after a dry run")
            began, done = now(), self.caulk("recover", "--accept-loss", *flags, *keep, timeout=200)
            if not done.returncode:
                break
        if self.expect("P31", done.returncode == 0, f"recover --accept-loss failed: {done.stdout[-300:]}"):
            shown, applied = ([*map(int, re.findall(r"^Kept .* entry (\d+)", it.stdout, re.M))] or [0] for it in (plan, done))
            self.expect("P31", min(applied) >= shown[0], f"the dry run kept entry {shown}, and --accept-loss only {applied}")
            kept = until(lambda: (op := self.do(self.client.read(ALL, "final"))).views and op, 10)
            self.stage(self.expect("P31", kept, "no read succeeds after recover"), "recover did not work")
            self.recoveries.append((began, kept, plan.stdout + done.stdout, all_survive, "P31"))
            self.board.hold = False
            self.due("after recover", "P31")

    def choose_branch(self, flags):
        """As an operator would, by what the command prints and a client knows: the branch with the key of the last acknowledged
        write, and among equals the later leader's."""
        guessed = self.caulk("recover", "--accept-loss", *flags, timeout=200).returncode == 0
        self.stage(self.expect("P10 P31", not guessed, "recover shows two branches, and then picks one itself"), "recover guessed")
        text = self.caulk("recover", "--all-keys", *flags).stdout
        branches = re.findall(r"^Branch +(\S+) .*term (\d+)\.\n((?: .*\n)*)", text, re.M)
        self.stage(self.expect("P31", branches, f"recover no longer shows its branches: {text[-300:]}"), "no branch to choose")
        self.measured.append(f"recover asked which of {len(branches)} branches to keep")
        return max(branches, key=lambda branch: (self.board.last_key.decode() in branch[2].split(), int(branch[1])))[0]

    # The end

    def settle(self):
        """Reads everything back from every member, and then has their files verified."""
        self.board.hold = False
        if not (self.due("with every member back") and self.whole()):
            return
        self.expect("P29", self.caulk("status").returncode == 0, "caulk status fails though writes are taken")
        self.quiet()
        def leased():
            op = self.do(self.client.read(prefix("/a/lease/"), node=self.nodes[0].number))
            return op.error or op.views[0][2]
        self.expect("P17", until(lambda: not leased(), 45), "leases outlive their last renewal by far")
        last = self.do(self.client.write(("/a/probe/0",), node=self.nodes[0].number))
        self.expect("P16", until(lambda: self.board.watched >= last.rev, 30), "a watch does not reach the last revision")
        hashes = set()
        for node in self.nodes:
            self.do(self.client.read(ALL, "final", node=node.number))
            caught_up = until(lambda: self.do(self.client.read(("/a/", ""), "stale", node=node.number)).rev >= last.rev, 30)
            self.expect("P20", caught_up, f"{node} does not catch up")
            self.do(self.client.read(ALL, "copy", node=node.number))
            if answer := self.do(self.client.call("hash", "maintenance/hashkv", {"revision": last.rev}, node.number))[1]:
                hashes.add(answer.get("hash"))
        self.expect("P20", len(hashes) <= 1, f"the members' hashes at revision {last.rev} differ")
        self.kill(self.nodes, signal.SIGTERM)
        node = random.choice(self.nodes)
        before, done = node.image(), self.caulk("inspect", "--data-dir", node.data)
        self.expect("P39", node.image() == before, "caulk inspect changed a file")
        self.expect("P38", done.returncode == 0, f"{node} is in service with damage: {done.stdout[-300:]}")

    def finish(self):
        """The record."""
        self.board.stop = True
        self.kill([n for n in self.machines if n.process])
        self.stage(not any([os.waitpid(pid, 0)[1] for pid in self.children]), "a process of clients failed")
        ops = self.client.ops + [op for path in self.root.glob("*.record") for op in pickle.loads(path.read_bytes())]
        return {"ops": sorted(ops, key=lambda op: op.end), "samples": self.samples, "facts": self.facts, "windows": self.windows,
                "recoveries": self.recoveries, "vanishing": self.vanishing, "began": self.began, "flooded": self.board.flooded}
