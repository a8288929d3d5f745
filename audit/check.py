"""The checker. It knows only the record.

Every value is written once, and names its write. So each key that an answer shows is a claim: "this write made that
revision". The claims of all answers give one history, or contradict each other. Every answer must then fit that history.
"""

import bisect
import collections
import itertools
from typing import Any

from clients import ALL, TTL, Kv, Op

NEVER = float("inf")
LINEARIZABLE = ("write", "read", "old", "final")
# What is broken if an answer of this kind shows keys that the history did not have at its revision.
WRONG_VIEW = {"write": "P1 P3 P13", "read": "P3", "final": "P1 P3", "old": "P14", "stale": "P15", "watch": "P16",
              "copy": "P20", "backup": "P42"}


class Verdicts:
    def __init__(self, began):
        self.began, self.checked, self.broken, self.examples = began, collections.Counter(), collections.Counter(), {}

    def __call__(self, promises, held, time=0, complaint=None):
        """`complaint` is text, or a function that gives it."""
        self.checked[promises] += 1
        if not held:
            self.broken[promises] += 1
            if len(examples := self.examples.setdefault(promises, [])) < 2:
                examples.append(f"at {time - self.began:.2f} s, {complaint() if callable(complaint) else complaint}")
        return held


def name(op):
    return f"{op.kind} {op.id + ' ' if op.id else ''}on n{op.node + 1}"


def refusal(op):
    """The promises that are broken if this refused call took effect."""
    return "P11 P111" if "too many requests" in op.error else "P11"


def inside(key, keys):
    return keys[0] <= key < keys[1] if keys[1] else key == keys[0]


def claims(op):
    """(revision, key, the Kv or None for a deletion) for each change that this answer shows."""
    for _, _, kvs in op.views:
        for kv in kvs:
            yield kv.mod, kv.key, kv
    if op.kind == "watch":
        for kv, deleted in op.events:
            yield kv.mod, kv.key, None if deleted else kv
    if op.wrote:
        for key, (_, _, before) in zip(op.puts, op.views):
            create, version = (before[0].create, before[0].version) if before else (op.rev, 0)
            yield op.rev, key, Kv(key, op.id, create, op.rev, version + 1, op.lease)
        for kv in op.views[-1][2] if op.erases else ():
            yield op.rev, kv.key, None


class Floor:
    """The highest number that any answer had shown before a given time."""

    def __init__(self, answers):
        self.times = [time for time, _ in answers]
        self.highest = [0, *itertools.accumulate((number for _, number in answers), max)]

    def __call__(self, time):
        return self.highest[bisect.bisect_left(self.times, time)]


class Spans:
    """A set of revisions. One watch may account for billions, since a blackout can leave a gap."""

    def __init__(self, spans: list[tuple[int, int]]) -> None:
        self.merged: list[list[int]] = []
        for first, last in sorted(span for span in spans if span[0] <= span[1]):
            if self.merged and first <= self.merged[-1][1] + 1:
                self.merged[-1][1] = max(self.merged[-1][1], last)
            else:
                self.merged.append([first, last])

    def cover(self, first: int, last: int) -> bool:
        at = bisect.bisect_right(self.merged, first, key=lambda span: span[0])
        return first > last or at > 0 and self.merged[at - 1][1] >= last


def revision_floor(ops):
    return Floor([(op.end, op.span[1] if op.kind == "watch" and op.events else op.rev if op.views else 0) for op in ops])


