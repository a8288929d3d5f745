//! What handshakes teach a node whose flags leave its token, or a member's address, open (`settings/record`).
//!
//! Both are settled when a process starts: the node's memo is found by them. So a lesson takes effect by a fresh start.

use crate::settings::{Learnt, Url};
use tokio::sync::watch;

pub(crate) struct Lessons(watch::Sender<Learnt>);

impl Lessons {
    pub(super) fn after(learnt: Learnt) -> Lessons {
        Lessons(watch::Sender::new(learnt))
    }

    /// Returns all that has been learnt, once some of it is new.
    pub fn news(&self) -> impl Future<Output = Learnt> + use<> {
        let mut learnt = self.0.subscribe();
        async move {
            if learnt.changed().await.is_err() {
                std::future::pending::<()>().await;
            }
            learnt.borrow().clone()
        }
    }

    /// For a process that has nothing new to hand on.
    pub(super) fn start_afresh(&self) {
        self.0.send_modify(|_| {});
    }

    pub(super) fn hear_address(&self, address: &Url, in_place_of: &Url, is_own: bool) {
        self.0.send_if_modified(|learnt| {
            let is_news = learnt.add(address, is_own);
            if is_news {
                tracing::info!("the member at {in_place_of} goes by {address}: starting afresh with that");
            }
            is_news
        });
    }

    pub(super) fn hear_token(&self, token: String, from: &Url) {
        tracing::info!("{from} has told this member the cluster's token: starting afresh with that");
        self.0.send_modify(|learnt| learnt.token = Some(token));
    }
}
