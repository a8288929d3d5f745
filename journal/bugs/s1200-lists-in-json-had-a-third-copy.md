# S1200: lists in JSON had a third copy, which nothing counted

**Status: fixed.** Found by running the test of [H185](h185-concurrent-lists-were-dropped.md) many times, on a busy machine.

**How it showed.** Thirty clients at one address listed 20 MB each through the JSON gateway. In one run of ten the node grew by 519 MB, against the
512 that one address may cost it. In 84 further runs it grew by 338 to 501 MB.

**Cause.** A list counts for its two forms. But its JSON was written into a buffer of four times its size, and then copied to shrink that. The allocator keeps
freed memory for up to 4 s, so those buffers added up.

**Fix.** An answer of 4 MiB or more is measured first (`api/transport/to_json.rs`), and gets a buffer that it nearly fills. In 70 runs the node then grew by 254 to 336 MB.

**Cost.** One more pass over the fields of such an answer. Its time was not measured.

**Tests.** `a_large_list_gets_room_that_it_nearly_fills`, and H185's program, unchanged.
