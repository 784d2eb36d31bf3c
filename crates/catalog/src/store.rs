//! The catalog in the volume: one key for each object, and a header that each commit of DDL rewrites.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_engine::{Engine, Isolation, Snapshot, Transaction, TreeId};
use ledgerline_value::{Result, SqlError, Type, bail, error};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::EngineResult;
use crate::amend::Sources;
use crate::encoding::{
    CATALOG_VERSION, LAST_RELEASES_CATALOG_VERSION, OLDEST_CATALOG_VERSION, decode, encode,
};
use crate::migrations::MIGRATIONS;
use crate::{
    BOOTSTRAP_SUPERUSER, Catalog, Database, DatabaseId, EnumType, FIRST_USER_OID, Index, Object,
    Oid, Position, Relation, Role, Schema, ScramVerifier,
};

/// The key of the catalog's header. It sorts before every object, whose key is its oid.
pub(crate) const HEADER_KEY: &[u8] = &[0];
/// These keep the header, which every commit of DDL writes, to a kilobyte or two. After a large change it
/// lists up to as many more objects as a node would otherwise have to read.
const MAX_RECENT_STEPS: usize = 64;
const RECENT_OBJECTS: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Header {
    /// A number that is drawn at random for each change, so that a rolled-back version is never
    /// mistaken for the one that took its place.
    pub(crate) generation: u64,
    next_oid: Oid,
    /// How often the counter of oids has gone round.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    oid_laps: u32,
    /// The last commits of DDL, the newest first, with none missing between them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    recent: Vec<Step>,
    /// How many migrations have finished (`migrations.rs`).
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub(crate) migrations: u32,
}

/// What one commit did to the catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Step {
    /// The generation that it replaced.
    from: u64,
    /// The objects that it saved or erased.
    objects: Vec<Oid>,
}

impl Header {
    pub(crate) fn new(next: Position, migrations: u32) -> Header {
        Header {
            generation: rand::random(),
            next_oid: next.oid(),
            oid_laps: next.laps(),
            recent: Vec::new(),
            migrations,
        }
    }

    /// The header that replaces this one when a change to these objects commits, in a catalog that had
    /// `existing` objects.
    pub(crate) fn followed_by(self, next: Position, objects: Vec<Oid>, existing: usize) -> Header {
        let (mut listed, most) = (0, RECENT_OBJECTS + existing + objects.len());
        let steps = [Step { from: self.generation, objects }].into_iter().chain(self.recent);
        let recent = steps.take(MAX_RECENT_STEPS).take_while(|step| {
            listed += step.objects.len();
            listed <= most
        });
        Header { recent: recent.collect(), ..Header::new(next, self.migrations) }
    }

    /// The objects that may differ from those of an earlier generation, if that is a recent one.
    pub(crate) fn changed_since(&self, generation: u64) -> Option<BTreeSet<Oid>> {
        let last = self.recent.iter().position(|step| step.from == generation)?;
        Some(self.recent[..=last].iter().flat_map(|step| &step.objects).copied().collect())
    }

    /// That of the counter of oids.
    pub(crate) fn position(&self) -> Position {
        Position::new(self.oid_laps, self.next_oid)
    }

    /// Encodes the header. The version comes first and by itself, so that any build can tell which
    /// one it has met.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let is_own = self.shuts_out_last_release();
        let version = if is_own { CATALOG_VERSION } else { LAST_RELEASES_CATALOG_VERSION };
        [vec![version], encode(self)].concat()
    }

    pub(crate) fn shuts_out_last_release(&self) -> bool {
        self.migrations >= crate::migrations::SHUTS_OUT_LAST_RELEASE
    }
}

