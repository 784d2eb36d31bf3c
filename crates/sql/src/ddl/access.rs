//! The steps that all DDL shares: find an object, check the right to change it, lock it, save it.

use std::sync::Arc;

use ledgerline_catalog::{
    AMEND, Claim, ColumnId, EngineResult, FIRST_USER_OID, INFORMATION_SCHEMA, Object, Oid,
    PG_CATALOG, PUBLIC, Position, Privileges, REFER, RESHAPE, Relation, Schema, Secured,
    TEMPORARY_PREFIX, Table,
};
use ledgerline_engine::{Error, LockMode, LockName, Wait};
use ledgerline_value::{Result, SqlError, bail, error, state};
use pg_query::protobuf::{RoleSpec, RoleSpecType};

use super::syntax::{Name, refuse, required};
use crate::Context;
use crate::session::Severity;

/// PostgreSQL's limit on a name, in bytes.
pub(super) const MAX_NAME_BYTES: usize = 63;

const NOT_A_RELATION: &str = "making this object temporary";

/// A table, the mode of the claim on its definition, and the mode of the lock on its rows.
type TableLock = (Oid, LockMode, LockMode);

struct TableLocks {
    claims: Vec<Claim>,
    rows: Vec<(LockName, LockMode)>,
}

impl TableLocks {
    /// Claims go from the top down, so that DDL on one hierarchy takes turns. The ancestors' rows
    /// come last, so that their writers do not wait while one partition is busy.
    fn new(tables: &[TableLock], ancestors: &[TableLock]) -> TableLocks {
        let claims = ancestors.iter().rev().chain(tables).map(|it| Claim::on(it.0, it.1));
        let rows = tables.iter().chain(ancestors).map(|it| (LockName::Object(it.0.into()), it.2));
        TableLocks { claims: claims.collect(), rows: rows.collect() }
    }
}

/// When a statement joins the queues for its tables, where all later statements wait behind it.
enum Queueing {
    AtOnce,
    WhenFree,
}

impl Context {
    /// Returns the first of `count` consecutive oids. A rollback does not give them back.
    pub(super) fn new_oids(&mut self, count: u32) -> Result<Oid> {
        self.draw_oids(count).map(Position::oid)
    }

    /// Like [`Context::new_oids`], for an object that must know its lap.
    pub(super) fn draw_oids(&mut self, count: u32) -> Result<Position> {
        let first = self.catalogs.take_oids(count)?;
        self.transaction.first_draw.get_or_insert(first);
        Ok(first)
    }

    pub(super) async fn save(&mut self, object: impl Into<Object>) -> Result<()> {
        self.save_object(object.into(), self.catalog.is_superuser(self.path.role)).await
    }

    /// An object's first `REVOKE` writes out the grants that it had by default. A full catalog must not
    /// keep its owner from that, and each object can grow in this way only once.
    pub(super) async fn save_revoked(&mut self, object: Object) -> Result<()> {
        self.save_object(object, true).await
    }

    pub(super) async fn save_object(&mut self, mut object: Object, is_exempt: bool) -> Result<()> {
        self.catalog.note_built_indexes(&mut object);
        self.save_with_index_versions(object, is_exempt).await
    }

