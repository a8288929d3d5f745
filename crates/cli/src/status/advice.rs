//! All that `caulk status` can tell a person to do.
//!
//! The diagnosis chooses advice from the typed fields of each node's status, and never from its sentences. To add
//! some, give it a variant and its words here, and choose it in `diagnosis`.

use super::list;
use caulk_node::OverloadCause;
use serde::Serialize;
use std::fmt;

/// In JSON it has a `kind`, so that a script need not match the words either.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Advice {
    StartNodes,
    CheckDataDirectories,
    AskLeader {
        leader: String,
    },
    /// Every member is blank, or `absent`.
    Init {
        absent: Vec<String>,
    },
    /// The cluster takes writes without these, so it can refill an empty disk.
    Restart {
        members: Vec<String>,
    },
    /// The cluster waits for these, and may need what their disks hold.
    BringBack {
        members: Vec<String>,
    },
    /// The same for keepers, of which one may be enough.
    BringBackKeepers {
        keepers: Vec<String>,
    },
    /// A blank node can answer in place of a member whose disk is gone. After a blackout it takes `caulk recover` too.
    StartBlank {
        addresses: Vec<String>,
    },
    Recover,
    /// These were added as members.
    StartNewMember {
        addresses: Vec<String>,
    },
    /// These run on other directories than the ones that the cluster has on record.
    MountDisks {
        members: Vec<String>,
    },
    ReplaceDisk {
        members: Vec<String>,
    },
    /// The cluster takes no writes, and may need what these disks hold.
    MendDisk {
        members: Vec<String>,
    },
    /// Nothing shows what keeps the cluster from taking writes. These members do not answer.
    Wait {
        absent: Vec<String>,
    },
    /// These have halted, and the cluster takes writes without them.
    StartAfresh {
        members: Vec<String>,
    },
    MakeRoom {
        members: Vec<String>,
    },
    /// The state has reached `--quota-backend-bytes`.
    FreeQuota,
    CheckNetwork,
    RenewCertificate {
        members: Vec<String>,
    },
    MendCertificate {
        members: Vec<String>,
    },
    /// These do not hear a leader that others do.
    CheckLinks {
        members: Vec<String>,
    },
    MendSlowLink {
        member: String,
    },
    /// Only the node knows both its address and the one that its peers expect, so the `words` are its own.
    FixAddress {
        member: String,
        words: String,
    },
    /// `sources` are the addresses that wanted more than their share, if any did.
    ReduceLoad {
        cause: OverloadCause,
        members: Vec<String>,
        sources: Vec<String>,
    },
    FindOldDisks,
    /// Every machine that had the last writes has lost power, so no disk can settle whether some are gone.
    AcceptDoubt,
    /// The same doubt, after a blackout of the voters.
    AcceptBlackout,
    ChooseHistory,
    EndSplit,
    FinishRecover,
    /// A blank node cannot stand in for a member before a restored cluster has begun.
    FinishRestore,
    LetUnpack {
        members: Vec<String>,
    },
    FinishMigration,
}

