# Twelve reports of a loss that was none

In a long run at 643cc39, twelve seeds ended in "needless refusal: there is no loss". None lost a write. They had seven
causes. Seed 70605738 is of the usual climate, and the rest are harsh.

## Two bugs

**A report that was taken back came back** (84102853, 84212301). A node on an empty directory reported a loss, and withdrew
it when a leader began to teach it. When the leader fell silent, it weighed the old round's answers again. They agreed with
its old suspicion, so it reported the loss anew, although the others had recovered. The suspicion now goes with the report,
so another report needs a new round (the unit test `a_report_that_was_withdrawn_needs_fresh_answers`).

**One failed call made a copy of the metadata count as gone** (83012436, 83207891). A block of the log is read twice, but
the metadata was opened and read only once. With one call in twenty failing, a start gave up on all four intact copies. It
wrote new ones, which said for good that it could not tell where its log had ended. Each copy now gets a second try, and so
does the opening of a segment (`regressions/a_file_is_opened_twice_before_it_counts_as_gone` and
`one_read_error_loses_no_metadata`). That makes the case far rarer, and does not end it: errors that last through both tries
on all four copies do the same. The oracle does not excuse that. The extra calls change these two seeds' course, so only the
scripts show the fix.

## Five gaps in the oracle

| Seeds | What happened | What the oracle now allows | Script |
|---|---|---|---|
| 70605738, 83010790, 83910286 | A lone voter lost an old entry, and did not know that it was trimmed. Only its learner did, and nobody waits for a learner | A passing report of just such an entry, if damage took it and no voter has it. A lasting report is judged as before | `members/only_a_learner_has_heard_of_a_trim` |
| 84302431 | A disk came back with no metadata to a machine whose memo said that it could not tell where its log ended. Only the metadata could show that the memo was the older | That node's end counts as hidden, if it really was when the disk left | `memos/an_old_memo_and_no_metadata` |
| 84807763 | Damage took some entries, and then an older copy was put back. The memo still named them, but the oracle counted only those that the copy took | The memo may name all that the node had reached while serving | `memos/a_memo_names_an_entry_that_damage_took` |
| 83306581 | An earlier directory started proven, and was made a learner and admitted within one step. The oracle saw that its end was hidden, but still held it to be proven | It counts among those that cannot tell where their logs ended, as it would if it had been seen as a learner | None: we could not make a script put both in one step |
| 84800254, 85411854 | The oracle judged the report of a removed member, which the voters no longer answer | Nothing new: 553d6a2 had mended it | None |
