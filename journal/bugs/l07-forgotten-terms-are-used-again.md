# L7: forgotten terms were used again

**Status: fixed.** Found by the review of bbff0a6, and shown by the audit too.

**How it showed.** A member won two terms that only one other heard of, and then lost its mount. The others forgot those terms in a
power cut, and committed a write in a lower one. When the old directory returned, its entries outranked the write, which was cut with no
report. The rule against that, which preferred a branch that a majority held, made `caulk recover` keep the wrong branch in usual seed
117326117188999.

**Cause.** After a survey of everyone the cluster went on from the highest term that it heard. Raft's order was then untrue.

**Fix.** [Epochs](../../docs/internals/protocol-members.md#epochs) make the order true again. The majority's rule is deleted, and so are the oracle's two
excuses for it. Ageing every election would also do, but would turn a failover of 25 ms into 2 s.

**Cost.** The first write after a blackout comes W later. A rack's outage with two witnesses is unchanged, unless one of the three is wiped and
the other two have lost their metadata: that is now reported as a loss, and `caulk recover` keeps everything. Acknowledgements and
the answers to surveys each have one more field.

**Test.** Scripts `directories/an_old_directory_undoes_no_commit`, `forgotten_terms_outrank_no_commit`, `the_first_entry_of_an_epoch_waits` and
`lost_terms_deny_nothing_beside_another_directory`, and `recovery/row5_a_branch_that_was_cut_comes_back`. Planted bugs `no-epochs`,
`unaged-epoch` and `lost-terms-deny`. The model fails without each of the first two steps. The third rests on its argument.
