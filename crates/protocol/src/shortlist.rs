//! Which of a panel's nodes a round of echoes asks (R11).
//!
//! Four answers confirm the epoch, so the other two only cost processor time. Now and then a round asks
//! all, and the rounds that follow ask only those who answered it first. Nothing rests on the choice, since
//! answers are counted in the same way whoever was asked.

use std::time::Duration;

use ledgerline_host::Instant;

use crate::NodeId;
use crate::confirmation::{Echoed, Panel};
use crate::demand::{Demand, Turn};
use crate::message::Request;

/// All are asked again after this long, which bounds how long a node that has slowed stays on the list.
const KEPT_FOR: Duration = Duration::from_millis(25);

#[derive(Clone, Debug, Default)]
pub struct Shortlist {
    /// Empty while rounds ask all.
    nodes: Vec<NodeId>,
    /// When the latest round that asked all was begun.
    all_asked: Instant,
}

impl Shortlist {
    /// Does what [`Demand::poll`] does. A round that left nodes out has no answer to spare, so if it is
    /// late, another asks all.
    pub fn poll(&mut self, demand: &mut Demand, now: Instant, earliest: Instant) -> Turn {
        if self.deadline(demand).is_some_and(|deadline| now >= deadline) {
            self.nodes.clear();
            demand.handle_read(demand.asked());
        }
        let turn = demand.poll(now, earliest);
        if turn == Turn::Ask && (self.nodes.is_empty() || now.since(self.all_asked) >= KEPT_FOR) {
            self.nodes.clear();
            self.all_asked = now;
        }
        turn
    }

    /// When to poll again, whatever the last turn was.
    pub fn deadline(&self, demand: &Demand) -> Option<Instant> {
        let is_awaited = demand.asked() > self.all_asked.max(demand.answered());
        is_awaited.then(|| demand.under_way_until())
    }

    /// The requests of the round that the last poll began.
    pub fn echoes(&self, panel: &Panel, sent: Instant) -> impl Iterator<Item = Request> {
        panel.echoes(sent).filter(|echo| self.nodes.is_empty() || self.nodes.contains(&echo.to))
    }

    /// Call as soon as the echoes that were `sent` then have had enough answers.
    pub fn handle_confirmed(&mut self, echoed: &Echoed, sent: Instant) {
        if ledgerline_host::knobs::on(ledgerline_host::knobs::K::Four)
            && sent == self.all_asked
            && self.nodes.is_empty()
        {
            self.nodes.extend(echoed.answerers(sent));
        }
    }
}
