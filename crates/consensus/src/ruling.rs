//! R10: the way out of a refusal. A person accepts the loss, and a *ruling* says what is kept.
//!
//! A ruling begins a new *era*, in a term far above any that the old one can have reached. So an entry
//! belongs to the history if it is in the ruling's chain or of such a term, and a member that turns up
//! later can sort its own disk.

use crate::survey::{Answer, lacking_everywhere};
use crate::{
    Chain, Head, Identity, Index, Manifest, Member, Members, PerMember, Reign, Ruling, Run, Seats, Term,
};
use serde::{Deserialize, Serialize};

/// Members that did not testify are too few to elect anyone, so their terms cannot get this far ahead.
pub(crate) const TERM_JUMP: u32 = 100_000;
/// Nor can they have written this many entries that no one else has heard of.
const UNHEARD_OF: u64 = 1_000_000_000;

/// What one member tells `caulk recover`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Testimony {
    pub(crate) term: Term,
    pub(crate) ruling: Option<Ruling>,
    pub(crate) answer: Answer,
    /// The history that it can name, whether or not it holds it.
    pub(crate) chain: Chain,
    /// See [`crate::Found::ruined_next`].
    pub(crate) ruined_next: Option<Run>,
    /// The state that it has in memory. It writes that out once it is fenced.
    pub applied: Option<Identity>,
    pub fenced_for: Option<Reign>,
    /// The permits that it recorded with its fence have yet to age.
    pub may_forget_fence: bool,
    pub(crate) inventory: Inventory,
}

/// How far a fenced member has got in finding out what it has of each checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inventory {
    /// Until these are over, what the node says of its checkpoints may change.
    pub searches: u32,
    /// Those of its damaged checkpoints, for others to search by.
    pub manifests: Vec<Manifest>,
    /// The manifests that it has been brought since it was fenced.
    pub brought: Vec<Identity>,
}

impl Testimony {
    /// It is still reading its checkpoints, and may have more or less than it says.
    pub fn is_searching(&self) -> bool {
        self.inventory.searches > 0
    }

    pub fn manifest(&self, at: Identity) -> Option<&Manifest> {
        self.inventory.manifests.iter().find(|manifest| manifest.at == at)
    }

    pub fn has_searched_for(&self, at: Identity) -> bool {
        self.inventory.brought.contains(&at)
    }

    /// Its ruling, if it knows of an entry that was written under that.
    pub(crate) fn ruling_in_use(&self) -> Option<&Ruling> {
        let named = [self.chain.end(), self.answer.commit];
        let newest =
            self.answer.intact().map(|run| run.last).chain(named).map(|entry| entry.reign.term).max();
        self.ruling.as_ref().filter(|ruling| newest >= Some(ruling.era.term))
    }

    /// Whether this member knows that `member`'s seat is at another address.
    pub fn seats_elsewhere(&self, member: Member, address: &str) -> bool {
        let mut seats = Seats::default();
        self.answer.seats.iter().for_each(|(member, seat)| _ = seats.raise(*member, seat.clone()));
        seats.is_elsewhere(member, address)
    }
}

/// A ruling, and what it gives up.
#[derive(Clone, Debug)]
pub struct Salvage {
    pub ruling: Ruling,
    /// The highest entry that some member finished writing or still holds, if that is not kept.
    pub discarded_to: Option<Index>,
    /// R7's second history: entries that a member knows were committed, in whose place others are kept.
    pub supplanted: Option<(Index, Index)>,
    /// An earlier leader's entries, in whose place others are kept. Their holder may have lost one that committed them.
    pub rival: Option<(Index, Index)>,
    /// Members that may have acknowledged more than anyone can name.
    pub open_ended: Members,
    /// These entries' effects are kept, in a checkpoint, but they can no longer be read from the log.
    pub history_lost: Option<(Index, Index)>,
    /// The ruling rests on a state that is still only in memory, and must not be given yet.
    pub awaits_checkpoint: bool,
    /// Damaged checkpoints that would keep more, if a member found the rest of their chunks. The best is first.
    pub hopes: Vec<Identity>,
}

/// The era of the next ruling. It is chosen before the members are fenced, so that they can remember it.
pub fn next_era(testimonies: &PerMember<Option<Testimony>>, time: u64) -> Reign {
    let all = || testimonies.0.iter().flatten();
    let term = all().map(|testimony| testimony.term).max().unwrap_or_default();
    let known = all().filter_map(|testimony| testimony.ruling.as_ref());
    let nonce = known.map(|ruling| ruling.era.nonce.saturating_add(1)).fold(time, u64::max);
    Reign { term: Term(term.0.saturating_add(TERM_JUMP)), nonce }
}

