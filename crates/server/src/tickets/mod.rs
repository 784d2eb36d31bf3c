//! The proof with which a gateway takes a session to another node, since SCRAM cannot be replayed.
//!
//! ```text
//! ticket    | STATE_VERSION 1 | the key's id | its `Holder` | its rights | HMAC-SHA256 32 |
//! ```
//!
//! The signature also covers the *bearer*: the gateway's certificate, and its name for the session. The
//! keys, and the serials of the sessions that have ended, are in [the cluster's register](register). A node
//! reads that anew before it takes a ticket, so an end that has been recorded holds on every node at once.

mod keeper;
mod register;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use ledgerline_sql::session::{Refusal, STATE_VERSION};
use ledgerline_value::error;
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;
use ring::hmac;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

pub use keeper::keep;
pub use register::Register;

use self::register::Key;

pub const ENDED: &str = "it has been ended";
const SIGNATURE_BYTES: usize = 32;
/// No statement, and no try at taking a session up, waits longer for the metadata store.
const STORE_LIMIT: Duration = Duration::from_secs(2);
/// Once the store has been silent for this long, a client does better to connect again, which needs none.
const OUTAGE_LIMIT: Duration = Duration::from_secs(10);

pub struct Tickets {
    known: RwLock<Arc<Known>>,
    /// This changes whenever tickets must be signed again, and is 0 until the node has a key.
    edition: AtomicU64,
    next_serial: AtomicU64,
    /// Stays have a count of their own, so that they leave no gaps among the serials of sessions.
    next_stay: AtomicU64,
    /// The sessions that have ended here, and that the register lacks.
    unrecorded: Mutex<RangeSet<u64>>,
    /// Each call on the keeper has the next number. This is the last, and the last that wants a write.
    last_asked: AtomicU64,
    last_awaited: AtomicU64,
    rounds: watch::Sender<Rounds>,
    wake_keeper: Notify,
}

/// The last calls after which the keeper has read the register, and has written the ends to it.
#[derive(Default)]
struct Rounds {
    read: u64,
    written: u64,
    /// When the first round began that has failed since.
    failing_since: Option<Instant>,
}

/// The register as this node last saw it.
#[derive(Default)]
struct Known {
    cluster: Option<u64>,
    pid_claims: u64,
    period: u64,
    keys: Vec<Key>,
    ended: RangeSet<u64>,
}

/// What names a session on every node.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holder {
    pub serial: u64,
    pub pid: i32,
    /// The serial of its stay on the node that signed. A node that ends a session of its own accord revokes
    /// only this, since the session may have gone on elsewhere without that node's knowing.
    pub stay: u64,
}

impl Known {
    fn is_ahead_of(&self, register: &Register) -> bool {
        register.pid_claims < self.pid_claims
            || register.has_forgotten(self.period, &self.ended)
            || self.keys.last().is_some_and(|newest| register.has_lost_key(self.period, newest))
    }
}

impl Default for Tickets {
    fn default() -> Self {
        Self {
            known: RwLock::default(),
            edition: AtomicU64::new(0),
            // Nodes that start anywhere in so large a range do not meet.
            next_serial: AtomicU64::new(rand::random_range(1..u64::MAX / 2)),
            next_stay: AtomicU64::new(rand::random_range(1..u64::MAX / 2)),
            unrecorded: Mutex::default(),
            last_asked: AtomicU64::new(0),
            last_awaited: AtomicU64::new(0),
            rounds: watch::Sender::default(),
            wake_keeper: Notify::new(),
        }
    }
}

/// Derives the key for one bearer's tickets in one cluster.
fn derive(key: &Key, cluster: Option<u64>, bearer: &[u8]) -> hmac::Key {
    let names = [&cluster.unwrap_or(0).to_le_bytes(), bearer].concat();
    let derived = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key.secret), &names);
    hmac::Key::new(hmac::HMAC_SHA256, derived.as_ref())
}

impl Tickets {
    #[inline]
    pub fn edition(&self) -> u64 {
        self.edition.load(SeqCst)
    }

    pub fn cluster(&self) -> Option<u64> {
        self.known.read().cluster
    }

    pub fn draw_serial(&self) -> u64 {
        self.next_serial.fetch_add(1, Relaxed)
    }

    pub fn draw_stay(&self) -> u64 {
        self.next_stay.fetch_add(1, Relaxed)
    }

    /// Says whether the node's last try to reach the register has failed, so that it could take no session up.
    pub fn lacks_store(&self) -> bool {
        self.rounds.borrow().failing_since.is_some()
    }

    /// Gives `None` if the node has no key yet, or the session has ended.
    pub fn sign(&self, holder: Holder, bearer: &[u8], rights: &[u8]) -> Option<Vec<u8>> {
        let known = self.known.read().clone();
        // A newer key would outlast the record of the end.
        let key = known.keys.last().filter(|_| !known.ended.contains(&holder.serial))?;
        let mut signed = postcard::to_extend(&(key.id, holder), vec![STATE_VERSION]).ok()?;
        signed.extend(rights);
        signed.extend(hmac::sign(&derive(key, known.cluster, bearer), &signed).as_ref());
        Some(signed)
    }