/// Which snapshots a catalog in memory is right for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Origin {
    #[default]
    Unread,
    /// The catalog is for the snapshots with this [`Snapshot::catalog_version`].
    Committed(u64),
    /// The catalog is for the snapshots of a transaction above READ COMMITTED that has
    /// `in_snapshot`, while `newest` is the newest version. See `amend.rs`.
    Amended { in_snapshot: u64, newest: u64 },
    /// The catalog is for the snapshots of the transaction that changed it, for which its base is
    /// right. It has exactly the changes that are among the transaction's writes: a rollback to a
    /// savepoint puts back the earlier catalog, and the transaction's end calls
    /// [`Catalog::expire`].
    Changed,
}

impl Origin {
    /// Returns the origin that a statement's catalog must have, if its transaction has not changed
    /// the catalog.
    #[inline]
    pub(crate) fn of(snapshot: &Snapshot) -> Origin {
        match (snapshot.catalog_version(), snapshot.newest_catalog_version()) {
            (in_snapshot, newest) if in_snapshot == newest => Origin::Committed(newest),
            (in_snapshot, newest) => Origin::Amended { in_snapshot, newest },
        }
    }
}

impl Catalog {
    /// Whether this is the catalog in `snapshot`. A statement asks once it has its table locks and
    /// its snapshot, and is planned again if not. On a replica nothing else keeps DDL out.
    pub fn is_current(&self, snapshot: &Snapshot) -> bool {
        self.unchanged().origin == Origin::of(snapshot)
    }

    /// Whether DDL has committed since it was read. It takes no snapshot.
    #[inline]
    pub fn is_overtaken(&self, txn: &mut Transaction) -> bool {
        match self.unchanged().origin {
            Origin::Committed(newest) | Origin::Amended { newest, .. } => {
                newest != txn.catalog_version()
            }
            Origin::Unread | Origin::Changed => false,
        }
    }

    pub fn is_withheld(&self, index: &Index) -> bool {
        self.withheld.contains(&index.tree)
            || index.may_be_outdated(&self.header)
                && self.index(index.oid).is_none_or(|(table, _)| self.is_outdated(table, index))
    }

    /// Fails with 40001 if a table was altered after the transaction's snapshot, since a write
    /// would then miss an index or a constraint. The caller locked the table before it found this
    /// catalog to be current.
    #[inline]
    pub fn confirm_unaltered(&self, table: Oid) -> Result<()> {
        let Some(Sources { newest, .. }) = &self.sources else { return Ok(()) };
        let seen = self.unchanged();
        let schema = seen.relation(table).map(|table| table.schema);
        let versions = seen.relation(table).zip(newest.relation(table));
        if (newest.relation(table) == seen.relation(table)
            || versions.is_some_and(|(was, is)| is_written_alike(was, is)))
            && schema.is_none_or(|it| newest.schema_name(it) == seen.schema_name(it))
            && newest.references_to(table) == seen.references_to(table)
            && seen.has_same_partitions(newest, table)
            && !seen.relation(table).is_some_and(|it| self.has_enum(it, has_swapped_labels))
            && !self.partition_tree(table).iter().any(|it| self.would_stream_old_label(it))
            && !seen.relation(table).is_some_and(|it| seen.lacks_domain_constraint(newest, it))
        {
            return Ok(());
        }
        Err(altered_concurrently())
    }

    /// Keeps a SERIALIZABLE transaction from committing writes after a change to this object, or after another
    /// has taken its name, as an overload or in another schema.
    pub fn note_read(&self, txn: &mut Transaction, object: Oid) {
        txn.note_catalog_read(&self.database.key(object));
        if let Some(name) = self.object(object).and_then(|it| self.key_of_name(it)) {
            txn.note_catalog_read(&name);
        }
    }

    /// The key that stands for a function's or a type's name. Nothing is stored there. Whoever takes
    /// the name deletes the key, which is a write for those who have noted it as read.
    pub(crate) fn key_of_name(&self, object: &Object) -> Option<Vec<u8>> {
        let name = match object {
            _ if object.schema().is_some_and(|it| self.is_temporary(it)) => return None,
            Object::Function(it) => &it.name,
            Object::Enum(it) => &it.name,
            Object::Domain(it) => &it.name,
            _ => return None,
        };
        Some(self.key_for(name))
    }

