//! The node's notifications, from their commits until each listener has been sent them.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;

use ledgerline_catalog::DatabaseId;
use ledgerline_engine::Ticket;
use ledgerline_memory::{Account, Budget, Charge};
use ledgerline_value::panics::Mutex;
use rustc_hash::FxHashMap;

use super::Notification;
use crate::session::{Backend, Interrupt};

/// The queue may take this fraction of the node's memory budget. Past that, the listeners that are
/// furthest behind are ended. PostgreSQL fails those who notify instead, who are not at fault.
const BUDGET_SHARE: usize = 8;
/// What is charged for a batch's place in an inbox, which doubles as it grows.
const ENTRY_BYTES: usize = 2 * size_of::<Arc<Batch>>();
/// An inbox that has room for no more batches than this keeps its buffer when it is empty.
const MAX_IDLE_ENTRIES: usize = 16;

/// Its lock is taken before any inbox's.
pub(crate) struct Queue {
    listeners: Mutex<Listeners>,
    /// Every batch is charged to this once, however many inboxes have it.
    account: Arc<Account>,
}

/// The inboxes, by their sessions' numbers.
type Inboxes = FxHashMap<i32, Arc<Inbox>>;

#[derive(Default)]
struct Listeners {
    all: Inboxes,
    by_channel: HashMap<Arc<str>, Inboxes>,
}

/// One transaction's notifications.
pub(super) struct Batch {
    pub sender: i32,
    pub notifications: Vec<Notification>,
    /// They may be sent once this is ready.
    pub ticket: Ticket,
    bytes: usize,
    _memory: Charge,
}

/// The side of a listener that those who notify can reach.
pub(super) struct Inbox {
    pub backend: Arc<Backend>,
    database: DatabaseId,
    /// A ticket of the term in which it began to listen. It can hear nothing of a later writer's.
    term: Ticket,
    pub backlog: Mutex<Backlog>,
}

/// The batches that a listener has yet to be sent, in commit order.
pub(super) struct Backlog {
    pub batches: VecDeque<Arc<Batch>>,
    /// How many of the first batch's notifications have been dealt with.
    pub position: usize,
    /// How many of the batches are the listener's own.
    pub own: usize,
    /// The sum of the batches' sizes.
    bytes: usize,
    /// The listener has missed something, so it must be given nothing that came after.
    is_closed: bool,
    memory: Charge,
}

impl Queue {
    pub fn new(budget: &Arc<Budget>) -> Queue {
        Queue { listeners: Mutex::default(), account: budget.open_account() }
    }

    pub(super) fn capacity(&self) -> usize {
        self.account.budget().limit() / BUDGET_SHARE
    }

    pub(super) fn usage(&self) -> f64 {
        (self.account.bytes() as f64 / self.capacity() as f64).min(1.0)
    }

    pub(super) fn open_inbox(&self, backend: Arc<Backend>, term: Ticket) -> Arc<Inbox> {
        let backlog = Mutex::new(Backlog {
            batches: VecDeque::new(),
            position: 0,
            own: 0,
            bytes: 0,
            is_closed: false,
            memory: self.account.charge(),
        });
        let inbox = Arc::new(Inbox { database: backend.database(), backend, term, backlog });
        self.listeners.lock().all.insert(inbox.backend.pid, inbox.clone());
        inbox
    }

    /// Call once it has no subscriptions.
    pub(super) fn remove_inbox(&self, inbox: &Inbox) {
        self.listeners.lock().all.remove(&inbox.backend.pid);
    }

    pub(super) fn subscribe(&self, channel: Arc<str>, inbox: &Arc<Inbox>) {
        let mut listeners = self.listeners.lock();
        listeners.by_channel.entry(channel).or_default().insert(inbox.backend.pid, inbox.clone());
    }

    pub(super) fn unsubscribe(&self, channel: &str, inbox: &Inbox) {
        let by_channel = &mut self.listeners.lock().by_channel;
        let Some(inboxes) = by_channel.get_mut(channel) else { return };
        inboxes.remove(&inbox.backend.pid);
        if inboxes.is_empty() {
            by_channel.remove(channel);
        }
    }

