//! One process's end of the network: its listeners, its links, and the task that delivers to them.
//!
//! Inboxes are owned by the port and not by the links, so that ending a process frees them.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{
    DialFailure, Inbox, Link, MAX_MESSAGE_BYTES, Network, Redials, Route, Transfer,
};
use parking_lot::Mutex;

use super::{Envelope, Net};
use crate::MachineId;
use crate::executor::TaskSet;

/// What the kernels take off a link's queue before the peer has read anything.
const SOCKET_BYTES: usize = 128 << 10;

pub(crate) struct Port {
    net: Net,
    machine: MachineId,
    tasks: Arc<TaskSet>,
    redials: Redials,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    listening: BTreeMap<Arc<str>, Inbox>,
    dialled: BTreeMap<u64, (Weak<Dialled>, Inbox)>,
    next_dial: u64,
    /// Raised by a reset, which breaks the connections accepted before it.
    generation: u64,
    arrived: VecDeque<Packet>,
    reader: Option<Waker>,
}

/// One direction of a link.
#[derive(Default)]
struct Flow {
    unread_bytes: AtomicUsize,
    last_arrival: AtomicU64,
}

/// What both ends know of a dialled link.
struct Connection {
    id: u64,
    dialler: Weak<Port>,
    dialler_machine: MachineId,
    address: Arc<str>,
    closed: AtomicBool,
    outward: Arc<Flow>,
    /// The listener's end, made anew for each of its processes and after each reset.
    accepted: Mutex<Option<Arc<Accepted>>>,
    /// What has arrived at either end since the dialler last asked.
    transfer: Mutex<Transfer>,
}

#[derive(Clone)]
struct Sender {
    port: Arc<Port>,
    connection: Arc<Connection>,
}

struct Dialled {
    sender: Sender,
    /// `None` if connecting costs nothing, and so takes no time.
    handshake: Option<Arc<Mutex<Handshake>>>,
}

enum Handshake {
    /// The link is connected to this process. Once that has ended, the next message has the link
    /// redialled.
    Done(Weak<Port>),
    /// The link is being dialled, and these messages wait for it.
    UnderWay(Vec<Bytes>),
    Refused,
}

struct Accepted {
    port: Arc<Port>,
    generation: u64,
    connection: Weak<Connection>,
    dialler_machine: MachineId,
    flow: Arc<Flow>,
}

pub(super) struct Packet {
    pub from: MachineId,
    pub to: MachineId,
    pub message: Bytes,
    /// When it reached a link of limited rate, and how long it then waited there.
    pub throttled_at: u64,
    pub queueing: Duration,
    pub is_resent: bool,
    dialled: bool,
    connection: Arc<Connection>,
    flow: Arc<Flow>,
}

impl Port {
    pub fn open(net: &Net, machine: MachineId, tasks: &Arc<TaskSet>) -> Arc<Self> {
        let state = Mutex::default();
        let (tasks, redials) = (tasks.clone(), Redials::default());
        let port = Arc::new(Self { net: net.clone(), machine, tasks, redials, state });
        let reader = port.clone();
        let read = std::future::poll_fn(move |context| reader.poll_read(context));
        net.0.executor.spawn(&port.tasks, Box::pin(read));
        port
    }

    pub fn network(self: &Arc<Self>) -> Arc<dyn Network> {
        Arc::new(Interface(self.clone()))
    }

    pub fn close(&self) {
        let state = std::mem::take(&mut *self.state.lock());
        // The caller may be an inbox that halted the process while holding locks of its own.
        self.net.0.executor.spawn(&self.tasks, Box::pin(async move { drop(state) }));
    }

    pub(super) fn reset_accepted(&self) {
        self.state.lock().generation += 1;
    }

    /// Delivers one message for each poll, so that other tasks can come between two.
    fn poll_read(self: &Arc<Self>, context: &mut Context<'_>) -> Poll<()> {
        let mut state = self.state.lock();
        let packet = state.arrived.pop_front();
        if state.arrived.is_empty() {
            state.reader = Some(context.waker().clone());
        } else {
            context.waker().wake_by_ref();
        }
        let Some(packet) = packet else { return Poll::Pending };
        let connection = &packet.connection;
        let target = if packet.dialled {
            let inbox = state.listening.get(&connection.address).cloned();
            inbox.map(|inbox| (self.accept(connection, state.generation), inbox))
        } else {
            let dialled = state.dialled.get(&connection.id);
            dialled.and_then(|(link, inbox)| Some((link.upgrade()? as Link, inbox.clone())))
        };
        drop(state);
        if let Some((link, inbox)) = target {
            inbox(&link, packet.message.clone());
        }
        Poll::Pending
    }

