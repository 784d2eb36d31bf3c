//! The network between machines: what it does to each message, and the faults that it can have.

mod bandwidth;
mod costs;
mod port;
mod tamper;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::bandwidth::Direction;
use self::bandwidth::{Bottleneck, Side};
use self::costs::Billing;
pub use self::costs::NetCosts;
use self::port::Packet;
pub(crate) use self::port::Port;
use self::tamper::Tamperers;
pub use self::tamper::Tampering;
use crate::executor::Executor;
use crate::{MachineId, Rng};

/// TCP notices a loss on a connection that is in use within about this time.
const RESEND_AFTER: Duration = Duration::from_millis(40);

#[derive(Clone, Debug)]
pub struct NetConditions {
    /// The time that a message takes one way. By itself this keeps each link's messages in order.
    pub latency: Range<Duration>,
    pub loss_chance: f64,
    pub repeat_chance: f64,
    /// The chance that a message is held up while later ones pass it.
    pub late_chance: f64,
    /// Bounds the delay of late messages and of repeats.
    pub longest_delay: Duration,
    /// What a link takes beyond its socket's buffer before it refuses messages.
    pub queue_bytes: usize,
}

impl Default for NetConditions {
    fn default() -> Self {
        Self {
            latency: Duration::from_micros(100)..Duration::from_micros(400),
            loss_chance: 0.0,
            repeat_chance: 0.0,
            late_chance: 0.0,
            longest_delay: Duration::from_secs(2),
            queue_bytes: 16 << 20,
        }
    }
}

/// A message as it is sent.
pub struct Envelope<'a> {
    pub from: MachineId,
    pub to: MachineId,
    /// Sent on a link that `from` dialled, rather than in reply.
    pub dialled: bool,
    pub message: &'a Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Pass,
    Lose,
    /// Later messages pass it.
    Delay(Duration),
    /// The message is held until [`Net::release`].
    Hold,
}

