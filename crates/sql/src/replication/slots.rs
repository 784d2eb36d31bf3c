//! Replication slots: their list in the volume, and which session uses each.
//!
//! The list is one row of a built-in tree. It is changed under that row's lock, by transactions that
//! are not the client's, since no rollback undoes what was done to a slot.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_catalog::encoding::{decode, encode};
use ledgerline_catalog::{DatabaseId, EngineResult, Slot, SlotState};
use ledgerline_engine::{Isolation, RowLock, Snapshot, Transaction, TreeId, Wait};
use ledgerline_log::{Epoch, Lsn};
use ledgerline_value::panics::Mutex;
use ledgerline_value::{Result, SqlError, bail, error};

use super::Replication;
use super::lingering::{Deadlines, lingers};
use crate::Context;
use crate::session::SharedState;

const LIST_KEY: &[u8] = &[0];

/// The sessions of this node that use slots, by the slots' ids.
#[derive(Default)]
pub struct Holders {
    by_slot: Mutex<BTreeMap<u64, Holder>>,
    pub(super) deadlines: Deadlines,
}

#[derive(Clone, Copy)]
pub(super) struct Holder {
    pub pid: i32,
    /// Set while the session streams.
    pub progress: Option<Progress>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    pub sent: u64,
    pub is_caught_up: bool,
    /// What the consumer last reported, and when.
    pub written: u64,
    pub flushed: u64,
    pub applied: u64,
    pub replied: Option<i64>,
}

/// The sole use of a slot, until this is dropped.
pub(super) struct Hold {
    node: Arc<SharedState>,
    pub id: u64,
    pub name: String,
}

impl Holders {
    pub(super) fn of(&self, slot: &Slot) -> Option<Holder> {
        self.by_slot.lock().get(&slot.id).copied()
    }

    pub(super) fn all(&self) -> Vec<Holder> {
        self.by_slot.lock().values().copied().collect()
    }

    /// Reads the list, less the slots that have ended with their sessions.
    fn decode(&self, stored: Option<&[u8]>, txn: &Transaction) -> Result<Vec<Slot>> {
        let mut slots: Vec<Slot> = stored.map_or(Ok(Vec::new()), decode)?;
        slots.iter_mut().for_each(Slot::move_to_fields);
        let lasts = |slot: &Slot| !slot.is_temporary && slot.state != SlotState::Creating;
        slots.retain(|slot| lasts(slot) || self.of(slot).is_some());
        // A restored slot's consumer may have commits that this volume lacks, and its position would
        // not show that, since this volume's positions have leapt past it. The same holds after `overrule-archive`.
        let (cluster, last_undoing) = (txn.cluster(), txn.last_undoing());
        for slot in &mut slots {
            if slot.cluster.zip(cluster).is_some_and(|(then, now)| then != now)
                || last_undoing > slot.made_after
            {
                slot.state = SlotState::Lost;
            }
        }
        Ok(slots)
    }
}

impl Hold {
    pub fn take(cx: &Context, slot: &Slot) -> Result<Arc<Hold>> {
        let Replication { temporary, moves, .. } = &cx.session.replication;
        if let Some(own) = temporary.iter().find(|it| it.id == slot.id).or(moves.hold_of(slot)) {
            return Ok(own.clone());
        }
        let (node, name) = (cx.session.node.clone(), slot.name.clone());
        let mut holders = cx.session.node.slot_holders.by_slot.lock();
        if let Some(Holder { pid, .. }) = holders.get(&slot.id) {
            bail!(OBJECT_IN_USE, "replication slot \"{name}\" is active for PID {pid}");
        }
        holders.insert(slot.id, Holder { pid: cx.session.backend.pid, progress: None });
        Ok(Arc::new(Hold { node, id: slot.id, name }))
    }

    pub fn show(&self, progress: Option<Progress>) {
        if let Some(holder) = self.node.slot_holders.by_slot.lock().get_mut(&self.id) {
            holder.progress = progress;
        }
    }

    pub fn find_in<'a>(&self, slots: &'a mut [Slot]) -> Result<&'a mut Slot> {
        slots.iter_mut().find(|slot| slot.id == self.id).ok_or_else(|| missing(&self.name))
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.node.slot_holders.by_slot.lock().remove(&self.id);
    }
}

fn missing(name: &str) -> SqlError {
    error!(UNDEFINED_OBJECT, "replication slot \"{name}\" does not exist")
}

/// Fails if the changes that the slot needs may have been trimmed.
pub(super) fn require_whole(slot: &Slot) -> Result<()> {
    if slot.state != SlotState::Lost {
        return Ok(());
    }
    let name = &slot.name;
    Err(error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "cannot read from logical replication slot \"{name}\""
    )
    .with_detail("This slot has been invalidated because it exceeded the maximum reserved size, or the volume was restored to an earlier state.")
    .with_hint("Drop the slot, and start the consumer again from a new copy of the tables."))
}

pub(super) fn begin_aside(node: &SharedState) -> Transaction {
    node.engine.connect(0).begin(Isolation::ReadCommitted)
}

pub(super) async fn read(
    node: &SharedState,
    txn: &mut Transaction,
    snapshot: &Snapshot,
) -> Result<Vec<Slot>> {
    let stored = txn.get(snapshot, TreeId::SLOTS, LIST_KEY).await.sql()?;
    let mut slots = node.slot_holders.decode(stored.as_deref(), txn)?;
    // A node that serves an archive, or is in a standby region, has only the original's slots.
    if node.archive_superuser().is_some() {
        slots.iter_mut().for_each(|slot| slot.state = SlotState::Lost);
    }
    Ok(slots)
}

