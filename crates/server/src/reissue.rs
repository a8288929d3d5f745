//! Advice for certificates that etcd accepts and our TLS library does not.
//!
//! Go takes X.509 version 1, an authority's certificate in place of a client's, and RSA keys of any size.
//! The library's own words for these, such as `UnsupportedCertVersion`, do not tell an operator what to do.

use rustls::{AlertDescription, CertificateError, Error};
use std::io;
use x509_parser::public_key::PublicKey;
use x509_parser::x509::X509Version;

const VERSION_1: &str = "The certificate is of X.509 version 1, and caulk needs version 3. Reissue it, for the same \
    key, with any extension: give `openssl x509 -req` an -extfile that has `extendedKeyUsage=clientAuth,serverAuth`";
const AUTHORITY_AS_PARTY: &str = "The certificate is marked as an authority's, as `openssl req -x509` marks a \
    self-signed one. Reissue it, for the same key, with `-addext basicConstraints=critical,CA:FALSE`, or list \
    it among the trusted authorities";
const KEY: &str = "caulk takes keys on P-256, P-384 or P-521, of Ed25519, and of RSA from 2,048 bits, its own up to 4,096. \
    It takes no signature with SHA-1 or MD5. If the certificate or its authority has another kind, reissue it with a new key \
    (`openssl ecparam -genkey -name secp384r1`) and `-sha256`";
const CRITICAL_EXTENSION: &str = "The certificate, or an authority's that came with it, has a critical extension that caulk \
    cannot check, such as certificatePolicies. Reissue that one, for the same key, without `critical` there. An authority with \
    critical policies can be listed among the trusted ones instead";
const NAME_CONSTRAINT: &str = "The certificate has a name that its authority's nameConstraints forbid, or that caulk cannot \
    compare with them: it checks only constraints on DNS names and IP addresses. Reissue it without the name, such as a URI, or \
    from an authority without that constraint";

/// For one of our own certificates, if it is of a kind that the library cannot load.
pub(crate) fn advice_for(certificate: &[u8]) -> Option<&'static str> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate).ok()?;
    match certificate.public_key().parsed() {
        Ok(PublicKey::RSA(key))
            if !(256..=512).contains(&key.modulus.iter().skip_while(|&&byte| byte == 0).count()) =>
        {
            Some(KEY)
        }
        _ => (certificate.version() == X509Version::V1).then_some(VERSION_1),
    }
}

/// Adds advice to a failed handshake, if the other side's certificate may be of one of those kinds.
pub(crate) fn explain(error: io::Error) -> io::Error {
    let advice = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(Error::InvalidCertificate(CertificateError::Other(cause))) => match cause.0.downcast_ref() {
            Some(webpki::Error::UnsupportedCertVersion) => VERSION_1,
            Some(webpki::Error::CaUsedAsEndEntity) => AUTHORITY_AS_PARTY,
            Some(webpki::Error::UnsupportedCriticalExtension) => CRITICAL_EXTENSION,
            Some(webpki::Error::NameConstraintViolation) => NAME_CONSTRAINT,
            _ => return error,
        },
        // Whoever has such a key sees that we could not check it, and shows no certificate, or gives up.
        Some(
            Error::NoCertificatesPresented
            | Error::AlertReceived(AlertDescription::HandshakeFailure)
            | Error::InvalidCertificate(
                CertificateError::UnsupportedSignatureAlgorithmContext { .. }
                | CertificateError::UnsupportedSignatureAlgorithmForPublicKeyContext { .. },
            ),
        ) => KEY,
        _ => return error,
    };
    io::Error::new(error.kind(), format!("{error}. {advice}"))
}
