//! Giving expressions the types that their places need.

use std::borrow::Cow;

use ledgerline_catalog::Column;
use ledgerline_value::{
    Cast, Category, Coercion, NO_TYPMOD, Result, SqlError, TimeZone, Type, Value, bail,
    common_type, error, wire,
};

use super::Binder;
use crate::expr::{Expr, Kind};
use crate::moment::OVER_A_DAY;

pub fn involves_time(ty: &Type) -> bool {
    match ty.base() {
        Type::Array(element) => involves_time(element),
        Type::Composite(ty) => ty.fields.iter().any(|field| involves_time(&field.ty)),
        ty => ty.category() == Category::DateTime,
    }
}

/// For what compares values as keys. That cannot fail, so it would take `ROW(1)` and `ROW(1.0)` to differ.
pub(super) fn require_known_fields<'t>(types: impl IntoIterator<Item = &'t Type>) -> Result<()> {
    if types.into_iter().any(Type::has_unknown_fields) {
        let what = "sorting, grouping or searching records whose fields are unknown or unlike";
        return Err(SqlError::unsupported(what).with_hint("Cast them to a named row type."));
    }
    Ok(())
}

/// The operand of any casts that change no value.
pub(super) fn uncast(mut expr: &Expr) -> &Expr {
    while matches!(&expr.kind, Kind::Cast(cast) if cast.is_identity()) {
        expr = &expr.args[0];
    }
    expr
}

