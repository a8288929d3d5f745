//! Handshakes over real sockets.

use super::*;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, SigningKey};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

struct Authority {
    issuer: Issuer<'static, KeyPair>,
    pem: String,
}

impl Authority {
    fn new(name: &str, above: Option<&Authority>) -> Authority {
        Authority::ending(4000, name, above)
    }

    fn ending(year: i32, name: &str, above: Option<&Authority>) -> Authority {
        let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        params.not_after = rcgen::date_time_ymd(year, 1, 1);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(DnType::CommonName, name);
        let signed = match above {
            Some(above) => params.signed_by(&key, &above.issuer),
            None => params.self_signed(&key),
        };
        Authority { pem: signed.unwrap().pem(), issuer: Issuer::new(params, key) }
    }

    /// A list of version 1, in DER.
    fn revoking(&self, serials: &[u8]) -> Vec<u8> {
        let der = |tag: u8, parts: &[&[u8]]| {
            let body = parts.concat();
            let length = u8::try_from(body.len()).unwrap();
            [&[tag][..], if length < 128 { &[] } else { &[0x81] }, &[length], &body].concat()
        };
        let own = certificates(self.pem.as_bytes()).unwrap();
        let name = der(0x30, &[chain::Fields::of(&own[0]).unwrap().subject]);
        let ecdsa_with_sha_256 = der(0x30, &[&der(6, &[b"\x2a\x86\x48\xce\x3d\x04\x03\x02"])]);
        let time = der(0x17, &[b"010101000000Z"]);
        let entries = Vec::from_iter(serials.iter().flat_map(|&it| der(0x30, &[&der(2, &[&[it]]), &time])));
        let entries = if entries.is_empty() { entries } else { der(0x30, &[&entries]) };
        let signed = der(0x30, &[&ecdsa_with_sha_256, &name, &time, &entries]);
        let signature = der(3, &[&[0], &self.issuer.key().sign(&signed).unwrap()]);
        der(0x30, &[&signed, &ecdsa_with_sha_256, &signature])
    }
}

