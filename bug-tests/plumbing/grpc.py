"""Just enough protobuf and HTTP/2 to make gRPC calls that no ordinary client would."""

import collections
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


class Connection:
    """`window` is how much of each stream's answer the node may send. Unless it `reads`, the socket fills up."""

    def __init__(self, n, window=65535, reads=True, on_data=lambda data: None, source=STRANGER):
        self.socket = socket.create_connection(("127.0.0.1", client_port(n)), 20, source)
        self.input = self.socket.makefile("rb")
        self.on_data = on_data
        self.calls = 0
        self.ended = 0
        # By stream. Stream 0 is the whole connection.
        self.sent = collections.Counter()
        self.granted = collections.Counter()
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self._write(SETTINGS, 0, 0, struct.pack(">HI", INITIAL_WINDOW_SIZE, window))
        self._write(WINDOW_UPDATE, 0, 0, struct.pack(">I", 2**30))
        while self._read() != SETTINGS:
            pass
        self._write(SETTINGS, ACK, 0)
        if reads:
            self.socket.settimeout(None)
            threading.Thread(target=self._read_all, daemon=True).start()

    def call(self, path, message=None, end=True, token=None):
        """Returns the stream, without waiting for an answer."""
        stream = 2 * self.calls + 1
        self.calls += 1
        headers = {":method": "POST", ":scheme": "http", ":path": path, "content-type": "application/grpc"}
        if token:
            headers["token"] = token
        block = b"".join(b"\0" + _literal(name) + _literal(value) for name, value in headers.items())
        self._write(HEADERS, END_HEADERS | (END_STREAM if end and message is None else 0), stream, block)
        if message is not None:
            self.send(stream, message, end)
        return stream

    def send(self, stream, message, end=False):
        data = struct.pack(">BI", 0, len(message)) + message
        for at in range(0, len(data), FRAME_BYTES):
            part = data[at : at + FRAME_BYTES]
            self._await_room(0, 65535, len(part))
            self._await_room(stream, 2**20, len(part))
            self._write(DATA, END_STREAM if end and at + FRAME_BYTES >= len(data) else 0, stream, part)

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
        self.socket.sendall(len(data).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + data)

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
            pass
