"""n1 is at 127.0.0.1. `caulk replace` is asked to put another member at `localhost`.

Without the fix: it adds the learner without a word.
What should: it says that the two would share a machine, as it does when the names are the same.
"""

from plumbing.placing import put_a_second_member_on_a_machine

put_a_second_member_on_a_machine("localhost")