/// Keeps the highest history that can be rebuilt from what the members testify. `addresses` are where
/// those that answered are now; one that is blank has an address and no testimony.
pub fn salvage(
    testimonies: &PerMember<Option<Testimony>>,
    addresses: &[(Member, String)],
    era: Reign,
) -> Salvage {
    let all = || testimonies.0.iter().flatten();
    let mut remains = Remains::new(all().collect());
    let held = remains.runs.clone();
    remains.drop_dead_branches();
    let (base, is_on_disk) = remains.best_base();
    let trims = remains.testimonies.iter().map(|t| t.answer.trim).filter(|trim| remains.admits(*trim));
    let old_trim = trims.max_by_key(|trim| trim.end).unwrap_or(Identity::GENESIS);
    let chain = remains.longest_chain_through(base, old_trim);
    let (end, trim) = (chain.end(), if chain.contains(old_trim) { old_trim } else { chain.start() });

    let named =
        all().flat_map(|t| [t.answer.floor.index, t.answer.commit.index, t.applied.unwrap_or(end).index]);
    let strays = held.iter().filter(|run| !chain.allows(run.last)).map(|run| run.last.index);
    let discarded_to = named.filter(|&index| index > end.index).chain(strays).max();
    let written = discarded_to.unwrap_or_default().max(end.index).0;
    let known = held.iter().map(|run| Head::of(run.last)).fold(Head::of(end), Head::max);
    let unbounded = |member: &Member| testimonies[*member].as_ref().is_none_or(|t| t.answer.head > known);
    let earlier = all().filter_map(|t| Some(t.ruling.as_ref()?.ceiling)).max().unwrap_or(0);
    Salvage {
        discarded_to,
        supplanted: remains.commits_supplanted_by(&chain, all()),
        rival: remains.rival_of(&chain),
        open_ended: addresses.iter().map(|(member, _)| *member).filter(unbounded).collect(),
        history_lost: (trim.index > old_trim.index).then_some((Index(old_trim.index.0 + 1), trim.index)),
        awaits_checkpoint: !is_on_disk,
        hopes: remains.hopes_beyond(end),
        ruling: Ruling {
            era,
            ceiling: earlier.saturating_add(written).saturating_add(UNHEARD_OF),
            seats: Seats::as_found(all().flat_map(|testimony| testimony.answer.seats.clone()), addresses),
            chain,
            trim,
        },
    }
}

/// What the members hold between them, less what an earlier ruling gave up.
struct Remains<'a> {
    testimonies: Vec<&'a Testimony>,
    before: Option<&'a Ruling>,
    runs: Vec<Run>,
}

impl<'a> Remains<'a> {
    fn new(mut testimonies: Vec<&'a Testimony>) -> Remains<'a> {
        // Of two rulings that knew nothing of each other, the later gave up what was written under the earlier.
        let in_use = testimonies.iter().filter_map(|testimony| testimony.ruling_in_use());
        if let Some(latest) = in_use.max_by_key(|ruling| ruling.era.nonce) {
            testimonies.retain(|t| t.ruling.as_ref().is_none_or(|ruling| !ruling.outranks_later(latest)));
        }
        let before = testimonies.iter().filter_map(|t| t.ruling.as_ref()).max_by_key(|ruling| ruling.era);
        let held = testimonies.iter().flat_map(|testimony| testimony.answer.intact());
        let runs = held.filter_map(|run| before.map_or(Some(*run), |r| r.admitted_part(run))).collect();
        Remains { testimonies, before, runs }
    }

    fn admits(&self, entry: Identity) -> bool {
        self.before.is_none_or(|ruling| ruling.admits(entry))
    }

    fn commits(&self) -> impl Iterator<Item = Identity> {
        self.testimonies.iter().map(|testimony| testimony.answer.commit).filter(|&commit| self.admits(commit))
    }

    fn chain_from(&self, start: Identity) -> Chain {
        Chain::piece_together(start, self.runs.iter().copied())
    }

    /// Where the history breaks off, a deposed leader's entries may still lead on. Their clients may have been
    /// told that they failed, so they must not take the place of what was lost.
    fn drop_dead_branches(&mut self) {
        // A reign that began before a commit, in a later term than that entry's, was deposed without it.
        let commits = self.binding_commits();
        let is_deposed = |run: &Run| {
            commits.iter().any(|commit| run.reign().term > commit.reign.term && run.after.end < commit.end)
        };
        self.runs.retain(|run| !is_deposed(run));
        let base = self.best_base().0;
        let ruined = self.testimonies.iter().filter_map(|testimony| testimony.ruined_next);
        let if_whole = Chain::piece_together(base, self.runs.iter().copied().chain(ruined));
        let chains = [&if_whole].into_iter().chain(self.testimonies.iter().map(|testimony| &testimony.chain));
        let may_live = |chain: &&Chain| self.admits(chain.end()) && !chain.runs().any(|run| is_deposed(&run));
        let named = chains.filter(may_live).max_by_key(|chain| chain.end().rank());
        let end = self.chain_from(base).end();
        if let Some(named) = named.filter(|named| named.end().rank() > end.rank()) {
            let living = |run: &Run| {
                let before_it = (run.last.end <= named.start().end).then_some(*run);
                // Of a dead branch that reaches past that point, only a commit shows which part is alive.
                let alive =
                    self.commits().filter(|commit| commit.end < named.start().end).chain([named.start()]);
                let last = alive.filter(|&entry| run.contains(entry)).max_by_key(|entry| entry.end);
                let leading_to_it = last.and_then(|last| Run::between(run.after, last));
                [before_it.or(leading_to_it), named.overlap(run)]
            };
            self.runs = self.runs.iter().flat_map(living).flatten().collect();
            let end = self.chain_from(self.best_base().0).end();
            if named.start().end >= end.end && named.start().reign != end.reign {
                self.drop_what_may_be_dead();
            }
        }
    }

    /// Those that are below one which the highest chain reaches are in that chain too, or of a second history.
    fn binding_commits(&self) -> Vec<Identity> {
        let highest = self.chain_from(self.best_base().0);
        let reached = self.commits().filter(|&commit| highest.contains(commit)).map(|commit| commit.rank());
        let reached = reached.fold(highest.start().rank(), Ord::max);
        self.commits().filter(|commit| commit.rank() >= reached).collect()
    }

    /// Nobody can name the stretch in which a later reign took over. If commits are lost beyond that anyway, only
    /// what is known to be committed is kept before it.
    fn drop_what_may_be_dead(&mut self) {
        let (base, _) = self.best_base();
        let chain = self.chain_from(base);
        if self.commits().any(|commit| commit.rank() > chain.end().rank()) {
            let known =
                self.commits().filter(|&commit| chain.contains(commit)).max_by_key(|commit| commit.end);
            let known = known.unwrap_or(base);
            let living =
                |run: &Run| match run.last.end <= known.end || run.reign().term > chain.end().reign.term {
                    true => Some(*run),
                    false => Run::between(run.after, known).filter(|_| run.contains(known)),
                };
            self.runs = self.runs.iter().filter_map(living).collect();
        }
    }

    fn commits_supplanted_by(
        &self,
        kept: &Chain,
        all: impl Iterator<Item = &'a Testimony>,
    ) -> Option<(Index, Index)> {
        let supplanted = all.filter_map(|Testimony { chain, answer, .. }| {
            let fork = chain.shared(kept).filter(|&fork| fork != kept.end())?;
            let is_past_fork = chain.contains(answer.commit) && fork.end < answer.commit.end;
            (is_past_fork && self.admits(answer.commit))
                .then_some((Index(fork.index.0 + 1), answer.commit.index))
        });
        supplanted.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
    }

    /// Raft would go on from the higher branch, but a later leader may have gone on from the lower one (Raft's figure 8).
    fn rival_of(&self, kept: &Chain) -> Option<(Index, Index)> {
        let unsure = self.testimonies.iter().filter(|testimony| testimony.answer.head > Head::of(kept.end()));
        let runs = unsure.flat_map(|testimony| testimony.answer.intact());
        let is_earlier = |run: &&Run| run.last.rank() < kept.end().rank();
        let strays = runs.filter(is_earlier).filter(|run| self.admits(run.last) && !kept.allows(run.last));
        let spans = strays.map(|run| {
            let fork = kept.overlap(run).map_or(run.after, |shared| shared.last);
            (Index(fork.index.0 + 1), run.last.index)
        });
        spans.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).filter(|&(first, _)| first <= kept.end().index)
    }

