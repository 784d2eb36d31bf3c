//! One thread's links, and which of them suits a session.
//!
//! A wrong choice costs time and never an answer: a node that is no longer the writer runs nothing
//! of a writing session's, a stale replica refuses to read (R10), and another cluster takes no ticket.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::Waker;
use std::time::Duration;

use ledgerline_host::real::client_socket::SocketHandle;
use ledgerline_link::{ChannelId, Link, Purpose, SILENCE_LIMIT, Side, Standing};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Identity;

/// Silence is counted in ticks, so a pause of the gateway is not held against its nodes.
const TICK: Duration = Duration::from_millis(50);
/// A node that has missed three heartbeats gets no new request, whose outcome might become unknown.
const DOUBTED_TICKS: u32 = 6;
/// A link is given up after this much silence, or as soon as its node is doubted and has a successor.
const LOST_TICKS: u32 = (SILENCE_LIMIT.as_millis() / TICK.as_millis()) as u32;
/// A replica's is given up after this much in which its readers had another node to go to.
const SPARE_REPLICA_TICKS: u32 = 40;
/// Sessions that wait for a node are woken this often, to see whether they have waited too long.
const TICKS_BETWEEN_REMINDERS: u32 = 10;

/// A link to one node.
pub struct Route {
    pub link: Arc<Link>,
    /// The node's address, as it was dialled.
    node: Box<str>,
    /// What the link was opened with. It is gone once that has been replaced, and the last session that
    /// knew it has ended.
    identity: Option<Weak<Identity>>,
    certificate: Option<Arc<str>>,
    /// The sockets of the clients whose sessions are on this link.
    pub clients: Mutex<HashMap<ChannelId, SocketHandle>>,
    /// This is indexed by [`Purpose`].
    suits: [AtomicBool; 2],
    /// Its node can take no session from another, and only lets new ones log in.
    pub lacks_store: AtomicBool,
    /// Tells the link's task to end it.
    pub given_up: Notify,
}

/// What a session needs of a link.
pub struct Need<'a> {
    pub purpose: Purpose,
    pub identity: Option<&'a Arc<Identity>>,
    /// Whether it has logged in. It then has a ticket, which is good only in `cluster`.
    pub resumes: bool,
    pub cluster: Option<u64>,
}

pub enum Choice {
    /// This is the link, and the id of its node's cluster.
    Take(Arc<Route>, Option<u64>),
    Wait,
    /// No link will do. The text completes "the session cannot move because …".
    Never(&'static str),
}

#[derive(Default)]
pub struct Routes(Mutex<Table>);

#[derive(Default)]
struct Table {
    entries: Vec<Entry>,
    /// Spreads sessions over the replicas.
    turn: usize,
    waiting: Vec<Waker>,
    /// The cluster that last had the writer, to which new sessions go. The nodes may be of two regions.
    home: Option<u64>,
    /// Those that links have been opened with, for as long as a session knows them.
    identities: Vec<Weak<Identity>>,
}

struct Entry {
    route: Arc<Route>,
    standing: Standing,
    cluster: Option<u64>,
    /// The epoch of which the node was the writer, until it says that it is a replica.
    led: Option<u64>,
    silent_ticks: u32,
    /// Those of them in which some node took reads. When all fall silent together, as when the gateway's own
    /// network fails, the first to be heard again must not cost the others their sessions.
    spare_ticks: u32,
}

impl Route {
    pub fn new(node: &str, identity: Option<&Arc<Identity>>) -> Arc<Self> {
        let certificate = identity.map(|identity| identity.certificate.clone());
        let (link, identity) = (Link::new(Side::Gateway), identity.map(Arc::downgrade));
        let (clients, suits, lacks_store, given_up) = Default::default();
        Arc::new(Self {
            link,
            node: node.into(),
            identity,
            certificate,
            clients,
            suits,
            lacks_store,
            given_up,
        })
    }

    #[inline]
    pub fn suits(&self, purpose: Purpose) -> bool {
        self.suits[purpose as usize].load(Relaxed)
    }

    pub fn shows(&self, identity: Option<&Arc<Identity>>) -> bool {
        self.identity.as_ref().map(Weak::as_ptr) == identity.map(Arc::as_ptr)
    }

