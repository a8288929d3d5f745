//! `--user`: a gRPC channel that puts a token on every call, and gets a new one when the cluster refuses it.

use caulk_server::dial::Login;
use caulk_server::proto::etcdserverpb::{AuthenticateRequest, auth_client::AuthClient};
use std::sync::Arc;
use std::task::{Context, Poll};
use tokio::sync::Mutex;
use tonic::body::Body;
use tonic::codegen::http::{HeaderValue, Request, Response};
use tonic::codegen::{BoxFuture, Service, StdError};
use tonic::transport::Channel;
use tonic::{Code, Status};
use tower::ServiceExt;

const NOT_ENABLED: &str = "etcdserver: authentication is not enabled";

#[derive(Clone)]
pub struct Session {
    channel: Channel,
    login: Option<Login>,
    token: Arc<Mutex<Token>>,
}

#[derive(Clone, PartialEq)]
enum Token {
    Wanted,
    /// There is no `--user`, or the cluster has authentication off.
    Unnecessary,
    Held(HeaderValue),
}

impl Session {
    pub fn new(channel: Channel, login: Option<Login>) -> Session {
        Session { channel, login, token: Arc::new(Mutex::new(Token::Wanted)) }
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
        let response = self.channel.oneshot(request).await?;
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
