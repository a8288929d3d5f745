# A second reading of 0d3632f8 to fac96d17

These verdicts come from reading alone. **No excuse for a lost write was added or widened,** and one was narrowed. No ceiling rose, and no planted bug was removed.
Each edit of the 347 planted bugs matches its file exactly once. A star marks a change that its author had not listed among [the changes](changes-to-the-tests.md).

| Change | Verdict |
|---|---|
| W796's program, and its twin with a clone (`plumbing/splits.py`) | **Wrongly looser.** Its last `need` tries a put on the first machine's side, and discards the answer. If that is acknowledged and the next is refused, both sides took writes and it passes. Judge both puts. Also, no test keeps the old story, in which the first machine is paused before it has met a peer |
| `must_write_within` counts from the end of a late batch | The reason is right, but it is **wrongly looser.** A batch that is late by however little, on any node, starts the whole limit afresh, and can do so again. So a write that waited a window can pass. Add only the time for which the present leader's batches were held beyond the usual |
| * L969's program watches for 8 s, and not 30 | Stricter, in that the key must come back. **Wrongly looser** in time: it ends before the fix's own timer of 10 s. Use `resumes` again |
| * `no-lane-for-costly-writes` is hunted by a unit test | **Wrongly looser.** Its hostile trial stopped catching it, untraced, and nothing catches its second edit. Make that edit a bug of its own, with a test |
| The oracle's commits on keepers | Stricter. The newest is at least as young and as high as any that the old rule knew, and the ledger never shrinks |
| `chaos` accepts a wait for a keeper's disk that it replaced | Rightly looser, for a refusal: that wait is L402's rule |
| `chaos` lets an excused report stand after the wipe | Rightly looser, for a refusal, and not "as strict": L405 keeps that report. `recover` must still keep every write |
| `chaos` waits for the gates before a kept majority forgets | Stricter about commits on keepers. Only the simulator now strikes while the gates open |
| H622's short keys, at a quarter of the size | Slightly looser: rounding now gives 18% more disk than is stated, and not 3%. A size in KiB would restore it |
| H622's room in steps is a script | The same story, but no longer on a real file system |
| H895's script expects no report from the read-only node | Rightly looser: it runs no survey. The others report, and no write is taken |
| `a_member_that_skipped_an_entry_is_no_witness_for_it` | As strict about writes, and all five report in the end. One member now says `serving` in between |
| * `a_keeper_counts_only_when_no_disk_can_show_its_gate_shut` reports b, and not c | As strict: the loss is reported. Which put it names is left to the dice |
| * `a_history_gives_way_only_to_an_era_that_has_taken_its_voters` | Rightly changed: two of its refusals to halt were W1021. Old images and discarded disks still halt nobody |
| `nor_if_those_who_saw_it_leave_are_wiped_too`, both scripts in `memos`, `--gone` in a test of `recover`, and the slow link in `a_second_look_finds_one_copy_of_the_metadata` | As strict. The demands are the same. `a_moved_disk_is_heard_in_every_majority` covers version 3 |
| S698's program, and the unit tests of backups | As strict: the same bound, and a whole backup. H980's rule now holds only while the disk has room, which is a recorded cost |
| The table of pseudo-headers. * The unit test of odd authorities went with its code | As strict. The listener's test has four more cases |
| * The test of waiting events starts from 330 MiB, and not 300 | Rightly looser: 32 MiB of events are uncounted by design. S49's programs keep their 512 MB |
| `a_keeper_vouches_only_for_the_run_that_stopped`. * H755's open test avoids a member that has a token. * `audit/run` prints P1 to P46 | As strict |
| * Six planted bugs have new edits (one was listed), and five more name a test | The same mistakes. Whether random seeds still find four of them is unknown |
| * `dist-test` leaves out a test of slow syncs | Rightly looser: the shipped program has no faulty disk. The usual run keeps it |
| * The shapes of version 3 | As strict: that version is not yet released |
| A pause of 3.3 s, one election in `writes_stay_quick`, harsh seeds, split links, chaos with keepers. * The model's S8 and S9, S503, S983, rebuilt answers, and more stories in three scripts | Stricter. The model skips liveness only for its two new variants |

The rows that left the known issues:

| Rows | Verdict |
|---|---|
| W966, S983, H895, H102, the terms on a full disk (H1040) | Fixed, each with a test |
| W796, H946 | Fixed in part. K1020 and H1068 have the rest, with expected failures |
| H127, H87, S30, H128, H160, H310, H662, late leases | Live on as H1080, H1067, K1065, K1066, H1081, H1063, K1064 and H1068, with expected failures |
| H185 | Lists are fixed (H1062). A write's dropped answer is a stated limit |
| L969 | **Fixed in part.** The rest loses writes, and has a row but no expected failure. Its file says "fixed" |
| H622 | **Fixed in part.** Its file says that millions of tiny keys with a small log still outgrow the stated disk. That has no row or test, and the advice to count more for each key is gone |
| H985 | **Fixed in part.** S49's file says that eight connections that read nothing still stall their address's watchers. That has no row or test |
| W965 | **Fixed in part.** A machine with two addresses is still missed. That has no row or test |
| H960, and three cases of W790 | Fixed. What is left is in the rows of K4 and W790, whose expected failures show neither a damaged index nor a majority that never halts |
| H92, and many leases that end at once | Removed without a fix, since no harm could be reproduced. The trials are recorded |

## What was done about it

| Finding | Now |
|---|---|
| W796's programs | They judge every put. The old story has a program again |
| `must_write_within` | It adds only the time for which the present leader's batches were held beyond the usual, while that write waited. 300 harsh seeds with keepers passed, and made that check 17 times. So did 500 drills, 250 times |
| L969's program | It watches for 30 s again |
| L969, H622 and W965 | Each is open, with a row and an expected failure. The advice for short keys is back |
| H985 | Its remainder has a row under "Without a test". One attempt did not stage it |
| `no-lane-for-costly-writes`, the rounding of H622's disk, and the expected failures of K4 and W790 | **Not done** |

The program with a clone was not staged in two runs of four, because its partition leaked: the first machine could call n2. In the run that was traced, each of the two machines was
then told of the other, and both waited. The first now restarts without a route to n2. Eight runs of eight then passed, and all three programs still fail without the fix.

**L734's program is no longer staged,** and so shows nothing. It needs two members of 0.1 to reach a verdict, which the fix of L969 prevents.
It has since been [staged again](tests-that-failed-by-chance.md).
