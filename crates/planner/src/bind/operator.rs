//! Binding operators, and the syntax that stands for them.

use ledgerline_value::{
    Builtin, Coercion, Comparison, Reason, Result, SqlError, Type, bail, builtin, common_type,
};
use pg_query::NodeEnum;
use pg_query::protobuf::{AExpr, AExprKind, Node, SubLinkType};

use super::choices::Meaning;
use super::coerce::require_known_fields;
use super::expr::{as_operand, row_of, sharing};
use super::{Binder, inner, malformed, required, strings};
use crate::expr::{Expr, Kind};

fn items(node: &Option<Box<Node>>) -> Result<&[Node]> {
    match inner(required(node)?)? {
        NodeEnum::List(list) => Ok(&list.items),
        _ => Err(malformed()),
    }
}

fn is_row(node: &Node) -> bool {
    matches!(node.node, Some(NodeEnum::RowExpr(_)))
}

/// Returns the call of a built-in whose arguments have their final types.
pub(super) fn applied(function: &'static Builtin, args: Vec<Expr>, ty: Type) -> Expr {
    let kind = match (function.comparison, function.int_op) {
        (Some(comparison), _) => Kind::Compare(comparison),
        (_, Some(operation)) if args.len() == 2 => Kind::Int(operation, function),
        _ => Kind::Call(function),
    };
    Expr::new(kind, args, ty)
}

