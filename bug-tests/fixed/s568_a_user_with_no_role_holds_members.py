"""Any user, even one with no permission, can put members under a maintenance hold for years. That silences their
alerts.

What should happen: only an administrator can hold a member.
"""

from plumbing import Cluster, judge, peer_url, until
from plumbing.power import need


def xxh3(data):
    """For 17 to 32 bytes, with a seed of zero."""
    secret, mask = bytes.fromhex("b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f"), 2**64 - 1

    def mix(text, key):
        high, low = divmod(int.from_bytes(text[:16], "little") ^ int.from_bytes(key[:16], "little"), 2**64)
        return (low * high ^ low * high >> 64) & mask

    value = len(data) * 0x9E3779B185EBCA87 + mix(data, secret) + mix(data[-16:], secret[16:]) & mask
    value = (value ^ value >> 37) * 0x165667919E3779F9 & mask
    return value ^ value >> 32


def held():
    return c.send(1, "/metrics").read().decode().count("\ncaulk_held{")


c = Cluster(3).found()
need("header" in c.call(1, "/v3/auth/user/add", {"name": "nobody", "password": "nobody"}), "a user")
c.turn_authentication_on()
token = c.sign_in("nobody")
for n in c.all:
    lease = xxh3(f"hold {peer_url(n)}".encode()) >> 1 | 1
    c.call(1, "/v3/lease/grant", {"ID": lease, "TTL": 9_000_000_000}, token=token)
count = until(held, 10)
judge(count > 0, f"a user with no permission has held {count} members")
