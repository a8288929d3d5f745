"""A user with no role is granted a lease, and works out from its id that of the next, which is root's.

What happened: an id was the XXH3 of its entry's offset, with one seed for a whole leadership. XXH3 can be run backwards.
What should: the guesses miss.
"""

from plumbing import Cluster, judge

WORD, PRIME = 2**64, 0x9FB21C651E98DF25


def stir(h):
    return h ^ (h << 49 | h >> 15) % WORD ^ (h << 24 | h >> 40) % WORD


def unmix(h):
    """XXH3 of eight bytes, backwards, as far as the input with its halves swapped and the seed added by XOR."""
    h ^= h >> 28 ^ h >> 56
    h = h * pow(PRIME, -1, WORD) % WORD
    h ^= (h >> 35) + 8
    h = h * pow(PRIME, -1, WORD) % WORD
    for _ in range(63):
        h = stir(h)
    return h


def grant(token):
    """An id lacks the lowest bit of its hash."""
    lease = int(c.call(1, "/v3/lease/grant", {"TTL": 60}, token=token)["ID"])
    return [unmix(2 * lease + bit) for bit in (0, 1)]


c = Cluster(1).found()
assert "header" in c.call(1, "/v3/auth/user/add", {"name": "eve", "password": "eve"})
root = c.turn_authentication_on()
own, others = grant(c.sign_in("eve")), grant(root)
guesses = min((a ^ b) >> 32 if (a ^ b) % 2**32 == 0 else WORD for a in own for b in others)
judge(guesses < 2**20, f"root's lease would be found at guess {guesses}")
