//! `CREATE`, `ALTER` and `DROP DATABASE`.
//!
//! A database is copied, renamed or dropped only while nobody is in it. A login holds [`REFER`] on its
//! database until its session can be seen. The statement takes [`RESHAPE`] and then looks for sessions.
//! Background tasks are no sessions, but all DDL takes [`REFER`] too.
//! Sessions on replicas write nothing, and end once they find their database gone.

mod options;
mod template;
pub(super) mod template_update;

use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_catalog::{
    Catalog, Claim, DATABASE_NAME, Database, DatabaseId, EngineResult, Object, Position, REFER,
    RESHAPE,
};
use ledgerline_value::{Result, bail, error};
use pg_query::protobuf::{AlterDatabaseSetStmt, AlterDatabaseStmt, CreatedbStmt, DropdbStmt};

use super::drop;
use super::syntax::{apply_setting, required};
use crate::Context;
use crate::session::Interrupt;
use crate::settings::table::SLOT_BOUND;

/// Every database's catalog holds all the databases, so memory grows with the square of this.
const MAX_DATABASES: usize = 1000;
/// As in PostgreSQL, sessions that are just ending get this long to go.
const LEAVING_TIME: Duration = Duration::from_secs(5);
const LEAVING_POLL: Duration = Duration::from_millis(5);

pub(super) async fn create(cx: &mut Context, statement: &CreatedbStmt) -> Result<()> {
    require_right_to_create(cx, "create")?;
    check_new_name(cx, &statement.dbname)?;
    if cx.catalog.databases().count() >= MAX_DATABASES {
        bail!(PROGRAM_LIMIT_EXCEEDED, "a volume can have at most {MAX_DATABASES} databases");
    }
    let id = DatabaseId(cx.draw_shared_oid().await?.oid());
    let mut database = Database::new(id, &statement.dbname, cx.path.role);
    let (template, locales) = options::for_new(cx, &mut database, &statement.options)?;
    let template = cx.catalog.find_database(&template).cloned().map_err(|_| {
        error!(INVALID_CATALOG_NAME, "template database \"{template}\" does not exist")
    })?;
    if !template.is_template && cx.require_owner(&*template).is_err() {
        bail!(INSUFFICIENT_PRIVILEGE, "permission denied to copy database \"{}\"", template.name);
    }
    locales.apply(&mut database, &template)?;
    have_alone(cx, &template, "source database", false).await?;
    database.default_grants = template.default_grants.clone();
    cx.save(database).await?;
    template::copy(cx, template.id, id).await
}

pub(super) async fn drop(cx: &mut Context, statement: &DropdbStmt) -> Result<()> {
    let found = cx.catalog.find_database(&statement.dbname).cloned();
    let Some(database) = cx.or_skip(statement.missing_ok, found)? else { return Ok(()) };
    cx.require_owner(&*database)?;
    if database.is_template {
        bail!(WRONG_OBJECT_TYPE, "cannot drop a template database");
    }
    if database.id == cx.catalog.database_id() {
        bail!(OBJECT_IN_USE, "cannot drop the currently open database");
    }
    refuse_first(&database, "dropped")?;
    cx.take_claim(Claim::on_shared(database.id.0, RESHAPE)).await?;
    if cx.newest_catalog_of(database.id).await?.subscriptions().next().is_some() {
        let name = &database.name;
        bail!(
            OBJECT_IN_USE,
            "database \"{name}\" is being used by logical replication subscription"
        );
    }
    // The grammar has no option but FORCE.
    have_alone(cx, &database, "database", !statement.options.is_empty()).await?;
    let doomed = cx.newest_catalog_of(database.id).await?;
    for object in doomed.own_objects() {
        if let Object::Relation(relation) = object {
            drop::free_storage(cx, relation).await?;
        }
        database.id.discard(&mut cx.txn, object.oid()).await?;
        cx.maybe_yield().await?;
    }
    cx.erase(database.id.0).await?;
    cx.drop_slots_of(database.id).await
}

pub(super) async fn rename(cx: &mut Context, old: &str, new: &str) -> Result<()> {
    let database = draft(cx, old)?;
    require_right_to_create(cx, "rename")?;
    check_new_name(cx, new)?;
    if database.id == cx.catalog.database_id() {
        bail!(FEATURE_NOT_SUPPORTED, "current database cannot be renamed");
    }
    refuse_first(&database, "renamed")?;
    have_alone(cx, &database, "database", false).await?;
    cx.save(Database { name: new.into(), ..database }).await
}

pub(super) async fn alter(cx: &mut Context, statement: &AlterDatabaseStmt) -> Result<()> {
    let mut database = draft(cx, &statement.dbname)?;
    options::for_existing(&mut database, &statement.options)?;
    if database.refuses_connections {
        if database.id == cx.catalog.database_id() {
            bail!(FEATURE_NOT_SUPPORTED, "cannot disallow connections for current database");
        }
        refuse_first(&database, "closed")?;
    }
    cx.save(database).await
}

