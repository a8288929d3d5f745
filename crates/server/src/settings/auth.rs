//! etcd's flags for passwords and tokens.

use super::units::parse_duration;
use std::time::Duration;

const DEFAULT_TTL_SECONDS: u64 = 300;
const DEFAULT_BCRYPT_COST: u32 = 10;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Users")]
pub struct AuthArgs {
    /// `simple` or `jwt,OPTION=...`. Both give caulk's own tokens, and of the options only `ttl` has an effect
    #[arg(long, value_name = "TYPE", default_value = "simple", value_parser = parse_token_type)]
    auth_token: TokenType,
    /// An unused token lasts at least this long
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_TTL_SECONDS)]
    auth_token_ttl: u64,
    /// How slow a password is to verify: each step doubles the time
    #[arg(long, value_name = "N", default_value_t = DEFAULT_BCRYPT_COST)]
    #[arg(value_parser = clap::value_parser!(u32).range(4..=31))]
    pub bcrypt_cost: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum TokenType {
    Simple,
    Jwt { ttl: Option<Duration> },
}

impl Default for AuthArgs {
    fn default() -> AuthArgs {
        AuthArgs {
            auth_token: TokenType::Simple,
            auth_token_ttl: DEFAULT_TTL_SECONDS,
            bcrypt_cost: DEFAULT_BCRYPT_COST,
        }
    }
}

impl AuthArgs {
    /// As in etcd, zero stands for the default.
    pub fn token_ttl(&self) -> Duration {
        let ttl = match self.auth_token {
            TokenType::Simple => Some(Duration::from_secs(self.auth_token_ttl)),
            TokenType::Jwt { ttl } => ttl,
        };
        ttl.filter(|ttl| !ttl.is_zero()).unwrap_or(Duration::from_secs(DEFAULT_TTL_SECONDS))
    }

    pub fn warning(&self) -> Option<&'static str> {
        (self.auth_token != TokenType::Simple).then_some(
            "--auth-token: tokens are not JWTs, and its keys are not used. They work on every member, and `ttl` \
             counts from a token's last use",
        )
    }
}

fn parse_token_type(text: &str) -> Result<TokenType, String> {
    let mut parts = text.split(',');
    let kind = parts.next();
    let options: Vec<_> = parts.map(|part| part.split_once('=').unwrap_or((part, ""))).collect();
    let option = |name| options.iter().find(|(key, _)| *key == name).map(|(_, value)| *value);
    match kind {
        Some("simple") => Ok(TokenType::Simple),
        Some("jwt") if option("priv-key").is_some() => {
            Ok(TokenType::Jwt { ttl: option("ttl").map(parse_duration).transpose()? })
        }
        Some("jwt") => {
            Err("without priv-key, the tokens are signed elsewhere, and caulk accepts only its own; \
                            give those clients passwords or certificates"
                .into())
        }
        _ => Err("expected `simple`, or `jwt` with its options".into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jwt_setting_keeps_its_ttl_unless_the_tokens_come_from_elsewhere() {
        let auth_token = parse_token_type("jwt,pub-key=a,priv-key=b,sign-method=RS256,ttl=10m").unwrap();
        let args = AuthArgs { auth_token, ..AuthArgs::default() };
        assert_eq!(args.token_ttl(), Duration::from_secs(600));
        assert!(args.warning().is_some() && AuthArgs::default().warning().is_none());
        assert!(parse_token_type("jwt,pub-key=a,sign-method=RS256").is_err());
    }
}
