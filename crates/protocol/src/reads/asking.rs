//! A replica's questions on behalf of the requests that wait (R10).
//!
//! A read is fresh once two things have been learnt after it arrived, in either order: the writer's durable
//! point, and that the writer had no successor. So the replica may send echoes to storage while it asks the
//! writer, and wait for one round trip. It judges them by the panel in the writer's answer, since an earlier
//! one may name voters that have been replaced, and that no successor would fence.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_host::{Instant, slack};

use super::confirmation::{Answer, Echoed, Panel};
use super::demand::{Demand, Turn};
use crate::layout::COPIES;
use crate::message::Reply;

/// Each further request that shared a question puts the next one off by this much. So a lone client never
/// waits for company, and the questions of a busy replica cost little beside its requests.
const GATHERING_PER_REQUEST: Duration = Duration::from_micros(125);
const LONGEST_GATHERING: Duration = Duration::from_millis(1);
/// Bounds the answers that wait for echoes.
const MAX_UNCONFIRMED: usize = 64;
/// A replica whose echoes were not answered relies on the writer's for this long.
const WITHOUT_ECHOES_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub struct Asking {
    demand: Demand,
    /// The requests since the last question, and the time before which no other is asked.
    gathered: u32,
    gather_until: Instant,
    /// From the writer's last answer. It only says whom to send echoes.
    panel: Option<Panel>,
    without_echoes_until: Instant,
    echoed: Echoed,
    /// Oldest first.
    answers: VecDeque<Answer>,
}

impl Asking {
    pub fn handle_request(&mut self, arrived: Instant) {
        self.gathered = self.gathered.saturating_add(1);
        self.demand.handle_read(arrived);
    }

    /// Says whether to ask the writer now, and to send the echoes of [`Self::panel`].
    pub fn poll(&mut self, now: Instant, slack: Duration) -> Turn {
        let turn = self.demand.poll(now, self.gather_until);
        if turn == Turn::Ask {
            let further = std::mem::take(&mut self.gathered).saturating_sub(1);
            let bearable = LONGEST_GATHERING.min(GATHERING_PER_REQUEST * further).max(slack);
            // A question is one message, and calls for an echo of each copy.
            self.gather_until = now + slack::round(bearable, 1 + COPIES);
        }
        turn
    }

    pub fn panel(&self, now: Instant) -> Option<&Panel> {
        self.panel.as_ref().filter(|_| now >= self.without_echoes_until)
    }

    pub fn handle_answer(&mut self, answer: Answer) {
        if answer.sent > self.demand.asked() {
            return;
        }
        self.panel.clone_from(&answer.panel);
        if self.answers.len() == MAX_UNCONFIRMED {
            self.answers.pop_front();
        }
        self.answers.push_back(answer);
    }

    /// Takes a storage node's reply to an echo.
    pub fn handle_reply(&mut self, reply: &Reply) {
        self.echoed.handle_reply(reply, self.demand.asked());
    }

    /// Takes note that a regular probe has been answered, which makes up for any earlier question.
    pub fn handle_probe_answer(&mut self, now: Instant, sent: Instant) {
        if self.answers.iter().any(|answer| answer.sent < sent) {
            self.without_echoes_until = now + WITHOUT_ECHOES_FOR;
        }
        self.settle(sent);
    }

    /// The latest answer that now holds, if it has not been given yet.
    pub fn poll_confirmed(&mut self) -> Option<Answer> {
        let holds = |answer: &Answer| {
            let as_of = || self.echoed.confirmed_as_of(answer.panel.as_ref()?);
            !answer.needs_echoes || as_of() >= Some(answer.sent)
        };
        let answer = self.answers.remove(self.answers.iter().rposition(holds)?)?;
        self.settle(answer.sent);
        Some(answer)
    }

    fn settle(&mut self, sent: Instant) {
        self.demand.handle_answer(sent);
        self.answers.retain(|answer| answer.sent > sent);
    }
}