def before_any_fork(ops, vanishing, judge):
    """If two writes got one revision, history was rewritten. Nothing after that can be judged by any other rule."""
    makers, forked = {}, NEVER
    for op in ops:
        mine = {(op.rev, op.id)} if op.wrote and op.puts else set()
        for rev, id in mine | {(rev, kv.id) for rev, _, kv in claims(op) if kv and kv.id}:
            if makers.setdefault(rev, {}).setdefault(id, op) is op and len(makers[rev]) > 1:
                forked = min(forked, op.end)
    if forked == NEVER:
        return ops
    for rev, rivals in sorted(makers.items()):
        if len(rivals) > 1:
            (one, first), (other, second) = list(rivals.items())[:2]
            judge(f"{vanishing} P3", False, second.end,
                  f"{name(second)} shows that {other} made revision {rev}, but {name(first)} had shown that {one} did")
    floor, index_floor = revision_floor(ops), Floor([(op.end, op.receipt[0]) for op in ops if op.kind == "append" and not op.error])
    went_back = [op.end for op in ops if op.views and op.kind in LINEARIZABLE and op.rev < floor(op.start)
                 or op.kind == "append" and not op.error and op.receipt[0] <= index_floor(op.start)]
    return [op for op in ops if op.end < min([forked, *went_back[:1]]) - 0.5]


class History:
    def __init__(self, ops, writes, judge):
        self.changes = collections.defaultdict(dict)  # key: {revision: Kv or None}
        self.at = collections.defaultdict(dict)       # revision: {key: Kv or None}
        floor, made, full = revision_floor(ops), {}, []
        for op in ops:
            if op.wrote:
                full.append((op.rev, op.rev))
            elif op.kind == "watch" and op.keys == ALL:
                full.append(op.span)
            for rev, key, kv in claims(op):
                if rev in self.changes[key]:
                    known = self.changes[key][rev]
                    judge("P13", known == kv, op.end, lambda: f"{name(op)} shows {kv} at {rev}, and another answer {known}")
                    continue
                self.changes[key][rev] = self.at[rev][key] = kv
                if not kv or not kv.id:
                    continue
                write = writes.get(kv.id)
                if judge("P1", write and key in write.puts, op.end, lambda: f"{name(op)} shows {kv}, which nobody wrote"):
                    judge("P12", made.setdefault(kv.id, rev) == rev, op.end,
                          lambda: f"{name(write)} took effect at both {made[kv.id]} and {rev}")
                    judge("P3", write.start < op.end and rev > floor(write.start), op.end,
                          lambda: f"{name(write)} got revision {rev}, though {floor(write.start)} was shown before it was sent")
        for id, write in writes.items():
            if write.kind == "write" and (write.refused or hasattr(write, "failed")):
                judge(refusal(write) if write.refused else "P13", id not in made, write.end,
                      lambda: f"{name(write)} was told {write.error or 'that its guard failed'!r}, and made revision {made[id]}")
        self.keys, self.revisions, self.full = sorted(self.changes), sorted(self.at), Spans(full)
        self.order = {key: sorted(revs) for key, revs in self.changes.items()}
        self.doubtful = {}  # key: when a deletion of it was first sent that got no clear answer
        for write in writes.values():
            if write.erases and (write.in_doubt or ops and write.end > ops[-1].end):  # the record may end at a fork
                for key in self.within(write.erases):
                    self.doubtful[key] = min(write.start, self.doubtful.get(key, NEVER))

    def within(self, keys):
        if not keys[1]:
            return [keys[0]] if keys[0] in self.order else []
        return self.keys[bisect.bisect_left(self.keys, keys[0]):bisect.bisect_left(self.keys, keys[1])]

    def value(self, key, rev):
        at = bisect.bisect_right(self.order[key], rev)
        return self.changes[key][self.order[key][at - 1]] if at else None

    def may_be_gone(self, kv, rev, time):
        """A deletion that nobody saw needs a cause, and a revision that is not accounted for."""
        return not self.full.cover(kv.mod + 1, rev) and (kv.lease or self.doubtful.get(kv.key, NEVER) < time)

    def misfit(self, view, time):
        keys, rev, kvs = view
        shown = {kv.key: kv for kv in kvs}
        if list(shown) != sorted(kv.key for kv in kvs) or not all(inside(key, keys) for key in shown):
            return f"the keys {list(shown)[:9]} for the range {keys}"
        for key in self.within(keys):
            got, wanted = shown.get(key), self.value(key, rev)
            if got != wanted and (got or not self.may_be_gone(wanted, rev, time)):
                return f"{got or 'nothing'} at revision {rev}, where the history has {wanted}"


