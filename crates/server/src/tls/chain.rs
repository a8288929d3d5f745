//! A bound on the work that the other side's chain of certificates can ask for.
//!
//! The chain is checked before its sender has proved anything, on the node's own thread. The library tries every path
//! through it, and a few authorities of one name make hundreds of thousands. An honest chain has one path, or two where
//! an authority is cross-signed. So a chain is shown to the library only if it is short and hardly forks.

use super::trust::{Role, Trust};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_cert_signed_by_trust_anchor as verify_chain;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};
use std::sync::Arc;
use x509_parser::asn1_rs::{Any, Class, FromDer};

/// The library follows no longer path.
const MAX_AUTHORITIES: usize = 6;
/// Of all the authorities together. A connection keeps them for as long as it lasts, and its caller can pad them.
const MAX_BYTES: usize = 16 << 10;

/// What is needed of a certificate, as it is written there.
pub(super) struct Fields<'a> {
    pub serial: &'a [u8],
    pub subject: &'a [u8],
}

impl Fields<'_> {
    /// The bytes may be a stranger's, so this steps over the outer fields and looks into none.
    pub fn of(certificate: &[u8]) -> Option<Fields<'_>> {
        let inside = |bytes| Any::from_der(bytes).ok().map(|(_, value)| value.data);
        let mut rest = inside(inside(certificate)?)?;
        let fields = std::iter::from_fn(|| {
            let field;
            (rest, field) = Any::from_der(rest).ok()?;
            Some(field)
        });
        let mut fields = fields.peekable();
        let _version = fields.next_if(|field| field.class() == Class::ContextSpecific);
        let [serial, _algorithm, _issuer, _validity, subject] = [(); 5].map(|()| fields.next());
        Some(Fields { serial: serial?.data, subject: subject?.data })
    }
}

fn check_shape(authorities: &[CertificateDer]) -> Result<(), Error> {
    if authorities.iter().map(|it| it.len()).sum::<usize>() > MAX_BYTES {
        return Err(Error::General(format!("its authorities' certificates are over {MAX_BYTES} bytes long")));
    }
    let forks = || {
        let mut names = Vec::from_iter(authorities.iter().filter_map(|it| Some(Fields::of(it)?.subject)));
        names.sort();
        names.dedup();
        authorities.len() - names.len()
    };
    if authorities.len() <= MAX_AUTHORITIES && forks() <= 1 {
        return Ok(());
    }
    Err(Error::General(format!(
        "its chain of certificates is tangled: it may have {MAX_AUTHORITIES} authorities, and two of one name"
    )))
}

/// The library's verifier, behind that check. With it go its authorities.
#[derive(Debug)]
pub(super) struct Bounded<V: ?Sized>(pub Arc<V>, pub Trust);

impl<V: ?Sized> Bounded<V> {
    /// `verdict` is the library's. Its refusal stands, unless that is for the chain's uses and they prove to be good.
    fn check_signers(
        &self,
        verdict: Result<(), Error>,
        own: &CertificateDer,
        authorities: &[CertificateDer],
        role: Role,
        now: UnixTime,
    ) -> Result<(), Error> {
        let check = || self.1.check_signers(own, authorities, role, now);
        match verdict {
            Ok(()) => check().map_err(|error| Error::General(format!("{error:#}"))),
            Err(Error::InvalidCertificate(CertificateError::InvalidPurposeContext { .. })) => {
                check().or(verdict)
            }
            Err(_) => verdict,
        }
    }
}

/// What both kinds of verifier leave to the library.
macro_rules! pass_on_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            own: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls12_signature(message, own, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            own: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls13_signature(message, own, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.0.supported_verify_schemes()
        }
    };
}

impl ClientCertVerifier for Bounded<dyn ClientCertVerifier> {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        authorities: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        check_shape(authorities)?;
        if self.1.lists(own, Role::Client, now) {
            return ParsedCertificate::try_from(own).map(|_| ClientCertVerified::assertion());
        }
        let verdict = self.0.verify_client_cert(own, authorities, now).map(drop);
        self.check_signers(verdict, own, authorities, Role::Client, now)
            .map(|()| ClientCertVerified::assertion())
    }

    pass_on_signatures!();
}

impl ServerCertVerifier for Bounded<dyn ServerCertVerifier> {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        authorities: &[CertificateDer],
        name: &ServerName,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        check_shape(authorities)?;
        if !self.1.lists(own, Role::Server, now) {
            let algorithms = super::ring().signature_verification_algorithms.all;
            let verdict = verify_chain(&own.try_into()?, &self.1.roots, authorities, now, algorithms);
            self.check_signers(verdict, own, authorities, Role::Server, now)?;
        }
        super::hosts::check(own, name).map(|()| ServerCertVerified::assertion())
    }

    pass_on_signatures!();
}
