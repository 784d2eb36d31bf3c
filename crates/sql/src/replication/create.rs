//! Making a slot, and the snapshot that its stream follows.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_catalog::{Captured, EngineResult, OutputPlugin, Slot, SlotState};
use ledgerline_engine::{Error, LockMode, LockName, Snapshot};
use ledgerline_value::{Result, SqlError, bail, error};
use rustc_hash::FxHashSet;

use super::lingering::{lingers, lingers_as};
use super::slots::{Hold, begin_aside, require_whole};
use crate::session::{Session, SharedState};
use crate::{Context, ddl};

/// Bounds the one row that lists them. The setting `max_replication_slots` shows it.
pub(super) const MAX_SLOTS: usize = 64;
const MAX_NAME_BYTES: usize = 63;
/// The engine does not know of a new slot's waits, so they look for deadlocks themselves, this often.
const DEADLOCK_CHECK: Duration = Duration::from_millis(500);

pub(super) struct NewSlot<'a> {
    pub name: &'a str,
    pub plugin: &'a str,
    pub is_temporary: bool,
}

impl Context {
    /// Returns the slot's position, and a snapshot with exactly the commits that this includes.
    pub(super) async fn create_slot(&mut self, new: NewSlot<'_>) -> Result<(u64, Snapshot)> {
        self.require_slots().await?;
        check_name(new.name)?;
        let Some(plugin) = OutputPlugin::named(new.plugin) else {
            return Err(SqlError::unsupported(format_args!(
                "the output plugin \"{}\"",
                new.plugin
            ))
            .with_hint("Use pgoutput or test_decoding."));
        };
        // The statement at hand may be a write that has yet to make its first row.
        let may_write = |table: LockName| self.txn.keeps_out(table, LockMode::Share);
        if self.txn.has_writes() || self.locked_tables().into_iter().any(may_write) {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "cannot create logical replication slot in transaction that has performed writes"
            );
        }
        // The slot is listed first, so that nothing is trimmed, and no less is captured, from here on.
        let (node, backend) = (self.session.node.clone(), self.session.backend.clone());
        let (confirmed, _) = backend.interruptible(position_with_snapshot(&node)).await??;
        let slot = Slot {
            id: rand::random(),
            name: new.name.to_owned(),
            database: self.catalogs.database(),
            plugin,
            is_temporary: new.is_temporary,
            state: SlotState::Creating,
            confirmed,
            cluster: begin_aside(&node).cluster(),
            is_dropped: false,
            last_term: None,
            made_after: begin_aside(&node).last_undoing(),
        };
        let hold = self.edit_slots(|cx, slots| add(cx, slots, slot)).await?;

        // Statements that begin after this record their changes. Earlier ones must be in the snapshot.
        Box::pin(self.capture_at_least(plugin.needs())).await?;
        self.outwait_all_writers().await?;
        let (position, snapshot) = backend.interruptible(position_with_snapshot(&node)).await??;

        let term = self.term_to_record(snapshot.batch());
        self.commit_to_slots(|slots| {
            let slot = hold.find_in(slots)?;
            require_whole(slot)?;
            (slot.state, slot.confirmed, slot.last_term) = (SlotState::Ready, position, term);
            Ok(())
        })
        .await?;
        self.session.replication.temporary.extend(new.is_temporary.then_some(hold));
        Ok((position, snapshot))
    }

    async fn capture_at_least(&mut self, needed: Captured) -> Result<()> {
        let cx = &mut Session::in_background(&self.session.node, self.catalogs.database()).cx;
        cx.begin();
        let (own, aside) = (self.txn.client().clone(), cx.txn.client().clone());
        let raise = ddl::replication::captured::keep_within(cx, needed..=Captured::AllTables);
        let raise = unless_deadlocked(raise, || own.holds_up(&aside));
        self.session.backend.interruptible(raise).await???;
        cx.commit().await?;
        self.session.backend.interruptible(cx.session.owed.ticket.wait()).await?.sql()
    }

    fn locked_tables(&self) -> FxHashSet<LockName> {
        let locks = self.session.node.engine.locks().into_iter().filter_map(|lock| lock.name);
        locks.filter(|name| matches!(name, LockName::Object(_))).collect()
    }

    /// Waits for the transactions that may now be writing to any table, and holds up no later one.
    async fn outwait_all_writers(&mut self) -> Result<()> {
        let locks =
            Vec::from_iter(self.locked_tables().into_iter().map(|it| (it, LockMode::Share)));
        self.txn.client().outwait(&locks).await.sql()
    }
}

async fn unless_deadlocked<T>(
    wait: impl Future<Output = T>,
    is_deadlocked: impl Fn() -> bool,
) -> Result<T> {
    let mut wait = std::pin::pin!(wait);
    loop {
        match tokio::time::timeout(DEADLOCK_CHECK, &mut wait).await {
            Ok(outcome) => return Ok(outcome),
            Err(_) if is_deadlocked() => return Err(Error::Deadlock).sql(),
            Err(_) => {}
        }
    }
}

/// The position is durable, so a later writer gives it the same meaning.
pub(super) async fn position_with_snapshot(node: &SharedState) -> Result<(u64, Snapshot)> {
    let mut txn = begin_aside(node);
    let snapshot = txn.snapshot_at_batch().await.sql()?;
    let position = txn.change_position(&snapshot).await.sql()?;
    txn.rollback().wait().await.sql()?;
    Ok((position, snapshot))
}

fn add(cx: &Context, slots: &mut Vec<Slot>, slot: Slot) -> Result<Arc<Hold>> {
    if slots.iter().any(|other| other.name == slot.name && !lingers(other)) {
        bail!(DUPLICATE_OBJECT, "replication slot \"{}\" already exists", slot.name);
    }
    cx.session.node.slot_holders.deadlines.remove_due(slots);
    slots.retain(|other| !lingers_as(other, &slot.name));
    if slots.len() >= MAX_SLOTS
        && let Some(oldest) = slots.iter().position(lingers)
    {
        slots.remove(oldest);
    }
    if slots.len() >= MAX_SLOTS {
        return Err(error!(CONFIGURATION_LIMIT_EXCEEDED, "all replication slots are in use")
            .with_hint(format!("A volume can have {MAX_SLOTS}. Drop one.")));
    }
    let hold = Hold::take(cx, &slot)?;
    slots.push(slot);
    Ok(hold)
}

pub(crate) fn check_name(name: &str) -> Result<()> {
    if name.is_empty() {
        bail!(INVALID_NAME, "replication slot name \"\" is too short");
    }
    if name.len() > MAX_NAME_BYTES {
        bail!(NAME_TOO_LONG, "replication slot name \"{name}\" is too long");
    }
    if !name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_')) {
        return Err(error!(
            INVALID_NAME,
            "replication slot name \"{name}\" contains invalid character"
        )
        .with_hint("Use only lower case letters, numbers, and the underscore character."));
    }
    Ok(())
}