    fn hopes_beyond(&self, end: Identity) -> Vec<Identity> {
        let held = self.testimonies.iter().flat_map(|testimony| &testimony.answer.checkpoints);
        let with_manifest = held.filter(|held| held.lacking().is_some_and(|lacking| !lacking.contains(0)));
        let mut hopes: Vec<Identity> = with_manifest.map(|held| held.at).collect();
        hopes.retain(|&at| self.admits(at) && self.chain_from(at).end().rank() > end.rank());
        hopes.sort_by_key(|at| std::cmp::Reverse(at.end));
        hopes.dedup();
        hopes
    }

    /// The state from which the log leads highest, and whether it is on a disk. Of those it is the newest, even
    /// if that has yet to be written: the log before it may have damage that nobody has found.
    fn best_base(&self) -> (Identity, bool) {
        let checkpoints = || self.testimonies.iter().flat_map(|testimony| &testimony.answer.checkpoints);
        let whole =
            checkpoints().map(|held| held.at).filter(|&at| lacking_everywhere(checkpoints(), at).is_empty());
        let in_memory = self.testimonies.iter().filter_map(|testimony| testimony.applied);
        let bases = whole.map(|base| (base, true)).chain(in_memory.map(|base| (base, false)));
        bases
            .filter(|&(base, _)| self.admits(base))
            .chain([(Identity::GENESIS, true)])
            .max_by_key(|&(base, is_on_disk)| (self.chain_from(base).end().rank(), base.end, is_on_disk))
            .expect("there is always the empty state")
    }

    /// As much of the log before `base` is kept as leads to it without a gap, back to `trim`.
    fn longest_chain_through(&self, base: Identity, trim: Identity) -> Chain {
        let shortest = self.chain_from(base);
        let mut starts: Vec<Identity> =
            self.runs.iter().map(|run| run.after).filter(|s| s.end > trim.end).collect();
        starts.push(trim);
        starts.sort_by_key(|start| start.end);
        let leads_there = |chain: &Chain| chain.end() == shortest.end() && chain.contains(base);
        starts.into_iter().map(|start| self.chain_from(start)).find(leads_there).unwrap_or(shortest)
    }
}
