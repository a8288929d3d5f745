//! Whose files a directory holds. Nothing here writes.
//!
//! A node repairs whatever it takes for damage, so it must first be sure that it is not looking at something else: another
//! member's directory, or files of a later `version`. But it must not take damage for those either. A disk can put a block
//! in the wrong file, and on a shared disk that block may be another member's metadata, with a valid checksum.
//!
//! Each copy of the metadata names the file that it was written to, which tells the two apart. A copy that is still
//! in that file is *in place*, and is good evidence of whose directory this is. One that is not may be misplaced.

use crate::metadata::{self, COPIES, Copy, Owner};
use crate::{ClusterId, Disk, Unsupported, segments};
use caulk_consensus::DirectoryId;
use std::collections::{BTreeMap, BTreeSet};

/// What `caulk restore` leaves in a directory. While it is there, the other files may be half written.
pub const PACKED_BACKUP: &str = "restore-backup";

/// The start of the names of the files in which the server keeps how to find its peers. They are not data.
pub const HINTS: &str = "peer-hints";

/// The directory is not this node's to use. Nothing in it has been changed.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    /// Another member has run on these very files.
    #[error("this data directory belongs to member {owner}; nothing was changed")]
    OtherMember {
        /// That member's name.
        owner: String,
    },
    /// It has a [`PACKED_BACKUP`].
    #[error("it holds a backup from `caulk restore`, which is unpacked only when the process starts")]
    Packed,
    /// The node was started without `--keeper`.
    #[error(
        "this data directory is a keeper's; nothing was changed. Start it with --keeper, or give a voter a directory of its own"
    )]
    AKeepers,
    /// It was started with that.
    #[error(
        "this data directory holds a voter's or a learner's data; nothing was changed. Start it without --keeper, or give the keeper an empty directory"
    )]
    NotAKeepers,
    /// A program of another version wrote it.
    #[error(transparent)]
    Unsupported(#[from] Unsupported),
    /// It is either a copy of another member's directory, or this member's with most of its metadata overwritten.
    #[error(
        "the meta-* files name member {owner}, so this is either that member's data or badly damaged; nothing was \
         changed. If it is the right directory, move the meta-* files out of it, and the node recovers from its peers"
    )]
    UnclearOwner {
        /// The member that most of the metadata names.
        owner: String,
    },
}

impl Refusal {
    /// Whether damage could explain it, or it may pass. A node then stays up and reports it, where otherwise it exits.
    pub fn may_be_damage(&self) -> bool {
        matches!(self, Refusal::UnclearOwner { .. } | Refusal::Packed)
    }
}

/// The evidence for one owner or cluster. What is in place outweighs any amount that is not.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Weight {
    in_place: usize,
    elsewhere: usize,
}

/// The claimant with the most evidence. Each claim says whether it is in place.
fn heaviest<T: Ord>(claims: impl Iterator<Item = (T, bool)>) -> Option<(T, Weight)> {
    let mut weights = BTreeMap::<T, Weight>::new();
    for (claimant, is_in_place) in claims {
        let weight = weights.entry(claimant).or_default();
        *(if is_in_place { &mut weight.in_place } else { &mut weight.elsewhere }) += 1;
    }
    weights.into_iter().max_by_key(|&(_, weight)| weight)
}

/// The cluster that the files are of, by the segments' names and the copies of the metadata.
pub fn cluster(files: &[(String, u64)], copies: &[Copy]) -> Option<ClusterId> {
    let named =
        files.iter().filter_map(|(name, _)| segments::parse_name(name)).map(|name| (name.cluster, true));
    heaviest(named.chain(copies.iter().map(|copy| (copy.stored.cluster, !copy.copied)))).map(|(id, _)| id)
}

/// The node that most of the evidence names.
pub fn owner(copies: &[Copy]) -> Owner {
    let claims =
        copies.iter().map(|copy| ((&copy.stored.owner.name, &copy.stored.owner.address), !copy.copied));
    let owner = heaviest(claims.filter(|((name, _), _)| !name.is_empty()));
    owner.map_or_else(Owner::default, |((name, address), _)| Owner {
        name: name.clone(),
        address: address.clone(),
    })
}

/// What a directory's metadata says of who runs on it, and with whom.
pub struct Membership {
    /// The address is that of the member whose directory this is, even if it was last started at another.
    pub owner: Owner,
    /// The addresses of all the members, if it names any.
    pub addresses: Vec<String>,
}

