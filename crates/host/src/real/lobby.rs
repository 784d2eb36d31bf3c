//! The connections at one port that have not yet shown a credential.
//!
//! A plain limit would let a stranger shut the port, by taking every place and saying nothing. So a
//! newcomer always gets in, and a full lobby drops the oldest connection of whoever has the most.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

pub struct Lobby(Arc<Mutex<Places>>);

/// One connection's place, until this is dropped.
pub struct Place {
    lobby: Arc<Mutex<Places>>,
    source: IpAddr,
    arrival: u64,
    evicted: oneshot::Receiver<()>,
}

struct Places {
    free: usize,
    arrivals: u64,
    /// No entry is empty. Dropping a sender evicts its connection.
    by_source: HashMap<IpAddr, BTreeMap<u64, oneshot::Sender<()>>>,
}

impl Lobby {
    pub fn new(places: usize) -> Self {
        assert!(places > 0);
        Self(Arc::new(Mutex::new(Places { free: places, arrivals: 0, by_source: HashMap::new() })))
    }

    pub fn enter(&self, peer: IpAddr) -> Place {
        let mut places = self.0.lock();
        if places.free == 0 {
            let (&source, held) =
                places.by_source.iter().max_by_key(|(_, held)| held.len()).expect("it is full");
            let oldest = *held.keys().next().expect("no entry is empty");
            places.vacate(source, oldest);
        }
        let (source, arrival) = (source(peer), places.arrivals);
        let (evict, evicted) = oneshot::channel();
        places.by_source.entry(source).or_default().insert(arrival, evict);
        places.free -= 1;
        places.arrivals += 1;
        Place { lobby: self.0.clone(), source, arrival, evicted }
    }
}

impl Place {
    /// Keeps the place while `work` runs. `None` if it was evicted first.
    pub async fn during<T>(mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            _ = &mut self.evicted => None,
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.lobby.lock().vacate(self.source, self.arrival);
    }
}

impl Places {
    fn vacate(&mut self, source: IpAddr, arrival: u64) {
        let Some(held) = self.by_source.get_mut(&source) else { return };
        self.free += usize::from(held.remove(&arrival).is_some());
        if held.is_empty() {
            self.by_source.remove(&source);
        }
    }
}

/// One IPv6 machine commonly has a whole /64 to choose from.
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

    fn evicted(places: &mut [Place]) -> Vec<bool> {
        places.iter_mut().map(|it| it.evicted.try_recv() == Err(TryRecvError::Closed)).collect()
    }

    #[test]
    fn a_crowd_from_one_source_pushes_out_only_its_own() {
        let lobby = Lobby::new(3);
        let peers = ["192.0.2.1", "2001:db8::1", "2001:db8::2", "2001:db8::3", "192.0.2.2"];
        let mut places = peers.map(|peer| lobby.enter(peer.parse().unwrap()));
        assert_eq!(evicted(&mut places), [false, true, true, false, false]);
        drop(places);
        let mut places = [0; 4].map(|_| lobby.enter(peers[0].parse().unwrap()));
        assert_eq!(evicted(&mut places), [true, false, false, false]);
    }
}
