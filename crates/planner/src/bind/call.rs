//! Binding calls of functions: which overload is meant, and with which arguments.

use std::borrow::Cow;
use std::sync::Arc;

use ledgerline_catalog::Privileges;
use ledgerline_value::{
    Body, Builtin, Coercion, Field, Result, Signature, SqlError, Type, TypeBindings, Value,
    Volatility, bail, builtin, error, resolve_function,
};
use pg_query::NodeEnum;
use pg_query::protobuf::{FuncCall, Node};

use super::aggregate::is_ordered_set;
use super::coerce::require_known_fields;
use super::operator::applied;
use super::scope::field_of;
use super::{Binder, each, malformed, strings};
use crate::expr::{AggregateFunction, Expr, Kind};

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

/// The function that a call turned out to mean.
enum Callee<'c> {
    Builtin(&'static Builtin),
    System(&'static crate::SystemFunction),
    /// A user's function, with the parameter that each argument is for.
    Routine(&'c Arc<ledgerline_catalog::Function>, Vec<usize>),
    /// A routine whose last parameter takes all the arguments that are left.
    Variadic(&'c Arc<ledgerline_catalog::Function>),
}

/// What a call gives for a routine's `VARIADIC` parameter.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Variadic {
    Items,
    Array,
}

/// One of the overloads that a call may mean, with the signature that it has for this call.
type Candidate<'c> = (Callee<'c>, Cow<'c, Signature>);

/// Returns how a user's function would take `count` arguments, of which the last have these names.
fn routine_candidate<'c>(
    function: &'c Arc<ledgerline_catalog::Function>,
    count: usize,
    names: &[&str],
    variadic: Variadic,
) -> Option<Candidate<'c>> {
    let Signature { mut params, returns, .. } = function.signature();
    if function.variadic && variadic == Variadic::Items {
        // Its last parameter is declared as an array, and matches any number of the elements.
        if let Some(last) = params.last_mut() {
            *last = last.variadic_element().unwrap_or(last).clone();
        }
        let signature = Signature { variadic: true, ..Signature::new(params, returns) };
        return names.is_empty().then_some((Callee::Variadic(function), Cow::Owned(signature)));
    }
    let order = match_parameters(function, count, names)?;
    // The parameters that were left out stay in, so that two functions that differ only in those are
    // ambiguous.
    let rest = (0..params.len()).filter(|at| !order.contains(at));
    let types: Vec<_> = order.iter().copied().chain(rest).map(|at| params[at].clone()).collect();
    let defaults = params.len() - order.len();
    let signature = Signature { defaults, ..Signature::new(types, returns) };
    Some((Callee::Routine(function, order), Cow::Owned(signature)))
}

/// Whether a built-in may put its arguments into JSON. All that do have the word in their names, as
/// in `to_json` and `jsonb_agg`.
fn may_write_json(name: &str) -> bool {
    name.contains("json")
}

/// Whether a built-in is `json_populate_record` or one of its kin, which fill a row type's fields.
fn populates_record(name: &str) -> bool {
    name.contains("_populate_record")
}

