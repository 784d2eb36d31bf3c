//! The catalog in the volume: one key for each object, and a header that every change rewrites.

use std::ops::{Bound, Range};
use std::sync::Arc;

use ledgerline_engine::{
    Direction, Engine, Isolation, LockMode, LockName, Snapshot, Transaction, TreeId, Wait,
};
use ledgerline_value::{Result, SqlError, bail, error};
use serde::{Deserialize, Serialize};

use super::amend::Sources;
use super::encoding::{CATALOG_VERSION, decode, encode};
use super::{
    BOOTSTRAP_SUPERUSER, Catalog, DATABASE_NAME, Database, FIRST_USER_OID, Index, Object, Oid,
    Relation, Role, Schema, ScramVerifier,
};
use crate::EngineResult;

/// Sorts before every object, whose key is its oid.
const HEADER_KEY: &[u8] = &[0];
/// Held by a transaction from its first DDL to its end, so changes to the catalog never merge.
const CATALOG_LOCK: LockName = LockName::Object(0);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Header {
    /// Drawn at random for each change, so that a rolled-back version is never mistaken for the
    /// one that took its place.
    pub(super) generation: u64,
    next_oid: Oid,
}

impl Header {
    /// The version comes first and by itself, so that any build can tell which one it has met.
    fn to_bytes(self) -> Vec<u8> {
        [vec![CATALOG_VERSION], encode(&self)].concat()
    }
}

/// Which snapshots a catalog in memory is right for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Origin {
    #[default]
    Unread,
    /// Those with this [`Snapshot::catalog_version`].
    Committed(u64),
    /// Those of a transaction above READ COMMITTED that has `in_snapshot`, while `newest` is the
    /// newest version. See `amend.rs`.
    Amended { in_snapshot: u64, newest: u64 },
    /// Those of the transaction that changed it, which holds the catalog's lock. It has exactly the
    /// changes that are among the transaction's writes: a rollback to a savepoint puts back the
    /// earlier catalog, and the transaction's end calls [`Catalog::expire`].
    Changed,
}

impl Origin {
    /// That of the catalog for a statement whose transaction has changed none.
    #[inline]
    fn of(snapshot: &Snapshot) -> Origin {
        match (snapshot.catalog_version(), snapshot.newest_catalog_version()) {
            (in_snapshot, newest) if in_snapshot == newest => Origin::Committed(newest),
            (in_snapshot, newest) => Origin::Amended { in_snapshot, newest },
        }
    }
}

/// The newest committed catalog that this node has read, shared by its sessions.
#[derive(Default)]
pub struct CatalogCache {
    /// Held while loading, so that after DDL one session reads the tree and the rest wait for it.
    newest: tokio::sync::Mutex<Arc<Catalog>>,
}

impl CatalogCache {
    /// Makes `catalog` the one that the transaction's next statement sees. A session keeps its
    /// `Arc` for good, starting from the default; unless there was DDL, this compares two integers.
    ///
    /// Above READ COMMITTED this takes the transaction's snapshot, and the catalog is the one in it,
    /// amended if there is a newer one.
    pub async fn refresh(&self, txn: &mut Transaction, catalog: &mut Arc<Catalog>) -> Result<()> {
        let snapshot = txn.statement().sql()?;
        if catalog.is_current(&snapshot) {
            return Ok(());
        }
        Box::pin(self.reload(txn, &snapshot, catalog)).await
    }

    async fn reload(
        &self,
        txn: &mut Transaction,
        snapshot: &Snapshot,
        catalog: &mut Arc<Catalog>,
    ) -> Result<()> {
        let known = catalog.unamended().unwrap_or(catalog);
        let in_snapshot = self.committed(txn, snapshot, known).await?;
        if Origin::of(snapshot) == in_snapshot.origin {
            *catalog = in_snapshot;
            return Ok(());
        }
        let latest = txn.latest().sql()?;
        let newest = self.committed(txn, &latest, &in_snapshot).await?;
        let mut amended = Catalog::amended(Sources { in_snapshot, newest });
        amended.origin = Origin::Amended {
            in_snapshot: snapshot.catalog_version(),
            newest: latest.catalog_version(),
        };
        *catalog = Arc::new(amended);
        Ok(())
    }