    /// Saves an object whose indexes are to keep the versions that it gives them.
    pub(super) async fn save_with_index_versions(
        &mut self,
        object: Object,
        is_exempt: bool,
    ) -> Result<()> {
        self.refuse_nested_ddl(object.oid())?;
        // Rules that have only the rights of PUBLIC have no role to own an object or default privileges.
        if self.runs_as_public()
            && (self.catalog.object(object.oid()).is_none()
                || matches!(object, Object::Database(_)))
        {
            bail!(INSUFFICIENT_PRIVILEGE, "code that runs as PUBLIC cannot create objects");
        }
        // A session outlives its role. Every other role that DDL uses is looked up by name.
        // The node's own sessions have no role, and stand as PUBLIC, which any grant may name.
        let own = [self.path.role, self.session.settings.session_role];
        for role in own.into_iter().filter(|&role| role != PUBLIC) {
            if self.catalog.role(role).is_none() && self.catalog.references(&object).contains(&role)
            {
                bail!(UNDEFINED_OBJECT, "role with OID {role} does not exist");
            }
        }
        if let Object::Relation(new) = &object {
            let old = self.catalog.relation(new.oid).map(|it| &**it);
            super::table::constraint::require_distinct_names(old, new)?;
        }
        Box::pin(self.claim_change(&object)).await?;
        let reshaping = super::types::composite::Reshaping::prepare(self, &object)?;
        // Another reference to the catalog would have it copied whole for each object.
        self.env.names = None;
        let saved = self.catalog.put(&mut self.txn, object, is_exempt).await;
        self.resolve_path();
        saved?;
        let account = self.txn.client().account();
        let memory = self.transaction.catalog_memory.get_or_insert_with(|| account.charge());
        memory.cover(self.catalog.uncommitted_bytes())?;
        match reshaping {
            Some(reshaping) => reshaping.finish(self).await,
            None => Ok(()),
        }
    }

    pub(super) async fn erase(&mut self, oid: Oid) -> Result<()> {
        self.refuse_nested_ddl(oid)?;
        for claim in self.catalog.claims_for(self.catalog.object(oid), None) {
            self.take_claim(claim).await?;
        }
        self.env.names = None;
        let erased = self.catalog.delete(&mut self.txn, oid).await;
        self.resolve_path();
        erased
    }

    /// Locks a relation's rows. Its definition is claimed first, so that it cannot change during the
    /// wait, and so that no writer queues behind a statement that is itself waiting for other DDL.
    ///
    /// A statement locks only the table that it names. So to keep writers out, this locks the table's
    /// partitions and its ancestors too. Readers of the ancestors go on, with their snapshots.
    /// Most of the ancestors' writers never touch the partition, so the statement waits outside their queue.
    pub(super) async fn lock_object(&mut self, oid: Oid, mode: LockMode) -> Result<()> {
        let locks_ancestors =
            mode >= LockMode::Share && self.catalog.ancestors(oid).next().is_some();
        let queueing = if locks_ancestors { Queueing::WhenFree } else { Queueing::AtOnce };
        self.lock_all(self.locks_for(oid, mode), queueing).await
    }

    /// Does the same for several relations, but keeps nobody waiting behind a transaction that is slow to end.
    pub(super) async fn lock_when_free(&mut self, oids: &[Oid], mode: LockMode) -> Result<()> {
        self.claim_when_free(Vec::new(), oids, mode).await
    }

    /// The same for a statement that needs these `claims` too, and must not wait for them with the tables in hand.
    pub(super) async fn claim_when_free(
        &mut self,
        claims: Vec<Claim>,
        oids: &[Oid],
        mode: LockMode,
    ) -> Result<()> {
        let mut all = TableLocks { claims, rows: Vec::new() };
        for locks in oids.iter().map(|&oid| self.locks_for(oid, mode)) {
            all.claims.extend(locks.claims);
            all.rows.extend(locks.rows);
        }
        self.lock_all(all, Queueing::WhenFree).await
    }

    fn locks_for(&self, oid: Oid, mode: LockMode) -> TableLocks {
        let claim = match mode {
            LockMode::AccessExclusive => RESHAPE,
            LockMode::AccessShare | LockMode::RowShare | LockMode::RowExclusive => REFER,
            _ => AMEND,
        };
        let (mut tables, mut ancestors) = (vec![(oid, claim, mode)], Vec::new());
        if mode >= LockMode::Share {
            tables.extend(self.catalog.descendants(oid).into_iter().map(|it| (it, claim, mode)));
            let claim = if claim == RESHAPE { RESHAPE } else { REFER };
            let mode = mode.min(LockMode::Exclusive);
            ancestors.extend(self.catalog.ancestors(oid).map(|it| (it.oid, claim, mode)));
        }
        TableLocks::new(&tables, &ancestors)
    }

