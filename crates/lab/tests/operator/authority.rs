//! A certificate authority, with its files in a folder.

use anyhow::Result;
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType, ExtendedKeyUsagePurpose,
    IsCa, Issuer, KeyIdMethod, KeyPair, RevokedCertParams, SerialNumber, date_time_ymd,
};
use std::fs;
use std::net::IpAddr;
use tempfile::TempDir;

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    dir: TempDir,
}

/// The paths of a certificate and its key.
pub struct Pair {
    pub certificate: String,
    pub key: String,
}

#[derive(Clone, Copy)]
pub enum Kind {
    Member(IpAddr),
    ExpiredMember(IpAddr),
    /// It lacks `clientAuth`.
    Server(IpAddr),
    Client,
    ExpiredClient,
    /// Its subject has this second common name, after the first.
    ClientAlsoNamed(&'static str),
}

impl Authority {
    pub fn new() -> Result<Authority> {
        let (mut params, key) = (CertificateParams::default(), KeyPair::generate()?);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(DnType::CommonName, format!("authority {}", fastrand::u64(..)));
        let certificate = params.self_signed(&key)?;
        let authority = Authority { issuer: Issuer::new(params, key), dir: TempDir::new()? };
        fs::write(authority.file(), certificate.pem())?;
        Ok(authority)
    }

    pub fn file(&self) -> String {
        self.path("authority.pem")
    }

    /// Replaces any earlier pair of that name.
    pub fn issue(&self, name: &str, kind: Kind) -> Result<Pair> {
        let (mut params, key) = (CertificateParams::default(), KeyPair::generate()?);
        params.distinguished_name.push(DnType::CommonName, name);
        params.serial_number = Some(serial(name));
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        match kind {
            Kind::Member(ip) | Kind::ExpiredMember(ip) => {
                params.subject_alt_names = vec![rcgen::SanType::IpAddress(ip)];
                params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
            }
            Kind::Server(ip) => {
                params.subject_alt_names = vec![rcgen::SanType::IpAddress(ip)];
                params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
            }
            // rcgen keeps one value for each type, so the second goes by the same type's number.
            Kind::ClientAlsoNamed(second) => {
                params.distinguished_name.push(DnType::CustomDnType(vec![2, 5, 4, 3]), second)
            }
            Kind::Client | Kind::ExpiredClient => {}
        }
        if let Kind::ExpiredMember(_) | Kind::ExpiredClient = kind {
            params.not_after = date_time_ymd(2001, 1, 1);
        }
        let pair =
            Pair { certificate: self.path(&format!("{name}.pem")), key: self.path(&format!("{name}.key")) };
        fs::write(&pair.certificate, params.signed_by(&key, &self.issuer)?.pem())?;
        fs::write(&pair.key, key.serialize_pem())?;
        Ok(pair)
    }

    /// Writes the list of revoked certificates afresh, and returns its path.
    pub fn revoke(&self, names: &[&str]) -> Result<String> {
        let revocation_time = date_time_ymd(2001, 1, 1);
        let revoked = |name: &&str| RevokedCertParams {
            serial_number: serial(name),
            revocation_time,
            reason_code: None,
            invalidity_date: None,
        };
        let list = CertificateRevocationListParams {
            this_update: revocation_time,
            next_update: date_time_ymd(4000, 1, 1),
            crl_number: 1.into(),
            issuing_distribution_point: None,
            revoked_certs: names.iter().map(revoked).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        fs::write(self.path("revoked.pem"), list.signed_by(&self.issuer)?.pem()?)?;
        Ok(self.path("revoked.pem"))
    }

    fn path(&self, name: &str) -> String {
        self.dir.path().join(name).display().to_string()
    }
}

fn serial(name: &str) -> SerialNumber {
    SerialNumber::from_slice(name.as_bytes())
}
