//! Calls the addresses that a forced recovery has given up (R10).
//!
//! A majority of the old voters may run again there. They list none of the new addresses, so nothing else would tell them
//! that another history has begun.

use super::handshake::Lane;
use super::{Links, TIMEOUT};
use crate::net;
use crate::settings::Url;
use caulk_node::Farewell;
use futures_util::future::join_all;
use std::rc::Rc;
use std::time::Duration;

const CALL_EVERY: Duration = Duration::from_secs(1);

impl Links {
    /// A new one replaces the voters that this process knew until then.
    pub fn set_farewell(&self, farewell: Option<Farewell>) {
        let Some(known) = self.configuration.borrow().clone() else { return };
        let voters = known.members().iter().filter(|info| known.voters().contains(info.member()));
        let voters = Vec::from_iter(voters.map(|info| info.address.clone()));
        let before = self.last_voters.replace(voters);
        let is_new =
            |new: &Farewell| self.handshaker.farewell.replace(Some(new.clone())).as_ref() != Some(new);
        if let Some(Farewell { kept, .. }) = farewell.filter(is_new).filter(|_| !before.is_empty()) {
            let is_gone = |address: &String| !kept.contains(address);
            let gone = Vec::from_iter(before.into_iter().filter(is_gone));
            // Those of an earlier recovery are dropped, since they must not learn this one's secrets.
            self.handle.0.replaced.send_replace(gone);
        }
    }
}

pub(super) async fn keep_calling(links: Rc<Links>) {
    let mut replaced = links.handle.0.replaced.subscribe();
    while let Ok(mut addresses) = replaced.wait_for(|all| !all.is_empty()).await.map(|all| all.clone()) {
        let known =
            links.configuration.borrow().clone().filter(|_| links.handshaker.farewell.borrow().is_some());
        addresses.retain(|address| known.as_ref().is_some_and(|it| it.addresses().all(|it| it != address)));
        let urls = Vec::from_iter(addresses.iter().filter_map(|address| address.parse::<Url>().ok()));
        join_all(urls.iter().map(|url| net::within(TIMEOUT, links.call(url, Lane::Farewell)))).await;
        tokio::time::sleep(CALL_EVERY).await;
    }
}
