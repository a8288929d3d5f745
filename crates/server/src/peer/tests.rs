//! Links over real sockets, with no node behind them.

use super::*;
use crate::settings::tests::parse;
use crate::tls::{Files, Tls};
use std::collections::VecDeque;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::{Builder, LocalRuntime};

const A: usize = 0;
const B: usize = 1;

/// One member's links, on a runtime of its own that runs only while the test waits. Dropping it is a crash.
struct Process {
    runtime: LocalRuntime,
    links: Rc<Links>,
    events: VecDeque<Event>,
}

/// Ports for members `a` and `b`. They stay bound, so that no other test takes one; `c` never runs.
struct Network([Port; 2]);

impl Network {
    fn new() -> Network {
        Network([A, B].map(|_| Port::bind(&Url::loopback(0), false).unwrap()))
    }

    fn member(&self, member: usize) -> Member {
        Member::at(&self.0[member].url().to_string())
    }

    fn link(&self, peer: usize, link: Link) -> Event {
        Event::Link(self.member(peer), link)
    }

    fn message(&self, from: usize, text: &'static str) -> Event {
        Event::Message(self.member(from), text.into())
    }

    fn start(&self, member: usize, flags: &str) -> Process {
        self.start_with(member, flags, None)
    }

    fn start_with(&self, member: usize, flags: &str, tls: Option<Arc<Tls>>) -> Process {
        let [a, b] = [A, B].map(|member| self.0[member].url());
        let name = ["a", "b"][member];
        let line = format!("--name {name} --initial-cluster a={a},b={b},c=127.0.0.1:1 {flags}");
        Process::start(&line, tls, vec![self.0[member].share()], Names::of_this_process().clone())
    }

    /// `b` is known by a name, which leads to `127.0.0.{host}`. Only 1 is right, and only if the process `listens`.
    fn start_by_name(&self, member: usize, listens: bool, host: &Arc<AtomicU8>) -> Process {
        let (a, b, name) = (self.0[A].url(), self.name_of_b(), ["a", "b"][member]);
        let host = host.clone();
        let names = Names::asking([].into(), move |_| Ok(vec![[127, 0, 0, host.load(Relaxed)].into()]));
        let ports = Vec::from_iter(listens.then(|| self.0[member].share()));
        Process::start(&format!("--name {name} --initial-cluster a={a},b={b}"), None, ports, names)
    }

    fn name_of_b(&self) -> String {
        format!("http://b.test:{}", self.0[B].url().port)
    }
}

impl Process {
    fn start(line: &str, tls: Option<Arc<Tls>>, ports: Vec<Port>, names: Arc<Names>) -> Process {
        let roster = parse(line).roster().unwrap();
        let runtime = Builder::new_current_thread().enable_all().build_local(Default::default()).unwrap();
        let handshaker = Handshaker::new(roster.clone(), Handle::new(&roster), tls, Vec::new());
        let limits = ConnectionLimits::within(1024, 1).unwrap();
        let links = runtime.block_on(async {
            Links::start(handshaker, ports, limits, names, crate::host::Naps::new().unwrap().into())
        });
        let process = Process { runtime, links, events: VecDeque::new() };
        process.set_peers(
            roster.members.iter().map(|(_, url)| url.clone()).filter(|url| *url != roster.address),
        );
        process
    }

    fn set_peers(&self, urls: impl IntoIterator<Item = Url>) {
        let peers = urls.into_iter().map(|url| (Member::at(&url.to_string()), url.to_string()));
        self.runtime.block_on(async { self.links.set_peers(&Vec::from_iter(peers)) });
    }

    fn peer(&self, member: Member) -> Rc<Peer> {
        self.links.peers.borrow()[&member].clone()
    }

    fn run_briefly(&mut self) {
        self.runtime.block_on(async { tokio::time::sleep(Duration::from_millis(1)).await });
        let mut events = Vec::new();
        self.links.events.collect(&mut events);
        self.events.extend(events);
    }

    /// Runs both until this one has an event.
    fn next(&mut self, other: &mut Process) -> Event {
        run_until(self, other, |this, _| !this.events.is_empty());
        self.events.pop_front().unwrap()
    }

    fn refused(&self) -> u64 {
        self.links.handle.metrics().connections_refused.get()
    }
}