struct Party {
    tls: Arc<Tls>,
    dir: TempDir,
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
            monitors: None,
            certificate: file("own", &chain.iter().fold(own, |pem, authority| pem + &authority.pem)),
            key: file("key", &key.serialize_pem()),
            authorities: file("root", &root.pem),
            revoked: file("revoked", ""),
        };
        std::fs::write(dir.path().join("revoked"), root.revoking(&[])).unwrap();
        Party { tls: Arc::new(Tls::for_dialling(files, &[]).unwrap()), dir }
    }

    /// The flags of a member that has these files for both ports, and the file `monitors`.
    fn flags(&self) -> SecurityArgs {
        let flags = [
            ("cert", "own"),
            ("key", "key"),
            ("trusted-ca", "root"),
            ("peer-cert", "own"),
            ("peer-key", "key"),
            ("peer-trusted-ca", "root"),
            ("monitoring-trusted-ca", "monitors"),
        ];
        let flags =
            flags.map(|(flag, file)| format!("--{flag}-file={}", self.dir.path().join(file).display()));
        let command = <SecurityArgs as clap::Args>::augment_args(clap::Command::new("").no_binary_name(true));
        clap::FromArgMatches::from_arg_matches(&command.get_matches_from(flags)).unwrap()
    }

    fn write(&self, file: &str, contents: &[u8]) {
        std::fs::write(self.dir.path().join(file), contents).unwrap();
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
async fn an_authority_that_has_expired_is_trusted_no_longer() {
    let (old, new) = (Authority::ending(2001, "old", None), Authority::new("new", None));
    let party = |issuer: &Authority, trusted: &str| {
        let Party { tls, dir } = Party::new(issuer, &[issuer], 1);
        std::fs::write(dir.path().join("root"), trusted).unwrap();
        let files = Files { revoked: None, ..tls.files.clone() };
        Party { tls: Arc::new(Tls::for_dialling(files, &[]).unwrap()), dir }
    };
    let both = format!("{}{}", old.pem, new.pem);
    let [node, stale] = [&new, &old].map(|issuer| party(issuer, &both));
    // The same verifier accepts it in 2000, so a node that has run since then is no different.
    let verifier = node.tls.client_verifier(node.tls.current().trust.as_ref().unwrap()).unwrap();
    let chain = certificates(stale.tls.current().contents[0].as_ref().unwrap()).unwrap();
    let then = UnixTime::since_unix_epoch(Duration::from_secs(950_000_000));
    let accepts = |at| verifier.verify_client_cert(&chain[0], &chain[1..], at).is_ok();
    assert_eq!([then, UnixTime::now()].map(accepts), [true, false]);
    assert_refused(&call(&stale, &node).await[1], "not valid after 978307200");
    assert_refused(&call(&node, &stale).await[0], "not valid after 978307200");
    assert_eq!(call(&node, &node).await.map(|end| end.err()), [None, None]);
    assert!(Arc::ptr_eq(&node.tls.current(), &node.tls.current()), "it is not loaded again and again");

    std::fs::write(node.tls.files.key.as_ref().unwrap(), "half a rotation").unwrap();
    assert_refused(&call(&stale, &node).await[1], "not valid after 978307200");

    let lone = party(&new, &old.pem);
    assert_refused(&call(&stale, &lone).await[1], "not valid after 978307200");
    assert_refused(&call(&lone, &stale).await[0], "not valid after 978307200");
}

#[tokio::test]
async fn a_listed_certificate_that_is_no_authority_vouches_for_nobody_at_either_end() {
    let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
    params.is_ca = IsCa::ExplicitNoCa;
    let listed = Authority { pem: params.self_signed(&key).unwrap().pem(), issuer: Issuer::new(params, key) };
    let root = Authority::new("root", None);
    let [node, forger] = [&root, &listed].map(|issuer| Party::new(&root, &[issuer], 1));
    node.write("root", format!("{}{}", root.pem, listed.pem).as_bytes());
    assert_refused(&call(&forger, &node).await[1], "is no authority");
    assert_refused(&call(&node, &forger).await[0], "is no authority");
    assert_eq!(call(&node, &node).await.map(|end| end.err()), [None, None]);
}

/// H1143.
#[tokio::test]
async fn a_name_that_its_authority_does_not_permit_is_refused_with_advice() {
    let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.distinguished_name.push(DnType::CommonName, "root");
    let permitted_subtrees = vec![rcgen::GeneralSubtree::IpAddress("10.0.0.0/8".parse().unwrap())];
    params.name_constraints =
        Some(rcgen::NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() });
    let root = Authority { pem: params.self_signed(&key).unwrap().pem(), issuer: Issuer::new(params, key) };
    let party = Party::new(&root, &[&root], 1);
    assert_refused(&call(&party, &party).await[0], "Reissue it without the name");
}

/// H1142.
#[test]
fn a_common_name_is_read_in_any_encoding_that_leaves_no_doubt() {
    use rcgen::DnValue::{BmpString, TeletexString};
    let signed = |name| {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, name);
        params.self_signed(&KeyPair::generate().unwrap()).unwrap().der().to_vec()
    };
    let read = |der: Vec<u8>| Credentials { chain: vec![der.into()], only_monitors: false }.common_name();
    for name in ["café", "café\0"] {
        assert_eq!(read(signed(BmpString(name.try_into().unwrap()))).unwrap(), "café");
    }
    let mut teletex = signed(TeletexString("canteen".try_into().unwrap()));
    assert_eq!(read(teletex.clone()).unwrap(), "canteen");
    let subject = teletex.windows(7).rposition(|it| it == b"canteen").unwrap();
    teletex[subject] = 0xe9;
    assert_eq!(read(teletex), None);
}

#[tokio::test]
async fn a_good_certificate_is_refused_with_padding_behind_it() {
    let root = Authority::new("root", None);
    let padding = Authority::new(&"x".repeat(10_000), None);
    let [honest, padded] = [Party::new(&root, &[&root], 1), Party::new(&root, &[&root, &padding], 2)];
    assert_refused(&call(&padded, &honest).await[1], "bytes long");
}

#[tokio::test]
async fn a_chain_of_several_authorities_is_accepted_though_one_is_cross_signed() {
    let root = Authority::new("root", None);
    let upper = Authority::new("upper", Some(&root));
    let (lower, namesake) = (Authority::new("lower", Some(&upper)), Authority::new("upper", None));
    let party = Party::new(&root, &[&lower, &namesake, &upper, &root], 1);
    assert_eq!(call(&party, &party).await.map(|end| end.err()), [None, None]);
}

