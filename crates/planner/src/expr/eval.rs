//! Evaluating an expression that never has to wait.

use std::mem::discriminant;
use std::sync::Arc;

use ledgerline_value::{
    self as value, Array, Body, Builtin, Comparison, IntOp, Jsonb, Result, SqlError, Type, Value,
    apply_typmod, bail,
};
use smallvec::SmallVec;

use super::FieldsInLocale;
use super::{Expr, Kind};
use ledgerline_value::panics::pure;

/// All that an expression can refer to.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    pub row: &'a [Value],
    pub params: &'a [Value],
    pub outer: &'a [Value],
    pub operand: &'a Value,
    pub env: &'a value::Context,
}

impl<'a> Scope<'a> {
    pub fn empty(env: &'a value::Context) -> Scope<'a> {
        Scope { row: &[], params: &[], outer: &[], operand: &Value::Null, env }
    }
}

/// Borrows a leaf's value, and computes any other.
macro_rules! value_of {
    ($name:ident = $expr:expr, $scope:expr) => {
        let computed;
        let $name = match $expr.leaf($scope) {
            Some(value) => value,
            None => {
                computed = $expr.compute($scope)?;
                &computed
            }
        };
    };
}

impl Expr {
    #[inline(always)]
    fn leaf<'a>(&'a self, scope: &Scope<'a>) -> Option<&'a Value> {
        match &self.kind {
            Kind::Slot(at) => Some(&scope.row[*at]),
            Kind::Param(at) => Some(&scope.params[*at]),
            Kind::Const(value) => Some(value),
            _ => None,
        }
    }

    #[inline]
    pub fn eval(&self, scope: &Scope<'_>) -> Result<Value> {
        match self.leaf(scope) {
            // Most values are integers, and this saves them the jump through `clone`.
            Some(Value::Int(number)) => Ok(Value::Int(*number)),
            Some(value) => Ok(value.clone()),
            None => self.compute(scope),
        }
    }

    /// Evaluates the expression as a condition. Returns `None` for null.
    #[inline]
    pub fn truth(&self, scope: &Scope<'_>) -> Result<Option<bool>> {
        if let Kind::Compare(comparison) = self.kind {
            value_of!(left = self.args[0], scope);
            value_of!(right = self.args[1], scope);
            return compare(comparison, left, right);
        }
        value_of!(value = self, scope);
        Ok(value.as_bool())
    }

    /// Whether a row passes it as a condition. Unlike the value of an `AND`, that is settled by the
    /// first term that is null, so the later terms are not computed for a row that it drops.
    #[inline]
    pub fn holds(&self, scope: &Scope<'_>) -> Result<bool> {
        match self.kind {
            Kind::And => self.all_hold(scope),
            _ => Ok(self.truth(scope)? == Some(true)),
        }
    }

    /// Whether an `AND`, an `OR` or a `COALESCE` has this operand's value, whatever the later ones give.
    pub fn is_decided_by(&self, operand: &Value) -> bool {
        match self.kind {
            Kind::And => operand.as_bool() == Some(false),
            Kind::Or => operand.as_bool() == Some(true),
            Kind::Coalesce => !operand.is_null(),
            _ => false,
        }
    }