    /// Locks a partitioned table that is to gain a partition. Its other partitions stay free, and its writers
    /// go on while the statement waits for an older one.
    pub(super) async fn lock_members(&mut self, oid: Oid) -> Result<()> {
        let tables = [oid].into_iter().chain(self.catalog.ancestors(oid).map(|it| it.oid));
        let tables: Vec<_> = tables.map(|oid| (oid, RESHAPE, LockMode::Exclusive)).collect();
        self.lock_all(TableLocks::new(&[], &tables), Queueing::WhenFree).await
    }

    /// Claims a partition and all above it, for a statement that may change each in turn. Going upwards
    /// one by one would deadlock with other DDL.
    pub(super) async fn claim_with_ancestors(&mut self, oid: Oid) -> Result<()> {
        let tables = [oid].into_iter().chain(self.catalog.ancestors(oid).map(|it| it.oid));
        let mut claims: Vec<_> = tables.map(|oid| Claim::on(oid, RESHAPE)).collect();
        claims.reverse();
        self.lock_all(TableLocks { claims, rows: Vec::new() }, Queueing::AtOnce).await
    }

    async fn lock_all(&mut self, locks: TableLocks, queueing: Queueing) -> Result<()> {
        let waits = self.txn.client().count_lock_waits();
        let claims: Vec<_> = locks.claims.iter().map(|it| (it.name, it.mode)).collect();
        // An older transaction may yet need one of the claims, so those wait with the rest.
        if let Queueing::WhenFree = queueing {
            self.txn.lock_all_when_free(&[&claims[..], &locks.rows].concat()).await.sql()?;
        }
        self.txn.lock_all(&claims).await.sql()?;
        for claim in locks.claims {
            self.take_claim(claim).await?;
        }
        self.txn.lock_all(&locks.rows).await.sql()?;
        let has_waited = self.txn.client().count_lock_waits() != waits;
        if has_waited { self.repeat_if_overtaken().await } else { Ok(()) }
    }

    /// Takes a lock without waiting, and returns false if it is not free.
    pub(super) async fn try_lock(&mut self, name: LockName, mode: LockMode) -> Result<bool> {
        match self.txn.lock(name, mode, Wait::No).await {
            Err(Error::LockNotAvailable) => Ok(false),
            locked => locked.sql().map(|()| true),
        }
    }

    pub(super) async fn lock_rows(&mut self, oid: Oid, mode: LockMode) -> Result<()> {
        self.txn.lock(LockName::Object(oid.into()), mode, Wait::Block).await.sql()
    }

    /// Returns a copy of the relation, to change and then to [`Context::save`].
    pub(super) fn draft(&self, oid: Oid) -> Result<Relation> {
        let relation = self.catalog.relation(oid).map(|relation| Relation::clone(relation));
        relation.ok_or_else(|| error!(UNDEFINED_TABLE, "relation with OID {oid} does not exist"))
    }

    pub(super) fn tell(&mut self, message: impl Into<String>) {
        self.session.notice(Severity::Notice, SqlError::new(state::SUCCESSFUL_COMPLETION, message));
    }

    pub(super) fn warn(&mut self, message: impl Into<String>) {
        self.session.notice(Severity::Warning, SqlError::new(state::WARNING, message));
    }

