//! One thread's links, and which of them suits a session.
//!
//! A wrong choice costs time and never an answer: a node that is no longer the writer runs nothing
//! of a writing session's, and a stale replica refuses to read (R10).

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::Waker;
use std::time::Duration;

use ledgerline_host::real::client_socket::SocketHandle;
use ledgerline_link::{ChannelId, Link, Purpose, Side, Standing};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Identity;

/// Silence is counted in ticks, so a pause of the gateway is not held against its nodes.
const TICK: Duration = Duration::from_millis(50);
/// A node that has missed three heartbeats gets no new request, whose outcome might become unknown.
const DOUBTED_TICKS: u32 = 6;
/// A link is given up after this much silence, or as soon as its node is doubted and has a successor.
const LOST_TICKS: u32 = 200;
/// A replica's is given up after this much in which its readers had another node to go to.
const SPARE_REPLICA_TICKS: u32 = 40;
/// Sessions that wait for a node are woken this often, to see whether they have waited too long.
const TICKS_BETWEEN_REMINDERS: u32 = 10;

/// A link to one node.
pub struct Route {
    pub link: Arc<Link>,
    /// The certificate that the link was opened with. It is gone once that has been replaced, and
    /// the last session that knew it has ended.
    identity: Option<Weak<Identity>>,
    /// The sockets of the clients whose sessions are on this link.
    pub clients: Mutex<HashMap<ChannelId, SocketHandle>>,
    /// This is indexed by [`Purpose`].
    suits: [AtomicBool; 2],
    /// Tells the link's task to end it.
    pub given_up: Notify,
}

#[derive(Default)]
pub struct Routes(Mutex<Table>);

#[derive(Default)]
struct Table {
    entries: Vec<Entry>,
    /// Spreads sessions over the replicas.
    turn: usize,
    waiting: Vec<Waker>,
}

struct Entry {
    route: Arc<Route>,
    standing: Standing,
    /// The epoch of which the node was the writer, until it says that it is a replica.
    led: Option<u64>,
    silent_ticks: u32,
    /// Those of them in which some node took reads. When all fall silent together, as when the gateway's own
    /// network fails, the first to be heard again must not cost the others their sessions.
    spare_ticks: u32,
}

impl Route {
    pub fn new(identity: Option<&Arc<Identity>>) -> Arc<Self> {
        let (link, identity) = (Link::new(Side::Gateway), identity.map(Arc::downgrade));
        let (clients, suits, given_up) = Default::default();
        Arc::new(Self { link, identity, clients, suits, given_up })
    }

    #[inline]
    pub fn suits(&self, purpose: Purpose) -> bool {
        self.suits[purpose as usize].load(Relaxed)
    }

    pub fn shows(&self, identity: Option<&Arc<Identity>>) -> bool {
        self.identity.as_ref().map(Weak::as_ptr) == identity.map(Arc::as_ptr)
    }
}

impl Routes {
    pub fn add(&self, route: Arc<Route>) {
        let standing = Standing::Unavailable;
        let entry = Entry { route, standing, led: None, silent_ticks: 0, spare_ticks: 0 };
        self.0.lock().entries.push(entry);
    }

    pub fn remove(&self, route: &Arc<Route>) {
        let mut table = self.0.lock();
        table.entries.retain(|entry| !Arc::ptr_eq(&entry.route, route));
        route.suits.iter().for_each(|suits| suits.store(false, Relaxed));
        table.review();
    }

    pub fn hear(&self, route: &Arc<Route>, standing: Standing) {
        let mut table = self.0.lock();
        for entry in table.entries.iter_mut().filter(|entry| Arc::ptr_eq(&entry.route, route)) {
            (entry.standing, entry.silent_ticks, entry.spare_ticks) = (standing, 0, 0);
            match standing {
                Standing::Writer { epoch } => entry.led = Some(epoch),
                Standing::Replica => entry.led = None,
                Standing::Yielding | Standing::Unavailable => {}
            }
        }
        table.review();
    }

    pub fn count(&self) -> usize {
        self.0.lock().entries.len()
    }