pub(super) async fn alter_settings(
    cx: &mut Context,
    statement: &AlterDatabaseSetStmt,
) -> Result<()> {
    let mut database = draft(cx, &statement.dbname)?;
    let before = database.settings.clone();
    apply_setting(cx, &mut database.settings, required(&statement.setstmt)?)?;
    crate::closed::drop_foreign_closing(cx, &before, &mut database);
    if database.id != DatabaseId::FIRST && database.settings.iter().any(|it| it.0 == SLOT_BOUND) {
        bail!(
            CANT_CHANGE_RUNTIME_PARAM,
            "\"{SLOT_BOUND}\" holds for the whole volume, so set it on database {DATABASE_NAME}"
        );
    }
    cx.save(database).await
}

fn draft(cx: &Context, name: &str) -> Result<Database> {
    let database = cx.catalog.find_database(name)?;
    cx.require_owner(&**database)?;
    if database.id == DatabaseId::TEMPLATE0 {
        bail!(FEATURE_NOT_SUPPORTED, "database \"{name}\" cannot be changed");
    }
    Ok(Database::clone(database))
}

/// `verb` completes "permission denied to … database".
pub(super) fn require_right_to_create(cx: &Context, verb: &str) -> Result<()> {
    if !cx.catalog.role(cx.path.role).is_some_and(|role| role.superuser || role.create_db) {
        bail!(INSUFFICIENT_PRIVILEGE, "permission denied to {verb} database");
    }
    Ok(())
}

fn check_new_name(cx: &Context, name: &str) -> Result<()> {
    if cx.catalog.find_database(name).is_ok() {
        bail!(DUPLICATE_DATABASE, "database \"{name}\" already exists");
    }
    Ok(())
}

fn refuse_first(database: &Database, participle: &str) -> Result<()> {
    if database.id != DatabaseId::FIRST {
        return Ok(());
    }
    Err(error!(FEATURE_NOT_SUPPORTED, "database \"{}\" cannot be {participle}", database.name)
        .with_detail("Ledgerline's own commands connect to it."))
}

/// Keeps logins out of a database until the transaction ends, and waits for its sessions to go.
async fn have_alone(cx: &mut Context, database: &Database, noun: &str, force: bool) -> Result<()> {
    cx.take_claim(Claim::on_shared(database.id.0, RESHAPE)).await?;
    let (own, started) = (cx.session.backend.clone(), Instant::now());
    loop {
        let mut others = cx.session.node.backends();
        others.retain(|it| it.database() == database.id && it.pid != own.pid);
        if others.is_empty() {
            return Ok(());
        }
        if started.elapsed() > LEAVING_TIME {
            let name = &database.name;
            return Err(error!(
                OBJECT_IN_USE,
                "{noun} \"{name}\" is being accessed by other users"
            )
            .with_detail(format!("Other sessions that use it: {}.", others.len())));
        }
        if force {
            others.iter().try_for_each(|other| cx.require_right_to_signal(other))?;
            others.iter().for_each(|other| other.interrupt(Interrupt::Terminate));
        }
        own.interruptible(tokio::time::sleep(LEAVING_POLL)).await?;
    }
}

impl Context {
    /// Waits until the session's database is not being copied, renamed or dropped, and keeps it so.
    pub(crate) async fn hold_database(&mut self) -> Result<()> {
        let Claim { name, mode } = Claim::on_shared(self.catalogs.database().0, REFER);
        self.txn.lock(name, mode, ledgerline_engine::Wait::Block).await.sql()
    }

    /// Returns the newest committed catalog of any database.
    pub(crate) async fn newest_catalog_of(&mut self, id: DatabaseId) -> Result<Arc<Catalog>> {
        self.session.node.catalogs_of(id).newest(&mut self.txn).await
    }

    /// Returns the newest committed catalogs of all databases but this session's.
    pub(super) async fn other_catalogs(&mut self) -> Result<Vec<Arc<Catalog>>> {
        let mut all = self.session.node.newest_catalogs(&mut self.txn).await?;
        all.retain(|it| it.database_id() != self.catalog.database_id());
        Ok(all)
    }

    /// Draws an oid for a role or a database, which no object of any database may have.
    pub(super) async fn draw_shared_oid(&mut self) -> Result<Position> {
        let mut drawn = self.draw_oids(1)?;
        if drawn.laps() > 0 {
            let others = self.other_catalogs().await?;
            let used: rustc_hash::FxHashSet<_> =
                others.iter().flat_map(|it| it.used_oids()).collect();
            while used.contains(&drawn.oid()) {
                drawn = self.draw_oids(1)?;
            }
        }
        Ok(drawn)
    }
}