def check_keys(ops, history, judge):
    floor = revision_floor(ops)
    compacted = Floor([(op.end, op.at) for op in ops if op.kind == "compact" and not op.error])
    for op in ops:
        for view in op.views:
            misfit = history.misfit(view, op.end)
            judge(WRONG_VIEW[op.kind], not misfit, op.end, lambda: f"{name(op)} shows {misfit}")
        if op.views and op.kind in LINEARIZABLE:
            judge("P3", op.rev - op.wrote >= floor(op.start), op.end,
                  lambda: f"{name(op)} is at revision {op.rev}, though {floor(op.start)} was shown before it was sent")
        if op.kind == "old" and op.views:
            judge("P14", op.at >= compacted(op.start), op.end, lambda: f"{name(op)} read {op.at}, which was compacted")
        if op.kind == "old" and "future revision" in (op.error or ""):
            judge("P3", op.at > floor(op.start), op.end, lambda: f"{name(op)} calls {op.at} a future revision")
        if op.guards and op.views:
            mods = {keys[0]: sum(kv.mod for kv in kvs) for keys, _, kvs in op.views}
            judge("P13", all(mods[key] == mod for key, mod in op.guards) == op.wrote, op.end,
                  lambda: f"{name(op)} took the wrong branch: it demanded {op.guards}, and found {mods}")
        if op.kind == "watch":
            got = [(kv.mod, kv.key) for kv, _ in op.events]
            revs = history.revisions[bisect.bisect_left(history.revisions, op.span[0]):
                                     bisect.bisect_right(history.revisions, op.span[1])]
            wanted = [(rev, key) for rev in revs for key in history.at[rev] if inside(key, op.keys)]
            judge("P16", sorted(got) == sorted(wanted) and [rev for rev, _ in got] == [rev for rev, _ in wanted], op.end,
                  lambda: f"{name(op)} over {op.span} lacks, repeats or reorders events: {sorted({*got} ^ {*wanted})[:3]}")


def check_leases(ops, history, judge):
    ended, revoked, renewed, granted = {}, {}, {}, {}
    for op in ops:
        if op.kind == "revoke":
            revoked[op.lease] = min(op.start, revoked.get(op.lease, NEVER))
        if op.kind == "renew" and not op.error and op.alive:
            renewed[op.lease] = op
            granted.setdefault(op.lease, op.start)
        if op.kind in ("renew", "ttl") and not op.error and not op.alive or "lease not found" in (op.error or ""):
            ended.setdefault(op.lease, op.end)
        for rev, key, kv in claims(op) if op.kind == "watch" else ():
            if not kv and key.startswith("/a/lease/"):
                ended.setdefault(int(key.split("/")[3]), op.end)
                twin = history.changes.get(key[:-1] + "12"[key[-1] == "1"], ())
                judge("P17", rev in twin, op.end, f"{key} ended at revision {rev} without its lease's other key")
        if op.kind == "read" and op.views and op.views[0][0][0].startswith("/a/lease/"):
            judge("P17", len(op.views[0][2]) % 2 == 0, op.end, f"{name(op)} shows one of a lease's two keys")
    for lease, op in renewed.items():
        if (end := ended.get(lease)) and end < revoked.get(lease, NEVER):
            judge("P17", end >= op.start + TTL, end, f"lease {lease} of {TTL} s ended {end - op.start:.2f} s after a renewal was sent")
    for op in ops:
        if hasattr(op, "holder") and op.views:
            line = [kv.key for kv in sorted(op.views[0][2], key=lambda kv: kv.create)]
            lease = int(op.holder.rsplit("/", 1)[1], 16)
            lapsed = op.holder not in line and op.end > min(granted.get(lease, 0) + TTL, revoked.get(lease, NEVER))
            judge("P18", lapsed or line[:1] == [op.holder], op.end, lambda: f"{op.holder} was told that it won, and the line is {line}")
    winners = {op.key: op for op in ops if op.kind == "lock" and not op.error}
    for line in (("/a/lock/", "/a/lock0"), ("/a/vote/", "/a/vote0")):
        blocked_until = 0
        lives = [(min(kv.create for kv in changes.values() if kv), max(rev * (not kv) for rev, kv in changes.items()), key)
                 for key in history.within(line) if any((changes := history.changes[key]).values())]
        for _, deleted, key in sorted(lives):
            if deleted and key in winners:
                judge("P18", deleted > blocked_until, winners[key].end, f"{key} was told that it won, but was never first in line")
            blocked_until = max(blocked_until, deleted)


