//! The calls that one connection has out in a lane, and their replies.

use std::sync::Arc;
use std::task::Waker;

use ledgerline_engine::Ticket;
use ledgerline_sql::group::{Answer, Cause, Fate, GroupCall, GroupRunner, Intake};
use ledgerline_sql::session::{Backend, Block, Formats, Tag};
use ledgerline_value::Result;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::requests::Messages;
use crate::replies::{BIND_COMPLETE, PARSE_COMPLETE, Replies};
use crate::requests::Fields;

/// An empty batch keeps this much room for requests, and for replies.
const MAX_IDLE_BYTES: usize = 8 << 10;

/// A connection has one batch, and fills it anew once it has collected the replies. So its calls run in
/// their order, whichever lane each batch goes to.
pub type SharedBatch = Arc<Mutex<Batch>>;

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    Empty,
    /// It is in a lane's queue, and the connection may add to it.
    Queued,
    /// A group has it, and may commit its calls at any moment.
    Running,
    /// The first `answered` calls have their replies, and nothing remains of the others.
    Decided,
}

pub struct Batch {
    pub stage: Stage,
    pub backend: Arc<Backend>,
    /// The connection's earlier commits, which must not have been lost when these calls run.
    pub follows: Ticket,
    /// The requests had all arrived by this time, on the engine's clock.
    pub arrived: ledgerline_host::Instant,
    /// When the first call's `statement_timeout` runs out.
    pub deadline: Option<std::time::Instant>,
    /// A copy of the requests.
    pub input: Vec<u8>,
    pub calls: Vec<Call>,
    /// The statements that `calls` refer to. Those of earlier batches may stay, for later calls.
    pub statements: Vec<GroupCall>,
    pub modifies: bool,
    /// The runner's number for the first call, and how many calls it has been given.
    first: usize,
    pub added: usize,
    pub answered: usize,
    /// When the call after those began to wait for its own rows, if it has had to.
    pub parked_at: Option<Instant>,
    /// Whether some of the calls have had to wait for their rows.
    pub was_parked: bool,
    /// Why the call after the answered ones has left, if a runner has said.
    pub left_for: Option<Cause>,
    /// How many of the answered requests wrote.
    pub commits: u32,
    pub replies: Replies,
    /// What the replies must wait for (R2).
    pub ticket: Ticket,
    pub waker: Option<Waker>,
    /// Whether the connection has more to do. If not, it is woken only once its replies can leave.
    pub is_in_a_hurry: bool,
}

pub struct Call {
    /// The ranges are counted from `request_start`.
    pub messages: Messages,
    pub request_start: usize,
    /// Set for a request's last call.
    pub request_end: Option<usize>,
    pub statement: usize,
    pub result_formats: Formats,
}

impl Batch {
    pub fn new(backend: Arc<Backend>) -> SharedBatch {
        Arc::new(Mutex::new(Self {
            stage: Stage::Empty,
            backend,
            follows: Ticket::default(),
            arrived: Default::default(),
            deadline: None,
            input: Vec::new(),
            calls: Vec::new(),
            statements: Vec::new(),
            modifies: false,
            first: 0,
            added: 0,
            answered: 0,
            parked_at: None,
            was_parked: false,
            left_for: None,
            commits: 0,
            replies: Replies::default(),
            ticket: Ticket::default(),
            waker: None,
            is_in_a_hurry: false,
        }))
    }

    pub fn clear(&mut self) {
        self.input.clear();
        self.calls.clear();
        (self.parked_at, self.left_for) = (None, None);
        self.input.shrink_to(MAX_IDLE_BYTES);
        self.replies.0.shrink_to(MAX_IDLE_BYTES);
        (self.added, self.answered, self.commits, self.was_parked) = (0, 0, 0, false);
        (self.stage, self.modifies, self.is_in_a_hurry) = (Stage::Empty, false, false);
    }

