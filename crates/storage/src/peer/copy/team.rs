//! The sources of one copy by pages: which of them can serve it, and which is asked for each piece.

use std::ops::RangeInclusive;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use ledgerline_host::Backoff;
use ledgerline_log::{GroupId, Lsn, PageId};
use parking_lot::Mutex;

use super::sources;
use crate::layer::CheckedPiece;
use crate::peer::{CopyStep, PagesOffer, Peer, PeerReply};
use crate::store::Store;

/// How soon a source that has failed, or never answered, is asked to join again.
const REJOININGS: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(2));
/// How long a copy waits for two offers. Each takes its source a sort of its tail.
const SURVEY_TIME: Duration = Duration::from_secs(1);
/// How long it then waits for more. Later ones can still join, if they suit the LSN that was chosen.
const SURVEY_GRACE: Duration = Duration::from_millis(20);
/// The weight of the newest piece in a source's pace.
const NEWEST_WEIGHT: f64 = 0.25;
/// Whenever a source is passed over its pace is trusted a little less, so that a source which was
/// slow for a moment is tried again.
const FORGETTING: f64 = 0.99;

/// Holds what every source of one copy is asked.
#[derive(Clone, Copy)]
pub struct Terms {
    pub pin: u64,
    pub group: GroupId,
    pub after: Lsn,
    pub piece_bytes: u32,
}

impl Terms {
    async fn open(self, store: &Store, peer: &Peer) -> Option<PagesOffer> {
        let Self { pin, group, after, piece_bytes } = self;
        let open = CopyStep::OpenPages { pin, group, after, piece_bytes };
        match sources::call(store, peer, open).await {
            Ok(PeerReply::PagesOffer { offer, .. }) => Some(offer),
            _ => None,
        }
    }

    /// Returns the offers of those `peers` that answer promptly, each with its peer's place in the
    /// list.
    pub async fn survey(self, store: &Store, peers: &[Peer]) -> Vec<(usize, PagesOffer)> {
        let ask = async |at: usize| Some((at, self.open(store, &peers[at]).await?));
        let mut asked: FuturesUnordered<_> = (0..peers.len()).map(ask).collect();
        let mut offers = Vec::new();
        for (wanted, patience) in [(2, SURVEY_TIME), (usize::MAX, SURVEY_GRACE)] {
            let gather = async {
                while offers.len() < wanted
                    && let Some(offer) = asked.next().await
                {
                    offers.extend(offer);
                }
            };
            store.host.timeout(patience, gather).await;
        }
        offers
    }
}

pub fn reaches(offer: &PagesOffer, upto: Lsn) -> bool {
    (offer.folded..=offer.upto).contains(&upto)
}

pub struct Team<'a> {
    store: &'a Store,
    terms: Terms,
    upto: Lsn,
    peers: &'a [Peer],
    /// One for each of `peers`.
    members: Mutex<Vec<Member>>,
}

#[derive(Clone, Copy, Default)]
struct Member {
    /// This is true if the source has offered what the copy needs, and has not failed since.
    serving: bool,
    /// Pieces that it has been asked for, and has not yet given.
    pending: u32,
    /// The source has lately taken this many seconds for a piece. It is zero until the source has
    /// given one.
    pace: f64,
}

impl<'a> Team<'a> {
    /// `offers` are from [`Terms::survey`] of the same peers.
    pub fn new(
        store: &'a Store,
        (terms, upto): (Terms, Lsn),
        peers: &'a [Peer],
        offers: &[(usize, PagesOffer)],
    ) -> Self {
        let mut members = vec![Member::default(); peers.len()];
        for (at, offer) in offers {
            members[*at].serving = reaches(offer, upto);
        }
        Self { store, terms, upto, peers, members: Mutex::new(members) }
    }

    /// Brings in the peers that are not serving, as soon as they can. It never returns.
    pub async fn recruit(&self) {
        let Self { store, terms, upto, peers, .. } = *self;
        let watch = async |at: usize| {
            let mut backoff = REJOININGS;
            loop {
                if !self.members.lock()[at].serving
                    && let Some(offer) = terms.open(store, &peers[at]).await
                {
                    if !reaches(&offer, upto) {
                        // Its snapshot is of no use, and would only keep its merged layers alive.
                        return sources::release(store, &peers[at], terms.pin);
                    }
                    self.members.lock()[at].serving = true;
                }
                if self.members.lock()[at].serving {
                    backoff.reset();
                }
                store.host.sleep(backoff.pause(store.host.random())).await;
            }
        };
        join_all((0..peers.len()).map(watch)).await;
        std::future::pending().await
    }

    /// Asks one source after another, until one gives the piece or none is serving.
    pub async fn fetch(&self, pages: &RangeInclusive<PageId>) -> Option<CheckedPiece> {
        let Self { store, terms: Terms { pin, after, .. }, upto, .. } = *self;
        let first = *pages.start();
        let last = *pages.end();
        let read = CopyStep::ReadPages { pin, after, upto, first, last };
        loop {
            let ((at, place_in_queue), began) = (self.choose()?, store.host.now());
            let piece = match sources::call(store, &self.peers[at], read).await {
                Ok(PeerReply::Piece { piece, .. }) => piece.check(pages, upto).ok(),
                _ => None,
            };
            let pace = store.host.now().since(began).as_secs_f64() / f64::from(place_in_queue);
            let member = &mut self.members.lock()[at];
            member.pending -= 1;
            member.pace += (pace - member.pace) * NEWEST_WEIGHT;
            match piece {
                Some(piece) => return Some(piece),
                None => member.serving = false,
            }
        }
    }

    /// Returns the source that should deliver one more piece soonest, and how many it then owes.
    /// Pieces are written in order, so an equal share for a slow source would hold up all the
    /// others.
    fn choose(&self) -> Option<(usize, u32)> {
        let mut members = self.members.lock();
        let paces = members.iter().filter(|it| it.serving && it.pace > 0.0).map(|it| it.pace);
        let best_pace = paces.reduce(f64::min).unwrap_or(1.0);
        // A source that has only just joined is taken for the quickest, or it might never be tried.
        let pace = |member: &Member| if member.pace > 0.0 { member.pace } else { best_pace / 2.0 };
        let wait = |member: &Member| f64::from(member.pending + 1) * pace(member);
        let serving = members.iter().enumerate().filter(|(_, member)| member.serving);
        let (chosen, _) = serving.min_by(|one, other| wait(one.1).total_cmp(&wait(other.1)))?;
        for member in members.iter_mut().filter(|member| member.pending == 0) {
            member.pace *= FORGETTING;
        }
        members[chosen].pending += 1;
        Some((chosen, members[chosen].pending))
    }
}
