//! Whether the members that a restore is to replace are really gone.
//!
//! A question can fail for many reasons, such as an expired certificate or a paused member. So a member counts as silent only if no
//! connection to its port can be made at all.

use super::work::Hindrance;
use crate::asker::Asker;
use caulk_node::Status;
use caulk_server::Url;
use futures_util::future::join_all;
use std::collections::BTreeMap;

enum Finding {
    Answer(Box<Status>),
    /// Each says why.
    Silence(String),
    Doubt(String),
}

/// What is at some addresses.
pub struct Knocks(BTreeMap<String, Finding>);

impl Knocks {
    pub async fn at(asker: &Asker, urls: impl Iterator<Item = Url>) -> Knocks {
        let knock = async |(name, url): (String, Url)| {
            let finding = match asker.status(url.clone()).await.status {
                Ok(status) => Finding::Answer(status.into()),
                Err(error) => {
                    asker.why_unreachable(url).await.map_or(Finding::Doubt(error), Finding::Silence)
                }
            };
            (name, finding)
        };
        let urls = BTreeMap::from_iter(urls.map(|url| (url.to_string(), url)));
        Knocks(join_all(urls.into_iter().map(knock)).await.into_iter().collect())
    }

    pub fn status(&self, url: &Url) -> Option<&Status> {
        match self.0.get(&url.to_string())? {
            Finding::Answer(status) => Some(status),
            _ => None,
        }
    }

    pub fn have_cluster(&self, id: u64) -> bool {
        self.0.values().any(|it| matches!(it, Finding::Answer(status) if status.cluster_id == id))
    }

    pub fn check_no_doubt(&self, url: &Url) -> Result<(), Hindrance> {
        let Some(Finding::Doubt(error)) = self.0.get(&url.to_string()) else { return Ok(()) };
        Err(Hindrance::for_a_person(format!(
            "a member may still run, since something listens on {} and cannot be asked: {error}. Check --cacert, --cert and \
             --key, or stop it. If that machine is given up, retire it as `dead` in the fleet file",
            url.host
        )))
    }

    /// Why the one at `url` does not count as a member that runs.
    pub fn reason(&self, url: &Url) -> &str {
        match self.0.get(&url.to_string()) {
            Some(Finding::Silence(why) | Finding::Doubt(why)) => why,
            _ => "it answers, but has nothing of this cluster",
        }
    }
}