type Filter = Box<dyn FnMut(&Envelope<'_>) -> Fate + Send>;

#[derive(Clone)]
pub struct Net(Arc<Shared>);

struct Shared {
    executor: Arc<Executor>,
    state: Mutex<State>,
    filter: Mutex<Option<Filter>>,
    tamperers: Mutex<Tamperers>,
    messages: AtomicU64,
    billing: Mutex<Billing>,
}

struct State {
    rng: Rng,
    conditions: NetConditions,
    /// An address stays with its machine after the process that listened there has ended.
    listeners: FxHashMap<Arc<str>, (MachineId, Weak<Port>)>,
    unpowered: FxHashSet<MachineId>,
    extra_latency: FxHashMap<MachineId, Duration>,
    packet_loss: FxHashMap<MachineId, f64>,
    /// The number of cuts that overlap between two machines, in each direction.
    cuts: FxHashMap<(MachineId, MachineId), u32>,
    /// The packets that wait for a cut to heal. As with TCP, much that is sent across a cut arrives
    /// afterwards.
    stuck: BTreeMap<(MachineId, MachineId), Vec<Packet>>,
    held: Vec<Packet>,
    bottlenecks: FxHashMap<Side, Bottleneck>,
}

impl Net {
    pub(crate) fn new(executor: Arc<Executor>, rng: Rng) -> Self {
        let state = State {
            rng,
            conditions: NetConditions::default(),
            listeners: FxHashMap::default(),
            unpowered: FxHashSet::default(),
            extra_latency: FxHashMap::default(),
            packet_loss: FxHashMap::default(),
            cuts: FxHashMap::default(),
            stuck: BTreeMap::new(),
            held: Vec::new(),
            bottlenecks: FxHashMap::default(),
        };
        let (state, filter, messages) = (Mutex::new(state), Mutex::new(None), AtomicU64::new(0));
        let (tamperers, billing) = Default::default();
        Self(Arc::new(Shared { executor, state, filter, tamperers, messages, billing }))
    }

    pub fn conditions(&self) -> NetConditions {
        self.0.state.lock().conditions.clone()
    }

    pub fn set_conditions(&self, conditions: NetConditions) {
        self.0.state.lock().conditions = conditions;
    }

    /// Loses this share of the packets to and from `machine`. As with TCP, each is sent again, and
    /// holds up those behind it.
    pub fn set_packet_loss(&self, machine: MachineId, chance: f64) {
        self.0.state.lock().packet_loss.insert(machine, chance);
    }

    /// Slows all that `machine` sends or is sent.
    pub fn set_extra_latency(&self, machine: MachineId, latency: Duration) {
        self.0.state.lock().extra_latency.insert(machine, latency);
    }

    /// Shows `filter` every message as it is sent, before the conditions apply. It may kill or
    /// pause machines, but must not send.
    pub fn set_filter(&self, filter: impl FnMut(&Envelope<'_>) -> Fate + Send + 'static) {
        *self.0.filter.lock() = Some(Box::new(filter));
    }

    /// Sends on all that the filter held.
    pub fn release(&self) {
        let mut state = self.0.state.lock();
        for packet in std::mem::take(&mut state.held) {
            self.send_in_order(&mut state, packet);
        }
    }

    /// Silently stops traffic in one direction. Cuts may overlap: each needs its own `mend`.
    pub fn cut(&self, from: MachineId, to: MachineId) {
        *self.0.state.lock().cuts.entry((from, to)).or_default() += 1;
    }

    /// Undoes one `cut`. What was sent meanwhile either all arrives now or is all lost.
    pub fn mend(&self, from: MachineId, to: MachineId) {
        let mut state = self.0.state.lock();
        let Some(cuts) = state.cuts.get_mut(&(from, to)) else { return };
        *cuts -= 1;
        if *cuts == 0 {
            state.cuts.remove(&(from, to));
            if let Some(stuck) = state.stuck.remove(&(from, to))
                && state.rng.chance(0.5)
            {
                stuck.into_iter().for_each(|packet| self.send_in_order(&mut state, packet));
            }
        }
    }

    /// Breaks every connection that `machine` has accepted. Their diallers reconnect.
    pub fn reset_connections(&self, machine: MachineId) {
        let state = self.0.state.lock();
        let listeners = state.listeners.values().filter(|(owner, _)| *owner == machine);
        let ports: Vec<_> = listeners.filter_map(|(_, port)| port.upgrade()).collect();
        drop(state);
        ports.iter().for_each(|port| port.reset_accepted());
    }

    /// How many messages have been sent.
    pub fn messages(&self) -> u64 {
        self.0.messages.load(Relaxed)
    }

    pub(crate) fn set_powered(&self, machine: MachineId, powered: bool) {
        let unpowered = &mut self.0.state.lock().unpowered;
        if powered {
            unpowered.remove(&machine);
        } else {
            unpowered.insert(machine);
        }
    }

    pub(crate) fn clear(&self) {
        let filter = self.0.filter.lock().take();
        let mut state = self.0.state.lock();
        let packets = (std::mem::take(&mut state.stuck), std::mem::take(&mut state.held));
        let bottlenecks = std::mem::take(&mut state.bottlenecks);
        drop(state);
        drop((filter, packets, bottlenecks));
    }

    /// Whether `listener` would learn that a connection with `peer` has closed.
    fn hears(&self, listener: MachineId, peer: MachineId) -> bool {
        let state = self.0.state.lock();
        !state.unpowered.contains(&peer) && !state.cuts.contains_key(&(peer, listener))
    }

    fn transmit(&self, packet: Packet) {
        self.0.messages.fetch_add(1, Relaxed);
        let Some(packet) = self.0.tamperers.lock().apply(packet) else { return };
        self.0.executor.add_to_fingerprint(crc32c::crc32c(&packet.message).into());
        let fate = self.0.filter.lock().as_mut().map(|filter| filter(&packet.envelope()));
        let state = &mut *self.0.state.lock();
        let NetConditions { loss_chance, repeat_chance, late_chance, longest_delay, .. } =
            state.conditions;
        match fate.unwrap_or(Fate::Pass) {
            Fate::Lose => {}
            Fate::Hold => state.held.push(packet),
            Fate::Delay(delay) => self.deliver_at(self.after(delay), packet),
            Fate::Pass if state.rng.chance(loss_chance) => {}
            Fate::Pass => {
                if state.rng.chance(repeat_chance) {
                    self.deliver_at(
                        self.after(state.rng.any_scale(longest_delay)),
                        packet.repeat(),
                    );
                }
                if state.rng.chance(late_chance) {
                    self.deliver_at(self.after(state.rng.any_scale(longest_delay)), packet);
                } else {
                    self.send_in_order(state, packet);
                }
            }
        }
    }

    fn send_in_order(&self, state: &mut State, packet: Packet) {
        if let Some(packet) = self.throttle(state, packet) {
            self.propagate(state, packet);
        }
    }

    fn propagate(&self, state: &mut State, mut packet: Packet) {
        let loss = |machine| state.packet_loss.get(&machine).copied().unwrap_or_default();
        let loss = loss(packet.from).max(loss(packet.to));
        packet.is_resent = loss > 0.0 && state.rng.chance(loss);
        let resending = if packet.is_resent { RESEND_AFTER } else { Duration::ZERO };
        let extra = |machine| state.extra_latency.get(&machine).copied().unwrap_or_default();
        let extra =
            extra(packet.from) + extra(packet.to) + self.charge(packet.from, |it| it.message);
        let latency = state.rng.duration(state.conditions.latency.clone()) + extra + resending;
        self.deliver_at(packet.arrival_in_order(self.after(latency)), packet);
    }

    fn after(&self, delay: Duration) -> u64 {
        self.0.executor.now() + delay.as_nanos() as u64
    }

    fn deliver_at(&self, at: u64, packet: Packet) {
        let net = self.clone();
        self.0.executor.call_at(at, move || {
            let mut state = net.0.state.lock();
            let path = (packet.from, packet.to);
            if state.cuts.contains_key(&path) {
                state.stuck.entry(path).or_default().push(packet);
            } else {
                drop(state);
                match net.charge(packet.to, |costs| costs.message) {
                    Duration::ZERO => packet.arrive(&net),
                    wait => {
                        net.clone().0.executor.call_at(net.after(wait), move || packet.arrive(&net))
                    }
                }
            }
        });
    }
}
