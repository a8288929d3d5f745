"""A clone of n3's machine boots, with its machine id. A partition leaves each of the two with one other member.

Without the fix: both sides take writes.
What should: the first machine counts no longer.
"""

from plumbing.splits import run_a_member_beside_its_image

run_a_member_beside_its_image(window="200ms", is_clone=True)
