//! `DROP` and `TRUNCATE`.

use std::collections::BTreeSet;

use ledgerline_catalog::{Column, ColumnId, EngineResult, Oid, Privileges, Relation};
use ledgerline_engine::LockMode;
use ledgerline_planner::Command;
use ledgerline_value::{FullType, Result, SqlError, Type, bail, error, state};
use pg_query::protobuf::{DropBehavior, DropStmt, ObjectType, TruncateStmt};
use rustc_hash::{FxHashMap, FxHashSet};

use super::access::{plain_table_of, refuse_system_relation, table_mut, table_of, triggers_mut};
use super::definition::{stored_sql, view_rows};
use super::dependency::{Edge, Item, Link, edges};
use super::index::concurrently;
use super::replication::publication;
use super::syntax::{Name, each, parts, required};
use super::table::{partition, rewrite};
use super::{extension, index, sequence, target};
use crate::exec::modify::record_truncation;
use crate::session::Severity;
use crate::{Context, routine};

pub(super) async fn drop(cx: &mut Context, statement: &DropStmt) -> Result<()> {
    let kind = statement.remove_type();
    let cascades = statement.behavior() == DropBehavior::DropCascade;
    if statement.concurrent && (cascades || statement.objects.len() > 1) {
        let what = if cascades { "CASCADE" } else { "dropping multiple objects" };
        bail!(FEATURE_NOT_SUPPORTED, "DROP INDEX CONCURRENTLY does not support {what}");
    }
    let mut targets = Vec::new();
    for object in &statement.objects {
        if kind == ObjectType::ObjectExtension {
            let members = cx.look_up(|cx| extension::members(cx, &parts(object).concat()));
            targets.extend(cx.or_skip(statement.missing_ok, members)?.into_iter().flatten());
            continue;
        }
        let mut found =
            cx.look_up(|cx| target::find_or_miss(cx, kind, object, statement.missing_ok));
        if let Err(error) = &mut found
            && error.state == state::UNDEFINED_TABLE
            && !matches!(
                kind,
                ObjectType::ObjectTrigger | ObjectType::ObjectPolicy | ObjectType::ObjectRule
            )
        {
            let noun = target::keywords(kind).to_lowercase();
            let name = parts(object).pop();
            error.message = format!("{noun} \"{}\" does not exist", name.unwrap_or_default());
            if kind == ObjectType::ObjectIndex {
                error.state = state::UNDEFINED_OBJECT;
            }
        }
        let Some(item) = cx.or_skip(statement.missing_ok, found)? else { continue };
        check_droppable(cx, kind, item)?;
        partition::check_own(cx, item)?;
        if let (true, Item::Index(table, index)) = (statement.concurrent, item) {
            return drop_concurrently(cx, table, index).await;
        }
        if !owns_schema_of(cx, item) {
            target::claim(cx, item, LockMode::AccessExclusive).await?;
        }
        partition::check_twins(cx, item)?;
        targets.push(item);
    }
    items(cx, targets, cascades).await
}

async fn drop_concurrently(cx: &mut Context, table: Oid, index: Oid) -> Result<()> {
    let item = Item::Index(table, index);
    if cx.draft(table)?.is_partitioned() {
        bail!(FEATURE_NOT_SUPPORTED, "cannot drop a partitioned index concurrently");
    }
    if !owns_schema_of(cx, item) {
        target::claim(cx, item, LockMode::ShareUpdateExclusive).await?;
    }
    check_index_is_unneeded(cx, item)?;
    Box::pin(concurrently::drop_index(cx, table, index)).await
}

/// Fails unless the index can be dropped by itself.
pub(super) fn check_index_is_unneeded(cx: &mut Context, item: Item) -> Result<()> {
    check_droppable(cx, ObjectType::ObjectIndex, item)?;
    partition::check_own(cx, item)?;
    partition::check_twins(cx, item)?;
    let cascaded = add_dependents(&edges(&cx.catalog), &mut vec![item]);
    if cascaded.is_empty() { Ok(()) } else { report(cx, &[item], &cascaded, false) }
}

