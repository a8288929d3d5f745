"""The recorder: clients that call every node, dead or alive, and note what they sent and what they got back."""

import asyncio
import base64
import collections
import contextlib
import ctypes
import gc
import itertools
import mmap
import pickle
import random
import selectors
import socket
import time
import zlib
from time import monotonic as now

from wire import PORT, Failed, Grpc, Json

HOSTS = [f"10.0.0.{i + 1}" for i in range(8)]
ALL = ("/a/", "/a0")  # every recorded key
TTL = 3
WINDOW = 2.0  # how much a disk may forget, and so how long a write takes while only a bare majority answers
REQUEST_TIMEOUT = 7 + 3 * WINDOW
Kv = collections.namedtuple("Kv", "key id create mod version lease")


class Op:
    """One call, or one message of a stream. A range of keys is (first, end), where end is "" for a single key."""

    error = None  # None if it succeeded
    rev = 0       # the revision in the answer
    id = None     # names the value that it writes, and is never used twice
    puts = ()     # the keys that it puts
    erases = None  # the range that it deletes
    guards = ()   # (key, the mod_revision that it must have)
    wrote = False  # the answer says that it made the revision `rev`
    views = ()    # (range, revision, all the Kvs that the answer shows in that range at that revision)
    lease = 0
    user = None   # None is root
    impatient = False

    def __init__(self, kind, node, **facts):
        self.kind, self.node, self.start = kind, node, now()
        self.end = float("inf")
        for name, fact in facts.items():
            setattr(self, name, fact)

    @property
    def refused(self):
        """The error says that the call had no effect."""
        error = self.error or ""
        return error.startswith("etcdserver:") and "request timed out" not in error or "had no effect" in error

    @property
    def in_doubt(self):
        return self.error and not self.refused and "ConnectionRefused" not in self.error


class Board(ctypes.Structure):
    """What the dealer of faults and the clients tell each other, in shared memory."""

    _fields_ = [("stop", ctypes.c_bool), ("hold", ctypes.c_bool), ("retry_locks", ctypes.c_bool),
                ("targets", ctypes.c_bool * 8),
                ("flood", ctypes.c_int), ("flood_keys", ctypes.c_int), ("flooded", ctypes.c_long),
                ("large", ctypes.c_double),  # the share of the recorded values that span several blocks
                ("crowd", ctypes.c_int), ("shed", ctypes.c_long),  # further calls a second with a deadline, and how many were refused
                ("token", ctypes.c_char * 200),
                ("acked", ctypes.c_double),  # when the newest acknowledged write was sent
                ("last_id", ctypes.c_char * 40), ("last_key", ctypes.c_char * 80),
                ("rev", ctypes.c_long), ("watched", ctypes.c_long)]

    @classmethod
    def shared(cls):
        return cls.from_buffer(mmap.mmap(-1, ctypes.sizeof(cls)))


