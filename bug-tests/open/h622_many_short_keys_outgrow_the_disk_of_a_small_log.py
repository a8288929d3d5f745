"""A member has very many keys of a few bytes, and a small log. Its disk is sized by the keys and values alone.

What happens: the checkpoints do not fit, so writes are refused for good.
What should: the keys fit.
"""

from plumbing.placing import write_short_keys_to_the_stated_disk

write_short_keys_to_the_stated_disk(count=400_000, retain=256 << 10)
