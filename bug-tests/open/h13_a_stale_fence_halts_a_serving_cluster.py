"""`caulk recover --accept-loss` halts only n1, because n2 and n3 crash just then. n1 goes down too. The other four return,
recover by themselves, and take writes. Then n1 is brought back.

What happens: n1 tells the others of its halt, and all five stop until a person runs `recover` again.
What should: promise 5. The four go on.
"""

import socket
import threading
import time

from plumbing import Cluster, caulk, client_port, endpoints, judge, until


def relay(near, to, may_pass):
    stream, head = near.makefile("rb"), b""
    while not head.endswith(b"\r\n\r\n") and (line := stream.readline()):
        head += line
    body = stream.read(int(head.lower().partition(b"content-length:")[2].partition(b"\r")[0] or 0))
    if may_pass(body):
        far = socket.create_connection(("127.0.0.1", client_port(to)))
        far.sendall(head[:-2] + b"connection: close\r\n\r\n" + body)
        near.sendall(far.makefile("rb").read())
    near.shutdown(socket.SHUT_RDWR)


def proxy(n, to, may_pass):
    """Serves node `to` at node `n`'s client port, and hangs up on the requests that may not pass."""
    server = socket.create_server(("127.0.0.1", client_port(n)))

    def serve():
        while True:
            threading.Thread(target=relay, args=(server.accept()[0], to, may_pass), daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()


def crash_the_others_first(body):
    if b"Fence" in body:
        c.kill(2, 3)
    return True


c = Cluster().found()
assert c.put(1, "key")
c.kill(4, 5)
c.cut_power(3)
c.wipe(3)
c.start(3)
proxy(6, 1, crash_the_others_first)
proxy(7, 2, lambda body: b"Fence" not in body)
proxy(8, 3, lambda body: b"Fence" not in body)
assert until(lambda: "did not finish" in caulk("recover", "--accept-loss", endpoints(6, 7, 8))[1])
c.kill(1)
c.start(2, 3, 4, 5)
assert until(lambda: c.put(2, "key") and c.all_count())
c.start(1)
time.sleep(5)
judge(c.seconds_to_write(2) > 30, f"once n1 is back: {c.states()}")