    pub fn serves(&self, purpose: Purpose) -> bool {
        self.0.lock().entries.iter().any(|entry| entry.route.suits(purpose))
    }

    /// Gives one of the links that suit `purpose` and are `usable`, each in its turn.
    pub fn choose(&self, purpose: Purpose, usable: impl Fn(&Route) -> bool) -> Option<Arc<Route>> {
        let mut table = self.0.lock();
        let Table { entries, turn, .. } = &mut *table;
        let routes = entries.iter().map(|entry| &entry.route);
        let mut suitable = routes.filter(|route| route.suits(purpose) && usable(route));
        *turn += usize::from(purpose == Purpose::Reads);
        suitable.nth(turn.checked_rem(suitable.clone().count())?).cloned()
    }

    /// Has the task woken when the choice may have changed.
    pub fn wait(&self, waker: &Waker) {
        self.0.lock().waiting.push(waker.clone());
    }

    pub async fn keep_watch(&self) {
        for tick in (0..TICKS_BETWEEN_REMINDERS).cycle() {
            tokio::time::sleep(TICK).await;
            let mut table = self.0.lock();
            table.tick();
            if tick == 0 {
                table.waiting.drain(..).for_each(Waker::wake);
            }
        }
    }
}

impl Table {
    fn tick(&mut self) {
        let serves_reads = self.entries.iter().any(|entry| entry.route.suits(Purpose::Reads));
        for entry in &mut self.entries {
            entry.silent_ticks += 1;
            entry.spare_ticks += u32::from(serves_reads);
        }
        self.review();
    }

    fn review(&mut self) {
        let newest = self.entries.iter().filter_map(|entry| entry.led).max();
        let is_heard = |entry: &Entry| entry.silent_ticks < DOUBTED_TICKS;
        let is_replica = |entry: &Entry| is_heard(entry) && entry.standing == Standing::Replica;
        let has_replica = self.entries.iter().any(is_replica);
        let is_writer = |entry: &Entry| {
            is_heard(entry)
                && matches!(entry.standing, Standing::Writer { epoch } if Some(epoch) == newest)
        };
        let mut has_changed = false;
        for entry in &self.entries {
            let is_writer = is_writer(entry);
            let takes_reads = if has_replica { is_replica(entry) } else { is_writer };
            for (purpose, suits) in [(Purpose::Writes, is_writer), (Purpose::Reads, takes_reads)] {
                has_changed |= entry.route.suits[purpose as usize].swap(suits, Relaxed) != suits;
            }
            let is_replaced = !is_heard(entry) && entry.led.is_some() && entry.led < newest;
            let is_unused = entry.route.identity.as_ref().is_some_and(|it| it.strong_count() == 0);
            let is_spare = entry.led.is_none() && entry.spare_ticks >= SPARE_REPLICA_TICKS;
            if is_replaced || is_unused || is_spare || entry.silent_ticks >= LOST_TICKS {
                entry.route.given_up.notify_one();
            }
        }
        if has_changed {
            self.waiting.drain(..).for_each(Waker::wake);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use super::*;

    const WRITER: Standing = Standing::Writer { epoch: 1 };

    fn is_given_up(route: &Route) -> bool {
        pin!(route.given_up.notified()).enable()
    }

    #[test]
    fn a_replica_is_left_early_only_for_silence_in_which_another_node_answered() {
        let (routes, [writer, replica]) = (Routes::default(), [None; 2].map(Route::new));
        for (route, standing) in [(&writer, WRITER), (&replica, Standing::Replica)] {
            routes.add(route.clone());
            routes.hear(route, standing);
        }
        (0..LOST_TICKS / 2).for_each(|_| routes.0.lock().tick());
        routes.hear(&writer, WRITER);
        assert!(!is_given_up(&replica));

        routes.hear(&replica, Standing::Replica);
        for _ in 0..SPARE_REPLICA_TICKS {
            assert!(!is_given_up(&replica));
            routes.hear(&writer, WRITER);
            routes.0.lock().tick();
        }
        assert!(is_given_up(&replica) && !is_given_up(&writer));
    }
}