def check_log(ops, writes, vanishing, judge):
    appends = [op for op in ops if op.kind == "append" and not op.error]
    floor, records, places = Floor([(op.end, op.receipt[0]) for op in appends]), {}, {}
    for op in ops:
        shown = [(*op.receipt, op.id)] if op.kind == "append" and not op.error else getattr(op, "records", ())
        for index, hash, id in shown:
            known = records.setdefault(index, (hash, id))
            judge("P19", known == (hash, id), op.end, lambda: f"{name(op)} shows {id} at index {index}, and another answer {known[1]}")
            judge("P12", places.setdefault(id, index) == index, op.end, lambda: f"{id} was appended at {places[id]} and {index}")
            judge("P19", id in writes, op.end, lambda: f"{name(op)} shows the record {id}, which nobody wrote")
    indexes, receipts = sorted(records), {op.receipt for op in appends}
    for op in ops:
        if op.kind == "append" and op.refused:
            judge(refusal(op), op.id not in places, op.end, lambda: f"{name(op)} was told {op.error!r}, and is in the log")
        elif op.kind == "append" and not op.error:
            judge("P3 P19", op.receipt[0] > floor(op.start), op.end, lambda: f"{name(op)} got an index below an earlier one's")
        elif hasattr(op, "records"):
            wanted = indexes[bisect.bisect_left(indexes, op.span[0]):bisect.bisect_right(indexes, op.span[1])]
            judge("P19", wanted == [r[0] for r in op.records], op.end, lambda: f"{name(op)} over {op.span} lacks or reorders records")
        elif op.kind == "verify" and not op.error and op.receipt in receipts:
            judge("P19" if op.forged else f"{vanishing} P19", op.verdict in (2, 3 if op.forged else 1), op.end,
                  f"{name(op)} gives the verdict {op.verdict} on a {'forged' if op.forged else 'true'} receipt")


def check_users(ops, writes, judge):
    bars = {op.bars: op for op in ops if op.kind == "bar"}
    users = any(op.user for op in ops)
    for op in ops:
        bar, denied = bars.get(op.user), any(text in (op.error or "") for text in ("invalid auth token", "permission denied"))
        if hasattr(op, "trespass"):
            judge("P22", op.error, op.end, lambda: f"{name(op)} by {op.user!r} passed without permission")
        elif bar and not bar.error and op.end > bar.end:
            later = [kv.id for _, _, kv in claims(op) if kv and kv.id in writes and writes[kv.id].start > bar.end]
            passed = op.kind in LINEARIZABLE and op.start > bar.end and not op.error
            judge("P23 P24" if bar.ends_token else "P23", not later and not passed, op.end,
                  lambda: f"{name(op)} by {op.user} got past a revocation {later}")
        elif users and (op.user is None or op.kind in LINEARIZABLE and op.end < (bar.start if bar else 0)):
            judge("P24", not denied or op.kind in ("admin", "revoke"), op.end, lambda: f"{name(op)} by {op.user or 'root'}: {op.error}")