    fn all_hold(&self, scope: &Scope<'_>) -> Result<bool> {
        for term in &self.args {
            if !term.holds(scope)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn compute(&self, scope: &Scope<'_>) -> Result<Value> {
        let args = &self.args[..];
        match &self.kind {
            Kind::Outer(id) => scope.outer.get(id.0).cloned().ok_or_else(unplanned),
            Kind::Operand => Ok(scope.operand.clone()),
            Kind::Compare(_) => Ok(self.truth(scope)?.into()),
            Kind::Trial => Ok(args[0].holds(scope).unwrap_or(true).into()),
            Kind::Int(operation, _) => {
                let mut failure = None;
                match (self.arithmetic(operation, scope, &mut failure), failure) {
                    (_, Some(error)) => Err(error),
                    (number, None) => Ok(number.map_or(Value::Null, Value::Int)),
                }
            }
            Kind::And | Kind::Or => {
                let decisive = matches!(self.kind, Kind::Or);
                let mut result = Some(!decisive);
                for arg in args {
                    match arg.truth(scope)? {
                        Some(truth) if truth == decisive => return Ok(decisive.into()),
                        Some(_) => {}
                        None => result = None,
                    }
                }
                Ok(result.into())
            }
            Kind::Case | Kind::Guarded => {
                for branch in args.chunks_exact(2) {
                    if branch[0].truth(scope)? == Some(true) {
                        return branch[1].eval(scope);
                    }
                }
                args[args.len() - 1].eval(scope)
            }
            Kind::Coalesce => {
                for arg in args {
                    let value = arg.eval(scope)?;
                    if !value.is_null() {
                        return Ok(value);
                    }
                }
                Ok(Value::Null)
            }
            Kind::Let => {
                value_of!(operand = args[0], scope);
                args[1].eval(&Scope { operand, ..*scope })
            }
            // A constant array is shared by all who run the plan, so it is not cloned.
            Kind::Quantified { operator, all } => {
                value_of!(left = args[0], scope);
                value_of!(array = args[1], scope);
                quantified(operator, *all, left, array, scope.env)
            }
            Kind::Element if args.len() == 2 => {
                value_of!(array = args[0], scope);
                value_of!(subscript = args[1], scope);
                let found = array.as_array().zip(subscript.as_int());
                scope.env.holdings.admit(found.map_or(Value::Null, |(array, at)| array.get(&[at])))
            }
            Kind::Call(function) if args.len() == 2 => {
                value_of!(left = args[0], scope);
                value_of!(right = args[1], scope);
                if let (Value::Numeric(a), Value::Numeric(b)) = (left, right)
                    && let Some(result) = a.small_arithmetic(function.name, b)
                {
                    return Ok(Value::Numeric(result));
                }
                self.apply(&[left.clone(), right.clone()], scope.env)
            }
            _ if args.len() == 1 => {
                value_of!(only = args[0], scope);
                self.apply(std::slice::from_ref(only), scope.env)
            }
            _ => self.apply_to_args(scope),
        }
    }

    /// Applies an integer operator. Nested ones pass their results in registers, and not
    /// through memory as `Result<Value>`. `None` is null, unless `failure` has been set.
    fn arithmetic(
        &self,
        operation: &IntOp,
        scope: &Scope<'_>,
        failure: &mut Option<SqlError>,
    ) -> Option<i64> {
        let left = self.args[0].integer(scope, failure);
        if left.is_none() && failure.is_some() {
            return None;
        }
        let right = self.args[1].integer(scope, failure);
        operation.apply(left?, right?).map_err(|error| *failure = Some(error)).ok()
    }

    #[inline(always)]
    fn integer(&self, scope: &Scope<'_>, failure: &mut Option<SqlError>) -> Option<i64> {
        let number = |value: &Value| if let Value::Int(it) = value { Some(*it) } else { None };
        match (self.leaf(scope), &self.kind) {
            (Some(value), _) => number(value),
            (None, Kind::Int(operation, _)) => self.arithmetic(operation, scope, failure),
            (None, _) => number(&self.compute(scope).map_err(|error| *failure = Some(error)).ok()?),
        }
    }

    #[inline(never)]
    fn apply_to_args(&self, scope: &Scope<'_>) -> Result<Value> {
        let mut values = SmallVec::<[Value; 4]>::new();
        for arg in &self.args {
            values.push(arg.eval(scope)?);
        }
        self.apply(&values, scope.env)
    }

    /// Computes this node from its arguments' values. It serves the kinds that need all those
    /// values, and nothing else.
    pub fn apply(&self, args: &[Value], env: &value::Context) -> Result<Value> {
        env.holdings.admit(match &self.kind {
            Kind::Among(_) if args[0].is_null() => Value::Null,
            Kind::Among(items) => items.binary_search(&args[0]).is_ok().into(),
            Kind::Not => args[0].as_bool().map(|truth| !truth).into(),
            Kind::Is(None) => args[0].is_null().into(),
            Kind::Is(truth) => (args[0].as_bool() == *truth).into(),
            Kind::AllFieldsNull(null) => match args[0].as_record() {
                Some(record) => record.values.iter().all(|field| field.is_null() == *null).into(),
                None => (args[0].is_null() == *null).into(),
            },
            Kind::Compare(comparison) => compare(*comparison, &args[0], &args[1])?.into(),
            Kind::CompareRows(comparison, in_locale) => {
                let (left, right) = args.split_at(args.len() / 2);
                check_items(left, right)?;
                compare_rows_in(*in_locale, *comparison, left, right).into()
            }
            Kind::Distinct(equality) => match (args[0].is_null(), args[1].is_null()) {
                (false, false) => {
                    check_fields(&args[0], &args[1])?;
                    (!call_scalar(equality, args, env)?.is_true()).into()
                }
                (left, right) => (left != right).into(),
            },
            Kind::Quantified { operator, all } => {
                quantified(operator, *all, &args[0], &args[1], env)?
            }
            Kind::Int(_, function) | Kind::Call(function) => call_scalar(function, args, env)?,
            Kind::Cast(cast) => pure(|| cast.apply(env, args[0].clone()))?,
            Kind::Fit { explicit } => {
                apply_typmod(args[0].clone(), &self.ty, self.typmod, *explicit)?
            }
            Kind::Domain(rules) => rules.test(&args[0], env).map(|()| args[0].clone())?,
            Kind::Greatest | Kind::Least => {
                let wanted = match self.kind {
                    Kind::Greatest => Comparison::Gt,
                    _ => Comparison::Lt,
                };
                let known = args.iter().filter(|arg| !arg.is_null());
                let best = known.reduce(|a, b| if wanted.holds(b.cmp(a)) { b } else { a });
                best.cloned().unwrap_or_default()
            }
            // An item's type need not be this one: the planner may have put an `integer[]` expression
            // in the place of a column that was read as `bigint[]`.
            Kind::Array if self.args.first().is_some_and(|it| matches!(it.ty, Type::Array(_))) => {
                Array::stack(args)?.into()
            }
            Kind::Array => Value::array(args.iter().cloned()).bounded()?,
            Kind::Row(fields) => Value::record(fields.clone(), args.to_vec()).bounded()?,
            Kind::Field(at) => {
                args[0].as_record().and_then(|row| row.values.get(*at)).cloned().unwrap_or_default()
            }
            Kind::Element => match (args[0].as_array(), integers(&args[1..])) {
                (Some(array), Some(subscripts)) => array.get(&subscripts),
                _ => Value::Null,
            },
            Kind::Slice(given) => match (args[0].as_array(), integers(&args[1..])) {
                (Some(array), Some(bounds)) => {
                    let mut bounds = bounds.into_iter();
                    let mut next = |given: bool| if given { bounds.next() } else { None };
                    let pairs = given.iter().map(|&(low, high)| (next(low), next(high)));
                    array.slice(&pairs.collect::<Vec<_>>()).into()
                }
                _ => Value::Null,
            },
            Kind::SetElement => {
                let Some(subscripts) = integers(&args[1..args.len() - 1]) else {
                    bail!(NULL_VALUE_NOT_ALLOWED, "array subscript in assignment must not be null");
                };
                let mut array = args[0].as_array().cloned().unwrap_or_default();
                array.set(&subscripts, args[args.len() - 1].clone())?;
                Value::Array(Arc::new(array))
            }
            Kind::SetSlice(low, high) => {
                let Some(bounds) = integers(&args[1..args.len() - 1]) else {
                    bail!(NULL_VALUE_NOT_ALLOWED, "array subscript in assignment must not be null");
                };
                let Some(source) = args[args.len() - 1].as_array() else {
                    return Ok(args[0].clone());
                };
                let mut array = args[0].as_array().cloned().unwrap_or_default();
                array.set_slice(
                    [low.then(|| bounds[bounds.len() - 1]), high.then(|| bounds[0])],
                    source,
                )?;
                array.into()
            }
            Kind::Partition(map) => map.oid_for(args).into(),
            Kind::SetJsonPath => {
                set_json_path(&args[0], &args[1..args.len() - 1], &args[args.len() - 1])?
            }
            _ => return Err(unplanned()),
        })
    }
}

/// Performs the assignment `json[a][b] = value`, and returns the new document.
pub fn set_json_path(json: &Value, path: &[Value], value: &Value) -> Result<Value> {
    let json = if let Value::Jsonb(json) = json { Some(&***json) } else { None };
    let value = if let Value::Jsonb(value) = value { Jsonb::clone(value) } else { Jsonb::Null };
    Jsonb::with_subscript(json, path, value).map(Value::from)
}

fn unplanned() -> SqlError {
    SqlError::internal("an expression was left unplanned")
}

fn integers(values: &[Value]) -> Option<SmallVec<[i64; 4]>> {
    values.iter().map(Value::as_int).collect()
}

#[inline(always)]
fn compare(comparison: Comparison, left: &Value, right: &Value) -> Result<Option<bool>> {
    Ok(match (left, right) {
        (Value::Int(a), Value::Int(b)) => Some(comparison.holds(a.cmp(b))),
        (Value::Null, _) | (_, Value::Null) => None,
        _ => {
            check_fields(left, right)?;
            Some(comparison.holds(left.cmp(right)))
        }
    })
}

/// Fails for two records whose order would be decided by fields of unlike types, such as `1` and `1.0`.
/// The binder cannot tell that of a function's `record`.
fn check_fields(left: &Value, right: &Value) -> Result<()> {
    let (left, right) = match (left, right) {
        (Value::Record(left), Value::Record(right)) => (&left.values, &right.values),
        (Value::Array(left), Value::Array(right)) => {
            return check_items(left.items(), right.items());
        }
        _ => return Ok(()),
    };
    match left.iter().zip(right).find(|(a, b)| a != b) {
        None if left.len() == right.len() => Ok(()),
        Some((Value::Null, _) | (_, Value::Null)) => Ok(()),
        Some((a, b)) if discriminant(a) == discriminant(b) => check_fields(a, b),
        _ => bail!(
            DATATYPE_MISMATCH,
            "cannot compare records whose columns differ in type or number"
        ),
    }
}

/// The same for the first pair that differs.
fn check_items(left: &[Value], right: &[Value]) -> Result<()> {
    left.iter().zip(right).find(|(a, b)| a != b).map_or(Ok(()), |(a, b)| check_fields(a, b))
}

/// Compares two row constructors as SQL does. A null ends an ordering at once, but a later
/// difference still decides equality.
pub fn compare_rows(comparison: Comparison, left: &[Value], right: &[Value]) -> Option<bool> {
    compare_rows_in(FieldsInLocale::default(), comparison, left, right)
}

fn compare_rows_in(
    in_locale: FieldsInLocale,
    comparison: Comparison,
    left: &[Value],
    right: &[Value],
) -> Option<bool> {
    let mut unknown = false;
    for (at, (a, b)) in left.iter().zip(right).enumerate() {
        if a.is_null() || b.is_null() {
            if !matches!(comparison, Comparison::Eq | Comparison::Ne) {
                return None;
            }
            unknown = true;
        } else if a != b {
            let order =
                if in_locale.contains(at) { value::collation::compare(a, b) } else { a.cmp(b) };
            return Some(comparison.holds(order));
        }
    }
    (!unknown).then_some(comparison.holds(std::cmp::Ordering::Equal))
}

#[inline]
pub fn call_scalar(function: &Builtin, args: &[Value], env: &value::Context) -> Result<Value> {
    match function.body {
        _ if function.strict && args.iter().any(Value::is_null) => Ok(Value::Null),
        Body::Scalar(body) => pure(|| body(env, args)),
        _ => Err(SqlError::internal(format!("{} was called as a scalar", function.name))),
    }
}

fn quantified(
    operator: &Builtin,
    all: bool,
    left: &Value,
    array: &Value,
    env: &value::Context,
) -> Result<Value> {
    let Some(array) = array.as_array() else { return Ok(Value::Null) };
    let mut result = Some(all);
    for item in array.items() {
        let truth = match operator.comparison {
            Some(comparison) => compare(comparison, left, item)?,
            None => call_scalar(operator, &[left.clone(), item.clone()], env)?.as_bool(),
        };
        match truth {
            Some(truth) if truth != all => return Ok(truth.into()),
            Some(_) => {}
            None => result = None,
        }
    }
    Ok(result.into())
}