fn run_until(a: &mut Process, b: &mut Process, done: impl Fn(&Process, &Process) -> bool) {
    for _ in 0..30_000 {
        if done(a, b) {
            return;
        }
        a.run_briefly();
        b.run_briefly();
    }
    panic!("it never happened");
}

fn linked(network: &Network) -> (Process, Process) {
    let (mut a, mut b) = (network.start(A, "--advertise-client-urls a:1"), network.start(B, ""));
    assert_eq!(a.next(&mut b), network.link(B, Link::Up));
    assert_eq!(b.next(&mut a), network.link(A, Link::Up));
    (a, b)
}

#[test]
fn both_lanes_carry_messages_and_a_greeting_carries_client_urls() {
    let network = Network::new();
    let (mut a, mut b) = linked(&network);
    for bulk in [false, true] {
        a.links.send(network.member(B), Bytes::from("one").into(), bulk);
        a.links.send(network.member(B), Bytes::from("two").into(), bulk);
        assert_eq!([b.next(&mut a), b.next(&mut a)], [network.message(A, "one"), network.message(A, "two")]);
    }
    assert_eq!(b.links.handle.client_urls(network.member(A)), ["http://a:1"]);
}

/// As a proxy does that cannot reach its member.
#[test]
fn a_port_that_hangs_up_does_not_show_that_its_member_has_stopped() {
    let (network, proxy) = (Network::new(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let (b, at) = (network.0[B].url(), proxy.local_addr().unwrap());
    let mut a = network.start(A, &format!("--peer-route {b}=http://{at}"));
    let hangs_up = std::thread::spawn(move || {
        proxy.incoming().take(3).for_each(drop);
        proxy
    });
    let c = Member::at("http://127.0.0.1:1");
    run_until(&mut a, &mut Network::new().start(A, ""), |a, _| {
        hangs_up.is_finished() && a.links.stopped().contains(c)
    });
    assert!(!a.links.stopped().contains(network.member(B)));
}

#[test]
fn a_heartbeat_overtakes_bulk_and_a_full_queue_drops() {
    let network = Network::new();
    let (mut a, mut b) = linked(&network);
    let slice = Bytes::from(vec![0; 1 << 20]);
    (0..40).for_each(|_| a.links.send(network.member(B), slice.clone().into(), true));
    a.links.send(network.member(B), Bytes::from("heartbeat").into(), false);
    assert!(b.next(&mut a) == network.message(A, "heartbeat"));
    assert_eq!(a.peer(network.member(B)).metrics.sent_failures.get(), 8);
}

#[test]
fn a_death_is_the_last_that_is_heard_of_a_peer_and_its_successor_is_linked() {
    let network = Network::new();
    let (mut a, mut b) = linked(&network);
    b.links.send(network.member(A), Bytes::from("last words").into(), false);
    b.run_briefly();
    drop(b);
    let peer = a.peer(network.member(B));
    while peer.is_heard() || peer.prompt.is_connected() {
        a.run_briefly();
    }
    assert!(a.events.contains(&network.message(B, "last words")));
    assert_eq!(a.events.drain(..).next_back(), Some(network.link(B, Link::Closed)));

    let mut b = network.start(B, "");
    assert_eq!(a.next(&mut b), network.link(B, Link::Up));
}

#[test]
fn a_peer_that_closed_nothing_is_dialled_again_when_its_successor_calls() {
    let network = Network::new();
    let (mut a, _without_power) = linked(&network);
    let mut b = network.start(B, "");
    assert_eq!(b.next(&mut a), network.link(A, Link::Up));
    a.links.send(network.member(B), Bytes::from("welcome back").into(), false);
    assert_eq!(b.next(&mut a), network.message(A, "welcome back"));
}

#[test]
fn a_peer_whose_name_leads_nowhere_is_answered_where_it_calls_from_until_it_can_be_dialled() {
    let (network, host) = (Network::new(), Arc::new(AtomicU8::new(2)));
    let [mut a, mut b] = [A, B].map(|member| network.start_by_name(member, true, &host));
    let named = Member::at(&network.name_of_b());
    assert_eq!(a.next(&mut b), Event::Link(named, Link::Up));
    assert_eq!(b.next(&mut a), network.link(A, Link::Up));
    for is_dialled in [false, true] {
        run_until(&mut a, &mut b, |a, _| a.peer(named).prompt.is_connected() == is_dialled);
        assert_eq!(a.links.troubles(&a.peer(named)).count(), usize::from(!is_dialled));
        for bulk in [false, true] {
            a.links.send(named, Bytes::from("answer").into(), bulk);
            assert_eq!(b.next(&mut a), network.message(A, "answer"));
        }
        host.store(1, Relaxed);
    }
    assert!(a.events.is_empty(), "the link has stayed up");
}

#[test]
fn a_second_process_is_neither_heard_nor_answered_beside_the_one_at_the_address() {
    let (network, host) = (Network::new(), Arc::new(AtomicU8::new(1)));
    let [mut a, mut old] = [A, B].map(|member| network.start_by_name(member, true, &host));
    let named = Member::at(&network.name_of_b());
    assert_eq!(a.next(&mut old), Event::Link(named, Link::Up));
    let mut new = network.start_by_name(B, false, &host);
    new.links.send(network.member(A), Bytes::from("from the new").into(), false);
    run_until(&mut a, &mut new, |_, new| new.peer(network.member(A)).prompt.is_connected());
    run_until(&mut a, &mut old, |a, _| a.peer(named).has_rival());
    a.links.send(named, Bytes::from("for b").into(), false);
    run_until(&mut a, &mut old, |_, old| old.events.contains(&network.message(A, "for b")));
    new.run_briefly();
    assert!(new.events.is_empty() && !a.events.iter().any(|event| matches!(event, Event::Message(..))));
}

#[test]
fn a_process_that_has_been_replaced_is_heard_no_more() {
    let (network, host) = (Network::new(), Arc::new(AtomicU8::new(2)));
    let (mut a, mut old) = (network.start_by_name(A, true, &host), network.start_by_name(B, false, &host));
    assert_eq!(old.next(&mut a), network.link(A, Link::Up));
    let (mut new, named) = (network.start_by_name(B, false, &host), Member::at(&network.name_of_b()));
    assert_eq!(new.next(&mut a), network.link(A, Link::Up));
    old.links.send(network.member(A), Bytes::from("from the old").into(), false);
    a.links.send(named, Bytes::from("for b").into(), false);
    run_until(&mut a, &mut old, |a, _| a.peer(named).has_rival());
    assert_eq!(new.next(&mut a), network.message(A, "for b"));
    assert_eq!(a.events, [Link::Up, Link::Lost, Link::Up].map(|link| Event::Link(named, link)));
    assert!(old.events.is_empty());
}

#[test]
fn the_old_machine_that_returns_at_the_name_does_not_count_beside_the_new() {
    let (network, host) = (Network::new(), Arc::new(AtomicU8::new(2)));
    let [mut a, mut old] = [A, B].map(|member| network.start_by_name(member, true, &host));
    assert_eq!(old.next(&mut a), network.link(A, Link::Up));
    let (mut new, named) = (network.start_by_name(B, false, &host), Member::at(&network.name_of_b()));
    assert_eq!(new.next(&mut a), network.link(A, Link::Up));
    host.store(1, Relaxed);
    a.peer(named).refusal.replace(Some(Refusal::Settings("until the next handshake".into())));
    run_until(&mut a, &mut old, |a, _| a.peer(named).refusal.borrow().is_none());
    old.links.send(network.member(A), Bytes::from("from the old").into(), false);
    let has_heard = |a: &Process| a.events.iter().any(|event| matches!(event, Event::Message(..)));
    run_until(&mut a, &mut old, |a, _| a.peer(named).has_rival() || has_heard(a));
    assert!(!has_heard(&a));
    a.links.send(named, Bytes::from("for b").into(), false);
    assert_eq!(new.next(&mut a), network.message(A, "for b"));
    assert!(!has_heard(&a));
}

/// No connection on loopback ends in silence, so the successor's call is staged.
#[test]
fn the_old_machine_at_the_name_is_heard_again_once_the_new_has_died_in_silence() {
    let (network, host) = (Network::new(), Arc::new(AtomicU8::new(1)));
    let [mut a, mut old] = [A, B].map(|member| network.start_by_name(member, true, &host));
    let named = Member::at(&network.name_of_b());
    assert_eq!(a.next(&mut old), Event::Link(named, Link::Up));
    let call = incumbent::Call { id: 0, process: 0, lane: Lane::Prompt, takes_answers: true };
    a.peer(named).update(|processes| {
        processes.open(call);
        processes.reach(call.process);
        processes.close(call, false);
    });
    let troubles = |a: &Process| {
        let mut status = Status::default();
        a.links.explain_silence(&mut status);
        status.link_troubles.concat()
    };
    run_until(&mut a, &mut old, |a, _| troubles(a).contains("has fallen silent. Leave the other off"));
    assert_eq!([a.next(&mut old), a.next(&mut old)], [Link::Lost, Link::Up].map(|it| Event::Link(named, it)));
    old.links.send(network.member(A), Bytes::from("from the old").into(), false);
    assert_eq!(a.next(&mut old), Event::Message(named, "from the old".into()));
    assert!(!troubles(&a).contains("is not heard"));
}

#[test]
fn the_token_is_told_only_to_a_member_that_was_given_none() {
    let existing = "--initial-cluster-state existing";
    for (flags, is_told) in [
        (existing.to_owned(), true),
        (String::new(), false),
        (format!("{existing} --initial-cluster-token other"), false),
        (format!("{existing} --initial-advertise-peer-urls h:1"), false),
        (format!("{existing} --fsync-window 0"), false),
    ] {
        let network = Network::new();
        let mut a = network.start_with(A, "--initial-cluster-token orders", None);
        a.links
            .handle
            .publish_step(caulk_node::Headline { cluster_id: 7, ..Default::default() }, Instant::now());
        let mut b = network.start_with(B, &flags, None);
        let news = b.links.handshaker.lessons.news();
        run_until(&mut a, &mut b, |_, b| b.peer(network.member(A)).refusal.borrow().is_some());
        let token = futures_util::FutureExt::now_or_never(news).and_then(|learnt| learnt.token);
        assert_eq!(token.as_deref(), is_told.then_some("orders"), "{flags}");
    }
}

#[test]
fn a_peer_on_record_at_another_ip_address_or_behind_a_route_is_not_answered_where_it_calls_from() {
    for (b, route) in [("127.0.0.2:1", ""), ("127.0.0.1:1", "--peer-route 127.0.0.1:1=127.0.0.2:1")] {
        let (network, names) = (Network::new(), Names::of_this_process());
        let members = format!("--initial-cluster a={},b={b} {route}", network.0[A].url());
        let start =
            |name, ports| Process::start(&format!("--name {name} {members}"), None, ports, names.clone());
        let member = Member::at(&format!("http://{b}"));
        let (mut a, mut b) = (start("a", vec![network.0[A].share()]), start("b", Vec::new()));
        run_until(&mut a, &mut b, |a, _| a.peer(member).is_heard());
        assert!(!a.peer(member).has_way_back() && a.events.is_empty());
    }
}

#[test]
fn a_peer_is_cut_off_once_it_is_left_out_and_linked_again_once_it_is_listed() {
    let network = Network::new();
    let (mut a, mut b) = linked(&network);
    a.set_peers([]);
    run_until(&mut a, &mut b, |_, b| b.peer(network.member(A)).refusal.borrow().is_some());
    let mut status = Status::default();
    b.links.explain_silence(&mut status);
    assert!(status.misplaced.unwrap().contains("etcdctl member add") && a.events.is_empty());

    a.set_peers([network.0[B].url()]);
    assert_eq!(a.next(&mut b), network.link(B, Link::Up));
}

#[test]
fn a_removal_outlasts_whatever_the_peer_says_next_and_ends_with_a_leader() {
    let network = Network::new();
    let (mut a, mut b) = linked(&network);
    let founder = caulk_node::Introduction {
        name: "a".into(),
        address: network.0[A].url().to_string(),
        rack: None,
        directory: Default::default(),
        versions: Default::default(),
    };
    let mut known = serde_json::json!(Configuration::founding(&[founder]).unwrap());
    known["removed"] = serde_json::json!([network.member(B)]);
    let known: Arc<Configuration> = serde_json::from_value(known).unwrap();
    let is_removed = |b: &Process, leader: Option<&str>| {
        let mut status = Status { leader: leader.map(String::from), ..Status::default() };
        b.links.explain_silence(&mut status);
        status.removed
    };
    let answer = |b: &Process| b.peer(network.member(A)).refusal.borrow().clone();

    a.links.configuration.replace(Some(known));
    a.set_peers([]);
    run_until(&mut a, &mut b, |_, b| is_removed(b, None));
    // It forgets the removal. Then it is wiped, and goes by its flags.
    a.links.configuration.replace(None);
    run_until(&mut a, &mut b, |_, b| matches!(answer(b), Some(Refusal::NotAMember { .. })));
    assert!(is_removed(&b, None));
    a.set_peers([network.0[B].url()]);
    run_until(&mut a, &mut b, |_, b| answer(b).is_none());
    assert_eq!([None, Some("c"), None].map(|leader| is_removed(&b, leader)), [true, false, false]);
}

#[test]
fn only_an_answer_from_the_peers_machine_counts_as_closed() {
    use io::ErrorKind::*;
    for kind in [TimedOut, HostUnreachable, NetworkUnreachable, BrokenPipe, Other] {
        assert_eq!(how_it_ended(&kind.into()), Link::Lost);
    }
}

#[test]
fn a_node_with_other_settings_is_refused() {
    for flags in ["--initial-cluster-token other", "--fsync-window 0", "--initial-advertise-peer-urls h:1"] {
        let network = Network::new();
        let (mut a, mut b) = (network.start(A, ""), network.start(B, flags));
        a.links.send(network.member(B), Bytes::from("for b").into(), false);
        run_until(&mut a, &mut b, |_, b| b.refused() > 1);
        assert!(b.events.is_empty() && !a.peer(network.member(B)).is_reported_up(), "{flags}");
    }
}

#[test]
fn garbage_on_the_port_changes_nothing() {
    let network = Network::new();
    let (mut a, mut b) = linked(&network);
    let url = network.0[A].url();
    a.runtime.block_on(async {
        let mut framed = Vec::new();
        frame::write(&mut framed, &["not a greeting".into()]).await.unwrap();
        for garbage in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0xFF; 4096], &[0; 16], &framed] {
            let mut stream = crate::net::connect(&url).await.unwrap();
            stream.write_all(garbage).await.unwrap();
            assert!(stream.read_u8().await.is_err(), "it is closed without a word");
        }
    });
    assert_eq!(a.refused(), 4);
    b.links.send(network.member(A), Bytes::from("still here").into(), false);
    assert_eq!(a.next(&mut b), network.message(B, "still here"));
}

