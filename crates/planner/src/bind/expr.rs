//! Binding scalar expressions.

use ledgerline_value::{
    Cast, Category, Coercion, Field, Result, SqlError, Type, Value, bail, error, wire,
};
use pg_query::NodeEnum;
use pg_query::protobuf::{
    AArrayExpr, AConst, AIndices, AIndirection, BoolExpr, BoolExprType, BoolTestType, BooleanTest,
    CaseExpr, CollateClause, MinMaxOp, Node, NullTest, NullTestType, SqlValueFunction,
    SqlValueFunctionOp, TypeCast, a_const,
};

use super::const_errors::divides_literals;
use super::limits::{check_depth, check_width};
use super::parameterize::wants_constants;
use super::scope::{field_of, is_star};
use super::{Binder, ExprContext, MAX_PARAMETERS, each, inner, naming, required, strings};
use crate::expr::{Expr, Kind};

const CALL_ARGUMENT: &str = "CALL argument";

/// Returns the row constructor of these values.
pub(super) fn row_of(values: Vec<Expr>) -> Expr {
    let fields = values.iter().enumerate().map(|(at, value)| {
        let ty = if value.ty == Type::Unknown { Type::Text } else { value.ty.clone() };
        Field { ty, ..Field::of(format!("f{}", at + 1), value.full_type()) }
    });
    let fields: std::sync::Arc<[Field]> = fields.collect();
    Expr::new(Kind::Row(fields.clone()), values, Type::record_of(fields))
}

/// Builds a body that uses a value several times, and evaluates it only once.
pub(super) fn sharing(value: Expr, body: impl FnOnce(Expr) -> Result<Expr>) -> Result<Expr> {
    if value.args.is_empty() && !value.waits && !value.is_volatile() {
        return body(value);
    }
    as_operand(value, body)
}

pub(super) fn as_operand(value: Expr, body: impl FnOnce(Expr) -> Result<Expr>) -> Result<Expr> {
    let body = body(value.with_kind(Kind::Operand, Vec::new()))?;
    let ty = body.ty.clone();
    let typmod = body.typmod;
    Ok(Expr::new(Kind::Let, vec![value, body], ty).with_typmod(typmod))
}

fn refuse_sets(construct: &str, exprs: &[Expr]) -> Result<()> {
    match exprs.iter().find_map(|expr| expr.find(&Expr::returns_set)) {
        Some(call) => Err(error!(
            FEATURE_NOT_SUPPORTED,
            "set-returning functions are not allowed in {construct}"
        )
        .at(call.location)),
        None => Ok(()),
    }
}

