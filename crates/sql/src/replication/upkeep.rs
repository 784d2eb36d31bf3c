//! What the writer does about slots in the background: it bounds what they hold back, trims what none
//! needs, and stops capturing for those that are gone.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_catalog::{Captured, Catalog, DatabaseId, EngineResult, SlotState};
use ledgerline_engine::Transaction;
use ledgerline_host::Gauge;
use ledgerline_value::Result;

use super::lingering::lingers;
use super::slots::{self, Locked, begin_aside};
use crate::ddl;
use crate::session::{Session, SharedState};
use crate::settings::table;
use crate::settings::table::SLOT_BOUND;

/// However little room storage has, a slot may hold back this much.
const BOUND_WHILE_FULL: u64 = 64 << 20;
/// The room that commits may need between the giving up of a slot and the reuse of its pages.
const RESERVE: u64 = 4 << 30;
/// A long trim stops after this, so that the bound is still looked at.
const TRIM_TIME: Duration = Duration::from_secs(5);
/// Consumers cannot confirm anything while a pass waits for other DDL.
const LOCK_TIMEOUT: Duration = Duration::from_millis(50);

pub struct SlotUpkeep {
    node: Arc<SharedState>,
    held_bytes: Gauge,
    bound_bytes: Gauge,
    lost: Gauge,
}

/// How many bytes of changes a slot may hold back, if it now holds `held`.
pub(super) fn bound(catalog: &Catalog, txn: &Transaction, held: u64) -> u64 {
    let set = catalog.first_database().settings.iter().find(|(name, _)| name == SLOT_BOUND);
    let text =
        set.map(|(_, value)| value.as_str()).or(table::find(SLOT_BOUND).map(|it| it.default));
    let chosen = text.and_then(table::megabytes).expect("a stored setting is valid") << 20;
    chosen.min(bound_by_room(held, txn.room_for_growth()))
}

/// A slot may take all the room but the reserve. Within that it may hold no more than is left, so a
/// stopped consumer loses its slot before anyone's write is refused, and one that keeps up does not.
fn bound_by_room(held: u64, room: u64) -> u64 {
    held.saturating_add(room).saturating_sub(RESERVE).max(room).max(BOUND_WHILE_FULL)
}

impl SlotUpkeep {
    pub fn new(node: Arc<SharedState>) -> SlotUpkeep {
        let metrics = &node.engine.host().metrics;
        SlotUpkeep {
            held_bytes: metrics
                .gauge("slot_held_bytes", "Changes that the slowest replication slot holds back"),
            bound_bytes: metrics
                .gauge("slot_bound_bytes", "Changes that a replication slot may hold back"),
            lost: metrics.gauge("slots_lost", "Replication slots that can no longer be read"),
            node,
        }
    }

    /// Makes one pass. Call it about once a second. It tells `report` of each slot that it gives up.
    pub async fn run(&self, report: impl Fn(&str) + Sync) -> Result<()> {
        if !self.node.engine.is_writer() {
            self.held_bytes.set(0);
            self.lost.set(0);
            return Ok(());
        }
        let catalog = self.node.catalogs.newest(&mut begin_aside(&self.node)).await?;
        if !slots::have_ever_existed(&mut begin_aside(&self.node)).await? {
            return Ok(());
        }
        let (horizon, slots) = self.enforce(&catalog, &report).await?;
        self.trim(horizon).await?;
        for database in catalog.databases() {
            if Some(needed_by(&slots, database.id)) < database.captured {
                Box::pin(self.capture_less(database.id)).await?;
            }
        }
        Ok(())
    }

    /// Gives up the slots that are past the bound. Returns the position up to which no other needs
    /// any change, and the slots.
    async fn enforce(&self, catalog: &Catalog, report: &impl Fn(&str)) -> Result<(u64, Locked)> {
        let mut txn = begin_aside(&self.node);
        let mut locked = Locked::take(&self.node, &mut txn).await?;
        self.node.slot_holders.deadlines.remove_due(&mut locked.slots);
        let snapshot = txn.latest().sql()?;
        let mut horizon = txn.change_position(&snapshot).await.sql()?;
        let (mut most, mut given_up) = (0_u64, Vec::new());
        for slot in locked.slots.iter_mut().filter(|slot| slot.state != SlotState::Lost) {
            let held = txn.change_bytes_after(&snapshot, slot.confirmed).await.sql()?;
            if held > bound(catalog, &txn, held) {
                slot.state = SlotState::Lost;
            } else {
                horizon = horizon.min(slot.confirmed);
            }
            match slot.state {
                // No operator can act on a slot that has been dropped.
                _ if lingers(slot) => {}
                SlotState::Lost => given_up.push(slot.name.clone()),
                _ => most = most.max(held),
            }
        }
        locked.slots.retain(|it| !lingers(it) || it.state != SlotState::Lost);
        self.bound_bytes.set(bound(catalog, &txn, most) as i64);
        locked.save(&mut txn).await?;
        txn.commit().await.sql()?.wait().await.sql()?;
        given_up.iter().for_each(|name| report(name));
        self.held_bytes.set(most as i64);
        self.lost.set(locked.slots.iter().filter(|it| it.state == SlotState::Lost).count() as i64);
        Ok((horizon, locked))
    }

    async fn trim(&self, horizon: u64) -> Result<()> {
        let started = Instant::now();
        while started.elapsed() < TRIM_TIME {
            let mut txn = begin_aside(&self.node);
            if !txn.trim_changes(horizon).await.sql()? {
                break;
            }
            txn.commit().await.sql()?.wait().await.sql()?;
        }
        Ok(())
    }

    /// The list stays locked until the commit, so a slot that is added meanwhile finds the result.
    async fn capture_less(&self, database: DatabaseId) -> Result<()> {
        let cx = &mut Session::in_background(&self.node, database).cx;
        cx.begin();
        cx.txn.client().set_lock_timeout(Some(LOCK_TIMEOUT));
        let needed = needed_by(&Locked::take(&self.node, &mut cx.txn).await?, database);
        ddl::replication::captured::keep_within(cx, Captured::NoTables..=needed).await?;
        cx.commit().await
    }
}

fn needed_by(list: &Locked, database: DatabaseId) -> Captured {
    let whole =
        list.slots.iter().filter(|it| it.database == database && it.state != SlotState::Lost);
    whole.map(|slot| slot.plugin.needs()).max().unwrap_or(Captured::NoTables)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_is_kept_until_only_the_reserve_is_left() {
        for (free, kept) in [(6, 3), (8, 4), (20, 16), (60, 56)] {
            let fits = |held: &u64| held << 30 <= bound_by_room(held << 30, (free - held) << 30);
            assert_eq!((0..=free).take_while(fits).last(), Some(kept), "of {free} GB");
        }
    }
}