def value_of(id):
    """Most values have 100 to 400 bytes, and a few span several blocks. So do all whose id begins with "L": with text, noise or zeros."""
    draw = zlib.crc32(id.encode())
    if id.startswith("L"):
        size = (1 + draw // 3 % 6) * 4096 - draw // 18 % 300
        return f"<{id}>" + (id * (size // len(id)), random.Random(id).randbytes(size).decode("latin-1"), "\0" * size + id)[draw % 3]
    return f"<{id}>" * ((20_000 if draw % 500 == 0 else 100 + draw % 300) // (len(id) + 2))


def id_of(value):
    id = value[1:value.find(">")]
    return id if not value or value == value_of(id) else f"altered:{value[:60]}"


def prefix(text):
    return text, text[:-1] + chr(ord(text[-1]) + 1)


class Client:
    """Makes single calls, and records each."""

    def __init__(self, name, wire, board):
        self.name, self.wire, self.board = name, wire, board
        self.ops, self.ids, self.kvs, self.busy = [], itertools.count(), {}, [0] * len(HOSTS)

    def fresh(self):
        return f"{'L' * (random.random() < self.board.large)}{self.name}{next(self.ids)}"

    def node(self):
        """Any node, but the dead ones must not hold up all the callers."""
        nodes = [n for n, wanted in enumerate(self.board.targets) if wanted]
        return random.choice([n for n in nodes if self.busy[n] < 16] or nodes)

    def kv(self, m):
        kv = Kv(m["key"], id_of(m.get("value", "")), m.get("create_revision", 0), m.get("mod_revision", 0),
                m.get("version", 0), m.get("lease", 0))
        return self.kvs.setdefault(kv, kv)

    async def call(self, kind, path, ask, node=None, token=None, timeout=REQUEST_TIMEOUT + 3, rest=0.05, **facts):
        op = Op(kind, self.node() if node is None else node, **facts)
        self.ops.append(op)
        op.error = "link: unanswered"
        self.busy[op.node] += 1
        try:
            answer = await self.wire.call(HOSTS[op.node], path, ask, self.token(token), timeout)
            op.end, op.error, op.rev = now(), None, answer.get("header", {}).get("revision", 0)
            return op, answer
        except Failed as failure:
            op.end, op.error = now(), str(failure)
            await asyncio.sleep(rest)
            return op, None
        finally:
            self.busy[op.node] -= 1

    def token(self, token):
        return self.board.token.decode() if token is None else token

    async def read(self, keys, kind="read", at=0, **how):
        """A "stale" read is serializable. An "old" one is at a revision."""
        ask = {"key": keys[0], "range_end": keys[1], "revision": at, "serializable": kind in ("stale", "copy")}
        op, answer = await self.call(kind, "kv/range", ask, at=at, **how)
        if answer is not None:
            op.views = ((keys, at or op.rev, tuple(map(self.kv, answer.get("kvs", ())))),)
        return op

    async def write(self, puts=(), erases=None, guards=(), lease=0, nest=False, **how):
        """A plain put or deletion if that is all. Otherwise a transaction, which reads its guards' keys if they fail."""
        id = self.fresh()
        steps = [{"request_put": {"key": key, "value": value_of(id), "lease": lease, "prev_kv": True}} for key in puts]
        if erases:
            steps.append({"request_delete_range": {"key": erases[0], "range_end": erases[1], "prev_kv": True}})
        plain = len(steps) == 1 and not guards and not nest
        if plain:
            path, ask = "kv/put" if puts else "kv/deleterange", next(iter(steps[0].values()))
        else:
            path, ask = "kv/txn", {"compare": [{"target": 2, "key": key, "mod_revision": mod} for key, mod in guards],
                                   "success": [{"request_txn": {"success": steps}}] if nest else steps,
                                   "failure": [{"request_range": {"key": key}} for key, _ in guards]}
        op, answer = await self.call("write", path, ask, id=id, puts=puts, erases=erases, guards=guards, lease=lease, **how)
        if answer is None:
            return op
        parts = [answer] if plain else [next(iter(r.values())) for r in answer.get("responses", ())]
        if not plain and not answer.get("succeeded"):
            op.failed = True
            op.views = tuple(((key, ""), op.rev, tuple(map(self.kv, p.get("kvs", ())))) for (key, _), p in zip(guards, parts))
            return op
        if nest:
            parts = [next(iter(r.values())) for r in parts[0]["responses"]]
        before = [((key, ""), (self.kv(p["prev_kv"]),) if "prev_kv" in p else ()) for key, p in zip(puts, parts)]
        if erases:
            before.append((erases, tuple(map(self.kv, parts[-1].get("prev_kvs", ())))))
        op.wrote = bool(puts or before[-1][1])
        op.views = tuple((keys, op.rev - op.wrote, kvs) for keys, kvs in before)
        if puts and op.start > self.board.acked:
            self.board.acked, self.board.last_id, self.board.rev = op.start, id.encode(), op.rev
            self.board.last_key = puts[0].encode()
        return op

    async def append(self, **how):
        id = self.fresh()
        op, answer = await self.call("append", "log/append", {"data": value_of(id)}, id=id, **how)
        if answer:
            op.receipt = answer["receipt"]["index"], answer["receipt"]["hash"]
        return op

    async def verify(self, receipt, forged=False, **how):
        index, hash = receipt
        ask = {"receipt": {"index": index, "hash": chr(ord(hash[0]) ^ forged) + hash[1:]}}
        op, answer = await self.call("verify", "log/check", ask, receipt=receipt, forged=forged, **how)
        op.verdict = answer and answer.get("verdict")
        return op

    async def messages(self, node, path, ask, seconds, token=None):
        """A stream's messages for so long, or until it fails."""
        deadline, stream = now() + seconds, self.wire.stream(HOSTS[node], path, ask, self.token(token))
        try:
            while now() < deadline:
                yield await asyncio.wait_for(anext(stream), deadline - now())
        except (Failed, StopAsyncIteration, TimeoutError):
            await asyncio.sleep(0.05)
        finally:
            await stream.aclose()

    async def watch(self, keys, start, seconds, token=None, **facts):
        """Each message claims to have all the events in `keys` over a span of revisions. Returns where to go on."""
        node = self.node()
        ask = {"key": keys[0], "range_end": keys[1], "start_revision": start, "progress_notify": True, "prev_kv": True}
        async with contextlib.aclosing(self.messages(node, "watch", {"create_request": ask}, seconds, token)) as stream:
            async for m in stream:
                if m.get("canceled"):
                    return max(start, m.get("compact_revision", 0))
                if m.get("created"):
                    continue
                events = [(self.kv(e["kv"]), e.get("type") == 1, e.get("prev_kv")) for e in m.get("events", ())]
                last = events[-1][0].mod if events else m["header"]["revision"]
                views = tuple(((kv.key, ""), kv.mod - 1, (self.kv(prev),)) for kv, _, prev in events if prev)
                self.ops.append(Op("watch", node, end=now(), keys=keys, span=(start, last), views=views,
                                   events=tuple(event[:2] for event in events), **facts))
                start = max(start, last + 1)
                if keys == ALL:
                    self.board.watched = last
        return start


class Workload(Client):
    """Each loop's body is one kind of user."""

    def key(self):
        return f"/a/k/{int(60 * random.random() ** 2):02}/{random.randrange(8)}"

    async def keys(self):
        draw, key = random.random(), self.key()
        if draw < 0.48:
            await self.write((key,), **{"timeout": 0.003, "impatient": True} if draw < 0.002 else {})
        elif draw < 0.52:
            await self.write((f"/a/once/{self.fresh()}",))  # never written again
        elif draw < 0.56:
            await self.write(erases=prefix(key[:-1]) if draw < 0.523 else (key, ""))
        elif draw < 0.62 and (other := self.key()) != key:
            await self.write((key,), (other, ""), nest=draw < 0.58)
        elif draw < 0.78:
            read = await self.read((key, ""))
            if read.views:
                guard = key, sum(kv.mod for kv in read.views[0][2])
                await self.write(tuple({key, self.key()}), guards=(guard,))
        elif draw < 0.86:
            await self.read(prefix(key[:-1]) if draw < 0.80 else (key, ""))
        elif draw < 0.92:
            await self.read(prefix(key[:-1]) if draw < 0.88 else (key, ""), "stale")
        elif draw < 0.925:
            await self.read(prefix(key[:-1]), "old", at=max(1, self.board.rev - random.randrange(9000)))
        else:
            await self.append()

    async def probe(self):
        """Finds the moment at which writes resume, however long the others are stuck."""
        task = asyncio.create_task(self.write((f"/a/probe/{random.randrange(8)}",)))
        self.probes.add(task)
        task.add_done_callback(self.probes.discard)
        await asyncio.sleep(0.03)

    async def crowd(self):
        """Calls to n1 that do not wait for each other, each with a deadline. No key is written twice, so any effect stays in sight."""
        async def one():
            home, draw, how = f"/a/once/{self.fresh()}", random.random(), {"node": 0, "timeout": 1, "impatient": True}
            op = await (self.append(**how) if draw < 0.2 else self.write((home, home + "+")[:1 + (draw < 0.4)], **how))
            self.board.shed += "too many requests" in (op.error or "")
        for _ in range(self.board.crowd // 10):
            self.probes.add(task := asyncio.create_task(one()))
            task.add_done_callback(self.probes.discard)
        await asyncio.sleep(0.1)

    async def compactor(self):
        await asyncio.sleep(2)
        if (at := self.board.rev - 6000) > 1:
            await self.call("compact", "kv/compaction", {"revision": at}, at=at)

    async def watcher(self, keys, rewind):
        start = 2
        while True:
            start = await self.watch(keys, max(2, start - random.randrange(rewind + 1)), random.uniform(0.5, 1.5))

    async def log_reader(self):
        start, node = 0, self.node()
        op, page = await self.call("page", "log/read", {"from": 0}, node)
        recent = [o for o in self.ops[-2000:] if o.kind == "append" and not o.error]
        if page:
            self.note_page(op, start, page)
        if recent:
            await self.verify(random.choice(recent).receipt, forged=random.random() < 0.3)
            start, began = recent[0].receipt[0], now()
            async with contextlib.aclosing(self.messages(node, "log/tail", {"from": start}, 1)) as stream:
                async for page in stream:
                    self.ops.append(op := Op("page", node, start=began, end=now()))
                    start = self.note_page(op, start, page)
        await asyncio.sleep(0.3)

    @staticmethod
    def note_page(op, start, page):
        op.records = tuple((r["receipt"]["index"], r["receipt"]["hash"], id_of(r["data"])) for r in page.get("records", ()))
        op.span = start or (op.records[0][0] if op.records else page.get("next", 0)), page.get("next", 0) - 1
        return page.get("next", 0)

    async def grant(self):
        lease = random.getrandbits(62) + 1
        op, _ = await self.call("renew", "lease/grant", {"TTL": TTL, "ID": lease}, lease=lease, alive=False)
        op.alive = not op.error
        return lease if op.alive else 0

    async def revoke(self, lease):
        await self.call("revoke", "lease/revoke", {"ID": lease}, lease=lease)

    async def tenant(self):
        """Holds two keys under a lease, renews it for a while, and then revokes it or lets it end."""
        if lease := await self.grant():
            home = f"/a/lease/{lease}/"
            await self.write((home + "1", home + "2"), lease=lease)
            for _ in range(random.randrange(8)):
                await asyncio.sleep(random.uniform(0, TTL * 0.6))
                path = random.choice(["lease/keepalive"] * 3 + ["lease/timetolive"])
                op, answer = await self.call("renew" if "keep" in path else "ttl", path, {"ID": lease},
                                             lease=lease, timeout=WINDOW + 2)
                op.alive = answer and answer.get("TTL", 0) >= (1 if "keep" in path else 0)
                await self.read(prefix(home))
            if random.random() < 0.3:
                await self.revoke(lease)

    async def contender(self, name, path):
        """Takes a lock or wins an election, looks who is first in line, and gives it up. Some lose their lease in line."""
        async def ask(lease: int) -> tuple[Op, dict | None]:
            """It notes the key at once, since the record may end while the lease is being revoked."""
            op, answer = await self.call("lock", path, {"name": name, "lease": lease}, lease=lease, timeout=5)
            if answer:
                op.key = answer.get("key") or answer["leader"]["key"]
            return op, answer

        if lease := await self.grant():
            asking = asyncio.create_task(ask(lease))
            if random.random() < 0.2:
                await asyncio.sleep(random.uniform(0, 0.03))
                await self.revoke(lease)
            op, answer = await asking
            if answer:
                await self.read(prefix(name + "/"), holder=op.key)
                await asyncio.sleep(random.uniform(0, 0.03))
                if "key" in answer:
                    await self.call("unlock", "lock/unlock", {"key": op.key}, lease=lease)
                else:
                    await self.call("unlock", "election/resign", {"leader": answer["leader"]}, lease=lease)
            await self.revoke(lease)

    async def retrier(self, name, path):
        """Gives up on calls for a lock after a moment, and asks again with the same lease. Once told that it won, it must stay first."""
        if not self.board.retry_locks:
            return await asyncio.sleep(0.2)
        if lease := await self.grant():
            for patience in [random.uniform(0.002, 0.04) for _ in range(20)] + [5]:
                _, answer = await self.call("retry", path, {"name": name, "lease": lease}, lease=lease, timeout=patience, rest=0)
                if answer:
                    for _ in range(2):
                        await self.read(prefix(name + "/"), holder=answer.get("key") or answer["leader"]["key"])
                        await asyncio.sleep(random.uniform(0, 0.005))
                    break
            await self.revoke(lease)

    async def guest(self):
        """A new user gets a range of keys, uses it, loses it for good, and then tries every node."""
        if not self.board.token:
            return await asyncio.sleep(1)
        user = self.fresh()
        home = prefix(f"/a/home/{user}/")
        key, ends = home[0] + "k", {"key": home[0], "range_end": home[1]}
        for path, ask in [("role/add", {"name": user}), ("role/grant", {"name": user, "perm": {"permType": 2, **ends}}),
                          ("user/add", {"name": user, "password": "x"}), ("user/grant", {"user": user, "role": user}),
                          ("authenticate", {"name": user, "password": "x"})]:
            if (answer := (await self.call("admin", f"auth/{path}", ask))[1]) is None:
                return
        me = {"token": answer["token"], "user": user}
        first = await self.write((key,), **me)
        watching = asyncio.create_task(self.watch(home, first.rev or self.board.rev, 2, **me))
        await self.read(home, **me)
        await self.write((self.key(),), nest=True, trespass=True, **me)
        await self.read(ALL, random.choice(["read", "stale"]), trespass=True, **me)
        await self.write((self.key(),), trespass=True, token="", user="")
        path, ask = random.choice([("role/revoke", {"role": user, **ends}), ("user/revoke", {"name": user, "role": user}),
                                   ("user/changepw", {"name": user, "password": "y"}), ("user/delete", {"name": user})])
        await self.call("bar", f"auth/{path}", ask, bars=user, ends_token=path in ("user/changepw", "user/delete"))
        await self.write((key,))
        await asyncio.gather(watching, *[call for node, wanted in enumerate(self.board.targets) if wanted for call in (
            self.write((key,), node=node, timeout=WINDOW + 2, **me), self.read(home, node=node, timeout=2, **me),
            self.read(home, "stale", node=node, timeout=2, **me))])

    async def loop(self, body, *arguments):
        while not self.board.stop:
            await (asyncio.sleep(0.02) if self.board.hold else body(*arguments))

    async def run(self, callers, whole_watch):
        self.probes = set()
        bodies = [(self.keys,)] * callers + [(self.tenant,)] * 6 + [(self.guest,)] * 2 + [(self.log_reader,)]
        bodies += [(self.contender, "/a/lock", "lock/lock"), (self.contender, "/a/vote", "election/campaign")] * 2
        bodies += [(self.retrier, f"/a/retry/{path[:4]}{i}", path) for path in ("lock/lock", "election/campaign") for i in range(4)]
        bodies += [(self.watcher, prefix("/a/k/00/"), 2000), (self.watcher, ("/a/lease/", "/a/m"), 2000)]
        bodies += [(self.watcher, ALL, 0), (self.compactor,), (self.probe,)] if whole_watch else []
        bodies += [(self.crowd,)] * isinstance(self.wire, Grpc)
        tasks = [asyncio.create_task(self.loop(*body)) for body in bodies]
        while not self.board.stop:
            done, _ = await asyncio.wait(tasks, timeout=0.1)
            for task in done:
                task.result()


def record(name, board, callers, path):
    """The body of a process of recorded clients. "j" speak JSON, "g" gRPC, and "w" JSON with the widest watch."""
    random.seed()
    gc.disable()
    while board.hold and not board.stop:
        time.sleep(0.01)
    certificates = folder if (folder := path.with_name("certificates")).exists() else None

    async def main():
        workload = Workload(name, (Grpc if name == "g" else Json)(certificates), board)
        await workload.run(callers, name == "w")
        with open(path, "wb") as file:
            pickle.dump(workload.ops, file)
    asyncio.new_event_loop().run_until_complete(main())


def flood(board):
    """The body of a process that adds `board.flood` puts a second. They are not recorded, which makes them cheap."""
    value, waiting, idle, due = base64.b64encode(bytes(400)), selectors.DefaultSelector(), [], now()
    while not board.stop:
        due = max(due, now() - 0.1)
        while due < now() and board.flood and not board.hold and len(waiting.get_map()) < 800:
            due += 1 / board.flood
            body = b'{"key":"%s","value":"%s"}' % (base64.b64encode(b"/flood/%d" % random.randrange(board.flood_keys)), value)
            with contextlib.suppress(OSError):
                host = random.choice([host for host, wanted in zip(HOSTS, board.targets) if wanted])
                link = idle.pop() if idle else socket.create_connection((host, PORT), 0.02)
                user = b"Authorization: %s\r\n" % board.token if board.token else b""
                link.send(b"POST /v3/kv/put HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s" % (user, len(body), body))
                waiting.register(link, selectors.EVENT_READ)
        time.sleep(0.002)
        for key, _ in waiting.select(0):
            waiting.unregister(key.fileobj)
            with contextlib.suppress(OSError):
                if key.fileobj.recv(4096).startswith(b"HTTP/1.1 200") and random.random() > 0.002:  # some move on
                    board.flooded += 1
                    idle.append(key.fileobj)
