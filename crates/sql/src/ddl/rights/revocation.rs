//! Keeping a role from holding up its own revocation.
//!
//! Any role may change its own password and settings, and so claims its own definition, or a database's,
//! until its transaction ends. After `BEGIN; ALTER ROLE clerk SET work_mem = '8MB'`, a superuser's
//! `ALTER ROLE clerk NOLOGIN` would wait for as long as the clerk pleased.
//!
//! So a change that takes something from a role ends those sessions of the role, and of its members, that
//! keep it waiting for its claims. So it does with any session that cannot manage roles, since whoever may grant
//! some group can claim any role by granting it. It waits for everybody else as any DDL does. Any role can take
//! something from itself or its members, so only one that could end or manage those sessions' role does this.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_catalog::{Catalog, Claim, Object, Oid, RESHAPE, Role};
use ledgerline_value::Result;

use crate::Context;
use crate::session::{Backend, Interrupt, SharedState};

/// A role's change that is about to commit gets this long, so that its session is not ended needlessly.
const GRACE: Duration = Duration::from_millis(500);
/// After the grace, the sessions in the way are listed this often.
const POLL: Duration = Duration::from_millis(50);

impl Context {
    /// Takes the claims that are needed to save `new`.
    pub(in crate::ddl) async fn claim_change(&mut self, new: &Object) -> Result<()> {
        let claims = self.catalog.claims_for(self.catalog.object(new.oid()), Some(new));
        if !new.is_shared() {
            return self.take_claims(claims).await;
        }
        if matches!(new, Object::Role(role) if role.oid != self.path.role)
            && !self.catalog.manages_roles(self.session.settings.session_role)
        {
            self.session.backend.changes_roles_unprivileged.store(true, Relaxed);
        }
        let revokes = matches!(new, Object::Role(_)) && loses(&self.catalog, new.oid(), new);
        self.claim_past_losers(claims, revokes, |catalog, login| loses(catalog, login, new)).await
    }

    /// Takes the claim that is needed to drop a role.
    pub(super) async fn claim_dropped_role(
        &mut self,
        role: Oid,
        ends_sessions: bool,
    ) -> Result<()> {
        let claims = vec![Claim::on_shared(role, RESHAPE)];
        self.claim_past_losers(claims, ends_sessions, |_, login| ends_sessions && login == role)
            .await
    }

    /// Takes claims, and ends the sessions in the way whose login role `is_loser`. If the change `revokes`
    /// something from a role, it also ends those that cannot manage roles.
    async fn claim_past_losers(
        &mut self,
        claims: Vec<Claim>,
        revokes: bool,
        is_loser: impl Fn(&Catalog, Oid) -> bool,
    ) -> Result<()> {
        let (node, own) = (self.session.node.clone(), self.session.backend.clone());
        let (catalog, revoker) = (self.catalog.clone(), self.path.role);
        let is_ended = |login, is_unprivileged| {
            may_end(&catalog, revoker, login)
                && (revokes && is_unprivileged || is_loser(&catalog, login))
        };
        tokio::select! {
            biased;
            taken = self.take_claims(claims) => taken,
            never = end_blockers(&node, &own, is_ended) => match never {},
        }
    }

    async fn take_claims(&mut self, claims: Vec<Claim>) -> Result<()> {
        for claim in claims {
            self.take_claim(claim).await?;
        }
        Ok(())
    }
}

/// `CREATEROLE` suffices, since such a role can grant itself `pg_signal_backend`.
fn may_end(catalog: &Catalog, revoker: Oid, login: Oid) -> bool {
    let manages_roles = catalog.role(revoker).is_some_and(|role| role.create_role);
    catalog.may_signal(revoker, login) || manages_roles && !catalog.is_superuser(login)
}

/// Ends the sessions that `own` waits for, if `is_ended` says so of their login role, and of whether they
/// changed another role without the right to manage roles.
async fn end_blockers(
    node: &SharedState,
    own: &Backend,
    is_ended: impl Fn(Oid, bool) -> bool,
) -> Infallible {
    tokio::time::sleep(GRACE).await;
    loop {
        for blocker in own.client.blocking_clients().into_iter().filter_map(|pid| node.backend(pid))
        {
            let login = blocker.activity.lock().role;
            if is_ended(login, blocker.changes_roles_unprivileged.load(Relaxed)) {
                blocker.interrupt(Interrupt::Terminate);
            }
        }
        tokio::time::sleep(POLL).await;
    }
}

/// Whether the sessions of the role `login` lose something if `new` is saved.
fn loses(catalog: &Catalog, login: Oid, new: &Object) -> bool {
    match (catalog.object(new.oid()), new) {
        (Some(Object::Role(old)), Object::Role(new)) => {
            login == old.oid && loses_login(old, new)
                || loses_rights(old, new) && catalog.reaches(login, old.oid, false)
        }
        (Some(Object::Database(old)), Object::Database(new)) => {
            !catalog.privileges(login, &**new).contains(catalog.privileges(login, &**old))
        }
        _ => false,
    }
}

/// Whether a role loses a way to log in, which is nothing to its members.
fn loses_login(old: &Role, new: &Role) -> bool {
    let expiry = |role: &Role| role.valid_until.unwrap_or(i64::MAX);
    let connections = |role: &Role| role.connection_limit.unwrap_or(u32::MAX);
    old.login && !new.login
        || old.verifier.is_some() && old.verifier != new.verifier
        || expiry(new) < expiry(old)
        || connections(new) < connections(old)
}

/// Whether a role loses an attribute or a membership.
fn loses_rights(old: &Role, new: &Role) -> bool {
    let attributes = |role: &Role| {
        let Role { superuser, inherit, create_role, create_db, replication, .. } = *role;
        [superuser, inherit, create_role, create_db, replication, role.bypass_row_security]
    };
    let keeps_memberships = old.member_of.iter().all(|had| {
        new.member_of.iter().any(|has| has.role == had.role && (has.admin || !had.admin))
    });
    attributes(old).into_iter().zip(attributes(new)).any(|(had, has)| had && !has)
        || !keeps_memberships
}
