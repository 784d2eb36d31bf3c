//! Running code as another role than the one that sent the statement.
//!
//! A table's indexes, checks, triggers and query may call its owner's functions. If they ran with
//! the rights of a superuser who only came to maintain the table, the owner would have those rights.
//! `docs/reference/privileges.md` lists each place that switches, and the attacks that this prevents.

use ledgerline_catalog::{Oid, PUBLIC, Relation};
use ledgerline_planner::write_rules::Target;
use ledgerline_planner::{RuleUse, has_rights_of, role_for_rules};
use ledgerline_value::{Result, bail};

use super::Interrupt;
use super::login::stored_settings;
use crate::Context;
use crate::settings::table;

/// Whose stored settings a session takes. An owner's include the database's.
#[derive(Clone, Copy)]
pub(crate) enum StoredFor {
    Nobody,
    Database,
    Owner,
}

impl Context {
    /// [`Context::as_owner`] for work that follows a table's rules, which in a partition may be others' too.
    pub(crate) async fn as_owner_of_rules<T>(
        &mut self,
        table: &Relation,
        work: impl AsyncFnOnce(&mut Context) -> Result<T>,
    ) -> Result<T> {
        self.as_owner(role_for_rules(self.plan_env(), table, RuleUse::Maintenance), work).await
    }

    /// Gives a session of the node's own the stored settings that shape the values of `table`'s rules.
    /// The search path is taken only as a subscription takes it.
    pub(crate) fn take_settings_for_rules(&mut self, table: &Relation, whose: StoredFor) {
        let catalog = self.catalog.clone();
        let Some(owner) = catalog.role(table.owner) else { return };
        let role = role_for_rules(self.plan_env(), table, RuleUse::Maintenance);
        let takes_path = has_rights_of(&catalog, catalog.database().owner, role);
        let stored: Vec<_> = match whose {
            StoredFor::Nobody => Vec::new(),
            StoredFor::Database => catalog.database().settings.iter().collect(),
            StoredFor::Owner => stored_settings(catalog.database(), owner).collect(),
        };
        for (name, value) in stored {
            if table::shapes_values(name)
                && (takes_path || !name.eq_ignore_ascii_case("search_path"))
            {
                // A login goes on too if a stored value is no longer accepted.
                self.session.settings.set(name, Some(value), false).ok();
            }
        }
        self.session.settings.finish_login();
        self.apply_settings();
        self.resolve_path();
    }

    /// Call before following any of `target`'s rules. A client's session keeps its own role, but a
    /// subscription's worker has none that a table's owner could be trusted with.
    #[inline]
    pub(crate) fn take_role_for(&mut self, target: &Target) -> Result<()> {
        if self.session.is_subscriber { self.act_as(target.runs_as) } else { Ok(()) }
    }

    /// Gives a subscription's worker another role, which the code that it runs cannot leave. No setting of
    /// the last role's stays behind.
    pub(crate) fn act_as(&mut self, role: Oid) -> Result<()> {
        if self.session.request.definer != Some(role) {
            self.session.settings.reset_all()?;
            // The database's owner chooses its path, and with that the functions that a name means.
            if !has_rights_of(&self.catalog, self.catalog.database().owner, role) {
                let default = table::find("search_path").map(|it| it.default);
                self.session.settings.set("search_path", default, false)?;
            }
            self.session.settings.set_roles(role, None, false)?;
            self.session.login_role = role;
            self.session.request.definer = Some(role);
            self.apply_settings();
            self.resolve_path();
        }
        Ok(())
    }

    /// Runs `work` as an object's owner, in what PostgreSQL calls a security-restricted operation.
    ///
    /// Switching the role is not enough, because the owner's code could leave something in the
    /// session for the caller to run later. So it may not defer a trigger or create a temporary
    /// object, and the settings that it changes are put back.
    pub(crate) async fn as_owner<T>(
        &mut self,
        owner: Oid,
        work: impl AsyncFnOnce(&mut Context) -> Result<T>,
    ) -> Result<T> {
        let settings = self.session.settings.mark();
        let modes = self.transaction.modes;
        let was_restricted = std::mem::replace(&mut self.session.request.restricted, true);
        let outer = self.set_definer(Some(owner));

        let result = work(self).await;

        self.set_definer(outer);
        self.session.request.restricted = was_restricted;
        self.transaction.modes = modes;
        self.session.settings.return_to(settings);
        self.apply_settings();
        result
    }

    /// Takes a child's `owner` as the role. The caller must give the result to [`Context::end_key_action`].
    pub(crate) fn begin_key_action(&mut self, owner: Oid) -> [Option<Oid>; 2] {
        let outer = self.session.request.behind_key_action;
        self.session.request.behind_key_action = outer.or(Some(self.path.role));
        [outer, self.set_definer(Some(owner))]
    }

    pub(crate) fn end_key_action(&mut self, [outer, definer]: [Option<Oid>; 2]) {
        self.session.request.behind_key_action = outer;
        self.set_definer(definer);
    }

    /// In a foreign key's action, the role that changed the first parent, and that will get any error.
    pub(crate) fn role_behind_key_action(&self) -> Option<Oid> {
        self.session.request.behind_key_action
    }

    /// Makes `definer` the current role, or with `None` the session's own role again. Returns the
    /// previous definer, which the caller must put back whether or not its work succeeds.
    pub(crate) fn set_definer(&mut self, definer: Option<Oid>) -> Option<Oid> {
        let outer = std::mem::replace(&mut self.session.request.definer, definer);
        if let Some(definer) = definer {
            self.note_role_taken(definer);
        }
        // Privileges are checked against the path's role, so it must never lag behind.
        if self.path.role != self.session.role() {
            self.resolve_path();
        }
        outer
    }

    /// Call as the session begins to act as a role of its present catalog.
    pub(crate) fn note_role_taken(&mut self, oid: Oid) {
        if let Some(role) = self.catalog.role(oid) {
            self.session.roles_taken.entry(oid).or_insert(role.lap);
        }
    }

    /// Call when the catalog has changed. A session outlives a dropped role, and must end before it
    /// would get the rights of a new role with the same oid.
    pub(crate) fn confirm_same_roles(&self) -> Result<()> {
        let is_another = |(&oid, &lap)| self.catalog.role(oid).is_some_and(|it| it.lap != lap);
        if self.session.roles_taken.iter().any(is_another) {
            self.session.backend.interrupt(Interrupt::Terminate);
            bail!(ADMIN_SHUTDOWN, "terminating connection because a role that it used was dropped");
        }
        Ok(())
    }

    /// Drops all that a failed request's calls had set, such as another role, in case the failure
    /// skipped the code that restores it.
    pub(super) fn abandon_request(&mut self) {
        self.set_definer(None);
        self.session.request = Default::default();
        self.calls = Default::default();
    }

    /// Whether this is inside [`Context::as_owner`].
    pub(crate) fn is_restricted(&self) -> bool {
        self.session.request.restricted
    }

    /// Whether this is in rules whose authors have no role in common.
    pub(crate) fn runs_as_public(&self) -> bool {
        self.session.request.definer == Some(PUBLIC)
    }

    /// Fails inside [`Context::as_owner`]. `action` completes "cannot …".
    pub(crate) fn require_unrestricted(&self, action: &str) -> Result<()> {
        if self.session.request.restricted {
            bail!(INSUFFICIENT_PRIVILEGE, "cannot {action} within security-restricted operation");
        }
        Ok(())
    }
}
