//! The trusted authorities, for as long as their own certificates last.
//!
//! The library keeps only an authority's name and key. So those that have expired are left out here, as etcd leaves them out.

use super::certificates;
use anyhow::Result;
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, UnixTime};
use std::sync::Arc;

#[derive(Clone)]
pub(super) struct Trust {
    /// The library takes no empty set. So once all have expired they are all here, and [`Trust::last_end`] refuses everybody.
    pub roots: Arc<RootCertStore>,
    /// Of all in the file, in seconds since 1970.
    ends: Vec<u64>,
    made: UnixTime,
}

impl Trust {
    pub fn new(pem: &[u8], now: UnixTime) -> Result<Trust> {
        let authorities = certificates(pem)?;
        let ends = Vec::from_iter(authorities.iter().map(end_of));
        let (mut roots, is_any_left) = (RootCertStore::empty(), ends.iter().any(|&end| now.as_secs() <= end));
        for (authority, &end) in authorities.into_iter().zip(&ends) {
            if now.as_secs() <= end || !is_any_left {
                roots.add(authority)?;
            }
        }
        Ok(Trust { roots: Arc::new(roots), ends, made: now })
    }

    /// Whether it would be made otherwise now. A clock that was wrong may also have been set back.
    pub fn is_outdated(&self, now: UnixTime) -> bool {
        self.ends.iter().any(|&end| (now.as_secs() <= end) != (self.made.as_secs() <= end))
    }

    pub fn last_end(&self) -> u64 {
        self.ends.iter().copied().max().unwrap_or_default()
    }
}

/// One whose dates cannot be read is left to the library.
fn end_of(authority: &CertificateDer) -> u64 {
    let parsed = x509_parser::parse_x509_certificate(authority);
    parsed.map_or(u64::MAX, |(_, parsed)| parsed.validity().not_after.timestamp().try_into().unwrap_or(0))
}
