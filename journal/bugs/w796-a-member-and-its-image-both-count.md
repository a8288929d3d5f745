# W796: a member and its image both count

**Status: open.** The fix of [H131](h131-a-dead-successor-keeps-a-member-out.md) leaves it, as its author noted.

**How it shows.** A second machine runs as n3, on an image of its disk, and recovers from n1 and n2 while the first is paused. Then the first goes
on. A partition leaves n1 with it, and n2 with the second. Both sides take writes, and each denies the other's.

**Cause.** A copied directory is recognised by its files' inodes and times of birth, and an image of the whole disk keeps both. The first machine
is proven by its memo, and nothing that n1 has saved says that another has run since.

**What is fixed.** The second machine no longer counts before it has surveyed its peers ([W892](w892-a-moved-image-is-trusted-at-once.md)).

**What was considered.** Neither of these was built.

- A disk that has moved could get a new directory id, as a copy does. But every new container without a machine id looks moved. A majority that is
  recreated together, as by `docker compose up`, would then need `caulk recover` each time.
- Every voter could save which run of each member it last saw recover, and make any other recover first. That is a new rule of the protocol, with
  a field in the metadata and one in the messages.

An image of a whole machine with its memory would pass both. Each side then sees just what it would if the other side were dead, where it must serve.

**Test,** expected to fail: [`w796_a_member_and_its_image_both_count`](../../bug-tests/open/w796_a_member_and_its_image_both_count.py).