impl Binder<'_> {
    /// Casts `expr` to `ty`, or returns `None` if there is no such cast. Literals and parameters of
    /// unknown type take the type.
    pub fn try_coerce(&mut self, expr: Expr, ty: &Type, how: Coercion) -> Result<Option<Expr>> {
        let collation = self.collation_after_cast(&expr, ty);
        let converted = self.convert(expr, ty, how)?;
        Ok(converted.map(|converted| converted.with_collation(collation)))
    }

    fn convert(&mut self, expr: Expr, ty: &Type, how: Coercion) -> Result<Option<Expr>> {
        if expr.ty == *ty || (*ty == Type::Record && matches!(expr.ty, Type::Composite(_))) {
            return Ok(Some(expr));
        }
        self.rely_on(|it| it.add_type(ty));
        // This would round a trigger's row on its way back, as in `RETURN coalesce(new, old)`.
        if let (Kind::Param(slot), Type::Composite(_)) = (&expr.kind, ty)
            && self.variables.is_some_and(|variables| variables.has_left_type(*slot, ty))
        {
            return Ok(None);
        }
        let location = expr.location;
        if let Some(cast) = self.cast_to_ancestor(&expr.ty, ty) {
            self.note_row_cast(&expr.ty, ty);
            return Ok(Some(Expr::new(Kind::Cast(cast), vec![expr], ty.clone()).at(location)));
        }
        // Only a row that has no other type yet takes one by position. Stored SQL may have been
        // allowed that for any row, and must stay readable.
        if let (Kind::Row(_), Type::Composite(target)) = (&expr.kind, ty)
            && ([Type::Record.oid(), target.oid].contains(&expr.ty.oid())
                || self.stored_uses.is_some())
        {
            if target.fields.len() != expr.args.len() {
                return Ok(None);
            }
            self.note_row_cast(&expr.ty, ty);
            self.note_filled(&target.fields);
            let fields = expr.args.into_iter().zip(target.fields.iter());
            let args = fields
                .map(|(arg, field)| self.try_coerce_to_fit(arg, &field.ty, field.typmod, how));
            let args = args.collect::<Result<Option<Vec<_>>>>()?;
            return Ok(args.map(|args| {
                Expr::new(Kind::Row(target.fields.clone()), args, ty.clone()).at(location)
            }));
        }
        // A client's parameter takes the domain itself for its type.
        let is_inferred = expr.ty == Type::Unknown
            && matches!(expr.kind, Kind::Param(at) if !self.is_parameterized(at));
        if matches!(ty, Type::Domain(_)) && !is_inferred {
            return self.try_coerce_to_domain(expr, ty, how);
        }
        let Some(expr) = self.in_order_of(expr, ty) else { return Ok(None) };
        let from = expr.ty.clone();
        self.try_cast(expr, ty, how)?.map(|it| self.with_domain_tests(it, &from, ty)).transpose()
    }

    /// The part of [`Binder::try_coerce`] that converts the value, and tests no domain.
    fn try_cast(&mut self, expr: Expr, ty: &Type, how: Coercion) -> Result<Option<Expr>> {
        let location = expr.location;
        let Some(cast) = Cast::find(&expr.ty, ty, how) else { return Ok(None) };
        if let Type::Composite(target) = ty.innermost()
            && expr.ty.innermost().oid() == Type::Record.oid()
        {
            self.note_filled(&target.fields);
        }
        let retyped = |expr: Expr| expr.with_type(ty.clone());
        match &expr.kind {
            Kind::Param(at) if expr.ty == Type::Unknown && *at < self.found.params.len() => {
                let inferred = self.found.params[*at].get_or_insert_with(|| ty.clone());
                if inferred != ty {
                    let message = error!(
                        AMBIGUOUS_PARAMETER,
                        "inconsistent types deduced for parameter ${}",
                        at + 1
                    );
                    return Err(message
                        .with_detail(format!("{inferred} versus {ty}"))
                        .at(location));
                }
                return Ok(Some(retyped(expr)));
            }
            Kind::Const(text) if expr.ty == Type::Unknown => {
                let value =
                    self.read_literal(&cast, text, ty).map_err(|error| error.at(location))?;
                self.note_literal(location, ty, &value);
                match &value {
                    // Configurations are built in, so nothing depends on one.
                    _ if *ty.innermost() == Type::RegConfig => {}
                    Value::Reg(oid, _) => self.note_use(*oid),
                    Value::Array(array) => {
                        for item in array.items() {
                            if let Value::Reg(oid, _) = item {
                                self.note_use(*oid);
                            }
                        }
                    }
                    Value::Enum(label)
                        if self
                            .env
                            .uncommitted_labels
                            .contains(&(ty.oid(), label.rank.clone())) =>
                    {
                        let error = error!(
                            UNSAFE_NEW_ENUM_VALUE_USAGE,
                            "unsafe use of new value \"{}\" of enum type {ty}", label.name
                        );
                        return Err(error.with_hint(
                            "New enum values must be committed before they can be used.",
                        ));
                    }
                    _ => {}
                }
                if !involves_time(ty) || self.reads_alike_everywhere(&cast, text, &value) {
                    return Ok(Some(Expr::constant(value, ty.clone()).at(location)));
                }
                let env = self.env.eval;
                if let Some(choices) = self.choices() {
                    let fixed = wire::to_text(env, &value).to_string();
                    choices.spellings.entry(location).or_default().insert(fixed);
                    choices.has_local_time = true;
                    return Ok(Some(Expr::constant(value, ty.clone()).at(location)));
                }
                if let Some(value) = self.env.fixed_literal(&cast, text)? {
                    return Ok(Some(Expr::constant(value, ty.clone()).at(location)));
                }
            }
            // These read their own type when they are evaluated.
            Kind::Fit { .. } | Kind::Array | Kind::Cast(_) => {}
            _ if cast.is_identity() && !self.keeps_cast_of(&expr) => {
                return Ok(Some(retyped(expr)));
            }
            _ => {}
        }
        Ok(Some(Expr::new(Kind::Cast(cast), vec![expr], ty.clone()).at(location)))
    }

    /// The same for a place with a modifier, which it applies. That also says how a literal is read
    /// as an interval: `'30'` is 30 days in an `interval day`.
    pub fn try_coerce_to_fit(
        &mut self,
        mut expr: Expr,
        ty: &Type,
        typmod: i32,
        how: Coercion,
    ) -> Result<Option<Expr>> {
        if (&expr.ty, ty) == (&Type::Unknown, &Type::Interval) && typmod != NO_TYPMOD {
            match &expr.kind {
                Kind::Const(Value::Text(text)) => {
                    let interval = wire::parse_literal(self.env.eval, ty, typmod, text)
                        .map_err(|error| error.at(expr.location))?;
                    expr = Expr::constant(interval, Type::Interval).at(expr.location);
                }
                // No client sees this: the statement just gets no template.
                Kind::Param(at) if self.is_parameterized(*at) => {
                    return Err(SqlError::internal("this literal cannot be a parameter"));
                }
                _ => {}
            }
        }
        let converted = self.try_coerce(expr, ty, how)?;
        Ok(converted.map(|expr| Binder::fit(expr, typmod, how == Coercion::Explicit)))
    }

    fn read_literal(&self, cast: &Cast, text: &Value, ty: &Type) -> Result<Value> {
        let context = self.literal_context(ty);
        // No label that stored SQL spells can be renamed.
        if ty.holds_enum()
            && self.stored_uses.is_none()
            && let Some(cast) =
                Cast::find(&Type::Unknown, &self.env.as_first_read(ty), Coercion::Implicit)
        {
            return self.env.catalog.with_present_labels(ty, &cast.apply(&context, text.clone())?);
        }
        cast.apply(&context, text.clone())
    }

    /// Stored SQL has the month first, whatever the session's order, and needs no right to a schema.
    fn literal_context(&self, ty: &Type) -> Cow<'_, ledgerline_value::Context> {
        let mut context = Cow::Borrowed(self.env.eval);
        if context.day_first && self.stored_uses.is_some() {
            context.to_mut().day_first = false;
        }
        if ty.innermost().is_reg() && self.stored_uses.is_some() {
            context.to_mut().names = self.env.eval.names.as_ref().map(|it| it.for_stored_sql());
        }
        context
    }

    /// Whether a literal means the same under other settings on another day. One that does not
    /// is fixed as `moment.rs` says, or else read when the plan is run.
    fn reads_alike_everywhere(&self, cast: &Cast, text: &Value, value: &Value) -> bool {
        let mut elsewhere = self.env.eval.clone();
        elsewhere.transaction_time += OVER_A_DAY;
        elsewhere.day_first = !elsewhere.day_first && self.stored_uses.is_none();
        ["UTC", "+05:45"].into_iter().flat_map(TimeZone::parse).all(|zone| {
            elsewhere.time_zone = zone;
            cast.apply(&elsewhere, text.clone()).is_ok_and(|other| other == *value)
        })
    }

    /// Casts `expr` to a type that resolution has chosen, or that an explicit cast names. Fails if
    /// there is no such cast.
    pub fn coerce(&mut self, expr: Expr, ty: &Type, how: Coercion) -> Result<Expr> {
        let from = expr.ty.clone();
        let location = expr.location;
        self.try_coerce(expr, ty, how)?
            .ok_or_else(|| error!(CANNOT_COERCE, "cannot cast type {from} to {ty}").at(location))
    }

    pub(super) fn coerce_all(&mut self, exprs: Vec<Expr>, types: &[Type]) -> Result<Vec<Expr>> {
        exprs
            .into_iter()
            .zip(types)
            .map(|(expr, ty)| self.coerce(expr, ty, Coercion::Implicit))
            .collect()
    }

    /// Applies a type modifier.
    pub fn fit(expr: Expr, typmod: i32, explicit: bool) -> Expr {
        if typmod == NO_TYPMOD || typmod == expr.typmod {
            return expr;
        }
        let ty = expr.ty.clone();
        let (location, collation) = (expr.location, expr.collation);
        let fitted = Expr::new(Kind::Fit { explicit }, vec![expr], ty);
        fitted.with_typmod(typmod).with_collation(collation).at(location)
    }

    pub(super) fn assign(&mut self, expr: Expr, column: &Column) -> Result<Expr> {
        let from = expr.ty.clone();
        let location = expr.location;
        match self.try_coerce_to_fit(expr, &column.ty, column.typmod, Coercion::Assignment)? {
            Some(expr) => Ok(expr),
            None => Err(error!(
                DATATYPE_MISMATCH,
                "column \"{}\" is of type {} but expression is of type {from}",
                column.name,
                column.ty
            )
            .with_hint("You will need to rewrite or cast the expression.")
            .at(location)),
        }
    }

    /// Casts the operand of a construct that takes one type, such as `WHERE` or `LIMIT`.
    pub(super) fn argument_of(&mut self, construct: &str, expr: Expr, ty: &Type) -> Result<Expr> {
        let from = expr.ty.clone();
        let location = expr.location;
        if expr.find(&Expr::returns_set).is_some() {
            bail!(DATATYPE_MISMATCH, "argument of {construct} must not return a set");
        }
        self.try_coerce(expr, ty, Coercion::Assignment)?.ok_or_else(|| {
            error!(DATATYPE_MISMATCH, "argument of {construct} must be type {ty}, not type {from}")
                .at(location)
        })
    }

    /// Makes text of an expression to which nothing else gave a type.
    pub fn settle(&mut self, expr: Expr) -> Result<Expr> {
        match (&expr.kind, &expr.ty) {
            (Kind::Param(at), Type::Unknown) if !self.is_parameterized(*at) => {
                let ty = self.found.params.get(*at).cloned().flatten().unwrap_or(Type::Text);
                self.coerce(expr, &ty, Coercion::Implicit)
            }
            (_, Type::Unknown) => self.coerce(expr, &Type::Text, Coercion::Implicit),
            _ => Ok(expr),
        }
    }

    /// Converts expressions to their common type, and gives it with the modifier that they share.
    pub(super) fn unify(
        &mut self,
        construct: &str,
        exprs: Vec<Expr>,
    ) -> Result<(Vec<Expr>, Type, i32)> {
        let mut types: Vec<_> = exprs.iter().map(|expr| expr.ty.clone()).collect();
        self.raise_to_common_ancestor(&mut types);
        let last = exprs.last().map_or(-1, |expr| expr.location);
        let ty = common_type(construct, &types).map_err(|error| error.at(last))?;
        let exprs = exprs.into_iter().map(|expr| self.coerce(expr, &ty, Coercion::Implicit));
        let exprs = exprs.collect::<Result<Vec<_>>>()?;
        let shared = |typmod: &i32| exprs.iter().all(|expr| expr.typmod == *typmod);
        let typmod = exprs.first().map(|first| first.typmod).filter(shared).unwrap_or(NO_TYPMOD);
        Ok((exprs, ty, typmod))
    }

    /// Whether a cast that changes no value still gets a node, by which it differs from its operand.
    pub(super) fn keeps_cast_of(&self, expr: &Expr) -> bool {
        self.keeps_casts || self.is_read_from_sets(expr)
    }

    /// Whether it reads columns in a clause that may find it among the keys of grouping sets.
    pub(super) fn is_read_from_sets(&self, expr: &Expr) -> bool {
        let is_of_sets = || {
            let owner = expr.columns().iter().map(|id| self.level_of(id)).max();
            owner.is_some_and(|level| self.levels[level..].iter().any(|it| it.keeps_casts))
        };
        self.levels.iter().any(|level| level.keeps_casts) && is_of_sets()
    }

    /// Whether a `CASE` or a `NULLIF` over these may be spelled out, as it could match no grouping key.
    pub(super) fn may_copy(&self, operands: &[&Expr]) -> bool {
        let reads_sets = self.levels.last().is_some_and(|level| level.keeps_casts);
        self.keeps_casts || !reads_sets && !operands.iter().any(|it| self.keeps_cast_of(it))
    }

    /// Losing its modifier makes another grouping key too.
    pub(super) fn without_modifier(&self, mut expr: Expr) -> Expr {
        if expr.typmod >= 0
            && !self.keeps_casts
            && self.keeps_cast_of(&expr)
            && let Some(cast) = Cast::find(&expr.ty, &expr.ty, Coercion::Explicit)
        {
            let ty = expr.ty.clone();
            expr = Expr::new(Kind::Cast(cast), vec![expr], ty);
        }
        expr.with_typmod(NO_TYPMOD)
    }

    /// Checks that rows can be sorted or grouped by `expr`. For the error message, `operator` is
    /// `ordering` or `equality`.
    pub(super) fn comparable(&mut self, expr: Expr, operator: &str) -> Result<Expr> {
        let expr = self.settle(expr)?;
        if !expr.ty.is_ordered() {
            let error = error!(
                UNDEFINED_FUNCTION,
                "could not identify an {operator} operator for type {}", expr.ty
            );
            return Err(error.at(expr.location));
        }
        require_known_fields([&expr.ty])?;
        Ok(expr)
    }
}
