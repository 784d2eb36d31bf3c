//! Keeping a role from holding up its own revocation.
//!
//! Any role may change its own password and settings, and so claims its own definition, or a database's,
//! until its transaction ends. After `BEGIN; ALTER ROLE clerk SET work_mem = '8MB'`, a superuser's
//! `ALTER ROLE clerk NOLOGIN` would wait for as long as the clerk pleased.
//!
//! So a change that takes something from a role ends those sessions of the role, and of its members, that
//! keep it waiting for its claims. It waits for everybody else as any DDL does.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_catalog::{Catalog, Claim, Object, Oid, Role};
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
        let (node, own) = (self.session.node.clone(), self.session.backend.clone());
        let (catalog, revoker) = (self.catalog.clone(), self.path.role);
        tokio::select! {
            biased;
            taken = self.take_claims(claims) => taken,
            never = end_losers(&node, &own, &catalog, revoker, new) => match never {},
        }
    }

    async fn take_claims(&mut self, claims: Vec<Claim>) -> Result<()> {
        for claim in claims {
            self.take_claim(claim).await?;
        }
        Ok(())
    }
}

/// Ends the sessions that `own` waits for, if they lose by `new`. Only a superuser ends a superuser's.
async fn end_losers(
    node: &SharedState,
    own: &Backend,
    catalog: &Arc<Catalog>,
    revoker: Oid,
    new: &Object,
) -> Infallible {
    tokio::time::sleep(GRACE).await;
    loop {
        for blocker in own.client.blocking_clients().into_iter().filter_map(|pid| node.backend(pid))
        {
            let login = blocker.activity.lock().role;
            let outranks = catalog.is_superuser(login) && !catalog.is_superuser(revoker);
            if !outranks && loses(catalog, login, new) {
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
            is_reduced(old, new) && catalog.reaches(login, old.oid, false)
        }
        (Some(Object::Database(old)), Object::Database(new)) => {
            !catalog.privileges(login, &**new).contains(catalog.privileges(login, &**old))
        }
        _ => false,
    }
}

/// Whether a role loses an attribute, a membership, or a way to log in.
fn is_reduced(old: &Role, new: &Role) -> bool {
    let attributes = |role: &Role| {
        let Role { superuser, inherit, create_role, create_db, login, .. } = *role;
        [
            superuser,
            inherit,
            create_role,
            create_db,
            login,
            role.replication,
            role.bypass_row_security,
        ]
    };
    let expiry = |role: &Role| role.valid_until.unwrap_or(i64::MAX);
    let connections = |role: &Role| role.connection_limit.unwrap_or(u32::MAX);
    let keeps_memberships = old.member_of.iter().all(|had| {
        new.member_of.iter().any(|has| has.role == had.role && (has.admin || !had.admin))
    });
    attributes(old).into_iter().zip(attributes(new)).any(|(had, has)| had && !has)
        || !keeps_memberships
        || old.verifier.is_some() && old.verifier != new.verifier
        || expiry(new) < expiry(old)
        || connections(new) < connections(old)
}
