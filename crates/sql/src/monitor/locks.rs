//! `pg_locks`, `pg_blocking_pids`, and the wait events of `pg_stat_activity`.

use ledgerline_catalog::{DatabaseId, Oid};
use ledgerline_engine::usage::WaitEvent;
use ledgerline_engine::{LockInfo, LockName, TreeId};
use ledgerline_value::{Value, datetime};
use rustc_hash::FxHashMap;

use super::totals::trees_of;
use crate::Context;
use crate::session::{Backend, SharedState};
use crate::system_object::relation::Row;
use crate::system_object::{Function, SystemRelation, builtins, row};

pub(super) fn relation() -> SystemRelation {
    SystemRelation::new(
        12901,
        "pg_locks",
        "locktype text, database oid, relation oid, page int4, tuple int2, virtualxid text=null, \
         transactionid xid, classid oid, objid oid, objsubid int2, virtualtransaction text, \
         pid int4, mode text, granted bool, fastpath bool=f, waitstart timestamptz",
        |cx| {
            let locks = cx.session.node.engine.locks();
            let (mut tables, now) = (Tables::default(), datetime::now());
            let rows = locks.iter().map(|it| lock(&cx.session.node, it, &mut tables, now));
            rows.chain(locks_on_ids(&cx.session.node, &locks)).collect()
        },
    )
    .live()
}

pub(super) fn functions() -> impl Iterator<Item = Function> {
    let all = builtins! { |cx, args|
        Volatile "pg_blocking_pids" [(Int4)] -> Int4 = {
            let backend = cx.session.node.backend(args[0].as_int().unwrap_or_default() as i32);
            let pids = backend.map(|it| it.client.blocking_clients()).unwrap_or_default();
            Value::array(pids.into_iter().map(Value::from))
        };
    };
    all.into_iter().map(Function::returning_array)
}

/// The table that each tree belongs to, as its rows or as an index, for the databases asked about so far.
#[derive(Default)]
pub(super) struct Tables(FxHashMap<DatabaseId, FxHashMap<TreeId, Oid>>);

impl Tables {
    /// The table that a lock is on, by its name or by the tree of its row.
    pub fn of_lock(
        &mut self,
        node: &SharedState,
        database: DatabaseId,
        name: Option<LockName>,
        tree: Option<TreeId>,
    ) -> Option<Oid> {
        if let Some(LockName::Object(oid)) = name {
            return Some(oid as Oid);
        }
        let tree = tree?;
        let list = || {
            let catalog = node.catalogs_of(database).newest_cached().unwrap_or_default();
            let relations = catalog.user_relations();
            relations.flat_map(|table| trees_of(table).map(|tree| (tree, table.oid))).collect()
        };
        self.0.entry(database).or_insert_with(list).get(&tree).copied()
    }
}

/// The type of lock that each waiting session wants.
pub(crate) fn awaited_locks(cx: &Context) -> FxHashMap<i32, &'static str> {
    let awaited = cx.session.node.engine.locks().into_iter().filter(|lock| !lock.granted);
    awaited.map(|lock| (lock.client, lock_type(lock.name))).collect()
}

/// The type and name of a wait for anything but a lock, in the words of PostgreSQL's nearest wait.
pub(crate) fn wait_event(backend: &Backend, state: &str) -> Option<(&'static str, &'static str)> {
    match backend.wait_event() {
        Some(WaitEvent::Page) => Some(("IO", "DataFileRead")),
        Some(WaitEvent::Quorum) => Some(("IPC", "SyncRep")),
        Some(WaitEvent::Sleep) => Some(("Timeout", "PgSleep")),
        Some(WaitEvent::ClientWrite) => Some(("Client", "ClientWrite")),
        None => (state != "active").then_some(("Client", "ClientRead")),
    }
}

pub(super) fn lock_type(name: Option<LockName>) -> &'static str {
    match name {
        Some(LockName::Object(_)) => "relation",
        Some(LockName::Definition(_) | LockName::Shared(_)) => "object",
        Some(LockName::Advisory { .. }) => "advisory",
        Some(LockName::Transaction(_)) => "virtualxid",
        None => "tuple",
    }
}

/// In PostgreSQL a transaction holds a lock on its own id, by which its other locks can be found.
fn locks_on_ids(node: &SharedState, locks: &[LockInfo]) -> Vec<Row> {
    let transactions: FxHashMap<_, _> =
        locks.iter().map(|it| (it.client, it.transaction)).collect();
    let of_session = |pid: i32| {
        let id = row![node.open_ids.xid_of(pid)?];
        let transaction = format!("{pid}/{}", transactions.get(&pid).unwrap_or(&0));
        let holder = row![transaction, pid, "ExclusiveLock", true, Value::Null];
        Some(
            [row!["transactionid"], vec![Value::Null; 4], id, vec![Value::Null; 3], holder]
                .concat(),
        )
    };
    node.backends().iter().filter_map(|it| of_session(it.pid)).collect()
}

fn lock(node: &SharedState, lock: &LockInfo, tables: &mut Tables, now: i64) -> Row {
    let database = node.backend(lock.client).map(|it| it.database());
    let tree = lock.row.map(|(tree, _)| tree);
    let relation = tables.of_lock(node, database.unwrap_or_default(), lock.name, tree);
    // A row has no fixed place. These two only tell it from the others, so that joins pair its locks.
    let (page, tuple) = lock.row.map(|(_, it)| ((it >> 15) as i32, (it & 0x7fff) as i32)).unzip();
    let object = match lock.name {
        Some(LockName::Advisory { space, key }) => {
            row![(key >> 32) as u32, key as u32, i32::from(space)]
        }
        Some(LockName::Definition(key) | LockName::Shared(key)) => {
            row![Value::Null, u32::try_from(key).ok(), Value::Null]
        }
        _ => vec![Value::Null; 3],
    };
    let holder = row![
        format!("{}/{}", lock.client, lock.transaction),
        lock.client,
        format!("{:?}Lock", lock.mode),
        lock.granted,
        (!lock.granted).then(|| Value::TimestampTz(now - lock.waited.as_micros() as i64)),
    ];
    let database = database.map(|id| id.0);
    [row![lock_type(lock.name), database, relation, page, tuple, Value::Null], object, holder]
        .concat()
}
