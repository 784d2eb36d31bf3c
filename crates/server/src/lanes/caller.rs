//! A connection's side of groups: passing its calls to a lane, and their replies to its outbox.
//!
//! A request stays in the connection's input until a group has answered it. So one that leaves its group
//! is simply the next that the connection runs, and nothing that follows it has run.

use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use bytes::Buf;
use ledgerline_log::prefetch::WorkingSet;
use ledgerline_sql::group::{Cause, GroupCalls, Sent};
use ledgerline_sql::session::{Formats, MayGroup, Session};
use smallvec::SmallVec;
use tokio::time::Instant;

use super::batch::{Batch, Call, SharedBatch, Stage};
use super::requests::{self, Messages, NoRequest, Request};
use crate::balancer::LoopAssignment;
use crate::client::Client;
use crate::requests::Fields;

/// A batch takes no further request once it has so many calls or bytes.
const MAX_BATCH_CALLS: usize = 64;
/// The bound after a batch that waited for storage. A connection has one batch out at a time, so this is all that
/// it can get done in a round trip.
const MAX_COLD_BATCH_CALLS: usize = 256;
const MAX_BATCH_BYTES: usize = 32 << 10;
/// Bounds the prepared statements that a connection remembers between its batches.
const MAX_KNOWN_STATEMENTS: usize = 8;
/// A connection whose calls keep leaving runs up to so many requests by itself before it tries again.
const MAX_PAUSE: u32 = 256;
/// One that has had nothing to group for so many requests is asked only once in so many.
const FRUITLESS_RUN: u32 = 16;
const BACKLOG_REQUESTS: usize = 4;

/// What a connection that is between requests should do.
pub enum Next {
    /// Take its next message in the ordinary way. It has no call out.
    Ordinary,
    /// Wait for its client. It has no call out, and will be woken when input comes.
    Idle,
    /// Wait until it is woken.
    Wait,
}

#[derive(Default)]
pub struct Caller {
    /// It is made for the first call.
    batch: Option<SharedBatch>,
    /// The requests in so many of the input's first bytes are in the batch.
    sent_bytes: usize,
    /// How much the client had sent when the batch's time of arrival was last set.
    arrived_bytes: Option<u64>,
    /// When the batch's first call was sent. `None` while the batch is empty.
    sent_at: Option<Instant>,
    /// What the session has said since its last ordinary message.
    known: Option<Known>,
    /// How many requests are to run in the ordinary way before the next is tried.
    pause: u32,
    next_pause: u32,
    /// How many requests have run in the ordinary way since a group last had one.
    ordinary_run: u32,
    /// Whether the last batch had several calls, so that the next probably will.
    had_backlog: bool,
    /// Whether the last batch waited for storage, so that the next probably will.
    was_cold: bool,
    /// The client has closed its side, which the ordinary way will find too.
    has_input_ended: bool,
    /// Whether a group has answered a request since the connection last asked.
    pub has_answers: bool,
}

type Name = SmallVec<[u8; 24]>;

struct Known {
    may_group: MayGroup,
    is_writer: bool,
    mode: GroupCalls,
    /// Named statements, each with its place in the batch's list if it can be grouped.
    names: SmallVec<[(Name, Option<usize>); 1]>,
    /// Whether the batch has a call that replaces or drops the unnamed statement.
    changes_unnamed: bool,
}

/// Why no more calls were added to the batch.
enum Stop {
    NeedsInput(NoRequest),
    /// The next request must wait until the batch is decided.
    Blocked,
}

impl Caller {
    /// Call before each message that the session handles itself.
    #[inline]
    pub fn note_ordinary(&mut self, begins_request: bool) {
        self.known = None;
        if begins_request {
            (self.pause, self.had_backlog) = (self.pause.saturating_sub(1), false);
            self.ordinary_run = self.ordinary_run.saturating_add(1);
        }
    }

    #[inline]
    fn has_calls_out(&self) -> bool {
        self.sent_at.is_some()
    }

    pub fn add_working_set(&self, set: &mut WorkingSet) {
        set.add(self);
        if let Some(shared) = &self.batch {
            set.add_arc(shared);
            let batch = shared.lock();
            set.add_buffer(&batch.input, batch.input.capacity());
            set.add_buffer(&batch.calls, 1);
            set.add_buffer(&batch.statements, 1);
            set.add_buffer(&batch.replies.0, batch.replies.0.capacity());
        }
    }

    /// Collects what a group has decided, and passes on the calls that come next if they `may_run` here.
    #[inline]
    pub fn poll(
        &mut self,
        task: &mut Context,
        (session, client): (&mut Session, &mut Client),
        assignment: &LoopAssignment,
        may_run: bool,
    ) -> Next {
        let mode = self.known.as_ref().map_or_else(|| session.group_calls(), |known| known.mode);
        let is_on = match mode {
            _ if !may_run => false,
            GroupCalls::Off => false,
            // Groups save a replica about a quarter of its CPU, but its look-ups then wait several times as long
            // (journal/grouped-calls.md). A replica that is short of cores can be set to `always`.
            GroupCalls::UnderLoad => {
                (assignment.lane.is_open() || self.had_backlog || self.has_backlog(&client.input))
                    && session.backend().client.engine().is_writer()
            }
            GroupCalls::Always => true,
        };
        if !self.has_calls_out() && (!is_on || self.pause > 0 || self.has_input_ended) {
            return Next::Ordinary;
        }
        let shared = self.batch.take().unwrap_or_else(|| Batch::new(session.backend().clone()));
        let next = self.exchange(task, &shared, is_on, (session, client), assignment);
        self.batch = Some(shared);
        next
    }

