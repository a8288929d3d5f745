//! Lists of revoked certificates.
//!
//! The TLS library cannot read a list of version 1, which is what `openssl ca -gencrl` writes, and passes over one that
//! it cannot match with an authority. So the lists are kept from it, and serial numbers are compared here.
//! Whatever is wrong with the file, the answer is a refusal: the file may be the very one that revokes the caller.

use super::chain::Fields;
use super::trust::is_signed_by;
use crate::net::Stream;
use anyhow::{Context as _, Result, ensure};
use futures_util::future::{BoxFuture, FutureExt, MaybeDone, maybe_done};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use std::collections::{HashMap, HashSet};
use std::io;
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;
use x509_parser::prelude::{X509Certificate, X509Name};

pub(super) struct Revocations {
    path: PathBuf,
    /// As the file last was when it could be used.
    lists: watch::Sender<Arc<Lists>>,
    /// Of the last reading.
    failure: parking_lot::Mutex<Option<String>>,
}

#[derive(Default)]
struct Lists {
    /// The file, and that of the authorities.
    read_from: Option<[Vec<u8>; 2]>,
    /// By the name of the list's issuer.
    serials: HashMap<String, HashSet<Vec<u8>>>,
    /// Whether a trusted authority has signed one of them.
    has_trusted: bool,
    /// The others, which may be from authorities below a trusted one. Only a caller's chain has their keys.
    others: Vec<Signed>,
    /// The trusted authorities that have signed none.
    unlisted: Vec<String>,
    /// The issuers that an earlier reading had, and this one lacks. An authority that has been retired signs no caller's certificate.
    lost: HashSet<String>,
    /// The subject and the issuer of each trusted authority. A caller's chain may end below those.
    lineage: Vec<(String, String)>,
    /// Why a caller that nobody has revoked was refused, if one was. That is a trouble only if nobody `has_passed`.
    shut_out: OnceLock<String>,
    has_passed: AtomicBool,
}

/// What the lists are searched for.
struct Caller {
    serials: Vec<Vec<u8>>,
    /// Of each certificate in the chain, unless one of them cannot be read.
    issuers: Vec<String>,
}

impl Caller {
    fn of(chain: &[CertificateDer]) -> Option<Caller> {
        let serials = chain.iter().map(|it| Some(number(Fields::of(it)?.serial))).collect::<Option<_>>()?;
        let issuers = chain.iter().map(|it| Some(parse(it)?.issuer().to_string())).collect::<Option<_>>();
        Some(Caller { serials, issuers: issuers.unwrap_or_default() })
    }

    /// Each authority has its own numbers. But a list may have been signed in the place of an authority that has none.
    fn is_in(&self, lists: &Lists) -> bool {
        let has_own_list = self.issuers.first().is_some_and(|it| lists.serials.contains_key(it));
        let mut above: HashSet<_> = self.issuers.iter().collect();
        while let Some((_, issuer)) =
            lists.lineage.iter().find(|(subject, issuer)| above.contains(subject) && !above.contains(issuer))
        {
            above.insert(issuer);
        }
        let mut lists = lists.serials.iter().filter(|(by, _)| !has_own_list || above.contains(by));
        lists.any(|(_, revoked)| self.serials.iter().any(|serial| revoked.contains(serial)))
    }
}

/// A list, or a certificate.
struct Signed {
    issuer: String,
    bytes: Vec<u8>,
    signature: Vec<u8>,
}

impl Signed {
    fn new(issuer: &X509Name, bytes: &impl AsRef<[u8]>, signature: &[u8]) -> Signed {
        Signed { issuer: issuer.to_string(), bytes: bytes.as_ref().into(), signature: signature.into() }
    }
}

impl Revocations {
    pub fn new(path: PathBuf) -> Revocations {
        Revocations { path, lists: watch::Sender::default(), failure: Default::default() }
    }

