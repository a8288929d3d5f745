"""A member has the disk that the manual asks for. Its keys have three bytes, and its values one.

Without the fix: a checkpoint finds no room, so the log fills the disk for good.
What should: the keys fit.
"""

from plumbing.placing import write_short_keys_to_the_stated_disk

write_short_keys_to_the_stated_disk(count=100_000, retain=1 << 20)
