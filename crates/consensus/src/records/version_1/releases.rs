//! What a leader tells its followers so that they can drop their permits.

use crate::{Index, Members};

/// How far the quorums of one leadership have got.
#[derive(Default)]
pub(crate) struct Releases {
    /// The newest entry that a quorum without permits holds. It only rises.
    wide: Option<Index>,
    /// The newest that a trio was last seen to hold.
    narrow: Option<(Members, Index)>,
}

impl Releases {
    /// Whether another quorum for this entry would release nothing more. It is then committed, too.
    pub fn is_settled(&self, index: Index) -> bool {
        Some(index) <= self.wide
    }

    pub fn on_quorum(&mut self, quorum: Members, is_wide: bool, index: Index) {
        if is_wide {
            self.wide = Some(index);
        } else if self.narrow.is_none_or(|(trio, held)| trio != quorum || held < index) {
            self.narrow = Some((quorum, index));
        }
    }

    /// The newest entry that has left the hands of every trio but the one that is `asked` for. Four may never hold it.
    pub fn up_to(&self, asked: Option<Members>) -> Option<Index> {
        self.wide.max(self.narrow.filter(|&(trio, _)| Some(trio) == asked).map(|(_, index)| index))
    }
}
