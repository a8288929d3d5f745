# S74: a JSON object that arrived a byte at a time deposed the leader

**Status: fixed.** Found by a test of earlier fixes.

**How it showed.** A stranger opened a watch on the gateway over HTTP/2, sent 48 kB of an unfinished object, and then 16,000 frames of one byte. The leader
stopped for seconds, and was deposed in every run.

**Cause.** To learn whether a stream's object was complete, the gateway parsed it again after every frame. All the frames at hand are read in one run, on the node's thread.

**Fix.** The end of an object is found by a scan that looks at each byte once, and only then is it parsed. Many whole objects could make a long run too, so a stream yields after each 64 KiB of them.

**Cost.** What is malformed inside an object is reported when its braces close, its body ends, or it has had its 64 KiB or 20 s, and no longer at once.

**Tests.** `an_object_that_arrives_a_byte_at_a_time_is_not_parsed_again_and_again` and `only_so_much_of_a_stream_is_translated_in_one_run` in `api/transport/gateway.rs`.