    /// Gives the runner the calls, up to the first request that is malformed.
    pub fn add_to(&mut self, intake: &mut Intake<'_>) {
        intake.begin_connection(&self.backend, &self.follows, self.deadline);
        for request in self.calls.split_inclusive_mut(|call| call.request_end.is_some()) {
            let input = &self.input[request[0].request_start..];
            let decode = |call: &Call| match &call.messages {
                Messages::Query(_) => Ok(None),
                Messages::Extended { bind, .. } => Fields(&input[bind.clone()]).bind().map(Some),
            };
            let Ok(binds) = request.iter().map(decode).collect::<Result<SmallVec<[_; 1]>>>() else {
                return;
            };
            for (at, (call, bind)) in request.iter_mut().zip(binds).enumerate() {
                let (params, param_formats, result_formats) = match bind {
                    Some(bind) => (bind.params, bind.param_formats, bind.result_formats),
                    None => Default::default(),
                };
                let (statement, formats) =
                    (&self.statements[call.statement], [&param_formats, &result_formats]);
                let number = intake.add(statement, &params, formats, at > 0);
                self.first = number - self.added;
                self.added += 1;
                call.result_formats = result_formats;
            }
        }
    }

    /// Writes the replies of the calls that the runner has answered since the last time, whose ticket this
    /// is. Says whether all the calls are now decided.
    pub fn take_answers(&mut self, runner: &GroupRunner, ticket: &Ticket) -> bool {
        let (before, mut has_written, mut is_decided) = (self.answered, false, true);
        while self.answered < self.added {
            let answer = match runner.fate(self.first + self.answered) {
                Fate::Answered(answer) => answer,
                Fate::Parked => {
                    (is_decided, self.was_parked) = (false, true);
                    break;
                }
                Fate::Left(cause) => {
                    self.left_for = Some(cause);
                    break;
                }
            };
            let call = &self.calls[self.answered];
            write_reply(call, &answer, &mut self.replies);
            self.answered += 1;
            has_written |= answer.has_written;
            if call.request_end.is_some() {
                self.replies.ready(Block::None);
                self.commits += u32::from(std::mem::take(&mut has_written));
            }
        }
        if self.answered > before {
            self.parked_at = None;
        }
        if !is_decided {
            self.parked_at.get_or_insert_with(Instant::now);
        }
        if before == 0 && self.answered > 0 {
            self.ticket = ticket.clone();
        } else if self.answered > before {
            self.ticket.merge(ticket.clone());
        }
        is_decided
    }

    /// Hands the batch back to its connection, and adds its waker to those that are due at once, or to those
    /// that can wait until the replies may leave.
    pub fn decide(&mut self, urgent: &mut Vec<Waker>, sleepers: &mut Vec<Waker>) {
        self.stage = Stage::Decided;
        let is_urgent = self.is_in_a_hurry || self.answered < self.calls.len();
        if is_urgent { urgent } else { sleepers }.extend(self.waker.take());
    }
}

/// The call has committed, so this only frames what the group has written. Nothing here can fail or take long.
#[inline]
fn write_reply(call: &Call, answer: &Answer<'_>, replies: &mut Replies) {
    let described = answer.columns.zip(Some(&call.result_formats));
    let mut limit = usize::MAX;
    match &call.messages {
        Messages::Query(_) if described.is_none() => {}
        Messages::Query(_) => replies.columns(described),
        Messages::Extended { parse, is_described, max_rows, .. } => {
            if *max_rows > 0 {
                limit = *max_rows as usize;
            }
            if parse.is_some() {
                replies.bare(PARSE_COMPLETE);
            }
            replies.bare(BIND_COMPLETE);
            if *is_described {
                replies.columns(described);
            }
        }
    }
    for row in answer.rows().take(limit) {
        replies.message(b'D', |body| body.extend_from_slice(row));
        limit -= 1;
    }
    replies.complete(if limit == 0 { &Tag::Suspended } else { &answer.tag });
}
