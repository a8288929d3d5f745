//! Copies etcd's users and roles. Its API gives no passwords, nor their hashes.
//!
//! Authentication stays on if it was on, so that a move never opens the keys to everyone. The one password that is
//! known, that of `--user`, is kept, so that there is someone who can set the others.

use super::remote::{Remote, explain};
use anyhow::{Context, Result};
use caulk_node::kv::{AuthUpdate, Name, PasswordHash, Permission, Store};
use caulk_server::dial::Login;
use caulk_server::proto::etcdserverpb as pb;
use tonic::Code;

#[derive(Default, PartialEq)]
pub struct Users {
    /// What makes the same users and roles in an empty store, none with a password.
    updates: Vec<AuthUpdate>,
    names: Vec<String>,
    warnings: Vec<String>,
}

impl Users {
    pub async fn read(etcd: &Remote) -> Result<Users> {
        let mut users = Users::default();
        let read = async {
            users.read_roles(etcd).await?;
            users.read_users(etcd).await?;
            users.read_status(etcd).await
        };
        read.await.context("cannot read etcd's users and roles, which takes a --user with the root role")?;
        Ok(users)
    }

    async fn read_roles(&mut self, etcd: &Remote) -> Result<()> {
        let listed = etcd.retry(async || etcd.auth().role_list(pb::AuthRoleListRequest {}).await).await;
        for role in listed.map_err(explain)?.roles {
            let get = async || etcd.auth().role_get(pb::AuthRoleGetRequest { role: role.clone() }).await;
            let listed = etcd.retry(get).await.map_err(explain)?.perm.into_iter();
            let listed = listed.map(Permission::try_from).collect::<Result<Vec<_>, _>>().map_err(explain)?;
            let (updates, warning) = AuthUpdate::for_role_of_etcd(role.into(), listed);
            self.updates.extend(updates);
            self.warnings.extend(warning);
        }
        Ok(())
    }

    async fn read_users(&mut self, etcd: &Remote) -> Result<()> {
        let listed = etcd.retry(async || etcd.auth().user_list(pb::AuthUserListRequest {}).await).await;
        self.names = listed.map_err(explain)?.users;
        for name in &self.names {
            let user = Name::from(name.as_str());
            self.updates
                .push(AuthUpdate::AddUser { user: user.clone(), password: Some(PasswordHash::default()) });
            let get = async || etcd.auth().user_get(pb::AuthUserGetRequest { name: name.clone() }).await;
            for role in etcd.retry(get).await.map_err(explain)?.roles {
                self.updates.push(AuthUpdate::GrantRole { user: user.clone(), role: role.into() });
            }
        }
        Ok(())
    }

    async fn read_status(&mut self, etcd: &Remote) -> Result<()> {
        let enabled = match etcd.retry(async || etcd.auth().auth_status(pb::AuthStatusRequest {}).await).await
        {
            Ok(status) => status.enabled,
            // Before 3.5, etcd tells only by how it refuses a user who cannot exist.
            Err(error) if error.code() == Code::Unimplemented => {
                let nobody = async || etcd.auth().authenticate(pb::AuthenticateRequest::default()).await;
                !etcd.retry(nobody).await.is_err_and(|error| error.message().ends_with("is not enabled"))
            }
            Err(error) => return Err(explain(error)),
        };
        self.updates.extend(enabled.then_some(AuthUpdate::Enable));
        Ok(())
    }

    pub fn add_to(&self, store: &mut Store, login: Option<&Login>) -> Result<()> {
        let password = self.proven(login).map(|login| AuthUpdate::ChangePassword {
            user: login.name.as_str().into(),
            password: login.password_hash(),
        });
        for update in self.updates.iter().chain(&password) {
            store.import_auth(update).with_context(|| format!("cannot copy {update:?}"))?;
        }
        Ok(())
    }

    /// What the operator must be told, if there are any users.
    pub fn notice(&self, login: Option<&Login>) -> Option<String> {
        let kept = self.proven(login).map(|login| login.name.as_str());
        let others: Vec<&str> =
            self.names.iter().map(String::as_str).filter(|&name| Some(name) != kept).collect();
        let state = if self.is_enabled() { "on" } else { "off" };
        let mut notice = format!(
            "Users and roles are copied too, with authentication {state}. etcd does not give out passwords."
        );
        notice.extend(kept.map(|name| format!(" {name} keeps the one in --user.")));
        if !others.is_empty() {
            notice += &format!(
                " These have none until `etcdctl user passwd` sets one, though their certificates work: {}.",
                others.join(", ")
            );
        }
        notice.extend(self.warnings.iter().map(|warning| format!("\n{warning}")));
        (!self.is_empty() || !self.warnings.is_empty()).then_some(notice)
    }

    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    /// With authentication off, etcd has not checked the password.
    fn proven<'a>(&self, login: Option<&'a Login>) -> Option<&'a Login> {
        login.filter(|login| self.is_enabled() && self.names.contains(&login.name))
    }

    fn is_enabled(&self) -> bool {
        self.updates.last() == Some(&AuthUpdate::Enable)
    }
}
