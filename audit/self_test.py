"""Plants errors in a real record, one at a time. The checker must name the right promise for each."""

import copy
import random
from time import sleep

from check import check
from clients import ALL, TTL, Kv, Op
from cluster import until


def calm_run(c):
    """No faults, and long enough on any machine for the record to have every kind of call, a compaction included."""
    c.found(users=True)
    c.stage(until(lambda: c.board.rev > 7000, 120), "too few writes were taken")
    sleep(3)


def self_test(record):
    ops = record["ops"]
    if found := check(record).broken:
        return [f"    MISSED everything: the record is not clean to begin with: {dict(found)}"]

    def one(kind, condition=lambda op: True):
        return random.choice([op for op in ops if op.kind == kind and not op.error and condition(op)])

    def edit(op, **changes):
        changed = copy.copy(op)
        vars(changed).update(changes)
        return {"ops": sorted((changed if o is op else o for o in ops), key=lambda o: o.end)}

    def add(*new):
        return {"ops": sorted([*ops, *new], key=lambda o: o.end)}

    def shown(op, kvs):
        return edit(op, views=((*op.views[0][:2], tuple(kvs)),))

    def overwrite(other=None):
        return one("write", lambda op: op is not other and len(op.puts) == 1 == len(op.views) and op.wrote and op.views[0][2] and not op.user)

    def read_of(put, kind, rev, kvs, **facts):
        return Op(kind, 0, start=put.end + 0.001, end=put.end + 0.002, rev=rev, views=(((put.puts[0], ""), rev, kvs),), **facts)

    def recovered_with_an_unseen_write(versions):
        """Two more writes to one key, the second unanswered. It is kept, `versions` after the key's value before them both."""
        rev, end = max(op.rev for op in ops if op.views), max(op.end for op in ops if op.views)
        acked = Op("write", 0, start=end, end=end + 1, id="acked", puts=(once.key,), wrote=True, rev=rev + 1, views=(((once.key, ""), rev, (once,)),))
        unseen = Op("write", 0, start=end, end=end + 1, id="unseen", puts=(once.key,), error="link: UNAVAILABLE")
        last = once._replace(id="unseen", mod=rev + 2, version=once.version + versions)
        kept = Op("final", 0, rev=10**15, views=((ALL, 10**15, tuple(last if kv == once else kv for kv in final.views[0][2])),))
        return add(acked, unseen) | {"recoveries": [(end + 2, kept, "", True, "P31")]}

    final = one("final")
    early = [op.id for op in ops if op.wrote and op.puts and op.puts[0].startswith("/a/once/")][:10]
    once = random.choice([kv for kv in final.views[0][2] if kv.id in early])
    put, watch = overwrite(), one("watch", lambda op: len({kv.mod for kv, _ in op.events}) > 2 and op.keys == ALL)
    guarded, append = one("write", lambda op: hasattr(op, "failed")), one("append")
    page = one("page", lambda op: len(getattr(op, "records", ())) > 2)
    ended = {int(kv.key.split("/")[3]): op for op in ops if op.kind == "watch" for kv, gone in op.events if gone and "/lease/" in kv.key}
    lease = random.choice(sorted(ended.keys() - {op.lease for op in ops if op.kind == "revoke"}))
    holder = one("read", lambda op: hasattr(op, "holder") and len(op.views[0][2]) > 1 and any(kv.key == op.holder for kv in op.views[0][2]))
    bar, compact = one("bar"), one("compact")
    damaged = record["samples"][-1]._replace(damaged={"files"})
    plants = [
        ("P1", "an acknowledged write is lost", shown(final, (kv for kv in final.views[0][2] if kv != once))),
        ("P1", "a value is altered", shown(final, (kv._replace(id="altered:") if kv == once else kv for kv in final.views[0][2]))),
        ("P3", "two writes get one revision", edit(overwrite(put), rev=put.rev)),
        ("P3", "a read is stale", add(read_of(put, "read", put.rev - 1, put.views[0][2]))),
        ("P3", "a read is stale, under a fresh revision", add(read_of(put, "read", put.rev, put.views[0][2]))),
        ("P4", "a damaged node leads", {"samples": [damaged._replace(role="leader")]}),
        ("P4", "a damaged node votes", {"samples": [damaged._replace(role="follower", votes=n) for n in (1, 2)]}),
        ("P5", "service does not resume", {"facts": [("P5", False, 0, "")]}),
        ("P10", "a minority takes a write", {"windows": [("P10", put.start - 0.001, put.end + 0.001, {put.node}, False)]}),
        ("P11", "a refused write takes effect", edit(put, error="etcdserver: no leader", wrote=False, views=())),
        ("P12", "a write takes effect twice", shown(final, (kv._replace(mod=final.rev + 1) if kv == once else kv for kv in final.views[0][2]))),
        ("P13", "a guard fails that holds", edit(guarded, guards=((guarded.guards[0][0], sum(kv.mod for kv in guarded.views[0][2])),))),
        ("P13", "a version is wrong", shown(put, [put.views[0][2][0]._replace(version=10**6)])),
        ("P14", "an old read is wrong", add(Op("old", 0, start=0, end=put.end, rev=put.rev, at=put.rev, views=(((put.puts[0], ""), put.rev, put.views[0][2]),)))),
        ("P14", "compacted history is read", add(Op("old", 0, start=final.start, end=final.end, rev=final.rev, at=compact.at - 1, views=((("/a/x", ""), compact.at - 1, ()),)))),
        ("P15", "a serializable read is not from the history", add(read_of(put, "stale", put.rev, put.views[0][2]))),
        ("P16", "a watch skips an event", edit(watch, events=tuple(e for e in watch.events if e[0].mod != put.rev)) if
         watch.span[0] <= put.rev <= watch.span[1] else edit(watch, span=(put.rev, put.rev), events=(), views=())),
        ("P16", "a watch repeats an event", edit(watch, events=watch.events[:1] + watch.events)),
        ("P16", "a watch reorders events", edit(watch, events=watch.events[-2::-1] + watch.events[-1:])),
        ("P17", "a lease ends early", add(Op("renew", 0, start=ended[lease].end - TTL / 2, end=ended[lease].end, lease=lease, alive=True))),
        ("P18", "a lock has two holders", edit(holder, holder=max(holder.views[0][2], key=lambda kv: kv.create).key)),
        ("P19", "the log skips a record", add(copy.copy(page), Op("page", 0, end=page.end, span=page.span, records=page.records[1:]))),
        ("P19", "a receipt is contradicted", add(Op("verify", 0, end=append.end, receipt=append.receipt, forged=False, verdict=3))),
        ("P20", "a member has a key too few", add(Op("copy", 0, end=final.end, rev=final.rev, views=(((once.key, ""), final.rev, ()),)))),
        ("P22", "a user trespasses", edit(put, trespass=True, user="nobody")),
        ("P23", "a read gets past a revocation", add(Op("read", 0, start=bar.end + 0.001, end=bar.end + 0.002, user=bar.bars))),
        ("P24", "a token is refused", add(Op("read", 0, end=put.end, error="etcdserver: invalid auth token"))),
        ("P32", "recover gives up a write", {"recoveries": [(final.start, Op("final", 0, rev=10**15, views=((ALL, 10**15, (Kv(*once),)),)), "", True, "P31")]}),
        ("P32", "recover gives up a write, and keeps an unanswered one to its key", recovered_with_an_unseen_write(versions=1)),
    ]
    lines = []
    for promise, what, changes in plants:
        named = {p for promises in check(record | changes).broken for p in promises.split()}
        lines.append(f"    {'caught' if promise in named else 'MISSED'}: {what} ({promise}), as {' '.join(sorted(named))}")
    return lines
