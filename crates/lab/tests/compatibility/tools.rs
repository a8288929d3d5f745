//! What these tests share: a cluster, the installed programs, and ways to call the port.

use caulk_lab::cluster::{Cluster, Options, PROMISED_RECOVERY, Program, poll};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, Endpoint};

/// For anything that should happen at once. It only keeps a failure from hanging.
pub const PATIENCE: Duration = Duration::from_secs(30);

pub fn cluster() -> Cluster {
    start(Cluster::new(&Options::default()).unwrap())
}

/// Returns once every node knows the leader.
pub fn start(mut cluster: Cluster) -> Cluster {
    cluster.start(&cluster.all()).unwrap();
    cluster.init().unwrap();
    let led = |status: &caulk_node::Status| status.leader.is_some() && status.loaded;
    cluster.wait_for(&cluster.all(), "a leader", PROMISED_RECOVERY, led).unwrap();
    cluster
}

pub fn etcd() -> Cluster {
    let program = Program::Etcd(installed_folder().join("etcd"));
    let mut etcd = Cluster::new(&Options { nodes: 1, program, ..Options::default() }).unwrap();
    start_etcd(&mut etcd);
    etcd
}

pub fn start_etcd(etcd: &mut Cluster) {
    etcd.start(&[0]).unwrap();
    let health = format!("{}/health", etcd[0].endpoint());
    poll(PATIENCE, || http().get(&health).call().ok().filter(|it| it.status() == 200)).expect("no etcd");
}

pub fn installed_folder() -> PathBuf {
    std::env::var_os("CAULK_TEST_PYTHON").expect("run this through `cargo xtask test`").into()
}

pub fn installed(program: &str) -> Command {
    Command::new(installed_folder().join(program))
}

pub fn free_addresses<const N: usize>() -> [SocketAddr; N] {
    let held = [(); N].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    held.each_ref().map(|listener| listener.local_addr().unwrap())
}

/// Whether the command succeeded, and all that it printed.
pub fn run(command: &mut Command, input: &str) -> (bool, String) {
    let piped = Stdio::piped;
    let mut child = command.stdin(piped()).stdout(piped()).stderr(piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    (output.status.success(), String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned())
}

#[track_caller]
pub fn succeed(command: &mut Command, input: &str) -> String {
    let (succeeded, printed) = run(command, input);
    assert!(succeeded, "{command:?} failed:\n{printed}");
    printed
}

#[track_caller]
pub fn fail(command: &mut Command, saying: &str) {
    let (succeeded, printed) = run(command, "");
    assert!(!succeeded && printed.contains(saying), "{command:?} did not fail with {saying:?}:\n{printed}");
}

/// A program that runs until it is dropped.
pub struct Running {
    child: Child,
    lines: mpsc::Receiver<String>,
}

impl Running {
    pub fn new(command: &mut Command) -> Running {
        let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn().unwrap();
        let printed = BufReader::new(child.stdout.take().unwrap());
        let (sender, lines) = mpsc::channel();
        std::thread::spawn(move || {
            printed.lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        Running { child, lines }
    }

    #[track_caller]
    pub fn lines<const N: usize>(&self) -> [String; N] {
        [(); N].map(|()| self.lines.recv_timeout(PATIENCE).expect("the program printed no further line"))
    }

    pub fn line_by_now(&self) -> Option<String> {
        self.lines.try_recv().ok()
    }

    #[track_caller]
    pub fn exit(&mut self) -> std::process::ExitStatus {
        poll(PATIENCE, || self.child.try_wait().unwrap()).expect("the program goes on")
    }

    pub fn is_silent(&self) -> bool {
        self.lines.try_recv().is_err()
    }

    /// As by Ctrl-C.
    pub fn interrupt(&self) {
        self.signal(Signal::INT);
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub async fn connect(endpoint: String) -> Channel {
    Endpoint::try_from(endpoint).unwrap().connect().await.unwrap()
}

/// What a gRPC client shows on each call, if anything.
#[derive(Clone, Default)]
pub struct Token(pub Option<String>);

impl Token {
    pub fn on(&self, channel: &Channel) -> InterceptedService<Channel, Token> {
        InterceptedService::new(channel.clone(), self.clone())
    }
}

impl Interceptor for Token {
    fn call(&mut self, mut request: tonic::Request<()>) -> Result<tonic::Request<()>, tonic::Status> {
        if let Some(token) = &self.0 {
            request.metadata_mut().insert("token", token.parse().unwrap());
        }
        Ok(request)
    }
}

pub fn http() -> ureq::Agent {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    config.timeout_global(Some(PATIENCE)).build().into()
}

/// A call to the JSON gateway: its HTTP status, and the first line of its answer.
pub fn post(endpoint: &str, path: &str, body: &str) -> (u16, Value) {
    post_as(None, endpoint, path, body)
}

pub fn post_as(token: Option<&str>, endpoint: &str, path: &str, body: &str) -> (u16, Value) {
    let mut request = http().post(format!("{endpoint}/v3/{path}"));
    if let Some(token) = token {
        request = request.header("authorization", token);
    }
    let response = request.send(body).unwrap();
    let status = response.status().as_u16();
    let line = BufReader::new(response.into_body().into_reader()).lines().next().unwrap().unwrap();
    (status, serde_json::from_str(&line).unwrap())
}
