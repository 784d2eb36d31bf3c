//! Applying a table's policies to a statement.
//!
//! Rows that are read pass a filter beneath a [`Logical::Barrier`]. Rows that are written, and those
//! that an upsert or a `MERGE` is about to change, must pass [`PolicyChecks`].

use std::sync::Arc;

use ledgerline_catalog::{Policy, PolicyCommand, Relation};
use ledgerline_value::{Result, Type, bail};

use super::{Binder, Item};
use crate::Command;
use crate::expr::{Expr, Kind};
use crate::logical::{Logical, Table};
use crate::write_rules::{PolicyCheck, PolicyChecks, Target};

/// One of a policy's two conditions.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Clause {
    Using,
    Check,
}

/// How a write comes by its rows.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Origin {
    Statement,
    Merge,
    /// `ON CONFLICT DO UPDATE`, whose row has passed no filter.
    Conflict,
}

fn policy_command(event: Command) -> PolicyCommand {
    match event {
        Command::Insert => PolicyCommand::Insert,
        Command::Update => PolicyCommand::Update,
        Command::Delete => PolicyCommand::Delete,
        _ => PolicyCommand::Select,
    }
}

impl Binder<'_> {
    /// Whether policies limit this mention of a table. Inside a view, those of its owner count.
    pub(super) fn note_row_security(&mut self, table: &Relation) -> Result<bool> {
        let Some(role) = self.reader else { return Ok(false) };
        let applies = self.env.catalog.has_row_security(role, table)?;
        if applies {
            self.found.secured_table.get_or_insert_with(|| table.name.clone());
        }
        Ok(applies)
    }

    /// Returns the rows of a table that the policies of all these commands allow.
    pub(super) fn allowed_rows(
        &mut self,
        table: &Arc<Table>,
        commands: impl IntoIterator<Item = Command>,
    ) -> Result<Logical> {
        let mut terms = Vec::new();
        let mut applied = Vec::new();
        for command in commands.into_iter().filter(|_| table.has_row_security) {
            // Policies that are `FOR ALL` would otherwise be tested twice.
            let policies = self.policies(table, command);
            if !applied.contains(&policies) {
                let checks = self.policy_checks(table, command, Clause::Using)?;
                terms.extend(checks.into_iter().flat_map(|it| it.condition.into_conjuncts()));
                applied.push(policies);
            }
        }
        let scan = Logical::Scan(table.clone());
        if terms.is_empty() {
            return Ok(scan);
        }
        Ok(Logical::Barrier { input: Box::new(scan.filter(terms)) })
    }

    /// Limits the rows that an `UPDATE` or a `DELETE` finds. Its table comes first in `source`.
    pub(super) fn limit_victims(
        &mut self,
        mut source: &mut Logical,
        event: Command,
        reads_rows: bool,
    ) -> Result<()> {
        loop {
            match source {
                Logical::Filter { input, .. }
                | Logical::Join { left: input, .. }
                | Logical::Barrier { input } => source = input,
                Logical::Scan(table) => {
                    let commands = [event].into_iter().chain(reads_rows.then_some(Command::Select));
                    *source = self.as_writer(|binder| binder.allowed_rows(table, commands))?;
                    return Ok(());
                }
                _ => bail!(INTERNAL_ERROR, "a write does not start from its table"),
            }
        }
    }

    /// Gives a write its checks. If the statement `reads_rows`, it may write none that it could not read.
    pub(super) fn add_policy_checks(
        &mut self,
        table: &Arc<Table>,
        target: &mut Target,
        origin: Origin,
        reads_rows: bool,
    ) -> Result<()> {
        let event = target.event;
        if !table.has_row_security || event == Command::Merge {
            return Ok(());
        }
        let checks =
            self.as_writer(|binder| binder.write_checks(table, event, origin, reads_rows))?;
        target.policies = Some(Arc::new(checks));
        Ok(())
    }

    fn write_checks(
        &mut self,
        table: &Arc<Table>,
        event: Command,
        origin: Origin,
        reads_rows: bool,
    ) -> Result<PolicyChecks> {
        let mut checks = PolicyChecks { table: table.relation.name.clone(), ..Default::default() };
        if origin == Origin::Conflict {
            checks.conflicting_row = self.policy_checks(table, Command::Select, Clause::Using)?;
        }
        if origin != Origin::Statement && event != Command::Insert {
            checks.old_row = self.policy_checks(table, event, Clause::Using)?;
        }
        if event != Command::Delete {
            checks.new_row = self.policy_checks(table, event, Clause::Check)?;
            if reads_rows && (origin, event) != (Origin::Merge, Command::Insert) {
                checks.new_row.extend(self.policy_checks(table, Command::Select, Clause::Using)?);
            }
        }
        Ok(checks)
    }

    fn policies<'t>(&self, table: &'t Table, command: Command) -> Vec<&'t Policy> {
        let applies = |it: &&Policy| {
            self.reader
                .is_some_and(|role| it.applies_to(self.env.catalog, role, policy_command(command)))
        };
        table.relation.policies().iter().filter(applies).collect()
    }

    /// Returns one check for all the permissive policies, and then one for each restrictive one.
    fn policy_checks(
        &mut self,
        table: &Arc<Table>,
        command: Command,
        clause: Clause,
    ) -> Result<Vec<PolicyCheck>> {
        let (mut permissive, mut checks) = (Vec::new(), Vec::new());
        for policy in self.policies(table, command) {
            match self.policy_condition(table, policy, clause)? {
                Some(condition) if policy.permissive => permissive.push(condition),
                Some(condition) => {
                    checks.push(PolicyCheck { name: Some(policy.name.clone()), condition })
                }
                None => {}
            }
        }
        let condition = match permissive.len() {
            0 => Expr::constant(false, Type::Bool),
            1 => permissive.remove(0),
            _ => Expr::test(Kind::Or, permissive),
        };
        checks.insert(0, PolicyCheck { name: None, condition });
        Ok(checks)
    }

    fn policy_condition(
        &mut self,
        table: &Arc<Table>,
        policy: &Policy,
        clause: Clause,
    ) -> Result<Option<Expr>> {
        let check = policy.check.as_ref().filter(|_| clause == Clause::Check);
        let Some(stored) = check.or(policy.using.as_ref()) else { return Ok(None) };
        if self.open_policies.contains(&(policy.oid, clause)) {
            bail!(
                INVALID_OBJECT_DEFINITION,
                "infinite recursion detected in policy for relation \"{}\"",
                table.relation.name
            );
        }
        let item = self.relation_item(&table.relation, &table.columns);
        let item = Item { table: Some(table.clone()), ..item };
        self.open_policies.push((policy.oid, clause));
        let condition = self.stored_condition(&stored.text, vec![item]);
        self.open_policies.pop();
        condition.map(Some)
    }
}