pub(super) async fn have_ever_existed(txn: &mut Transaction) -> Result<bool> {
    let snapshot = txn.latest().sql()?;
    Ok(txn.get(&snapshot, TreeId::SLOTS, LIST_KEY).await.sql()?.is_some())
}

/// The newest list, which nobody else can change until the transaction ends.
pub(super) struct Locked {
    pub slots: Vec<Slot>,
    stored: Vec<u8>,
}

impl Locked {
    pub async fn take(node: &SharedState, txn: &mut Transaction) -> Result<Locked> {
        txn.insert(TreeId::SLOTS, LIST_KEY, &encode(&Vec::<Slot>::new())).await.sql()?;
        let stored = txn.lock_row(TreeId::SLOTS, LIST_KEY, RowLock::NoKeyUpdate, Wait::Block);
        let stored = stored.await.sql()?;
        let slots = node.slot_holders.decode(stored.as_deref(), txn)?;
        Ok(Locked { slots, stored: stored.unwrap_or_default().to_vec() })
    }

    pub async fn save(&self, txn: &mut Transaction) -> Result<()> {
        let list = encode(&self.slots);
        if list != self.stored {
            txn.put(TreeId::SLOTS, LIST_KEY, &list).await.sql()?;
        }
        Ok(())
    }
}

impl Context {
    /// Changes the list, and returns once that and all that `edit` saw are durable (R2). It may
    /// fail after the change, so it is only for one that the client need not learn of.
    pub(super) async fn edit_slots<T>(
        &mut self,
        edit: impl FnOnce(&Context, &mut Vec<Slot>) -> Result<T>,
    ) -> Result<T> {
        let mut txn = begin_aside(&self.session.node);
        let mut locked = Locked::take(&self.session.node, &mut txn).await?;
        let outcome = edit(self, &mut locked.slots);
        if outcome.is_ok() {
            locked.save(&mut txn).await?;
        }
        let ticket = txn.commit().await.sql()?;
        self.session.backend.interruptible(ticket.wait()).await?.sql()?;
        outcome
    }

    /// Makes the change to the list that the client has asked for, as a commit of its request.
    pub(super) async fn commit_to_slots(
        &mut self,
        edit: impl FnOnce(&mut Vec<Slot>) -> Result<()>,
    ) -> Result<()> {
        let mut txn = begin_aside(&self.session.node);
        let mut locked = Locked::take(&self.session.node, &mut txn).await?;
        edit(&mut locked.slots).inspect_err(|_| self.session.owed.ticket.merge(txn.ticket()))?;
        locked.save(&mut txn).await?;
        self.commit_aside(txn).await
    }

    pub(super) async fn hold_slot(&mut self, name: &str) -> Result<(Arc<Hold>, Slot)> {
        self.require_slots().await?;
        self.edit_slots(|cx, slots| {
            let slot = slots.iter().find(|slot| slot.name == name && !lingers(slot));
            let slot = slot.ok_or_else(|| missing(name))?;
            let confirmed = cx.session.replication.moves.position_of(slot);
            Ok((Hold::take(cx, slot)?, Slot { confirmed, ..slot.clone() }))
        })
        .await
    }

    /// Gives up the changes that a stream's consumer has confirmed, and returns where the slot then stands.
    pub(super) async fn confirm_slot(&mut self, hold: &Hold, position: u64) -> Result<u64> {
        self.edit_slots(|_, slots| {
            let slot = hold.find_in(slots)?;
            require_whole(slot)?;
            slot.confirmed = slot.confirmed.max(position);
            Ok(slot.confirmed)
        })
        .await
    }

    /// Gives the batch's term, unless a release with catalog 9 may still read the slots.
    pub(super) fn term_to_record(&self, batch: Lsn) -> Option<Epoch> {
        self.catalog.has_migration(1).then(|| batch.epoch())
    }

    /// Call before a stream sends its first position of a term (R23).
    pub(super) async fn record_slots_term(&mut self, hold: &Hold, term: Epoch) -> Result<()> {
        self.edit_slots(|_, slots| {
            let slot = hold.find_in(slots)?;
            slot.last_term = slot.last_term.max(Some(term));
            Ok(())
        })
        .await
    }

    /// Drops a database's slots if this transaction commits. None is in use, as it has no sessions.
    pub(crate) async fn drop_slots_of(&mut self, database: DatabaseId) -> Result<()> {
        if !have_ever_existed(&mut self.txn).await? {
            return Ok(());
        }
        let mut locked = Locked::take(&self.session.node, &mut self.txn).await?;
        locked.slots.retain(|slot| slot.database != database);
        locked.save(&mut self.txn).await
    }

    pub(super) async fn drop_slot(&mut self, name: &str) -> Result<()> {
        let (hold, _) = self.hold_slot(name).await?;
        self.drop_held_slot(&hold).await
    }

    pub(super) async fn drop_held_slot(&mut self, hold: &Hold) -> Result<()> {
        self.commit_to_slots(|slots| {
            slots.retain(|slot| slot.id != hold.id);
            Ok(())
        })
        .await?;
        self.session.replication.temporary.retain(|own| own.id != hold.id);
        Ok(())
    }
}
