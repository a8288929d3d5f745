//! Whether a command that has run twice, on two branches of the log, may have written on the one what it declined to on the other.

use crate::api::{Command, Compare, Op, Operand, Outcome, Relation, Response, Revision};
use crate::store::Store;

impl Command {
    /// Whether `outcome` says that a write of it was not made, which another run could have made. `never_holds` is for the
    /// comparisons that are known to have failed in that run too.
    pub fn declines_a_write(&self, outcome: &Outcome, never_holds: &impl Fn(&Compare) -> bool) -> bool {
        matches!(self, Command::Op(op) if op.declines_a_write(outcome, never_holds))
    }
}

impl Op {
    fn declines_a_write(&self, outcome: &Outcome, never_holds: &impl Fn(&Compare) -> bool) -> bool {
        let (Op::Txn(txn), Outcome::Txn { succeeded, responses }) = (self, outcome) else { return false };
        let writes = |ops: &[Op]| ops.iter().any(Op::may_write);
        let (taken, declines) = match succeeded {
            // To succeed and write is no refusal, whatever the other branch has.
            true => (&txn.success, !txn.compares.is_empty() && !writes(&txn.success) && writes(&txn.failure)),
            false => (&txn.failure, writes(&txn.success) && !txn.compares.iter().any(never_holds)),
        };
        let within = |(op, response): (&Op, &Response)| op.declines_a_write(&response.outcome, never_holds);
        declines || taken.iter().zip(responses).any(within)
    }
}

impl Store {
    /// Whether `compare` fails in every history that goes on from this store's revision `since`. That is so if it asks for a revision
    /// of a key that was out of date by then, since no key gets an old revision again. False if this store cannot show that.
    pub fn has_ruled_out(&self, compare: &Compare, since: Revision) -> bool {
        let is_of_one_key = compare.keys.end.is_empty() && compare.relation == Relation::Equal;
        let record = self.keys.get(&compare.keys.key).filter(|_| is_of_one_key);
        record.is_some_and(|record| {
            let (wanted, actual) = match compare.operand {
                Operand::Mod(wanted) => (wanted, record.header().modified),
                Operand::Create(wanted) => (wanted, record.header().created),
                _ => return false,
            };
            Revision(0) < wanted && wanted < actual && actual <= since
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Keys, Put, Range, Txn};

    fn txn(success: Vec<Op>, failure: Vec<Op>) -> Op {
        let compare =
            Compare { keys: Keys::default(), relation: Relation::Equal, operand: Operand::Version(0) };
        Op::Txn(Txn { compares: vec![compare], success, failure })
    }

    fn took(succeeded: bool, inner: Option<Outcome>) -> Outcome {
        let responses = Vec::from_iter(inner.map(|outcome| Response { revision: Revision(1), outcome }));
        Outcome::Txn { succeeded, responses }
    }

    #[test]
    fn only_a_branch_that_passes_over_a_write_declines_it() {
        let (put, get) = (|| vec![Op::Put(Put::default())], || vec![Op::Range(Range::default())]);
        let cases = [
            (txn(put(), get()), took(false, None), true),
            (txn(put(), get()), took(true, None), false),
            (txn(get(), put()), took(true, None), true),
            (txn(get(), put()), took(false, None), false),
            (txn(put(), put()), took(false, None), true),
            (txn(put(), put()), took(true, None), false),
            (txn(vec![txn(put(), get())], get()), took(true, Some(took(false, None))), true),
            (txn(vec![txn(put(), get())], get()), took(true, Some(took(true, None))), false),
        ];
        for (op, outcome, declines) in cases {
            assert_eq!(op.declines_a_write(&outcome, &|_| false), declines, "{op:?} {outcome:?}");
        }
        assert!(!txn(put(), get()).declines_a_write(&took(false, None), &|_| true));
    }
}
