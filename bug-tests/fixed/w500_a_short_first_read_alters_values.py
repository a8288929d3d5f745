"""The first bytes of a connection come by themselves, with TLS and without. Then it puts a value that looks like frames.

What happened: the put was acknowledged, and the value was stored altered. Or the connection was closed.
What should: the value is stored as it was sent, wherever the connection is divided.
"""

import socket
import ssl
import time

from plumbing import Cluster, judge
from plumbing.certified import NEW_KEY, openssl
from plumbing.cluster import b64, client_port, client_url
from plumbing.grpc import (
    DATA,
    END_HEADERS,
    END_STREAM,
    HEADERS,
    PREFACE,
    SETTINGS,
    field,
    frame,
    header_block,
    prefixed,
)
from plumbing.machine import SCRATCH

TLS_PORT = 12443
# Empty headers with a flag that means nothing, among empty frames, at every alignment.
VALUE = b"".join(bytes(90 + shift) + frame(HEADERS, 2, 0) for shift in range(9)) * 8
# A frame of no known kind. A parser that is out of step may read a length in it that leads into the value.
OPENING = PREFACE + frame(SETTINGS, 0, 0) + frame(0xF0, 0, 0, b"\0\0\xff" * 6)


def is_answered(link):
    replies = link.makefile("rb")
    while len(head := replies.read(9)) == 9 and head[3] != DATA:
        replies.read(int.from_bytes(head[:3], "big"))
    return len(head) == 9


def outcome(port, at):
    link = socket.create_connection(("127.0.0.1", port), 60)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if port == TLS_PORT:
        link = ssl.create_default_context(cafile=SCRATCH / "n1.pem").wrap_socket(link, server_hostname="127.0.0.1")
    key = f"{port}/{at}".encode()
    head = frame(HEADERS, END_HEADERS, 1, header_block("/etcdserverpb.KV/Put"))
    sent = OPENING + head + frame(DATA, END_STREAM, 1, prefixed(field(1, key) + field(2, VALUE)))
    link.sendall(sent[:at])
    time.sleep(0.05)
    link.sendall(sent[at:])
    if not is_answered(link):
        return "closed"
    return "whole" if c.call(1, "/v3/kv/range", {"key": b64(key)})["kvs"][0]["value"] == b64(VALUE) else "altered"


openssl(f"{NEW_KEY} -keyout n1.key -out n1.pem -subj /CN=n1 -addext subjectAltName=IP:127.0.0.1")
tls = f"--cert-file={SCRATCH}/n1.pem --key-file={SCRATCH}/n1.key"
c = Cluster(1, f"--listen-client-urls={client_url(1)},https://127.0.0.1:{TLS_PORT} {tls}").found()
outcomes = {(port, at): outcome(port, at) for port in (client_port(1), TLS_PORT) for at in range(1, 50)}
wrong = {case: it for case, it in outcomes.items() if it != "whole"}
judge(bool(wrong), f"{len(wrong)} of {len(outcomes)} went wrong: {wrong}")