    fn accept(self: &Arc<Self>, connection: &Arc<Connection>, generation: u64) -> Link {
        let mut accepted = connection.accepted.lock();
        accepted.take_if(|end| !Arc::ptr_eq(&end.port, self) || end.generation != generation);
        let accept = || {
            Arc::new(Accepted {
                port: self.clone(),
                generation,
                connection: Arc::downgrade(connection),
                dialler_machine: connection.dialler_machine,
                flow: Arc::default(),
            })
        };
        accepted.get_or_insert_with(accept).clone()
    }

    fn may_send(&self, flow: &Flow, message: &Bytes) -> bool {
        assert!(message.len() <= MAX_MESSAGE_BYTES, "a message of {} bytes", message.len());
        let bound = self.net.0.state.lock().conditions.queue_bytes;
        self.tasks.is_alive() && flow.queued_bytes() <= bound
    }
}

impl Net {
    /// The machine that has `address`, and the process there if it is listening.
    pub(super) fn resolve(&self, address: &str) -> Option<(MachineId, Option<Arc<Port>>)> {
        let (machine, port) = self.0.state.lock().listeners.get(address)?.clone();
        Some((machine, port.upgrade().filter(|port| port.tasks.is_alive())))
    }
}

struct Interface(Arc<Port>);

impl Network for Interface {
    fn listen(&self, address: &str, inbox: Inbox) -> io::Result<()> {
        let port = &self.0;
        if matches!(port.net.resolve(address), Some((_, Some(_)))) {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        if port.tasks.is_alive() {
            let listener = (port.machine, Arc::downgrade(port));
            port.net.0.state.lock().listeners.insert(address.into(), listener);
            port.state.lock().listening.insert(address.into(), inbox);
        }
        Ok(())
    }

    fn dial(&self, address: &str, inbox: Inbox) -> Link {
        let port = &self.0;
        let mut state = port.state.lock();
        state.next_dial += 1;
        let id = state.next_dial;
        let connection = Arc::new(Connection {
            id,
            dialler: Arc::downgrade(port),
            dialler_machine: port.machine,
            address: address.into(),
            closed: AtomicBool::new(false),
            outward: Arc::default(),
            accepted: Mutex::default(),
            transfer: Mutex::default(),
        });
        let unconnected = || Arc::new(Mutex::new(Handshake::Done(Weak::new())));
        let handshake = port.net.is_billed(port.machine).then(unconnected);
        let link =
            Arc::new(Dialled { sender: Sender { port: port.clone(), connection }, handshake });
        if port.tasks.is_alive() {
            state.dialled.insert(id, (Arc::downgrade(&link), inbox));
        }
        link
    }
}

impl Sender {
    /// Dials in the background, and then sends what has waited.
    fn connect(self, handshake: Arc<Mutex<Handshake>>) {
        let port = self.port.clone();
        let dial = async move {
            let Self { port, connection } = &self;
            let failed = |failure| {
                *handshake.lock() = match failure {
                    DialFailure::Refused => Handshake::Refused,
                    _ => Handshake::UnderWay(Vec::new()),
                };
                !connection.closed.load(Relaxed)
            };
            let from = (port.machine, &port.redials);
            let Some(peer) = port.net.connect(from, &connection.address, failed).await else {
                return;
            };
            let before = std::mem::replace(&mut *handshake.lock(), Handshake::Done(peer));
            if let Handshake::UnderWay(waiting) = before {
                waiting.into_iter().for_each(|message| _ = self.send(message));
            }
        };
        port.net.0.executor.spawn(&port.tasks, Box::pin(dial));
    }

    fn send(&self, message: Bytes) -> bool {
        let Self { port, connection } = self;
        if !port.may_send(&connection.outward, &message) {
            return false;
        }
        match port.net.resolve(&connection.address) {
            Some((to, listener)) if listener.is_some() || !port.net.hears(port.machine, to) => {
                let path = (port.machine, to);
                port.net.transmit(Packet::new(
                    path,
                    true,
                    connection,
                    &connection.outward,
                    message,
                ));
                true
            }
            _ => false,
        }
    }
}

impl Route for Dialled {
    fn send(&self, message: Bytes) -> bool {
        let Some(handshake) = &self.handshake else { return self.sender.send(message) };
        let mut state = handshake.lock();
        match &mut *state {
            Handshake::Done(peer) if peer.upgrade().is_some_and(|it| it.tasks.is_alive()) => {
                drop(state);
                return self.sender.send(message);
            }
            Handshake::Done(_) => {
                *state = Handshake::UnderWay(vec![message]);
                self.sender.clone().connect(handshake.clone());
            }
            Handshake::UnderWay(waiting) => waiting.push(message),
            Handshake::Refused => return false,
        }
        true
    }