#[tokio::test]
async fn a_list_of_version_1_revokes_at_either_end_even_while_the_key_is_being_rotated() {
    let root = Authority::new("root", None);
    let [node, revoked, other] = [1, 2, 3].map(|serial| Party::new(&root, &[&root], serial));
    node.write("key", b"half written");
    node.write("revoked", &root.revoking(&[2]));
    assert_refused(&call(&revoked, &node).await[1], "has been revoked");
    assert_refused(&call(&node, &revoked).await[0], "has been revoked");
    assert_eq!(call(&other, &node).await.map(|end| end.err()), [None, None]);
}

#[tokio::test]
async fn a_list_that_cannot_be_used_admits_nobody_and_does_not_keep_a_node_from_starting() {
    let root = Authority::new("root", None);
    let [mut node, caller] = [1, 2].map(|serial| Party::new(&root, &[&root], serial));
    let good = root.revoking(&[9]);
    let [foreign, namesakes] = ["other", "root"].map(|name| Authority::new(name, None).revoking(&[]));
    for list in [Some(&b""[..]), Some(&good[..good.len() - 1]), Some(&foreign), Some(&namesakes), None] {
        match list {
            Some(list) => node.write("revoked", list),
            None => std::fs::remove_file(node.dir.path().join("revoked")).unwrap(),
        }
        assert_refused(&call(&caller, &node).await[1], "until the list of revoked ones");
        node.tls = Arc::new(Tls::for_dialling(node.tls.files.clone(), &[]).unwrap());
        assert_refused(&call(&node, &caller).await[0], "until the list of revoked ones");
        node.write("revoked", &good);
        assert_eq!(call(&caller, &node).await.map(|end| end.err()), [None, None]);
    }
}

#[tokio::test]
async fn a_list_may_come_from_an_authority_below_the_trusted_one() {
    let root = Authority::new("root", None);
    let lower = Authority::new("lower", Some(&root));
    let [node, revoked] = [1, 2].map(|serial| Party::new(&root, &[&lower], serial));
    node.write("revoked", &lower.revoking(&[2]));
    assert_refused(&call(&revoked, &node).await[1], "has been revoked");
    assert_eq!(call(&node, &node).await.map(|end| end.err()), [None, None]);
}

#[tokio::test]
async fn a_garbled_or_forged_list_of_a_lower_authority_admits_nobody() {
    use base64::prelude::{BASE64_STANDARD, Engine};
    let pem = |list: &[u8]| {
        format!("-----BEGIN X509 CRL-----\n{}\n-----END X509 CRL-----\n", BASE64_STANDARD.encode(list))
    };
    let root = Authority::new("root", None);
    let lower = Authority::new("lower", Some(&root));
    let [node, revoked] = [1, 2].map(|serial| Party::new(&root, &[&lower], serial));
    let (mut flipped, forged) = (lower.revoking(&[2]), Authority::new("lower", None).revoking(&[]));
    let (first, second) = (pem(&root.revoking(&[])), pem(&flipped));
    let serial = flipped.windows(3).position(|it| it == [2, 1, 2]).unwrap() + 2;
    flipped[serial] ^= 4;
    let [zeroed, beheaded] =
        ["\0".repeat(second.len()), second[30..].into()].map(|it| (first.clone() + &it).into());
    for list in [flipped, forged, zeroed, beheaded] {
        node.write("revoked", &list);
        assert_refused(&call(&revoked, &node).await[1], "until the list of revoked ones");
    }
    assert!(node.tls.trouble().1.is_some_and(|it| it.contains("garbled")));
    node.write("revoked", format!("A remark\n{first}Another\n{second}").as_bytes());
    assert_refused(&call(&revoked, &node).await[1], "has been revoked");
}

/// S723.
#[tokio::test]
async fn a_file_that_loses_a_whole_list_admits_nobody_of_that_authority() {
    let root = Authority::new("root", None);
    let lower = Authority::new("lower", Some(&root));
    let (node, revoked) = (Party::new(&root, &[&root], 1), Party::new(&root, &[&lower], 2));
    let whole = [root.revoking(&[]), lower.revoking(&[2])].concat();
    for (file, refusal) in [
        (whole.clone(), "has been revoked"),
        (root.revoking(&[]), "has lost the list"),
        (root.revoking(&[9]), "has lost the list"),
        (whole, "has been revoked"),
    ] {
        node.write("revoked", &file);
        assert_refused(&call(&revoked, &node).await[1], refusal);
        assert_eq!(call(&node, &node).await.map(|end| end.err()), [None, None]);
    }
}