impl fmt::Display for Advice {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Advice::StartNodes => write!(f, "Check the endpoints and any TLS flags, and start the nodes."),
            Advice::CheckDataDirectories => write!(
                f,
                "Check the endpoints, and each node's --data-dir. A member that was added after a restore must start on an empty one."
            ),
            Advice::AskLeader { leader } => write!(f, "Ask again, with {leader} among the endpoints."),
            Advice::Init { absent } if absent.is_empty() => write!(
                f,
                "If this is a new cluster, run `caulk init`. If it once held data, look for its disks first."
            ),
            Advice::Init { absent } => {
                write!(
                    f,
                    "Start {}. If all are blank and the cluster is new, run `caulk init`.",
                    list(absent)
                )
            }
            Advice::Restart { members } => {
                write!(
                    f,
                    "Bring back {}, with the old data directory or an empty one, or move it with `caulk replace`.",
                    list(members)
                )
            }
            Advice::BringBack { members } => write!(f, "Bring back {}, and delete nothing.", list(members)),
            Advice::BringBackKeepers { keepers } => write!(
                f,
                "A keeper may hold the last writes, so bring back {} with the old data directory, and see that the voters reach it. \
                 Only if its disk is gone for good, start it on an empty one.",
                keepers.join(" or ")
            ),
            Advice::StartBlank { addresses } => write!(
                f,
                "If a disk or machine is gone for good, start a blank node in its place, at {}.",
                list(addresses)
            ),
            Advice::Recover => write!(
                f,
                "If that can never be, or is not enough, `caulk recover` says what going on would risk."
            ),
            Advice::StartNewMember { addresses } => {
                write!(f, "Start a node on an empty directory at {}, or remove that member.", list(addresses))
            }
            Advice::MountDisks { members } => write!(
                f,
                "Delete nothing. Look for a missing mount or a wrong --data-dir on {}: with the right disks it goes on by \
                 itself. Files that were copied, or put back from a copy, count as another disk, even in the same place. Then, or \
                 if the disks are gone, there is nothing to mount: `caulk recover` says what can be kept.",
                list(members)
            ),
            Advice::ReplaceDisk { members } => {
                write!(f, "If this lasts, replace the disk of {}.", list(members))
            }
            Advice::MendDisk { members } => write!(
                f,
                "Mend the disk of {}, and delete nothing: mount it read-write, or make room. If it is beyond that, copy what \
                 can be read to a new disk, or else start on an empty one, and keep the old.",
                list(members)
            ),
            Advice::Wait { absent } => {
                write!(f, "Wait. If 30 s pass with no progress, ")?;
                if !absent.is_empty() {
                    write!(f, "bring back {}, or else ", list(absent))?;
                }
                write!(
                    f,
                    "read the nodes' logs, and check the network between the peer ports, in both directions."
                )
            }
            Advice::StartAfresh { members } => write!(
                f,
                "If this lasts, stop {}, keep its data directory, which may have writes that the others lack, and start it on \
                 an empty one.",
                list(members)
            ),
            Advice::MakeRoom { members } => {
                write!(f, "Make room on {}, but not by deleting caulk's files.", list(members))
            }
            Advice::FreeQuota => write!(
                f,
                "Delete keys, and writes resume by themselves. Or, if every machine has the memory, raise \
                 --quota-backend-bytes on every member."
            ),
            Advice::CheckNetwork => write!(f, "If this lasts, check the network between the peer ports."),
            Advice::MendCertificate { members } => write!(
                f,
                "Mend the certificates or authorities on {}, or on the peers that fail them. That needs no restart. Restart \
                 no member until then, since it may not get its links back.",
                list(members)
            ),
            Advice::RenewCertificate { members } => {
                write!(f, "Replace the certificate's files on {}. That needs no restart.", list(members))
            }
            Advice::CheckLinks { members } => write!(
                f,
                "If this lasts, read the log of {}, and check the network between the peer ports.",
                list(members)
            ),
            Advice::MendSlowLink { member } => write!(
                f,
                "Check the network of {member}. If it still leads in a minute, run `etcdctl move-leader`. If the next leader's \
                 link is slow too, the network cannot carry this load."
            ),
            Advice::FixAddress { words, .. } => f.write_str(words),
            Advice::ReduceLoad { members, sources, .. } if sources.is_empty() => {
                write!(
                    f,
                    "Look in the log of {} for slow and refused requests, and their callers.",
                    list(members)
                )
            }
            Advice::ReduceLoad { cause, sources, .. } => {
                let problem = match cause {
                    OverloadCause::Connections => "keeps so many connections",
                    OverloadCause::Requests | OverloadCause::Work => "has so many requests open",
                    OverloadCause::UnreadAnswers => "leaves its answers unread",
                };
                write!(f, "Find the program at {} that {problem}.", list(sources))
            }
            Advice::FindOldDisks => write!(
                f,
                "Delete nothing. If a member's old disk can be found, put it back. Otherwise `caulk recover` \
                 says what can be kept."
            ),
            Advice::AcceptDoubt => write!(
                f,
                "Delete nothing, and start every voter and keeper. Waiting will not end this: `caulk recover` keeps all that \
                 their disks have. Writes of the last --fsync-window are gone only if all of those disks dropped them."
            ),
            Advice::AcceptBlackout => write!(
                f,
                "Delete nothing, and run `caulk recover --accept-loss`, which keeps all that the disks have. Writes of the last \
                 --fsync-window are gone only if all of those disks dropped them."
            ),
            Advice::ChooseHistory => {
                write!(f, "Copy every data directory. `caulk recover` then says which history it would keep.")
            }
            Advice::EndSplit => write!(
                f,
                "Stop the clients, and copy every data directory: each side may have writes that the other lacks. \
                 Then stop the side that you give up, and add its members to the other, on empty directories."
            ),
            Advice::FinishMigration => write!(
                f,
                "Start every voter with this release and --migrate. If one is gone for good, restart the others with \
                 --migrate-without NAME too. A member that still waits can go back to its old release."
            ),
            Advice::FinishRestore => {
                write!(
                    f,
                    "Restore and start every member, and stop the old cluster and its keepers. Each says what it waits for. To do \
                     without a member, empty the others and restore them with an --initial-cluster that lacks it."
                )
            }
            Advice::LetUnpack { members } => {
                write!(
                    f,
                    "See what holds up {}, such as a full disk. It tries again by itself.",
                    list(members)
                )
            }
            Advice::FinishRecover => write!(f, "Unless `caulk recover` is still running, run it again."),
        }
    }
}