    /// The catalog in a snapshot whose transaction has not changed it. `known` may be that one.
    async fn committed(
        &self,
        txn: &mut Transaction,
        snapshot: &Snapshot,
        known: &Arc<Catalog>,
    ) -> Result<Arc<Catalog>> {
        let version = snapshot.catalog_version();
        let origin = Origin::Committed(version);
        if known.origin == origin {
            return Ok(known.clone());
        }
        let mut newest = self.newest.lock().await;
        if newest.origin == origin {
            return Ok(newest.clone());
        }
        let generation = read_header(txn, snapshot).await?.generation;
        let catalog =
            Arc::new(match [&*newest, known].iter().find(|c| c.generation() == generation) {
                Some(same) => same.with_origin(origin),
                None => load(txn, snapshot, origin).await?,
            });
        if !matches!(newest.origin, Origin::Committed(later) if later > version) {
            *newest = catalog.clone();
        }
        Ok(catalog)
    }
}

impl Catalog {
    /// Whether this is the catalog in `snapshot`. A statement asks once it has its table locks and
    /// its snapshot, and is planned again if not. On a replica nothing else keeps DDL out.
    pub fn is_current(&self, snapshot: &Snapshot) -> bool {
        self.origin == Origin::of(snapshot) || self.origin == Origin::Changed
    }

    /// Whether it has changes that its transaction has not committed.
    #[inline]
    pub(crate) fn is_changed(&self) -> bool {
        self.origin == Origin::Changed
    }

    /// The oids that may be given out again if its transaction rolls back, to a savepoint that has
    /// the catalog `kept` or altogether.
    pub(crate) fn oids_undone(&self, kept: Option<&Catalog>) -> Range<Oid> {
        let first = match kept {
            _ if !self.is_changed() => self.header.next_oid,
            Some(kept) if kept.is_changed() => kept.header.next_oid,
            _ => self.first_own_oid,
        };
        first..self.header.next_oid
    }

    /// Call as a transaction ends. Whether its changes committed or not, others may now follow them.
    #[inline]
    pub(crate) fn expire(self: &mut Arc<Self>) {
        if self.is_changed() {
            Arc::make_mut(self).origin = Origin::Unread;
        }
    }

    pub(crate) fn is_withheld(&self, index: &Index) -> bool {
        self.withheld.contains(&index.tree)
    }

    /// Keeps this transaction's queries off an index that it has built. The index has the newest
    /// rows, and above READ COMMITTED those need not be the rows that the transaction sees.
    pub(crate) fn withhold(self: &mut Arc<Self>, index: &Index) {
        let catalog = self.change();
        catalog.withheld.push(index.tree);
        catalog.variant = rand::random();
    }

    /// Fails with 40001 if a table was altered after the transaction's snapshot, since a write
    /// would then miss an index or a constraint. The caller locked the table before it found this
    /// catalog to be current.
    #[inline]
    pub fn confirm_unaltered(&self, table: Oid) -> Result<()> {
        let Some(Sources { newest, .. }) = &self.sources else { return Ok(()) };
        if newest.relation(table) == self.relation(table)
            && newest.references_to(table) == self.references_to(table)
        {
            return Ok(());
        }
        Err(altered_concurrently())
    }

    /// Whether the columns of any of these tables have changed since the transaction's snapshot.
    #[inline]
    pub(crate) fn has_outdated_columns(&self, tables: &[Oid]) -> bool {
        let Some(newest) = self.superseded_by() else { return false };
        let mut in_snapshot = tables.iter().filter_map(|&oid| self.relation(oid));
        in_snapshot
            .any(|old| newest.relation(old.oid).is_some_and(|new| new.columns != old.columns))
    }

