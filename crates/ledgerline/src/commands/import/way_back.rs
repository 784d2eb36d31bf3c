//! The publication and the slot through which the source can follow Ledgerline after the move.
//!
//! Slots' names are shared by the whole volume, and a slot may hold the only record of what a former
//! source lacks. So an import drops only a slot that it has made itself, as its subscription's comment says.

use anyhow::{Context, bail};

use super::{Import, SUBSCRIPTION};

const NAME: &str = "way_back";

/// Returns a name for the slot that is free, or that an earlier attempt of this import has taken.
pub async fn choose_slot(import: &mut Import) -> anyhow::Result<String> {
    let sql = format!(
        "SELECT subdbid, obj_description(oid, 'pg_subscription')
         FROM pg_subscription WHERE subname = '{SUBSCRIPTION}'"
    );
    let [database, own] =
        import.target.query(&sql).await?.pop().context("the subscription has been dropped")?;
    let second = format!("{NAME}_{database}");
    let sql = format!(
        "SELECT slot_name, datoid FROM pg_replication_slots WHERE slot_name IN ('{NAME}', '{second}')"
    );
    let slots = import.target.query(&sql).await?;
    match slots.iter().find(|[_, of]| *of == database) {
        Some([slot, _]) if *slot == own => Ok(own),
        Some([slot, _]) => bail!(
            "this database already has a way back, in the slot {slot}; \
             drop that if nothing needs it, or leave out --way-back"
        ),
        None if slots.iter().any(|[slot, _]| slot == NAME) => Ok(second),
        None => Ok(NAME.into()),
    }
}

pub async fn open(import: &mut Import, slot: &str) -> anyhow::Result<()> {
    let publish = format!(
        "DROP PUBLICATION IF EXISTS {NAME}; CREATE PUBLICATION {NAME} FOR ALL TABLES;
         COMMENT ON SUBSCRIPTION {SUBSCRIPTION} IS '{slot}'"
    );
    import.target.execute(&publish).await?;
    // An earlier attempt's slot would send the source its own changes.
    let create = format!(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
         WHERE slot_name = '{slot}' AND database = current_database();
         SELECT lsn FROM pg_create_logical_replication_slot('{slot}', 'pgoutput')"
    );
    import.target.column(&create).await.map(drop)
}

pub fn explain(slot: &str) {
    println!(
        "The source can follow with: CREATE SUBSCRIPTION {NAME} CONNECTION '…' PUBLICATION {NAME} \
         WITH (create_slot = false, copy_data = false, slot_name = {slot})"
    );
}
