# H131: a machine that took a member's place and died kept the member out

**Status: fixed.** A check of the promises under faults found it. It came with the fix of [H126](h126-members-return-before-dns-knows.md), and was in no release.

**How it showed.** n1's name moved to a second machine, which died as a partition healed. The name went back to the first machine, whose process
had run all along. After 60 s n1 still waited for n2, and n2 logged no reason.

**Cause.** A process that had been replaced could return only once its successor had closed its connection. A dead machine closes nothing. And the
refusal was of a kind that is not logged.

**Fix.** The successor is given up once the earlier process has kept answering for 8 s, at an address that a fresh look-up confirms, while the
successor had no connection. The successor is then barred in its turn, so a node never hears both. A node that bars a process says why, and what
to do, in its log and its status. [The options](../names-and-callers.md#options-for-a-successor-that-has-fallen-silent).

**Cost.** The successor may only be cut off, and other nodes may still hear it. [R12](../../docs/internals/protocol-members.md#r12-directories) keeps the
two from both counting, unless one runs on an image of the other's disk.

The rest is [W796](w796-a-member-and-its-image-both-count.md).

**Test.** `the_old_machine_at_the_name_is_heard_again_once_the_new_has_died_in_silence` in `crates/server/src/peer/tests.rs`, and those of
`incumbent.rs`. Planted bug `a-dead-successor-keeps-its-place`.
