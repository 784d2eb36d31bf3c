//! Rebuilding the indexes whose entries an earlier release computed in another way.
//!
//! The catalog does not say which release wrote an entry, and an earlier one may be the writer again
//! during an upgrade. So a new writer compares the few indexes that could be affected with their tables,
//! unless the volume's [`Doubts`] clear them. Statements keep off them until then
//! (`statement/doubted_indexes.rs`).

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_catalog::{
    Catalog, DatabaseId, Doubts, EngineResult, FIRST_USER_OID, Index, Language, Object, Oid,
    Relation, StoredSql, TreeId,
};
use ledgerline_engine::{Isolation, LockMode};
use ledgerline_log::Epoch;
use ledgerline_value::{Result, SqlError, Type, state};

use crate::ddl::definition::meaning;
use crate::ddl::definition::stored_sql::takes_whole_row;
use crate::ddl::dependency::Item;
use crate::ddl::{attempt, maintenance};
use crate::session::{Session, SharedState, StoredFor};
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

/// So often an error that may pass keeps an index in doubt.
const ATTEMPTS: u32 = 8;

/// It keeps out only writers. No foreign key refers to a suspect, so their checks can go on.
pub(crate) const REBUILD_LOCK: LockMode = LockMode::ShareRowExclusive;

/// An index that may hold what release 0.2.0 computed.
pub(crate) struct Suspect {
    pub tree: TreeId,
    database: DatabaseId,
    oid: Oid,
    name: String,
    is_unique: bool,
}

/// How far a node has come with the suspects.
#[derive(Default)]
pub struct IndexUpkeep {
    /// The term that the other fields speak of.
    term: Option<Epoch>,
    /// The catalog's version at the last step.
    seen: Option<u64>,
    /// Whether the volume's record holds in this term, and leaves nothing in doubt.
    is_settled: bool,
    is_compared: bool,
    failed_steps: u32,
}

impl IndexUpkeep {
    /// Brings the last writer's record into this term. Call it first, as a successor cannot.
    pub async fn carry_on(&mut self, node: &SharedState) -> Result<()> {
        let (epoch, _) = term_and_version(node)?;
        if self.term != Some(epoch) {
            let is_settled = is_recorded(node).await?
                && record(node, epoch, &[], |_| false, None).await?.is_empty();
            *self = IndexUpkeep { term: Some(epoch), is_settled, ..IndexUpkeep::default() };
        }
        Ok(())
    }

    /// Call now and then on the writer. It `report`s each index that cannot be rebuilt.
    pub async fn step(
        &mut self,
        node: &Arc<SharedState>,
        report: fn(&str, &SqlError),
    ) -> Result<()> {
        let (epoch, version) = term_and_version(node)?;
        if self.term != Some(epoch) || self.is_settled || self.seen == Some(version) {
            return Ok(());
        }
        let (suspects, has_candidates) = all_suspects(node).await?;
        let trees: Vec<_> = suspects.iter().map(|it| it.tree.0).collect();
        let was_clean = *node.indexes.clean_term.lock() == Some(epoch);
        if suspects.is_empty() {
            *node.indexes.clean_term.lock() = Some(epoch);
        }
        // A takeover commits nothing until the volume has a use for the record.
        if has_candidates || is_recorded(node).await? {
            let doubted = if was_clean { &[] } else { &trees[..] };
            let mut left = record(node, epoch, doubted, |it| !trees.contains(&it), None).await?;
            let mut outcome = Ok(());
            for Suspect { tree, database, oid, name, .. } in &suspects {
                if self.is_compared || !left.contains(&tree.0) {
                    continue;
                }
                let mut has_bad_rows = false;
                match mend(node, *database, *oid).await {
                    Ok(()) => {}
                    Err(error) if meaning::is_passing(&error) && self.failed_steps < ATTEMPTS => {
                        outcome = Err(error);
                        continue;
                    }
                    // Any other error may come of this session, which is no client's. It must not
                    // close the table of a sound index.
                    Err(error) => {
                        report(name, &error);
                        has_bad_rows = is_fault_of_rows(&error);
                    }
                }
                let is_cleared = |it| it == tree.0 && !has_bad_rows;
                left = record(node, epoch, doubted, is_cleared, has_bad_rows.then_some(tree.0))
                    .await?;
            }
            self.failed_steps += u32::from(outcome.is_err());
            outcome?;
            (self.is_compared, self.is_settled) = (true, left.is_empty());
        }
        self.seen = Some(version);
        Ok(())
    }
}

async fn is_recorded(node: &SharedState) -> Result<bool> {
    let mut txn = node.engine.connect(0).begin(Isolation::ReadCommitted);
    let latest = txn.latest().sql()?;
    Ok(Doubts::read(&mut txn, &latest).await?.is_some())
}

pub(in crate::ddl) fn term_and_version(node: &SharedState) -> Result<(Epoch, u64)> {
    let mut txn = node.engine.connect(0).begin(Isolation::ReadCommitted);
    txn.check_writable().sql()?;
    Ok((txn.epoch().unwrap_or_default(), txn.catalog_version()))
}

