//! Testing a value against the constraints of the domains in its type.

use ledgerline_value::{Context, Result, SqlError, Value, Volatility};

use super::{Expr, Scope};
use crate::WriteEffects;

/// What a value, and each value inside it, must satisfy.
#[derive(Default, PartialEq)]
pub struct DomainRules {
    /// For each item of an array.
    pub(crate) items: Option<Box<DomainRules>>,
    /// For the fields of a row, by position.
    pub(crate) fields: Vec<(usize, DomainRules)>,
    pub(crate) own: Vec<DomainRule>,
}

#[derive(PartialEq)]
pub struct DomainRule {
    /// It is over a row that has only the value, and must not be false.
    pub condition: Expr,
    pub violation: SqlError,
}

impl DomainRules {
    /// Visits each rule with the value that it applies to, in the order of testing.
    pub fn for_each<'a>(
        &'a self,
        value: &'a Value,
        visit: &mut impl FnMut(&'a DomainRule, &'a Value) -> Result<()>,
    ) -> Result<()> {
        if let (Some(rules), Some(array)) = (&self.items, value.as_array()) {
            array.items().iter().try_for_each(|item| rules.for_each(item, visit))?;
        }
        for (at, rules) in &self.fields {
            if let Some(field) = value.as_record().and_then(|record| record.values.get(*at)) {
                rules.for_each(field, visit)?;
            }
        }
        self.own.iter().try_for_each(|rule| visit(rule, value))
    }

    /// Whether any rule is for an array's items or a row's fields.
    pub(crate) fn tests_parts(&self) -> bool {
        self.items.is_some() || !self.fields.is_empty()
    }

    /// Tests a value, if no rule [waits](Self::waits).
    pub(super) fn test(&self, value: &Value, env: &Context) -> Result<()> {
        self.for_each(value, &mut |rule, value| {
            let scope = Scope { row: std::slice::from_ref(value), ..Scope::empty(env) };
            rule.judge(rule.condition.truth(&scope)?)
        })
    }

    fn inner(&self) -> impl Iterator<Item = &DomainRules> {
        self.items.as_deref().into_iter().chain(self.fields.iter().map(|it| &it.1))
    }

    /// Visits the condition of each rule, until one visit fails.
    pub fn try_each_condition<E>(
        &self,
        visit: &mut impl FnMut(&Expr) -> Result<(), E>,
    ) -> Result<(), E> {
        self.inner().try_for_each(|rules| rules.try_each_condition(visit))?;
        self.own.iter().try_for_each(|rule| visit(&rule.condition))
    }

    /// The greatest measure of any condition.
    fn max<T: Ord>(&self, measure: fn(&Expr) -> T) -> Option<T> {
        let own = self.own.iter().map(|rule| measure(&rule.condition));
        self.inner().filter_map(|rules| rules.max(measure)).chain(own).max()
    }

    /// Whether a rule calls a function that needs the session.
    pub(crate) fn waits(&self) -> bool {
        self.max(|it| it.waits) == Some(true)
    }

    pub(crate) fn effects(&self) -> WriteEffects {
        let own = self.own.iter().map(|rule| WriteEffects::of(&rule.condition));
        self.inner().map(DomainRules::effects).chain(own).collect()
    }

    pub(super) fn depth(&self) -> usize {
        self.max(Expr::depth).unwrap_or(0)
    }

    /// The value never varies. But a test that may must not be settled when the plan is made.
    pub(super) fn volatility(&self) -> Volatility {
        self.max(Expr::volatility).map_or(Volatility::Immutable, |it| it.min(Volatility::Stable))
    }
}

impl DomainRule {
    /// Fails if `outcome`, which is the condition's value, breaks the rule.
    pub fn judge(&self, outcome: Option<bool>) -> Result<()> {
        if outcome == Some(false) { Err(self.violation.clone()) } else { Ok(()) }
    }
}
