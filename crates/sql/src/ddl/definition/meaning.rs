//! The last guard of stored SQL: DDL is refused unless all that it touched still binds, and means the same.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_catalog::parse::{parse, parse_expression};
use ledgerline_catalog::{Catalog, Column, Function, Namer, Object, Oid, Relation, StoredSql};
use ledgerline_planner::Variables;
use ledgerline_planner::bind::{Binder, Choices, Read};
use ledgerline_value::{FullType, Result, SqlError, Type, state};
use pg_query::NodeEnum;

use super::bound_body::Parameters;
use crate::Context;
use crate::ddl::dependency::Item;
use crate::ddl::syntax::required;
use crate::ddl::table::trigger::Versions;
use crate::session::is_refusal;
use crate::session::login::{is_unknown_zone, stored_settings};
use crate::statement::scalar::Scalar;
use crate::statement::{Plan, compile_bound};

/// What a step from one catalog to another did that stored SQL could notice.
#[derive(Default)]
struct Changes {
    objects: BTreeSet<Oid>,
    /// The names that were given up or overloaded. A literal such as `'t'::regtype` is found by these
    /// alone.
    names: Vec<String>,
    /// Whether any object or column has a new name.
    renames: bool,
    /// The functions that were replaced by ones which are called, or name their result, in another way.
    replaced: BTreeSet<Oid>,
}

impl Changes {
    fn between(before: &Catalog, after: &Catalog) -> Changes {
        let (mut changes, mut row_types) = (Changes::default(), BTreeSet::new());
        for old in before.objects() {
            let Some(new) = after.object(old.oid()) else { continue };
            let is_renamed = name(old) != name(new);
            let is_reshaped = match (old, new) {
                (Object::Relation(old), Object::Relation(new)) if !Arc::ptr_eq(old, new) => {
                    let mut pairs = old.columns.iter().zip(&new.columns);
                    changes.renames |= pairs.any(|(old, new)| old.name != new.name && !new.dropped);
                    if old.columns.len() != new.columns.len() {
                        row_types.insert(new.row_type().oid());
                    }
                    let columns = old.columns.iter().map(|it| (&it.name, &it.ty));
                    !columns.eq(new.columns.iter().map(|it| (&it.name, &it.ty)))
                }
                (Object::Function(old), Object::Function(new)) if !binds_alike(old, new) => {
                    changes.replaced.insert(old.oid);
                    true
                }
                (Object::Function(_), _) => old.types() != new.types(),
                _ => false,
            };
            changes.objects.extend((is_renamed || is_reshaped).then_some(old.oid()));
            if is_renamed {
                changes.renames = true;
                changes.add_name(old);
            }
        }
        for new in after.objects() {
            // A row type looks the same if its last field has given way to one of that name and type.
            let has_new_field = |ty: &&Type| ty.any_part(&mut |it| row_types.contains(&it.oid()));
            if !row_types.is_empty() && new.types().iter().any(has_new_field) {
                changes.objects.insert(new.oid());
            }
            if let Object::Function(it) = new
                && before.object(it.oid).is_none_or(|old| name(old) != name(new))
                && before.functions_in(it.schema, &it.name).next().is_some()
            {
                changes.add_name(new);
            }
        }
        changes
    }

    fn add_name(&mut self, object: &Object) {
        // A literal doubles the quotes in a name.
        self.names.extend(name(object).1.split(['"', '\'', '\\']).next().map(Into::into));
    }

    fn replaces_any(&self, uses: &[Oid]) -> bool {
        uses.iter().any(|oid| self.replaced.contains(oid))
    }

    fn touch(&self, sql: &str, uses: &[Oid]) -> bool {
        let mut literals = sql.split('\'').skip(1);
        uses.iter().any(|oid| self.objects.contains(oid))
            || literals.any(|text| self.names.iter().any(|name| text.contains(name)))
    }
}

/// Whether two versions of a function have the same parameters as a caller's text sees them, types apart.
pub(in crate::ddl) fn binds_alike(old: &Function, new: &Function) -> bool {
    let [was, is] = [old, new]
        .map(|it| it.parameters.iter().map(|it| (&it.name, it.mode, it.default.is_some())));
    old.variadic == new.variadic && was.eq(is)
}

