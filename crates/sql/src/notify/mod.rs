//! `LISTEN` and `NOTIFY`: what a transaction asks for, and what its commit does about it.
//!
//! A notification lives only in the writer's memory. It is queued when its commit is ordered, with
//! that commit's ticket, and no listener is sent it before the ticket is ready (R2).

mod listener;
mod queue;

use std::collections::HashSet;
use std::sync::Arc;

use ledgerline_catalog::EngineResult;
use ledgerline_engine::{Client, Error, LockMode, LockName, Ticket, Wait};
use ledgerline_memory::Charge;
use ledgerline_value::{Result, bail, error};
pub(crate) use listener::Listener;
pub(crate) use queue::Queue;

use crate::Context;
use crate::session::OpenId;
use crate::system_object::function::text;
use crate::system_object::{Function, builtins};

/// These two limits are PostgreSQL's.
const MAX_CHANNEL_BYTES: usize = 63;
const MAX_PAYLOAD_BYTES: usize = 7999;
/// What is charged for an action beyond its text: its allocation, and its place in a list and a set.
const ACTION_BYTES: usize = 96;
/// Whoever notifies holds this from before its commit is ordered until its notifications are queued,
/// so that they are queued in commit order. The number is neither an OID nor the hash of a name.
const ORDER_LOCK: LockName = LockName::Shared(1 << 32);

/// A channel and a payload, in one allocation with a zero between them. Text cannot contain one.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Notification(Arc<str>);

enum Action {
    Listen(Arc<str>),
    Unlisten(Arc<str>),
    UnlistenAll,
    Notify(Notification),
}

/// What the open transaction will do if it commits. One that has asked for nothing has none.
pub(crate) struct Pending {
    actions: Vec<Action>,
    /// The notifications among `actions`, by which duplicates are folded.
    distinct: HashSet<Notification>,
    /// The sum of the actions' sizes.
    bytes: usize,
    memory: Charge,
}

/// Holds [`ORDER_LOCK`] until it is dropped.
struct OrderGuard(Client);

impl Notification {
    fn channel_and_payload(&self) -> (&str, &str) {
        self.0.split_once('\0').expect("a notification has a zero after its channel")
    }

    fn bytes(&self) -> usize {
        ACTION_BYTES + self.0.len()
    }
}

impl Action {
    fn bytes(&self) -> usize {
        match self {
            Action::Listen(_) => listener::CHANNEL_BYTES,
            Action::Unlisten(channel) => ACTION_BYTES + channel.len(),
            Action::UnlistenAll => ACTION_BYTES,
            Action::Notify(notification) => notification.bytes(),
        }
    }
}

impl Pending {
    /// Others may then hear of the commit even if it wrote nothing.
    pub(crate) fn notifies(&self) -> bool {
        !self.distinct.is_empty()
    }

    pub(crate) fn mark(&self) -> usize {
        self.actions.len()
    }

    /// Forgets what was asked for since `mark`.
    pub(crate) fn return_to(&mut self, mark: usize) {
        for action in self.actions.drain(mark.min(self.actions.len())..) {
            self.bytes -= action.bytes();
            if let Action::Notify(notification) = action {
                self.distinct.remove(&notification);
            }
        }
        // The charge shrinks with the buffers, which is seldom enough to cost little.
        if self.actions.len() < self.actions.capacity() / 4 {
            self.actions.shrink_to_fit();
            self.distinct.shrink_to_fit();
            self.memory.shrink_to(self.bytes);
        }
    }
}

impl Drop for OrderGuard {
    fn drop(&mut self) {
        self.0.unlock_for_session(ORDER_LOCK, LockMode::Exclusive);
    }
}

impl Context {
    pub(crate) fn listen(&mut self, channel: &str) -> Result<()> {
        self.require_writer("LISTEN")?;
        self.ask(Action::Listen(channel.into()))
    }

    /// `None` stands for every channel.
    pub(crate) fn unlisten(&mut self, channel: Option<&str>) -> Result<()> {
        // Connection pools send this all the time, also to replicas.
        if self.session.listener.is_none() && self.transaction.pending_notify.is_none() {
            return Ok(());
        }
        self.ask(channel.map_or(Action::UnlistenAll, |channel| Action::Unlisten(channel.into())))
    }

    pub(crate) fn notify(&mut self, channel: &str, payload: &str) -> Result<()> {
        self.require_writer("NOTIFY")?;
        if channel.is_empty() {
            bail!(INVALID_PARAMETER_VALUE, "channel name cannot be empty");
        } else if channel.len() > MAX_CHANNEL_BYTES {
            bail!(INVALID_PARAMETER_VALUE, "channel name too long");
        } else if payload.len() > MAX_PAYLOAD_BYTES {
            bail!(INVALID_PARAMETER_VALUE, "payload string too long");
        }
        self.ask(Action::Notify(Notification(format!("{channel}\0{payload}").into())))
    }

