//! Running the commands of a replication connection.

use std::time::Duration;

use ledgerline_catalog::EngineResult;
use ledgerline_engine::Isolation;
use ledgerline_planner::ResultColumn;
use ledgerline_value::{PgLsn, Result, Type, Value, bail, state};

use super::command::{Command, SnapshotUse, parse};
use super::create::{NewSlot, position_with_snapshot};
use crate::session::{Block, Formats, Output, Session, Tag};
use crate::system_object::row;

const RELEASE_POLL: Duration = Duration::from_millis(10);

impl Session {
    /// Makes this a connection that also takes replication commands. Call it before the login.
    pub fn take_replication_commands(&mut self) {
        self.cx.session.replication.takes_commands = true;
    }

    /// Runs `text` if it is a replication command, and says whether it was.
    pub(crate) async fn replication_command(
        &mut self,
        text: &str,
        out: &mut impl Output,
    ) -> Result<bool> {
        self.cx.session.replication.export = None;
        let Some(command) = parse(text)? else { return Ok(false) };
        self.enter(&text.into(), None)?;
        let tag = match command {
            Command::IdentifySystem => self.identify_system(out).await.map(|()| "IDENTIFY_SYSTEM"),
            Command::Create { name, plugin, is_temporary, snapshot } => {
                let new = NewSlot { name: &name, plugin: &plugin, is_temporary };
                self.create(new, snapshot, out).await.map(|()| "CREATE_REPLICATION_SLOT")
            }
            Command::Drop { name, waits } => {
                self.drop_once_free(&name, waits).await.map(|()| "DROP_REPLICATION_SLOT")
            }
            Command::Start { name, position, options } => {
                self.stream_slot(&name, position, &options, out).await.map(|()| "START_REPLICATION")
            }
        }?;
        self.sync().await?;
        out.complete(&Tag::Plain(tag));
        Ok(true)
    }

    async fn identify_system(&mut self, out: &mut impl Output) -> Result<()> {
        let session = &self.cx.session;
        let (position, _) =
            session.backend.interruptible(position_with_snapshot(&session.node)).await??;
        // No role has this name, and every node of the volume makes the same number of it.
        let system = u128::from_le_bytes(self.decoy_salt("\0system").unwrap_or_default()) >> 65;
        let row = row![
            system.to_string(),
            1,
            PgLsn(position).to_string(),
            &*self.cx.catalog.database().name
        ];
        self.send_row(["systemid", "timeline", "xlogpos", "dbname"], &row, out)
    }

    async fn create(
        &mut self,
        new: NewSlot<'_>,
        usage: SnapshotUse,
        out: &mut impl Output,
    ) -> Result<()> {
        let fault = match usage {
            SnapshotUse::Export if self.block != Block::None => {
                "'export') must not be called inside a transaction"
            }
            SnapshotUse::Use if self.block == Block::None => {
                "'use') must be called inside a transaction"
            }
            SnapshotUse::Use if self.cx.txn.isolation() != Isolation::RepeatableRead => {
                "'use') must be called in REPEATABLE READ isolation mode transaction"
            }
            SnapshotUse::Use
                if self.cx.transaction.has_queried || self.cx.transaction.has_savepoint =>
            {
                "'use') must be called before any query"
            }
            _ => "",
        };
        if !fault.is_empty() {
            bail!(ACTIVE_SQL_TRANSACTION, "CREATE_REPLICATION_SLOT ... (SNAPSHOT {fault}");
        }
        let NewSlot { name, plugin, .. } = new;
        let (position, snapshot) = self.cx.create_slot(new).await?;
        let mut identifier = None;
        match usage {
            SnapshotUse::Export => {
                let export = self.cx.offer_snapshot(snapshot)?;
                identifier = Some(export.identifier.clone());
                self.cx.session.replication.export = Some(export);
            }
            SnapshotUse::Use if self.cx.txn.adopt_snapshot(snapshot).sql()? => {
                self.cx.transaction.has_queried = true;
            }
            SnapshotUse::Use => return Err(ledgerline_engine::Error::Deposed).sql(),
            SnapshotUse::Nothing => {}
        }
        let row = row![name, PgLsn(position).to_string(), identifier, plugin];
        self.send_row(
            ["slot_name", "consistent_point", "snapshot_name", "output_plugin"],
            &row,
            out,
        )
    }

    async fn drop_once_free(&mut self, name: &str, waits: bool) -> Result<()> {
        loop {
            match self.cx.drop_or_hide_slot(name).await {
                Err(error) if waits && error.state == state::OBJECT_IN_USE => {}
                outcome => return outcome,
            }
            self.backend().interruptible(tokio::time::sleep(RELEASE_POLL)).await?;
        }
    }

    fn send_row(&self, names: [&str; 4], row: &[Value], out: &mut impl Output) -> Result<()> {
        let column = |(name, value): (&str, &Value)| {
            let ty = if matches!(value, Value::Int(_)) { Type::Int4 } else { Type::Text };
            ResultColumn { name: name.into(), ty, typmod: -1, origin: (0, 0), collation: None }
        };
        let columns: Vec<_> = names.into_iter().zip(row).map(column).collect();
        out.describe(&columns, &Formats::default());
        out.row(&self.cx.env, &columns, &Formats::default(), row)
    }
}
