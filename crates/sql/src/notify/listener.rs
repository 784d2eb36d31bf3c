//! A session that listens: its channels, and sending it what they carry.

use std::collections::HashMap;
use std::sync::Arc;
use std::task::{self, Poll, ready};

use futures::future::BoxFuture;
use ledgerline_engine::Ticket;
use ledgerline_memory::Charge;
use ledgerline_value::panics::Mutex;

use super::queue::Inbox;
use crate::session::{Backend, Interrupt, Output, Session, SharedState};

/// What is charged for a channel: its name, and its places in the session's map and the node's.
pub(super) const CHANNEL_BYTES: usize = 384;
/// One turn looks at no more notifications than this, since those who notify wait for the inbox.
const NOTIFICATIONS_PER_TURN: usize = 1024;

/// A session has one for as long as it listens on any channel.
pub(crate) struct Listener {
    node: Arc<SharedState>,
    inbox: Arc<Inbox>,
    /// Each with its rank in the order in which they were added.
    channels: HashMap<Arc<str>, u64>,
    next_rank: u64,
    /// The wait of an idle session for its first batch to become durable. The mutex is never
    /// contended: it only lets a session be shared by reference.
    waiting: Mutex<Option<BoxFuture<'static, bool>>>,
    memory: Charge,
}

/// Why a turn at sending ended.
enum Stop {
    Done,
    /// The turn was used up, or the output is full.
    Paused,
    /// The next batch must wait for this ticket.
    Held(Ticket),
}

impl Listener {
    /// `term` is the ticket of the commit that made the session listen.
    pub(super) fn new(node: &Arc<SharedState>, backend: &Arc<Backend>, term: Ticket) -> Box<Self> {
        Box::new(Listener {
            node: node.clone(),
            inbox: node.notifications.open_inbox(backend.clone(), term),
            channels: HashMap::new(),
            next_rank: 0,
            waiting: Mutex::new(None),
            memory: backend.client.account().charge(),
        })
    }

    pub(super) fn add(&mut self, channel: Arc<str>) {
        self.channels.entry(channel.clone()).or_insert(self.next_rank);
        self.next_rank += 1;
        self.node.notifications.subscribe(channel, &self.inbox);
        // The commit cannot fail any more, and its transaction was charged as much.
        self.memory.force(self.channels.len() * CHANNEL_BYTES);
    }

    pub(super) fn remove(&mut self, channel: &str) {
        self.channels.remove(channel);
        self.node.notifications.unsubscribe(channel, &self.inbox);
        self.memory.shrink_to(self.channels.len() * CHANNEL_BYTES);
    }

    pub(super) fn remove_all(&mut self) {
        for channel in std::mem::take(&mut self.channels).keys() {
            self.remove(channel);
        }
    }

    /// Ends the session, and returns true, if a failover may have cost it notifications.
    pub(crate) fn end_if_deposed(&self) -> bool {
        self.inbox.close_if_deposed()
    }

    pub(super) fn has_channels(&self) -> bool {
        !self.channels.is_empty()
    }

    pub(super) fn channels(&self) -> Vec<&str> {
        let mut channels: Vec<&str> = self.channels.keys().map(|name| &**name).collect();
        channels.sort_by_cached_key(|name| self.channels[*name]);
        channels
    }

    /// Takes one turn at writing up to `batches` batches to `out`, and counts off those it finishes.
    ///
    /// A batch that is not durable stays in the inbox, or it would hold back the session's replies.
    /// But those up to the session's own go out with the reply to its commit, which waits for them
    /// in any case. Their tickets are added to `owed`, if that is given.
    fn send(
        &mut self,
        batches: &mut usize,
        mut owed: Option<&mut Ticket>,
        out: &mut impl Output,
    ) -> Stop {
        let mut backlog = self.inbox.backlog.lock();
        let mut turn = NOTIFICATIONS_PER_TURN;
        while let Some(batch) = backlog.batches.front().filter(|_| *batches > 0).cloned() {
            if batch.ticket.check() != Some(Ok(())) {
                match owed.as_mut().filter(|_| backlog.own > 0) {
                    Some(owed) => owed.merge(batch.ticket.clone()),
                    None => return Stop::Held(batch.ticket.clone()),
                }
            }
            for notification in &batch.notifications[backlog.position..] {
                if turn == 0 || out.is_full() {
                    return Stop::Paused;
                }
                let (channel, payload) = notification.channel_and_payload();
                if self.channels.contains_key(channel) {
                    out.notification(batch.sender, channel, payload);
                }
                backlog.position += 1;
                turn -= 1;
            }
            backlog.pop(self.inbox.backend.pid);
            *self.waiting.lock() = None;
            *batches -= 1;
        }
        Stop::Done
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.remove_all();
        self.node.notifications.remove_inbox(&self.inbox);
    }
}

impl Session {
    /// Whether the session listens, and is between transactions, where it may be sent notifications.
    #[inline]
    pub fn takes_notifications(&self) -> bool {
        self.cx.session.listener.is_some() && !self.in_transaction()
    }

    /// Sends the notifications that have come so far, at the end of a request. It waits while the
    /// client is not taking them. Call it only if [`Session::takes_notifications`].
    pub async fn send_notifications(&mut self, out: &mut impl Output) {
        let Some(listener) = &self.cx.session.listener else { return };
        let mut batches = listener.inbox.backlog.lock().batches.len();
        while let Some(listener) = &mut self.cx.session.listener
            && let Stop::Paused =
                listener.send(&mut batches, Some(&mut self.cx.session.owed.ticket), out)
        {
            let released = out.release(self.take_clearance());
            // After an interrupt the rest are sent once the session is idle, unless it has to end.
            if !matches!(self.cx.session.backend.interruptible(released).await, Ok(Ok(()))) {
                return;
            }
            tokio::task::yield_now().await;
        }
    }

    /// Writes some of the notifications that may be sent to an idle session, and has the task woken
    /// when there may be more. They need no clearance. Call it only if
    /// [`Session::takes_notifications`].
    pub fn poll_notifications(&mut self, task: &mut task::Context, out: &mut impl Output) {
        let Some(listener) = &mut self.cx.session.listener else { return };
        let mut batches = usize::MAX;
        let polled = match listener.send(&mut batches, None, out) {
            // The next commit that fills the inbox wakes the task.
            Stop::Done => Poll::Pending,
            Stop::Paused => Poll::Ready(()),
            Stop::Held(ticket) => listener.poll_ticket(ticket, task),
        };
        if polled.is_ready() {
            task.waker().wake_by_ref();
        }
    }
}

impl Listener {
    /// Waits for the first batch's ticket. If that fails, the batch may have been cut, and the
    /// session is ended.
    fn poll_ticket(&mut self, ticket: Ticket, task: &mut task::Context) -> Poll<()> {
        let mut waiting = self.waiting.lock().take();
        let wait = || Box::pin(async move { ticket.wait().await.is_ok() }) as BoxFuture<_>;
        let polled = waiting.get_or_insert_with(wait).as_mut().poll(task);
        *self.waiting.lock() = waiting.filter(|_| polled.is_pending());
        if !ready!(polled) {
            self.inbox.close(Interrupt::ListenerDeposed);
        }
        Poll::Ready(())
    }
}
