"""n1 is at 127.0.0.1. `caulk replace` is asked to put another member at 127.0.0.4, which that machine has too.

What happens: it adds the learner without a word.
What should: it says that the two would share a machine.
"""

from plumbing.placing import put_a_second_member_on_a_machine

put_a_second_member_on_a_machine("127.0.0.4")
