//! The slots of PostgreSQL's first copies, which linger after their drop.
//!
//! PostgreSQL 15 drops such a slot before it commits the end of the copy. If it does not hear the reply, it
//! asks for the slot's stream for ever. So the slot is hidden, and keeps its changes until the client has
//! ended its connection in good order.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ledgerline_catalog::{Slot, SlotState};
use ledgerline_value::Result;
use ledgerline_value::panics::Mutex;

use crate::Context;
use crate::session::Session;

/// How long one writer waits for a subscriber whose connection was lost.
const PATIENCE: Duration = Duration::from_secs(60 * 60);

/// When each lingering slot ends, by its id.
#[derive(Default)]
pub(super) struct Deadlines(Mutex<BTreeMap<u64, Instant>>);

impl Deadlines {
    pub fn remove_due(&self, slots: &mut Vec<Slot>) {
        let (mut deadlines, now) = (self.0.lock(), Instant::now());
        deadlines.retain(|&id, _| slots.iter().any(|it| it.id == id && lingers(it)));
        slots.retain(|it| !lingers(it) || now < *deadlines.entry(it.id).or_insert(now + PATIENCE));
    }
}

pub(super) fn lingers(slot: &Slot) -> bool {
    slot.is_dropped
}

/// Whether this is what is left of a slot that had the name.
pub(super) fn lingers_as(slot: &Slot, name: &str) -> bool {
    slot.is_dropped && slot.name == name
}

fn is_of_first_copy(slot: &Slot) -> bool {
    let parts: Vec<_> = slot.name.split('_').collect();
    let ["pg", subscription, "sync", table, system] = parts[..] else { return false };
    [subscription, table, system].iter().all(|it| it.parse::<u64>().is_ok())
}

impl Context {
    /// Runs `DROP_REPLICATION_SLOT`.
    pub(super) async fn drop_or_hide_slot(&mut self, name: &str) -> Result<()> {
        let (hold, slot) = self.hold_slot(name).await?;
        if !is_of_first_copy(&slot) || slot.is_temporary || slot.state != SlotState::Ready {
            return self.drop_held_slot(&hold).await;
        }
        self.commit_to_slots(|slots| {
            hold.find_in(slots)?.is_dropped = true;
            Ok(())
        })
        .await?;
        let ticket = self.session.owed.ticket.for_durability();
        self.session.replication.hidden.push((slot.id, ticket));
        Ok(())
    }

    /// Undoes the drop of a slot, if it lingers.
    pub(super) async fn revive_slot(&mut self, name: &str) -> Result<()> {
        self.require_slots().await?;
        self.edit_slots(|cx, slots| {
            let mut own = slots.iter_mut().filter(|it| it.database == cx.catalogs.database());
            if let Some(slot) = own.find(|it| lingers_as(it, name)) {
                slot.is_dropped = false;
            }
            Ok(())
        })
        .await
    }
}

impl Session {
    /// The client has sent Terminate, so it has heard all the replies that it wanted.
    pub fn take_leave(&mut self) {
        let session = &mut self.cx.session;
        for (id, ticket) in session.replication.hidden.drain(..) {
            if matches!(ticket.check(), Some(Ok(()))) && !ticket.has_term_ended() {
                session.node.slot_holders.deadlines.0.lock().insert(id, Instant::now());
            }
        }
    }
}