/// With the schema, for what lives in one.
fn name(object: &Object) -> (Option<Oid>, &str) {
    match object {
        Object::Database(it) => (None, &it.name),
        Object::Schema(it) => (None, &it.name),
        Object::Publication(it) => (None, &it.name),
        Object::Subscription(it) => (None, &it.name),
        Object::Role(it) => (None, &it.name),
        Object::Relation(it) => (Some(it.schema), &it.name),
        Object::Function(it) => (Some(it.schema), &it.name),
        Object::Enum(it) => (Some(it.schema), &it.name),
        Object::Domain(it) => (Some(it.schema), &it.name),
    }
}

/// One piece of an object's stored SQL.
pub(in crate::ddl) struct Text<'o> {
    /// The part of the object that holds it.
    item: Item,
    pub stored: &'o StoredSql,
    /// The type that a default's or a generated column's value is converted to.
    assigned_to: Option<&'o Type>,
}

impl<'o> Text<'o> {
    fn new(item: Item, stored: &'o StoredSql) -> Text<'o> {
        Text { item, stored, assigned_to: None }
    }

    fn assigned(item: Item, stored: &'o Option<StoredSql>, ty: &'o Type) -> Option<Text<'o>> {
        Some(Text { item, stored: stored.as_ref()?, assigned_to: Some(ty) })
    }
}

/// All of an object's stored SQL but a routine's body.
pub(in crate::ddl) fn texts(object: &Object) -> Vec<Text<'_>> {
    let (oid, mut all) = (object.oid(), Vec::new());
    if let Object::Function(function) = object {
        let parameters = function.parameters.iter();
        all.extend(
            parameters.filter_map(|it| Text::assigned(Item::Function(oid), &it.default, &it.ty)),
        );
    }
    if let Object::Domain(domain) = object {
        all.extend(Text::assigned(Item::Domain(oid), &domain.default, &domain.under));
        let checks = domain.checks.iter();
        all.extend(checks.map(|it| Text::new(Item::DomainCheck(oid, it.oid), &it.expression)));
    }
    let Object::Relation(relation) = object else { return all };
    all.extend(relation.definition().map(|view| Text::new(Item::Relation(oid), &view.query)));
    for (id, column) in relation.live_columns() {
        let item = if column.generated { Item::Column(oid, id) } else { Item::Default(oid, id) };
        all.extend(Text::assigned(item, &column.default, &column.ty));
    }
    for part in relation.partition_key().into_iter().flat_map(|key| key.expressions()) {
        all.extend(part.columns.first().map(|id| Text::new(Item::Column(oid, *id), part)));
    }
    for trigger in relation.triggers() {
        all.extend(trigger.when.as_ref().map(|it| Text::new(Item::Trigger(oid, trigger.oid), it)));
    }
    let Some(table) = relation.table() else { return all };
    all.extend(table.checks.iter().map(|it| Text::new(Item::Check(oid, it.oid), &it.expression)));
    for index in table.all_indexes() {
        all.extend(index.expressions().map(|it| Text::new(Item::Index(oid, index.oid), it)));
    }
    for policy in relation.policies() {
        all.extend(
            policy.conditions().map(|it| Text::new(Item::Policy(oid, policy.oid), &it.text)),
        );
    }
    all
}

/// The part of a text's meaning that no DDL may change.
#[derive(PartialEq)]
struct Sense {
    reads: Vec<Read>,
    /// The types of a query's outputs.
    outputs: Vec<Oid>,
    callees: Vec<Oid>,
}

/// What a text reads, and which of its calls gather their arguments. Replacing a function gives no column
/// another id, so these can be compared exactly.
type Bindings = (Vec<Read>, Vec<bool>);

fn bindings(cx: &Context, choices: Choices) -> Bindings {
    let called = choices.calls.values().filter_map(|call| cx.catalog.function(call.function));
    (choices.reads, called.map(|function| function.variadic).collect())
}

fn sense(cx: &Context, text: &Text<'_>) -> Result<Sense> {
    let (choices, outputs) = bind_text(cx, text)?;
    let callees = choices.callees().collect();
    let reads = match text.item {
        Item::Policy(..) => choices.traced_reads(),
        Item::Relation(_) => {
            let mut reads = choices.traced_reads();
            // `view.rs` keeps these as they were, by subqueries that read more of them.
            reads.retain(|read| !matches!(read, Read::Column { .. }));
            reads
        }
        _ => choices.reads,
    };
    Ok(Sense { reads, outputs, callees })
}

