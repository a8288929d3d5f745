# Bugs

One file for each bug, whether it is fixed or open. A fixed bug's file says how it showed, its cause, the fix, what that cost,
and its test. An open bug's has a lead in place of the fix, or what was tried, or why no fix can exist. Its test is [expected to
fail](../../docs/internals/testing.md#open-bugs), and it is among [the known issues](../../docs/operating/known-issues.md).

A file's name begins with the bug's id, which is a letter and a number.

| | |
|---|---|
| L | The protocol loses acknowledged writes |
| W | Disks, commands or services lose writes, or answer wrongly |
| S | Security |
| H | Hangs, and service that does not resume |
| K | Limits with no known cure under the default settings, because two histories leave the same evidence, or two promises collide |

What is only [suspected](suspected.md) has no id. Earlier bugs are among [the findings](../README.md#findings).

Each file says who found its bug, or that this was not recorded. Those numbered below 30, except K7, come from a review of commit bbff0a6 and from
[the audit](../../audit/README.md) of it. Some of them were already among the documented limits.