def check_recovery(ops, writes, history, recovery, judge):
    """What `caulk recover` or a restore kept must be the old history up to some revision."""
    began, kept, plan, all_survive, promise = recovery
    highest = max(history.revisions, default=0)
    judge(promise, kept.rev > highest, began, f"the revision went from {highest} to {kept.rev}")
    shown = {kv.key: kv for kv in kept.views[0][2]}
    cut = max((kv.mod for kv in shown.values() if history.at.get(kv.mod, {}).get(kv.key) == kv), default=0)
    for key in history.keys:
        got, wanted = shown.get(key), history.value(key, cut)
        if wanted and not wanted.lease and (not got or got.mod < wanted.mod and got in history.changes[key].values()):
            deleted = key in history.doubtful or any(rev > cut and not kv for rev, kv in history.changes[key].items())
            judge(promise, not got and deleted, began, f"recover kept revision {cut}, but not {wanted}")

    def is_built_on(key, rev):
        """What was kept is a later version of that value, from a write whose answer was lost and that nobody had seen."""
        got, put = shown.get(key), history.changes[key][rev]
        write = got and writes.get(got.id)
        return (put and write and write.in_doubt and key in write.puts and got.mod > rev and got.mod not in history.at
                and got.create == put.create and got.version > put.version)

    gone = [op for op in ops if op.wrote and op.puts and not op.lease and op.rev > cut
            and not all(is_built_on(key, op.rev) for key in op.puts)]
    named = any(words in plan for words in ("Given up     Entr", "Given up     All that", "Maybe lost"))
    judge(promise, named or not gone, began, f"recover gave up {len(gone)} acknowledged writes, and did not say so")
    if all_survive:
        judge("P1 P32", not gone, began, f"recover gave up {len(gone)} acknowledged writes, all of which had an intact copy")


def check_nodes(record, judge):
    for promises, held, time, complaint in record["facts"]:
        judge(promises, held, time, complaint)
    last = {}
    for sample in record["samples"]:
        before, last[sample.node] = last.get(sample.node), sample
        if sample.damaged:
            # A disk that fails does not add to the count, so a node may have been whole between damaged files and a failed disk.
            same = before and before.damaged & sample.damaged and (before.run, before.found) == (sample.run, sample.found)
            judge("P4", sample.role in ("follower", "keeper") and not (same and sample.votes > before.votes), sample.time,
                  f"n{sample.node + 1} reports damage, and leads, campaigns or votes")


def overruled_conflicts(ops: list[Op], history: History) -> set[str]:
    """The guarded writes of unknown outcome that had no effect, and whose guards' keys did change."""
    made = {kv.id for changes in history.changes.values() for kv in changes.values() if kv}
    return {op.id for op in ops if "previous leader failure" in (op.error or "") and op.id not in made
            and any(rev > mod for key, mod in op.guards for rev in history.changes.get(key, ()))}


def check_windows(record: dict[str, Any], overruled: set[str], judge: Verdicts) -> None:
    for promises, began, ended, nodes, serve in record["windows"]:
        # Only a leader that fails can leave an attempt behind. A clean restart (P44) has no such excuse.
        excused = overruled if promises == "P12" else set()
        for op in record["ops"]:
            if began < op.start and op.node in nodes and op.kind in ("write", "append") and op.user is None:
                if serve and op.start < ended:
                    judge(promises, not op.error or "lease not found" in op.error or op.impatient or op.id in excused, op.end,
                          lambda: f"{name(op)} failed: {op.error}")
                elif not serve and op.end < ended:
                    judge(promises, op.error, op.end, lambda: f"{name(op)} succeeded {op.end - began:.2f} s into a time when it must not")


def check(record):
    judge, ops = Verdicts(record["began"]), record["ops"]
    writes = {op.id: op for op in ops if op.id}
    check_nodes(record, judge)
    overruled = set()
    for recovery in [*record["recoveries"], None]:  # each forced recovery or restore begins a history of its own
        def earlier(op):
            rev = op.span[1] if op.kind == "watch" else op.rev if op.views else 0
            return not recovery or (rev < recovery[1].rev - 10**6 if rev else op.end < recovery[0])
        era, ops = [op for op in ops if earlier(op)], [op for op in ops if not earlier(op)]
        era = before_any_fork(era, record["vanishing"], judge)
        history = History(era, writes, judge)
        overruled |= overruled_conflicts(era, history)
        check_keys(era, history, judge)
        check_leases(era, history, judge)
        check_log(era, writes, record["vanishing"], judge)
        check_users(era, writes, judge)
        if recovery:
            check_recovery(era, writes, history, recovery, judge)
    check_windows(record, overruled, judge)
    return judge