    /// Fails with 40001 unless `snapshot`, which may be older than this catalog, has all the trees
    /// through which these tables would be read.
    pub(crate) async fn confirm_readable_in(
        &self,
        txn: &mut Transaction,
        snapshot: &Snapshot,
        tables: &[Oid],
    ) -> Result<()> {
        if read_header(txn, snapshot).await?.generation == self.header.generation {
            return Ok(());
        }
        let readable = |table: &Relation| -> Vec<TreeId> {
            let indexes = table.indexes().filter(|index| index.valid).map(|index| index.tree);
            indexes.chain(table.table().map(|table| table.tree)).collect()
        };
        for table in tables.iter().filter_map(|&oid| self.relation(oid)) {
            let then = read_relation(txn, snapshot, table.oid).await?;
            let then = then.as_deref().map(readable).unwrap_or_default();
            if !readable(table).iter().all(|tree| then.contains(tree)) {
                return Err(altered_concurrently());
            }
        }
        Ok(())
    }

    /// Fails if the transaction's own DDL changed how `table` is stored while a statement was
    /// writing to it, as a trigger's could. No lock keeps a transaction out of its own way.
    #[inline]
    pub fn confirm_in_place(&self, table: &Relation) -> Result<()> {
        let trees = |table: &Relation| -> Vec<TreeId> {
            table
                .table()
                .map(|it| it.tree)
                .into_iter()
                .chain(table.indexes().map(|it| it.tree))
                .collect()
        };
        let same = |now: &Arc<Relation>| {
            trees(now) == trees(table) && now.columns.len() == table.columns.len()
        };
        if self.origin == Origin::Changed && !self.relation(table.oid).is_some_and(same) {
            bail!(
                OBJECT_IN_USE,
                "cannot alter \"{}\" because it is being used by active queries in this session",
                table.name
            );
        }
        Ok(())
    }

    /// A relation as the newest commit has it, for what acts outside any snapshot.
    pub(crate) async fn newest_relation(
        &self,
        txn: &mut Transaction,
        oid: Oid,
    ) -> Result<Option<Arc<Relation>>> {
        let snapshot = txn.latest().sql()?;
        if self.is_current(&snapshot) {
            return Ok(self.relation(oid).cloned());
        }
        read_relation(txn, &snapshot, oid).await
    }

    fn with_origin(&self, origin: Origin) -> Catalog {
        let mut copy = self.clone();
        copy.origin = origin;
        copy
    }

    /// Waits for other transactions' DDL to end, and brings `catalog` up to date with it.
    pub(crate) async fn lock(
        cache: &CatalogCache,
        txn: &mut Transaction,
        catalog: &mut Arc<Catalog>,
    ) -> Result<()> {
        txn.check_writable().sql()?;
        // Its header need not be the stored one: the DDL whose function calls this may have taken oids.
        if catalog.is_changed() {
            return Ok(());
        }
        txn.lock(CATALOG_LOCK, LockMode::Exclusive, Wait::Block).await.sql()?;
        cache.refresh(txn, catalog).await?;
        let latest = txn.latest().sql()?;
        if read_header(txn, &latest).await?.generation != catalog.header.generation {
            return Err(altered_concurrently());
        }
        Ok(())
    }

    /// Takes the lock if it is free, so that [`Catalog::lock`] then does not wait.
    pub(crate) async fn try_lock(txn: &mut Transaction) -> Result<bool> {
        match txn.lock(CATALOG_LOCK, LockMode::Exclusive, Wait::No).await {
            Err(ledgerline_engine::Error::LockNotAvailable) => Ok(false),
            locked => locked.sql().map(|()| true),
        }
    }

    /// Takes `count` consecutive oids. They are kept by the next [`Catalog::put`].
    pub(crate) fn allocate(self: &mut Arc<Self>, count: u32) -> Result<Oid> {
        let first = self.header.next_oid;
        let Some(next) = first.checked_add(count) else {
            bail!(PROGRAM_LIMIT_EXCEEDED, "the database has run out of object identifiers");
        };
        self.change().header.next_oid = next;
        Ok(first)
    }

