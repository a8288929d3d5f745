//! Handshakes over real sockets.

use super::*;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use tempfile::TempDir;
use tokio::net::TcpListener;

struct Authority {
    issuer: Issuer<'static, KeyPair>,
    pem: String,
}

impl Authority {
    fn new(name: &str, above: Option<&Authority>) -> Authority {
        let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(DnType::CommonName, name);
        let signed = match above {
            Some(above) => params.signed_by(&key, &above.issuer),
            None => params.self_signed(&key),
        };
        Authority { pem: signed.unwrap().pem(), issuer: Issuer::new(params, key) }
    }
}

struct Party {
    tls: Arc<Tls>,
    _dir: TempDir,
}

impl Party {
    /// It trusts `root`, and shows a certificate from the first of `chain`, followed by all of them.
    fn new(root: &Authority, chain: &[&Authority], serial: u8) -> Party {
        let (dir, key) = (TempDir::new().unwrap(), KeyPair::generate().unwrap());
        let mut params = CertificateParams::new(["127.0.0.1".into()]).unwrap();
        params.serial_number = Some(vec![serial].into());
        let own = params.signed_by(&key, &chain[0].issuer).unwrap().pem();
        let file = |name, text: &str| {
            std::fs::write(dir.path().join(name), text).unwrap();
            Some(dir.path().join(name))
        };
        let files = Files {
            certificate: file("own", &chain.iter().fold(own, |pem, authority| pem + &authority.pem)),
            key: file("key", &key.serialize_pem()),
            authorities: file("root", &root.pem),
            revoked: None,
        };
        Party { tls: Arc::new(Tls::for_dialling(files, &[]).unwrap()), _dir: dir }
    }
}

type End = Result<Box<dyn Stream>, String>;

/// The caller's end, and the other.
async fn call(caller: &Party, called: &Party) -> [End; 2] {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = Url::loopback(listener.local_addr().unwrap().port());
    let near = crate::net::connect(&url).await.unwrap();
    let far = listener.accept().await.unwrap().0;
    let ends = tokio::join!(caller.tls.connect(&url, near), called.tls.accept(far));
    <[_; 2]>::from(ends).map(|end| end.map(|(stream, _)| stream).map_err(|error| error.to_string()))
}

#[track_caller]
fn assert_refused(end: &End, words: &str) {
    assert!(end.as_ref().is_err_and(|error| error.contains(words)), "{:?}", end.as_ref().err());
}

#[tokio::test]
async fn a_chain_with_many_paths_is_refused_unsearched_at_either_end() {
    let root = Authority::new("root", None);
    let honest = Party::new(&root, &[&root], 1);
    for names in ["xxx", "xxxxxxxxx", "xxyy", "abcdefg"] {
        let authorities = Vec::from_iter(names.chars().map(|name| Authority::new(&name.to_string(), None)));
        let stranger = Party::new(&root, &Vec::from_iter(&authorities), 2);
        assert_refused(&call(&stranger, &honest).await[1], "tangled");
        assert_refused(&call(&honest, &stranger).await[0], "tangled");
    }
}

#[tokio::test]
async fn a_chain_of_several_authorities_is_accepted_though_one_is_cross_signed() {
    let root = Authority::new("root", None);
    let upper = Authority::new("upper", Some(&root));
    let (lower, namesake) = (Authority::new("lower", Some(&upper)), Authority::new("upper", None));
    let party = Party::new(&root, &[&lower, &namesake, &upper, &root], 1);
    assert_eq!(call(&party, &party).await.map(|end| end.err()), [None, None]);
}