    fn key_for(&self, name: &str) -> Vec<u8> {
        [b"\0name", &self.database.0.to_be_bytes()[..], name.as_bytes()].concat()
    }

    /// Keeps a SERIALIZABLE transaction from committing writes after a function has taken this name.
    pub fn note_call(&self, txn: &mut Transaction, name: &str) {
        txn.note_catalog_read(&self.key_for(name));
    }

    /// Fails with 40001 if a function has taken one of these names since the `earlier` catalog.
    pub fn confirm_no_new_overload(
        &self,
        earlier: &Catalog,
        names: &FxHashSet<Arc<str>>,
    ) -> Result<()> {
        let is_new = |is: &Arc<crate::Function>| {
            names.contains(&*is.name)
                && !self.is_temporary(is.schema)
                && earlier
                    .function(is.oid)
                    .is_none_or(|was| (was.schema, &was.name) != (is.schema, &is.name))
        };
        if self.generation() != earlier.generation() && self.functions().any(is_new) {
            return Err(altered_concurrently());
        }
        Ok(())
    }

    /// Fails with 40001 if a call would not do what it did in the transaction's snapshot.
    pub fn confirm_same_function(&self, function: Oid) -> Result<()> {
        let Some(Sources { in_snapshot, newest }) = &self.sources else { return Ok(()) };
        let versions = in_snapshot.function(function).zip(newest.function(function));
        if versions.is_some_and(|(was, is)| {
            (&was.body, was.strict, &was.settings) != (&is.body, is.strict, &is.settings)
                || was.aggregate != is.aggregate
                || was.inputs().zip(is.inputs()).any(|(was, is)| was.default != is.default)
        }) {
            return Err(altered_concurrently());
        }
        Ok(())
    }

    /// A change is streamed with its labels' names as this catalog has them.
    fn would_stream_old_label(&self, table: &Relation) -> bool {
        self.is_captured(table) && self.has_enum(table, has_renamed_label)
    }

    /// Fails with 40001 if a domain was altered after the transaction's snapshot.
    pub fn confirm_same_domain(&self, domain: Oid) -> Result<()> {
        let Some(Sources { in_snapshot, newest }) = &self.sources else { return Ok(()) };
        if in_snapshot.domain(domain) != newest.domain(domain) {
            return Err(altered_concurrently());
        }
        Ok(())
    }

    /// Fails with 40001 if the labels of an enum in the table have changed since the transaction's
    /// snapshot. This catalog could then not read the newest rows.
    pub fn confirm_same_labels(&self, table: &Relation) -> Result<()> {
        if self.has_enum(table, |was, is| was.labels != is.labels) {
            return Err(altered_concurrently());
        }
        Ok(())
    }

    /// Call with an error from reading a row that may be newer than the snapshot. A label that this
    /// catalog lacks looks like damage, but a retry will know it.
    #[cold]
    pub fn blame_new_labels(&self, error: SqlError) -> SqlError {
        let mut tables = self.user_relations();
        match error.state == ledgerline_value::state::DATA_CORRUPTED {
            true => tables.find_map(|it| self.confirm_same_labels(it).err()).unwrap_or(error),
            false => error,
        }
    }

    /// Whether any enum in a table's columns passes a test of its versions in the snapshot and now.
    fn has_enum(&self, table: &Relation, test: fn(&EnumType, &EnumType) -> bool) -> bool {
        let Some(Sources { in_snapshot, newest }) = &self.sources else { return false };
        table.stores(|ty| {
            let Type::Enum(ty) = ty else { return false };
            let versions = in_snapshot.enum_type(ty.oid).zip(newest.enum_type(ty.oid));
            versions.is_some_and(|(was, is)| test(was, is))
        })
    }

