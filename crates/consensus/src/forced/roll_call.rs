//! Who the members are after a forced recovery.
//!
//! The log cannot admit a new directory or a new address without a quorum, and a forced recovery is for when there is none.
//! So each voter is taken to be the node that answered for it, wherever that is and whatever directory it has.

use super::MemberReport;
use crate::configuration::Donor;
use crate::{
    AckBound, Configuration, Configurations, Introduction, KeeperInfo, MAX_VOTERS, Member, MemberInfo,
    Members, MovedKeepers,
};

/// Who answered `caulk recover`, against the voters. The lists are of names.
#[derive(Clone, Debug, Default)]
pub struct RollCall {
    /// The voters of the new era. Learners must be added again, unless the plan needs what they hold.
    pub configuration: Configuration,
    /// Voters that did not answer. Whatever only they hold is given up.
    pub absent: Vec<String>,
    /// Learners that did not answer. The same goes for them.
    pub absent_learners: Vec<String>,
    /// Voters that answered from another address or another directory than the one on record.
    pub moved: Vec<String>,
    /// Those of them that are on another directory, which knows nothing of what the one on record acknowledged.
    pub on_other_directories: Members,
    /// No node that knows the members is at an address on record, so a keeper may admit none of them.
    pub have_all_moved: bool,
    /// The keepers that have new addresses in the new era, each with what it was until now.
    pub moved_keepers: Vec<KeeperInfo>,
    /// Nodes that answered, and are no voters.
    pub strangers: Vec<String>,
    /// The same. One may have the name of a voter.
    pub non_voters: Members,
    /// The absent must be too few to carry the old history on, so `answered` must reach `needed`. During a change of
    /// voters these are for the set that is worse off.
    pub answered: usize,
    /// A majority.
    pub needed: usize,
    /// Too few voters have their own, readable disks here to show that the voters have not changed since.
    pub may_be_outdated: bool,
}