fn check_droppable(cx: &Context, kind: ObjectType, item: Item) -> Result<()> {
    if let (Item::Function(oid), ObjectType::ObjectFunction) = (item, kind) {
        required(&cx.catalog.function(oid))?.require_plain()?;
    }
    if let Item::Function(oid) = item
        && let Some(name) = &required(&cx.catalog.function(oid))?.extension
    {
        let function = item.describe(&cx.namer());
        bail!(
            DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop {function} because extension {name} requires it"
        );
    }
    let Some(relation) = item.relation().and_then(|oid| cx.catalog.relation(oid)) else {
        return Ok(());
    };
    refuse_system_relation(relation)?;
    let name = &relation.name;
    match item {
        Item::Index(_, oid) => {
            let index = required(&cx.catalog.index(oid))?.1;
            let index_name = &index.name;
            if kind != ObjectType::ObjectIndex {
                bail!(WRONG_OBJECT_TYPE, "\"{index_name}\" is not a table");
            }
            if index.constraint.is_some() {
                bail!(
                    DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop index {index_name} because constraint {index_name} on table {name} requires it"
                );
            }
        }
        Item::Relation(_) if target::relation_kind(relation) != kind => {
            bail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a table")
        }
        Item::Relation(_) if cx.catalog.is_identity_sequence(relation) => bail!(
            DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop sequence {name} because an identity column requires it"
        ),
        _ => {}
    }
    Ok(())
}

/// Returns whether the current role owns the item's schema. A schema's owner may drop what others
/// have put there.
fn owns_schema_of(cx: &Context, item: Item) -> bool {
    let catalog = &cx.catalog;
    let schema = match item {
        Item::Relation(oid) | Item::Index(oid, _) => catalog.relation(oid).map(|r| r.schema),
        Item::Function(oid) => catalog.function(oid).map(|function| function.schema),
        Item::Enum(oid) => catalog.enum_type(oid).map(|ty| ty.schema),
        Item::Domain(oid) => catalog.domain(oid).map(|domain| domain.schema),
        _ => None,
    };
    let schema = schema.and_then(|schema| catalog.schema(schema));
    schema.is_some_and(|schema| catalog.acts_as(cx.path.role, schema.owner))
}

/// Lists the item, and then whatever it is a part of. It goes if any of them does.
fn wholes_of(item: Item) -> impl Iterator<Item = Item> {
    let table = item.relation().map(Item::Relation).filter(|table| *table != item);
    let column = match item {
        Item::Default(oid, id) => Some(Item::Column(oid, id)),
        _ => None,
    };
    [Some(item), table, column].into_iter().flatten()
}

/// Whether `item` is among `doomed`, or is a part of something that is.
fn goes(doomed: &FxHashSet<Item>, item: Item) -> bool {
    wholes_of(item).any(|whole| doomed.contains(&whole))
}

/// Adds all that depends on `doomed`, and returns the links that it takes `CASCADE` to follow.
/// Automatic links go first, so that what would go anyway is not held against the statement.
fn add_dependents(edges: &[Edge], doomed: &mut Vec<Item>) -> Vec<Edge> {
    let mut broken_by: FxHashMap<Item, Vec<usize>> = FxHashMap::default();
    for (index, edge) in edges.iter().enumerate() {
        for whole in wholes_of(edge.on) {
            broken_by.entry(whole).or_default().push(index);
        }
    }
    // The links whose object goes, in the order in which they are followed.
    let mut broken = BTreeSet::new();
    let mut links_on = |item: Item| {
        let links = broken_by.remove(&item).unwrap_or_default().into_iter();
        links.map(|index| (edges[index].link == Link::Normal, index))
    };
    let mut gone: FxHashSet<Item> = doomed.iter().copied().collect();
    for item in doomed.iter() {
        broken.extend(links_on(*item));
    }

    let mut cascaded = Vec::new();
    while let Some((needs_cascade, index)) = broken.pop_first() {
        let edge = edges[index];
        if !goes(&gone, edge.dependent) {
            gone.insert(edge.dependent);
            doomed.push(edge.dependent);
            broken.extend(links_on(edge.dependent));
            cascaded.extend(needs_cascade.then_some(edge));
        }
    }
    cascaded
}

/// Drops items that the current role has the right to drop, with what depends on them.
pub(super) async fn items(cx: &mut Context, targets: Vec<Item>, cascade: bool) -> Result<()> {
    let mut doomed = targets.clone();
    let cascaded = add_dependents(&edges(&cx.catalog), &mut doomed);
    for edge in &cascaded {
        if let (Item::Relation(view), Item::Column(table, _)) = (edge.dependent, edge.on)
            && !doomed.contains(&Item::Relation(table))
        {
            view_rows::confirm_dependent(cx, view, table, &doomed)?;
        }
    }
    if !cascaded.is_empty() {
        report(cx, &targets, &cascaded, cascade)?;
    }
    remove_and_follow(cx, doomed).await
}

