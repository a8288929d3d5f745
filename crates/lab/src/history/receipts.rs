//! The log service's record: every receipt and every page that was read must tell of one and the same log.

use super::{Id, Outcome};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub index: u64,
    pub hash: [u8; 16],
}

/// Its place among the appends is the id of the value that it appends.
#[derive(Clone, Copy, Debug)]
pub struct Append {
    pub sent: Duration,
    pub outcome: Outcome<Receipt>,
}

#[derive(Clone, Debug)]
pub struct Page {
    pub node: usize,
    /// The page claims to hold every record in this stretch.
    pub covers: Range<u64>,
    pub records: Vec<(Receipt, Id)>,
}

pub fn violations(appends: &[Append], pages: &[Page]) -> Vec<String> {
    let mut found = Vec::new();
    let mut acknowledged = Vec::new();
    let mut newest: Option<(Duration, Receipt)> = None;
    for (id, append) in appends.iter().enumerate() {
        if let Outcome::Answered { at, answer } = append.outcome {
            if newest.is_some_and(|(then, before)| then < append.sent && before.index >= answer.index) {
                found.push(format!("append {id} got {answer:?}, which is not after {newest:?}"));
            }
            newest = Some((at, answer));
            acknowledged.push((answer, id));
        }
    }
    let (mut log, mut indexes) = (BTreeMap::new(), BTreeMap::new());
    for &(receipt, id) in acknowledged.iter().chain(pages.iter().flat_map(|page| &page.records)) {
        let first = *log.entry(receipt.index).or_insert((receipt, id));
        if first != (receipt, id) {
            found.push(format!("the log was rewritten: {first:?} became {:?}", (receipt, id)));
        }
        if *indexes.entry(id).or_insert(receipt.index) != receipt.index {
            found.push(format!("append {id} is in the log twice"));
        }
        if appends.get(id).is_none_or(|append| append.outcome == Outcome::Refused) {
            found.push(format!(
                "append {id} was refused or never sent, and is in the log at {}",
                receipt.index
            ));
        }
    }
    for Page { node, covers, records } in pages {
        let expected = log.range(covers.start..covers.end.max(covers.start)).map(|(_, record)| record);
        if !expected.eq(records) {
            found.push(format!(
                "node {node}'s page of {covers:?} lacks records, or has wrong ones: {records:?}"
            ));
        }
    }
    found
}