/// `seeds` has each node's `--initial-cluster`, as names and addresses, for when the disks cannot say who the members are.
pub fn call_roll(
    present: &[(Introduction, Option<MemberReport>)],
    stand_ins: Members,
    reports: &[&MemberReport],
    seeds: &[&[(String, String)]],
) -> RollCall {
    let on_record = newest_configuration(reports);
    let known = on_record.clone().or_else(|| {
        let vacant = |(name, address): &(String, String)| MemberInfo {
            name: name.clone(),
            address: address.clone(),
            rack: None,
            directory: None,
            promote: false,
        };
        let longest = seeds.iter().max_by_key(|&list| (list.len(), list))?;
        Configuration::of_voters(longest.iter().take(MAX_VOTERS).map(vacant).collect()).ok()
    });
    let Some(known) = known else { return RollCall { needed: 1, ..RollCall::default() } };

    // A node stands for the member of its name, or failing that for the one at its address.
    let nodes = || present.iter().map(|(own, _)| own);
    let is_named = |own: &Introduction| known.members().iter().any(|info| info.name == own.name);
    // A new machine may have taken the name of the one that it replaces, while both are voters.
    let is_voter_itself = |own: &Introduction| {
        known.voters().contains(own.member()) && known.get(own.member()).is_some_and(|it| it.name == own.name)
    };
    // Or it may still be a learner, or the old machine may still run. Neither says anything about that voter, which may be
    // serving elsewhere.
    let is_another_member = |own: &Introduction| {
        let mut once = reports.iter().filter_map(|report| report.answer.configurations.newest());
        match known.get(own.member()) {
            Some(it) => it.name == own.name || known.learners().contains(own.member()),
            None => {
                // A fleet gives a cluster its former addresses again.
                known.was_removed(own.member()) && !stand_ins.contains(own.member())
                    || once.any(|it| it.configuration.names(own.member(), own.directory))
            }
        }
    };
    let node_of = |info: &MemberInfo| {
        let namesakes = || nodes().filter(|own| own.name == info.name);
        let at_its_address = namesakes().find(|own| own.address == info.address);
        let has_its_disk =
            |own: &&Introduction| Some(own.directory) == info.directory && !is_voter_itself(own);
        let namesake = at_its_address.or_else(|| namesakes().rfind(has_its_disk));
        let namesake = namesake.or_else(|| namesakes().rfind(|own| !is_another_member(own)));
        namesake.or_else(|| nodes().find(|own| own.address == info.address && !is_named(own)))
    };
    let answered: Members =
        known.members().iter().filter(|info| node_of(info).is_some()).map(MemberInfo::member).collect();
    let counts = known
        .voter_sets()
        .map(|voters| (voters.filter(|voter| answered.contains(voter)).len(), voters.majority()));
    // A majority took part in any later change. But a blank disk, or one that has lost its log's end, would not know of it.
    let remembers = |(own, report): &&(Introduction, Option<MemberReport>)| {
        known.names(own.member(), own.directory)
            && report.as_ref().is_some_and(|it| it.answer.acked_at_most.end != AckBound::OPEN_ENDED.end)
    };
    let remembering: Members = present.iter().filter(remembers).map(|(own, _)| own.member()).collect();
    let may_be_outdated =
        known.voter_sets().iter().any(|voters| voters.except(remembering).len() >= voters.majority());
    // Then the learners may be voters by now, and any node's flags may list the present voters.
    let with_learners = (
        answered.len() + count_moved_learners(&known, answered, present, seeds),
        known.everyone().majority(),
    );
    // A namesake stands in only for a member's address. Any other may be that of its successor, even one that was once removed.
    // And only a disk can say which address is the member's: of two lists, either may be the older.
    let stands_for = |own: &Introduction, (name, address): &(String, String)| {
        let member = on_record.as_ref().and_then(|known| known.get(Member::at(address)));
        let member = member.map(|info| MemberInfo { name: name.clone(), ..info.clone() });
        own.address == *address || member.and_then(|info| node_of(&info)).is_some_and(|node| node == own)
    };
    let by_flags = seeds.iter().filter_map(|list| count_listed(list, present, stands_for));
    let later = by_flags.chain([with_learners]).filter(|_| may_be_outdated);
    let (answered, needed) = later
        .chain(counts)
        .max_by_key(|(answered, needed)| needed.saturating_sub(*answered))
        .unwrap_or_default();

    let knows_members = |it: &MemberReport| it.answer.configurations.newest().is_some();
    let have_all_moved = !present
        .iter()
        .any(|(own, report)| known.get(own.member()).is_some() && report.as_ref().is_some_and(knows_members));

    let mut call = RollCall { answered, needed, may_be_outdated, have_all_moved, ..RollCall::default() };
    let mut voters = Vec::new();
    for info in known.members().iter().filter(|info| !known.learners().contains(info.member())) {
        match node_of(info) {
            Some(own) if own.address == info.address && Some(own.directory) == info.directory => {}
            Some(own) => call.moved.push(own.name.clone()),
            None => call.absent.push(info.name.clone()),
        }
        if let Some(own) = node_of(info).filter(|own| Some(own.directory) != info.directory) {
            call.on_other_directories = call.on_other_directories.with(own.member());
        }
        // A change that is under way is ended with the voters that are in force. The cluster may be waiting for the other.
        if known.voters().contains(info.member()) {
            voters.push(node_of(info).map_or(info.clone(), |own| own.clone().into()));
        }
    }
    let learners = known.members().iter().filter(|info| known.learners().contains(info.member()));
    let is_heard = |info: &MemberInfo| nodes().any(|own| Some(own.directory) == info.directory);
    // One is taught before its name and its directory are on record, and the entry that has those may be lost.
    let name = |info: &MemberInfo| if info.name.is_empty() { &info.address } else { &info.name }.clone();
    call.absent_learners = learners.filter(|info| !is_heard(info)).map(name).collect();
    let is_voter =
        |own: &&Introduction| voters.iter().any(|info| info.address == own.address && info.name == own.name);
    call.strangers = nodes().filter(|own| !is_voter(own)).map(|own| own.name.clone()).collect();
    call.non_voters = nodes().filter(|own| !is_voter(own)).map(Introduction::member).collect();
    let donor = |info: &MemberInfo| {
        let (own, report) = present.iter().find(|(own, _)| Some(own) == node_of(info))?;
        let (directory, report) = (info.directory?, report.as_ref()?);
        let has_data = own.directory == directory || report.answer.written_at_least != Default::default();
        has_data.then(|| Donor { member: info.member(), directory, reached: report.reach() })
    };
    let old_voters = known.members().iter().filter(|info| known.voters().contains(info.member()));
    let donors = old_voters.filter_map(donor).collect();
    let moved = MovedKeepers::from_iter(reports.iter().flat_map(|report| report.moved_keepers().clone()));
    let has_moved = |info: &&KeeperInfo| moved.get(&info.name).is_some_and(|new| *new != info.address);
    call.moved_keepers = known.keepers().iter().filter(has_moved).cloned().collect();
    // That fails if a node has moved to the address of one that is absent.
    match Configuration::of_voters(voters) {
        Ok(configuration) => {
            let configuration = configuration.replacing(&known.with_keepers_at(&moved));
            RollCall { configuration: configuration.succeeding(&known, donors), ..call }
        }
        Err(_) => RollCall { answered: 0, ..call },
    }
}

