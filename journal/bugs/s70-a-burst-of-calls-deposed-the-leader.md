# S70: a burst of calls on a dozen connections deposed the leader

**Status: fixed.** Found by the hostile test `unread_answers_of_many`, which failed in about one run of six.

**How it showed.** Twelve addresses each sent 2,000 calls at once. The leader took no step for 150 to 260 ms, and its followers sometimes elected another.

**Cause.** HTTP/2 begins all the calls that it has read in one run of the connection's task, which took 20 ms. A source's time slice ends only between runs, and the node steps only
after 256 tasks. So the twelve runs came in a row. The yield after each 64 KiB did not help, because HTTP/2 asks for more after each call that it begins.

**Fix.** Once 1,024 calls have begun, from whatever sources, each connection is read for only 1 KiB until the sockets have been looked at. The longest time without a step is
then 30 to 55 ms. A well-behaved client still waits about 250 ms during the burst.

**Cost.** Reading is held back for a moment after every 1,024 calls. What that costs in throughput was not measured by itself.

**Tests.** That one, and `once_one_source_has_begun_many_calls_another_is_read_only_a_little_until_the_node_has_had_its_turn` in `api/deadlines.rs`.