/// H2720.
#[tokio::test]
async fn a_list_revokes_the_numbers_of_its_own_authority_and_of_those_that_have_none() {
    let root = Authority::new("root", None);
    let [first, second, listless] = ["first", "second", "listless"].map(|it| Authority::new(it, Some(&root)));
    let node = Party::new(&root, &[&root], 1);
    node.write("revoked", &[root.revoking(&[]), first.revoking(&[2]), second.revoking(&[])].concat());
    for authority in [&first, &listless] {
        assert_refused(&call(&Party::new(&root, &[authority], 2), &node).await[1], "has been revoked");
    }
    assert_eq!(call(&Party::new(&root, &[&second], 2), &node).await.map(|end| end.err()), [None, None]);
}

#[tokio::test]
async fn a_caller_cannot_escape_a_list_from_above_by_a_shorter_chain() {
    let root = Authority::new("root", None);
    let lower = Authority::new("lower", Some(&root));
    let [node, revoked] = [1, 2].map(|serial| Party::new(&lower, &[&lower], serial));
    let whole = std::fs::read(revoked.dir.path().join("own")).unwrap();
    revoked.write("own", &whole[..whole.len() - lower.pem.len()]);
    node.write("revoked", &[root.revoking(&[2]), lower.revoking(&[])].concat());
    assert_refused(&call(&revoked, &node).await[1], "has been revoked");
}

#[tokio::test]
async fn a_caller_of_a_retired_authority_is_no_trouble_while_others_get_in() {
    let root = Authority::new("root", None);
    let [lower, retired] = ["lower", "retired"].map(|it| Authority::new(it, Some(&root)));
    let (node, stray) = (Party::new(&root, &[&lower], 1), Party::new(&root, &[&retired], 2));
    node.write("revoked", &lower.revoking(&[]));
    assert_refused(&call(&stray, &node).await[1], "until the list of revoked ones");
    assert_eq!(call(&node, &node).await.map(|end| end.err()), [None, None]);
    assert_eq!(node.tls.trouble().1, None);
}

/// H2715.
#[tokio::test]
async fn a_file_that_shuts_a_good_caller_out_is_a_trouble_until_it_changes() {
    let root = Authority::new("root", None);
    let [node, caller] = [1, 2].map(|serial| Party::new(&root, &[&root], serial));
    node.write("revoked", &Authority::new("retired", None).revoking(&[]));
    assert_refused(&call(&caller, &node).await[1], "until the list of revoked ones");
    assert!(node.tls.trouble().1.is_some_and(|it| it.contains("neither from a trusted authority")));
    node.write("revoked", &root.revoking(&[]));
    assert_eq!(call(&caller, &node).await.map(|end| end.err()), [None, None]);
    assert_eq!(node.tls.trouble().1, None);
}

#[tokio::test]
async fn a_list_may_come_from_an_authority_above_the_trusted_one() {
    let root = Authority::new("root", None);
    let lower = Authority::new("lower", Some(&root));
    let node = Party::new(&lower, &[&lower], 1);
    node.write("revoked", &[root.revoking(&[]), lower.revoking(&[2])].concat());
    assert_eq!(call(&node, &node).await.map(|end| end.err()), [None, None]);
}

#[tokio::test]
async fn a_revocation_breaks_that_certificates_open_connections_and_no_other() {
    let root = Authority::new("root", None);
    let [node, revoked, other] = [1, 2, 3].map(|serial| Party::new(&root, &[&root], serial));
    let [_caller, mut broken] = call(&revoked, &node).await.map(Result::unwrap);
    let [mut near, mut far] = call(&other, &node).await.map(Result::unwrap);
    tokio::spawn(node.tls.clone().follow_files());
    node.write("revoked", &root.revoking(&[2]));
    let read = crate::net::within(Duration::from_secs(60), broken.read_u8()).await;
    assert_eq!(read.unwrap_err().to_string(), "its certificate has been revoked");
    assert!(broken.write_u8(1).await.is_err());
    near.write_u8(7).await.unwrap();
    assert_eq!(far.read_u8().await.unwrap(), 7);
}

