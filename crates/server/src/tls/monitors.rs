//! Which certificates are only for monitoring.
//!
//! Monitoring's authority may lie below the clients', and then its certificates are valid as clients' too. So whether one still
//! verifies under monitoring's file cannot decide its rights: it would gain them all when that file expires or changes. What decides is
//! whose key signed it, and the machine remembers each key that has been listed for monitoring.

use super::trust::is_signed_by;
use crate::host::CacheFile;
use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use rustls::pki_types::CertificateDer;
use std::collections::BTreeSet;
use std::path::Path;
use x509_parser::parse_x509_certificate;

type Keys = BTreeSet<Vec<u8>>;

/// The public keys of monitoring's authorities.
#[derive(Default)]
pub(super) struct Monitors {
    listed: Keys,
    /// They were once listed, and have not been listed for clients since.
    former: Keys,
    of_clients: Keys,
}

impl Monitors {
    /// What follows from these files, after those that were in use until now.
    pub fn after(&self, monitors: &[CertificateDer], clients: &[CertificateDer]) -> Result<Monitors> {
        ensure!(
            clients.iter().all(|it| !monitors.contains(it)),
            "an authority is listed both for monitoring and for clients or peers"
        );
        let listed = monitors.iter().map(key_of).collect::<Option<Keys>>();
        let listed = listed.context("an authority for monitoring is unreadable")?;
        let of_clients = Keys::from_iter(clients.iter().filter_map(key_of));
        Ok(Monitors { former: &(&self.all() - &listed) - &of_clients, listed, of_clients })
    }

    /// Whether monitoring's authorities have had a hand in a verified `chain`. In doubt, they have.
    pub fn vouch_for(&self, chain: &[CertificateDer]) -> bool {
        let is_theirs = |der: &CertificateDer| {
            let Ok((_, certificate)) = parse_x509_certificate(der) else { return true };
            let own = &certificate.public_key().subject_public_key.data[..];
            let former = self.former.iter().filter(|_| !self.of_clients.contains(own));
            let (signed, signature) =
                (certificate.tbs_certificate.as_ref(), &certificate.signature_value.data);
            self.listed.iter().chain(former).any(|key| key == own || is_signed_by(key, signed, signature))
        };
        !(self.listed.is_empty() && self.former.is_empty()) && chain.iter().any(is_theirs)
    }

    pub fn all(&self) -> Keys {
        &self.listed | &self.former
    }
}

fn key_of(certificate: &CertificateDer) -> Option<Vec<u8>> {
    Some(parse_x509_certificate(certificate).ok()?.1.public_key().subject_public_key.data.to_vec())
}

/// Where the machine remembers the keys, a line for each, for all the members that trust one file of authorities.
pub(super) struct Memory(CacheFile);

impl Memory {
    pub fn beside(authorities: &Path) -> Memory {
        Memory(CacheFile::about("monitors", authorities))
    }

    pub fn read(&self) -> Result<Monitors> {
        let read = || -> Result<Keys> {
            Ok(String::from_utf8(self.0.read()?)?
                .lines()
                .map(|key| BASE64_STANDARD.decode(key))
                .collect::<Result<_, _>>()?)
        };
        let former = read().with_context(|| {
            let file = self.0.path();
            format!(
                "cannot read {}, which lists the former authorities of monitoring. Delete it if they are all revoked",
                file.display()
            )
        })?;
        Ok(Monitors { former, ..Monitors::default() })
    }

    /// Writing the same again keeps the system from deleting the file as unused. What other members have added stays.
    pub fn write(&self, monitors: &Monitors) -> Result<()> {
        let keys = &(&self.read()?.former - &monitors.of_clients) | &monitors.all();
        match String::from_iter(keys.iter().map(|key| BASE64_STANDARD.encode(key) + "\n")) {
            lines if lines.is_empty() => Ok(self.0.remove()?),
            lines => Ok(self.0.replace(lines.as_bytes())?),
        }
    }
}
