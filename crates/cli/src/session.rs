//! A gRPC channel that puts on every call the cluster that it is meant for, and the token of `--user`. It gets a new token when
//! the cluster refuses one.

use caulk_server::dial::{CLUSTER_HEADER, Login, PROVIDED_HEADER};
use caulk_server::proto::etcdserverpb::{AuthenticateRequest, auth_client::AuthClient};
use http_body_util::BodyExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::sync::Mutex;
use tonic::body::Body;
use tonic::codegen::http::{HeaderValue, Request, Response};
use tonic::codegen::{BoxFuture, Service, StdError};
use tonic::service::{Interceptor, interceptor::InterceptedService};
use tonic::transport::Channel;
use tonic::{Code, Status};
use tower::ServiceExt;

const NOT_ENABLED: &str = "etcdserver: authentication is not enabled";

#[derive(Clone)]
pub struct Session {
    channel: InterceptedService<Channel, MeantFor>,
    login: Option<Login>,
    token: Arc<Mutex<Token>>,
    provided: Option<HeaderValue>,
    /// A piece of some answer has arrived.
    has_heard: Arc<AtomicBool>,
}

#[derive(Clone, PartialEq)]
enum Token {
    Wanted,
    /// There is no `--user`, or the cluster has authentication off.
    Unnecessary,
    Held(HeaderValue),
}

#[derive(Clone)]
struct MeantFor(Option<u64>);

impl Interceptor for MeantFor {
    fn call(&mut self, mut request: tonic::Request<()>) -> tonic::Result<tonic::Request<()>> {
        if let Some(cluster) = self.0 {
            let id = format!("{cluster:x}").parse().expect("digits may be in a header");
            request.metadata_mut().insert(CLUSTER_HEADER.as_str(), id);
        }
        Ok(request)
    }
}

impl Session {
    pub fn new(channel: Channel, cluster: Option<u64>, login: Option<Login>) -> Session {
        let channel = InterceptedService::new(channel, MeantFor(cluster));
        Session {
            channel,
            login,
            provided: None,
            token: Arc::new(Mutex::new(Token::Wanted)),
            has_heard: Arc::default(),
        }
    }

    /// The same, but a change of members is made only while the leader has this `standing`, if one is given.
    pub fn provided(self, standing: Option<&str>) -> Session {
        // A node refuses what is no number, whereas without the header it would make the change.
        let value = |text: &str| text.parse().unwrap_or(HeaderValue::from_static("?"));
        Session { provided: standing.map(value), ..self }
    }

    /// The outcome of `call`, however long it takes, unless nothing arrives for `patience`.
    pub async fn unless_silent<T>(&self, patience: Duration, call: impl Future<Output = T>) -> Option<T> {
        let mut call = std::pin::pin!(call);
        self.has_heard.store(false, Relaxed);
        loop {
            let outcome = tokio::time::timeout(patience, &mut call).await.ok();
            if outcome.is_some() || !self.has_heard.swap(false, Relaxed) {
                return outcome;
            }
        }
    }

    /// The first call would do this too. It is a write, so it may take far longer than a read.
    pub async fn sign_in(&self) -> Result<(), Status> {
        self.token().await.map(drop).map_err(Status::from_error)
    }

    /// The lock is held meanwhile, so that many calls at once cost the cluster one password check.
    async fn token(&self) -> Result<Token, StdError> {
        let mut token = self.token.lock().await;
        if *token == Token::Wanted {
            *token = self.authenticate().await?;
        }
        Ok(token.clone())
    }

    async fn authenticate(&self) -> Result<Token, StdError> {
        let Some(Login { name, password }) = self.login.clone() else { return Ok(Token::Unnecessary) };
        match AuthClient::new(self.channel.clone())
            .authenticate(AuthenticateRequest { name, password: password.into() })
            .await
        {
            Ok(response) => Ok(Token::Held(response.into_inner().token.try_into()?)),
            Err(error) if error.message() == NOT_ENABLED => Ok(Token::Unnecessary),
            Err(error) => Err(error.into()),
        }
    }

    /// A call that fails for its token is not repeated here. The caller's next try has a new one.
    async fn send(self, mut request: Request<Body>) -> Result<Response<Body>, StdError> {
        let used = self.token().await?;
        if let Token::Held(token) = &used {
            request.headers_mut().insert("token", token.clone());
        }
        request.headers_mut().extend(self.provided.map(|it| (PROVIDED_HEADER.clone(), it)));
        let note = move |frame| {
            self.has_heard.store(true, Relaxed);
            frame
        };
        let response = self.channel.oneshot(request).await?.map(|body| Body::new(body.map_frame(note)));
        if Status::from_header_map(response.headers())
            .is_some_and(|error| error.code() == Code::Unauthenticated)
        {
            let mut token = self.token.lock().await;
            if *token == used {
                *token = Token::Wanted;
            }
        }
        Ok(response)
    }
}

/// For a call that may follow a long pause, in which the token has run out. A call that was refused for that had no effect.
pub async fn signed_in<T>(mut call: impl AsyncFnMut() -> Result<T, Status>) -> Result<T, Status> {
    match call().await {
        Err(error) if error.code() == Code::Unauthenticated => call().await,
        result => result,
    }
}

impl Service<Request<Body>> for Session {
    type Response = Response<Body>;
    type Error = StdError;
    type Future = BoxFuture<Response<Body>, StdError>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), StdError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        Box::pin(self.clone().send(request))
    }
}
