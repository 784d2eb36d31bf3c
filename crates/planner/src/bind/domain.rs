//! Casts to domains, and to the arrays and rows that hold them.
//!
//! A value is tested where it gains the type, and is trusted from then on, as in PostgreSQL.

use std::sync::Arc;

use ledgerline_catalog::{ColumnId, Domain, Relation, StoredSql};
use ledgerline_value::{Coercion, NO_TYPMOD, Result, Type, error};

use super::Binder;
use crate::PlanEnv;
use crate::expr::{ColId, DomainRule, DomainRules, Expr, Kind, lower_over_table};
use crate::write_rules::is_excused;

impl Binder<'_> {
    pub(super) fn try_coerce_to_domain(
        &mut self,
        expr: Expr,
        ty: &Type,
        how: Coercion,
    ) -> Result<Option<Expr>> {
        let (base, typmod) = ty.base_with(NO_TYPMOD);
        let Some(value) = self.try_coerce_to_fit(expr, base, typmod, how)? else { return Ok(None) };
        self.with_domain_tests(value, base, ty).map(Some)
    }

    /// Gives `to` to a value that has its form already, with a test of each domain in `to` that the
    /// value did not have as a `from`.
    pub(super) fn with_domain_tests(
        &mut self,
        value: Expr,
        from: &Type,
        to: &Type,
    ) -> Result<Expr> {
        Ok(under_rules(value, self.domain_rules(from, to, &[])?, to))
    }

    /// Tests every domain in a value that was only read from text, from bytes or from JSON.
    pub(super) fn tested_as_input(&mut self, value: Expr) -> Result<Expr> {
        let ty = value.ty.clone();
        self.with_domain_tests(value, &Type::Unknown, &ty)
    }

    fn domain_rules(
        &mut self,
        from: &Type,
        to: &Type,
        excused: &[String],
    ) -> Result<Option<DomainRules>> {
        if !to.holds_domain() || from == to {
            return Ok(None);
        }
        let mut rules = DomainRules { own: self.own_rules(to, excused)?, ..DomainRules::default() };
        match to.base() {
            Type::Array(element) => {
                let from = from.base().element().unwrap_or(&Type::Unknown);
                rules.items = self.domain_rules(from, element, excused)?.map(Box::new);
            }
            Type::Composite(row) => {
                let given = if let Type::Composite(from) = from { &from.fields[..] } else { &[] };
                for (at, field) in row.fields.iter().enumerate() {
                    let from = given.get(at).map_or(&Type::Unknown, |it| &it.ty);
                    rules
                        .fields
                        .extend(self.domain_rules(from, &field.ty, excused)?.map(|it| (at, it)));
                }
            }
            _ => {}
        }
        Ok(Some(rules))
    }

    /// `NOT NULL` comes first, and then the checks, from those of the innermost domain outwards.
    fn own_rules(&mut self, ty: &Type, excused: &[String]) -> Result<Vec<DomainRule>> {
        let catalog = self.env.catalog;
        let domains: Vec<_> = catalog.domains_of(ty).collect();
        let Some(outermost) = domains.first() else { return Ok(Vec::new()) };
        let shown = self.env.namer().ty(ty, NO_TYPMOD);
        let mut rules = Vec::new();
        if domains.iter().any(|domain| domain.not_null) {
            let value = Expr::new(Kind::Slot(0), Vec::new(), ty.base().clone());
            rules.push(DomainRule {
                condition: Expr::test(Kind::Is(None), vec![value]).negated(),
                violation: error!(NOT_NULL_VIOLATION, "domain {shown} does not allow null values"),
            });
        }
        for domain in domains.iter().rev() {
            for check in domain.checks.iter().filter(|it| !is_excused(it, excused)) {
                let name = &check.name;
                let violation = error!(
                    CHECK_VIOLATION,
                    "value for domain {shown} violates check constraint \"{name}\""
                );
                let condition = self.domain_condition(domain, &check.expression)?;
                rules.push(DomainRule { condition, violation: violation.with_constraint(name) });
            }
        }
        for DomainRule { violation, .. } in &mut rules {
            violation.schema = Some(catalog.schema_name(outermost.schema).to_owned());
            violation.data_type = Some(outermost.name.clone());
        }
        Ok(rules)
    }

    /// A check has a row of its own, and so a binder of its own. It may cast to domains in turn, even
    /// to this one, so it counts against the statement's bounds.
    fn domain_condition(&mut self, domain: &Domain, check: &StoredSql) -> Result<Expr> {
        let mut binder = Binder::new(self.env, &[], None);
        binder.checks_execute = self.checks_execute;
        binder.stored_depth = self.deeper_in_stored_sql()?;
        binder.usage = std::mem::take(&mut self.usage);
        let condition = binder.condition_over_row(&domain.value_row(), check);
        self.usage = binder.usage;
        self.found.calls_routines |= binder.found.calls_routines;
        self.found.calls_stable_routines |= binder.found.calls_stable_routines;
        Ok(lower_over_table(self.env, &condition?))
    }
}

fn under_rules(value: Expr, rules: Option<DomainRules>, ty: &Type) -> Expr {
    let Some(rules) = rules else { return value };
    let location = value.location;
    Expr::new(Kind::Domain(Arc::new(rules)), vec![value], ty.clone()).at(location)
}

/// Binds the tests that a value needs once it has been converted between these types, over a row
/// that has only that value. `None` if it needs none.
pub fn bind_domain_tests(env: PlanEnv<'_>, from: &Type, to: &Type) -> Result<Option<Expr>> {
    let value = Expr::column(ColId(0), to.clone());
    let tested = Binder::new(env, &[], None).with_domain_tests(value, from, to)?;
    Ok(matches!(tested.kind, Kind::Domain(_)).then_some(tested))
}

/// Returns what to evaluate over a table's row, whose `columns` came from outside the database.
pub fn input_domain_tests(
    env: PlanEnv<'_>,
    table: &Relation,
    columns: &[ColumnId],
    excused: &[String],
) -> Result<Vec<Expr>> {
    let test = |&id: &ColumnId| {
        let ty = &table.columns[id].ty;
        let rules = Binder::new(env, &[], None).domain_rules(&Type::Unknown, ty, excused)?;
        Ok(lower_over_table(env, &under_rules(Expr::column(ColId(id), ty.clone()), rules, ty)))
    };
    columns.iter().filter(|&&id| table.columns[id].ty.holds_domain()).map(test).collect()
}