    /// Reads the file, and breaks the streams of those whom it has come to list.
    pub fn refresh(&self, authorities: &[u8]) -> Result<()> {
        let refresh = || {
            let read_from = [std::fs::read(&self.path)?, authorities.to_vec()];
            if self.lists.borrow().read_from.as_ref() != Some(&read_from) {
                let (mut lists, last) =
                    (self.parse(&read_from[0], authorities)?, self.lists.borrow().clone());
                let earlier = last.serials.keys().chain(&last.lost);
                lists.lost = earlier.filter(|it| !lists.serials.contains_key(*it)).cloned().collect();
                for authority in lists.unlisted.iter().filter(|_| lists.has_trusted) {
                    tracing::warn!(
                        "{} has no list from the trusted authority {authority:?}. Add one, even an empty one, before \
                         that becomes the only authority, or none of its certificates will be accepted",
                        self.path.display()
                    );
                }
                self.lists.send_replace(Arc::new(Lists { read_from: Some(read_from), ..lists }));
            }
            Ok::<_, anyhow::Error>(())
        };
        let result = refresh().with_context(|| self.unusable());
        *self.failure.lock() = result.as_ref().err().map(|error| format!("{error:#}"));
        result
    }

    pub fn failure(&self) -> Option<String> {
        let lists = self.lists.borrow().clone();
        self.failure.lock().clone().or(lists
            .shut_out
            .get()
            .filter(|_| !lists.has_passed.load(Relaxed))
            .cloned())
    }

    fn unusable(&self) -> String {
        let path = self.path.display();
        format!("no certificate is accepted until the list of revoked ones, {path}, can be used")
    }

    fn parse(&self, file: &[u8], authorities: &[u8]) -> Result<Lists> {
        let mut encoded =
            CertificateRevocationListDer::pem_slice_iter(file).collect::<Result<Vec<_>, _>>()?;
        if encoded.is_empty() {
            encoded.push(file.into());
        } else {
            // The library passes over all that lies between two lists, which may be what is left of a third.
            let labels = file.windows(LABEL.len()).filter(|it| it == LABEL).count();
            ensure!(labels == 2 * encoded.len() && !file.contains(&0), "one of its lists is garbled");
        }
        let authorities = super::certificates(authorities)?;
        let trusted = Vec::from_iter(authorities.iter().filter_map(|authority| parse(authority)));
        let (mut lists, mut unlisted) = (Lists::default(), Vec::from_iter(&trusted));
        for mut rest in encoded.iter().map(|list| &list[..]) {
            // Lists in DER may have been joined end to end.
            loop {
                let list;
                (rest, list) = x509_parser::parse_x509_crl(rest).ok().context("it is no such list")?;
                let serials = list.iter_revoked_certificates().map(|it| number(it.raw_serial()));
                lists.serials.entry(list.issuer().to_string()).or_default().extend(serials);
                let list = Signed::new(list.issuer(), &list.tbs_cert_list, &list.signature_value.data);
                unlisted.retain(|authority| !has_signed(authority, &list));
                if trusted.iter().any(|authority| has_signed(authority, &list)) {
                    lists.has_trusted = true;
                } else {
                    let issuer = &list.issuer;
                    let is_named = trusted.iter().any(|authority| authority.subject().to_string() == *issuer);
                    ensure!(!is_named, "it lacks the signature of the trusted authority {issuer:?}");
                    lists.others.push(list);
                }
                if rest.is_empty() {
                    break;
                }
            }
        }
        lists.lineage =
            trusted.iter().map(|it| (it.subject().to_string(), it.issuer().to_string())).collect();
        Ok(Lists { unlisted: unlisted.iter().map(|it| it.subject().to_string()).collect(), ..lists })
    }

