//! Reads the recorder's tables in a copy of the database that was restored from a backup.

use std::sync::Arc;

use super::{Shared, tables};
use crate::client::{Connection, Error, Target};
use crate::history::{Call, Event, Micros, Restored, Snapshot};

const FAREPATH_CHECK: &str = include_str!("../../../../workloads/farepath/check.sql");

/// It outlives the recorder's clients, and writes to the same record.
pub struct RestoredReader(pub(super) Arc<Shared>);

impl RestoredReader {
    /// Records what `target` holds, having been restored to `moment` of this record.
    pub async fn record(&self, target: &Target, moment: Micros) -> Result<(), Error> {
        let Shared { history, tables, .. } = &*self.0;
        let mut connection = Connection::open(target, &target.addresses[0]).await?;
        let id = history.unique();
        let call = Call { id, node: 0, connection: id, sent: moment, done: moment };
        let snapshot = tables::parse_snapshot(&connection.query(&tables.snapshot(None)).await?);
        let transfers = tables::parse_transfers(&connection.query(&tables.all_transfers()).await?);
        let lists = tables::parse_lists(&connection.query(&tables.all_lists()).await?);
        let purses = tables::parse_purses(&connection.query(&tables.all_purses()).await?);
        history.write(Event::Purses { call, purses: purses.ok_or(Error::Protocol)? });
        history.write(Event::Restored(Restored {
            snapshot: Snapshot { call, ..snapshot.ok_or(Error::Protocol)? },
            transfers: transfers.ok_or(Error::Protocol)?,
            lists: lists.ok_or(Error::Protocol)?,
        }));
        let ledger = connection.query(FAREPATH_CHECK).await?.concat();
        if ledger.get(1..).is_none_or(|zeros| zeros != ["0"; 3]) {
            history.write(Event::LedgerWrong { why: format!("restored as {call}: {ledger:?}") });
        }
        Ok(())
    }
}