    /// Whether a domain in a table's columns has a constraint in `newest` that it has not here.
    fn lacks_domain_constraint(&self, newest: &Catalog, table: &Relation) -> bool {
        table.stores(|ty| {
            let Type::Domain(ty) = ty else { return false };
            let versions = self.domain(ty.oid).zip(newest.domain(ty.oid));
            versions.is_some_and(|(was, is)| is.is_stricter_than(was))
        })
    }

    /// Whether the columns of any of these tables have changed since the transaction's snapshot.
    #[inline]
    pub fn has_outdated_columns(&self, tables: &[Oid]) -> bool {
        let Some(Sources { newest, .. }) = &self.sources else { return false };
        let mut in_snapshot = tables.iter().filter_map(|&oid| self.unchanged().relation(oid));
        in_snapshot
            .any(|old| newest.relation(old.oid).is_some_and(|new| new.columns != old.columns))
    }

    /// Lists the indexes of these tables that `snapshot` lacks, as it may be older than this catalog.
    /// Fails with 40001 if it lacks a table's own tree. It need not have those that were `emptied` since.
    pub async fn indexes_missing_from(
        &self,
        txn: &mut Transaction,
        snapshot: &Snapshot,
        tables: &[Oid],
        emptied: &FxHashSet<TreeId>,
    ) -> Result<Vec<TreeId>> {
        let mut missing = Vec::new();
        let header_then = read_header(txn, snapshot).await?;
        if header_then.generation == self.header.generation {
            return Ok(missing);
        }
        let readable = |table: &Relation, header: &Header| -> Vec<TreeId> {
            let is_readable =
                |index: &&Index| index.valid && !self.is_outdated_under(header, table, index);
            let indexes = table.indexes().filter(is_readable).map(|index| index.tree);
            indexes.chain(table.table().map(|table| table.tree)).collect()
        };
        let tables: Vec<_> = tables.iter().flat_map(|&oid| self.partition_tree(oid)).collect();
        for table in tables {
            let then = read_relation(txn, snapshot, self.database, table.oid).await?;
            let then = then.map(|then| readable(&then, &header_then)).unwrap_or_default();
            let mut trees = readable(table, &self.header);
            trees.retain(|tree| !then.contains(tree) && !emptied.contains(tree));
            if table.table().is_some_and(|table| trees.contains(&table.tree)) {
                return Err(altered_concurrently());
            }
            missing.extend(trees);
        }
        Ok(missing)
    }

    /// Fails if the transaction's own DDL changed how `table` is stored while a statement was
    /// writing to it, as a trigger's could. No lock keeps a transaction out of its own way.
    #[inline]
    pub fn confirm_in_place(&self, table: &Relation) -> Result<()> {
        self.confirm_stored_as(table, Some(table.columns.len()))
    }

    /// The same for a partition whose columns are numbered as its parent's, so that only its trees count.
    pub fn confirm_leaf_in_place(&self, leaf: &Relation) -> Result<()> {
        self.confirm_stored_as(leaf, None)
    }

    #[inline]
    fn confirm_stored_as(&self, table: &Relation, width: Option<usize>) -> Result<()> {
        let trees = |table: &Relation| -> Vec<TreeId> {
            table
                .table()
                .map(|it| it.tree)
                .into_iter()
                .chain(table.indexes().map(|it| it.tree))
                .collect()
        };
        let same = |now: &Arc<Relation>| {
            trees(now) == trees(table) && width.is_none_or(|it| now.columns.len() == it)
        };
        if self.has_changed(table.oid) && !self.relation(table.oid).is_some_and(same) {
            bail!(
                OBJECT_IN_USE,
                "cannot alter \"{}\" because it is being used by active queries in this session",
                table.name
            );
        }
        Ok(())
    }