/// A learner that had not started has no name to be found by. If no flag lists its address any more, a node of which `known` has
/// never heard stands for it.
fn count_moved_learners(
    known: &Configuration,
    answered: Members,
    present: &[(Introduction, Option<MemberReport>)],
    seeds: &[&[(String, String)]],
) -> usize {
    let is_listed =
        |info: &MemberInfo| seeds.iter().copied().flatten().any(|(_, address)| *address == info.address);
    let unanswered =
        known.members().iter().filter(|info| known.learners().except(answered).contains(info.member()));
    let nameless = unanswered.filter(|info| info.name.is_empty() && !is_listed(info));
    let is_unknown = |own: &Introduction| {
        !known.was_removed(own.member())
            && known.members().iter().all(|info| info.name != own.name && info.address != own.address)
    };
    nameless.count().min(present.iter().filter(|(own, _)| is_unknown(own)).count())
}

/// How many of `list` answered, and a majority of it. It may have more members than `known`, or fewer.
fn count_listed(
    list: &[(String, String)],
    present: &[(Introduction, Option<MemberReport>)],
    stands_for: impl Fn(&Introduction, &(String, String)) -> bool,
) -> Option<(usize, usize)> {
    let listed = list.iter().filter(|entry| present.iter().any(|(own, _)| stands_for(own, entry))).count();
    let nodes = present.iter().filter(|(own, _)| list.iter().any(|entry| stands_for(own, entry))).count();
    (!list.is_empty()).then(|| (listed.min(nodes), list.len() / 2 + 1))
}

/// Of the newest era, committed or not: the old history could go on under it.
fn newest_configuration(reports: &[&MemberReport]) -> Option<Configuration> {
    let era_of = |report: &&MemberReport| report.forced_recovery.as_ref().map(|forced| forced.era);
    let era = reports.iter().map(era_of).max().flatten();
    let mut known = Configurations::default();
    reports
        .iter()
        .filter(|report| era_of(report) == era)
        .for_each(|report| known.merge(&report.answer.configurations));
    // A node that has lost its metadata does not know its era, but its entries' terms show it.
    let others = reports.iter().filter_map(|report| report.answer.configurations.newest());
    others
        .filter(|logged| Some(logged.at.leader_id.term) >= era.map(|era| era.term))
        .for_each(|logged| known.insert(logged.clone()));
    known.newest().map(|logged| (*logged.configuration).clone())
}
