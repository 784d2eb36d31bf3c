//! How fast copies may go: the rate that the leader allows those that no commit waits for, and how
//! much each may have on its way.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_host::Instant;
use parking_lot::Mutex;

use crate::segment::Segment;
use crate::store::Store;

/// How often a copy that is over the budget looks again. The budget saves up no more than twice this.
const TICK: Duration = Duration::from_millis(20);
/// Steps asked for ahead, so that one large segment is not copied at one step a round trip. The
/// bytes are bounded too, since many copies can share a source's link.
const WINDOW_STEPS: usize = 8;
const WINDOW_BYTES: usize = 1 << 20;
/// Copies that commits wait for share this many windows, which keeps the network busy while one
/// that runs alone waits for an fsync. A link queues twice as much before it drops any.
const URGENT_WINDOWS: usize = 16;
/// Each step also costs a read there and a write here, so a large copy takes larger ones.
const MOST_STEPS: u64 = 512;

pub struct Budget {
    /// Bytes that copies which are not urgent may still fetch, as of a moment.
    balance: Mutex<(f64, Instant)>,
    /// Copies are paid in the order in which they asked, so that none starves.
    turn: tokio::sync::Mutex<()>,
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        Self { balance: Mutex::new((0.0, now)), turn: tokio::sync::Mutex::default() }
    }

    /// Waits until the segment may fetch so many bytes.
    pub async fn spend(&self, store: &Store, segment: &Segment, bytes: usize) {
        let excused = async {
            while !segment.urgent.load(Relaxed) && !store.is_stopped() {
                store.host.sleep(TICK).await;
            }
        };
        let paid = async {
            let _turn = self.turn.lock().await;
            while !self.try_spend(store, bytes) {
                store.host.sleep(TICK).await;
            }
        };
        tokio::select! {
            biased;
            () = excused => {}
            () = paid => {}
        }
    }

    fn try_spend(&self, store: &Store, bytes: usize) -> bool {
        let (balance, since) = &mut *self.balance.lock();
        let (now, rate) = (store.host.now(), store.copy_bytes_per_second.load(Relaxed) as f64);
        let most = rate * 2.0 * TICK.as_secs_f64();
        *balance = (*balance + rate * now.since(*since).as_secs_f64()).min(most);
        *since = now;
        let allowed = *balance > 0.0;
        if allowed {
            *balance -= bytes as f64;
        }
        allowed
    }
}

/// The size of each request, for a copy of `total` bytes.
pub fn step_bytes(store: &Store, total: u64) -> usize {
    store.limits.step_bytes.max((total / MOST_STEPS).min(WINDOW_BYTES as u64 / 2) as usize)
}

/// The bytes that one of `copies` under way may have asked for ahead.
pub fn window(segment: &Segment, copies: usize, step_bytes: usize) -> usize {
    let shared = if segment.urgent.load(Relaxed) { URGENT_WINDOWS } else { 1 };
    (shared / copies.max(1)).max(1) * WINDOW_BYTES.min(WINDOW_STEPS * step_bytes)
}
