//! R12: which incarnations a node keeps.

use super::{founders, members, n};
use crate::DirectoryId;
use crate::incarnations::{Incarnations, IncarnationsWriter};

/// W1241. This node was away when n3's present directory was admitted, and still goes by the first.
#[test]
fn a_start_without_the_mount_makes_no_peer_forget_a_move() {
    let (mut known, everyone) = (IncarnationsWriter::default(), members(&[1, 2, 3]));
    let begin = |directory, is_a_move, at| {
        Incarnations::default().of(n(3), DirectoryId(directory)).next(is_a_move, at)
    };
    let (first, original, image) = (begin(3, false, 1), begin(30, false, 2), begin(30, true, 3));
    for news in [first, original, image, begin(31, false, 4), begin(32, false, 5)] {
        known.learn(news, everyone, &founders(3));
    }
    assert!(known.outranks(original));
    assert_eq!(Vec::from_iter(known.known().iter()), [first, image]);
}