impl Binder<'_> {
    /// Chooses an operator, and converts its operands.
    pub(super) fn resolve_operator(
        &mut self,
        name: &str,
        args: Vec<Expr>,
    ) -> Result<(&'static Builtin, Vec<Expr>, Type)> {
        let types: Vec<_> = args.iter().map(|arg| arg.ty.clone()).collect();
        let chosen = builtin::operator(name, &types).or_else(|error| {
            let raised: Vec<_> =
                types.iter().map(|ty| self.as_item_of(ty, &types).clone()).collect();
            builtin::operator(name, &raised).map_err(|_| error)
        })?;
        if chosen.target.comparison.is_some()
            && let Some(ty) = chosen.args.iter().find(|ty| !ty.is_ordered())
        {
            bail!(UNDEFINED_FUNCTION, "could not identify an equality operator for type {ty}");
        }
        if matches!(name, "@>" | "<@" | "&&") {
            require_known_fields(&chosen.args)?;
        }
        // Such a row is checked as it is compared, since an earlier field may decide.
        let acts_as_record = |arg: &Expr| matches!((&arg.kind, self.variables), (Kind::Param(slot), Some(all)) if all.acts_as_record(*slot));
        if let [Type::Composite(left), Type::Composite(right)] = &chosen.args[..]
            && !args.iter().any(acts_as_record)
            && !left
                .fields
                .iter()
                .map(|field| &field.ty)
                .eq(right.fields.iter().map(|field| &field.ty))
        {
            bail!(
                DATATYPE_MISMATCH,
                "cannot compare records whose columns differ in type or number"
            );
        }
        let args = self.coerce_all(args, &chosen.args)?;
        let operator = self.in_text_order_of(self.in_locale_of(chosen.target, &args), &args)?;
        Ok((operator, args, chosen.returns))
    }

    pub(super) fn operator(&mut self, name: &str, args: Vec<Expr>) -> Result<Expr> {
        let (operator, args, ty) = self.resolve_operator(name, args)?;
        Ok(applied(operator, args, ty))
    }

    pub(super) fn operation(&mut self, operation: &AExpr) -> Result<Expr> {
        use AExprKind::*;
        let name = match strings(&operation.name)[..] {
            [name] | ["pg_catalog", name] => name,
            _ => return Err(SqlError::unsupported("an operator outside pg_catalog")),
        };
        // A prefix operator has no left operand.
        let Some(left) = &operation.lexpr else {
            let operand = self.operand(&operation.rexpr)?;
            return self.operator(name, vec![operand]);
        };
        let left_is_row = is_row(left);
        let left = self.expr(left)?;
        let right = required(&operation.rexpr)?;
        match operation.kind() {
            AexprOp | AexprLike | AexprIlike | AexprSimilar => {
                self.binary(name, left, left_is_row, right)
            }
            AexprOpAny | AexprOpAll => {
                let array = self.expr(right)?;
                self.quantified(name, left, array, operation.kind() == AexprOpAll)
            }
            AexprDistinct | AexprNotDistinct => {
                let rows = left_is_row && is_row(right);
                let right = self.expr(right)?;
                let test = self.distinct(left, right, rows)?;
                Ok(if operation.kind() == AexprDistinct { test } else { test.negated() })
            }
            AexprNullif => {
                // `NULLIF(a, b)` becomes `CASE WHEN a = b THEN NULL ELSE a END`.
                let right = self.expr(right)?;
                let collation = self.strongest([&left, &right]);
                Ok(self.null_if(left, right)?.with_collation(collation))
            }
            AexprIn => {
                let list = items(&operation.rexpr)?;
                self.calling_once(left, left_is_row, |binder, left| {
                    binder.in_list(name, left, left_is_row, list)
                })
            }
            kind @ (AexprBetween | AexprNotBetween | AexprBetweenSym | AexprNotBetweenSym) => {
                let [low, high] = items(&operation.rexpr)? else { return Err(malformed()) };
                self.calling_once(left, left_is_row, |binder, left| {
                    binder.between(kind, left, left_is_row, [low, high])
                })
            }
            Undefined => Err(malformed()),
        }
    }

    /// Its value is the left operand as `=` takes it. In PostgreSQL that takes dates and timestamps
    /// of any two kinds as they are, so those are converted only for the test.
    ///
    /// In stored SQL the value is converted too, since a volume may have indexes that were built so, and
    /// other keys would admit duplicates (`journal/stored-sql.md`). New SQL that would mean something else
    /// by it is not stored. An index may hold an immutable function's results of either kind, so there it
    /// is refused, and in whatever such a function calls or executes.
    fn null_if(&mut self, left: Expr, right: Expr) -> Result<Expr> {
        let left = left.into_base();
        let unless = |test, left: Expr| {
            left.with_kind(Kind::Case, vec![test, Expr::null(left.ty.clone()), left.clone()])
        };
        let (written, is_moment) =
            (left.ty.clone(), matches!(left.ty, Type::Date | Type::Timestamp));
        let is_stored = self.stored_uses.is_some();
        let may_be_indexed =
            self.env.in_immutable || self.variables.is_some_and(|it| it.is_immutable());
        // Its test must not be taken for a key that a grouping set leaves out.
        let may_copy = self.may_copy(&[&left, &right]);
        if is_moment && !is_stored && !may_be_indexed {
            let body =
                |left: Expr| Ok(unless(self.operator("=", vec![left.clone(), right])?, left));
            return if may_copy { sharing(left, body) } else { as_operand(left, body) };
        }
        let (equal, mut args, _) = self.resolve_operator("=", vec![left, right])?;
        let right = args.remove(1);
        let left = args.remove(0);
        let is_widened = is_moment && left.ty != written;
        if is_widened && !is_stored {
            let form = "a NULLIF of two kinds of date or timestamp in an immutable function";
            return Err(SqlError::unsupported(form)
                .with_hint("Cast the first operand to the second's type.")
                .with_reason(Reason::MixedNullIf));
        }
        if let Some(choices) = self.choices().filter(|_| is_widened) {
            choices.meanings.push(Meaning::WidenedNullIf);
        }
        let body =
            |left: Expr| Ok(unless(applied(equal, vec![left.clone(), right], Type::Bool), left));
        if may_copy { sharing(left, body) } else { as_operand(left, body) }
    }

    /// Builds a test that copies its subject, and yet calls a function that may write only once. Any other
    /// subject is copied, so that an index can serve the test.
    fn calling_once(
        &mut self,
        subject: Expr,
        is_row: bool,
        test: impl FnOnce(&mut Self, Expr) -> Result<Expr>,
    ) -> Result<Expr> {
        // An expression that is only written back is never run.
        if self.keeps_casts || !subject.has_calls() || subject.find(&Expr::returns_set).is_some() {
            return test(self, subject);
        } else if !is_row {
            return as_operand(subject, |operand| test(self, operand));
        }
        // The other fields stay in their places, where a literal may still take its type.
        let calls = subject.args.iter().filter(|field| field.has_calls()).cloned().collect();
        as_operand(row_of(calls), |values| {
            let mut fields = subject.args.clone();
            for (at, field) in fields.iter_mut().filter(|field| field.has_calls()).enumerate() {
                *field = field.with_kind(Kind::Field(at), vec![values.clone()]);
            }
            test(self, subject.with_kind(subject.kind.clone(), fields))
        })
    }

    fn between(
        &mut self,
        kind: AExprKind,
        left: Expr,
        is_row: bool,
        bounds: [&Node; 2],
    ) -> Result<Expr> {
        use AExprKind::*;
        let (names, inner, outer) = match kind {
            AexprBetween | AexprBetweenSym => ([">=", "<="], Kind::And, Kind::Or),
            _ => (["<", ">"], Kind::Or, Kind::And),
        };
        let mut range = |[low, high]: [&Node; 2]| -> Result<Expr> {
            let first = self.as_if_written_again(&left)?;
            let above = self.binary(names[0], first, is_row, low)?;
            let second = self.as_if_written_again(&left)?;
            Ok(Expr::test(inner.clone(), vec![above, self.binary(names[1], second, is_row, high)?]))
        };
        let forwards = range(bounds)?;
        if forwards.find(&Expr::returns_set).is_some() {
            let construct = if matches!(inner, Kind::And) { "AND" } else { "OR" };
            bail!(DATATYPE_MISMATCH, "argument of {construct} must not return a set");
        }
        if matches!(kind, AexprBetween | AexprNotBetween) {
            return Ok(forwards);
        }
        Ok(Expr::test(outer, vec![forwards, range([bounds[1], bounds[0]])?]))
    }

    /// A copy in which a client's parameter has the type that it has been given since. A hoisted
    /// literal is read afresh for each type, so it has none.
    fn as_if_written_again(&mut self, operand: &Expr) -> Result<Expr> {
        self.copy(operand)?.rewrite(&mut |node| {
            let Kind::Param(at) = node.kind else { return Ok(None) };
            let inferred = self.found.params.get(at).cloned().flatten();
            let inferred =
                inferred.filter(|_| node.ty == Type::Unknown && !self.is_parameterized(at));
            Ok(inferred.map(|ty| node.clone().with_type(ty)))
        })
    }

    /// Binds a binary operator. A row constructor is compared field by field with another, or with
    /// a subquery's row.
    fn binary(&mut self, name: &str, left: Expr, left_is_row: bool, right: &Node) -> Result<Expr> {
        let fields = match inner(right)? {
            NodeEnum::RowExpr(_) if left_is_row => self.expr(right)?.args,
            NodeEnum::SubLink(link)
                if left_is_row && link.sub_link_type() == SubLinkType::ExprSublink =>
            {
                let row = self.row_subquery(link)?;
                self.expand_record(&row)?.into_iter().map(|(_, field)| field).collect()
            }
            _ => {
                let right = self.expr(right)?;
                return self.operator(name, vec![left, right]);
            }
        };
        let (operator, mut left, right) = self.pair_up(name, left.args, fields)?;
        let pairs = |kind| {
            let tests = left
                .iter()
                .zip(&right)
                .map(|(a, b)| applied(operator, vec![a.clone(), b.clone()], Type::Bool));
            Expr::test(kind, tests.collect())
        };
        Ok(match operator.comparison.or(operator.locale_comparison) {
            Some(Comparison::Eq) | None => pairs(Kind::And),
            Some(Comparison::Ne) => pairs(Kind::Or),
            Some(comparison) => {
                let in_locale = self.fields_in_locale(&left, &right)?;
                left.extend(right);
                Expr::test(Kind::CompareRows(comparison, in_locale), left)
            }
        })
    }

    /// Converts two rows' fields for comparing. With several, the operator is a plain comparison.
    pub(super) fn pair_up(
        &mut self,
        name: &str,
        left: Vec<Expr>,
        right: Vec<Expr>,
    ) -> Result<(&'static Builtin, Vec<Expr>, Vec<Expr>)> {
        if left.len() != right.len() {
            bail!(SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
        let several = left.len() > 1;
        let mut chosen = None;
        let mut sides = (Vec::new(), Vec::new());
        for (a, b) in left.into_iter().zip(right) {
            let (operator, mut args, ty) = self.resolve_operator(name, vec![a, b])?;
            if ty != Type::Bool {
                bail!(
                    DATATYPE_MISMATCH,
                    "row comparison operator must yield type boolean, not type {ty}"
                );
            }
            if several && operator.comparison.or(operator.locale_comparison).is_none() {
                return Err(SqlError::unsupported(format!("comparing these rows with {name}")));
            }
            chosen = Some(operator);
            sides.extend([(args.remove(0), args.remove(0))]);
        }
        let chosen =
            chosen.ok_or_else(|| SqlError::unsupported("comparing rows of zero length"))?;
        Ok((chosen, sides.0, sides.1))
    }

    fn distinct(&mut self, left: Expr, right: Expr, rows: bool) -> Result<Expr> {
        if rows {
            if left.args.len() != right.args.len() {
                bail!(SYNTAX_ERROR, "unequal number of entries in row expressions");
            }
            let fields =
                left.args.into_iter().zip(right.args).map(|(a, b)| self.distinct(a, b, false));
            return Ok(Expr::test(Kind::Or, fields.collect::<Result<_>>()?));
        }
        let is_null = |expr: &Expr| {
            expr.ty == Type::Unknown && expr.as_constant().is_some_and(|v| v.is_null())
        };
        if is_null(&left) || is_null(&right) {
            let other = if is_null(&left) { right } else { left };
            return Ok(Expr::test(Kind::Is(None), vec![other]).negated());
        }
        let (equal, args, _) = self.resolve_operator("=", vec![left, right])?;
        Ok(Expr::test(Kind::Distinct(equal), args))
    }

    fn quantified(&mut self, name: &str, left: Expr, array: Expr, all: bool) -> Result<Expr> {
        let element = match array.ty.base().element() {
            Some(element) => element.clone(),
            None if array.ty == Type::Unknown => Type::Unknown,
            None => bail!(WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side"),
        };
        let item = Expr::null(element.clone()).with_collation(array.collation);
        let (operator, mut args, ty) = self.resolve_operator(name, vec![left, item])?;
        if ty != Type::Bool {
            bail!(WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires operator to yield boolean");
        }
        if args[1].ty.element().is_some() {
            bail!(UNDEFINED_OBJECT, "could not find array type for data type {}", args[1].ty);
        }
        args[1] = match args[1].ty == element {
            true => array,
            false => self.coerce(array, &args[1].ty.clone().array(), Coercion::Implicit)?,
        };
        Ok(Expr::test(Kind::Quantified { operator, all }, args))
    }

    /// Binds `IN` or `NOT IN` with a list. As in PostgreSQL, the items that read no column become
    /// one array if they have a common type.
    fn in_list(
        &mut self,
        name: &str,
        left: Expr,
        left_is_row: bool,
        nodes: &[Node],
    ) -> Result<Expr> {
        let negated = name == "<>";
        let mut tests = Vec::new();
        if left_is_row {
            // A row is compared with each item separately.
            for node in nodes {
                let left = self.copy(&left)?;
                tests.push(self.binary(name, left, true, node)?);
            }
        } else {
            // The items that read no column are tested as one array if possible, and the rest
            // singly.
            let (mut fixed, mut others): (Vec<_>, Vec<_>) =
                self.exprs(nodes)?.into_iter().partition(|item| item.columns().is_empty());
            let types: Vec<_> =
                [&left].into_iter().chain(&fixed).map(|item| item.ty.clone()).collect();
            match common_type("IN", &types) {
                Ok(ty)
                    if fixed.len() > 1
                        && ty.base().element().is_none()
                        && ty.oid() != Type::Record.oid() =>
                {
                    let items =
                        fixed.into_iter().map(|item| self.coerce(item, &ty, Coercion::Implicit));
                    let array = Expr::new(Kind::Array, items.collect::<Result<_>>()?, ty.array());
                    tests.push(self.quantified(name, left.clone(), array, negated)?);
                }
                _ => others.append(&mut fixed),
            }
            for item in others {
                let left = self.copy(&left)?;
                tests.push(self.operator(name, vec![left, item])?);
            }
        }
        // `IN` needs any one of the tests to hold, and `NOT IN` needs them all.
        Ok(match tests.len() {
            1 => tests.remove(0),
            _ => Expr::test(if negated { Kind::And } else { Kind::Or }, tests),
        })
    }
}
