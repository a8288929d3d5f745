"""Just enough protobuf and HTTP/2 to make gRPC calls that no ordinary client would."""

import collections
import gzip
import socket
import struct
import threading
import time

from .cluster import client_port

# Not the address of the well-behaved client, since a node shares itself out by address.
STRANGER = ("127.0.0.2", 0)

DATA, HEADERS, SETTINGS, WINDOW_UPDATE = 0, 1, 4, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4
INITIAL_WINDOW_SIZE = 4
FRAME_BYTES = 16384
PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(tag, value):
    """One field of a protobuf message: a number, or bytes."""
    if isinstance(value, int):
        return varint(tag << 3) + varint(value)
    return varint(tag << 3 | 2) + varint(len(value)) + value


def _literal(text):
    length = bytes([len(text)]) if len(text) < 127 else b"\x7f" + varint(len(text) - 127)
    return length + text.encode()


def frame(kind: int, flags: int, stream: int, data: bytes = b"") -> bytes:
    return len(data).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + data


def header_block(path: str, token: str | None = None, zipped: bool = False) -> bytes:
    headers = {":method": "POST", ":scheme": "http", ":path": path, "content-type": "application/grpc"}
    headers |= {"token": token or "", "grpc-encoding": "gzip" if zipped else ""}
    return b"".join(b"\0" + _literal(name) + _literal(value) for name, value in headers.items() if value)


def prefixed(message: bytes, zipped: bool = False) -> bytes:
    message = gzip.compress(message, 1) if zipped else message
    return struct.pack(">BI", zipped, len(message)) + message


class Connection:
    """`window` is how much of each stream's answer the node may send. Unless it `reads`, the socket fills up."""

    def __init__(self, n, window=65535, reads=True, on_data=lambda data: None, source=STRANGER):
        self.socket = socket.create_connection(("127.0.0.1", client_port(n)), 20, source)
        self.input = self.socket.makefile("rb")
        self.on_data = on_data
        self.calls = 0
        self.ended = 0
        self.is_closed = False
        # By stream. Stream 0 is the whole connection.
        self.sent = collections.Counter()
        self.granted = collections.Counter()
        self.socket.sendall(PREFACE)
        self._write(SETTINGS, 0, 0, struct.pack(">HI", INITIAL_WINDOW_SIZE, window))
        self._write(WINDOW_UPDATE, 0, 0, struct.pack(">I", 2**30))
        while self._read() != SETTINGS:
            pass
        self._write(SETTINGS, ACK, 0)
        if reads:
            self.socket.settimeout(None)
            threading.Thread(target=self._read_all, daemon=True).start()

    def call(self, path, message=None, end=True, token=None, zipped=False):
        """Returns the stream, without waiting for an answer."""
        stream = 2 * self.calls + 1
        self.calls += 1
        block = header_block(path, token, zipped)
        self._write(HEADERS, END_HEADERS | (END_STREAM if end and message is None else 0), stream, block)
        if message is not None:
            self.send(stream, message, end)
        return stream

    def send(self, stream, message, end=False):
        data = prefixed(message)
        for at in range(0, len(data), FRAME_BYTES):
            part = data[at : at + FRAME_BYTES]
            self._await_room(0, 65535, len(part))
            self._await_room(stream, 2**20, len(part))
            self._write(DATA, END_STREAM if end and at + FRAME_BYTES >= len(data) else 0, stream, part)

    def burst(self, stream: int, messages: list[bytes], zipped: bool = False) -> None:
        """A frame for each of these short messages, as quickly as the node's windows allow."""
        parts = [prefixed(message, zipped) for message in messages]
        lots = [parts[at : at + 10_000] for at in range(0, len(parts), 10_000)]
        for count, frames in [(sum(map(len, lot)), b"".join(frame(DATA, 0, stream, it) for it in lot)) for lot in lots]:
            self._await_room(0, 65535, count)
            self._await_room(stream, 2**20, count)
            self.socket.sendall(frames)

    def await_answers(self, but=0):
        """Until all calls have ended, but for so many."""
        while self.calls - self.ended > but:
            time.sleep(0.001)

    def _await_room(self, stream, first_window, count):
        self.sent[stream] += count
        end = time.monotonic() + 20
        while self.sent[stream] > first_window + self.granted[stream]:
            if time.monotonic() > end:
                raise TimeoutError("the node takes no more")
            time.sleep(0.001)

    def _write(self, kind, flags, stream, data=b""):
        self.socket.sendall(frame(kind, flags, stream, data))

    def _read(self):
        head = self.input.read(9)
        kind, flags, stream = struct.unpack(">BBI", head[3:])
        data = self.input.read(int.from_bytes(head[:3], "big"))
        if kind == WINDOW_UPDATE:
            self.granted[stream] += int.from_bytes(data, "big")
        elif kind == DATA:
            self.on_data(data)
        elif kind == HEADERS and flags & END_STREAM:
            self.ended += 1
        return kind

    def _read_all(self):
        try:
            while True:
                self._read()
        except (OSError, struct.error):
            self.is_closed = True