    /// Gives a commit's notifications to all in its database who listen on any of their channels.
    /// The caller keeps the calls in commit order. It never waits for a listener.
    pub(super) fn publish(
        &self,
        sender: &Backend,
        notifications: Vec<Notification>,
        ticket: Ticket,
    ) {
        let (sender, database) = (sender.pid, sender.database());
        let bytes =
            size_of::<Batch>() + notifications.iter().map(Notification::bytes).sum::<usize>();
        // The sender has just given up a charge for the same memory.
        let mut memory = self.account.charge();
        memory.force(bytes);
        let batch = Arc::new(Batch { sender, notifications, ticket, bytes, _memory: memory });
        let channels: HashSet<_> =
            batch.notifications.iter().map(|it| it.channel_and_payload().0).collect();

        let listeners = self.listeners.lock();
        let subscribed = channels.into_iter().filter_map(|name| listeners.by_channel.get(name));
        for inbox in subscribed.flat_map(Inboxes::values).filter(|it| it.database == database) {
            inbox.push(&batch);
        }
        drop(batch);
        if self.account.bytes() > self.capacity() {
            self.end_laggards(&listeners.all);
        }
    }

    /// Ends the listeners that are furthest behind, until the queue is within its capacity.
    #[cold]
    fn end_laggards(&self, inboxes: &Inboxes) {
        let mut behind: Vec<_> = inboxes.values().map(|it| (it.backlog.lock().bytes, it)).collect();
        behind.retain(|(bytes, _)| *bytes > 0);
        behind.sort_unstable_by_key(|(bytes, _)| *bytes);
        while self.account.bytes() > self.capacity()
            && let Some((_, inbox)) = behind.pop()
        {
            inbox.close(Interrupt::ListenerLags);
        }
    }

    pub fn end_all_listeners(&self) {
        self.listeners.lock().all.values().for_each(|it| it.close(Interrupt::ListenerDeposed));
    }

    /// Ends the sessions that listen to a writer whose term is over. Nothing else would tell their
    /// clients that the notifications now go elsewhere.
    pub fn end_deposed_listeners(&self) {
        let listeners = self.listeners.lock();
        for inbox in listeners.all.values() {
            inbox.close_if_deposed();
        }
    }
}

impl Inbox {
    /// Ends the listener if the term in which it began is over, and returns whether it is. Even if
    /// this node is the writer again, another may have sent notifications in between.
    pub fn close_if_deposed(&self) -> bool {
        let is_deposed = self.term.has_term_ended();
        if is_deposed {
            self.close(Interrupt::ListenerDeposed);
        }
        is_deposed
    }

    fn push(&self, batch: &Arc<Batch>) {
        if self.close_if_deposed() {
            return;
        }
        let mut backlog = self.backlog.lock();
        if backlog.is_closed || backlog.batches.back().is_some_and(|it| Arc::ptr_eq(it, batch)) {
            return;
        }
        backlog.batches.push_back(batch.clone());
        backlog.own += usize::from(batch.sender == self.backend.pid);
        backlog.bytes += batch.bytes;
        let entries = backlog.batches.len();
        if entries > MAX_IDLE_ENTRIES && entries.is_power_of_two() {
            backlog.memory.force(entries * ENTRY_BYTES);
        }
        drop(backlog);
        if entries == 1 {
            self.backend.waker.wake();
        }
    }

    /// Drops what the listener has not been sent, and ends its session.
    pub fn close(&self, why: Interrupt) {
        // The interrupt comes first, so that a session which finds its inbox emptied knows why.
        self.backend.interrupt(why);
        let mut backlog = self.backlog.lock();
        backlog.is_closed = true;
        while !backlog.batches.is_empty() {
            backlog.pop(self.backend.pid);
        }
    }
}

impl Backlog {
    /// Drops the first batch from the backlog of the session numbered `pid`.
    pub fn pop(&mut self, pid: i32) {
        let Some(batch) = self.batches.pop_front() else { return };
        self.position = 0;
        self.own -= usize::from(batch.sender == pid);
        self.bytes -= batch.bytes;
        if self.batches.is_empty() {
            self.batches.shrink_to(MAX_IDLE_ENTRIES);
            self.memory.shrink_to(0);
        }
    }
}
