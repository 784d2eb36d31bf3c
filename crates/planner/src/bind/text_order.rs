//! Where text sorts in the database's locale, and not by its bytes.
//!
//! Equality is the same in every order, so joins, groups and unique keys need not know of locales. What orders does:
//! `a < b` and `min(a)` get a variant of their built-in, and a sort key or an index's key gets [`Order::in_locale`].
//! The planner lets an index serve an order or a range only if that is the index's own.

use ledgerline_catalog::{Collation, IndexKey, KeySource, Relation};
use ledgerline_value::key::Order;
use ledgerline_value::stack::with_stack;
use ledgerline_value::{Builtin, Category, Result, SqlError, Type};
use pg_query::protobuf::SortBy;

use super::Binder;
use super::collations::{Derived, is_collatable};
use super::stored_sql::bind_stored_value;
use crate::PlanEnv;
use crate::expr::{Expr, FieldsInLocale};

/// Which orders the text within a value has. A record may have both.
#[derive(Clone, Copy, Default)]
struct Orders {
    of_locale: bool,
    of_bytes: bool,
}

impl Binder<'_> {
    /// Whether these operands are compared in the order of the locale.
    pub(super) fn sorts_in_locale(&self, operands: &[&Expr]) -> Result<bool> {
        let Some(first) = operands.first().filter(|_| self.env.catalog.has_own_order()) else {
            return Ok(false);
        };
        let mut orders = Orders::default();
        match self.strongest(operands.iter().copied()) {
            Some(derived) => self.add_orders(&first.ty, Some(derived), &mut orders),
            None => operands.iter().for_each(|it| self.add_orders(&it.ty, None, &mut orders)),
        }
        if orders.of_locale && orders.of_bytes {
            return Err(SqlError::unsupported("ordering records whose fields differ in collation")
                .with_hint("Compare or sort by the fields themselves."));
        }
        Ok(orders.of_locale)
    }

    fn add_orders(&self, ty: &Type, collation: Option<Derived>, orders: &mut Orders) {
        let inner = ty.innermost();
        match inner {
            // Nothing is known of the fields of a function's `record`, so they are taken to have the default.
            Type::Jsonb | Type::Record => orders.of_locale = true,
            Type::Composite(row) => {
                for (at, field) in row.fields.iter().enumerate() {
                    let declared = self.field_collation(inner, at);
                    with_stack(|| self.add_orders(&field.ty, declared, orders));
                }
            }
            _ if is_collatable(ty) => {
                let collation = collation.unwrap_or_else(|| self.collation_of_type(ty)).collation();
                orders.of_locale |= !collation.is_c();
                orders.of_bytes |= collation.is_c();
            }
            // These may be held as text too.
            _ => {
                orders.of_bytes |= inner.category() == Category::BitString
                    || matches!(inner, Type::Char | Type::TsVector | Type::TsQuery);
            }
        }
    }

    pub(super) fn fields_in_locale(&self, left: &[Expr], right: &[Expr]) -> Result<FieldsInLocale> {
        let mut fields = 0;
        for (at, (left, right)) in (0..).zip(left.iter().zip(right)) {
            if self.sorts_in_locale(&[left, right])? {
                let refusal =
                    || SqlError::unsupported("ordering rows by text past their 64th field");
                fields |= 1u64.checked_shl(at).ok_or_else(refusal)?;
            }
        }
        Ok(FieldsInLocale(fields))
    }

    /// Returns the order of a sort key whose value is `value`.
    pub(super) fn order_by(&self, key: &SortBy, value: &Expr) -> Result<Order> {
        Ok(super::select::order_of(key)?.in_locale(self.sorts_in_locale(&[value])?))
    }

    /// Returns the order in which `DISTINCT` leaves values. SQL promises none, so nothing is refused.
    pub(super) fn order_of_distinct(&self, value: &Expr) -> Order {
        Order::ASC.in_locale(self.sorts_in_locale(&[value]).unwrap_or(false))
    }

    /// Returns the variant of a built-in, such as `<` or `min`, for the order of its arguments.
    pub(super) fn in_text_order_of(
        &self,
        function: &'static Builtin,
        args: &[Expr],
    ) -> Result<&'static Builtin> {
        if self.env.catalog.has_own_order()
            && let Some(variant) = function.in_locale_order()
            && self.sorts_in_locale(&Vec::from_iter(args))?
        {
            return Ok(variant);
        }
        Ok(function)
    }
}

/// Returns the value of an index's or a partition's key, with the collation that it has unless the key names one.
fn value_of_key(env: PlanEnv<'_>, table: &Relation, key: &IndexKey) -> Result<Expr> {
    Ok(match &key.source {
        KeySource::Expression(stored) => bind_stored_value(env, table, stored)?,
        KeySource::Column(id) => {
            let declared = table.columns[*id].collation.map(Derived::declared);
            Expr::null(key.ty.clone()).with_collation(declared)
        }
    })
}

/// Returns the collation that a key has unless it names one.
pub fn inherited_collation(
    env: PlanEnv<'_>,
    table: &Relation,
    key: &IndexKey,
) -> Result<Collation> {
    let derived = Binder::new(env, &[], None).collation_of(&value_of_key(env, table, key)?);
    Ok(derived.map_or(Collation::Default, Derived::collation))
}

/// Whether a key sorts in the order of the locale. It fails as `ORDER BY` would.
pub fn key_sorts_in_locale(env: PlanEnv<'_>, table: &Relation, key: &IndexKey) -> Result<bool> {
    // The only other classes are `text_pattern_ops` and its kin, and those of GIN.
    if !env.catalog.has_own_order() || key.operator_class.is_some() {
        return Ok(false);
    }
    let mut value = value_of_key(env, table, key)?;
    value.collation = key.collation.map(Derived::explicit).or(value.collation);
    Binder::new(env, &[], None).sorts_in_locale(&[&value])
}