    fn require_writer(&self, statement: &str) -> Result<()> {
        match self.txn.check_writable() {
            Err(Error::ReadOnly) => {
                Err(error!(READ_ONLY_SQL_TRANSACTION, "cannot execute {statement} during recovery")
                    .with_hint("This node is a replica. Connect to the writer."))
            }
            checked => checked.sql(),
        }
    }

    fn ask(&mut self, action: Action) -> Result<()> {
        // One transaction must never be enough to make a listener seem to lag.
        let max_bytes = self.session.node.notifications.capacity() / 2;
        let account = self.txn.client().account();
        let pending = self.transaction.pending_notify.get_or_insert_with(|| {
            let memory = account.charge();
            Box::new(Pending { actions: Vec::new(), distinct: HashSet::new(), bytes: 0, memory })
        });
        if matches!(&action, Action::Notify(it) if pending.distinct.contains(it)) {
            return Ok(());
        }
        let bytes = pending.bytes + action.bytes();
        if bytes > max_bytes {
            bail!(PROGRAM_LIMIT_EXCEEDED, "too many notifications in one transaction");
        }
        pending.memory.cover(bytes)?;
        pending.bytes = bytes;
        if let Action::Notify(notification) = &action {
            pending.distinct.insert(notification.clone());
        }
        pending.actions.push(action);
        Ok(())
    }

    /// Has the engine order the commit, and then carries out what the transaction asked for. An
    /// error means that it was rolled back.
    pub(crate) async fn commit_and_notify(
        &mut self,
        pending: Box<Pending>,
        unmarked: Option<&OpenId>,
    ) -> Result<Ticket> {
        let Pending { actions, distinct, memory, .. } = *pending;
        let notifies = !distinct.is_empty();
        drop(distinct);
        let _order = match self.prepare_to_notify(&actions, notifies).await {
            Ok(order) => order,
            Err(error) => {
                self.session.owed.ticket.merge(self.txn.rollback_in_place());
                return Err(error);
            }
        };
        let ticket = self.commit_and_mark(unmarked).await?;

        // The channels change first, so that a transaction hears itself whichever it asked for first.
        let mut notifications = Vec::new();
        let session = &mut self.session;
        for action in actions {
            match (action, &mut session.listener) {
                (Action::Notify(notification), _) => notifications.push(notification),
                (Action::Listen(channel), listener) => {
                    let new = || Listener::new(&session.node, &session.backend, ticket.clone());
                    listener.get_or_insert_with(new).add(channel);
                }
                (Action::Unlisten(channel), Some(listener)) => listener.remove(&channel),
                (Action::UnlistenAll, Some(listener)) => listener.remove_all(),
                (Action::Unlisten(_) | Action::UnlistenAll, None) => {}
            }
        }
        session.listener.take_if(|listener| !listener.has_channels());
        drop(memory);
        if notifies {
            let ticket = ticket.for_observer();
            session.node.notifications.publish(&session.backend, notifications, ticket);
        }
        Ok(ticket)
    }

    /// Does all that can fail before the commit, and takes the lock if it `notifies`.
    async fn prepare_to_notify(
        &mut self,
        actions: &[Action],
        notifies: bool,
    ) -> Result<Option<OrderGuard>> {
        // Under the lock this would wait for a retry that waits for the lock.
        self.txn.let_seniors_pass().await.sql()?;
        if notifies || actions.iter().any(|action| matches!(action, Action::Listen(_))) {
            self.txn.check_writable().sql()?;
        }
        if !notifies {
            return Ok(None);
        }
        let client = self.txn.client().clone();
        client.lock_for_session(ORDER_LOCK, LockMode::Exclusive, Wait::Block).await.sql()?;
        let order = OrderGuard(client);
        self.session.check_interrupt()?;
        // A notification may announce what its client committed just before, without reading it.
        self.txn.depend_on_all_commits().sql()?;
        // That covers only this term. A payload may also come of a read in an earlier one, whose
        // reply is still held because a failover has lost what it read.
        self.session.earlier_replies.check().transpose().sql()?;
        Ok(Some(order))
    }
}

pub(crate) fn functions() -> Vec<Function> {
    let mut all = builtins! { |cx, args|
        Volatile "pg_notification_queue_usage" [()] -> Float8 = Value::Float8(cx.session.node.notifications.usage());
    };
    let notify = builtins! { |cx, args|
        Volatile "pg_notify" [(Text, Text)] -> Void = cx.notify(text(&args[0]), text(&args[1])).map(|()| Value::VOID)?;
    };
    let channels = builtins! { |cx, args|
        Stable "pg_listening_channels" [()] -> Text =
            Value::array(cx.session.listener.iter().flat_map(|it| it.channels()).map(Value::from));
    };
    all.extend(notify.into_iter().map(Function::taking_nulls));
    all.extend(channels.into_iter().map(Function::returning_set));
    all
}
