//! What connections and messages cost the machines at their ends, where a script says so.
//!
//! A link then has to be dialled before it carries anything, with the limit on a handshake and the
//! pauses between attempts that real links have.

use std::sync::{Arc, Weak};
use std::time::Duration;

use ledgerline_host::{DialFailure, HANDSHAKE_LIMIT, Instant, Redials};
use rustc_hash::FxHashMap;

use super::{Net, Port};
use crate::{MachineId, Processor};

/// Processor time, at each end.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetCosts {
    /// The cost of one attempt to connect, whether or not anything listens.
    pub dial: Duration,
    pub handshake: Duration,
    pub message: Duration,
}

#[derive(Default)]
pub(super) struct Billing {
    pub costs: NetCosts,
    /// Machines that have none work for free. Several may share one.
    pub processors: FxHashMap<MachineId, Processor>,
    pub dials: u64,
}

impl Net {
    /// Applies to the machines that have been given a processor.
    pub fn set_costs(&self, costs: NetCosts) {
        self.0.billing.lock().costs = costs;
    }

    /// Takes effect for links that are dialled from now on.
    pub fn set_processor(&self, machine: MachineId, processor: Processor) {
        self.0.billing.lock().processors.insert(machine, processor);
    }

    /// How many attempts to connect have been paid for.
    pub fn dials(&self) -> u64 {
        self.0.billing.lock().dials
    }

    pub(super) fn is_billed(&self, machine: MachineId) -> bool {
        self.0.billing.lock().processors.contains_key(&machine)
    }

    /// How long it will be until the machine has done the work.
    pub(super) fn charge(&self, machine: MachineId, cost: fn(&NetCosts) -> Duration) -> Duration {
        let billing = self.0.billing.lock();
        let processor = billing.processors.get(&machine);
        processor.map_or(Duration::ZERO, |processor| processor.charge(cost(&billing.costs)))
    }

    /// Dials until a handshake finishes in time, and returns the process that answered. `failed` is
    /// told of each attempt that does not, and ends them by returning false.
    pub(super) async fn connect(
        &self,
        (from, redials): (MachineId, &Redials),
        address: &str,
        mut failed: impl FnMut(DialFailure) -> bool,
    ) -> Option<Weak<Port>> {
        let executor = &self.0.executor;
        let (began, mut outage) = (executor.now(), None);
        loop {
            let failure = match self.attempt(from, address).await {
                Ok(listener) => return Some(Arc::downgrade(&listener)),
                Err(failure) => failure,
            };
            if !failed(failure) {
                return None;
            }
            let down_for = Duration::from_nanos(executor.now() - began);
            let random = self.0.state.lock().rng.next_u64();
            let outage = outage.get_or_insert_with(|| redials.begin_outage());
            executor.sleep(outage.pause(failure, down_for, random)).await;
            executor.sleep(redials.take_turn(Instant::from_nanos(executor.now()))).await;
        }
    }

    async fn attempt(&self, from: MachineId, address: &str) -> Result<Arc<Port>, DialFailure> {
        let executor = &self.0.executor;
        self.0.billing.lock().dials += 1;
        executor.sleep(self.charge(from, |costs| costs.dial)).await;
        let (to, listener) = self.resolve(address).ok_or(DialFailure::Refused)?;
        self.charge(to, |costs| costs.dial);
        let listener = listener.ok_or(DialFailure::Refused)?;
        let mut left = HANDSHAKE_LIMIT;
        for machine in [to, from] {
            let wait = self.charge(machine, |costs| costs.handshake);
            executor.sleep(wait.min(left)).await;
            left = left.checked_sub(wait).ok_or(DialFailure::HandshakeTimedOut)?;
        }
        Ok(listener)
    }
}