/// The columns among `doomed` whose tables stay.
fn lost_columns(doomed: &[Item]) -> impl Iterator<Item = (Oid, ColumnId)> {
    doomed.iter().filter_map(|item| match *item {
        Item::Column(table, id) if !doomed.contains(&Item::Relation(table)) => Some((table, id)),
        _ => None,
    })
}

/// Removes items, and brings stored SQL up to date if a table has lost a column.
async fn remove_and_follow(cx: &mut Context, doomed: Vec<Item>) -> Result<()> {
    let mut before = None;
    for (table, id) in lost_columns(&doomed) {
        index::refuse_if_on_whole_row(cx, &cx.draft(table)?, Some(id))?;
        before = Some(cx.catalog.clone());
    }
    remove_all(cx, doomed).await?;
    match before {
        Some(before) => stored_sql::follow_changes(cx, &before).await,
        None => Ok(()),
    }
}

/// Drops items with all that depends on them, and sends no notice. It is for what no client asked
/// to drop.
pub(super) async fn quietly(cx: &mut Context, mut doomed: Vec<Item>) -> Result<()> {
    if doomed.is_empty() {
        return Ok(());
    }
    add_dependents(&edges(&cx.catalog), &mut doomed);
    remove_and_follow(cx, doomed).await
}

/// Whether dropping these with `CASCADE` would take a column of a table that stays.
pub(super) fn takes_a_column(cx: &Context, targets: &[Item]) -> bool {
    if targets.is_empty() {
        return false;
    }
    let mut doomed = targets.to_vec();
    add_dependents(&edges(&cx.catalog), &mut doomed);
    lost_columns(&doomed).next().is_some()
}

/// Whether dropping these with `CASCADE` would take the primary key of a table that stays.
pub(super) fn rewrites_a_table(cx: &Context, targets: &[Item]) -> bool {
    if targets.is_empty() {
        return false;
    }
    let mut doomed = targets.to_vec();
    add_dependents(&edges(&cx.catalog), &mut doomed);
    doomed.iter().any(|item| match *item {
        Item::Index(table, index) => {
            let key = cx.catalog.relation(table).and_then(|it| it.table()?.primary_key.as_ref());
            key.is_some_and(|key| key.oid == index) && !doomed.contains(&Item::Relation(table))
        }
        _ => false,
    })
}

async fn remove_all(cx: &mut Context, mut doomed: Vec<Item>) -> Result<()> {
    let gone: FxHashSet<Item> = doomed.iter().copied().collect();
    for item in &doomed {
        cx.maybe_yield().await?;
        let Some(relation) = item.relation().and_then(|oid| cx.catalog.relation(oid)).cloned()
        else {
            continue;
        };
        cx.lock_object(relation.oid, LockMode::AccessExclusive).await?;
        if *item == Item::Relation(relation.oid) {
            cx.require_idle(&relation, "DROP TABLE")?;
        }
        // A parent's writers read the child to enforce the key, with plans that name its trees.
        for key in relation.table().iter().flat_map(|table| &table.foreign_keys) {
            if goes(&gone, Item::ForeignKey(relation.oid, key.oid)) && key.inherits.is_none() {
                cx.lock_object(key.parent, LockMode::AccessExclusive).await?;
            }
        }
    }
    // Losing its primary key rewrites a table, which is done when its other parts are gone and
    // while its columns and their types are still there.
    let catalog = cx.catalog.clone();
    doomed.sort_by_key(|item| match *item {
        Item::Index(table, oid) => {
            let first =
                catalog.relation(table).and_then(|table| table.table()?.primary_key.as_ref());
            u8::from(first.is_some_and(|key| key.oid == oid))
        }
        Item::DomainCheck(..)
        | Item::Default(..)
        | Item::Check(..)
        | Item::ForeignKey(..)
        | Item::Trigger(..) => 0,
        _ => 2,
    });
    for item in &doomed {
        let whole = item.relation().map(Item::Relation);
        if whole.is_none_or(|whole| whole == *item || !gone.contains(&whole)) {
            cx.maybe_yield().await?;
            remove(cx, *item).await?;
        }
    }
    Ok(())
}