    /// Implements `IF EXISTS` and `IF NOT EXISTS`: if `lenient`, an error that says that the object
    /// is missing, or is there already, becomes a notice.
    pub(super) fn or_skip<T>(&mut self, lenient: bool, result: Result<T>) -> Result<Option<T>> {
        match result {
            Ok(found) => Ok(Some(found)),
            Err(mut error) if lenient && is_about_existence(&error) => {
                error.message.push_str(", skipping");
                error.position = None;
                self.session.notice(Severity::Notice, error);
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    pub(super) fn find_schema(&self, name: &str) -> Result<&Arc<Schema>> {
        let own = self.path.temporary.filter(|_| name == "pg_temp");
        let schema =
            own.and_then(|oid| self.catalog.schema(oid)).or(self.catalog.schema_named(name));
        schema.ok_or_else(|| error!(INVALID_SCHEMA_NAME, "schema \"{name}\" does not exist"))
    }

    /// Returns the schema for a new object, in which the current role may create it.
    pub(super) fn creation_schema(&self, qualifier: &str) -> Result<Oid> {
        refuse(qualifier == "pg_temp", NOT_A_RELATION)?;
        let schema = match (qualifier, self.path.schemas.first()) {
            ("", None) => bail!(INVALID_SCHEMA_NAME, "no schema has been selected to create in"),
            ("", Some(first)) => self.find_schema(self.catalog.schema_name(*first))?,
            (name, _) => self.find_schema(name)?,
        };
        refuse(self.catalog.is_temporary(schema.oid), NOT_A_RELATION)?;
        refuse_system_schema(schema)?;
        self.catalog.require(self.path.role, &**schema, Privileges::CREATE)?;
        Ok(schema.oid)
    }

    /// Fails unless the current role may give a new name to something in `schema`.
    pub(super) fn require_create_in(&self, schema: Oid) -> Result<()> {
        let schema = *required(&self.catalog.schema(schema))?;
        self.catalog.require(self.path.role, &**schema, Privileges::CREATE)
    }

    pub(super) fn find_relation(&self, name: Name) -> Result<Arc<Relation>> {
        if !name.schema.is_empty() {
            self.find_schema(name.schema)?;
        }
        let relation = self.catalog.resolve_relation(&self.path, name.schema, name.name)?;
        self.refuse_foreign_temporary(relation.schema).map(|()| relation.clone())
    }

    pub(super) fn require_owner(&self, object: &dyn Secured) -> Result<()> {
        self.catalog.require_owner(self.path.role, object)
    }

    /// Checks that the current role may alter a relation, and locks it.
    pub(super) async fn claim(&mut self, relation: &Relation, mode: LockMode) -> Result<()> {
        refuse_system_relation(relation)?;
        self.require_owner(relation)?;
        self.refuse_foreign_temporary(relation.schema)?;
        self.lock_object(relation.oid, mode).await
    }

    pub(super) fn find_role(&self, name: &str) -> Result<Oid> {
        let role = self.catalog.role_named(name).map(|role| role.oid);
        role.ok_or_else(|| error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist"))
    }

    /// Returns the role that a grant names, which may be [`PUBLIC`].
    pub(super) fn grantee(&self, spec: &RoleSpec) -> Result<Oid> {
        match spec.roletype() {
            RoleSpecType::RolespecPublic => Ok(PUBLIC),
            _ => self.specified_role(spec),
        }
    }

    pub(super) fn specified_role(&self, spec: &RoleSpec) -> Result<Oid> {
        match spec.roletype() {
            RoleSpecType::RolespecCurrentRole | RoleSpecType::RolespecCurrentUser => {
                Ok(self.path.role)
            }
            RoleSpecType::RolespecSessionUser => Ok(self.session.settings.session_role),
            RoleSpecType::RolespecPublic => {
                bail!(UNDEFINED_OBJECT, "role \"public\" does not exist")
            }
            _ => self.find_role(&spec.rolename),
        }
    }

    /// Fails if a relation, an index or a type in `schema` has this name.
    pub(super) fn require_free(&self, schema: Oid, name: &str) -> Result<()> {
        if self.catalog.class_in(schema, name).is_some() {
            bail!(DUPLICATE_TABLE, "relation \"{name}\" already exists");
        }
        if self.catalog.type_in(schema, name).is_some() {
            bail!(DUPLICATE_OBJECT, "type \"{name}\" already exists");
        }
        Ok(())
    }

    /// Returns the name that PostgreSQL would make up, such as `payments_rider_fkey`.
    pub(super) fn choose_name(&self, table: &Relation, columns: &[&str], label: &str) -> String {
        let in_schema = |other: &&Arc<Relation>| other.schema == table.schema;
        let taken = |name: &str| {
            let others = self.catalog.relations().filter(in_schema).map(|it| &**it);
            let mut constraints = others.chain([table]).flat_map(super::table::constraint::names);
            self.catalog.class_in(table.schema, name).is_some() || constraints.any(|c| c == name)
        };
        free_name(&table.name, &columns.join("_"), label, taken)
    }
}

/// Joins the parts into a name, with a number if it would be `taken` without.
pub(super) fn free_name(
    owner: &str,
    columns: &str,
    label: &str,
    taken: impl Fn(&str) -> bool,
) -> String {
    let mut name = object_name(owner, columns, label);
    for attempt in 1.. {
        if !taken(&name) {
            break;
        }
        name = object_name(owner, columns, &format!("{label}{attempt}"));
    }
    name
}

fn is_about_existence(error: &SqlError) -> bool {
    use state::*;
    let missing = [UNDEFINED_TABLE, UNDEFINED_OBJECT, UNDEFINED_FUNCTION, UNDEFINED_COLUMN];
    let present = [DUPLICATE_TABLE, DUPLICATE_OBJECT, DUPLICATE_COLUMN, DUPLICATE_SCHEMA];
    let unnamed = [INVALID_SCHEMA_NAME, INVALID_CATALOG_NAME];
    missing.iter().chain(&present).chain(&unnamed).any(|s| *s == error.state)
}

/// Joins the parts, cutting the longer of the first two until the name fits.
fn object_name<'a>(mut table: &'a str, mut columns: &'a str, label: &str) -> String {
    let room = MAX_NAME_BYTES - label.len() - 1 - usize::from(!columns.is_empty());
    while table.len() + columns.len() > room {
        let longer = if table.len() > columns.len() { &mut table } else { &mut columns };
        *longer = &longer[..longer.char_indices().next_back().map_or(0, |(at, _)| at)];
    }
    let parts = [table, columns, label].into_iter().filter(|part| !part.is_empty());
    parts.collect::<Vec<_>>().join("_")
}

pub(super) fn refuse_system_relation(relation: &Relation) -> Result<()> {
    if relation.oid < FIRST_USER_OID {
        bail!(
            INSUFFICIENT_PRIVILEGE,
            "permission denied: \"{}\" is a system catalog",
            relation.name
        );
    }
    Ok(())
}

pub(super) fn refuse_system_schema(schema: &Schema) -> Result<()> {
    if matches!(schema.oid, PG_CATALOG | INFORMATION_SCHEMA)
        || schema.name.starts_with(TEMPORARY_PREFIX)
    {
        bail!(INSUFFICIENT_PRIVILEGE, "permission denied: \"{}\" is a system schema", schema.name);
    }
    Ok(())
}

pub(super) fn table_of(relation: &Relation) -> Result<&Table> {
    relation.table().ok_or_else(|| not_a_table(&relation.name))
}

/// Returns the relation's table, like `table_of`, but fails for a materialized view too.
pub(super) fn plain_table_of(relation: &Relation) -> Result<&Table> {
    let table = relation.table().filter(|table| table.materialized.is_none());
    table.ok_or_else(|| not_a_table(&relation.name))
}

pub(super) fn table_mut(relation: &mut Relation) -> Result<&mut Table> {
    let error = not_a_table(&relation.name);
    relation.table_mut().ok_or(error)
}

fn not_a_table(name: &str) -> SqlError {
    error!(WRONG_OBJECT_TYPE, "\"{name}\" is not a table")
}

pub(super) fn column_of(relation: &Relation, name: &str) -> Result<ColumnId> {
    relation.column_id(name).ok_or_else(|| {
        error!(
            UNDEFINED_COLUMN,
            "column \"{name}\" of relation \"{}\" does not exist", relation.name
        )
    })
}

pub(super) fn triggers_mut(
    relation: &mut Relation,
) -> Result<&mut Vec<ledgerline_catalog::Trigger>> {
    relation.triggers_mut().ok_or_else(|| SqlError::internal("only tables and views have triggers"))
}
