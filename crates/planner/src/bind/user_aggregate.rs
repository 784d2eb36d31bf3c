//! Binding the steps of a user's aggregate.

use std::sync::Arc;

use ledgerline_catalog::{Function, Privileges, StoredSql, SupportFunction};
use ledgerline_value::{Body, Category, Coercion, Result, SqlError, Type, Value, bail};

use super::call::Variadic;
use super::{Binder, malformed};
use crate::expr::{Expr, Kind, UserAggregate};

impl Binder<'_> {
    /// Binds a call of one of an aggregate's functions, over a row that has values of these types.
    /// Also returns which function that is.
    pub fn support_call(
        &mut self,
        schema: &str,
        name: &str,
        types: &[Type],
    ) -> Result<(SupportFunction, Expr)> {
        let slot = |(at, ty): (usize, &Type)| Expr::new(Kind::Slot(at), Vec::new(), ty.clone());
        let args = types.iter().enumerate().map(slot).collect();
        let call =
            self.in_level(|binder| binder.call_giving(Variadic::Array, schema, name, args, &[]))?;
        let is_converted = |(arg, given): (&Expr, &Type)| {
            !matches!(arg.kind, Kind::Slot(_))
                || arg.ty.base() != given.base() && given.category() != Category::String
        };
        let function = match &call.kind {
            _ if call.returns_set() => bail!(DATATYPE_MISMATCH, "function {name} returns a set"),
            Kind::Routine(it) if it.aggregate.is_none() => SupportFunction::Routine(it.oid),
            Kind::Call(it) | Kind::Int(_, it) if matches!(it.body, Body::Scalar(_)) => {
                SupportFunction::BuiltIn(name.to_owned())
            }
            _ => return Err(SqlError::unsupported(format!("{name} as a step of an aggregate"))),
        };
        if call.args.len() != types.len() || call.args.iter().zip(types).any(is_converted) {
            bail!(DATATYPE_MISMATCH, "function {name} requires run-time type coercion");
        }
        Ok((function, call))
    }

    /// `function` has the types of the call at hand.
    pub fn user_aggregate(&mut self, function: &Arc<Function>) -> Result<UserAggregate> {
        let definition = function.aggregate.as_ref().ok_or_else(malformed)?;
        let types = [vec![definition.state.clone()], function.input_types()].concat();
        let transition = self.step(function, &definition.transition, &types)?;
        let for_finish = if definition.finish_takes_nulls { &types[..] } else { &types[..1] };
        let finish = definition.finish.as_ref().map(|it| self.step(function, it, for_finish));
        let initial = definition.initial.as_ref().map(|text| {
            let text = Expr::constant(Value::text(text), Type::Text);
            self.apart(&StoredSql::default(), |it| it.coerce(text, &types[0], Coercion::Explicit))
        });
        let is_strict = match &transition.kind {
            Kind::Routine(it) => it.strict,
            Kind::Call(it) | Kind::Int(_, it) => it.strict,
            _ => return Err(malformed()),
        };
        let is_state = |ty: &Type| {
            *ty == types[0]
                || *ty.base() == types[0]
                || (ty.base(), &types[0]) == (&Type::Varchar, &Type::Text)
        };
        if is_strict && initial.is_none() && !types.get(1).is_some_and(is_state) {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "must not omit initial value when transition function is strict and transition \
                 type is not compatible with input type"
            );
        }
        let (initial, finish) = (initial.transpose()?, finish.transpose()?);
        Ok(UserAggregate { function: function.clone(), initial, transition, is_strict, finish })
    }

    /// As in PostgreSQL, it is the aggregate's owner who must be allowed to call a step.
    fn step(
        &mut self,
        aggregate: &Function,
        step: &SupportFunction,
        types: &[Type],
    ) -> Result<Expr> {
        let catalog = self.env.catalog;
        let (schema, name, uses) = match step {
            SupportFunction::BuiltIn(name) => ("pg_catalog", name, Vec::new()),
            SupportFunction::Routine(oid) => {
                let Some(it) = catalog.function(*oid) else {
                    bail!(UNDEFINED_FUNCTION, "a function of aggregate {} is gone", aggregate.name);
                };
                if self.checks_execute {
                    let allowed = catalog.require(aggregate.owner, &**it, Privileges::EXECUTE);
                    allowed.or_else(|denial| self.deny(denial))?;
                }
                (catalog.schema_name(it.schema), &it.name, vec![*oid])
            }
        };
        let checked = std::mem::replace(&mut self.checks_execute, false);
        let stored = StoredSql { uses, ..StoredSql::default() };
        let call = self.apart(&stored, |binder| binder.support_call(schema, name, types));
        self.checks_execute = checked;
        Ok(call?.1)
    }
}
