"""The lease that marks a member as held for maintenance. Any client can work out its id."""

from .cluster import peer_url


def _xxh3(data: bytes) -> int:
    """For 17 to 32 bytes, with a seed of zero."""
    secret, mask = bytes.fromhex("b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f"), 2**64 - 1

    def mix(text: bytes, key: bytes) -> int:
        high, low = divmod(int.from_bytes(text[:16], "little") ^ int.from_bytes(key[:16], "little"), 2**64)
        return (low * high ^ low * high >> 64) & mask

    value = len(data) * 0x9E3779B185EBCA87 + mix(data, secret) + mix(data[-16:], secret[16:]) & mask
    value = (value ^ value >> 37) * 0x165667919E3779F9 & mask
    return value ^ value >> 32


def hold_lease(n: int) -> int:
    return _xxh3(f"hold {peer_url(n)}".encode()) >> 1 | 1


def reserved_hold_lease(n: int) -> int:
    """The same for a member that has not been added."""
    return 0x7FFF686F << 32 | hold_lease(n) & 0xFFFFFFFF
