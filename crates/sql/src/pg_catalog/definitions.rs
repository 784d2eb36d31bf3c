//! `pg_get_…def`: objects written back as the SQL that would create them.

use ledgerline_catalog::parse::{Mode, parse_expression};
use ledgerline_catalog::{
    Advice, Check, ColumnId, Domain, Function, Index, IndexKey, KeySource, Language, Namer, Oid,
    Parallel, Parameter, ParameterMode, ReferentialAction, Relation, Trigger, mentions,
};
use ledgerline_planner::bind::deparse;
use ledgerline_value::builtin::{quote_ident, quote_literal};
use ledgerline_value::{ObjectNames, Type, Value, Volatility};
use pg_query::NodeEnum;
use pg_query::protobuf::{CoercionForm, Token};

use super::constraints::{Constraint, Kind, spelling};
use super::info_functions::class_oid;
use super::{constraints, routines};
use crate::Context;
use crate::settings::table::split_names;
use crate::system_object::function::{oid, text};
use crate::system_object::{Function as Builtin, builtins};

pub(super) fn functions() -> Vec<Builtin> {
    fn pretty(args: &[Value]) -> bool {
        args.last().is_some_and(Value::is_true)
    }
    builtins! { |cx, args|
        Stable "pg_get_expr" [(PgNodeTree, Oid) (PgNodeTree, Oid, Bool)] -> Text =
            expression(cx, oid(&args[1]), text(&args[0]), pretty(args));
        Stable "pg_get_viewdef" [(Oid) (Oid, Bool) (Oid, Int4) (Text) (Text, Bool)] -> Text =
            view(cx, class_oid(cx, &args[0])?);
        Stable "pg_get_indexdef" [(Oid) (Oid, Int4, Bool)] -> Text =
            cx.catalog.index(oid(&args[0])).map(|(table, it)| match args.get(1).and_then(Value::as_int) {
                None | Some(0) => index(cx, table, it, pretty(args)), Some(number) => index_column(cx, table, it, number),
            });
        Stable "pg_get_constraintdef" [(Oid) (Oid, Bool)] -> Text =
            constraint_with_oid(cx, oid(&args[0]), pretty(args));
        Stable "pg_get_triggerdef" [(Oid) (Oid, Bool)] -> Text =
            constraints::triggers(&cx.catalog).find(|(_, it)| it.oid == oid(&args[0]))
                .map(|(table, it)| trigger(cx, table, it, pretty(args)));
        Stable "pg_get_functiondef" [(Oid)] -> Text =
            cx.catalog.function(oid(&args[0])).map(|it| it.require_plain().map(|()| function(cx, it))).transpose()?;
        Stable "pg_get_function_arguments" [(Oid)] -> Text =
            routines::find(cx, oid(&args[0])).map(|it| arguments(cx, it, true));
        Stable "pg_get_function_identity_arguments" [(Oid)] -> Text =
            routines::find(cx, oid(&args[0])).map(|it| arguments(cx, it, false));
        Stable "pg_get_function_result" [(Oid)] -> Text =
            routines::find(cx, oid(&args[0])).and_then(|it| result(&cx.namer(), it));
        Stable "pg_get_function_sqlbody" [(Oid)] -> Text =
            cx.catalog.function(oid(&args[0])).and_then(|it| bound_body(cx, it));
        Stable "pg_get_ruledef" [(Oid) (Oid, Bool)] -> Text =
            super::rules::definition_with_oid(cx, oid(&args[0]), pretty(args));
        // No object has any of these.
        Stable "pg_get_statisticsobjdef" [(Oid)] -> Text = Value::Null;
        Stable "pg_get_statisticsobjdef_columns" [(Oid)] -> Text = Value::Null;
    }
}

/// Returns the text to show for an expression over the row of `table`.
pub(super) fn expression(cx: &Context, table: Oid, sql: &str, pretty: bool) -> String {
    let spelt =
        cx.catalog.relation(table).and_then(|table| deparse(cx.plan_env(), table, sql, pretty));
    spelt.unwrap_or_else(|| as_written(sql, pretty))
}

pub(super) fn domain_condition(
    cx: &Context,
    domain: &Domain,
    check: &Check,
    pretty: bool,
) -> String {
    let sql = cx.shown(domain.oid, &check.expression, &cx.namer());
    deparse(cx.plan_env(), &domain.value_row(), &sql, pretty).unwrap_or_else(|| {
        let in_capitals = mentions::rewrite(&sql, Mode::Expression, |it| {
            Ok((it.kind == mentions::Kind::Column).then(|| "VALUE".into()))
        });
        as_written(in_capitals.as_ref().unwrap_or(&sql), pretty)
    })
}

