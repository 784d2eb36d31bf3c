//! The connections at one port that have not yet shown a credential.
//!
//! A plain limit would let anyone shut the port, by taking every slot and saying nothing. So a new
//! connection always gets a slot. If none is free, the address that has the most loses its oldest.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

pub struct PendingConnections(Arc<Mutex<Slots>>);

/// One connection's slot, until this is dropped.
pub struct PendingSlot {
    pending: Arc<Mutex<Slots>>,
    source: IpAddr,
    arrival: u64,
    evicted: oneshot::Receiver<()>,
}

struct Slots {
    free: usize,
    arrivals: u64,
    /// No entry is empty. Dropping a sender evicts its connection.
    by_source: HashMap<IpAddr, BTreeMap<u64, oneshot::Sender<()>>>,
}

impl PendingConnections {
    pub fn new(slots: usize) -> Self {
        assert!(slots > 0);
        Self(Arc::new(Mutex::new(Slots { free: slots, arrivals: 0, by_source: HashMap::new() })))
    }

    pub fn is_full(&self) -> bool {
        self.0.lock().free == 0
    }

    /// Drops the connection that a newcomer to a full port would, if there is any.
    pub fn evict(&self) {
        self.0.lock().evict();
    }

    pub fn enter(&self, peer: IpAddr) -> PendingSlot {
        let mut slots = self.0.lock();
        if slots.free == 0 {
            slots.evict();
        }
        let source = source(peer);
        let arrival = slots.arrivals;
        let (evict, evicted) = oneshot::channel();
        slots.by_source.entry(source).or_default().insert(arrival, evict);
        slots.free -= 1;
        slots.arrivals += 1;
        PendingSlot { pending: self.0.clone(), source, arrival, evicted }
    }
}

impl PendingSlot {
    /// Returns how many connections came to the port before this one.
    pub fn arrival(&self) -> u64 {
        self.arrival
    }

    /// Keeps the slot while `work` runs. `None` if it was evicted first.
    pub async fn during<T>(mut self, work: impl Future<Output = T>) -> Option<T> {
        self.unless_evicted(work).await
    }

    /// The same for a first step, after which the slot is still held. Drop it once this has given `None`.
    pub async fn unless_evicted<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            _ = &mut self.evicted => None,
        }
    }
}

impl Drop for PendingSlot {
    fn drop(&mut self) {
        self.pending.lock().vacate(self.source, self.arrival);
    }
}

impl Slots {
    fn evict(&mut self) {
        if let Some((&source, held)) = self.by_source.iter().max_by_key(|(_, held)| held.len()) {
            let oldest = *held.keys().next().expect("no entry is empty");
            self.vacate(source, oldest);
        }
    }

    fn vacate(&mut self, source: IpAddr, arrival: u64) {
        let Some(held) = self.by_source.get_mut(&source) else { return };
        self.free += usize::from(held.remove(&arrival).is_some());
        if held.is_empty() {
            self.by_source.remove(&source);
        }
    }
}

/// Returns the source that a peer counts under: its IPv4 address, or its IPv6 /64. One IPv6 machine
/// commonly has a whole /64 to choose from.
fn source(peer: IpAddr) -> IpAddr {
    match peer.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    fn evicted(slots: &mut [PendingSlot]) -> Vec<bool> {
        slots.iter_mut().map(|it| it.evicted.try_recv() == Err(TryRecvError::Closed)).collect()
    }

    #[test]
    fn a_crowd_from_one_source_pushes_out_only_its_own() {
        let pending = PendingConnections::new(3);
        let peers = ["192.0.2.1", "2001:db8::1", "2001:db8::2", "2001:db8::3", "192.0.2.2"];
        let mut slots = peers.map(|peer| pending.enter(peer.parse().unwrap()));
        assert_eq!(evicted(&mut slots), [false, true, true, false, false]);
        drop(slots);
        let mut slots = [0; 4].map(|_| pending.enter(peers[0].parse().unwrap()));
        assert_eq!(evicted(&mut slots), [true, false, false, false]);
    }
}
