//! Links of limited rate, which the connections that have something to send share evenly.

use std::collections::VecDeque;
use std::time::Duration;

use super::port::Packet;
use super::{Net, State};
use crate::MachineId;

/// How much one connection sends before the next has its turn.
const TURN_BYTES: usize = 3000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Direction {
    Outward,
    Inward,
}

pub(super) type Side = (MachineId, Direction);

#[derive(Default)]
pub(super) struct Bottleneck {
    bytes_per_second: u64,
    /// Each connection's messages, with how much of the first has gone. The one in front has its turn.
    turns: VecDeque<(VecDeque<Packet>, usize)>,
    carried_bytes: u64,
}

impl Net {
    /// Limits all that `machine` sends, or all that it is sent. A message meets only its first limit.
    pub fn set_bandwidth(&self, machine: MachineId, direction: Direction, bytes_per_second: u64) {
        let mut state = self.0.state.lock();
        state.bottlenecks.entry((machine, direction)).or_default().bytes_per_second =
            bytes_per_second;
    }

    /// How much has passed a limit.
    pub fn carried_bytes(&self, machine: MachineId, direction: Direction) -> u64 {
        self.0.state.lock().bottlenecks[&(machine, direction)].carried_bytes
    }

    /// Queues the packet at a limit, or gives it back if its path has none.
    pub(super) fn throttle(&self, state: &mut State, mut packet: Packet) -> Option<Packet> {
        let sides = [(packet.from, Direction::Outward), (packet.to, Direction::Inward)];
        let Some(side) = sides.into_iter().find(|it| state.bottlenecks.contains_key(it)) else {
            return Some(packet);
        };
        let bottleneck = state.bottlenecks.get_mut(&side).expect("it was found");
        packet.throttled_at = self.0.executor.now();
        let was_idle = bottleneck.turns.is_empty();
        match bottleneck.turns.iter_mut().find(|(queue, _)| queue[0].shares_flow_with(&packet)) {
            Some((queue, _)) => queue.push_back(packet),
            None => bottleneck.turns.push_back((VecDeque::from([packet]), 0)),
        }
        if was_idle {
            self.begin_turn(side, bottleneck);
        }
        None
    }

    fn begin_turn(&self, side: Side, bottleneck: &mut Bottleneck) {
        let Some((queue, gone)) = bottleneck.turns.front_mut() else { return };
        let bytes = TURN_BYTES.min(queue[0].message.len() - *gone);
        *gone += bytes;
        bottleneck.carried_bytes += bytes as u64;
        let time = Duration::from_secs_f64(bytes as f64 / bottleneck.bytes_per_second as f64);
        let net = self.clone();
        self.0.executor.call_at(self.after(time), move || net.end_turn(side));
    }

    fn end_turn(&self, side: Side) {
        let state = &mut *self.0.state.lock();
        let Some(bottleneck) = state.bottlenecks.get_mut(&side) else { return };
        let (mut queue, gone) = bottleneck.turns.pop_front().expect("one had its turn");
        let whole = queue.pop_front_if(|packet| packet.message.len() == gone);
        if !queue.is_empty() {
            bottleneck.turns.push_back((queue, if whole.is_some() { 0 } else { gone }));
        }
        self.begin_turn(side, bottleneck);
        if let Some(mut packet) = whole {
            packet.queueing = Duration::from_nanos(self.0.executor.now() - packet.throttled_at);
            self.propagate(state, packet);
        }
    }
}