/// Unless `pretty`, in parentheses if it has an operator, so that it can stand anywhere.
pub(super) fn as_written(sql: &str, pretty: bool) -> String {
    use NodeEnum::*;
    let closed = match parse_expression(sql).map(|node| node.node) {
        Ok(Some(AExpr(_) | BoolExpr(_) | NullTest(_) | BooleanTest(_) | CollateClause(_))) => false,
        Ok(Some(FuncCall(call))) => call.funcformat() != CoercionForm::CoerceSqlSyntax,
        _ => true,
    };
    // Rails knows these only in capitals.
    let mut sql = sql.to_owned();
    for token in pg_query::scan_tokens(&sql).unwrap_or_default() {
        use Token::*;
        if let CurrentDate | CurrentTimestamp | Localtime | Localtimestamp | CurrentUser
        | SessionUser = token.token()
        {
            sql[token.start as usize..token.end as usize].make_ascii_uppercase();
        }
    }
    if pretty || closed { sql } else { format!("({sql})") }
}

pub(super) fn view(cx: &Context, oid: Oid) -> Option<String> {
    Some(format!(" {};", cx.shown_query(cx.catalog.relation(oid)?)?))
}

fn column_list(table: &Relation, columns: &[ColumnId]) -> String {
    columns.iter().map(|id| quote_ident(&table.columns[*id].name)).collect::<Vec<_>>().join(", ")
}

pub(super) fn table_name(namer: &Namer, table: &Relation, pretty: bool) -> String {
    if pretty { namer.relation(table) } else { namer.qualified(table.schema, &table.name) }
}

/// Writes a key of an index or a part of a partition key, without its order.
pub(super) fn key_definition(
    cx: &Context,
    table: &Relation,
    key: &IndexKey,
    pretty: bool,
) -> String {
    let mut class = key.operator_class.as_ref().map(|it| format!(" {it}")).unwrap_or_default();
    if key.gin_class() == Some(ledgerline_value::gin::Class::Trigram)
        && let Some((_, schema)) = crate::ddl::extension::TRIGRAMS.installed(&cx.catalog)
        && !cx.path.searched().any(|it| it == schema)
    {
        class = format!(" {}", cx.namer().qualified(schema, class.trim_start()));
    }
    let collation = key.collation.map(|it| format!(" COLLATE \"{}\"", it.name()));
    format!("{}{}{class}", key_source(cx, table, key, pretty), collation.unwrap_or_default())
}

pub(super) fn key_source(cx: &Context, table: &Relation, key: &IndexKey, pretty: bool) -> String {
    let sql = match &key.source {
        KeySource::Column(id) => return column_list(table, &[*id]),
        KeySource::Expression(stored) => {
            expression(cx, table.oid, &cx.shown(table.oid, stored, &cx.namer()), pretty)
        }
    };
    match parse_expression(&sql).map(|node| node.node) {
        Ok(Some(NodeEnum::FuncCall(call)))
            if call.funcformat() != CoercionForm::CoerceSqlSyntax =>
        {
            sql
        }
        Ok(Some(NodeEnum::CoalesceExpr(_) | NodeEnum::MinMaxExpr(_))) => sql,
        _ => format!("({sql})"),
    }
}

fn index_column(cx: &Context, table: &Relation, index: &Index, number: i64) -> String {
    let keys = index.keys.iter().map(|key| key_source(cx, table, key, true));
    let mut all = keys.chain(index.include.iter().map(|id| column_list(table, &[*id])));
    usize::try_from(number - 1).ok().and_then(|at| all.nth(at)).unwrap_or_default()
}

fn included(table: &Relation, index: &Index) -> String {
    match &index.include[..] {
        [] => String::new(),
        columns => format!(" INCLUDE ({})", column_list(table, columns)),
    }
}

fn storage_options(index: &Index) -> String {
    let options = index.options.iter().filter_map(|option| option.split_once('='));
    let options = options.map(|(name, value)| match quote_ident(value) == value {
        true => format!("{name}={value}"),
        false => format!("{name}={}", quote_literal(value)),
    });
    let list = options.collect::<Vec<_>>().join(", ");
    if list.is_empty() { list } else { format!(" WITH ({list})") }
}

fn when(condition: bool, text: &str) -> &str {
    if condition { text } else { "" }
}

