//! What a writer does unasked, so that the cluster needs no operator: handing over to a better node,
//! and putting an emptied metadata store back.

use std::time::Duration;

use ledgerline_host::{Instant, Link};
use ledgerline_protocol::codec;
use ledgerline_protocol::layout::READ_QUORUM;
use ledgerline_protocol::metadata::VolumeState;
use ledgerline_protocol::reads::feed::{Notice, Probe};
use ledgerline_protocol::recovery::rebuild;
use tokio::sync::oneshot;

use super::{Input, LeaderDriver};
use crate::restore::{self, CLAIMANTS_WAIT};

/// The pause after the store could not be put back. An operator may have emptied it again by then.
const RETRY_AFTER_REFUSAL: Duration = Duration::from_secs(5);
/// A writer that storage does not confirm leaves an emptied store this long to one that it might.
const UNCONFIRMED_WAIT: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Restoration {
    NotNeeded,
    /// The store is empty. A confirmed round above this one shows that there is no successor.
    AfterRound {
        round: u64,
        since: Instant,
    },
    Begun,
}

impl LeaderDriver<'_> {
    pub(super) fn consider_hand_over(&mut self, now: Instant) {
        if self.publisher.is_none() || self.hand_over.is_some() {
            return;
        }
        self.node.examination.set_log_links(self.links.downgrade());
        let status = self.node.status();
        let verdict = self.comparison.poll(now, &status);
        if let Some(verdict) = &verdict {
            self.node.examination.set_sickness(now, verdict.sickness.clone());
        }
        if let Some((successor, why)) = self.replica.succession.poll(now, &status, verdict.as_ref())
        {
            tracing::warn!("handing over to {successor}, as {why}");
            self.begin_hand_over(now, Some(successor), oneshot::channel().0);
        }
    }

    pub(super) fn answer_vitals(&mut self, now: Instant, link: &Link, probe: &Probe) {
        if let Some(checkup) = self.comparison.handle_probe(now, probe) {
            link.send(codec::encode(&Notice::Checkup(Box::new(checkup))));
        }
    }

    pub(super) fn handle_emptied_store(&mut self, now: Instant) {
        match self.restoration {
            Restoration::NotNeeded => {
                tracing::error!(
                    "the metadata store has been emptied; this node will put it back if storage \
                     confirms that it is the writer"
                );
                self.restoration =
                    Restoration::AfterRound { round: self.leader.latest_round(), since: now };
            }
            // The nodes that could confirm this leader cannot start on an empty store. So it writes its
            // state under its own numbers. If it has a successor after all, that is an old copy like
            // any other, which they refuse (R13).
            Restoration::AfterRound { since, .. } => {
                // A cut that a claimant has only proposed may have lost to a rival's.
                let (wait, state) = match self.leader.is_open() {
                    true => (UNCONFIRMED_WAIT, self.leader.latest_state()),
                    false => (CLAIMANTS_WAIT, self.leader.state()),
                };
                let fleet = self.leader.status(now);
                let is_heard = fleet.copies.iter().all(|&it| usize::from(it) >= READ_QUORUM);
                if now.since(since) >= wait && is_heard && !fleet.early {
                    self.put_back(state.clone());
                }
            }
            Restoration::Begun => {}
        }
    }

    /// For a claimant that gives up for want of the store, which may come back empty.
    pub(super) fn keep_claim_for_the_store(&self) {
        let (state, registrations) =
            (self.leader.state().clone(), self.leader.registrations().clone());
        self.node.host.spawn(restore::if_it_returns_empty(self.node.clone(), state, registrations));
    }

    pub(super) fn restore_if_confirmed(&mut self, confirmed: u64) {
        if matches!(self.restoration, Restoration::AfterRound { round, .. } if confirmed > round) {
            self.put_back(rebuild::succeed(self.leader.latest_state()));
        }
    }

    fn put_back(&mut self, state: VolumeState) {
        self.restoration = Restoration::Begun;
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