/// The order shows that the thread looks at its sockets between one source's signatures.
#[test]
fn a_strangers_handshakes_do_not_all_run_before_anything_else() {
    const FLOOD: usize = 60;
    let dir = tempfile::TempDir::new().unwrap();
    let pair = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let file = |name, text: String| {
        std::fs::write(dir.path().join(name), text).unwrap();
        Some(dir.path().join(name))
    };
    let (certificate, key) = (file("own", pair.cert.pem()), file("key", pair.signing_key.serialize_pem()));
    let files = Files { authorities: certificate.clone(), certificate, key, ..Files::default() };
    let (network, tls) = (Network::new(), Arc::new(Tls::for_dialling(files, &[]).unwrap()));
    let a = network.start_with(A, "", Some(tls.clone()));
    a.set_peers([]);
    let answered = a.runtime.block_on(async {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = Url::loopback(listener.local_addr().unwrap().port());
        let (near, mut hello) = (crate::net::connect(&url).await.unwrap(), Vec::with_capacity(4096));
        let mut far = listener.accept().await.unwrap().0;
        tokio::select! {
            _ = tls.connect(&url, near) => unreachable!("nobody answers"),
            read = far.read_buf(&mut hello) => read.unwrap(),
        };
        let mut callers = Vec::new();
        for host in std::iter::repeat_n(2, FLOOD).chain([3]) {
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, host], 0).into()).unwrap();
            let to = ([127, 0, 0, 1], network.0[A].url().port).into();
            callers.push(socket.connect(to).await.unwrap().into_std().unwrap());
        }
        // Until all of them are accepted, and wait for their first message.
        for _ in 0..2 * FLOOD {
            tokio::task::yield_now().await;
        }
        callers.iter().for_each(|mut caller| io::Write::write_all(&mut caller, &hello).unwrap());
        let has_an_answer =
            |caller: &std::net::TcpStream| caller.peek(&mut [0]).map_err(|error| error.kind());
        while has_an_answer(&callers[FLOOD]) == Err(io::ErrorKind::WouldBlock) {
            tokio::task::yield_now().await;
        }
        callers[..FLOOD].iter().filter(|caller| has_an_answer(caller) == Ok(1)).count()
    });
    assert!(answered < FLOOD / 2, "{answered} were answered first");
}
