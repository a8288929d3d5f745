"""A member gets SIGTERM while its port has a call that its node has not. The client goes on 1.5 s later.

What happened: the stop waited only for the node's requests, and then half a second.
What should: each call is answered in full.
"""

import http.client
import json
import signal
import struct
import time

from plumbing import Cluster, b64, client_port, judge, until
from plumbing.grpc import WINDOW_UPDATE, Connection, field, frame

MEGABYTES = 20


def unfinished_request():
    link = http.client.HTTPConnection("127.0.0.1", client_port(1), timeout=15)
    body = json.dumps({"key": b64("other")}).encode()
    link.request("POST", "/v3/kv/range", body[:1], {"Content-Length": len(body)})

    def finish():
        link.send(body[1:])
        return "header" in json.load(link.getresponse())

    return finish


def unread_list():
    answer = c.send(1, "/v3/kv/range", {"key": b64("k"), "range_end": b64("l")})
    return lambda: len(json.load(answer)["kvs"]) == MEGABYTES


def unread_backup():
    answer = c.send(1, "/v3/maintenance/snapshot", {})
    return lambda: "result" in json.loads(answer.read().splitlines()[-1])


def unread_range_stream():
    pieces: list[bytes] = []
    link = Connection(1, on_data=pieces.append)
    stream = link.call("/etcdserverpb.KV/RangeStream", field(1, b"k") + field(2, b"l"))
    assert until(lambda: pieces)

    def finish():
        link.socket.sendall(frame(WINDOW_UPDATE, 0, stream, struct.pack(">I", 2**30)))
        until(lambda: link.ended or link.is_closed)
        return link.ended and len(b"".join(pieces)) > MEGABYTES * 10**6

    return finish


def is_answered(begin):
    assert until(lambda: c.put(1, "other"))
    finish = begin()
    assert c.put(1, "other")
    c.send_signal(signal.SIGTERM, 1)
    time.sleep(1.5)
    try:
        return finish()
    except (OSError, http.client.HTTPException):
        return False
    finally:
        c.running.pop(1).wait()
        c.start(1)


c = Cluster(1).found()
for number in range(MEGABYTES):
    assert c.put(1, f"k{number}", bytes(10**6))
calls = [unfinished_request, unread_list, unread_backup, unread_range_stream]
cut_off = [call.__name__ for call in calls if not is_answered(call)]
judge(bool(cut_off), f"cut off: {cut_off}")