/// Binds a text as its readers will. Returns the binder's choices, and the types of a query's outputs.
pub(in crate::ddl) fn bind_text(cx: &Context, text: &Text<'_>) -> Result<(Box<Choices>, Vec<Oid>)> {
    let Text { item, stored, assigned_to } = *text;
    if let Item::Policy(table, _) = item {
        return Ok((crate::ddl::rights::policy::bind_stored(cx, table, stored)?, Vec::new()));
    }
    let table = item.relation().and_then(|oid| cx.catalog.relation(oid)).map(|it| &**it);
    let versions =
        table.filter(|_| matches!(item, Item::Trigger(..))).map(|it| Versions(it.row_type()));
    let variables = versions.as_ref().map(|it| it as &dyn Variables);
    let binder = Binder::new(cx.plan_env(), &[], variables).describing().calling_anything();
    let binder = binder.for_stored_sql(&stored.uses);
    if let Item::Relation(_) = item {
        let plan = compile_bound(cx, binder, &required(&parse(&stored.sql)?.pop())?.node)?;
        let outputs = plan.columns.iter().flatten().map(|column| column.ty.oid()).collect();
        return Ok((plan.choices.ok_or_else(unnoted)?, outputs));
    }
    let row = table.filter(|_| !matches!(item, Item::Trigger(..) | Item::Default(..)));
    let value_row = match item {
        Item::DomainCheck(oid, _) => cx.catalog.domain(oid).map(|it| it.value_row()),
        _ => None,
    };
    let row = row.or(value_row.as_ref());
    let node = parse_expression(&stored.sql)?;
    let place = "a stored expression";
    let scalar = match assigned_to.map(|ty| Column::new("value", FullType::plain(ty.clone()))) {
        Some(column) => Scalar::compile_for_column(cx, binder, &node, (row, &column), place)?,
        None => Scalar::compile_over(cx, binder, &node, row, place)?,
    };
    Ok((scalar.choices.ok_or_else(unnoted)?, Vec::new()))
}

/// Describes each of a relation's definitions that could not be created as it stands, and gives its
/// fault with the remedy.
pub(crate) fn bad_definitions(
    cx: &Context,
    relation: &Arc<Relation>,
) -> Result<Vec<(String, String)>> {
    let mut found = Vec::new();
    for text in texts(&Object::Relation(relation.clone())) {
        for function in text.stored.uses.iter().filter_map(|oid| cx.catalog.function(*oid)) {
            if super::bound_body::returns_loose_literal(cx, function)? {
                let namer = Namer::qualifying(&cx.catalog);
                let fault = format!(
                    "it calls {}, which returns a date or a time that each session reads in its own way; \
                     replace that function",
                    namer.function(function)
                );
                found.push((text.item.describe(&namer), fault));
            }
        }
        let fault = match bind_text(cx, &text) {
            Ok((choices, _)) if choices.widens_null_if() => {
                "it has a NULLIF of two kinds of date or timestamp, so its dump cannot be restored; \
                 create it again with the first operand cast to the second's type"
                    .to_owned()
            }
            Ok((choices, _)) if text.assigned_to.is_some() && choices.has_local_time => {
                let holds_it = |it: &&Column| it.default.as_ref() == Some(text.stored);
                let remedy = match relation.columns.iter().filter(holds_it).any(|it| it.generated) {
                    true => "drop the column, and add it again with an offset",
                    false => "set it again",
                };
                format!("it has a date or a time that each session reads in its own way; {remedy}")
            }
            Ok((choices, _)) if choices.casts_unrelated_row => {
                "it converts a row to an unrelated type, so its dump cannot be restored; \
                 create it again with ROW(…) and the fields in that type's order"
                    .to_owned()
            }
            Ok(_) => continue,
            Err(error) if is_passing(&error) => return Err(error),
            Err(error) => format!("it cannot be read: {}; replace it or drop it", error.message),
        };
        found.push((text.item.describe(&Namer::qualifying(&cx.catalog)), fault));
    }
    // An index may have several expressions.
    found.dedup();
    for trigger in relation.triggers() {
        if let Some(when) = &trigger.when
            && let Err(error) =
                crate::ddl::table::trigger::refuse_new_generated(cx, relation, trigger, when)
            && error.state == state::INVALID_OBJECT_DEFINITION
        {
            let what =
                Item::Trigger(relation.oid, trigger.oid).describe(&Namer::qualifying(&cx.catalog));
            found.push((what, format!("{}; have it name the other columns", error.message)));
        }
    }
    found.extend(crate::ddl::table::constraint::faults(cx, relation));
    for at in miscollated_columns(cx, relation)? {
        let fault = format!(
            "its column \"{}\" has another collation than its query gives; replace it by the same query, \
             or create it again",
            relation.columns[at].name
        );
        found.push((Item::Relation(relation.oid).describe(&Namer::qualifying(&cx.catalog)), fault));
    }
    if relation.table().is_some() && relation.stores(|ty| *ty == Type::TimestampTz) {
        let database = cx.catalog.database();
        let settings = cx.catalog.roles().flat_map(|role| stored_settings(database, role));
        let zones = BTreeSet::from_iter(settings.filter(|it| is_unknown_zone(it)).map(|it| &it.1));
        found.extend(zones.into_iter().map(|zone| {
            let fault = format!(
                "its times are read under the stored TimeZone \"{zone}\", which is not known; \
                 set another with ALTER DATABASE or ALTER ROLE"
            );
            (relation.name.clone(), fault)
        }));
    }
    Ok(found)
}

