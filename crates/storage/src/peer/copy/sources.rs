//! Talking to a copy's sources, and choosing among them.
//!
//! The copies of a group flush and merge at different times, so what they offer for the same hole
//! can differ a hundredfold in size. A large copy therefore asks them all, and takes the offer that
//! should be over soonest. That also spreads a node's copies over every peer that can serve them.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_protocol::NodeId;
use parking_lot::Mutex;

use super::CopyError;
use super::plan::bytes_of;
use crate::peer::{CopyStep, Offered, Peer, PeerReply, PeerRequest};
use crate::store::Store;

/// A step that has no answer after this long may be lost. Each further wait is twice as long, up to a limit.
const FIRST_WAIT: Duration = Duration::from_millis(150);
const LONGEST_REPEAT_WAIT: Duration = Duration::from_millis(600);
/// A whole window of large chunks is asked for again at once, so a source whose disk pauses for a
/// moment should not be taken to have lost them.
const FIRST_BULK_WAIT: Duration = LONGEST_REPEAT_WAIT;
const BULK_BYTES: u32 = 128 << 10;
/// An empty step costs next to nothing, so it is repeated sooner.
const FIRST_DRAIN_WAIT: Duration = Duration::from_millis(20);
/// A source that answers no step for this long counts as silent.
const SILENCE: Duration = Duration::from_millis(2550);
/// While a source is answering other steps, a late one is more likely queued than lost. So that
/// wait may be repeated this many times.
const WAITS_WHILE_HEARD: u32 = 8;
/// How long a large copy waits for other offers, once it has one.
const SURVEY_TIME: Duration = Duration::from_millis(50);

pub struct Offer {
    pub source: Peer,
    pub layers: Vec<Offered>,
    /// The other copies that the source is serving.
    serving: u32,
}

pub async fn call(store: &Store, source: &Peer, step: CopyStep) -> Result<PeerReply, CopyError> {
    let call = store.host.random();
    let (_open, answer) = source.calls.open(call);
    let mut wait = match step {
        CopyStep::Read { length: BULK_BYTES.., .. } | CopyStep::Trial { length: BULK_BYTES.. } => {
            FIRST_BULK_WAIT
        }
        _ => FIRST_WAIT,
    };
    let asking = async {
        while is_reachable(store, source) {
            source.ask(store, &PeerRequest::Copy { call, step });
            store.host.sleep(wait).await;
            wait = LONGEST_REPEAT_WAIT.min(2 * wait);
            drain(store, source).await;
        }
    };
    tokio::select! {
        biased;
        Ok(answer) = answer => Ok(answer),
        () = asking => Err(CopyError::Silent),
        () = silence(store, source) => Err(CopyError::Silent),
    }
}

fn is_reachable(store: &Store, source: &Peer) -> bool {
    !store.is_stopped() && !source.link.is_broken()
}

/// Waits until the source's earlier answers have all come, or are lost. A connection keeps its order, so
/// the answer to an empty step shows that.
///
/// A late answer is usually queued on a full link. Asking for it again before this would queue a second
/// one, which makes later answers later still, until the link carries nothing but repeats.
async fn drain(store: &Store, source: &Peer) {
    let call = store.host.random();
    let (_open, mut answer) = source.calls.open(call);
    let mut wait = FIRST_DRAIN_WAIT;
    while is_reachable(store, source) {
        source.ask(store, &PeerRequest::Copy { call, step: CopyStep::Trial { length: 0 } });
        if store.host.timeout(wait, &mut answer).await.is_some() {
            return;
        }
        wait = LONGEST_REPEAT_WAIT.min(2 * wait);
    }
}

/// Waits until the source has answered no step for [`SILENCE`], or for a few times that long.
async fn silence(store: &Store, source: &Peer) {
    for _ in 0..WAITS_WHILE_HEARD {
        let answers_before = source.calls.answers_from(source.id);
        store.host.sleep(SILENCE).await;
        if source.calls.answers_from(source.id) == answers_before {
            return;
        }
    }
}

/// `open` is a [`CopyStep::Open`].
pub async fn ask_for_offer(
    store: &Store,
    source: &Peer,
    open: CopyStep,
) -> Result<Offer, CopyError> {
    match call(store, source, open).await? {
        PeerReply::Offer { layers, serving, .. } => {
            Ok(Offer { source: source.clone(), layers, serving })
        }
        _ => Err(CopyError::Failed),
    }
}

/// The offers of those `peers` that answer promptly.
pub async fn survey(store: &Store, peers: &[Peer], open: CopyStep) -> Vec<Offer> {
    let mut asked: FuturesUnordered<_> =
        peers.iter().map(|peer| ask_for_offer(store, peer, open)).collect();
    let mut offers = Vec::new();
    let gather = async {
        while let Some(offer) = asked.next().await {
            offers.extend(offer);
        }
    };
    store.host.timeout(SURVEY_TIME, gather).await;
    offers
}

pub fn release(store: &Store, source: &Peer, pin: u64) {
    source.ask(store, &PeerRequest::Copy { call: 0, step: CopyStep::Close { pin } });
}

/// How many of this node's copies are drawing on each source.
#[derive(Default)]
pub struct Load(Mutex<BTreeMap<NodeId, u32>>);

/// Counts one copy against its source for as long as it lives.
pub struct Drawing<'a>(&'a Load, NodeId);

impl Load {
    pub fn copies(&self) -> usize {
        self.0.lock().values().sum::<u32>() as usize
    }

    pub fn copies_from(&self, source: NodeId) -> u32 {
        self.0.lock().get(&source).copied().unwrap_or(0)
    }

    pub fn draw_on(&self, source: NodeId) -> Drawing<'_> {
        *self.0.lock().entry(source).or_default() += 1;
        Drawing(self, source)
    }

    /// Takes the offer with the fewest bytes for its share of its source. Copies that start
    /// together are not yet in what the sources report, so ours are counted here too.
    pub fn choose(&self, first: Offer, others: Vec<Offer>) -> (Offer, Drawing<'_>) {
        let mut load = self.0.lock();
        let cost = |offer: &Offer| {
            let ours = load.get(&offer.source.id).copied().unwrap_or(0);
            bytes_of(&offer.layers).saturating_mul(1 + u64::from(offer.serving.max(ours)))
        };
        let cheaper =
            |best: Offer, other: Offer| if cost(&other) < cost(&best) { other } else { best };
        let best = others.into_iter().fold(first, cheaper);
        *load.entry(best.source.id).or_default() += 1;
        let drawing = Drawing(self, best.source.id);
        (best, drawing)
    }
}

impl Drop for Drawing<'_> {
    fn drop(&mut self) {
        let mut load = self.0.0.lock();
        load.entry(self.1).and_modify(|copies| *copies -= 1);
        load.retain(|_, copies| *copies > 0);
    }
}