    /// Gives a ticket's session and its rights.
    pub async fn open<'t>(
        &self,
        signed: &'t [u8],
        bearer: &[u8],
    ) -> Result<(Holder, &'t [u8]), Refusal> {
        const VOID: &str =
            "its ticket is another cluster's or another certificate's, or has expired";
        let (body, signature) = signed.split_last_chunk::<SIGNATURE_BYTES>().ok_or(VOID)?;
        let [STATE_VERSION, fields @ ..] = body else {
            return Err("its last node runs another release".into());
        };
        let ((id, holder), rights): ((u64, Holder), _) =
            postcard::take_from_bytes(fields).or(Err(VOID))?;
        let call = self.last_asked.fetch_add(1, SeqCst) + 1;
        if !self.await_round(|rounds| rounds.read >= call).await {
            let failing_since = self.rounds.borrow().failing_since;
            return Err(if failing_since.is_some_and(|since| since.elapsed() > OUTAGE_LIMIT) {
                "the metadata store, which knows whether it has been ended, does not answer".into()
            } else {
                Refusal::Passing(error!(IO_ERROR, "the metadata store does not answer"))
            });
        }
        let known = self.known.read().clone();
        let key = known.keys.iter().find(|key| key.id == id).ok_or(VOID)?;
        hmac::verify(&derive(key, known.cluster, bearer), body, signature).or(Err(VOID))?;
        if self.has_ended(holder.serial) || self.has_ended(holder.stay) {
            Err(ENDED.into())
        } else {
            Ok((holder, rights))
        }
    }

    pub fn has_ended(&self, serial: u64) -> bool {
        // The keeper adds an end to what is known before it takes that from the unrecorded ones.
        let has_ended_here = self.unrecorded.lock().contains(&serial);
        has_ended_here || self.known.read().ended.contains(&serial)
    }

    /// Voids the tickets of a session whose gateway knows that it has ended. Other nodes learn of it soon.
    pub fn note_end(&self, serial: u64) {
        self.unrecorded.lock().insert(serial..serial + 1);
    }

    /// Voids the tickets of sessions whose gateways may never hear of their ends. The result, which need
    /// not be awaited, says whether every node now refuses them. If not, the keeper goes on trying.
    pub fn revoke(&self, serials: &[u64]) -> impl Future<Output = bool> + use<'_> {
        serials.iter().for_each(|&serial| self.note_end(serial));
        let call = self.last_asked.fetch_add(1, SeqCst) + 1;
        self.last_awaited.fetch_max(call, SeqCst);
        self.wake_keeper.notify_one();
        self.await_round(move |rounds| rounds.written >= call)
    }

    async fn await_round(&self, is_done: impl Fn(&Rounds) -> bool) -> bool {
        self.wake_keeper.notify_one();
        timeout(STORE_LIMIT, self.rounds.subscribe().wait_for(is_done)).await.is_ok()
    }

    fn learn(&self, register: &Register) -> Arc<Known> {
        let Register { cluster, pid_claims, period, .. } = *register;
        let new = Arc::new(Known {
            cluster,
            pid_claims,
            period,
            keys: register.keys.clone(),
            ended: register.ended(),
        });
        let old = std::mem::replace(&mut *self.known.write(), new.clone());
        let keeps_keys = old.keys.first().is_some_and(|key| new.keys.contains(key));
        if old.period != new.period || !keeps_keys {
            self.edition.fetch_add(1, SeqCst);
        }
        new
    }

    /// Goes by a register that no store has, so that no call ever waits for the keeper.
    fn go_alone(&self, register: &Register) {
        self.learn(register);
        self.rounds.send_replace(Rounds { read: u64::MAX, written: u64::MAX, failing_since: None });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_ticket_keeps_its_bytes_and_lasts_until_its_key_or_its_session_ends() {
        let (tickets, mut register) = (Tickets::default(), Register::default());
        register.join(Some(9), &[]);
        (register.keys[0].id, register.keys[0].secret) = (3, [4; 32]);
        tickets.go_alone(&register);
        let holders = [5, 6].map(|serial| Holder { serial, pid: 7, stay: 8 });
        let signed = holders.map(|holder| tickets.sign(holder, b"bearer", b"rights").unwrap());
        assert_eq!(
            signed[0][..15],
            *b"\x01\x03\x05\x0e\x08rights\x86\xd0\x52\x7b",
            "raise STATE_VERSION"
        );
        assert!(tickets.open(&signed[0], b"another").await.is_err());
        for at in 0..signed[0].len() {
            let mut altered = signed[0].clone();
            altered[at] ^= 1;
            assert!(tickets.open(&altered, b"bearer").await.is_err(), "byte {at}");
        }

        tickets.note_end(6);
        let refusal = tickets.open(&signed[1], b"bearer").await.unwrap_err();
        assert!(matches!(refusal, Refusal::Lasting(reason) if reason == ENDED));
        for is_good in [true, true, false] {
            let edition = tickets.edition();
            register.begin_period();
            tickets.learn(&register);
            assert_ne!(tickets.edition(), edition);
            let opened = tickets.open(&signed[0], b"bearer").await.ok();
            assert_eq!(opened, is_good.then_some((holders[0], &b"rights"[..])));
        }
    }
}
