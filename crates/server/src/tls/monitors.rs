//! Which certificates are only for monitoring.
//!
//! Monitoring's authority may lie below the clients', and then its certificates are valid as clients' too. So whether one still
//! verifies under monitoring's file cannot decide its rights: it would gain them all when that file expires or changes. What decides is
//! the keys from which it descends, and the machine remembers each key that has been listed for monitoring.

use super::trust::is_signed_by;
use crate::host::Marks;
use anyhow::{Context, Result, ensure};
use rustls::pki_types::CertificateDer;
use sha2::{Digest, Sha256};
use std::collections::BTreeSet;
use x509_parser::certificate::X509Certificate;
use x509_parser::parse_x509_certificate;

/// Of every key that has been listed for monitoring on this machine.
pub(super) const MEMORY: Marks = Marks("monitors");

/// The public keys of monitoring's authorities.
#[derive(Default)]
pub(super) struct Monitors {
    listed: BTreeSet<Vec<u8>>,
    /// The digests of those, and of the former ones.
    pub known: BTreeSet<String>,
    /// The digests of the keys that are listed for clients, which a former listing no longer binds.
    of_clients: BTreeSet<String>,
}

impl Monitors {
    pub fn new(
        monitors: &[CertificateDer],
        clients: &[CertificateDer],
        former: BTreeSet<String>,
    ) -> Result<Monitors> {
        ensure!(
            clients.iter().all(|it| !monitors.contains(it)),
            "an authority is listed both for monitoring and for clients or peers"
        );
        let listed =
            monitors.iter().map(|it| Some(key_of(&parse(it)?).to_vec())).collect::<Option<BTreeSet<_>>>();
        let listed = listed.context("an authority for monitoring is unreadable")?;
        let known = listed.iter().map(|key| digest(key)).chain(former).collect();
        let of_clients = clients.iter().filter_map(|it| Some(digest(key_of(&parse(it)?)))).collect();
        Ok(Monitors { listed, known, of_clients })
    }

    /// Whether the first certificate of a verified `chain` descends from one of monitoring's authorities. In doubt, it does. A former
    /// authority is in no file, so it must be in the chain.
    pub fn vouch_for(&self, chain: &[CertificateDer]) -> bool {
        if self.known.is_empty() {
            return false;
        }
        let Some(mut others) = chain.iter().map(parse).collect::<Option<Vec<_>>>() else { return true };
        let mut ancestors = Vec::from_iter(others.drain(..chain.len().min(1)));
        while let Some(next) = ancestors.pop() {
            let (key, name) = (key_of(&next), digest(key_of(&next)));
            let has_signed =
                |key: &[u8]| is_signed_by(key, next.tbs_certificate.as_ref(), &next.signature_value.data);
            if self.listed.iter().any(|listed| listed == key || has_signed(listed))
                || self.known.contains(&name) && !self.of_clients.contains(&name)
            {
                return true;
            }
            ancestors.extend(others.extract_if(.., |it| has_signed(key_of(it))));
        }
        false
    }
}

fn parse<'a>(certificate: &'a CertificateDer) -> Option<X509Certificate<'a>> {
    parse_x509_certificate(certificate).ok().map(|(_, parsed)| parsed)
}

fn key_of<'a>(certificate: &'a X509Certificate) -> &'a [u8] {
    &certificate.public_key().subject_public_key.data
}

fn digest(key: &[u8]) -> String {
    crate::backup::hex(&Sha256::digest(key))
}
