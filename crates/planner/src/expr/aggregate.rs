//! Calls of aggregates.

use std::sync::Arc;

use ledgerline_catalog::Function;
use ledgerline_value::key::Order;
use ledgerline_value::{Accumulator, Body, Builtin, Value};

use super::Expr;

#[derive(Clone)]
pub enum AggregateFunction {
    Builtin(&'static Builtin),
    User(Arc<UserAggregate>),
}

/// A user's aggregate, for the types of one call. Its steps are over a row of the state and the arguments.
pub struct UserAggregate {
    pub function: Arc<Function>,
    pub initial: Option<Expr>,
    pub transition: Expr,
    /// Whether the transition function is.
    pub is_strict: bool,
    pub finish: Option<Expr>,
}

impl AggregateFunction {
    pub fn name(&self) -> &str {
        match self {
            AggregateFunction::Builtin(it) => it.name,
            AggregateFunction::User(it) => &it.function.name,
        }
    }

    /// Whether it is a `min` or `max` that does not go by [`Value::cmp`].
    pub fn is_in_locale_order(&self) -> bool {
        matches!(self, AggregateFunction::Builtin(it) if it.locale_comparison.is_some())
    }

    pub fn user(&self) -> Option<&UserAggregate> {
        if let AggregateFunction::User(it) = self { Some(it) } else { None }
    }

    #[inline]
    fn skips_nulls(&self) -> bool {
        match self {
            AggregateFunction::Builtin(it) => it.strict,
            AggregateFunction::User(it) => it.is_strict,
        }
    }
}

impl PartialEq for AggregateFunction {
    fn eq(&self, other: &AggregateFunction) -> bool {
        match (self, other) {
            (Self::Builtin(a), Self::Builtin(b)) => std::ptr::eq(*a, *b),
            (Self::User(a), Self::User(b)) => a.function.is_same_instance(&b.function),
            _ => false,
        }
    }
}

/// A call of an aggregate function. Its expression's `args` are the arguments, then the sort keys,
/// then the filter.
#[derive(Clone)]
pub struct AggregateCall {
    pub function: AggregateFunction,
    pub arguments: usize,
    /// Each key's position in `args`. A volatile key that is also an earlier input has that one's,
    /// so that it is computed once, and leaves a null in its own place.
    pub order: Vec<(usize, Order)>,
    pub distinct: bool,
    /// With `DISTINCT`, each argument with the order in which its values are taken.
    pub distinct_order: Vec<(usize, Order)>,
    pub filtered: bool,
}

impl AggregateCall {
    /// Only for a built-in aggregate.
    pub fn start(&self) -> Accumulator {
        match self.function {
            AggregateFunction::Builtin(Builtin { body: Body::Aggregate(aggregate), .. }) => {
                aggregate.start()
            }
            _ => unreachable!("only a built-in aggregate has an accumulator"),
        }
    }

    /// Tells whether the aggregate takes a row into account. `inputs` begins with this call's
    /// inputs.
    #[inline]
    pub fn takes(&self, inputs: &[Value]) -> bool {
        (!self.filtered || inputs[self.width() - 1].is_true())
            && !(self.function.skips_nulls() && inputs[..self.arguments].iter().any(Value::is_null))
    }

    /// Whether the aggregates of consecutive runs of rows can be merged into exactly that of them all.
    pub fn can_merge(&self) -> bool {
        match self.function {
            AggregateFunction::Builtin(Builtin {
                body: Body::Aggregate(it), signature, ..
            }) => !self.sorts() && it.can_merge(&signature.returns),
            _ => false,
        }
    }

    pub fn width(&self) -> usize {
        self.arguments + self.order.len() + usize::from(self.filtered)
    }

    /// Whether a group's inputs must be sorted before they are accumulated. Those of a user's aggregate
    /// are collected in the same way, since its steps may wait and the loop over a batch cannot.
    pub fn sorts(&self) -> bool {
        self.distinct || !self.order.is_empty() || self.function.user().is_some()
    }
}

impl PartialEq for AggregateCall {
    fn eq(&self, other: &AggregateCall) -> bool {
        self.function == other.function
            && self.distinct_order == other.distinct_order
            && (&self.order, self.distinct, self.filtered)
                == (&other.order, other.distinct, other.filtered)
    }
}
