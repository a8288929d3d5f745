//! The commands for users and tokens. A story has one token at a time, and the store knows of no use of it.

use super::args::{Args, Result};
use super::calls::refusal;
use super::story::Story;
use crate::nodes::NodeSet;
use caulk_node::Request;
use caulk_node::kv::{AuthUpdate, Command, PasswordHash, ROOT, TokenDigest};
use std::time::Duration;

const TOKEN: TokenDigest = TokenDigest([1; 16]);

impl Story {
    pub fn enable_authentication(&mut self) -> Result {
        self.update(AuthUpdate::AddUser { user: ROOT.into(), password: Some(PasswordHash::default()) })?;
        self.update(AuthUpdate::GrantRole { user: ROOT.into(), role: ROOT.into() })?;
        let (began, answer) = (self.world.now, self.update(AuthUpdate::Enable)?);
        let is_early = self.world.now < began + self.world.setup.config.fsync_window;
        Ok(if is_early { format!("{answer}, in less than W") } else { answer })
    }

    pub fn change_user(&mut self, args: &Args) -> Result {
        let name = args.get("user").ok_or("which user?")?;
        self.values.insert(name.into(), name.to_owned().into());
        let (user, role) = (name.into(), ROOT.into());
        self.update(match args.0.name.as_str() {
            "add-user" => AuthUpdate::AddUser { user, password: None },
            "grant-root" => AuthUpdate::GrantRole { user, role },
            _ => AuthUpdate::RevokeRole { user, role },
        })
    }

    /// Lengthens the log, which a story's anonymous clients cannot do while authentication is on.
    pub fn add_roles(&mut self, args: &Args) -> Result<()> {
        for _ in 0..args.number("count")?.ok_or("how many?")? {
            let name = format!("role {:?}", self.world.clients.next_id());
            self.update(AuthUpdate::AddRole(name.into()))?;
        }
        Ok(())
    }

    pub fn issue_token(&mut self, args: &Args) -> Result {
        let (verified, ttl) = (PasswordHash::default(), args.time("ttl")?.ok_or("with what ttl?")?);
        self.update(AuthUpdate::IssueToken { token: TOKEN, user: ROOT.into(), verified, ttl })
    }

    /// Says whether the token is valid. To ask costs it its reprieve.
    pub fn token(&mut self) -> Result {
        self.update(AuthUpdate::RenewToken { token: TOKEN, ttl: Duration::ZERO })
    }

    fn update(&mut self, update: AuthUpdate) -> Result {
        let request = Request::Kv { command: Command::AuthUpdate(update), serializable: false };
        let id = self.call(self.server(NodeSet::default())?, request)?;
        let answer = self.world.clients.answer(id).ok_or("no answer")?;
        Ok(answer.as_ref().map_or_else(refusal, |_| "ok".into()))
    }
}
