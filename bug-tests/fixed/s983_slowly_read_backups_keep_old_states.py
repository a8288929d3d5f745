"""A client begins two backups of 280 MB, and reads both slowly. After beginning each, it writes all its values again.

Without the fix: each backup keeps most of an old state.
What should happen: the node grows by at most 512 MB, and both backups arrive whole.
"""

import base64
import hashlib
import json

from plumbing import Cluster, judge
from plumbing.grpc import Connection, field


def put_all():
    for number in range(280):
        writer.call("/etcdserverpb.KV/Put", field(1, b"k%d" % number) + field(2, bytes(1_000_000)))
        writer.await_answers(but=4)
        for backup, parts in backups:
            parts.append(backup.read(60_000))
    writer.await_answers()


def is_whole(backup, parts):
    lines = b"".join([*parts, backup.read()]).splitlines()
    file = b"".join(base64.b64decode(json.loads(line).get("result", {}).get("blob", "")) for line in lines)
    return len(file) > 280_000_000 and hashlib.sha256(file[:-32]).digest() == file[-32:]


c = Cluster(1, "--request-timeout=60s --retain-bytes=50MB").found()
writer = Connection(1)
backups: list[tuple] = []
put_all()
before = c.memory_mb(1)
for _ in range(2):
    backups.append((c.send(1, "/v3/maintenance/snapshot", {}, timeout=60), []))
    put_all()
grown = c.memory_mb(1) - before
whole = [is_whole(*each) for each in backups]
judge(grown > 512 or not all(whole), f"it grew by {grown} MB, and the backups are whole: {whole}")