impl Binder<'_> {
    pub fn expr(&mut self, node: &Node) -> Result<Expr> {
        let expr = self.container(node)?;
        self.confirm_held_value(&expr)?;
        Ok(expr)
    }

    /// Binds an expression of which perhaps only a field or an element is used.
    #[inline]
    fn container(&mut self, node: &Node) -> Result<Expr> {
        let (node, location) = (inner(node)?, naming::location(node));
        self.expression_depth += 1;
        let bound = self.measured(|binder| binder.expr_of_kind(node));
        self.expression_depth -= 1;
        if let Ok(expr) = &bound
            && self.expression_depth == 0
            && !self.failing.is_empty()
        {
            self.note_failure(expr);
        }
        let expr = bound.map_err(|error| error.at(location))?;
        self.rely_on(|it| it.add_type(&expr.ty));
        Ok(self.collated(expr, node).at(location))
    }

    pub(super) fn exprs(&mut self, nodes: &[Node]) -> Result<Vec<Expr>> {
        nodes.iter().map(|node| self.expr(node)).collect()
    }

    pub(super) fn expr_in(&mut self, place: ExprContext, node: &Node) -> Result<Expr> {
        self.in_place(place, |binder| binder.expr(node))
    }

    pub fn call_argument(&mut self, node: &Node) -> Result<Expr> {
        self.forbids_subqueries = Some(CALL_ARGUMENT);
        self.in_level(|binder| binder.expr_in(ExprContext::parameterizing("CALL arguments"), node))
    }

    /// Returns the terms of a clause such as `WHERE`; none if it is absent.
    pub(super) fn condition(
        &mut self,
        place: ExprContext,
        node: Option<&Node>,
    ) -> Result<Vec<Expr>> {
        let Some(node) = node else { return Ok(Vec::new()) };
        let condition = self.expr_in(place, node)?;
        Ok(self.argument_of(place.name, condition, &Type::Bool)?.into_conjuncts())
    }

    pub(super) fn operand(&mut self, node: &Option<Box<Node>>) -> Result<Expr> {
        self.expr(required(node)?)
    }

    fn expr_of_kind(&mut self, node: &NodeEnum) -> Result<Expr> {
        match node {
            NodeEnum::ColumnRef(reference) => self.column_ref(reference),
            NodeEnum::AConst(constant) => {
                self.literal(constant).map(|literal| self.parameterize(constant.location, literal))
            }
            NodeEnum::ParamRef(param) => self.param(param.number),
            NodeEnum::AExpr(operation) if divides_literals(operation) => {
                let division = self.keeping_literals(|binder| binder.operation(operation))?;
                self.note_division(&division);
                Ok(division)
            }
            NodeEnum::AExpr(operation) if wants_constants(operation) => {
                self.keeping_literals(|binder| binder.operation(operation))
            }
            NodeEnum::AExpr(operation) => self.operation(operation),
            NodeEnum::BoolExpr(logic) => self.logic(logic),
            NodeEnum::NullTest(test) => self.null_test(test),
            NodeEnum::BooleanTest(test) => self.boolean_test(test),
            NodeEnum::TypeCast(cast) => self.cast(cast),
            NodeEnum::FuncCall(call) => self.call(call),
            NodeEnum::CaseExpr(case) => self.case(case),
            NodeEnum::CoalesceExpr(call) => self.choice("COALESCE", Kind::Coalesce, &call.args),
            NodeEnum::MinMaxExpr(call) if call.op() == MinMaxOp::IsGreatest => {
                self.choice("GREATEST", Kind::Greatest, &call.args)
            }
            NodeEnum::MinMaxExpr(call) => self.choice("LEAST", Kind::Least, &call.args),
            NodeEnum::SubLink(link) => self.sublink(link),
            NodeEnum::RowExpr(row) => Ok(row_of(self.expanded(&row.args)?)),
            NodeEnum::AArrayExpr(array) => self.array(array, None),
            NodeEnum::AIndirection(path) => self.indirection(path, &path.indirection),
            NodeEnum::SqlvalueFunction(function) => self.niladic(function),
            NodeEnum::CollateClause(clause) => self.collate(clause),
            NodeEnum::GroupingFunc(call) => {
                let call = Expr::new(Kind::Grouping, self.exprs(&call.args)?, Type::Int4);
                self.assign_to_query(call, "grouping", "grouping operations")
            }
            NodeEnum::SetToDefault(_) => {
                bail!(SYNTAX_ERROR, "DEFAULT is not allowed in this context")
            }
            NodeEnum::CurrentOfExpr(_) => Err(SqlError::unsupported("WHERE CURRENT OF")),
            other => Err(SqlError::unsupported(naming::kind(other))),
        }
    }

    fn literal(&self, constant: &AConst) -> Result<Expr> {
        Ok(match &constant.val {
            None => Expr::null(Type::Unknown),
            Some(a_const::Val::Ival(number)) => Expr::constant(number.ival, Type::Int4),
            Some(a_const::Val::Boolval(truth)) => Expr::constant(truth.boolval, Type::Bool),
            Some(a_const::Val::Sval(text)) => Expr::constant(text.sval.as_str(), Type::Unknown),
            Some(a_const::Val::Fval(number)) => match number.fval.parse::<i64>() {
                Ok(whole) if i32::try_from(whole).is_ok() => Expr::constant(whole, Type::Int4),
                Ok(whole) => Expr::constant(whole, Type::Int8),
                Err(_) => Expr::constant(
                    wire::parse_text(self.env.eval, &Type::Numeric, &number.fval)?,
                    Type::Numeric,
                ),
            },
            Some(a_const::Val::Bsval(bits)) => {
                Expr::constant(wire::parse_text(self.env.eval, &Type::Bit, &bits.bsval)?, Type::Bit)
            }
        })
    }

    fn param(&mut self, number: i32) -> Result<Expr> {
        // PL/pgSQL gives a function with a polymorphic result a variable of that type.
        if number == 0
            && let Some(result) = self.find_variable(&["$0"])
        {
            return Ok(result);
        }
        let in_statement = self.forbids_subqueries.is_none_or(|place| place == CALL_ARGUMENT);
        let open = self.variables.is_none() && in_statement && !self.in_stored_sql;
        let most = if open { MAX_PARAMETERS } else { self.found.params.len() };
        let Some(at) = usize::try_from(number - 1).ok().filter(|at| *at < most) else {
            bail!(UNDEFINED_PARAMETER, "there is no parameter ${number}");
        };
        if let Some(variables) = self.variables {
            variables.note_whole(at);
        }
        let params = &mut self.found.params;
        params.resize(params.len().max(at + 1), None);
        let ty = params[at].clone().unwrap_or(Type::Unknown);
        let value = self.variable(at, ty);
        // A routine's arguments and a foreign key's values have been tested already.
        if open && self.reader.is_some() { self.tested_as_input(value) } else { Ok(value) }
    }

    fn logic(&mut self, logic: &BoolExpr) -> Result<Expr> {
        let (kind, name) = match logic.boolop() {
            BoolExprType::AndExpr => (Kind::And, "AND"),
            BoolExprType::OrExpr => (Kind::Or, "OR"),
            _ => (Kind::Not, "NOT"),
        };
        let args = logic.args.iter().map(|arg| {
            let arg = self.expr(arg)?;
            self.argument_of(name, arg, &Type::Bool)
        });
        Ok(Expr::test(kind, args.collect::<Result<_>>()?))
    }

    fn null_test(&mut self, test: &NullTest) -> Result<Expr> {
        let arg = self.operand(&test.arg)?;
        let is_null = test.nulltesttype() == NullTestType::IsNull;
        if matches!(arg.ty, Type::Composite(_) | Type::Record) {
            return Ok(Expr::test(Kind::AllFieldsNull(is_null), vec![arg]));
        }
        let test = Expr::test(Kind::Is(None), vec![arg]);
        Ok(if is_null { test } else { test.negated() })
    }

    fn boolean_test(&mut self, test: &BooleanTest) -> Result<Expr> {
        let (name, truth) = match test.booltesttype() {
            BoolTestType::IsTrue => ("IS TRUE", Some(true)),
            BoolTestType::IsNotTrue => ("IS NOT TRUE", Some(true)),
            BoolTestType::IsFalse => ("IS FALSE", Some(false)),
            BoolTestType::IsNotFalse => ("IS NOT FALSE", Some(false)),
            BoolTestType::IsUnknown => ("IS UNKNOWN", None),
            _ => ("IS NOT UNKNOWN", None),
        };
        let arg = self.operand(&test.arg)?;
        let test = Expr::test(Kind::Is(truth), vec![self.argument_of(name, arg, &Type::Bool)?]);
        Ok(if name.contains("NOT") { test.negated() } else { test })
    }

    fn cast(&mut self, cast: &TypeCast) -> Result<Expr> {
        let (ty, typmod) = self.env.catalog.resolve_type(&self.path, required(&cast.type_name)?)?;
        if let Type::Enum(_) | Type::Composite(_) | Type::Domain(_) = ty.element().unwrap_or(&ty) {
            self.note_use(ty.element().unwrap_or(&ty).oid());
        }
        let arg = required(&cast.arg)?;
        let (base, base_typmod) = ty.base_with(typmod);
        let arg = match (inner(arg)?, base) {
            (NodeEnum::AArrayExpr(array), Type::Array(element)) => {
                self.array(array, Some((element, base_typmod)))?
            }
            (_, Type::Interval) => self.as_interval(arg, base_typmod)?,
            _ => self.expr(arg)?,
        };
        let arg = match (arg.ty.base(), base) {
            (Type::Int4 | Type::Int8, Type::Bit) => {
                let args = vec![arg, Expr::constant(base_typmod, Type::Int4)];
                self.plain_call("pg_catalog", "bit", args, &[])?.with_typmod(base_typmod)
            }
            _ => arg,
        };
        let from = arg.ty.clone();
        let Some(mut converted) = self.try_coerce(arg, &ty, Coercion::Explicit)? else {
            bail!(CANNOT_COERCE, "cannot cast type {from} to {ty}");
        };
        // A `Fit` reads its own modifier, so it can only lose that to a node above it.
        let gets_node = || !self.keeps_casts && self.keeps_cast_of(&converted);
        if typmod < 0 && (!matches!(converted.kind, Kind::Fit { .. }) || gets_node()) {
            converted = self.without_modifier(converted);
        }
        Ok(Binder::fit(converted, typmod, true))
    }

    /// Binds what is cast to an interval, whose modifier decides how a literal is read.
    fn as_interval(&mut self, node: &Node, typmod: i32) -> Result<Expr> {
        let arg = self.keeping_literals(|binder| binder.expr(node))?;
        let (Kind::Const(Value::Text(text)), Type::Unknown) = (&arg.kind, &arg.ty) else {
            return Ok(arg);
        };
        let interval = wire::parse_literal(self.env.eval, &Type::Interval, typmod, text)
            .map_err(|error| error.at(arg.location))?;
        Ok(Expr::constant(interval, Type::Interval).at(arg.location))
    }

    fn case(&mut self, case: &CaseExpr) -> Result<Expr> {
        let Some(subject) = &case.arg else { return self.case_over(case, None) };
        let subject = self.expr(subject)?;
        let subject = self.settle(subject)?;
        refuse_sets("CASE", std::slice::from_ref(&subject))?;
        // Its comparisons cast it, and such a cast must not be taken for a grouping key.
        let may_copy = self.may_copy(&[&subject]);
        let body = |subject| self.case_over(case, Some(subject));
        if may_copy { sharing(subject, body) } else { as_operand(subject, body) }
    }

    fn case_over(&mut self, case: &CaseExpr, subject: Option<Expr>) -> Result<Expr> {
        let mut tests = Vec::new();
        let mut results = Vec::new();
        for branch in each!(case.args, CaseWhen) {
            let mut test = self.operand(&branch.expr)?;
            if let Some(subject) = &subject {
                test = self
                    .operator("=", vec![subject.clone(), test])
                    .map_err(|e| e.at(branch.location))?;
            }
            tests.push(self.argument_of("CASE/WHEN", test, &Type::Bool)?);
            results.push(self.operand(&branch.result)?);
        }
        // PostgreSQL lets the ELSE weigh first in the choice of a type.
        let otherwise = case.defresult.as_ref().map(|node| self.expr(node)).transpose()?;
        results.insert(0, otherwise.unwrap_or_else(|| Expr::null(Type::Unknown)));
        refuse_sets("CASE", &results)?;
        let (mut results, ty, typmod) = self.unify("CASE", results)?;
        let otherwise = results.remove(0);
        let branches = tests.into_iter().zip(results).flat_map(|(test, result)| [test, result]);
        Ok(Expr::new(Kind::Case, branches.chain([otherwise]).collect(), ty).with_typmod(typmod))
    }

    fn choice(&mut self, name: &str, mut kind: Kind, args: &[Node]) -> Result<Expr> {
        let args = self.exprs(args)?;
        let (args, ty, typmod) = self.unify(name, args)?;
        if matches!(kind, Kind::Coalesce) {
            refuse_sets(name, &args)?;
        } else if !ty.is_ordered() {
            bail!(UNDEFINED_FUNCTION, "could not identify a comparison function for type {ty}");
        } else {
            super::coerce::require_known_fields([&ty])?;
            if self.sorts_in_locale(&Vec::from_iter(&args))? {
                kind = Kind::Call(&ledgerline_value::builtin::in_locale_order(name)[0]);
            }
        }
        Ok(Expr::new(kind, args, ty).with_typmod(typmod))
    }

    /// `element` is set if the constructor is cast to an array of that.
    /// `element` is the type and modifier that a cast gives the items.
    fn array(&mut self, array: &AArrayExpr, element: Option<(&Type, i32)>) -> Result<Expr> {
        let items = array.elements.iter().map(|item| match inner(item)? {
            NodeEnum::AArrayExpr(nested) => self.descend(|binder| binder.array(nested, element)),
            _ => match element {
                Some((Type::Interval, typmod)) if typmod >= 0 => self.as_interval(item, typmod),
                _ => self.expr(item),
            },
        });
        let items = items.collect::<Result<Vec<_>>>()?;
        let Some((element, _)) = element else {
            if items.is_empty() {
                return Err(error!(INDETERMINATE_DATATYPE, "cannot determine type of empty array")
                    .with_hint(
                        "Explicitly cast to the desired type, for example ARRAY[]::integer[].",
                    ));
            }
            let (items, ty, typmod) = self.unify("ARRAY", items)?;
            return Ok(Expr::new(Kind::Array, items, ty.array()).with_typmod(typmod));
        };
        let ty = element.clone().array();
        let nested = items.iter().any(|item| matches!(item.ty, Type::Array(_)));
        let each = if nested { &ty } else { element };
        let items = items.into_iter().map(|item| self.coerce(item, each, Coercion::Explicit));
        let items = items.collect::<Result<Vec<_>>>()?;
        Ok(match items.is_empty() && !self.keeps_casts {
            true => Expr::constant(Value::array([]), ty),
            false => Expr::new(Kind::Array, items, ty),
        })
    }

    /// Binds the subscripts and field names that follow a value. `steps` are all of the path's, or
    /// those before its `.*`.
    fn indirection(&mut self, path: &AIndirection, mut steps: &[Node]) -> Result<Expr> {
        let mut value = self.container(required(&path.arg)?)?;
        while let Some(step) = steps.first() {
            let subscripts = steps.iter().map_while(|step| match &step.node {
                Some(NodeEnum::AIndices(indices)) => Some(&**indices),
                _ => None,
            });
            let subscripts: Vec<_> = subscripts.collect();
            steps = &steps[subscripts.len().max(1)..];
            value = match inner(step)? {
                NodeEnum::AIndices(_) => self.subscript(value.into_base(), &subscripts)?,
                NodeEnum::String(name) => {
                    self.note_named_field(&value.ty, &name.sval);
                    self.confirm_held_field(&value, &name.sval)?;
                    field_of(self.for_fields(&value), &name.sval)
                        .ok_or_else(|| no_field(&value.ty, &name.sval))?
                }
                _ => return Err(SqlError::unsupported("row expansion via \"*\" here")),
            };
            check_depth(value.depth())?;
        }
        Ok(value)
    }

    pub(super) fn array_subscript(&mut self, node: &Node) -> Result<Expr> {
        let subscript = self.expr(node)?;
        (self.try_coerce(subscript, &Type::Int4, Coercion::Assignment)?)
            .ok_or_else(|| error!(DATATYPE_MISMATCH, "array subscript must have type integer"))
    }

    pub(super) fn json_subscript(&mut self, node: &Node) -> Result<Expr> {
        let subscript = self.expr(node)?;
        let ty = if subscript.ty.base().is_integer() { Type::Int4 } else { Type::Text };
        (self.try_coerce(subscript, &ty, Coercion::Implicit)?)
            .ok_or_else(|| error!(DATATYPE_MISMATCH, "jsonb subscript must be integer or text"))
    }

    pub(super) fn subscript(&mut self, value: Expr, subscripts: &[&AIndices]) -> Result<Expr> {
        let is_slice = subscripts.iter().any(|indices| indices.is_slice);
        if value.ty == Type::Jsonb && !is_slice {
            let mut path = Vec::new();
            for indices in subscripts {
                let key = self.json_subscript(required(&indices.uidx)?)?;
                path.push(self.coerce(key, &Type::Text, Coercion::Assignment)?);
            }
            let path = Expr::new(Kind::Array, path, Type::Text.array());
            return self.operator("#>", vec![value, path]);
        }
        // A `name` is an array of `"char"` from 0, which is how pg_dump tells array types.
        if let (Type::Name, [indices], false) = (&value.ty, subscripts, is_slice) {
            let one = || Expr::constant(1, Type::Int4);
            let at = self.array_subscript(required(&indices.uidx)?)?;
            let from = self.operator("+", vec![at, one()])?;
            let letter = self.plain_call("pg_catalog", "substr", vec![value, from, one()], &[])?;
            return self.coerce(letter, &Type::Char, Coercion::Explicit);
        }
        let Some(element) = value.ty.element().cloned() else {
            bail!(
                DATATYPE_MISMATCH,
                "cannot subscript type {} because it does not support subscripting",
                value.ty
            );
        };
        let typmod = value.typmod;
        let mut args = vec![value];
        let mut given = Vec::new();
        for indices in subscripts {
            let from_one = is_slice && !indices.is_slice;
            args.extend(from_one.then(|| Expr::constant(1, Type::Int4)));
            for bound in indices.lidx.iter().chain(&indices.uidx) {
                args.push(self.array_subscript(bound)?);
            }
            given.push((from_one || indices.lidx.is_some(), indices.uidx.is_some()));
        }
        let (kind, ty) =
            if is_slice { (Kind::Slice(given), element.array()) } else { (Kind::Element, element) };
        Ok(Expr::new(kind, args, ty).with_typmod(typmod))
    }

    /// Returns the columns that the node stands for, if it is `*`, `name.*` or `(record).*`.
    pub(super) fn star(&mut self, node: &Node) -> Result<Option<Vec<(String, Expr)>>> {
        match inner(node)? {
            NodeEnum::ColumnRef(reference) if is_star(reference) => {
                let columns =
                    self.expand_star(reference).map_err(|error| error.at(reference.location))?;
                Ok(Some(
                    columns
                        .into_iter()
                        .map(|(name, expr)| (name, expr.at(reference.location)))
                        .collect(),
                ))
            }
            NodeEnum::AIndirection(path) => match path.indirection.split_last() {
                Some((Node { node: Some(NodeEnum::AStar(_)) }, steps)) => {
                    let record = self.indirection(path, steps)?;
                    self.expand_record(&record).map(Some)
                }
                _ => Ok(None),
            },
            _ => Ok(None),
        }
    }

    /// Binds a list of expressions, in which stars are expanded.
    pub(super) fn expanded(&mut self, nodes: &[Node]) -> Result<Vec<Expr>> {
        let mut exprs = Vec::new();
        for node in nodes {
            match self.star(node)? {
                Some(columns) => exprs.extend(columns.into_iter().map(|(_, expr)| expr)),
                None => exprs.push(self.expr(node)?),
            }
            check_width("ROW expressions", exprs.len())?;
        }
        Ok(exprs)
    }

    fn niladic(&mut self, function: &SqlValueFunction) -> Result<Expr> {
        use SqlValueFunctionOp::*;
        let (name, ty) = match function.op() {
            SvfopCurrentDate => ("now", Type::Date),
            SvfopCurrentTimestamp | SvfopCurrentTimestampN => ("now", Type::TimestampTz),
            SvfopLocaltime | SvfopLocaltimeN => ("now", Type::Time),
            SvfopLocaltimestamp | SvfopLocaltimestampN => ("now", Type::Timestamp),
            SvfopCurrentRole | SvfopCurrentUser | SvfopUser => ("current_user", Type::Name),
            SvfopSessionUser => ("session_user", Type::Name),
            SvfopCurrentCatalog => ("current_database", Type::Name),
            SvfopCurrentSchema => ("current_schema", Type::Name),
            _ => return Err(SqlError::unsupported("type time with time zone")),
        };
        let call = self.plain_call("pg_catalog", name, Vec::new(), &[])?;
        Ok(Binder::fit(self.coerce(call, &ty, Coercion::Explicit)?, function.typmod, true))
    }

    /// Binds a `COLLATE` clause. It may change the letters and the order, and no value.
    fn collate(&mut self, clause: &CollateClause) -> Result<Expr> {
        let arg = self.operand(&clause.arg)?;
        let ty = arg.ty.innermost();
        if !matches!(ty.category(), Category::String | Category::Unknown) {
            bail!(DATATYPE_MISMATCH, "collations are not supported by type {}", arg.ty);
        }
        self.dropped_collate = true;
        let collation =
            ledgerline_catalog::Collation::named(&strings(&clause.collname), &Type::Text)?;
        let arg = arg.with_collation(collation.map(super::collations::Derived::written));
        // A grouping set may have `a` and not `a COLLATE "C"`, so there the two must differ.
        let is_of_sets = self.levels.last().is_some_and(|level| level.keeps_casts)
            || self.is_read_from_sets(&arg);
        let collation = collation.filter(|_| is_of_sets && arg.ty != Type::Unknown);
        let (Some(collation), Some(kept)) = (collation, &mut self.kept_collates) else {
            return Ok(arg);
        };
        *kept += 1;
        let cast = Kind::Cast(Cast::to_collation(&arg.ty, collation.oid()));
        let (ty, typmod, location) = (arg.ty.clone(), arg.typmod, arg.location);
        Ok(Expr::new(cast, vec![arg], ty).with_typmod(typmod).at(location))
    }
}

fn no_field(ty: &Type, name: &str) -> SqlError {
    match ty {
        Type::Composite(_) | Type::Record if ty.oid() == Type::Record.oid() => {
            error!(UNDEFINED_COLUMN, "could not identify column \"{name}\" in record data type")
        }
        Type::Composite(_) => {
            error!(UNDEFINED_COLUMN, "column \"{name}\" not found in data type {ty}")
        }
        _ => error!(
            WRONG_OBJECT_TYPE,
            "column notation .{name} applied to type {ty}, which is not a composite type"
        ),
    }
}
