//! The calls of a heal. Each is made once, and names the standing on which it was decided.

use super::cases::{Case, Step};
use crate::fleet::census::Seen;
use crate::fleet::work::{Hindrance, Work};
use crate::session::Session;
use caulk_server::proto::caulk::{AddKeeperRequest, RemoveKeeperRequest, keepers_client::KeepersClient};
use caulk_server::proto::etcdserverpb::{self as pb, cluster_client::ClusterClient};
use std::io::{Write, stderr};

pub async fn take(work: &Work<'_>, step: Step, case: &Case<'_>, seen: &Seen<'_>) -> Result<(), Hindrance> {
    let Case { name, old, spare, leader, .. } = *case;
    let provided = |session: Session| session.provided(leader.standing.as_deref());
    let (members, keepers) = (|it| ClusterClient::new(provided(it)), |it| KeepersClient::new(provided(it)));
    let (from, to, urls) = (&old.machine, &spare.machine, vec![seen.lock.peer_url(spare)]);
    let remove = async |session, id| members(session).member_remove(pb::MemberRemoveRequest { id }).await;
    let promote = async |session, id| members(session).member_promote(pb::MemberPromoteRequest { id }).await;
    let words = match (step, old.keeper) {
        (Step::Begin, None) => {
            let request = pb::MemberAddRequest { peer_ur_ls: urls, is_learner: true };
            work.call(seen, async |session| Ok(members(session).member_add(request).await?)).await?;
            format!("added the spare on {to} as a learner, since {from} is silent")
        }
        (Step::Begin, Some(_)) => {
            let request = RemoveKeeperRequest { name: seen.lock.peer_url(old) };
            work.call(seen, async |session| Ok(keepers(session).remove(request).await?)).await?;
            format!("removed the keeper on {from}, which is silent")
        }
        (Step::Finish, Some(_)) => {
            let request = AddKeeperRequest { name: spare.name.clone(), peer_urls: urls };
            work.call(seen, async |session| Ok(keepers(session).add(request).await?)).await?;
            format!("added the spare keeper on {to}, in the place of {from}")
        }
        (Step::Promote | Step::Finish, _) => {
            work.call_about(seen, spare, promote).await?;
            format!("made the spare on {to} a voter, in the place of {from}")
        }
        (Step::Remove, _) => {
            work.call_about(seen, old, remove).await?;
            format!("removed the voter on {from}, since the spare on {to} has verified the whole log")
        }
        (Step::Withdraw, _) => {
            work.call_about(seen, spare, remove).await?;
            format!("took the spare on {to} out again")
        }
    };
    _ = writeln!(stderr(), "{name}: {words}");
    Ok(())
}
