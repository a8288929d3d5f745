//! Ends an upgrade, as `caulk finalize` does for one cluster.

use crate::finalize::finalize;
use crate::fleet::census::see;
use crate::fleet::work::{Hindrance, Work};
use caulk_fleet::Lock;
use caulk_node::Versions;

/// Returns whether the cluster was at an older version.
pub async fn raise_version(work: &Work<'_>, lock: &Lock, name: &String) -> Result<bool, Hindrance> {
    let (newest, mut was_older) = (Versions::SUPPORTED.newest, false);
    let attempt = async || {
        let seen = see(&work.asker, lock, name).await;
        let (_, leader) = seen.leader().ok_or_else(Hindrance::no_writes)?;
        // An attempt that got no answer may have taken effect.
        was_older |= leader.cluster_version < Some(newest);
        work.call(&seen, async |session| finalize(session, newest.0).await).await?;
        Ok(was_older)
    };
    work.patiently(attempt).await
}