    fn has_certificate_of(&self, identity: Option<&Arc<Identity>>) -> bool {
        self.certificate.as_ref() == identity.map(|identity| &identity.certificate)
    }
}

impl Entry {
    /// A node that names no cluster may be of any.
    fn may_be_in(&self, cluster: Option<u64>) -> bool {
        self.cluster.zip(cluster).is_none_or(|(own, other)| own == other)
    }
}

impl Routes {
    pub fn add(&self, route: Arc<Route>) {
        let (mut table, standing) = (self.0.lock(), Standing::Unavailable);
        table.identities.retain(|known| {
            known.strong_count() > 0 && !route.identity.iter().any(|new| new.ptr_eq(known))
        });
        table.identities.extend(route.identity.clone());
        let (cluster, led) = (None, None);
        table.entries.push(Entry {
            route,
            standing,
            cluster,
            led,
            silent_ticks: 0,
            spare_ticks: 0,
        });
    }

    pub fn remove(&self, route: &Arc<Route>) {
        let mut table = self.0.lock();
        table.entries.retain(|entry| !Arc::ptr_eq(&entry.route, route));
        route.suits.iter().for_each(|suits| suits.store(false, Relaxed));
        table.review();
    }

    pub fn hear(&self, route: &Arc<Route>, standing: Standing, cluster: Option<u64>) {
        let mut table = self.0.lock();
        for entry in table.entries.iter_mut().filter(|entry| Arc::ptr_eq(&entry.route, route)) {
            (entry.standing, entry.silent_ticks, entry.spare_ticks) = (standing, 0, 0);
            entry.cluster = cluster;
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

    /// Says whether a new session, which knows this `identity`, would find a node.
    pub fn serves(&self, purpose: Purpose, identity: Option<&Arc<Identity>>) -> bool {
        let table = self.0.lock();
        let mut routes = table.entries.iter().map(|entry| &entry.route);
        routes.any(|route| route.suits(purpose) && route.has_certificate_of(identity))
    }

    /// Gives one of the links that meet `need`, each in its turn.
    pub fn choose(&self, need: &Need) -> Choice {
        let mut table = self.0.lock();
        table.turn += usize::from(need.purpose == Purpose::Reads);
        let Table { entries, turn, home, .. } = &*table;
        let home = home.filter(|_| entries.iter().any(|entry| entry.cluster == *home));
        let cluster = if need.resumes { need.cluster } else { home };
        let suitable = entries
            .iter()
            .filter(|entry| entry.route.suits(need.purpose) && entry.may_be_in(cluster));
        let pick = |is_usable: &dyn Fn(&Route) -> bool| {
            let mut usable = suitable.clone().filter(|entry| is_usable(&entry.route));
            usable.nth(turn.checked_rem(usable.clone().count())?)
        };
        let chosen = pick(&|route| route.shows(need.identity))
            .or_else(|| pick(&|route| route.has_certificate_of(need.identity)));
        // A node's links hear of its standing one after another, so the right one may yet suit.
        let has_right_link = |of: &Entry| {
            let mut links = entries.iter().filter(|entry| entry.route.node == of.route.node);
            links.any(|entry| entry.route.has_certificate_of(need.identity))
        };
        let has_writer_elsewhere = entries
            .iter()
            .any(|entry| entry.route.suits(Purpose::Writes) && !entry.may_be_in(cluster));
        match (chosen, suitable.clone().next()) {
            (Some(entry), _) => Choice::Take(entry.route.clone(), entry.cluster),
            _ if !need.resumes => Choice::Wait,
            (None, Some(_)) if !suitable.clone().any(has_right_link) => {
                Choice::Never("the links with the gateway's certificate of its login have ended")
            }
            (None, None) if has_writer_elsewhere => {
                Choice::Never("the writer is now in another cluster")
            }
            (None, _) => Choice::Wait,
        }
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
        let has_replica =
            |cluster| self.entries.iter().any(|it| is_replica(it) && it.may_be_in(cluster));
        let is_writer = |entry: &Entry| {
            is_heard(entry)
                && matches!(entry.standing, Standing::Writer { epoch } if Some(epoch) == newest)
        };
        let mut has_changed = false;
        for entry in &self.entries {
            let is_writer = is_writer(entry);
            if is_writer {
                self.home = entry.cluster;
            }
            let takes_reads =
                if has_replica(entry.cluster) { is_replica(entry) } else { is_writer };
            for (purpose, suits) in [(Purpose::Writes, is_writer), (Purpose::Reads, takes_reads)] {
                has_changed |= entry.route.suits[purpose as usize].swap(suits, Relaxed) != suits;
            }
            // A writer that has announced its handover is probably only busy returning requests.
            let has_yielded = !matches!(entry.standing, Standing::Writer { .. });
            let patience = if has_yielded { SPARE_REPLICA_TICKS } else { DOUBTED_TICKS };
            let is_replaced =
                entry.silent_ticks >= patience && entry.led.is_some() && entry.led < newest;
            let is_unused = entry.route.certificate.is_some()
                && !(self.identities.iter().filter_map(Weak::upgrade))
                    .any(|identity| entry.route.has_certificate_of(Some(&identity)));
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

    fn link(routes: &Routes, route: Arc<Route>, standing: Standing, cluster: u64) -> Arc<Route> {
        routes.add(route.clone());
        routes.hear(&route, standing, Some(cluster));
        route
    }

    /// Names the node for a session that has logged in to `cluster`, or for a new one.
    fn choose(routes: &Routes, purpose: Purpose, cluster: Option<u64>) -> String {
        match routes.choose(&Need { purpose, identity: None, resumes: cluster.is_some(), cluster })
        {
            Choice::Take(route, _) => route.node.to_string(),
            Choice::Wait => "wait".into(),
            Choice::Never(_) => "never".into(),
        }
    }

    #[test]
    fn a_reader_stays_in_its_cluster_and_new_ones_go_to_the_writers() {
        let routes = Routes::default();
        let standby = link(&routes, Route::new("standby", None), Standing::Replica, 2);
        assert_eq!(choose(&routes, Purpose::Reads, None), "standby");
        let writer = link(&routes, Route::new("writer", None), WRITER, 1);
        let replica = link(&routes, Route::new("replica", None), Standing::Replica, 1);
        let choices =
            || [None, None, Some(1), Some(1)].map(|it| choose(&routes, Purpose::Reads, it));
        assert_eq!(choices(), ["replica"; 4]);
        routes.remove(&replica);
        assert_eq!(choices(), ["writer"; 4]);
        routes.hear(&writer, Standing::Unavailable, Some(1));
        assert_eq!(choices(), ["wait"; 4]);
        routes.hear(&standby, Standing::Writer { epoch: 2 }, Some(2));
        assert_eq!(choices(), ["standby", "standby", "never", "never"]);
    }

    #[test]
    fn a_session_waits_for_the_link_with_its_certificate_to_hear_of_the_writer() {
        let (routes, mut renewed) = (Routes::default(), Route::new("node", None));
        let fields = Arc::get_mut(&mut renewed).unwrap();
        (fields.identity, fields.certificate) = (Some(Weak::new()), Some("renewed".into()));
        let old = link(&routes, Route::new("node", None), Standing::Replica, 1);
        link(&routes, renewed, WRITER, 1);
        assert_eq!(choose(&routes, Purpose::Writes, Some(1)), "wait");
        routes.hear(&old, WRITER, Some(1));
        assert_eq!(choose(&routes, Purpose::Writes, Some(1)), "node");
        routes.remove(&old);
        assert_eq!(choose(&routes, Purpose::Writes, Some(1)), "never");
    }

    #[test]
    fn a_writer_that_has_yielded_may_be_silent_for_longer_than_one_that_was_replaced_unawares() {
        for (last_word, ticks) in
            [(WRITER, DOUBTED_TICKS), (Standing::Yielding, SPARE_REPLICA_TICKS)]
        {
            let routes = Routes::default();
            let old = link(&routes, Route::new("old", None), WRITER, 1);
            routes.hear(&old, last_word, Some(1));
            link(&routes, Route::new("new", None), Standing::Writer { epoch: 2 }, 1);
            for _ in 0..ticks {
                assert!(!is_given_up(&old));
                routes.0.lock().tick();
            }
            assert!(is_given_up(&old));
        }
    }

    #[test]
    fn a_replica_is_left_early_only_for_silence_in_which_another_node_answered() {
        let (routes, [writer, replica]) =
            (Routes::default(), ["a", "b"].map(|node| Route::new(node, None)));
        for (route, standing) in [(&writer, WRITER), (&replica, Standing::Replica)] {
            routes.add(route.clone());
            routes.hear(route, standing, None);
        }
        (0..LOST_TICKS / 2).for_each(|_| routes.0.lock().tick());
        routes.hear(&writer, WRITER, None);
        assert!(!is_given_up(&replica));

        routes.hear(&replica, Standing::Replica, None);
        for _ in 0..SPARE_REPLICA_TICKS {
            assert!(!is_given_up(&replica));
            routes.hear(&writer, WRITER, None);
            routes.0.lock().tick();
        }
        assert!(is_given_up(&replica) && !is_given_up(&writer));
    }
}