    /// Adds or replaces an object, here and in the volume. The caller holds [`Catalog::lock`].
    pub(crate) async fn put(
        self: &mut Arc<Self>,
        txn: &mut Transaction,
        object: Object,
    ) -> Result<()> {
        let (key, value) = (object.oid().to_be_bytes(), encode(&object));
        let defines_type = matches!(object, Object::Enum(_) | Object::Relation(_));
        let catalog = self.change();
        catalog.insert(object);
        if defines_type {
            catalog.link_types();
        }
        txn.put(TreeId::CATALOG, HEADER_KEY, &catalog.header.to_bytes()).await.sql()?;
        txn.put(TreeId::CATALOG, &key, &value).await.sql()
    }

    pub(crate) async fn delete(
        self: &mut Arc<Self>,
        txn: &mut Transaction,
        oid: Oid,
    ) -> Result<()> {
        let catalog = self.change();
        catalog.remove(oid);
        txn.put(TreeId::CATALOG, HEADER_KEY, &catalog.header.to_bytes()).await.sql()?;
        txn.delete(TreeId::CATALOG, &oid.to_be_bytes()).await.sql()
    }

    fn change(self: &mut Arc<Self>) -> &mut Catalog {
        let catalog = Arc::make_mut(self);
        if !catalog.is_changed() {
            catalog.first_own_oid = catalog.header.next_oid;
        }
        (catalog.origin, catalog.sources) = (Origin::Changed, None);
        catalog.header.generation = rand::random();
        catalog
    }
}

pub(crate) fn altered_concurrently() -> SqlError {
    error!(SERIALIZATION_FAILURE, "could not serialize access due to a concurrent schema change")
        .with_hint("The transaction might succeed if retried.")
}

/// Gives an empty volume its database, its `public` schema and its first superuser. Does nothing
/// to a volume that has them, so every new writer calls it.
pub async fn bootstrap(engine: &Arc<Engine>, user: &str, password: &str) -> Result<()> {
    let mut txn = engine.connect(0).begin(Isolation::ReadCommitted);
    let snapshot = txn.latest().sql()?;
    if txn.get(&snapshot, TreeId::CATALOG, HEADER_KEY).await.sql()?.is_some() {
        return Ok(());
    }
    let header = Header { generation: rand::random(), next_oid: FIRST_USER_OID };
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
    let database = Database {
        name: DATABASE_NAME.into(),
        owner,
        acl: None,
        comment: None,
        default_grants: Vec::new(),
        settings: Vec::new(),
    };
    for object in [Object::from(superuser), Schema::public().into(), database.into()] {
        txn.put(TreeId::CATALOG, &object.oid().to_be_bytes(), &encode(&object)).await.sql()?;
    }
    txn.commit().await.sql()?.wait().await.sql()
}

async fn read_header(txn: &mut Transaction, snapshot: &Snapshot) -> Result<Header> {
    let Some(bytes) = txn.get(snapshot, TreeId::CATALOG, HEADER_KEY).await.sql()? else {
        bail!(CANNOT_CONNECT_NOW, "the database system is starting up");
    };
    let (&format, header) = bytes.split_first().unwrap_or((&0, &[]));
    if format != CATALOG_VERSION {
        bail!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the volume's catalog has format {format}, and this program reads format \
             {CATALOG_VERSION}"
        );
    }
    decode(header)
}

async fn read_relation(
    txn: &mut Transaction,
    snapshot: &Snapshot,
    oid: Oid,
) -> Result<Option<Arc<Relation>>> {
    let stored = txn.get(snapshot, TreeId::CATALOG, &oid.to_be_bytes()).await.sql()?;
    match stored.map(|bytes| decode(&bytes)).transpose()? {
        Some(Object::Relation(relation)) => Ok(Some(relation)),
        _ => Ok(None),
    }
}

async fn load(txn: &mut Transaction, snapshot: &Snapshot, origin: Origin) -> Result<Catalog> {
    let mut catalog = crate::system::catalog().with_origin(origin);
    catalog.header = read_header(txn, snapshot).await?;
    let (low, high) = (Bound::Excluded(HEADER_KEY), Bound::Unbounded);
    let mut objects = txn.scan(snapshot, TreeId::CATALOG, low, high, Direction::Forward);
    while let Some((_, bytes)) = objects.next(txn).await.sql()? {
        catalog.insert(decode(bytes)?);
    }
    catalog.link_types();
    Ok(catalog)
}
