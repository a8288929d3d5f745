//! The file of trusted certificates, and what each of them may vouch for.
//!
//! The library keeps only the name and key of a trusted certificate, and lets that sign anything for ever. It does not ask whether
//! an authority below it may sign certificates either. etcd reads all that in each certificate of a chain, and so does this.

use super::certificates;
use anyhow::{Context, Result, bail, ensure};
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, UnixTime};
use std::cell::Cell;
use std::sync::Arc;
use webpki::{EndEntityCert, ExtendedKeyUsageValidator, KeyPurposeIdIter, VerifiedPath};
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::{ParsedExtension, X509Extension};
use x509_parser::x509::X509Version;

/// What the other side's certificate is shown as.
#[derive(Clone, Copy)]
pub(super) enum Role {
    Client,
    Server,
}

/// The library does not know `anyExtendedKeyUsage`. So it checks only that the uses can be read, and [`check_use`] judges them.
struct ReadableUses;

impl ExtendedKeyUsageValidator for ReadableUses {
    fn validate(&self, mut uses: KeyPurposeIdIter) -> Result<(), webpki::Error> {
        uses.try_for_each(|it| it.map(drop))
    }
}

#[derive(Clone, Debug)]
pub(super) struct Trust {
    pub roots: Arc<RootCertStore>,
    /// In the same order.
    all: Vec<CertificateDer<'static>>,
}

impl Trust {
    pub fn new(pem: &[u8]) -> Result<Trust> {
        let (all, mut roots) = (certificates(pem)?, RootCertStore::empty());
        all.iter().try_for_each(|listed| roots.add(listed.clone()))?;
        Ok(Trust { roots: Arc::new(roots), all })
    }

    /// Whether a party's certificate is itself in the file, and good now for its role. `openssl req -x509` marks a self-signed one as an
    /// authority's, and the library would refuse it for that.
    pub fn lists(&self, own: &CertificateDer, role: Role, now: UnixTime) -> bool {
        self.all.contains(own) && check_alone(own, role, now).is_ok()
    }

    /// Verifies a chain in full. Some path through it must be good for `role`, and have only signers that were allowed to sign.
    pub fn check_signers(
        &self,
        own: &CertificateDer,
        authorities: &[CertificateDer],
        role: Role,
        now: UnixTime,
    ) -> Result<()> {
        let reason = Cell::new(None);
        let check = |path: &VerifiedPath| {
            self.check_path(path, role, now).map_err(|error| {
                reason.set(Some(error));
                webpki::Error::UnknownIssuer
            })
        };
        let (own, algorithms) =
            (EndEntityCert::try_from(own)?, super::ring().signature_verification_algorithms.all);
        let found = own.verify_for_usage(
            algorithms,
            &self.roots.roots,
            authorities,
            now,
            ReadableUses,
            None,
            Some(&check),
        );
        found.map(drop).map_err(|error| reason.take().unwrap_or(error.into()))
    }

    fn check_path(&self, path: &VerifiedPath, role: Role, now: UnixTime) -> Result<()> {
        check_use(&parse(&path.end_entity().der())?, role, now)?;
        let top =
            self.roots.roots.element_offset(path.anchor()).context("its authority is not in the file")?;
        let signers = path.intermediate_certificates().map(|it| it.der()).chain([self.all[top].clone()]);
        signers.enumerate().try_for_each(|(below, signer)| {
            let signer = parse(&signer)?;
            check_use(&signer, role, now).and_then(|()| check_authority(&signer, below)).with_context(|| {
                format!("{:?} cannot vouch for its certificate", signer.subject().to_string())
            })
        })
    }
}

/// What can be said of a party's certificate without knowing whom the other side trusts.
pub(super) fn check_alone(own: &CertificateDer, role: Role, now: UnixTime) -> Result<()> {
    check_use(&parse(own)?, role, now)
}

/// Whether the holder of this public `key` has signed `bytes`, whatever any dates or uses say.
pub(super) fn is_signed_by(key: &[u8], bytes: &[u8], signature: &[u8]) -> bool {
    let algorithms = super::ring().signature_verification_algorithms.all;
    algorithms.iter().any(|it| it.verify_signature(key, bytes, signature).is_ok())
}

fn parse(certificate: &[u8]) -> Result<X509Certificate<'_>> {
    Ok(x509_parser::parse_x509_certificate(certificate)?.1)
}

/// What holds for every certificate of a chain.
fn check_use(certificate: &X509Certificate, role: Role, now: UnixTime) -> Result<()> {
    let (life, now) = (certificate.validity(), i64::try_from(now.as_secs())?);
    let [start, end] = [life.not_before, life.not_after];
    ensure!(start.timestamp() <= now, "it is not valid before {} ({start})", start.timestamp());
    ensure!(now <= end.timestamp(), "it is not valid after {} ({end})", end.timestamp());
    if let Some(uses) = certificate.extended_key_usage()?.map(|it| it.value).filter(|uses| !uses.any) {
        match role {
            Role::Client => ensure!(uses.client_auth, "its extendedKeyUsage lacks clientAuth"),
            Role::Server => ensure!(uses.server_auth, "its extendedKeyUsage lacks serverAuth"),
        }
    }
    match certificate.extensions().iter().find(|it| it.critical && !is_understood(it)) {
        Some(unknown) => bail!("it has the unknown critical extension {}", unknown.oid),
        None => Ok(()),
    }
}

fn is_understood(extension: &X509Extension) -> bool {
    use ParsedExtension::*;
    matches!(
        extension.parsed_extension(),
        BasicConstraints(_)
            | KeyUsage(_)
            | ExtendedKeyUsage(_)
            | NameConstraints(_)
            | SubjectAlternativeName(_)
            | CertificatePolicies(_)
            | CRLDistributionPoints(_)
            | AuthorityInfoAccess(_)
    )
}

/// `below` is the number of authorities between it and the party's own certificate.
fn check_authority(signer: &X509Certificate, below: usize) -> Result<()> {
    let constraints = signer.basic_constraints()?.map(|it| it.value);
    // Before version 3 there was no way to say so.
    let is_authority = constraints.map_or(signer.version() != X509Version::V3, |it| it.ca);
    ensure!(is_authority, "it is no authority: it lacks `basicConstraints=CA:TRUE`");
    ensure!(signer.key_usage()?.is_none_or(|it| it.value.key_cert_sign()), "its keyUsage lacks keyCertSign");
    let most = constraints.and_then(|it| it.path_len_constraint).unwrap_or(u32::MAX);
    ensure!(below <= most as usize, "its pathlen allows {most} authorities below it, and there are {below}");
    Ok(())
}