    /// Some list must be from an authority of the caller's. Where lists bear the name of one, it must have signed one of them.
    fn check_issuers(&self, lists: &Lists, chain: &[CertificateDer]) -> Result<()> {
        let matters = !lists.others.is_empty() || !lists.lost.is_empty();
        let chain = Vec::from_iter(chain.iter().filter(|_| matters).filter_map(|it| parse(it)));
        let mut is_covered = lists.has_trusted;
        for (at, own) in chain.iter().enumerate() {
            let own = Signed::new(own.issuer(), &own.tbs_certificate, &own.signature_value.data);
            ensure!(
                !lists.lost.contains(&own.issuer),
                "it has lost the list of {:?}. Put that back, or restart this node if it is meant to be gone",
                own.issuer
            );
            let named = Vec::from_iter(lists.others.iter().filter(|list| list.issuer == own.issuer));
            let issuers =
                chain.iter().filter(|it| it.subject().to_string() == own.issuer && has_signed(it, &own));
            // A chain need not have the authorities above the trusted one.
            let issuers = Vec::from_iter(issuers.take_while(|_| !named.is_empty()));
            ensure!(
                issuers.is_empty() || issuers.iter().any(|it| named.iter().any(|list| has_signed(it, list))),
                "it lacks the signature of the authority {:?}",
                own.issuer
            );
            is_covered |= at == 0 && !named.is_empty();
        }
        ensure!(is_covered, "it is neither from a trusted authority, nor from this certificate's");
        Ok(())
    }

    /// Refuses a verified `chain` that may be revoked. Otherwise it returns the stream, which breaks if that changes.
    pub fn guard(
        &self,
        stream: Box<dyn Stream>,
        chain: &[CertificateDer],
        authorities: &[u8],
    ) -> Result<Box<dyn Stream>> {
        self.refresh(authorities)?;
        let caller = Caller::of(chain).context("a certificate in its chain is unreadable")?;
        let is_listed = move |lists: &Arc<Lists>| caller.is_in(lists);
        let mut changes = self.lists.subscribe();
        let lists = changes.borrow().clone();
        ensure!(!is_listed(&lists), REVOKED);
        let is_covered = self.check_issuers(&lists, chain).with_context(|| self.unusable());
        is_covered.inspect_err(|error| _ = lists.shut_out.set(format!("{error:#}")))?;
        lists.has_passed.store(true, Relaxed);
        let revoked = async move { _ = changes.wait_for(is_listed).await };
        Ok(Box::new(UntilRevoked { stream, revoked: maybe_done(revoked.boxed()) }))
    }
}

fn has_signed(authority: &X509Certificate, signed: &Signed) -> bool {
    is_signed_by(&authority.public_key().subject_public_key.data, &signed.bytes, &signed.signature)
}

/// It is in the first and the last line of each list in PEM.
const LABEL: &[u8; 13] = b"X509 CRL-----";
const REVOKED: &str = "its certificate has been revoked";

fn parse<'a>(certificate: &'a [u8]) -> Option<X509Certificate<'a>> {
    x509_parser::parse_x509_certificate(certificate).ok().map(|(_, parsed)| parsed)
}

/// A serial number without the zeros that may lead it.
fn number(serial: &[u8]) -> Vec<u8> {
    serial.iter().copied().skip_while(|&byte| byte == 0).collect()
}

struct UntilRevoked {
    stream: Box<dyn Stream>,
    revoked: MaybeDone<BoxFuture<'static, ()>>,
}

impl UntilRevoked {
    fn stream(&mut self, context: &mut Context) -> io::Result<Pin<&mut Box<dyn Stream>>> {
        match self.revoked.poll_unpin(context) {
            Poll::Ready(()) => Err(io::Error::new(io::ErrorKind::InvalidData, REVOKED)),
            Poll::Pending => Ok(Pin::new(&mut self.stream)),
        }
    }
}

impl AsyncRead for UntilRevoked {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.stream(context)?.poll_read(context, into)
    }
}

impl AsyncWrite for UntilRevoked {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.stream(context)?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.stream(context)?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
