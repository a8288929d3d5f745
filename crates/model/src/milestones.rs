//! What may show that a block of a recycled segment is blank, if it lay within a large value and is not given the fill.
//!
//! A block is its first word and the rest. The search is exhaustive, over what clients chose in both uses of a file of two blocks,
//! and over all that a power loss or one fault can do to each. Clients cannot guess a secret, and damage does not make one.

const BLOCKS: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// The first word is a secret that depends on the block's offset in the log.
    Milestones,
    /// It depends only on the place in the file, or only on the use, or is no secret.
    SameInEachUse,
    SameInEachBlock,
    Public,
    /// Only the first block of an entry has one.
    OnlyFirst,
    /// There is none, and a block is blank if it is as it was.
    Unchanged,
}

#[derive(Clone, Copy, PartialEq)]
enum Word {
    Chosen(usize),
    Secret { turn: usize, place: usize },
}

type Block = [Word; 2];

/// Zeros, and enough other values to imitate each word of the rule `Public`.
const CHOICES: usize = 1 + 2 * BLOCKS;
const ZEROS: Block = [Word::Chosen(0); 2];

impl Rule {
    fn word(self, turn: usize, place: usize) -> Option<Word> {
        match self {
            Rule::Milestones => Some(Word::Secret { turn, place }),
            Rule::SameInEachUse => Some(Word::Secret { turn: 0, place }),
            Rule::SameInEachBlock => Some(Word::Secret { turn, place: 0 }),
            Rule::Public => Some(Word::Chosen(1 + turn * BLOCKS + place)),
            Rule::OnlyFirst => (place == 0).then_some(Word::Secret { turn, place }),
            Rule::Unchanged => None,
        }
    }

    fn written(self, turn: usize, values: [usize; BLOCKS]) -> [Block; BLOCKS] {
        let chosen = values.map(Word::Chosen);
        std::array::from_fn(|place| [self.word(turn, place).unwrap_or(chosen[place]), chosen[place]])
    }

    fn check(self, old: [Block; BLOCKS], new: [Block; BLOCKS], place: usize) -> Result<(), &'static str> {
        let is_blank = |block: Block| match self {
            Rule::Unchanged => block == old[place],
            _ => Some(block[0]) == self.word(0, place),
        };
        // A write that was dropped, or of which only the later sectors landed.
        let unfinished = [old[place], [old[place][0], new[place][1]]];
        if !unfinished[..if self == Rule::Unchanged { 1 } else { 2 }].iter().all(|&it| is_blank(it)) {
            return Err("a dropped block looks corrupt");
        }
        // A leader that does not pack, or a checkpoint, lets a client choose a whole block. Any other block may be misplaced here.
        let chosen = (0..CHOICES).map(|it| [Word::Chosen(it); 2]);
        let others = (0..BLOCKS).filter(|&it| it != place).flat_map(|it| [old[it], new[it]]);
        let flipped = [new[place][0], Word::Chosen(CHOICES)];
        let mut damaged = [ZEROS, flipped].into_iter().chain(chosen).chain(others);
        if damaged.any(is_blank) { Err("an acknowledged entry looks torn") } else { Ok(()) }
    }

    fn search(self) -> Result<(), &'static str> {
        let values = || (0..CHOICES.pow(BLOCKS as u32)).map(|it| [it % CHOICES, it / CHOICES]);
        values().flat_map(|old| values().map(move |new| (old, new))).try_for_each(|(old, new)| {
            (0..BLOCKS).try_for_each(|place| self.check(self.written(0, old), self.written(1, new), place))
        })
    }
}

#[test]
fn only_a_secret_of_each_offset_tells_a_tear_from_damage() {
    assert_eq!(Rule::Milestones.search(), Ok(()));
    for rule in [Rule::SameInEachUse, Rule::SameInEachBlock, Rule::Public, Rule::Unchanged] {
        assert_eq!(rule.search(), Err("an acknowledged entry looks torn"));
    }
    assert_eq!(Rule::OnlyFirst.search(), Err("a dropped block looks corrupt"));
}
