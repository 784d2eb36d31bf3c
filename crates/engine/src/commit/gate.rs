//! Holding back other commits to some trees while a spilled commit is linked into them.
//!
//! A spilled commit replaces whole leaves (`tree/shadow`), so those must not change between its last
//! look at them and the batch that links their replacements. Commits to other trees pass, and so do
//! all reads. The holder waits only for the applier and for storage, so it is on no cycle of waits.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::{Commit, CommitNumber, Task, Writer, Writes};
use crate::tree::Shadow;
use crate::{Client, Result, TreeId};

/// A writer has one gate, which is closed for as long as this lives. So no batch has to link more
/// than one spilled commit.
pub(crate) struct Gate(Arc<Writer>);

impl Gate {
    /// No commit to `trees` is ordered after this returns, other than by [`Gate::order`].
    pub async fn close(
        writer: &Arc<Writer>,
        trees: BTreeSet<TreeId>,
        client: &Client,
    ) -> Result<Self> {
        while !writer.try_close_gate(&trees) {
            Self::wait(writer, client, || writer.is_gate_open()).await?;
        }
        Ok(Self(writer.clone()))
    }

    /// Waits until the gate lets these writes through. It may close again before they are ordered.
    pub async fn wait_to_pass(writer: &Writer, writes: &Writes, client: &Client) -> Result<()> {
        Self::wait(writer, client, || !writer.is_held_back(writes)).await
    }

    async fn wait(writer: &Writer, client: &Client, is_over: impl Fn() -> bool) -> Result<()> {
        client.unless_cancelled(writer.progress.until(is_over)).await?
    }

    /// The gate must stay closed until the commit is applied.
    pub fn order(
        &self,
        commit: Box<Commit>,
        shadow: Shadow,
        validate: impl FnOnce() -> Result<()>,
    ) -> Result<CommitNumber> {
        self.0.order_with_task(commit, Task::Link(Box::new(shadow)), validate)
    }
}

impl Drop for Gate {
    fn drop(&mut self) {
        self.0.open_gate();
    }
}
