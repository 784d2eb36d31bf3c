//! Binding calls of functions and aggregates.

use std::borrow::Cow;
use std::sync::Arc;

use ledgerline_value::{
    Body, Builtin, Coercion, Field, Result, Signature, SqlError, Type, Value, Volatility, bail,
    builtin, error, resolve_function,
};
use pg_query::NodeEnum;
use pg_query::protobuf::{FuncCall, Node};

use super::coerce::{require_known_fields, uncast};
use super::operator::applied;
use super::scope::field_of;
use super::shared_keys::varies;
use super::{Binder, Place, each, malformed, strings};
use crate::catalog::{self, Privileges};
use crate::expr::{AggregateCall, Expr, Kind};
use crate::system;

/// The built-in functions that compare values of any type.
const COMPARING_FUNCTIONS: [&str; 7] = [
    "array_position",
    "array_positions",
    "array_remove",
    "array_replace",
    "max",
    "min",
    "width_bucket",
];

enum Callee<'c> {
    Builtin(&'static Builtin),
    System(&'static system::Function),
    /// With the parameter that each argument is for.
    Routine(&'c Arc<catalog::Function>, Vec<usize>),
    /// A variadic one, whose last parameter takes all the arguments that are left.
    Gathering(&'c Arc<catalog::Function>),
}

type Candidate<'c> = (Option<Callee<'c>>, Cow<'c, Signature>);

/// The aggregates that are written with `WITHIN GROUP`.
fn is_ordered_set(name: &str) -> bool {
    matches!(name, "percentile_cont" | "percentile_disc" | "mode")
}

/// The parameter for each of `count` arguments, of which the last have names. `None` unless every
/// other parameter has a default.
fn match_parameters(
    function: &catalog::Function,
    count: usize,
    names: &[&str],
) -> Option<Vec<usize>> {
    let inputs: Vec<_> = function.inputs().collect();
    let mut order: Vec<_> = (0..count - names.len()).collect();
    for name in names {
        let at =
            inputs.iter().position(|input| input.name == *name).filter(|at| !order.contains(at))?;
        order.push(at);
    }
    let mut left_out = inputs.iter().enumerate().filter(|(at, _)| !order.contains(at));
    (count <= inputs.len() && left_out.all(|(_, input)| input.default.is_some())).then_some(order)
}

/// `enum_first`, `enum_last` and `enum_range`, which look only at their argument's type.
fn enum_labels(name: &str, args: &[Expr]) -> Result<Option<Expr>> {
    let Some(ty @ Type::Enum(definition)) = args.first().map(|arg| &arg.ty) else {
        return Ok(None);
    };
    let mut labels = definition.labels.iter().cloned().map(Value::Enum);
    Ok(Some(match (name, args.len()) {
        ("enum_first", 1) => Expr::constant(labels.next(), ty.clone()),
        ("enum_last", 1) => Expr::constant(labels.next_back(), ty.clone()),
        ("enum_range", 1) => Expr::constant(Value::array(labels), ty.clone().array()),
        ("enum_range", 2) => return Err(SqlError::unsupported("enum_range between two labels")),
        _ => return Ok(None),
    }))
}

/// The last argument of a built-in that makes rows of a given type, since it sees only values.
fn shape_of(function: &str, ty: &Type) -> Result<Expr> {
    match ty {
        Type::Composite(row) => {
            Ok(Expr::constant(Value::record(row.fields.clone(), Vec::new()), Type::Record))
        }
        Type::Record => Err(SqlError::unsupported(format!("{function} of an unnamed row type"))),
        _ => Ok(Expr::null(Type::Record)),
    }
}

fn row_type(columns: &Arc<[Field]>, declared: Type) -> Type {
    if columns.len() > 1 { Type::record_of(columns.clone()) } else { declared }
}

impl Binder<'_> {
    pub(super) fn call(&mut self, call: &FuncCall) -> Result<Expr> {
        if call.agg_order.is_empty() {
            return self.call_by_name(call);
        }
        // Its sort keys are matched against its arguments.
        self.without_any_hoisting(|binder| binder.call_by_name(call))
    }

    fn call_by_name(&mut self, call: &FuncCall) -> Result<Expr> {
        let (schema, name) = match strings(&call.funcname)[..] {
            [name] => ("", name),
            [.., schema, name] => (schema, name),
            [] => return Err(malformed()),
        };
        let (mut args, names) = self.arguments(&call.args)?;
        let given = self.choices().map(|_| args.iter().map(|arg| arg.ty.clone()));
        let given: Vec<_> = given.into_iter().flatten().collect();
        if call.func_variadic {
            if let Some(bound) = self.with_array(schema, name, &args, &names)? {
                self.note_call(call, &given, &names, &bound);
                return self.as_function(call, name, bound);
            }
            let spread = args.pop().filter(|last| matches!(last.kind, Kind::Array));
            args.extend(
                spread.ok_or_else(|| SqlError::unsupported("VARIADIC with a computed array"))?.args,
            );
        }
        let is_builtin = matches!(schema, "" | "pg_catalog");
        if let Some(window) = &call.over
            && is_builtin
            && let Some((function, args, ty)) = self.window_function(name, &args)?
        {
            if call.agg_distinct || call.agg_filter.is_some() || !call.agg_order.is_empty() {
                return Err(SqlError::unsupported(format!(
                    "DISTINCT, FILTER or ORDER BY for {name}"
                )));
            }
            return self.over(function, args, ty, window);
        }
        if let ("pg_typeof", [arg], true) = (name, &args[..], is_builtin) {
            self.require_known_type(arg)?;
            // The argument stays, since it may hold an aggregate or fail.
            let oid = Expr::constant(arg.ty.oid(), Type::Oid);
            let ty = self.coerce(oid, &Type::RegType, Coercion::Explicit)?;
            return Ok(Expr::new(Kind::Let, vec![args.remove(0), ty], Type::RegType));
        }
        if is_builtin && let Some(labels) = enum_labels(name, &args)? {
            let ty = labels.ty.clone();
            return Ok(Expr::new(Kind::Let, vec![args.remove(0), labels], ty));
        }
        if call.agg_within_group {
            if !is_ordered_set(name) {
                return Err(SqlError::unsupported(format!("{name} WITHIN GROUP")));
            }
            let sorted = each!(call.agg_order, SortBy).map(|key| self.operand(&key.node));
            args.splice(0..0, sorted.collect::<Result<Vec<_>>>()?);
        }

        if is_builtin
            && call.over.is_none()
            && self.window_function(name, &args).is_ok_and(|f| f.is_some())
        {
            bail!(WRONG_OBJECT_TYPE, "window function {name} requires an OVER clause");
        }
        let written = if call.agg_order.is_empty() { Vec::new() } else { args.clone() };
        let bound = self.plain_call(schema, name, args, &names)?;
        self.note_call(call, &given, &names, &bound);
        if let Kind::Call(function @ Builtin { body: Body::Aggregate(_), .. }) = bound.kind {
            return self.aggregate(call, function, &written, bound.args, bound.ty);
        }
        self.as_function(call, name, bound)
    }

    /// For an argument whose type decides the answer.
    fn require_known_type(&self, arg: &Expr) -> Result<()> {
        if holds_rows(&arg.ty) && self.variables.is_some_and(|it| it.has_read_untyped_row()) {
            return Err(SqlError::unsupported(
                "using the type of a NEW or OLD that was given a record",
            )
            .with_hint("Assign it a variable of a table's row type."));
        }
        Ok(())
    }

    /// `f(VARIADIC array)`, if `f` is a user's function, which takes the array as it is.
    fn with_array(
        &mut self,
        schema: &str,
        name: &str,
        args: &[Expr],
        names: &[&str],
    ) -> Result<Option<Expr>> {
        let functions = self.cx.catalog.find_functions(&self.path, schema, name)?;
        match functions[..] {
            [] => Ok(None),
            [function] if names.is_empty() => {
                let types: Vec<_> = args.iter().map(|arg| arg.ty.clone()).collect();
                let chosen = resolve_function(name, [((), &function.signature())], &types)?;
                let order: Vec<_> = (0..args.len()).collect();
                let args = self.coerce_all(args.to_vec(), &chosen.args)?;
                self.volatile_calls += usize::from(function.volatility == Volatility::Volatile);
                self.routine_call(function, args, &order, chosen.returns).map(Some)
            }
            _ => Err(SqlError::unsupported(
                "VARIADIC with named arguments or an overloaded function",
            )),
        }
    }

    /// Checks a call that turned out to be no aggregate's.
    fn as_function(&mut self, call: &FuncCall, name: &str, bound: Expr) -> Result<Expr> {
        let clauses = [
            (call.agg_star, "*"),
            (call.agg_distinct, "DISTINCT"),
            (!call.agg_order.is_empty(), "ORDER BY"),
            (call.agg_filter.is_some(), "FILTER"),
            (call.over.is_some(), "OVER"),
        ];
        if let Some((_, clause)) = clauses.into_iter().find(|(given, _)| *given) {
            bail!(WRONG_OBJECT_TYPE, "{clause} specified, but {name} is not an aggregate function");
        }
        let place = self.level().place;
        if bound.returns_set() && !place.sets {
            self.found.needs_plan = true;
            bail!(
                FEATURE_NOT_SUPPORTED,
                "set-returning functions are not allowed in {}",
                place.name
            );
        }
        Ok(bound)
    }

    /// With the names of the last ones, where they have names.
    fn arguments<'n>(&mut self, nodes: &'n [Node]) -> Result<(Vec<Expr>, Vec<&'n str>)> {
        const MAX_ARGUMENTS: usize = 100;
        if nodes.len() > MAX_ARGUMENTS {
            bail!(
                TOO_MANY_ARGUMENTS,
                "cannot pass more than {MAX_ARGUMENTS} arguments to a function"
            );
        }
        let (mut args, mut names) = (Vec::new(), Vec::new());
        for node in nodes {
            match &node.node {
                Some(NodeEnum::NamedArgExpr(named)) if names.contains(&named.name.as_str()) => {
                    bail!(SYNTAX_ERROR, "argument name \"{}\" used more than once", named.name)
                }
                Some(NodeEnum::NamedArgExpr(named)) => {
                    names.push(named.name.as_str());
                    args.push(self.operand(&named.arg)?);
                }
                _ if names.is_empty() => args.push(self.expr(node)?),
                _ => bail!(SYNTAX_ERROR, "positional argument cannot follow named argument"),
            }
        }
        Ok((args, names))
    }

    /// Chooses among the built-in, system and user functions of a name. An aggregate comes back as a
    /// plain call.
    pub(super) fn plain_call(
        &mut self,
        schema: &str,
        name: &str,
        mut args: Vec<Expr>,
        names: &[&str],
    ) -> Result<Expr> {
        let catalog = &self.cx.catalog;
        let mut candidates: Vec<Candidate<'_>> = Vec::new();
        if matches!(schema, "" | "pg_catalog" | "information_schema") {
            let builtins = builtin::functions(name).iter();
            candidates
                .extend(builtins.map(|f| (Some(Callee::Builtin(f)), Cow::Borrowed(&f.signature))));
            let system = system::functions(name).iter();
            candidates
                .extend(system.map(|f| (Some(Callee::System(f)), Cow::Borrowed(&f.signature))));
            if !names.is_empty() && !candidates.is_empty() {
                args = self.in_positions(name, args, names)?;
                return self.plain_call(schema, name, args, &[]);
            }
        } else if catalog.schema_named(schema).is_none() && schema != "pg_temp" {
            bail!(INVALID_SCHEMA_NAME, "schema \"{schema}\" does not exist");
        }
        for function in catalog.find_callees(&self.path, schema, name)? {
            if self.stored_uses.as_ref().is_some_and(|uses| !uses.contains(&function.oid)) {
                continue;
            }
            if function.variadic {
                let Signature { mut params, returns, .. } = function.signature();
                params
                    .last_mut()
                    .into_iter()
                    .for_each(|last| *last = last.element().unwrap_or(last).clone());
                let signature = Signature { variadic: true, ..Signature::new(params, returns) };
                candidates.extend(
                    names
                        .is_empty()
                        .then_some((Some(Callee::Gathering(function)), Cow::Owned(signature))),
                );
                continue;
            }
            let Some(order) = match_parameters(function, args.len(), names) else { continue };
            let Signature { params, returns, .. } = function.signature();
            // The parameters that were left out stay in, so that two functions that differ only in
            // those are ambiguous.
            let rest = (0..params.len()).filter(|at| !order.contains(at));
            let types: Vec<_> =
                order.iter().copied().chain(rest).map(|at| params[at].clone()).collect();
            let signature = Signature {
                defaults: params.len() - order.len(),
                ..Signature::new(types, returns)
            };
            candidates.push((Some(Callee::Routine(function, order)), Cow::Owned(signature)));
        }

        for (at, arg) in args.iter().enumerate().filter(|(_, it)| holds_rows(&it.ty)) {
            let mut wanted = candidates.iter().filter_map(|(_, it)| it.params.get(at));
            if candidates.len() > 1 && wanted.any(|ty| is_twin(ty, &arg.ty)) {
                self.require_known_type(arg)?;
            }
        }
        let types: Vec<_> = args.iter().map(|arg| arg.ty.clone()).collect();
        let shown = if schema.is_empty() { name.to_owned() } else { format!("{schema}.{name}") };
        let numbered = candidates.iter().enumerate().map(|(at, (_, signature))| (at, &**signature));
        let numbered = numbered.filter(|(at, _)| !self.is_hidden(*at, &candidates, types.len()));
        let chosen = match resolve_function(&shown, numbered, &types) {
            Ok(chosen) => chosen,
            Err(error) => return self.cast_by_name(schema, name, args)?.ok_or(error),
        };
        let mut args = self.coerce_all(args, &chosen.args)?;
        if name.contains("json") && matches!(candidates[chosen.target].0, Some(Callee::Builtin(_)))
        {
            // JSON shows an `oid` as a string, and only its type tells one from an integer.
            for arg in
                args.iter_mut().filter(|arg| *arg.ty.element().unwrap_or(&arg.ty) == Type::Oid)
            {
                let text = if arg.ty == Type::Oid { Type::Text } else { Type::Text.array() };
                *arg = self.coerce(arg.clone(), &text, Coercion::Explicit)?;
            }
        }
        if name.contains("_populate_record")
            && matches!(candidates[chosen.target].0, Some(Callee::Builtin(_)))
        {
            args.push(shape_of(name, &chosen.returns)?);
        }
        let call = match candidates[chosen.target].0.take().ok_or_else(malformed)? {
            Callee::Builtin(function) if function.refused => {
                return Err(SqlError::unsupported(format!("{name} with these arguments")));
            }
            Callee::Builtin(function) => {
                if COMPARING_FUNCTIONS.contains(&name) {
                    require_known_fields(&chosen.args)?;
                }
                applied(function, args, row_type(&function.columns, chosen.returns))
            }
            Callee::System(function) => {
                let ty = match chosen.returns {
                    ty @ Type::Composite(_) => ty,
                    ty => row_type(&function.columns, ty),
                };
                Expr::new(Kind::System(function), args, ty)
            }
            Callee::Gathering(function) => {
                let order: Vec<_> = (0..function.inputs().count()).collect();
                let rest = args.split_off(order.len() - 1);
                let ty = rest.first().ok_or_else(malformed)?.ty.clone().array();
                args.push(Expr::new(Kind::Array, rest, ty));
                self.routine_call(function, args, &order, chosen.returns)?
            }
            Callee::Routine(function, order) => {
                self.routine_call(function, args, &order, chosen.returns)?
            }
        };
        self.volatile_calls += usize::from(call.own_volatility() == Volatility::Volatile);
        Ok(call)
    }

    /// Whether a candidate that stands earlier in the search path takes `count` arguments of the same
    /// types, be it by its defaults or as a variadic one.
    fn is_hidden(&self, at: usize, candidates: &[Candidate<'_>], count: usize) -> bool {
        let place = |(callee, _): &Candidate<'_>| {
            let schema = match callee {
                Some(Callee::Routine(function, _) | Callee::Gathering(function)) => function.schema,
                _ => catalog::PG_CATALOG,
            };
            self.path.searched().position(|searched| searched == schema)
        };
        // Users' functions come last, and built-in ones do not hide each other.
        let is_users = |(callee, _): &Candidate<'_>| {
            matches!(callee, Some(Callee::Routine(..) | Callee::Gathering(_)))
        };
        let this = &candidates[at];
        candidates.last().is_some_and(is_users)
            && candidates.iter().any(|it| it.1.is_alike(&this.1, count) && place(it) < place(this))
    }

    /// Named arguments of a built-in, put in order.
    fn in_positions(
        &mut self,
        name: &str,
        mut args: Vec<Expr>,
        names: &[&str],
    ) -> Result<Vec<Expr>> {
        let parameters = match name {
            "make_interval" => "years months weeks days hours mins secs",
            "make_date" => "year month day",
            "make_time" => "hour min sec",
            "make_timestamp" => "year month mday hour min sec",
            "make_timestamptz" => "year month mday hour min sec timezone",
            "jsonb_set" => "jsonb_in path replacement create_if_missing",
            "jsonb_insert" => "jsonb_in path replacement insert_after",
            _ => return Err(SqlError::unsupported(format!("naming the arguments of {name}"))),
        };
        let unknown =
            || error!(UNDEFINED_FUNCTION, "function {name} does not take these arguments");
        let named = args.split_off(args.len() - names.len());
        let mut placed: Vec<_> = args.into_iter().map(Some).collect();
        for (name, value) in names.iter().zip(named) {
            let at = parameters.split(' ').position(|known| known == *name).ok_or_else(unknown)?;
            placed.resize(placed.len().max(at + 1), None);
            if placed[at].replace(value).is_some() {
                return Err(unknown());
            }
        }
        let default = || (name == "make_interval").then(|| Expr::constant(0, Type::Int4));
        placed.into_iter().map(|arg| arg.or_else(default).ok_or_else(unknown)).collect()
    }

    /// `date(x)` and the like, or a row's `column(row)`, where no function has that name.
    fn cast_by_name(
        &mut self,
        schema: &str,
        name: &str,
        mut args: Vec<Expr>,
    ) -> Result<Option<Expr>> {
        if let ([row], "") = (&args[..], schema)
            && let Some(field) = field_of(self.for_fields(row), name)
        {
            self.note_named_field(&row.ty, name);
            return Ok(Some(field));
        }
        match (args.pop(), self.cx.catalog.find_type(&self.path, schema, name)?) {
            (Some(arg), Some(ty)) if args.is_empty() && !matches!(ty, Type::Composite(_)) => {
                self.found.resolved.push(ty.oid());
                self.try_coerce(arg, &ty, Coercion::Explicit)
            }
            _ => Ok(None),
        }
    }

    fn routine_call(
        &mut self,
        function: &Arc<catalog::Function>,
        args: Vec<Expr>,
        order: &[usize],
        ty: Type,
    ) -> Result<Expr> {
        if function.is_procedure {
            return Err(error!(WRONG_OBJECT_TYPE, "{} is a procedure", function.name)
                .with_hint("To call a procedure, use CALL."));
        }
        if ty == Type::Trigger {
            bail!(FEATURE_NOT_SUPPORTED, "trigger functions can only be called as triggers");
        }
        if self.checks_execute {
            let role = self.cx.path.role;
            let allowed = self.cx.catalog.require(role, &**function, Privileges::EXECUTE);
            allowed.or_else(|denial| self.deny(denial))?;
        }
        self.note_use(function.oid);
        self.found.calls_routines = true;
        self.found.calls_stable_routines |= function.volatility != Volatility::Volatile;
        let mut given: Vec<_> = order.iter().copied().zip(args).collect();
        for (at, input) in function.inputs().enumerate().filter(|(at, _)| !order.contains(at)) {
            let default = self.default_argument(input.default.as_ref().ok_or_else(malformed)?)?;
            given.push((at, self.coerce(default, &input.ty, Coercion::Assignment)?));
        }
        given.sort_by_key(|(at, _)| *at);
        Ok(Expr::new(
            Kind::Routine(function.clone()),
            given.into_iter().map(|(_, arg)| arg).collect(),
            ty,
        ))
    }

    pub(super) fn allow_aggregate(&mut self, what: &str) -> Result<()> {
        let place = self.level().place;
        if !place.aggregates {
            self.found.needs_plan = true;
            bail!(GROUPING_ERROR, "{what} are not allowed in {}", place.name);
        }
        Ok(())
    }

    /// With `ORDER BY`, `written` has the arguments as they were before their conversion to `inputs`.
    fn aggregate(
        &mut self,
        call: &FuncCall,
        function: &'static Builtin,
        written: &[Expr],
        mut inputs: Vec<Expr>,
        ty: Type,
    ) -> Result<Expr> {
        let (name, arguments) = (function.name, inputs.len());
        if arguments == 0 && !call.agg_star {
            bail!(
                WRONG_OBJECT_TYPE,
                "{name}(*) must be used to call a parameterless aggregate function"
            );
        }
        if is_ordered_set(name) && !call.agg_within_group {
            bail!(WRONG_OBJECT_TYPE, "WITHIN GROUP is required for ordered-set aggregate {name}");
        }
        // The arguments, before and after their conversion, and then the keys so far.
        let both = written.iter().enumerate().chain(inputs.iter().enumerate().take(written.len()));
        let mut earlier: Vec<_> = both.map(|(at, value)| (at, value.clone())).collect();
        let mut order = Vec::new();
        for key in each!(call.agg_order, SortBy) {
            let value = self.operand(&key.node)?;
            let mut value = self.comparable(value, "ordering")?;
            // As in PostgreSQL, a key that is written like an argument is converted with it.
            let is_alike = |it: &Expr| it.is_written_like(&value) && it.typmod == value.typmod;
            let argument = written.iter().position(is_alike);
            if let Some(input) = argument.and_then(|at| inputs.get(at))
                && call.agg_distinct
                && uncast(input) != uncast(&value)
            {
                value = input.clone();
            }
            let is_value = |input| uncast(input) == uncast(&value);
            if call.agg_distinct && !inputs[..arguments].iter().any(is_value) {
                bail!(
                    INVALID_COLUMN_REFERENCE,
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"
                );
            }
            let shared = if !varies(&value) {
                None
            } else if call.agg_within_group {
                argument
            } else if call.agg_distinct {
                argument.or_else(|| inputs[..arguments].iter().position(is_value))
            } else {
                let shared =
                    earlier.iter().find(|(_, it)| it.is_written_like(&value)).map(|it| it.0);
                earlier.extend(shared.is_none().then(|| (inputs.len(), value.clone())));
                shared
            };
            order.push((shared.unwrap_or(inputs.len()), super::select::order_of(key)?));
            inputs.push(if shared.is_some() { Expr::null(value.ty.clone()) } else { value });
        }
        for input in inputs[..arguments].iter().filter(|_| call.agg_distinct) {
            self.comparable(input.clone(), "equality")?;
        }
        if let Some(filter) = &call.agg_filter {
            let place = Place { aggregates: call.over.is_some(), ..Place::plain("FILTER") };
            let terms = self.condition(place, Some(filter))?;
            inputs.push(Expr::all_of(terms).unwrap_or_else(|| Expr::constant(true, Type::Bool)));
        }
        let (distinct, filtered) = (call.agg_distinct, call.agg_filter.is_some());
        let aggregate = AggregateCall { function, arguments, order, distinct, filtered };
        if let Some(window) = &call.over {
            if aggregate.sorts() {
                return Err(SqlError::unsupported(
                    "DISTINCT or ORDER BY in a window function's arguments",
                ));
            }
            return self.over(
                crate::logical::WindowFunction::Aggregate(aggregate),
                inputs,
                ty,
                window,
            );
        }

        let call = Expr::new(Kind::Aggregate(Arc::new(aggregate)), inputs, ty);
        let inside = |test: fn(&Expr) -> bool| call.args.iter().find_map(|arg| arg.find(&test));
        if let Some(nested) =
            inside(|expr| matches!(expr.kind, Kind::Aggregate(_) | Kind::Grouping))
        {
            return Err(error!(GROUPING_ERROR, "aggregate function calls cannot be nested")
                .at(nested.location));
        }
        if inside(|expr| matches!(expr.kind, Kind::Window(_))).is_some() {
            bail!(GROUPING_ERROR, "aggregate function calls cannot contain window function calls");
        }
        if inside(Expr::returns_set).is_some() {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "aggregate function calls cannot contain set-returning function calls"
            );
        }
        self.assign_to_query(call, name, "aggregate functions")
    }

    /// An aggregate or `GROUPING` belongs to the innermost query whose columns it reads. If that is
    /// an enclosing query, this gives a column that stands for the call. `what` names its kind.
    pub(super) fn assign_to_query(&mut self, call: Expr, name: &str, what: &str) -> Result<Expr> {
        let read = call.columns();
        let owner = read.iter().map(|id| self.level_of(id)).max();
        // An enclosing query's aggregate is a column here, which the test above did not see.
        let is_nested =
            |(id, level, _): &(_, usize, _)| Some(*level) == owner && read.contains(*id);
        if self.outer_aggregates.iter().any(is_nested) {
            bail!(GROUPING_ERROR, "aggregate function calls cannot be nested");
        }
        if let Some(level) = owner.filter(|level| level + 1 < self.levels.len()) {
            let place = self.levels[level].place;
            if !place.aggregates {
                bail!(GROUPING_ERROR, "{what} are not allowed in {}", place.name);
            }
            let id = self.new_column(name);
            self.outer_aggregates.push((id, level, call.clone()));
            return Ok(call.stored_in(id));
        }
        self.allow_aggregate(what)?;
        Ok(call)
    }
}

fn holds_rows(ty: &Type) -> bool {
    matches!(ty.element().unwrap_or(ty), Type::Composite(_))
}

/// Whether these are two row types, or arrays of them, that the fields of a row do not tell apart.
fn is_twin(a: &Type, b: &Type) -> bool {
    match (a.element().unwrap_or(a), b.element().unwrap_or(b)) {
        (Type::Composite(a), Type::Composite(b)) => a.oid != b.oid && a.fields == b.fields,
        _ => false,
    }
}