pub(super) fn index(cx: &Context, table: &Relation, index: &Index, pretty: bool) -> String {
    let namer = &cx.namer();
    let keys = index.keys.iter().map(|key| {
        let order = match (key.descending, key.nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, true) => " DESC",
            (true, false) => " DESC NULLS LAST",
        };
        format!("{}{order}", key_definition(cx, table, key, pretty))
    });
    let predicate = index
        .predicate
        .as_ref()
        .map(|stored| expression(cx, table.oid, &cx.shown(table.oid, stored, namer), pretty));
    format!(
        "CREATE {}INDEX {} ON {}{} USING {} ({}){}{}{}{}",
        when(index.unique, "UNIQUE "),
        quote_ident(&index.name),
        when(table.is_partitioned(), "ONLY "),
        table_name(namer, table, pretty),
        index.method.name(),
        keys.collect::<Vec<_>>().join(", "),
        included(table, index),
        when(index.nulls_not_distinct, " NULLS NOT DISTINCT"),
        storage_options(index),
        predicate.map(|predicate| format!(" WHERE {predicate}")).unwrap_or_default(),
    )
}

fn constraint_with_oid(cx: &Context, oid: Oid, pretty: bool) -> Option<String> {
    let of_table = cx.catalog.table_of_constraint(oid).map(|table| constraints::of(table));
    if let Some(found) = of_table.iter().flatten().find(|it| it.oid == oid) {
        return Some(constraint(cx, found, pretty));
    }
    if let Some((domain, check)) = cx.catalog.domain_checks().find(|(_, it)| it.oid == oid) {
        let condition = domain_condition(cx, domain, check, pretty);
        return Some(format!("CHECK ({condition}){}", when(!check.validated, " NOT VALID")));
    }
    let mut triggers = constraints::triggers(&cx.catalog).filter_map(|(_, it)| it.constraint);
    let it = triggers.find(|it| it.oid == oid)?;
    let timing =
        [when(it.deferrable, " DEFERRABLE"), when(it.initially_deferred, " INITIALLY DEFERRED")];
    Some(format!("TRIGGER{}", timing.concat()))
}

fn constraint(cx: &Context, constraint: &Constraint, pretty: bool) -> String {
    let namer = &cx.namer();
    let table = constraint.table;
    let columns = column_list(table, &constraint.columns());
    match constraint.kind {
        Kind::Primary(index) => format!("PRIMARY KEY ({columns}){}", included(table, index)),
        Kind::Unique(index) => {
            let nulls = when(index.nulls_not_distinct, "NULLS NOT DISTINCT ");
            format!("UNIQUE {nulls}({columns}){}", included(table, index))
        }
        Kind::Check(check) => {
            let condition =
                expression(cx, table.oid, &cx.shown(table.oid, &check.expression, namer), pretty);
            format!("CHECK ({condition}){}", when(!check.validated, " NOT VALID"))
        }
        Kind::Foreign(key) => {
            let Some(parent) = namer.catalog.relation(key.parent) else { return String::new() };
            let action = |event: &str, action| match action {
                ReferentialAction::NoAction => String::new(),
                _ => format!(" ON {event} {}", spelling(action).1),
            };
            format!(
                "FOREIGN KEY ({columns}) REFERENCES {}({}){}{}{}{}{}{}",
                namer.relation(parent),
                column_list(parent, &key.parent_columns),
                when(key.match_full, " MATCH FULL"),
                action("UPDATE", key.on_update),
                action("DELETE", key.on_delete),
                when(key.deferrable, " DEFERRABLE"),
                when(key.initially_deferred, " INITIALLY DEFERRED"),
                when(!key.validated, " NOT VALID"),
            )
        }
    }
}

pub(super) fn trigger_events(trigger: &Trigger) -> impl Iterator<Item = &'static str> {
    let events = [
        (trigger.on_insert, "INSERT"),
        (trigger.on_delete, "DELETE"),
        (trigger.on_update, "UPDATE"),
    ];
    events.into_iter().filter(|event| event.0).map(|event| event.1)
}

pub(super) fn trigger_action(namer: &Namer, trigger: &Trigger) -> String {
    let function = namer.name_of(&Type::RegProc, trigger.function);
    let arguments: Vec<_> =
        trigger.arguments.iter().map(|argument| quote_literal(argument)).collect();
    format!("EXECUTE FUNCTION {}({})", function.unwrap_or_default(), arguments.join(", "))
}

fn trigger(cx: &Context, table: &Relation, trigger: &Trigger, pretty: bool) -> String {
    let namer = &cx.namer();
    let events = trigger_events(trigger).chain(trigger.on_truncate.then_some("TRUNCATE"));
    let events = events.map(|event| match (event, &trigger.update_columns[..]) {
        ("UPDATE", columns @ [_, ..]) => format!("UPDATE OF {}", column_list(table, columns)),
        _ => event.to_owned(),
    });
    let events = events.collect::<Vec<_>>().join(" OR ");
    let timing = trigger.constraint.map(|it| {
        let initially = if it.initially_deferred { "DEFERRED" } else { "IMMEDIATE" };
        format!("{}DEFERRABLE INITIALLY {initially} ", when(!it.deferrable, "NOT "))
    });
    let condition =
        trigger.when.as_ref().map(|stored| as_written(&cx.shown(table.oid, stored, namer), pretty));
    format!(
        "CREATE {}TRIGGER {} {} {events} ON {} {}FOR EACH {} {}{}",
        when(timing.is_some(), "CONSTRAINT "),
        quote_ident(&trigger.name),
        trigger.timing(),
        table_name(namer, table, pretty),
        timing.unwrap_or_default(),
        if trigger.for_each_row { "ROW" } else { "STATEMENT" },
        condition.map(|condition| format!("WHEN ({condition}) ")).unwrap_or_default(),
        trigger_action(namer, trigger),
    )
}