    /// Whether so many requests are waiting that they gain from a group of their own, however idle the node
    /// is. Above all, their cold rows are then fetched together.
    #[inline]
    fn has_backlog(&self, mut input: &[u8]) -> bool {
        self.pause == 0
            && (0..BACKLOG_REQUESTS)
                .all(|_| requests::find(input).map(|first| input = &input[first.length..]).is_ok())
    }

    fn exchange(
        &mut self,
        task: &mut Context,
        shared: &SharedBatch,
        is_on: bool,
        (session, client): (&mut Session, &mut Client),
        assignment: &LoopAssignment,
    ) -> Next {
        let batch = &mut *shared.lock();
        if batch.stage == Stage::Decided {
            assignment.counters.statements.fetch_add(batch.answered as u64, Relaxed);
            self.collect(batch, session, client);
            if self.pause > 0 || self.has_input_ended {
                return Next::Ordinary;
            }
        }
        let may_add = is_on
            && batch.stage != Stage::Running
            && !session.backend().is_terminated()
            && client.has_room();
        let had = batch.calls.len();
        let stop = loop {
            let stop = match may_add {
                true => self.add_requests(batch, session, client),
                false if client.input.len() > self.sent_bytes => Stop::Blocked,
                false if batch.stage == Stage::Empty => Stop::Blocked,
                false => Stop::NeedsInput(NoRequest::Empty),
            };
            if matches!(stop, Stop::Blocked) || self.has_input_ended {
                break Stop::Blocked;
            }
            match client.poll_input(task) {
                Poll::Ready(has_more) => self.has_input_ended = !has_more,
                Poll::Pending => break stop,
            }
        };
        if batch.calls.is_empty() {
            if matches!(stop, Stop::Blocked)
                && self.ordinary_run > FRUITLESS_RUN
                && !is_always(session)
            {
                self.pause = FRUITLESS_RUN;
            }
            // A request's first messages have effects that must not wait for its last.
            return if matches!(stop, Stop::NeedsInput(NoRequest::Empty)) {
                Next::Idle
            } else {
                Next::Ordinary
            };
        }
        if batch.calls.len() > had {
            let (added, is_new) = (batch.calls.len() - had, batch.stage == Stage::Empty);
            let now = Instant::now();
            if self.arrived_bytes.replace(client.bytes_read) != Some(client.bytes_read) {
                batch.arrived = batch.backend.client.engine().host().now();
            }
            if is_new {
                let follows = session.begin_grouped(&batch.statements[batch.calls[0].statement]);
                (batch.stage, batch.follows) = (Stage::Queued, follows);
                batch.deadline = session.group_timeout().map(|limit| (now + limit).into_std());
                self.sent_at = Some(now);
            }
            batch.backend.set_commits_in_group(batch.modifies);
            let is_pipelined = client.begin_calls(batch.modifies) || !is_new;
            assignment.note_requests(added as u32, added as u32 - u32::from(!is_pipelined));
            assignment.lane.submit(is_new.then(|| shared.clone()), added, now);
        }
        batch.is_in_a_hurry = client.input.len() > self.sent_bytes
            || self.has_input_ended
            || session.backend().check_interrupt().is_err();
        if !batch.waker.as_ref().is_some_and(|waker| waker.will_wake(task.waker())) {
            batch.waker = Some(task.waker().clone());
        }
        Next::Wait
    }

    /// Moves a decided batch's replies to the outbox.
    fn collect(&mut self, batch: &mut Batch, session: &mut Session, client: &mut Client) {
        let sent_at = self.sent_at.take().expect("the batch has calls");
        // The wait for the lane and for other calls is like a request's wait in the input, which no timeout counts.
        let began = if batch.deadline.is_some() { Instant::now() } else { sent_at };
        let answered = &batch.calls[..batch.answered];
        let sent = |call: &Call| match call.messages {
            Messages::Query(_) => Sent::Query,
            Messages::Extended { parse: Some(_), .. } => Sent::Parsed,
            Messages::Extended { parse: None, .. } => Sent::Prepared,
        };
        if let Some(last) = answered.last() {
            let unnamed = answered.iter().rfind(|call| sent(call) != Sent::Prepared);
            for call in unnamed.filter(|_| sent(last) == Sent::Prepared).into_iter().chain([last]) {
                session.note_grouped(&batch.statements[call.statement], sent(call));
            }
            let ticket = std::mem::take(&mut batch.ticket);
            let clearance = session.clear_grouped(ticket, batch.commits > 0, began);
            client.queue_group_replies(&mut batch.replies, clearance, batch.commits);
            client.input.advance(last.request_end.unwrap_or(last.request_start));
            self.has_answers = true;
        }
        batch.backend.set_commits_in_group(false);
        if batch.answered == batch.calls.len() {
            self.next_pause /= 2;
        } else {
            match batch.left_for {
                Some(Cause::SlowCalls) => self.next_pause = MAX_PAUSE,
                Some(Cause::Backlog) => self.next_pause = 0,
                Some(Cause::Call) | None => {}
            }
            // A failure now and then costs only its own request a run of its own.
            self.pause = if is_always(session) { 1 } else { self.next_pause.max(1) };
            if batch.answered == 0 {
                self.next_pause = MAX_PAUSE.min(2 * self.pause);
            }
            session.resume_ungrouped(batch.parked_at.unwrap_or(began));
        }
        (self.sent_bytes, self.ordinary_run, self.had_backlog) = (0, 0, batch.answered > 1);
        self.was_cold = batch.was_parked && batch.answered == batch.calls.len();
        batch.clear();
        if self.known.as_ref().is_some_and(|known| known.changes_unnamed)
            || batch.statements.len() > MAX_KNOWN_STATEMENTS
        {
            self.known = None;
        }
    }

