//! Testing domains' constraints where no plan does it, or where they call functions.

use std::sync::Arc;

use ledgerline_planner::bind::bind_domain_tests;
use ledgerline_planner::expr::DomainRules;
use ledgerline_value::panics::metered;
use ledgerline_value::{Result, Type, Value};
use rustc_hash::FxHashMap;

use super::Run;
use crate::Context;
use crate::session::Scope;
use crate::statement::scalar::Scalar;

/// Bounds a session's memory, as records come in any number of shapes.
const MAX_CONVERSIONS: usize = 128;

/// The compiled tests for each pair of types that the session has lately converted between.
#[derive(Default)]
pub(crate) struct DomainTests {
    scope: Option<Scope>,
    by_types: FxHashMap<(Type, Type), Option<Arc<Scalar>>>,
}

impl Context {
    /// Fails if a value, which was converted from a `from`, breaks a constraint of a domain in `to`.
    pub(crate) async fn test_domains(&mut self, value: &Value, from: Type, to: Type) -> Result<()> {
        match self.domain_tests((from, to))? {
            Some(tests) => tests.eval(self, std::slice::from_ref(value)).await.map(drop),
            None => Ok(()),
        }
    }

    /// Whether [`Context::test_domains`] would succeed without calling a user's function or a volatile one.
    pub(crate) fn passes_domains_at_once(&mut self, value: &Value, from: Type, to: Type) -> bool {
        self.domain_tests((from, to)).is_ok_and(|tests| {
            tests.is_none_or(|it| {
                crate::group::is_repeatable(it.expr())
                    && matches!(it.eval_now(self, std::slice::from_ref(value)), Some(Ok(_)))
            })
        })
    }

    fn domain_tests(&mut self, types: (Type, Type)) -> Result<Option<Arc<Scalar>>> {
        let scope = Some(self.scope());
        let kept = &mut self.exec.domain_tests;
        if std::mem::replace(&mut kept.scope, scope) != scope
            || kept.by_types.len() == MAX_CONVERSIONS
        {
            kept.by_types.clear();
        }
        if let Some(tests) = kept.by_types.get(&types) {
            return Ok(tests.clone());
        }
        let (tests, footprint) =
            metered(|| bind_domain_tests(self.plan_env(), &types.0, &types.1))?;
        let tests = tests.map(|tests| {
            let mut scalar = Scalar::new(self, &tests, Vec::new());
            scalar.footprint = footprint;
            Arc::new(scalar)
        });
        self.exec.domain_tests.by_types.insert(types, tests.clone());
        Ok(tests)
    }
}

impl Run<'_> {
    pub(super) async fn test_waiting(&mut self, rules: &DomainRules, value: &Value) -> Result<()> {
        let mut tests = Vec::new();
        rules.for_each(value, &mut |rule, value| {
            tests.push((rule, value));
            Ok(())
        })?;
        for (rule, value) in tests {
            rule.judge(self.truth(&rule.condition, std::slice::from_ref(value)).await?)?;
            self.cx.spend(1).await?;
        }
        Ok(())
    }
}
