//! Rebuilding the indexes whose entries an earlier release computed in another way.
//!
//! The catalog does not say which release wrote an entry, and an earlier one may be the writer again
//! during an upgrade. So each new writer compares the few indexes that could be affected with their tables.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_catalog::{
    Catalog, DatabaseId, EngineResult, FIRST_USER_OID, Language, Object, Oid, StoredSql,
};
use ledgerline_engine::LockMode;
use ledgerline_value::{Result, SqlError, Type};

use super::dependency::Item;
use super::stored_sql::takes_whole_row;
use super::{attempt, maintenance, meaning};
use crate::session::{Session, SharedState};
use crate::{Context, verify};

/// Release 0.2.0 erased the nested fields that the JSON lacks, and misread an offset such as `+0100`.
/// It also made other lexemes of some words.
const CHANGED_BUILTINS: [&str; 13] = [
    "json_populate_record",
    "json_populate_recordset",
    "jsonb_populate_record",
    "jsonb_populate_recordset",
    "make_timestamptz",
    "to_tsvector",
    "json_to_tsvector",
    "jsonb_to_tsvector",
    "to_tsquery",
    "plainto_tsquery",
    "phraseto_tsquery",
    "websearch_to_tsquery",
    "ts_headline",
];

impl SharedState {
    /// Call on the writer, and again if it fails. It `report`s each index that cannot be rebuilt.
    pub async fn rebuild_outdated_indexes(
        self: &Arc<Self>,
        report: fn(&str, &SqlError),
    ) -> Result<()> {
        let first = newest_catalog(&mut Session::in_background(self, DatabaseId::FIRST).cx).await?;
        for database in first.databases().map(|it| it.id).collect::<Vec<_>>() {
            let cx = &mut Session::in_background(self, database).cx;
            let catalog = newest_catalog(cx).await?;
            for (oid, name) in cx.with_catalog(catalog, suspects) {
                match mend(cx, oid).await {
                    Err(error) if !meaning::is_passing(&error) => report(&name, &error),
                    outcome => outcome?,
                }
                cx.roll_back();
            }
        }
        Ok(())
    }
}

async fn newest_catalog(cx: &mut Context) -> Result<Arc<Catalog>> {
    cx.begin();
    cx.txn.check_writable().sql()?;
    cx.refresh_catalog().await?;
    let catalog = cx.catalog.clone();
    cx.roll_back();
    Ok(catalog)
}

fn suspects(cx: &Context) -> Vec<(Oid, String)> {
    let (catalog, mut found) = (&cx.catalog, Vec::new());
    let changed = changed_words(catalog);
    for table in catalog.user_relations().filter(|it| !catalog.is_temporary(it.schema)) {
        let may_differ = |stored: &StoredSql| {
            words(&stored.sql).any(|word| changed.contains(&word))
                || table.partition_of().is_some()
                    && takes_whole_row(cx, table, stored).unwrap_or(false)
        };
        for index in table.indexes() {
            if catalog.may_hold_json_of_ids(index) || index.expressions().any(may_differ) {
                found.push((index.oid, index.name.clone()));
            }
        }
    }
    found
}

/// A word from each name by which SQL can reach a value that release 0.2.0 computed otherwise. It goes by
/// spelling, since most bodies are bound only as they run.
fn changed_words(catalog: &Catalog) -> BTreeSet<String> {
    let word_of = |name: &str| words(name).max_by_key(String::len).unwrap_or_default();
    let mut pending: Vec<_> = CHANGED_BUILTINS.map(String::from).into();
    // Their rows converted to their ancestors' types by position.
    let reordered =
        catalog.user_relations().filter(|it| !catalog.ancestors_in_another_order(it).is_empty());
    pending.extend(reordered.map(|it| word_of(&it.name)));

    let mut users = BTreeMap::<String, BTreeSet<&str>>::new();
    let mut has_ids = false;
    for object in catalog.objects().filter(|it| it.oid() >= FIRST_USER_OID) {
        let Some((name, texts)) = name_and_texts(catalog, object) else { continue };
        let types: String = object.types().iter().map(|ty| format!("{ty} ")).collect();
        for word in texts.into_iter().flat_map(words).chain(words(&types)) {
            users.entry(word).or_default().insert(name);
        }
        has_ids |= object.types().iter().any(|it| it.any_part(&mut Type::is_json_string_of_digits));
        // It gave a row of nulls for a null.
        if let Object::Function(function) = object
            && function.returns_set
            && function.language == Language::Sql
            && matches!(function.returns, Type::Composite(_))
        {
            pending.push(word_of(name));
        }
    }
    // It wrote these as numbers in JSON. One may be made in one place and converted in any other.
    if has_ids || ["xid", "xid8", "oid"].iter().any(|it| users.contains_key(*it)) {
        let converters = users.iter().filter(|(word, _)| makes_json(word));
        pending.extend(converters.flat_map(|(_, names)| names.iter().map(|it| word_of(it))));
    }
    let mut changed = BTreeSet::new();
    while let Some(word) = pending.pop() {
        pending.extend(users.remove(&word).into_iter().flatten().map(word_of));
        changed.insert(word);
    }
    changed
}

fn makes_json(word: &str) -> bool {
    word.contains("json") && ["to_json", "_build_", "_agg"].iter().any(|it| word.contains(it))
}

/// An object's name, with the SQL and the names that using it may run.
fn name_and_texts<'c>(catalog: &'c Catalog, object: &'c Object) -> Option<(&'c str, Vec<&'c str>)> {
    match object {
        Object::Function(function) => {
            let defaults = function.parameters.iter().flat_map(|it| &it.default).map(|it| &*it.sql);
            let steps = function.aggregate.iter().flat_map(|it| it.routines());
            let steps = steps.filter_map(|oid| catalog.function(oid)).map(|it| &*it.name);
            Some((&function.name, defaults.chain(steps).chain([&*function.body]).collect()))
        }
        Object::Relation(it) => {
            Some((&it.name, Vec::from_iter(it.definition().map(|view| &*view.query.sql))))
        }
        Object::Domain(domain) => Some((&domain.name, Vec::new())),
        _ => None,
    }
}

fn words(text: &str) -> impl Iterator<Item = String> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').map(str::to_lowercase)
}

async fn mend(cx: &mut Context, index: Oid) -> Result<()> {
    if !verify::finds_fault_in(cx, index).await? {
        return Ok(());
    }
    cx.begin();
    attempt::run(cx, &index, |cx, &index| Box::pin(rebuild(cx, index))).await?;
    cx.commit().await
}

async fn rebuild(cx: &mut Context, index: Oid) -> Result<()> {
    let Some(table) = cx.catalog.index(index).map(|(table, _)| table.oid) else { return Ok(()) };
    cx.lock_object(table, LockMode::Exclusive).await?;
    maintenance::rebuild(cx, Item::Index(table, index)).await
}