    /// Whether the transaction has itself made, altered or dropped this object.
    #[inline]
    pub fn has_changed(&self, oid: Oid) -> bool {
        self.changes.as_ref().is_some_and(|it| it.objects.contains(&oid))
    }

    /// Whether the transaction has itself changed one of the table's columns from one type of integer
    /// to another.
    pub fn has_widened_a_column(&self, table: Oid) -> bool {
        let is_integer = |ty: &Type| matches!(ty, Type::Int2 | Type::Int4 | Type::Int8);
        let versions = || self.unchanged().relation(table).zip(self.relation(table));
        self.has_changed(table)
            && versions().is_some_and(|(was, is)| {
                let mut types = was.columns.iter().zip(&is.columns).map(|(a, b)| (&a.ty, &b.ty));
                types.any(|(was, is)| was != is && is_integer(was) && is_integer(is))
            })
    }

    /// Returns a relation as the newest commit has it, for what acts outside any snapshot.
    pub async fn newest_relation(
        &self,
        txn: &mut Transaction,
        oid: Oid,
    ) -> Result<Option<Arc<Relation>>> {
        let snapshot = txn.latest().sql()?;
        if self.is_current(&snapshot) {
            return Ok(self.relation(oid).cloned());
        }
        read_relation(txn, &snapshot, self.database, oid).await
    }
}

/// Whether a name has passed from one label to another.
fn has_swapped_labels(was: &EnumType, is: &EnumType) -> bool {
    let ranks: FxHashMap<_, _> = is.labels.iter().map(|label| (&label.name, &label.rank)).collect();
    was.labels.iter().any(|label| ranks.get(&label.name).is_some_and(|rank| **rank != label.rank))
}

fn has_renamed_label(was: &EnumType, is: &EnumType) -> bool {
    let names: FxHashMap<_, _> = is.labels.iter().map(|label| (&label.rank, &label.name)).collect();
    was.labels.iter().any(|label| names.get(&label.rank) != Some(&&label.name))
}

/// A write can name an index only as a constraint, so the names of the others change nothing for it.
/// Nor does a migration that has found an index to be sound.
fn is_written_alike(was: &Relation, is: &Relation) -> bool {
    let (mut undone, Some(old)) = (is.clone(), was.table()) else { return false };
    let indexes = undone.table_mut().into_iter().flat_map(|table| &mut table.indexes);
    for (index, old) in indexes.zip(&old.indexes) {
        index.functions_version = old.functions_version;
        if index.constraint.is_none() {
            index.name.clone_from(&old.name);
        }
    }
    undone == *was
}

pub fn altered_concurrently() -> SqlError {
    error!(SERIALIZATION_FAILURE, "could not serialize access due to a concurrent schema change")
        .with_hint("The transaction might succeed if retried.")
}

/// Gives an empty volume its databases, their `public` schemas and its first superuser. Does nothing
/// to a volume that has them, so every new writer calls it.
pub async fn bootstrap(engine: &Arc<Engine>, user: &str, password: &str) -> Result<()> {
    let mut txn = engine.connect(0).begin(Isolation::ReadCommitted);
    let snapshot = txn.latest().sql()?;
    if txn.get(&snapshot, TreeId::CATALOG, HEADER_KEY).await.sql()?.is_some() {
        return Ok(());
    }
    let header = Header::new(Position::new(0, FIRST_USER_OID), MIGRATIONS);
    if txn.insert(TreeId::CATALOG, HEADER_KEY, &header.to_bytes()).await.sql()?.is_some() {
        return Ok(());
    }
    let owner = BOOTSTRAP_SUPERUSER;
    let superuser = Role {
        superuser: true,
        create_role: true,
        create_db: true,
        login: true,
        verifier: Some(ScramVerifier::from_password(password, rand::random())),
        ..Role::new(owner, user)
    };
    let database = Database { decoy_key: Some(rand::random()), ..Database::first(owner) };
    let standard = Database::furnish_standard(&mut txn, true).await?.map(Object::from);
    for object in
        [superuser.into(), Schema::public().into(), database.into()].into_iter().chain(standard)
    {
        txn.put(TreeId::CATALOG, &object.oid().to_be_bytes(), &encode(&object)).await.sql()?;
    }
    txn.commit().await.sql()?.wait().await.sql()
}