/// The columns of a view whose stored collation is not the one that its query gives. Release 0.3.0 lost some.
pub(in crate::ddl) fn miscollated_columns(cx: &Context, view: &Relation) -> Result<Vec<usize>> {
    let Some(definition) = view.definition() else { return Ok(Vec::new()) };
    if cx.catalog.database().ctype == ledgerline_value::Locale::C {
        return Ok(Vec::new());
    }
    let binder = Binder::new(cx.plan_env(), &[], None).describing().calling_anything();
    let node = required(&parse(&definition.query.sql)?.pop())?.node.clone();
    let plan = match compile_bound(cx, binder.for_stored_sql(&definition.query.uses), &node) {
        Ok(plan) => plan,
        Err(error) if is_passing(&error) => return Err(error),
        Err(_) => return Ok(Vec::new()),
    };
    let pairs = view.columns.iter().zip(required(&plan.columns)?.iter()).enumerate();
    let differing = pairs.filter(|(_, (stored, output))| {
        !cx.catalog.have_same_letters(stored, &Column::new("", output.full_type()))
    });
    Ok(differing.map(|(at, _)| at).collect())
}

/// What a view's query reads by name or by a star.
pub(in crate::ddl) fn query_reads(cx: &Context, query: &StoredSql) -> Result<Vec<Read>> {
    let binder = Binder::new(cx.plan_env(), &[], None).describing().calling_anything();
    let node = required(&parse(&query.sql)?.pop())?.node.clone();
    let plan = compile_bound(cx, binder.for_stored_sql(&query.uses), &node)?;
    Ok(required(&plan.choices)?.traced_reads())
}

/// [`Sense`] for a `RETURN …` or `BEGIN ATOMIC` body. Nothing rewrites one, so more must stay.
#[derive(Default, PartialEq)]
struct BodySense {
    reads: Vec<Read>,
    /// The names that each star stands for.
    stars: Vec<Vec<String>>,
    callees: Vec<Oid>,
}

/// Binds each statement of a `RETURN …` or `BEGIN ATOMIC` body as its callers will.
pub(in crate::ddl) fn bind_body(
    cx: &Context,
    function: &Function,
) -> Result<Vec<(NodeEnum, Box<Choices>)>> {
    let plans = plan_body(cx, function)?.into_iter();
    plans.map(|(node, plan)| Ok((node, plan.choices.ok_or_else(unnoted)?))).collect()
}

pub(in crate::ddl) fn plan_body(
    cx: &Context,
    function: &Function,
) -> Result<Vec<(NodeEnum, Plan)>> {
    let (parameters, uses) = (Parameters(function), &required(&function.bound)?.uses);
    let types: Vec<_> = function.input_types().into_iter().map(Some).collect();
    let mut bound = Vec::new();
    for statement in parse(&function.body)? {
        let binder =
            Binder::new(cx.plan_env(), &types, Some(&parameters)).describing().calling_anything();
        let plan = compile_bound(cx, binder.for_stored_sql(uses), &statement.node)?;
        bound.push((statement.node, plan));
    }
    Ok(bound)
}

fn unnoted() -> SqlError {
    SqlError::internal("the binder noted no choices")
}

fn body_sense(cx: &Context, oid: Oid) -> Result<BodySense> {
    let mut sense = BodySense::default();
    for (_, choices) in bind_body(cx, required(&cx.catalog.function(oid))?)? {
        sense.reads.extend(choices.traced_reads());
        sense.stars.extend(choices.stars.values().cloned());
        sense.callees.extend(choices.callees());
    }
    Ok(sense)
}