/// Brings the volume's record into the term `epoch`, and returns the trees that are left in doubt.
/// If no record holds, the `doubted` trees begin one.
async fn record(
    node: &SharedState,
    epoch: Epoch,
    doubted: &[u64],
    is_cleared: impl Fn(u64) -> bool,
    failed: Option<u64>,
) -> Result<Vec<u64>> {
    let mut txn = node.engine.connect(0).begin(Isolation::ReadCommitted);
    if txn.epoch() != Some(epoch) {
        return Err(ledgerline_engine::Error::Deposed).sql();
    }
    let latest = txn.latest().sql()?;
    let stored = Doubts::read(&mut txn, &latest).await?;
    let fresh = || Doubts { trees: doubted.to_vec(), ..Doubts::none(Some(epoch)) };
    let mut doubts = stored.clone().unwrap_or_else(fresh);
    doubts.epoch = doubts.epoch.and(Some(epoch));
    doubts.trees.retain(|tree| !is_cleared(*tree));
    doubts.failed.extend(failed.filter(|tree| !doubts.failed.contains(tree)));
    doubts.failed.retain(|tree| doubts.trees.contains(tree));
    if stored.as_ref() != Some(&doubts) {
        doubts.write(&mut txn).await?;
        txn.commit().await.sql()?.wait().await.sql()?;
    }
    Ok(doubts.trees)
}

/// The unique ones come first, since writes wait for them. Also says whether any index [`may_be_suspect`].
async fn all_suspects(node: &Arc<SharedState>) -> Result<(Vec<Suspect>, bool)> {
    let first = newest_catalog(&mut Session::in_background(node, DatabaseId::FIRST).cx).await?;
    let (mut all, mut has_candidates) = (Vec::new(), false);
    for database in first.databases().map(|it| it.id).collect::<Vec<_>>() {
        let cx = &mut Session::in_background(node, database).cx;
        let catalog = newest_catalog(cx).await?;
        let has_one = |table: &Arc<Relation>| table.indexes().any(|it| may_be_suspect(table, it));
        has_candidates |= catalog.user_relations().any(has_one);
        all.extend(cx.with_catalog(catalog, suspects));
    }
    all.sort_by_key(|it| !it.is_unique);
    Ok((all, has_candidates))
}

pub(in crate::ddl) async fn newest_catalog(cx: &mut Context) -> Result<Arc<Catalog>> {
    cx.begin();
    cx.txn.check_writable().sql()?;
    cx.refresh_catalog().await?;
    let catalog = cx.catalog.clone();
    cx.roll_back();
    Ok(catalog)
}

/// A quick test that every one of the [`suspects`] passes.
pub(crate) fn may_be_suspect(table: &Relation, index: &Index) -> bool {
    index.expressions().any(|stored| {
        table.partition_of().is_some()
            || !stored.uses.is_empty()
            || words(&stored.sql).any(|word| CHANGED_BUILTINS.contains(&&*word))
    })
}

pub(crate) fn suspects(cx: &Context) -> Vec<Suspect> {
    let (catalog, mut found) = (&cx.catalog, Vec::new());
    let changed = LazyCell::new(|| changed_words(catalog));
    for table in catalog.user_relations().filter(|it| !catalog.is_temporary(it.schema)) {
        let may_differ = |stored: &StoredSql| {
            words(&stored.sql).any(|word| changed.contains(&word))
                || table.partition_of().is_some()
                    && takes_whole_row(cx, table, stored).unwrap_or(false)
        };
        for index in table.indexes().filter(|it| may_be_suspect(table, it)) {
            if catalog.may_hold_json_of_ids(index) || index.expressions().any(may_differ) {
                found.push(Suspect {
                    tree: index.tree,
                    database: catalog.database().id,
                    oid: index.oid,
                    name: index.name.clone(),
                    is_unique: index.unique,
                });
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

/// A function that is declared immutable may still read a setting, and nothing says which its writers had.
/// So an index is left alone if it is right under any of the likely ones.
async fn mend(node: &Arc<SharedState>, database: DatabaseId, index: Oid) -> Result<()> {
    let mut sessions = Vec::new();
    for whose in [StoredFor::Database, StoredFor::Owner, StoredFor::Nobody] {
        let mut session = Session::in_background(node, database);
        let cx = &mut session.cx;
        let catalog = newest_catalog(cx).await?;
        let Some((table, _)) = catalog.index(index) else { return Ok(()) };
        cx.catalog = catalog.clone();
        cx.take_settings_for_rules(table, whose);
        match verify::finds_fault_in(cx, index).await {
            Ok(false) => return Ok(()),
            Err(error) if meaning::is_passing(&error) => return Err(error),
            _ => cx.roll_back(),
        }
        sessions.push(session);
    }
    let mut outcome = Ok(());
    for mut session in sessions.into_iter().take(2) {
        let cx = &mut session.cx;
        cx.begin();
        outcome = attempt::run(cx, &index, |cx, &index| Box::pin(rebuild(cx, index))).await;
        match &outcome {
            Ok(()) => return cx.commit().await,
            Err(error) if meaning::is_passing(error) || is_fault_of_rows(error) => break,
            Err(_) => cx.roll_back(),
        }
    }
    outcome
}

/// Whether the rebuild met duplicates, or a row that the index's function refuses.
fn is_fault_of_rows(error: &SqlError) -> bool {
    error.state == state::UNIQUE_VIOLATION || error.state.as_str().starts_with("22")
}

async fn rebuild(cx: &mut Context, index: Oid) -> Result<()> {
    let Some(table) = cx.catalog.index(index).map(|(table, _)| table.oid) else { return Ok(()) };
    cx.lock_object(table, REBUILD_LOCK).await?;
    maintenance::rebuild(cx, Item::Index(table, index)).await
}
