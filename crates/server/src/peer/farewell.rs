//! Calls the addresses that a forced recovery has replaced (R10).
//!
//! A majority of the old voters may run again there. They list none of the new addresses, so nothing else would tell them
//! that another history has begun.

use super::handshake::Lane;
use super::{Links, TIMEOUT};
use crate::net;
use crate::settings::Url;
use caulk_node::SealedCard;
use futures_util::future::{join, join_all};
use std::rc::Rc;
use std::time::Duration;

const CALL_EVERY: Duration = Duration::from_secs(1);

impl Links {
    pub fn set_farewell(&self, farewell: Option<SealedCard>) {
        self.handshaker.farewell.send_if_modified(|known| {
            *known = farewell;
            known.is_some()
        });
    }
}

pub(super) async fn keep_calling(links: Rc<Links>) {
    let mut farewell = links.handshaker.farewell.subscribe();
    while let Ok(Some(SealedCard { readers, .. })) =
        farewell.wait_for(Option::is_some).await.map(|it| it.clone())
    {
        let urls = Vec::from_iter(readers.iter().filter_map(|address| address.parse::<Url>().ok()));
        let calls = urls.iter().map(|url| net::within(TIMEOUT, links.call(url, Lane::Farewell)));
        join(join_all(calls), tokio::time::sleep(CALL_EVERY)).await;
    }
}
