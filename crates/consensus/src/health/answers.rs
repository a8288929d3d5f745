//! What the answers of one survey hold between them. `survey` draws the conclusions.

use crate::answer::{Answer, lacking_everywhere};
use crate::{
    AckBound, Chain, Checkpoint, Configuration, Configurations, EntryId, EntryRange, Index, Loss, LossCause,
    Member, Members, PerMember, TermIndex,
};
use std::sync::Arc;

/// The answers of one round, the asker's own among them.
pub type Answers = PerMember<Option<Answer>>;

pub fn all(answers: &Answers) -> impl Iterator<Item = &Answer> + Clone {
    answers.values().flatten()
}

pub fn who(answers: &Answers, test: impl Fn(&Answer) -> bool) -> Members {
    answers
        .iter()
        .filter(|(_, answer)| answer.as_ref().is_some_and(&test))
        .map(|(member, _)| member)
        .collect()
}

/// This comes before the table: a disk that lacks what any answer knows to have aged on it denies nothing.
pub fn distrust_images(answers: &mut Answers) {
    let is_image = |member| {
        answers[member]
            .as_ref()
            .is_some_and(|own| all(answers).any(|it| own.is_of_an_image(member, &it.aged_logs)))
    };
    for image in who(answers, |_| true).filter(is_image).iter() {
        answers[image].iter_mut().for_each(Answer::distrust);
    }
}

/// R12: any other directory only hands out copies.
pub fn on_named_directories(configuration: &Configuration, answers: &Answers) -> Members {
    let is_named =
        |member| answers[member].as_ref().is_some_and(|answer| configuration.names(member, answer.directory));
    configuration.everyone().filter(is_named)
}

/// All that anyone knows of.
pub fn configurations(answers: &Answers) -> Configurations {
    let mut known = Configurations::default();
    all(answers).for_each(|answer| known.merge(&answer.configurations));
    known
}

/// The highest chain from `root` that can be pieced together from everyone's intact entries. R10: it leads across a gap.
pub fn best_chain(root: EntryId, answers: &Answers) -> Chain {
    Chain::piece_together(root, all(answers).flat_map(Answer::intact).chain(gaps(answers)).copied())
}

/// All who answer are of one era, and so have the same. Keepers do not tell of them.
fn gaps(answers: &Answers) -> impl Iterator<Item = &EntryRange> {
    all(answers).find(|answer| answer.run.is_none()).into_iter().flat_map(|answer| answer.gaps.ranges())
}

/// R9. A wiped node may have been the only one to hear that a trim was committed, and have deleted the last copy of an
/// entry for it. So if the log breaks off before a proposed trim point, that one counts.
pub fn highest_trim(answers: &Answers) -> EntryId {
    let highest =
        |of: fn(&Answer) -> EntryId| all(answers).map(of).max_by_key(|trim| trim.end).unwrap_or_default();
    let (known, proposed) = (highest(|answer| answer.trim), highest(|answer| answer.proposed_trim));
    // One that has had a target since was told the trim point then.
    let was_wiped = |answer: &&Answer| {
        answer.written_at_least == TermIndex::default()
            && answer.commit == EntryId::GENESIS
            && answer.records.is_void()
    };
    let may_be_forgotten =
        all(answers).filter(was_wiped).any(|answer| answer.acked_at_most > AckBound::of(proposed));
    let is_reached = || best_chain(known, answers).contains(proposed);
    if proposed.end > known.end && may_be_forgotten && !is_reached() { proposed } else { known }
}

/// The trimmed entries count too. A checkpoint stands for them, or an older one and the log after it. Returns `best`,
/// starting early enough for that.
pub fn from_a_base(trim: EntryId, best: &Chain, answers: &Answers) -> Result<Chain, Loss> {
    let checkpoints = || all(answers).flat_map(|answer| &answer.checkpoints);
    let mut bases: Vec<EntryId> = checkpoints().map(|held| held.at).collect();
    bases.retain(|&at| may_be_completed(checkpoints(), at));
    bases.push(EntryId::GENESIS);
    // R10: only a checkpoint has the effects of a gap.
    let unbroken_from = gaps(answers).last().map_or(EntryId::GENESIS, |gap| gap.last);
    bases.retain(|base| base.end >= unbroken_from.end);
    bases.sort_by_key(|base| std::cmp::Reverse(base.end));
    let from_base = |&base: &EntryId| {
        if best.contains(base) {
            return Some(best.clone());
        }
        let chain = best_chain(base, answers);
        Some(chain).filter(|chain| chain.end() == best.end() && chain.contains(trim))
    };
    // A serving node's state comes from a base that is among those, and it may be far behind.
    let is_in_memory = all(answers).any(|answer| answer.loaded && answer.serving.is_none());
    let last = Some(trim.index.max(unbroken_from.index));
    let loss = Loss { first: Index(1), last, certain: true, cause: LossCause::Checkpoints };
    bases.iter().find_map(from_base).or_else(|| is_in_memory.then(|| best.clone())).ok_or(loss)
}

/// A node that lacks the manifest cannot tell which chunks it has. With a target it fetches the manifest, and if that does
/// not help, the next survey knows.
fn may_be_completed<'a>(held: impl Iterator<Item = &'a Checkpoint> + Clone, at: EntryId) -> bool {
    let lacking = lacking_everywhere(held.clone(), at);
    let mut copies = held.filter(|copy| copy.at == at).filter_map(Checkpoint::lacking);
    lacking.is_empty() || !lacking.lacks_manifest() && copies.any(|lacking| lacking.lacks_manifest())
}

/// The checkpoints whose manifest `me` lacks, each with a peer that has it.
pub fn manifests_to_fetch(me: Member, answers: &Answers) -> Vec<(Member, EntryId)> {
    let lacks_it = |copy: &Checkpoint| copy.lacking().is_some_and(|lacking| lacking.lacks_manifest());
    let own = answers[me].iter().flat_map(|answer| &answer.checkpoints);
    let holders =
        |at| who(answers, |answer| answer.checkpoints.iter().any(|copy| copy.at == at && !lacks_it(copy)));
    own.filter(|copy| lacks_it(copy))
        .flat_map(|copy| holders(copy.at).iter().map(|peer| (peer, copy.at)))
        .collect()
}

/// The configuration at the end of the best chain, or else one with no members.
pub fn best_configuration(answers: &Answers) -> Arc<Configuration> {
    let best = best_chain(highest_trim(answers), answers);
    configurations(answers).at_end_of(&best).map(|logged| logged.configuration.clone()).unwrap_or_default()
}

/// The learners that have not answered. One with no directory on record has never started, unless the voters `may_have_forgotten` that.
pub fn silent_learners(
    configuration: &Configuration,
    may_have_forgotten: bool,
    answers: &Answers,
) -> Members {
    let members = configuration.members().iter();
    let started =
        members.filter(|info| may_have_forgotten || info.directory.is_some()).map(|info| info.member());
    let started = started.filter(|&member| !configuration.voters().contains(member));
    started.filter(|&member| answers[member].is_none()).collect()
}