/// S1801.
#[tokio::test]
async fn a_monitor_is_no_member_even_if_its_authority_lies_below_the_peers() {
    let root = Authority::ending(3000, "root", None);
    let monitors = Authority::new("monitors", Some(&root));
    let (mut member, peer) = (Party::new(&root, &[&root], 1), Party::new(&root, &[&root], 2));
    member.write("monitors", monitors.pem.as_bytes());
    let args = member.flags();
    member.tls = Arc::new(Tls::for_peer_port(&args).unwrap().unwrap());

    let monitor = Party::new(&root, &[&monitors], 3);
    assert_refused(&call(&monitor, &member).await[1], "only for monitoring");
    assert_refused(&call(&member, &monitor).await[0], "only for monitoring");
    assert!(call(&peer, &member).await.iter().chain(&call(&member, &peer).await).all(Result::is_ok));

    // Nor does the monitors' authority stand in for one that ends before it.
    let ends = crate::about::needed_certificates(&Tls::for_client_port(&args).unwrap().unwrap());
    assert_eq!(ends[1].end, rcgen::date_time_ymd(3000, 1, 1).unix_timestamp());
}

/// S2611.
#[tokio::test]
async fn a_monitor_gains_no_right_when_its_authority_expires_or_is_replaced() {
    let root = Authority::new("root", None);
    let [old, new, of_clients] = ["old", "new", "clients"].map(|name| Authority::new(name, Some(&root)));
    let mut expired = CertificateParams::default();
    (expired.not_after, expired.is_ca) =
        (rcgen::date_time_ymd(2001, 1, 1), IsCa::Ca(BasicConstraints::Unconstrained));
    expired.distinguished_name.push(DnType::CommonName, "old");
    let expired = expired.signed_by(old.issuer.key(), &root.issuer).unwrap().pem();

    let member = Party::new(&root, &[&root], 1);
    // The client sends authorities that have nothing to do with it.
    let [monitor, client] =
        [&[&old][..], &[&of_clients, &old, &new]].map(|chain| Party::new(&root, chain, 2));
    let start = || Tls::for_client_port(&member.flags()).unwrap().unwrap();
    let who_only_monitors = |port: &Tls| {
        let chain = |party: &Party| certificates(party.tls.current().contents[0].as_ref().unwrap()).unwrap();
        [&monitor, &client].map(|party| port.admit(&port.current(), &chain(party)).unwrap().only_monitors)
    };
    member.write("monitors", expired.as_bytes());
    let port = start();
    assert_eq!(who_only_monitors(&port), [true, false]);
    member.write("monitors", new.pem.as_bytes());
    assert_eq!([&port, &start()].map(who_only_monitors), [[true, false]; 2]);

    let renamed = member.dir.path().join("renamed");
    std::fs::copy(member.dir.path().join("root"), &renamed).unwrap();
    let args =
        SecurityArgs { trusted_ca_file: Some(renamed), monitoring_trusted_ca_file: None, ..member.flags() };
    assert_eq!(who_only_monitors(&Tls::for_client_port(&args).unwrap().unwrap()), [true, false]);

    // Only an operator who lists that authority for clients gives it their rights.
    member.write("root", (root.pem.clone() + &old.pem).as_bytes());
    assert_eq!([&port, &start()].map(who_only_monitors), [[false, false]; 2]);
}

/// H2615.
#[test]
fn no_authority_of_a_file_is_passed_over_in_silence() {
    let [old, new] = ["old", "new"].map(|name| Authority::new(name, None).pem);
    let in_utf_16 = String::from_iter(new.chars().flat_map(|it| [it, '\0']));
    for garbled in [
        format!("\u{feff}{old}{new}"),
        format!("{old}\u{feff}{new}"),
        format!("{}{new}", old.trim_end()),
        format!("{old}  {new}"),
        format!("{old}{in_utf_16}"),
    ] {
        assert!(
            certificates(garbled.as_bytes()).unwrap_err().to_string().contains("byte-order mark"),
            "{garbled}"
        );
    }
    let commented = format!("# Our authorities\n{old}\nsubject=CN = new\n{new}").replace('\n', "\r\n");
    assert_eq!(certificates(commented.as_bytes()).unwrap().len(), 2);
}
