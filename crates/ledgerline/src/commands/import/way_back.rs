//! The publication and the slot through which the source can follow Ledgerline after the move.
//!
//! Slots' names are shared by the whole volume, and a slot may hold the only record of what a former
//! source lacks. So an import drops only a slot that it has made itself, as its subscription's comment says.

use anyhow::bail;
use ledgerline_source::Connection;
use ledgerline_value::builtin::quote_literal;
use ledgerline_value::state;

use super::schema::{self, RELATIONS};
use super::sides::Side;
use super::{Import, login, turn};

/// The name of the publication, and of the slot unless another database has taken that.
pub const NAME: &str = "way_back";

pub struct WayBack {
    slot: String,
    /// Whether the source's subscription could not write as the tables' owners, as it does from version 16 on.
    needs_own_role: bool,
}

impl WayBack {
    /// Fails if the source could not follow.
    pub async fn plan(import: &mut Import) -> anyhow::Result<WayBack> {
        schema::report(&obstacles(&mut import.source, &mut import.target).await?)?;
        WayBack::through(&mut import.source, choose_slot(&mut import.target).await?).await
    }

    pub async fn through(source: &mut Side, slot: String) -> anyhow::Result<WayBack> {
        let barred = format!(
            "{RELATIONS} JOIN pg_roles r ON r.oid = relowner, unnest('{{SELECT,INSERT,UPDATE,DELETE,TRUNCATE}}'::text[]) p
             WHERE relkind = 'r' AND current_setting('server_version_num')::int >= 160000 AND (
                 relrowsecurity AND relforcerowsecurity AND NOT (rolsuper OR rolbypassrls)
                 OR NOT has_table_privilege(relowner, c.oid, p))"
        );
        Ok(WayBack { slot, needs_own_role: source.exists(&barred).await? })
    }

    pub async fn open(&self, import: &mut Import) -> anyhow::Result<()> {
        let slot = &self.slot;
        let publish = format!(
            "DROP PUBLICATION IF EXISTS {NAME}; CREATE PUBLICATION {NAME} FOR ALL TABLES; {}",
            import.turn.note_way_back(slot)
        );
        import.change_target(&publish).await?;
        let create = format!(
            "{}; SELECT lsn FROM pg_create_logical_replication_slot('{slot}', 'pgoutput')",
            drop_slot(slot)
        );
        import.change_target(&create).await
    }

    /// The statement with which the source follows. Only the operator knows how it reaches Ledgerline.
    pub fn subscription(&self) -> String {
        let (slot, role) = (&self.slot, if self.needs_own_role { "run_as_owner, " } else { "" });
        format!(
            "CREATE SUBSCRIPTION {NAME} CONNECTION '…' PUBLICATION {NAME} \
             WITH (create_slot = false, copy_data = false, {role}slot_name = {slot})"
        )
    }
}

/// Lists what PostgreSQL's subscriber would stop at, and what the publication would break in Ledgerline.
pub async fn obstacles(source: &mut Side, target: &mut Side) -> anyhow::Result<Vec<String>> {
    let sql = "SELECT format('encoding %s: the source would ask for it, and Ledgerline sends only UTF8', it)
            FROM current_setting('server_encoding') it WHERE it NOT IN ('UTF8', 'SQL_ASCII')
        UNION ALL SELECT format('domain %s: the source would refuse any update of a row that breaks %I; '
                'validate or drop that check', contypid::regtype, conname)
            FROM pg_constraint WHERE contypid <> 0 AND NOT convalidated";
    let mut obstacles = source.column(sql).await?;
    let keyless = format!(
        "SELECT name FROM {RELATIONS} WHERE relkind = 'r' AND relreplident = 'f' AND NOT EXISTS (
             SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary AND indimmediate)"
    );
    for table in source.column(&keyless).await? {
        // `DISTINCT` needs the operators with which the subscriber looks for a row.
        let probe = format!("PREPARE probe AS SELECT DISTINCT 1, * FROM {table}; DEALLOCATE probe");
        let ask = async |source: &mut Connection| match source.execute(&probe).await {
            Err(error) if error.state == state::UNDEFINED_FUNCTION => {
                Ok(Some(error.message.clone()))
            }
            other => other.map(|()| None),
        };
        let cause = source.retry(ask).await?;
        obstacles
            .extend(cause.map(|it| format!("{table}: the source {it}; give it a primary key")));
    }
    let unidentified = format!(
        "SELECT name || ': Ledgerline would refuse its updates once it is published; '
             'give it a primary key or REPLICA IDENTITY FULL there'
         FROM {RELATIONS} WHERE {}",
        schema::LACKS_REPLICA_IDENTITY
    );
    obstacles.extend(target.column(&unidentified).await?);
    let writes_as_itself = WayBack::through(source, NAME.into()).await?.needs_own_role;
    obstacles.extend(login::way_back_obstacles(source, writes_as_itself).await?);
    Ok(obstacles.iter().map(|it| format!("No --way-back for {it}")).collect())
}

/// Drops the way back of an attempt that did not move. Its slot would send the source its own changes.
pub async fn discard(import: &mut Import) -> anyhow::Result<()> {
    let slot = turn::noted_way_back(&mut import.target).await?;
    // Only the import's own source can tell that the attempt did not move.
    if slot.is_empty() || !import.is_published().await? {
        return Ok(());
    }
    import.change_target(&drop_slot(&slot)).await?;
    let forget = format!("DROP PUBLICATION IF EXISTS {NAME}; {}", import.turn.note_way_back(""));
    import.change_target(&forget).await
}

pub fn drop_slot(slot: &str) -> String {
    format!(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
         WHERE slot_name = {} AND database = current_database()",
        quote_literal(slot)
    )
}

/// Returns the slot of the database's way back, unless it has none or that is lost.
pub async fn slot(target: &mut Side) -> anyhow::Result<Option<String>> {
    let sql = format!(
        "SELECT slot_name FROM pg_replication_slots WHERE database = current_database() AND wal_status <> 'lost'
             AND slot_name::text IN ('{NAME}', '{NAME}_' || datoid::text)"
    );
    Ok(target.column(&sql).await?.pop())
}

async fn choose_slot(target: &mut Side) -> anyhow::Result<String> {
    let database =
        target.value("SELECT oid FROM pg_database WHERE datname = current_database()").await?;
    let second = format!("{NAME}_{database}");
    let sql = format!(
        "SELECT slot_name, datoid FROM pg_replication_slots WHERE slot_name IN ('{NAME}', '{second}')"
    );
    let slots = target.query(&sql).await?;
    match slots.iter().find(|[_, of]| *of == database) {
        Some([slot, _]) => bail!(
            "this database already has a way back, in the slot {slot}; \
             drop that if nothing needs it, or leave out --way-back"
        ),
        None if slots.iter().any(|[slot, _]| slot == NAME) => Ok(second),
        None => Ok(NAME.into()),
    }
}