/// Whether the error speaks of the moment, as a cancel does, and not of the text. A text that is past
/// a limit stays so.
pub(in crate::ddl) fn is_passing(error: &SqlError) -> bool {
    is_refusal(error)
        && error.state != state::FEATURE_NOT_SUPPORTED
        && !error.state.is_within(state::PROGRAM_LIMIT_EXCEEDED)
}

/// Call once stored SQL has been brought up to date with all that was done since `before`.
pub(in crate::ddl) async fn confirm_kept(cx: &mut Context, before: &Arc<Catalog>) -> Result<()> {
    let changes = Changes::between(before, &cx.catalog);
    confirm_kept_through(cx, before, changes).await
}

/// The same for a step that only changed how the rows of these `tables` convert.
pub(in crate::ddl) async fn confirm_kept_around(
    cx: &mut Context,
    before: &Arc<Catalog>,
    tables: BTreeSet<Oid>,
) -> Result<()> {
    confirm_kept_through(cx, before, Changes { objects: tables, ..Changes::default() }).await
}

async fn confirm_kept_through(
    cx: &mut Context,
    before: &Arc<Catalog>,
    changes: Changes,
) -> Result<()> {
    let after = cx.catalog.clone();
    if changes.objects.is_empty() && changes.names.is_empty() {
        return Ok(());
    }
    for object in after.objects() {
        let oid = object.oid();
        let mut earlier = before.object(oid).map(texts).unwrap_or_default();
        for new in texts(object) {
            let item = new.item;
            let Some(at) = earlier.iter().position(|it| it.item == item) else { continue };
            let old = earlier.remove(at);
            // A view's own columns are no part of its query.
            let is_query = item == Item::Relation(oid);
            let is_on_changed = changes.objects.contains(&oid) && !is_query;
            if !is_on_changed && !changes.touch(&new.stored.sql, &new.stored.uses) {
                continue;
            }
            cx.maybe_yield().await?;
            if changes.replaces_any(&new.stored.uses) && old.stored.sql == new.stored.sql {
                let bind = |cx: &Context| Ok(bindings(cx, *bind_text(cx, &new)?.0));
                compare(before, item, cx.with_catalog(before.clone(), bind), false, || bind(cx))?;
            }
            // Only `SET DEFAULT` and a column's new type change an expression otherwise.
            let [written, rewritten] = [&old, &new]
                .map(|it| (&it.stored.sql, &it.stored.uses, it.assigned_to.map(Type::oid)));
            let is_redefined = !changes.renames && !is_query && written != rewritten;
            let was = cx.with_catalog(before.clone(), |cx| sense(cx, &old));
            compare(before, item, was, is_redefined, || sense(cx, &new))?;
        }
        if let Object::Function(function) = object
            && let Function { body, bound: Some(bound), .. } = &**function
            && before.function(oid).is_some_and(|old| old.body == *body)
            && !changes.replaced.contains(&oid)
            && (changes.objects.contains(&oid) || changes.touch(body, &bound.uses))
        {
            cx.maybe_yield().await?;
            if changes.replaces_any(&bound.uses) {
                let bind = |cx: &Context| -> Result<Vec<_>> {
                    Ok(bind_body(cx, function)?.into_iter().map(|it| bindings(cx, *it.1)).collect())
                };
                let was = cx.with_catalog(before.clone(), bind);
                compare(before, Item::Function(oid), was, false, || bind(cx))?;
            }
            let was = cx.with_catalog(before.clone(), |cx| body_sense(cx, oid));
            compare(before, Item::Function(oid), was, false, || body_sense(cx, oid))?;
        }
    }
    Ok(())
}

/// Fails unless the item's text still binds, and means what it did or `is_redefined`.
fn compare<T: PartialEq>(
    before: &Arc<Catalog>,
    item: Item,
    was: Result<T>,
    is_redefined: bool,
    now: impl FnOnce() -> Result<T>,
) -> Result<()> {
    let was = match was {
        Err(error) if is_passing(&error) => return Err(error),
        // What is broken already must not keep DDL from mending it.
        Err(_) => return Ok(()),
        Ok(was) => was,
    };
    let why = match now() {
        Ok(is) if is == was || is_redefined => return Ok(()),
        Ok(_) => "It would mean something else.".to_owned(),
        Err(error) if is_passing(&error) => return Err(error),
        Err(error) => format!("It would fail: {}.", error.message),
    };
    let what = item.describe(&Namer::qualifying(before));
    Err(SqlError::unsupported(format_args!("changing what {what} refers to"))
        .with_detail(why)
        .with_hint("Drop that first, and create it again afterwards, in one transaction."))
}