impl Membership {
    /// It is empty if no copy of the metadata can be read.
    pub fn read(disk: &dyn Disk) -> Membership {
        let mut copies: Vec<Copy> = (0..COPIES).filter_map(|copy| metadata::read(disk, copy)).collect();
        let cluster = cluster(&disk.list().unwrap_or_default(), &copies);
        copies.retain(|copy| Some(copy.stored.cluster) == cluster);
        let name = owner(&copies).name;
        let own = copies.into_iter().filter(|copy| copy.stored.owner.name == name);
        let Some(Copy { stored, .. }) = own.max_by_key(|copy| (!copy.copied, copy.stored.sequence)) else {
            return Membership { owner: Owner::default(), addresses: Vec::new() };
        };
        let members =
            stored.metadata.configurations.newest().map_or(&[][..], |it| it.configuration.members());
        let named =
            members.iter().find(|info| info.directory.is_some() && info.directory == stored.directory);
        Membership {
            owner: Owner { name, address: named.map_or(&stored.owner.address, |info| &info.address).clone() },
            addresses: members.iter().map(|info| info.address.clone()).collect(),
        }
    }
}

/// Stands for the id of a directory that is only looked at, and has none.
pub const NO_DIRECTORY: DirectoryId = DirectoryId(0);

/// The id that the directory already has, if it has one (R12). Copies of the metadata that are of another are dropped.
///
/// The metadata decides. Without any, the segments' names do, but only if they all agree. A directory that is wrongly
/// taken for new only has to be admitted again, but one that took a wrong id would answer for another's promises.
pub fn directory(files: &[(String, u64)], cluster: ClusterId, copies: &mut Vec<Copy>) -> Option<DirectoryId> {
    let names = files.iter().filter_map(|(name, _)| segments::parse_name(name));
    let named: BTreeSet<_> =
        names.filter(|name| name.cluster == cluster).map(|name| name.directory).collect();
    // Two that agree were not misplaced. They are of a copy whose segments have been renamed already.
    let ids: Vec<_> = copies.iter().filter_map(|copy| copy.stored.directory).collect();
    let is_alone = |id| ids.iter().filter(|&&other| other == id).count() == 1;
    let is_misplaced =
        |copy: &Copy, id| copy.copied && !named.is_empty() && !named.contains(&id) && is_alone(id);
    copies.retain(|copy| copy.stored.directory.is_none_or(|id| !is_misplaced(copy, id)));
    let claimed = heaviest(copies.iter().filter_map(|copy| Some((copy.stored.directory?, !copy.copied))));
    // Those in place differ only if the first save under a new id was cut short. What is left of the old one may then no
    // longer show that it is a copy.
    let in_place = copies.iter().filter(|copy| !copy.copied).max_by_key(|copy| copy.stored.sequence);
    let claimed = in_place.and_then(|copy| copy.stored.directory).or(claimed.map(|(id, _)| id));
    copies.retain(|copy| copy.stored.directory.is_none() || copy.stored.directory == claimed);
    let agreed = named.first().copied().filter(|&id| named.len() == 1 && id != NO_DIRECTORY);
    if copies.is_empty() { agreed } else { claimed }
}

/// R12: whether the files are a copy of the directory that they name. It may be an old one, and would deny what its
/// original has promised since. So it must not have the same id.
///
/// One file is enough. A tool that spares what has not changed leaves the resting copy of the metadata in place.
pub fn is_copy(copies: &[Copy]) -> bool {
    copies.iter().any(|copy| copy.copied)
}

/// The copies of the metadata that are `node`'s in `cluster`. The rest count as damaged, unless they show that the
/// directory is someone else's.
pub fn own_copies(copies: Vec<Copy>, cluster: Option<ClusterId>, node: &Owner) -> Result<Vec<Copy>, Refusal> {
    let (own, others): (Vec<Copy>, Vec<Copy>) = copies
        .into_iter()
        .filter(|copy| Some(copy.stored.cluster) == cluster)
        .partition(|copy| copy.stored.owner.admits(node));
    let ours = heaviest(own.iter().map(|copy| ((), !copy.copied))).unwrap_or_default().1;
    let rival = heaviest(others.iter().map(|copy| (copy.stored.owner.name.clone(), !copy.copied)));
    let one_misplaced_block = Weight { in_place: 0, elsewhere: 1 };
    match rival {
        Some((owner, theirs)) if ours.in_place == 0 && theirs.in_place >= 2 => {
            Err(Refusal::OtherMember { owner })
        }
        Some((owner, theirs)) if theirs > ours.max(one_misplaced_block) => {
            Err(Refusal::UnclearOwner { owner })
        }
        _ => Ok(own),
    }
}