fn report(cx: &mut Context, targets: &[Item], cascaded: &[Edge], cascade: bool) -> Result<()> {
    let namer = cx.namer();
    let whole = |item: Item| {
        let whole = item.relation().map(Item::Relation);
        whole.filter(|whole| targets.contains(whole)).unwrap_or(item).describe(&namer)
    };
    let lines = cascaded.iter().map(|edge| match cascade {
        true => format!("drop cascades to {}", edge.dependent.describe(&namer)),
        false => format!("{} depends on {}", edge.dependent.describe(&namer), whole(edge.on)),
    });
    let lines = lines.collect::<Vec<_>>().join("\n");
    if !cascade {
        let message = match targets {
            [one] => format!("cannot drop {} because other objects depend on it", whole(*one)),
            _ => "cannot drop desired object(s) because other objects depend on them".into(),
        };
        return Err(SqlError::new(state::DEPENDENT_OBJECTS_STILL_EXIST, message)
            .with_detail(lines)
            .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
    }
    let notice = match cascaded.len() {
        1 => error!(SUCCESSFUL_COMPLETION, "{lines}"),
        n => error!(SUCCESSFUL_COMPLETION, "drop cascades to {n} other objects").with_detail(lines),
    };
    cx.session.notice(Severity::Notice, notice);
    Ok(())
}

async fn remove(cx: &mut Context, item: Item) -> Result<()> {
    match item {
        Item::Database(_) | Item::Role(_) => Err(SqlError::unsupported("dropping a database")),
        Item::Schema(oid) => {
            super::rights::grant::forget_defaults(cx, |default| default.schema == Some(oid))
                .await?;
            publication::forget_member(cx, oid).await?;
            cx.erase(oid).await
        }
        Item::DomainCheck(domain, check) => {
            super::types::domain::drop_check(cx, domain, check).await
        }
        Item::Domain(oid) | Item::Enum(oid) | Item::Function(oid) | Item::Publication(oid) => {
            cx.erase(oid).await
        }
        Item::Subscription(oid) => {
            super::replication::subscription::remove_if_slotless(cx, oid).await
        }
        Item::Relation(oid) => {
            // A statement may name a relation twice.
            let Some(relation) = cx.catalog.relation(oid).cloned() else { return Ok(()) };
            publication::forget_member(cx, oid).await?;
            super::replication::subscription::forget_table(cx, oid).await?;
            free_storage(cx, &relation).await?;
            if let Some(place) = relation.partition_of() {
                partition::note_new_members(cx, place.parent).await?;
            }
            cx.erase(oid).await
        }
        part => {
            let mut table = cx.draft(*required(&part.relation())?)?;
            remove_part(cx, &mut table, part).await?;
            cx.save(table).await
        }
    }
}

pub(super) async fn free_storage(cx: &mut Context, relation: &Relation) -> Result<()> {
    if let Some(sequence) = relation.sequence() {
        cx.txn.drop_counter(sequence.counter).await.sql()?;
    }
    rewrite::drop_trees(cx, relation).await
}

async fn remove_part(cx: &mut Context, relation: &mut Relation, part: Item) -> Result<()> {
    match part {
        Item::Default(_, id) => relation.columns[id].default = None,
        Item::Column(_, id) => {
            publication::require_unlisted(cx, relation, id)?;
            let name = format!("........pg.dropped.{}........", id + 1);
            // Stored values can be skipped without their type, which may be dropped next.
            relation.columns[id] =
                Column { dropped: true, ..Column::new(name, FullType::plain(Type::Unknown)) };
        }
        Item::Check(_, oid) => table_mut(relation)?.checks.retain(|check| check.oid != oid),
        Item::ForeignKey(_, oid) => table_mut(relation)?.foreign_keys.retain(|key| key.oid != oid),
        Item::Policy(_, oid) => _ = super::rights::policy::remove(relation, oid)?,
        Item::Trigger(_, oid) => triggers_mut(relation)?.retain(|trigger| trigger.oid != oid),
        Item::Rule(_, oid) => table_mut(relation)?.rules.retain(|rule| rule.oid != oid),
        Item::Index(_, oid) => {
            let old = relation.clone();
            let table = table_mut(relation)?;
            if let Some(at) = table.indexes.iter().position(|index| index.oid == oid) {
                cx.txn.drop_tree(table.indexes.remove(at).tree).await.sql()?;
            } else if table.primary_key.take_if(|key| key.oid == oid).is_some() {
                rewrite::rewrite(cx, &old, relation, &[]).await?;
            }
        }
        _ => {}
    }
    Ok(())
}

pub(super) async fn truncate(cx: &mut Context, statement: &TruncateStmt) -> Result<()> {
    let mut tables: Vec<Oid> = Vec::new();
    for name in each!(statement.relations, RangeVar) {
        let table = cx.look_up_relation(Name::of(cx, name)?)?;
        if table.is_partitioned() && !name.inh {
            bail!(WRONG_OBJECT_TYPE, "cannot truncate only a partitioned table");
        }
        let oid = table.oid;
        tables.extend((!tables.contains(&oid)).then_some(oid));
    }
    let mut next = 0;
    while let Some(&oid) = tables.get(next) {
        next += 1;
        let table = cx.draft(oid)?;
        refuse_system_relation(&table)?;
        plain_table_of(&table)?;
        // The right to empty a table covers its partitions.
        let is_covered = |cx: &Context, tables: &[Oid], oid| {
            cx.catalog.ancestors(oid).any(|it| tables.contains(&it.oid))
        };
        if !is_covered(cx, &tables, oid) {
            cx.catalog.require(cx.path.role, &table, Privileges::TRUNCATE)?;
        }
        for partition in cx.catalog.partitions(oid) {
            tables.extend((!tables.contains(&partition.oid)).then_some(partition.oid));
        }
        let keys = cx.catalog.keys_into(oid);
        let children: Vec<Oid> = keys.iter().flat_map(|key| to_empty_for(cx, key.child)).collect();
        for child in children {
            if !tables.contains(&child) && !is_covered(cx, &tables, child) {
                add_child(cx, &table, &cx.draft(child)?, statement.behavior())?;
                tables.push(child);
            }
        }
        cx.lock_object(oid, LockMode::AccessExclusive).await?;
        cx.require_idle(&table, "TRUNCATE")?;
    }
    fire_truncate_triggers(cx, &tables, true).await?;
    refuse_new_children(cx, &tables)?;
    for &oid in &tables {
        rewrite::empty(cx, oid).await?;
        if statement.restart_seqs {
            let owned: Vec<_> = cx.catalog.sequences_of(oid).cloned().collect();
            for sequence in owned {
                cx.require_owner(&*sequence)?;
                sequence::restart(cx, sequence.oid).await?;
            }
        }
    }
    let cascades = statement.behavior() == DropBehavior::DropCascade;
    record_truncation(cx, &tables, cascades, statement.restart_seqs).await?;
    fire_truncate_triggers(cx, &tables, false).await
}

/// What a `TRUNCATE` must include for a table that references one of its own. A subscription's stream may
/// name only the partitions that hold the rows.
fn to_empty_for(cx: &Context, child: Oid) -> Vec<Oid> {
    let is_partitioned = cx.catalog.relation(child).is_some_and(|it| it.is_partitioned());
    match cx.session.is_subscriber && is_partitioned {
        true => cx.catalog.partitions(child).flat_map(|it| to_empty_for(cx, it.oid)).collect(),
        false => vec![child],
    }
}

/// A `BEFORE TRUNCATE` trigger may have added a foreign key, whose rows would lose their parents.
fn refuse_new_children(cx: &Context, tables: &[Oid]) -> Result<()> {
    let mut keys = tables.iter().flat_map(|&oid| cx.catalog.keys_into(oid));
    if let Some(key) =
        keys.find(|key| to_empty_for(cx, key.child).iter().any(|it| !tables.contains(it)))
    {
        bail!(
            FEATURE_NOT_SUPPORTED,
            "cannot truncate a table referenced in foreign key \"{}\", which a trigger has just added",
            key.name
        );
    }
    Ok(())
}

async fn fire_truncate_triggers(cx: &mut Context, tables: &[Oid], before: bool) -> Result<()> {
    if cx.session.is_subscriber {
        return Ok(());
    }
    for &oid in tables {
        let table = cx.draft(oid)?;
        let triggers = table_of(&table)?.triggers.iter();
        for trigger in triggers.filter(|it| it.on_truncate && it.enabled && it.before == before) {
            routine::fire_trigger(
                cx,
                (&table, &table.row_type()),
                trigger,
                Command::Truncate,
                None,
                None,
                None,
            )
            .await?;
        }
    }
    Ok(())
}

fn add_child(
    cx: &mut Context,
    parent: &Relation,
    child: &Relation,
    how: DropBehavior,
) -> Result<()> {
    let parent = &parent.name;
    let child = &child.name;
    if how == DropBehavior::DropCascade {
        cx.tell(format!("truncate cascades to table \"{child}\""));
        return Ok(());
    }
    Err(error!(
        FEATURE_NOT_SUPPORTED,
        "cannot truncate a table referenced in a foreign key constraint"
    )
    .with_detail(format!("Table \"{child}\" references \"{parent}\"."))
    .with_hint(format!(
        "Truncate table \"{child}\" at the same time, or use TRUNCATE ... CASCADE."
    )))
}