/// Returns the parameter for each of `count` arguments, of which the last have names. `None` unless
/// every other parameter has a default.
fn match_parameters(
    function: &ledgerline_catalog::Function,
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

/// Binds `enum_first`, `enum_last` and `enum_range`, which look only at their argument's type.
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

/// Returns the last argument of a built-in that makes rows of a given type, since it sees only
/// values.
fn shape_of(function: &str, ty: &Type) -> Result<Expr> {
    match ty {
        Type::Composite(row) => {
            Ok(Expr::constant(Value::record(row.fields.clone(), Vec::new()), Type::Record))
        }
        Type::Record => Err(SqlError::unsupported(format!("{function} of an unnamed row type"))),
        _ => Ok(Expr::null(Type::Record)),
    }
}

/// Adds an argument that tells a system function the type of its array's items, since it sees only
/// values. Returns its result's columns, with that type for `anyelement`.
fn pass_item_type(args: &mut Vec<Expr>, columns: &[Field]) -> Arc<[Field]> {
    let item = args[0].ty.element().cloned().unwrap_or(Type::Unknown);
    let shape = Value::record(Arc::new([Field::new("item", item.clone())]), vec![Value::Null]);
    args.push(Expr::constant(shape, Type::Record));
    let resolved = columns.iter().map(|column| match column.ty {
        Type::AnyElement => Field { ty: item.clone(), ..column.clone() },
        _ => column.clone(),
    });
    resolved.collect()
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
        if schema != "pg_catalog" && self.stored_uses.is_none() {
            self.rely_on(|it| it.add_call(name));
        }
        let (mut args, names) = self.arguments(&call.args)?;
        let given = self.choices().map(|_| args.iter().map(|arg| arg.ty.clone()));
        let given: Vec<_> = given.into_iter().flatten().collect();
        if call.func_variadic {
            if let Some(bound) = self.with_array(schema, name, &args, &names)? {
                self.note_call(call, &given, &names, &bound);
                return self.finish_call(call, name, &args, bound);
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
        self.finish_call(call, name, &written, bound)
    }

    /// Applies the clauses that only an aggregate's call may have.
    fn finish_call(
        &mut self,
        call: &FuncCall,
        name: &str,
        written: &[Expr],
        bound: Expr,
    ) -> Result<Expr> {
        let function = match &bound.kind {
            Kind::Call(it @ Builtin { body: Body::Aggregate(_), .. }) => {
                AggregateFunction::Builtin(it)
            }
            Kind::Routine(it) if it.aggregate.is_some() => {
                AggregateFunction::User(Arc::new(self.user_aggregate(it)?))
            }
            _ => return self.as_function(call, name, bound),
        };
        // The arguments of a call with names or a variadic list are not where they were written.
        let is_moved = matches!(&bound.kind, Kind::Routine(it) if it.variadic)
            || each!(call.args, NamedArgExpr).next().is_some();
        self.aggregate(call, function, if is_moved { &[] } else { written }, bound.args, bound.ty)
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

    /// Binds `f(VARIADIC array)`, if `f` is a user's function, which takes the array as it is.
    fn with_array(
        &mut self,
        schema: &str,
        name: &str,
        args: &[Expr],
        names: &[&str],
    ) -> Result<Option<Expr>> {
        let functions = self.env.catalog.find_functions(&self.path, schema, name)?;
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

    /// Binds a call's arguments. Also returns the names of the last ones, where they have names.
    fn arguments<'n>(&mut self, nodes: &'n [Node]) -> Result<(Vec<Expr>, Vec<&'n str>)> {
        const MAX_ARGUMENTS: usize = 100;
        if nodes.len() > MAX_ARGUMENTS {
            bail!(
                TOO_MANY_ARGUMENTS,
                "cannot pass more than {MAX_ARGUMENTS} arguments to a function"
            );
        }
        let mut args = Vec::new();
        let mut names = Vec::new();
        for node in nodes {
            match &node.node {
                Some(NodeEnum::NamedArgExpr(named)) if names.contains(&named.name.as_str()) => {
                    bail!(SYNTAX_ERROR, "argument name \"{}\" used more than once", named.name)
                }
                Some(NodeEnum::NamedArgExpr(named)) => {
                    names.push(named.name.as_str());
                    args.push(self.operand(&named.arg)?);
                }
                // JDBC sends one of these for each of a function's outputs.
                Some(NodeEnum::ParamRef(_)) if self.expr(node)?.ty == Type::Void => {}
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
        args: Vec<Expr>,
        names: &[&str],
    ) -> Result<Expr> {
        self.call_giving(Variadic::Items, schema, name, args, names)
    }

    pub(super) fn call_giving(
        &mut self,
        variadic: Variadic,
        schema: &str,
        name: &str,
        mut args: Vec<Expr>,
        names: &[&str],
    ) -> Result<Expr> {
        let catalog = self.env.catalog;

        // Gather the overloads: first ours, and then the users' that the search path reaches.
        let mut candidates = self.built_in_candidates(schema, name)?;
        if !names.is_empty() && !candidates.is_empty() {
            args = self.in_positions(name, args, names)?;
            return self.plain_call(schema, name, args, &[]);
        }
        for function in catalog.find_callees(&self.path, schema, name)? {
            if self.stored_uses.as_ref().is_none_or(|uses| uses.contains(&function.oid)) {
                candidates.extend(routine_candidate(function, args.len(), names, variadic));
            }
        }

        for (at, arg) in args.iter().enumerate().filter(|(_, it)| holds_rows(&it.ty)) {
            let mut wanted = candidates.iter().filter_map(|(_, it)| it.params.get(at));
            if candidates.len() > 1 && wanted.any(|ty| is_twin(ty, &arg.ty)) {
                self.require_known_type(arg)?;
            }
        }
        // Choose one by the arguments' types. If none fits, the name may be a type's or a field's.
        let types: Vec<_> = args.iter().map(|arg| arg.ty.clone()).collect();
        let shown = if schema.is_empty() { name.to_owned() } else { format!("{schema}.{name}") };
        let numbered = candidates.iter().enumerate().map(|(at, (_, signature))| (at, &**signature));
        let numbered = numbered.filter(|(at, _)| !self.is_hidden(*at, &candidates, types.len()));
        let chosen = match self.resolve_call(&shown, numbered, &types) {
            Ok(chosen) => chosen,
            Err(error) => return self.cast_by_name(schema, name, args)?.ok_or(error),
        };
        let (callee, _) = candidates.swap_remove(chosen.target);

        let args = self.coerce_all(args, &chosen.args)?;
        let compares = matches!(callee, Callee::Builtin(it) if !it.refused)
            && COMPARING_FUNCTIONS.contains(&name);
        if compares {
            require_known_fields(&chosen.args)?;
        }
        let call = self.call_of(callee, name, args, chosen.returns)?;
        self.volatile_calls += usize::from(call.own_volatility() == Volatility::Volatile);
        Ok(call)
    }

    /// Returns the built-in and system functions of a name. Fails if there is no such schema.
    fn built_in_candidates(&self, schema: &str, name: &str) -> Result<Vec<Candidate<'static>>> {
        if !matches!(schema, "" | "pg_catalog" | "information_schema") {
            if self.env.catalog.schema_named(schema).is_none() && schema != "pg_temp" {
                bail!(INVALID_SCHEMA_NAME, "schema \"{schema}\" does not exist");
            }
            return Ok(Vec::new());
        }
        let builtins = builtin::functions(name).iter();
        let builtins = builtins.map(|it| (Callee::Builtin(it), Cow::Borrowed(&it.signature)));
        let system = (self.env.system_functions)(name).iter();
        let system = system.map(|it| (Callee::System(it), Cow::Borrowed(&it.signature)));
        Ok(builtins.chain(system).collect())
    }

    /// Casts the oids and transaction ids among a JSON function's arguments to text, since
    /// only its type tells one from an integer.
    fn cast_oids_to_text(&mut self, args: &mut [Expr]) -> Result<()> {
        for arg in args.iter_mut().filter(|arg| arg.ty.is_json_string_of_digits()) {
            let text =
                if arg.ty.base().element().is_none() { Type::Text } else { Type::Text.array() };
            *arg = self.coerce(arg.clone(), &text, Coercion::Explicit)?;
        }
        Ok(())
    }

    /// Returns the expression that calls the chosen function. The arguments already have its
    /// parameters' types.
    fn call_of(
        &mut self,
        callee: Callee<'_>,
        name: &str,
        mut args: Vec<Expr>,
        returns: Type,
    ) -> Result<Expr> {
        // Some built-in functions need their arguments adjusted, or the result's shape as one more.
        if matches!(callee, Callee::Builtin(_)) {
            if may_write_json(name) {
                self.cast_oids_to_text(&mut args)?;
            }
            if populates_record(name) {
                args.push(shape_of(name, &returns)?);
            }
        }
        Ok(match callee {
            Callee::Builtin(function) if function.refused => {
                return Err(SqlError::unsupported(format!("{name} with these arguments")));
            }
            Callee::Builtin(function) => self.with_filled_row_tested(applied(
                self.in_text_order_of(self.in_locale_of(function, &args), &args)?,
                args,
                row_type(&function.columns, returns),
            ))?,
            Callee::System(function) => {
                let ty = match returns {
                    ty if function.signature.params == [Type::AnyArray] => {
                        row_type(&pass_item_type(&mut args, &function.columns), ty)
                    }
                    ty @ Type::Composite(_) => ty,
                    ty => row_type(&function.columns, ty),
                };
                Expr::new(Kind::System(function), args, ty)
            }
            Callee::Variadic(function) => {
                // The arguments from the last parameter on are gathered into one array.
                let order: Vec<_> = (0..function.inputs().count()).collect();
                let rest = args.split_off(order.len() - 1);
                let ty = rest.first().ok_or_else(malformed)?.ty.clone().array();
                args.push(Expr::new(Kind::Array, rest, ty));
                self.routine_call(function, args, &order, returns)?
            }
            Callee::Routine(function, order) => {
                self.routine_call(function, args, &order, returns)?
            }
        })
    }

    /// The rows of a set are tested as they are made, since no expression may enclose the call.
    pub(super) fn with_filled_row_tested(&mut self, call: Expr) -> Result<Expr> {
        if call.fills_rows() && !call.returns_set() { self.tested_as_input(call) } else { Ok(call) }
    }

    /// Whether a candidate that stands earlier in the search path takes `count` arguments of the same
    /// types, be it by its defaults or as a variadic one.
    fn is_hidden(&self, at: usize, candidates: &[Candidate<'_>], count: usize) -> bool {
        let place = |(callee, _): &Candidate<'_>| {
            let schema = match callee {
                Callee::Routine(function, _) | Callee::Variadic(function) => function.schema,
                // PostgreSQL 15 has no `uuidv7()`, so there a user's own is called.
                Callee::Builtin(function) if builtin::is_later_addition(function.name) => {
                    return Some(usize::MAX);
                }
                _ => ledgerline_catalog::PG_CATALOG,
            };
            self.path.searched().position(|searched| searched == schema)
        };
        // Users' functions come last, and built-in ones do not hide each other.
        let is_users = |(callee, _): &Candidate<'_>| {
            matches!(callee, Callee::Routine(..) | Callee::Variadic(_))
        };
        let this = &candidates[at];
        candidates.last().is_some_and(is_users)
            && candidates.iter().any(|it| it.1.is_alike(&this.1, count) && place(it) < place(this))
    }

    /// Puts the named arguments of a built-in in order.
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
            _ if name.starts_with("jsonb_path_") => "target path vars silent",
            "parse_ident" => "str strict",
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
        let default = |parameter| match parameter {
            "vars" => {
                Some(Expr::constant(ledgerline_value::Jsonb::Object(Vec::new()), Type::Jsonb))
            }
            _ => (name == "make_interval").then(|| Expr::constant(0, Type::Int4)),
        };
        let placed = placed.into_iter().zip(parameters.split(' ').chain(std::iter::repeat("")));
        placed
            .map(|(arg, parameter)| arg.or_else(|| default(parameter)).ok_or_else(unknown))
            .collect()
    }

    /// Binds `date(x)` and the like, or a row's `column(row)`, where no function has that name.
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
        // Or a temporary type could stand in for a function that a more powerful role calls.
        match (args.pop(), self.env.catalog.find_type(&self.path, schema, name)?) {
            // A stored call could not follow the array's name when that changes.
            (_, Some(ty @ Type::Array(_))) if ty.oid() >= ledgerline_catalog::FIRST_USER_OID => {
                Err(SqlError::unsupported(
                    "a cast to a user's array type that is written as a call",
                ))
            }
            (Some(arg), Some(ty)) if args.is_empty() && !matches!(ty, Type::Composite(_)) => {
                self.found.resolved.push(ty.oid());
                self.try_coerce(arg, &ty, Coercion::Explicit)
            }
            _ => Ok(None),
        }
    }

    fn routine_call(
        &mut self,
        function: &Arc<ledgerline_catalog::Function>,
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
            let role = self.env.path.role;
            let allowed = self.env.catalog.require(role, &**function, Privileges::EXECUTE);
            allowed.or_else(|denial| self.deny(denial))?;
        }
        if function.aggregate.is_some() && self.has_other_letters(&args) {
            return Err(SqlError::unsupported(
                "passing text of collation \"C\" to a user's aggregate",
            )
            .with_hint("Add COLLATE \"default\" to the argument."));
        }
        self.note_use(function.oid);
        self.rely_on(|it| _ = it.add(function.oid));
        self.found.calls_routines = true;
        self.found.calls_stable_routines |= function.volatility != Volatility::Volatile;
        let mut given: Vec<_> = order.iter().copied().zip(args).collect();
        for (at, input) in function.inputs().enumerate().filter(|(at, _)| !order.contains(at)) {
            let default = self.default_argument(input.default.as_ref().ok_or_else(malformed)?)?;
            given.push((at, self.coerce(default, &input.ty, Coercion::Assignment)?));
        }
        given.sort_by_key(|(at, _)| *at);
        let args: Vec<_> = given.into_iter().map(|(_, arg)| arg).collect();
        // A parameter's default has no say in the call's collation.
        let call = |binder: &Self, routine, args: Vec<Expr>, ty: Type| {
            let written = || order.iter().map(|at| &args[*at]);
            let collation = binder.strongest(written()).unwrap_or(binder.collation_of_type(&ty));
            let collation = super::collations::is_collatable(&ty).then_some(collation);
            let routine = binder.collated_for(routine, written());
            Expr::new(Kind::Routine(routine), args, ty).with_collation(collation)
        };
        if !function.is_polymorphic() {
            return Ok(call(self, function.clone(), args, ty));
        }
        args.iter().try_for_each(|arg| self.require_known_type(arg))?;
        let types: Vec<_> = args.iter().map(|arg| arg.ty.clone()).collect();
        let Some(bindings) = TypeBindings::deduce(&function.signature(), &types) else {
            bail!(DATATYPE_MISMATCH, "polymorphic arguments are not all alike");
        };
        let instance = function.instantiate(&bindings)?;
        let ty = instance.result_type();
        Ok(call(self, Arc::new(instance), args, ty))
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