    /// Adds the input's next requests to the batch, for as long as they can be grouped.
    #[inline]
    fn add_requests(
        &mut self,
        batch: &mut Batch,
        session: &mut Session,
        client: &mut Client,
    ) -> Stop {
        let most_calls = if self.was_cold { MAX_COLD_BATCH_CALLS } else { MAX_BATCH_CALLS };
        loop {
            let input = &client.input[self.sent_bytes..];
            let request = match requests::find(input) {
                Ok(request) => request,
                Err(NoRequest::Other) => return Stop::Blocked,
                Err(short) => return Stop::NeedsInput(short),
            };
            if batch.calls.len() >= most_calls || batch.input.len() >= MAX_BATCH_BYTES {
                client.backlog.grew(std::time::Instant::now());
                return Stop::Blocked;
            }
            let had = batch.calls.len();
            if client.backlog.must_refuse() || self.add(batch, session, input, &request).is_none() {
                batch.calls.truncate(had);
                return Stop::Blocked;
            }
            batch.input.extend_from_slice(&input[..request.length]);
            self.sent_bytes += request.length;
        }
    }

    /// Gives `None` if some call of the request cannot be grouped.
    #[inline]
    fn add(
        &mut self,
        batch: &mut Batch,
        session: &mut Session,
        input: &[u8],
        request: &Request,
    ) -> Option<()> {
        let is_writer = batch.backend.client.engine().is_writer();
        if self.known.as_ref().is_none_or(|known| known.is_writer != is_writer) {
            let may_group = batch.calls.is_empty().then(|| session.may_group())??;
            batch.statements.clear();
            let (mode, names) = (session.group_calls(), SmallVec::new());
            self.known = Some(Known { may_group, is_writer, mode, names, changes_unnamed: false });
        }
        let known = self.known.as_mut()?;
        let (mut parsed, mut modifies) = (None, false);
        for (at, messages) in request.calls.iter().enumerate() {
            let mut keep = |call| {
                batch.statements.push(call);
                batch.statements.len() - 1
            };
            let statement = match messages {
                Messages::Query(text) => {
                    let text = Fields(&input[text.clone()]).query().ok()?;
                    let call = session.group_text(known.may_group, text, &[])?;
                    known.changes_unnamed = true;
                    keep(call)
                }
                Messages::Extended { parse, bind, .. } => {
                    let name = input[bind.clone()].split(|&byte| byte == 0).nth(1)?;
                    if let Some(parse) = parse {
                        let (_, text, types) = Fields(&input[parse.clone()]).parse().ok()?;
                        let call = session
                            .group_text(known.may_group, text, &types)
                            .filter(|_| name.is_empty())?;
                        known.changes_unnamed = true;
                        parsed = Some(keep(call));
                    }
                    match known.names.iter().find(|(known, _)| **known == *name) {
                        _ if name.is_empty() && known.changes_unnamed => parsed?,
                        Some((_, statement)) => (*statement)?,
                        None => {
                            let statement = session
                                .group_call(known.may_group, str::from_utf8(name).ok()?)
                                .map(keep);
                            known.names.push((name.into(), statement));
                            statement?
                        }
                    }
                }
            };
            let call = &batch.statements[statement];
            // The session is not asked again for as long as none of its calls leaves.
            if known.mode != GroupCalls::Always && call.is_resting() {
                return None;
            }
            if matches!(messages, Messages::Extended { max_rows: 1.., .. })
                && !call.may_be_cut_short()
            {
                return None;
            }
            modifies |= call.modifies();
            let request_start = batch.input.len();
            let is_last = at + 1 == request.calls.len();
            batch.calls.push(Call {
                messages: messages.clone(),
                request_start,
                request_end: is_last.then_some(request_start + request.length),
                statement,
                result_formats: Formats::default(),
            });
        }
        (is_writer || !modifies).then_some(())?;
        batch.modifies |= modifies;
        Some(())
    }
}

fn is_always(session: &Session) -> bool {
    session.group_calls() == GroupCalls::Always
}