/// Gives a restored volume's first superuser the password of the cluster that it is in now. Does
/// nothing if that role no longer has this name.
pub async fn adopt_superuser(engine: &Arc<Engine>, user: &str, password: &str) -> Result<()> {
    bootstrap(engine, user, password).await?;
    // Every commit of DDL writes the header, so at this level one that comes between fails this one.
    let mut txn = engine.connect(0).begin(Isolation::Serializable);
    let snapshot = txn.statement().sql()?;
    let header = read_header(&mut txn, &snapshot).await?;
    let position = header.position();
    let header = header.followed_by(position, vec![BOOTSTRAP_SUPERUSER], 0);
    let key = BOOTSTRAP_SUPERUSER.to_be_bytes();
    let stored = txn.get(&snapshot, TreeId::CATALOG, &key).await.sql()?;
    let Some(Object::Role(role)) = stored.map(|bytes| decode(&bytes)).transpose()? else {
        return Ok(());
    };
    let has_password = role.verifier.as_ref().is_some_and(|it| it.is_of(password));
    if role.name != user || (has_password && role.valid_until.is_none()) {
        return Ok(());
    }
    let verifier = Some(ScramVerifier::from_password(password, rand::random()));
    let role = Object::from(Role { verifier, valid_until: None, ..Role::clone(&role) });
    txn.put(TreeId::CATALOG, &key, &encode(&role)).await.sql()?;
    txn.put(TreeId::CATALOG, HEADER_KEY, &header.to_bytes()).await.sql()?;
    txn.commit().await.sql()?.wait().await.sql()
}

pub(crate) async fn read_header(txn: &mut Transaction, snapshot: &Snapshot) -> Result<Header> {
    decode_header(txn.get(snapshot, TreeId::CATALOG, HEADER_KEY).await.sql()?.as_deref())
}

pub(crate) fn decode_header(stored: Option<&[u8]>) -> Result<Header> {
    let Some(bytes) = stored else {
        bail!(CANNOT_CONNECT_NOW, "the database system is starting up");
    };
    let (&format, header) = bytes.split_first().unwrap_or((&0, &[]));
    if !(OLDEST_CATALOG_VERSION..=CATALOG_VERSION).contains(&format) {
        bail!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the volume's catalog has format {format}, and this program reads formats \
             {OLDEST_CATALOG_VERSION} to {CATALOG_VERSION}"
        );
    }
    decode(header)
}

async fn read_relation(
    txn: &mut Transaction,
    snapshot: &Snapshot,
    database: DatabaseId,
    oid: Oid,
) -> Result<Option<Arc<Relation>>> {
    let stored = txn.get(snapshot, TreeId::CATALOG, &database.key(oid)).await.sql()?;
    match stored.map(|bytes| decode(&bytes)).transpose()? {
        Some(Object::Relation(relation)) => Ok(Some(relation)),
        _ => Ok(None),
    }
}

/// Commits a catalog whose counter of oids has gone round `laps` times, and stands at `next_oid`.
#[cfg(feature = "testing")]
pub async fn set_oid_counter(engine: &Arc<Engine>, laps: u32, next_oid: Oid) {
    let mut txn = engine.connect(0).begin(Isolation::ReadCommitted);
    let header = Header::new(Position::new(laps, next_oid), MIGRATIONS);
    txn.put(TreeId::CATALOG, HEADER_KEY, &header.to_bytes()).await.expect("this is the writer");
    let ticket = txn.commit().await.expect("this is the writer");
    ticket.wait().await.expect("this is the writer");
}
