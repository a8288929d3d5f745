//! What the log says of a call. A password, a token or a value is never part of that.

use super::tokens::{digest, fingerprint};
use super::{Answer, Backend};
use crate::Url;
use crate::audit::{Ending, Entry, brief};
use crate::proto::caulk::{AddKeeperRequest, AddKeeperResponse, RemoveKeeperRequest, RemoveKeeperResponse};
use crate::proto::etcdserverpb::{
    self as pb, alarm_request::AlarmAction, request_op::Request, response_op::Response,
};
use caulk_node::kv::Credential;
use futures_util::FutureExt;
use futures_util::future::Inspect;
use std::fmt::{self, Debug};
use std::sync::Arc;

/// Of a call's request, unless that is not to be logged, and of its answer.
pub struct Words<Q, A>(fn(&Q) -> Option<String>, fn(&A) -> Done);

type Done = (Ending, String);

type End<A> = Box<dyn FnOnce(&Answer<A>) + Send>;

/// `function`, with a line in the log for each call.
pub fn audited<Q, A, F: Future<Output = Answer<A>>>(
    call: &'static str,
    Words(of_request, of_answer): Words<Q, A>,
    function: impl Fn(Arc<Backend>, Q) -> F,
) -> impl Fn(Arc<Backend>, Q) -> Inspect<F, End<A>>
where
    A: 'static,
{
    move |backend, request| {
        // The box of a closure that holds nothing is not allocated, so an ordinary transaction pays only for the look.
        let end: End<A> = match of_request(&request) {
            None => Box::new(|_| ()),
            Some(words) => {
                let mut entry = backend.audit(call, words);
                Box::new(move |answer| conclude(&mut entry, answer.as_ref().map(of_answer)))
            }
        };
        function(backend, request).inspect(end)
    }
}

pub(super) fn conclude(entry: &mut Entry, answer: Result<Done, &tonic::Status>) {
    match answer {
        Ok((ending, words)) => entry.end(ending, words),
        Err(error) => entry.end(Ending::Failed, brief(format_args!("{:?}", error.message()))),
    }
}

impl Backend {
    pub fn audit(&self, call: &'static str, request: String) -> Box<Entry> {
        let client = &self.caller.client;
        let caller = match &self.caller.credential {
            Credential::Token(token) => match self.caller.tokens.owner_of(token) {
                Some(user) => format!("{client} as {}", brief(format_args!("{user:?}"))),
                None => format!("{client} with token {}", fingerprint(token)),
            },
            _ => client.to_string(),
        };
        Entry::begin(call, self.caller.source, caller, request)
    }
}

pub(super) fn silence<A>(_: &A) -> Done {
    (Ending::Done, String::new())
}

/// For a request that can hold no secret.
pub fn in_full<Q: Debug, A>() -> Words<Q, A> {
    Words(fields, silence)
}

fn fields(request: &impl Debug) -> Option<String> {
    let all = brief(format_args!("{request:?}"));
    Some(all.split_once(" { ").map_or("", |(_, fields)| fields.strip_suffix(" }").unwrap_or(fields)).into())
}

/// Only what passes for a peer's URL is quoted. Anything else may have a password in it.
fn urls(given: &[String]) -> Vec<String> {
    let quoted = |url: &String| if url.parse::<Url>().is_ok() { url.clone() } else { "(invalid)".into() };
    given.iter().map(quoted).collect()
}

/// A keeper may be named by its URL.
fn without_login(name: &str) -> String {
    name.rsplit('@').next().unwrap_or_default().into()
}

pub const OLD_KEEPER: Words<RemoveKeeperRequest, RemoveKeeperResponse> =
    Words(|it| name(&without_login(&it.name)), silence);
pub const NEW_MEMBER: Words<pb::MemberAddRequest, pb::MemberAddResponse> =
    Words(|it| fields(&pb::MemberAddRequest { peer_ur_ls: urls(&it.peer_ur_ls), ..*it }), silence);
pub const NEW_ADDRESS: Words<pb::MemberUpdateRequest, pb::MemberUpdateResponse> =
    Words(|it| fields(&pb::MemberUpdateRequest { peer_ur_ls: urls(&it.peer_ur_ls), ..*it }), silence);
pub const NEW_KEEPER: Words<AddKeeperRequest, AddKeeperResponse> = Words(
    |it| fields(&AddKeeperRequest { name: without_login(&it.name), peer_urls: urls(&it.peer_urls) }),
    silence,
);

fn name(name: &str) -> Option<String> {
    Some(brief(format_args!("name: {name:?}")))
}

pub const NEW_USER: Words<pb::AuthUserAddRequest, pb::AuthUserAddResponse> =
    Words(|it| name(&it.name), silence);
pub const NEW_PASSWORD: Words<pb::AuthUserChangePasswordRequest, pb::AuthUserChangePasswordResponse> =
    Words(|it| name(&it.name), silence);
/// Another member can name this token's user only by that mark.
pub const LOGIN: Words<pb::AuthenticateRequest, pb::AuthenticateResponse> = Words(
    |it| name(&it.name),
    |it| (Ending::Done, format!("token {}", fingerprint(&digest(it.token.as_bytes())))),
);
pub const ALARM: Words<pb::AlarmRequest, pb::AlarmResponse> = Words(
    |it| (it.action() != AlarmAction::Get).then(|| format!("{:?} {:?}", it.action(), it.alarm())),
    silence,
);

pub const DELETION: Words<pb::DeleteRangeRequest, pb::DeleteRangeResponse> = Words(
    |it| (!it.range_end.is_empty()).then(|| brief(format_args!("{:?}", Span(it)))),
    |it| after_deleting(it.deleted, &it.header),
);

pub const TRANSACTION: Words<pb::TxnRequest, pb::TxnResponse> = Words(
    |txn| {
        let mut spans = Vec::new();
        gather(txn, &mut spans);
        match spans.len() {
            0 => None,
            1 => Some(brief(format_args!("may delete {spans:?}"))),
            // The list may be cut short.
            count => Some(brief(format_args!("may delete {count} ranges: {spans:?}"))),
        }
    },
    |it| {
        let (ending, words) = after_deleting(deleted_by(it), &it.header);
        (ending, format!("succeeded: {}, {words}", it.succeeded))
    },
);

fn after_deleting(keys: i64, header: &Option<pb::ResponseHeader>) -> Done {
    let ending = if keys > 0 { Ending::Deleted } else { Ending::Done };
    (ending, format!("{keys} deleted, revision {}", header.as_ref().map_or(0, |it| it.revision)))
}

fn deleted_by(txn: &pb::TxnResponse) -> i64 {
    let each = txn.responses.iter().map(|op| match &op.response {
        Some(Response::ResponseDeleteRange(it)) => it.deleted,
        Some(Response::ResponseTxn(inner)) => deleted_by(inner),
        _ => 0,
    });
    each.sum()
}

/// The decoder has bounded the nesting, and with it this recursion.
fn gather<'a>(txn: &'a pb::TxnRequest, spans: &mut Vec<Span<'a>>) {
    for op in txn.success.iter().chain(&txn.failure) {
        match &op.request {
            Some(Request::RequestDeleteRange(it)) if !it.range_end.is_empty() => spans.push(Span(it)),
            Some(Request::RequestTxn(inner)) => gather(inner, spans),
            _ => {}
        }
    }
}

struct Span<'a>(&'a pb::DeleteRangeRequest);

impl Debug for Span<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "\"{}\" up to \"{}\"", self.0.key.escape_ascii(), self.0.range_end.escape_ascii())
    }
}
