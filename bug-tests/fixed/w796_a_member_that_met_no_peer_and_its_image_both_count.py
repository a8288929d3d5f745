"""n3 starts, and is paused before it has met a peer. A second machine runs as n3, on an image of its disk. A partition
leaves each of the two with one other member.

Without the fix: both sides take writes.
What should: the first machine counts no longer.
"""

from plumbing.splits import run_a_member_beside_its_image

run_a_member_beside_its_image(window="0", is_clone=False, rejoins_first=False)
