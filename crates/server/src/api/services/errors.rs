//! The node's errors, as etcd words them. Clients match on the text, so nothing may be added to it.

use caulk_node::kv::AuthError;
use caulk_node::{ChangeError, Error, kv};
use tonic::{Code, Status};

pub fn status(error: Error) -> Status {
    use kv::Error::{LeaseFull, TooCostly, TooManyLeases, TooManyRevisions, TooMuchChanged};
    let code = match error {
        // The one error of authentication that etcd has no code or prefix for.
        Error::Kv(kv::Error::Auth(AuthError::NoPasswordUser)) => {
            return Status::unknown(format!("auth: {error}"));
        }
        // etcd has no such limits. Unlike "too many requests", they do not pass with time.
        Error::Kv(TooCostly(_) | LeaseFull | TooManyLeases | TooManyRevisions | TooMuchChanged) => {
            return Status::resource_exhausted(format!("caulk: {error}"));
        }
        Error::Members(error) => return members(error),
        Error::Kv(error) => kv_code(error),
        Error::NoLeader | Error::LeaderChanged | Error::TimedOut | Error::OutcomeUnknown => Code::Unavailable,
        Error::Stopped => return stopped(),
        Error::NotLeader => Code::FailedPrecondition,
        Error::Overloaded | Error::NoSpace => Code::ResourceExhausted,
        Error::Lost => Code::DataLoss,
        // etcd has no such limit. It passes, and another node may not have it, so clients must try again.
        Error::TooLargeToForward => return Status::unavailable(format!("caulk: {error}")),
        Error::Unguarded(_) => return Status::failed_precondition(format!("caulk: {error}")),
        // Only the log service gives these.
        Error::Trimmed { .. } => return Status::out_of_range(format!("caulk: {error}")),
        Error::Contradicted | Error::IndexAlone | Error::MayBeGivenUp => {
            return Status::failed_precondition(format!("caulk: {error}"));
        }
    };
    etcd(code, error)
}

pub fn stopped() -> Status {
    etcd(Code::Unavailable, "server stopped")
}

/// A keeper's answer to any call. The code sends a client on to its next endpoint.
pub fn keeper() -> Status {
    Status::unavailable("caulk: this node is a keeper, and serves no keys; call a voter")
}

/// For a program that changes members: whether a node's answer is this refusal.
pub fn is_change_error(answer: &Status, error: ChangeError) -> bool {
    answer.message() == members(error).message()
}

pub fn members(error: ChangeError) -> Status {
    let refused = |text| etcd(Code::FailedPrecondition, text);
    match error {
        ChangeError::Exists => refused("Peer URLs already exists"),
        ChangeError::NotFound => etcd(Code::NotFound, "member not found"),
        ChangeError::NotLearner => refused("can only promote a learner member"),
        ChangeError::LearnerBehind => {
            refused("can only promote a learner member which is in sync with leader")
        }
        ChangeError::TooManyMembers => refused("too many learner members in cluster"),
        ChangeError::BadAddress => etcd(Code::InvalidArgument, "given member URLs are invalid"),
        // Here a person needs the reason more than a program needs the exact text.
        ChangeError::NoQuorum { .. } | ChangeError::LastVoter => etcd(
            Code::FailedPrecondition,
            format_args!("re-configuration failed due to not enough started members: {error}"),
        ),
        ChangeError::TooManyVoters
        | ChangeError::LoneVoter
        | ChangeError::HeldUp(_)
        | ChangeError::TooManyKeepers
        | ChangeError::TooFewVoters
        | ChangeError::Unlabelled(_)
        | ChangeError::NotFinalized
        | ChangeError::NameTaken
        | ChangeError::VotersAway(_) => Status::failed_precondition(format!("caulk: {error}")),
        ChangeError::NotLeader | ChangeError::Busy | ChangeError::Outdated => {
            Status::unavailable(format!("caulk: {error}"))
        }
    }
}

/// For a call of several steps, one of which has already written. If a later step finds no leader, the call must not
/// say so: that tells its client that nothing happened.
pub fn after_a_write(failure: Status) -> Status {
    let denials = [Error::NoLeader, Error::LeaderChanged, Error::Overloaded].map(status);
    let denies_effect = denials.iter().any(|denial| denial.message() == failure.message());
    if denies_effect { status(Error::TimedOut) } else { failure }
}

/// etcd's Go client resumes a watch after "request timed out", but gives up all those of its stream for good after "no leader"
/// or "too many requests". The first is only for a stream that has asked to require a leader.
pub fn ending_a_watch(error: Error) -> Status {
    status(if matches!(error, Error::NoLeader | Error::Overloaded) { Error::TimedOut } else { error })
}

/// Ends a stream on which a watch was taken away. If it `has_other_watches`, they may still be allowed, or be so with a new token.
/// Clients resume them only after `UNAVAILABLE`.
pub fn after_a_denial(why: AuthError, has_other_watches: bool) -> Status {
    let denial = auth(why);
    if !has_other_watches {
        return denial;
    }
    Status::unavailable(format!(
        "caulk: a watch of this stream has ended ({}). Resume the others",
        denial.message()
    ))
}

fn kv_code(error: kv::Error) -> Code {
    use kv::Error::*;
    match error {
        Compacted | FutureRevision | LeaseTtlTooLarge => Code::OutOfRange,
        Auth(error) => auth_code(error),
        NoSpace | TooCostly(_) | LeaseFull | TooManyLeases | TooManyRevisions | TooMuchChanged => {
            Code::ResourceExhausted
        }
        LeaseNotFound => Code::NotFound,
        LeaseExists => Code::FailedPrecondition,
        EmptyKey | KeyNotFound | ValueProvided | LeaseProvided | TooManyOps | DuplicateKey => {
            Code::InvalidArgument
        }
    }
}

fn auth_code(error: AuthError) -> Code {
    use AuthError::*;
    match error {
        PermissionDenied => Code::PermissionDenied,
        InvalidToken => Code::Unauthenticated,
        TooManyTokens => Code::ResourceExhausted,
        UserEmpty | RoleEmpty | AuthenticationFailed | NoPasswordUser | InvalidManagement | TooLarge => {
            Code::InvalidArgument
        }
        NotEnabled | NoRootUser | NoRootRole | UserExists | UserNotFound | RoleExists | RoleNotFound
        | RoleNotGranted | PermissionNotGranted => Code::FailedPrecondition,
    }
}

pub fn auth(error: AuthError) -> Status {
    status(Error::Kv(error.into()))
}

pub fn etcd(code: Code, text: impl std::fmt::Display) -> Status {
    Status::new(code, format!("etcdserver: {text}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From etcd's `rpctypes/error.go`. Its Go client finds an error by its text, and by nothing else.
    #[test]
    fn an_unknown_outcome_is_one_of_etcds_timeouts() {
        let told = |status: Status| (status.code(), status.message().to_owned());
        let unavailable = |text: &str| (Code::Unavailable, format!("etcdserver: {text}"));
        assert_eq!(told(status(Error::TimedOut)), unavailable("request timed out"));
        assert_eq!(
            told(status(Error::OutcomeUnknown)),
            unavailable("request timed out, possibly due to previous leader failure")
        );
        assert_eq!(told(after_a_write(status(Error::NoLeader))), unavailable("request timed out"));
        assert_eq!(after_a_write(status(Error::Lost)).code(), Code::DataLoss);
    }
}