fn named_type(namer: &Namer, parameter: &Parameter) -> String {
    match parameter.name.as_str() {
        "" => namer.bare_type(&parameter.ty),
        name => format!("{} {}", quote_ident(name), namer.bare_type(&parameter.ty)),
    }
}

fn arguments(cx: &Context, function: &Function, with_defaults: bool) -> String {
    let namer = &cx.namer();
    let listed = function.parameters.iter().filter_map(|parameter| {
        let mode = match parameter.mode {
            _ if function.is_variadic(parameter) => "VARIADIC ",
            ParameterMode::In => when(function.is_procedure, "IN "),
            ParameterMode::Out => "OUT ",
            ParameterMode::InOut => "INOUT ",
            ParameterMode::Table => return None,
        };
        let default = parameter.default.as_ref().filter(|_| with_defaults);
        let default =
            default.map(|stored| format!(" DEFAULT {}", cx.shown(function.oid, stored, namer)));
        Some(format!("{mode}{}{}", named_type(namer, parameter), default.unwrap_or_default()))
    });
    listed.collect::<Vec<_>>().join(", ")
}

fn result(namer: &Namer, function: &Function) -> Option<String> {
    let columns =
        function.parameters.iter().filter(|parameter| parameter.mode == ParameterMode::Table);
    let columns: Vec<_> = columns.map(|column| named_type(namer, column)).collect();
    (!function.is_procedure).then(|| match columns[..] {
        [] => {
            format!(
                "{}{}",
                when(function.returns_set, "SETOF "),
                namer.bare_type(&function.returns)
            )
        }
        _ => format!("TABLE({})", columns.join(", ")),
    })
}

fn function(cx: &Context, function: &Function) -> String {
    let namer = &cx.namer();
    let noun = function.noun();
    let name = namer.qualified(function.schema, &function.name);
    let arguments = arguments(cx, function, true);
    let mut sql = format!("CREATE OR REPLACE {} {name}({arguments})\n", noun.to_uppercase());
    sql.extend(result(namer, function).map(|result| format!(" RETURNS {result}\n")));
    sql +=
        if function.language == Language::Sql { " LANGUAGE sql\n" } else { " LANGUAGE plpgsql\n" };
    let Advice { cost, rows, parallel, leakproof } = function.advice;
    let attributes = [
        when(function.volatility == Volatility::Immutable, " IMMUTABLE"),
        when(function.volatility == Volatility::Stable, " STABLE"),
        when(parallel == Parallel::Safe, " PARALLEL SAFE"),
        when(parallel == Parallel::Restricted, " PARALLEL RESTRICTED"),
        when(function.strict, " STRICT"),
        when(function.security_definer, " SECURITY DEFINER"),
        when(leakproof, " LEAKPROOF"),
        when(cost != Advice::DEFAULT.cost, &format!(" COST {cost}")),
        when(rows != Advice::DEFAULT.rows, &format!(" ROWS {rows}")),
    ]
    .concat();
    sql += &format!("{attributes}{}", when(!attributes.is_empty(), "\n"));
    for (name, value) in &function.settings {
        let schemas = split_names(value).filter(|all| name == "search_path" && !all.is_empty());
        let values = schemas.unwrap_or_else(|| vec![value.clone()]);
        let values: Vec<_> = values.iter().map(|value| quote_literal(value)).collect();
        sql += &format!(" SET {} TO {}\n", quote_ident(name), values.join(", "));
    }
    if let Some(body) = bound_body(cx, function) {
        return sql + &body + "\n";
    }
    let mut tag = format!("${noun}");
    while function.body.contains(&tag) {
        tag.push('x');
    }
    sql + &format!("AS {tag}${}{tag}$\n", function.body)
}

pub(super) fn bound_body(cx: &Context, function: &Function) -> Option<String> {
    Some(match (function.bound.as_ref()?.is_expression, &*cx.shown_body(function)) {
        (true, body) => body.replacen("SELECT", "RETURN", 1),
        (false, "") => "BEGIN ATOMIC\nEND".into(),
        (false, body) => format!("BEGIN ATOMIC\n {body};\nEND"),
    })
}
