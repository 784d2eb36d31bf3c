//! What a writer does unasked, so that the cluster needs no operator: handing over to a better node,
//! and putting an emptied metadata store back.

use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_protocol::rebuild;
use tokio::sync::oneshot;

use super::{Input, LeaderDriver};
use crate::restore;

/// The pause after the store could not be put back. An operator may have emptied it again by then.
const RETRY_AFTER_REFUSAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Restoration {
    NotNeeded,
    /// The store is empty. A confirmed round above this one shows that there is no successor.
    AfterRound(u64),
    Begun,
}

impl LeaderDriver<'_> {
    pub(super) fn consider_hand_over(&mut self, now: Instant) {
        if self.publisher.is_none() || self.hand_over.is_some() {
            return;
        }
        if let Some((successor, why)) = self.replica.succession.poll(now, &self.node.status()) {
            tracing::warn!("handing over to {successor}, as {why}");
            self.begin_hand_over(now, Some(successor), oneshot::channel().0);
        }
    }

    pub(super) fn handle_emptied_store(&mut self) {
        if self.restoration == Restoration::NotNeeded {
            tracing::error!(
                "the metadata store has been emptied; this node will put it back if storage \
                 confirms that it is the writer"
            );
            self.restoration = Restoration::AfterRound(self.leader.latest_round());
        }
    }

    pub(super) fn restore_if_confirmed(&mut self, round: u64) {
        if matches!(self.restoration, Restoration::AfterRound(emptied) if round > emptied) {
            self.restoration = Restoration::Begun;
            let state = rebuild::succeed(self.leader.latest_state());
            let registrations = self.leader.registrations().clone();
            let node = self.node.clone();
            let inputs = self.inputs.clone();
            self.node.host.spawn(async move {
                if !restore::restore(&node, state, registrations).await {
                    node.host.sleep(RETRY_AFTER_REFUSAL).await;
                    let _ = inputs.send(Input::RestoreRefused).await;
                }
            });
        }
    }
}
