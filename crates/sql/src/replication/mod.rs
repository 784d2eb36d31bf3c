//! PostgreSQL's logical replication, as a source. The crate's README argues why nothing is missed.

mod command;
mod create;
mod decoder;
mod functions;
mod lingering;
mod moves;
mod pgoutput;
mod plugin;
mod requests;
mod sender;
mod shape;
mod slots;
mod start;
pub(crate) mod subscriber;
mod test_decoding;
mod upkeep;
mod views;

use std::sync::Arc;

pub(crate) use create::check_name;
pub(crate) use functions::functions;
use ledgerline_catalog::{Catalog, Oid};
use ledgerline_engine::Ticket;
use ledgerline_value::{Result, SqlError, bail};
pub(crate) use moves::Delivery;
pub(crate) use slots::Holders;
pub use upkeep::SlotUpkeep;
pub(crate) use views::relations;

use crate::Context;
use crate::session::Export;

/// What a session keeps of replication between its requests.
#[derive(Default)]
pub(crate) struct Replication {
    /// Whether the client asked for a connection that takes replication commands.
    pub takes_commands: bool,
    /// Its temporary slots, which end with it.
    temporary: Vec<Arc<slots::Hold>>,
    pub moves: moves::Moves,
    /// The ids of the slots that it has left to linger, each with the ticket of its drop.
    hidden: Vec<(u64, Ticket)>,
    /// The snapshot of the slot that its last request made.
    export: Option<Export>,
}

impl Replication {
    /// Whether the session has anything here that no other node could give it.
    #[inline]
    pub fn is_in_use(&self) -> bool {
        let Replication { takes_commands, temporary, moves, hidden, export } = self;
        *takes_commands
            || !(temporary.is_empty() && moves.is_empty() && hidden.is_empty() && export.is_none())
    }
}

pub(crate) fn require_right(catalog: &Catalog, role: Oid) -> Result<()> {
    if !catalog.role(role).is_some_and(|role| role.superuser || role.replication) {
        bail!(
            INSUFFICIENT_PRIVILEGE,
            "must be superuser or replication role to use replication slots"
        );
    }
    Ok(())
}

impl Context {
    /// Fails unless the current role may use slots, by its newest rights, and this is the writer.
    async fn require_slots(&mut self) -> Result<()> {
        let mut aside = slots::begin_aside(&self.session.node);
        require_right(&*self.catalogs.newest(&mut aside).await?, self.session.role())?;
        let is_refused = self.session.backend.client.is_read_only();
        let writable = if is_refused {
            Err(ledgerline_engine::Error::ReadOnly)
        } else {
            aside.check_writable()
        };
        writable.map_err(|_| {
            // A consumer that came for the writer must look for it again, as after a refused write.
            let state = match self.is_on_former_writer() {
                true => ledgerline_value::state::READ_ONLY_SQL_TRANSACTION,
                false => ledgerline_value::state::FEATURE_NOT_SUPPORTED,
            };
            SqlError::new(state, "logical decoding cannot be used while in recovery")
                .with_hint("Connect to the writer, with target_session_attrs=read-write.")
        })
    }
}
