//! Turning the stream's messages into writes of the worker's transaction.

use bytes::Bytes;
use ledgerline_catalog::Oid;
use ledgerline_catalog::parse::parse;
use ledgerline_source::pgoutput::{self, Change, Message};
use ledgerline_value::{PgLsn, Result, SqlError, error};
use rustc_hash::FxHashMap;

use super::publisher::{counterpart, qualified};
use super::worker::Worker;
use crate::exec::modify::ReplicatedTable;
use crate::statement::Arguments;
use crate::{Context, ddl};

pub(super) struct Applier {
    /// Every transaction that commits before this has been applied, though perhaps not committed here.
    pub position: u64,
    /// Where the transaction commits whose changes are coming.
    open: Option<u64>,
    /// For each subscribed table, the position before which its copy has all transactions.
    starts: FxHashMap<Oid, u64>,
    /// By the source's ids.
    tables: FxHashMap<u32, Described>,
    /// Counts the worker's commits, each of which frees its locks.
    commits: u64,
}

struct Described {
    theirs: pgoutput::Relation,
    ours: Option<Compiled>,
}

struct Compiled {
    table: ReplicatedTable,
    /// The catalog's generation for which it was compiled.
    generation: u64,
    /// The value of [`Applier::commits`] when the table was last locked.
    locked_after: u64,
}

fn violation(what: &str) -> SqlError {
    error!(PROTOCOL_VIOLATION, "the source sent {what}")
}

fn undescribed() -> SqlError {
    violation("a change of a table that it has not described")
}

impl Applier {
    pub fn new(position: u64, starts: FxHashMap<Oid, u64>) -> Applier {
        Applier { position, open: None, starts, tables: FxHashMap::default(), commits: 0 }
    }

    pub fn is_between_transactions(&self) -> bool {
        self.open.is_none()
    }

    pub fn note_commit(&mut self) {
        self.commits += 1;
    }

    /// Adds the position that `ALTER SUBSCRIPTION … SKIP` takes.
    pub fn place(&self, error: SqlError) -> SqlError {
        match self.open.map(PgLsn) {
            Some(commit) => error.with_context(format!("in the transaction finished at {commit}")),
            None => error,
        }
    }

    /// Starts the reads that these messages will need, so that they are not waited for one by one.
    pub fn foresee(&mut self, cx: &mut Context, received: &[Bytes]) {
        if !cx.transaction.is_open || !cx.txn.expects_misses() {
            return;
        }
        for data in received {
            if let Ok(Message::Change(change)) = Message::parse(data)
                && let Some(Described { ours: Some(ours), .. }) =
                    self.tables.get_mut(&change.relation)
                && ours.generation == cx.catalog.generation()
            {
                ours.table.foresee(cx, change);
            }
        }
    }

    pub async fn take(&mut self, worker: &mut Worker, message: Message<'_>) -> Result<()> {
        let is_skipped = self.open == worker.run.subscription.skipped;
        match (message, self.open) {
            (Message::Label, _) | (Message::Keepalive { .. }, Some(_)) => {}
            (Message::Keepalive { position, .. }, None) => {
                self.position = self.position.max(position)
            }
            (Message::Relation(theirs), _) => {
                self.tables.insert(theirs.id, Described { theirs, ours: None });
            }
            (Message::Begin { commit, .. }, None) if commit >= self.position => {
                self.open = Some(commit)
            }
            (Message::Begin { .. }, None) => return Err(violation("a transaction out of order")),
            (Message::Commit { commit, end }, Some(open)) if commit == open => {
                (self.position, self.open) = (end, None);
            }
            (Message::Change(_) | Message::Truncate { .. }, Some(_)) if is_skipped => {}
            (Message::Change(change), Some(commit)) => self.change(worker, commit, change).await?,
            (Message::Truncate { relations, restarts_identity }, Some(commit)) => {
                Box::pin(self.truncate(worker, commit, &relations, restarts_identity)).await?;
            }
            _ => return Err(violation("a message outside its transaction")),
        }
        Ok(())
    }

    async fn change(&mut self, worker: &mut Worker, commit: u64, change: Change<'_>) -> Result<()> {
        let described = self.tables.get_mut(&change.relation).ok_or_else(undescribed)?;
        let now = (worker.session.cx.catalog.generation(), self.commits);
        if described.ours.as_ref().is_none_or(|it| (it.generation, it.locked_after) != now) {
            Box::pin(described.prepare(worker, &self.starts, commit, self.commits)).await?;
        }
        let Some(ours) = described.ours.as_mut() else {
            return Ok(());
        };
        ours.table.apply(&mut worker.session.cx, change).await.map_err(|error| {
            let pgoutput::Relation { schema, name, .. } = &described.theirs;
            error.with_context(format!("applying a change of table {}", qualified(schema, name)))
        })
    }

    async fn truncate(
        &mut self,
        worker: &mut Worker,
        commit: u64,
        relations: &[u32],
        restarts_identity: bool,
    ) -> Result<()> {
        let mut names = Vec::new();
        for id in relations {
            let theirs = &self.tables.get(id).ok_or_else(undescribed)?.theirs;
            if self.starts.get(&lock(worker, theirs).await?).is_some_and(|&start| commit >= start) {
                names.push(qualified(&theirs.schema, &theirs.name));
            }
        }
        if names.is_empty() {
            return Ok(());
        }
        worker.act_as(worker.run.subscription.owner)?;
        let sequences = if restarts_identity { "RESTART" } else { "CONTINUE" };
        let parsed = parse(&format!("TRUNCATE {} {sequences} IDENTITY", names.join(", ")))?;
        ddl::execute(&mut worker.session.cx, &parsed[0].node, Arguments::default()).await.map(drop)
    }
}

impl Described {
    /// Locks our table and compiles its rules, or leaves `ours` empty if it does not take this transaction.
    /// As in PostgreSQL, a table that was published later takes none until `REFRESH PUBLICATION` copies it.
    async fn prepare(
        &mut self,
        worker: &mut Worker,
        starts: &FxHashMap<Oid, u64>,
        commit: u64,
        locked_after: u64,
    ) -> Result<()> {
        let (oid, kept) = (lock(worker, &self.theirs).await?, self.ours.take());
        if starts.get(&oid).is_none_or(|&start| commit < start) {
            return Ok(());
        }
        let catalog = worker.session.cx.catalog.clone();
        let generation = catalog.generation();
        let table = match kept {
            Some(kept) if kept.generation == generation => kept.table,
            _ => {
                let relation = counterpart(&catalog, &self.theirs.schema, &self.theirs.name)?;
                worker.act_as(relation.owner)?;
                ReplicatedTable::new(&worker.session.cx, relation, &self.theirs)?
            }
        };
        self.ours = Some(Compiled { table, generation, locked_after });
        Ok(())
    }
}

/// Locks the table that has the name of one of the source's, and takes the catalog from after that.
async fn lock(worker: &mut Worker, theirs: &pgoutput::Relation) -> Result<Oid> {
    if !worker.session.in_transaction() {
        worker.begin().await?;
    }
    let (cx, mut locked) = (&mut worker.session.cx, None);
    loop {
        cx.refresh_catalog().await?;
        let oid = counterpart(&cx.catalog, &theirs.schema, &theirs.name)?.oid;
        if locked.replace(oid) == Some(oid) {
            return Ok(oid);
        }
        cx.lock_for_writes(oid).await?;
    }
}