    fn queued_bytes(&self) -> usize {
        self.sender.connection.outward.queued_bytes()
    }

    fn take_transfer(&self) -> Option<Transfer> {
        let mut transfer = self.sender.connection.transfer.lock();
        (transfer.sent_packets > 0).then(|| std::mem::take(&mut *transfer))
    }

    fn is_broken(&self) -> bool {
        let Sender { port, connection } = &self.sender;
        port.net.resolve(&connection.address).is_none_or(|(machine, listener)| {
            listener.is_none() && port.net.hears(port.machine, machine)
        })
    }
}

impl Drop for Dialled {
    fn drop(&mut self) {
        let Sender { port, connection } = &self.sender;
        connection.closed.store(true, Relaxed);
        let inbox = port.state.lock().dialled.remove(&connection.id);
        drop(inbox);
    }
}

impl Route for Accepted {
    fn send(&self, message: Bytes) -> bool {
        if !self.port.may_send(&self.flow, &message) || self.is_broken() {
            return false;
        }
        if let Some(connection) = self.connection.upgrade() {
            let path = (self.port.machine, self.dialler_machine);
            self.port.net.transmit(Packet::new(path, false, &connection, &self.flow, message));
        }
        true
    }

    fn queued_bytes(&self) -> usize {
        self.flow.queued_bytes()
    }

    fn is_broken(&self) -> bool {
        let open = self.connection.upgrade().is_some_and(|connection| {
            !connection.closed.load(Relaxed)
                && connection.dialler.upgrade().is_some_and(|port| port.tasks.is_alive())
        });
        self.port.state.lock().generation != self.generation
            || (!open && self.port.net.hears(self.port.machine, self.dialler_machine))
    }
}

impl Flow {
    fn queued_bytes(&self) -> usize {
        self.unread_bytes.load(Relaxed).saturating_sub(SOCKET_BYTES)
    }
}

impl Packet {
    fn new(
        (from, to): (MachineId, MachineId),
        dialled: bool,
        connection: &Arc<Connection>,
        flow: &Arc<Flow>,
        message: Bytes,
    ) -> Self {
        flow.unread_bytes.fetch_add(message.len(), Relaxed);
        Self {
            from,
            to,
            message,
            throttled_at: 0,
            queueing: Duration::ZERO,
            is_resent: false,
            dialled,
            connection: connection.clone(),
            flow: flow.clone(),
        }
    }

    pub fn repeat(&self) -> Self {
        let path = (self.from, self.to);
        Self::new(path, self.dialled, &self.connection, &self.flow, self.message.clone())
    }

    pub fn shares_flow_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.flow, &other.flow)
    }

    pub fn envelope(&self) -> Envelope<'_> {
        Envelope { from: self.from, to: self.to, dialled: self.dialled, message: &self.message }
    }

    /// Assigns a message its time of arrival, which is no sooner than `earliest`, nor than that of
    /// the link's last message.
    pub fn arrival_in_order(&self, earliest: u64) -> u64 {
        self.flow.last_arrival.fetch_max(earliest, Relaxed).max(earliest)
    }

    fn count(&self) {
        let mut transfer = self.connection.transfer.lock();
        transfer.queueing = transfer.queueing.max(self.queueing);
        if self.dialled {
            transfer.sent_bytes += self.message.len() as u64;
            transfer.sent_packets += 1 + u64::from(self.is_resent);
            transfer.resent_packets += u64::from(self.is_resent);
        } else {
            transfer.received_bytes += self.message.len() as u64;
        }
    }

    /// A request reaches whichever process listens now; a reply only the process that dialled.
    pub fn arrive(self, net: &Net) {
        self.count();
        let port = if self.dialled {
            net.resolve(&self.connection.address).and_then(|(_, listener)| listener)
        } else {
            self.connection.dialler.upgrade().filter(|port| port.tasks.is_alive())
        };
        let Some(port) = port else { return };
        let mut state = port.state.lock();
        state.arrived.push_back(self);
        let reader = state.reader.take();
        drop(state);
        if let Some(reader) = reader {
            reader.wake();
        }
    }
}

impl Drop for Packet {
    fn drop(&mut self) {
        self.flow.unread_bytes.fetch_sub(self.message.len(), Relaxed);
    }
}
