//! Refusing a consumer that has commits which this volume lacks, by the position that it names.

use ledgerline_catalog::encoding::{decode, encode};
use ledgerline_catalog::{EngineResult, Slot};
use ledgerline_engine::{COMMIT_SPACING, Transaction, TreeId};
use ledgerline_value::{PgLsn, Result, SqlError, error};

use super::create::{MAX_SLOTS, position_with_snapshot};
use super::slots::{Locked, begin_aside};
use crate::session::SharedState;

/// The row with the last starts that were ahead of the volume. They stay foreign once it has passed them.
const REFUSED_KEY: &[u8] = &[0, 0];

/// How far past a commit its consumer may ask to start, having added the length of the commit's message.
/// No other commit fits within this, so a position that near to the history lacks none.
const MAX_OVERSHOOT: u64 = COMMIT_SPACING / 2;

/// A slot's id, and the position that its consumer named.
type Start = (u64, u64);

/// `start` must be past the slot's own position.
pub(super) async fn check_start(node: &SharedState, slot: &Slot, start: u64) -> Result<()> {
    let (newest, snapshot) = position_with_snapshot(node).await?;
    let is_annulled = async |at| begin_aside(node).is_annulled(&snapshot, at).await.sql();
    // Some consumers ask for the position just after the last one that they have, which may be in a gap.
    let last = start - 1;
    if last > newest {
        remember(node, (slot.id, start)).await?;
    }
    let is_foreign = async || {
        // An epoch's first change stands just after a gap, and its first commits may seem to be followed by one.
        for back in [0, 1, 2, MAX_OVERSHOOT] {
            if !is_annulled(start.saturating_sub(back)).await? {
                return Ok(false);
            }
        }
        Result::<_>::Ok(true)
    };
    // An undone term's positions can come again by chance. But this slot would know if it had sent them.
    let may_be_undone = async || match slot.last_term {
        Some(sent) => begin_aside(node).may_have_gone_back(&snapshot, sent, last).await.sql(),
        None => Ok(false),
    };
    let fault = if start > newest {
        format!("is ahead of this volume's position {}", PgLsn(newest))
    } else if last > slot.confirmed && is_foreign().await?
        || read_refused(&mut begin_aside(node)).await?.contains(&(slot.id, start))
    {
        "is not in this volume's history".into()
    } else if last > slot.confirmed && may_be_undone().await? {
        return Err(never_sent(slot, start));
    } else {
        return Ok(());
    };
    Err(error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "requested starting point {} {fault}",
        PgLsn(start)
    )
    .with_hint("The consumer has followed another volume. Start it from a new copy."))
}

fn never_sent(slot: &Slot, start: u64) -> SqlError {
    let (name, start) = (&slot.name, PgLsn(start));
    error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "requested starting point {start} was never sent from replication slot \"{name}\""
    )
    .with_detail("The storage machines have restarted since the slot was last used. If their disks were restored from snapshots, the consumer has commits that this volume lacks.")
    .with_hint(format!("Start the consumer from a new copy. If it means to skip to that point, first run pg_replication_slot_advance('{name}', '{start}')."))
}

async fn read_refused(txn: &mut Transaction) -> Result<Vec<Start>> {
    let latest = txn.latest().sql()?;
    let stored = txn.get(&latest, TreeId::SLOTS, REFUSED_KEY).await.sql()?;
    stored.as_deref().map_or(Ok(Vec::new()), decode)
}

async fn remember(node: &SharedState, start: Start) -> Result<()> {
    let mut txn = begin_aside(node);
    Locked::take(node, &mut txn).await?;
    let mut refused = read_refused(&mut txn).await?;
    if !refused.contains(&start) {
        refused.insert(0, start);
        refused.truncate(MAX_SLOTS);
        txn.put(TreeId::SLOTS, REFUSED_KEY, &encode(&refused)).await.sql()?;
    }
    txn.commit().await.sql()?.wait().await.sql()
}
