//! Terms, which keep two histories out of one timeline (R18).
//!
//! A leader begins a term before it writes, by creating the object with the next number. The store gives
//! a name only once, so of two rivals one gets the term, and the other reads whose history it is for.
//!
//! A leader lists the manifests after it has begun its term. A writer lists the terms after it has put or
//! read a manifest, and builds on that only if its term is still the last. So either the new leader sees the
//! manifest, and goes on only if its own log has all of it, or nobody makes runs or bases from it.

use bytes::Bytes;
use ledgerline_host::Listed;
use ledgerline_protocol::History;
use serde::{Deserialize, Serialize};

use crate::objects::{BLANK, Objects};
use crate::successors::{FOLLOWED_FOR_MICROS, Standbys, is_blank};
use crate::volume::{read_value, seal_value};
use crate::{Archive, Error, Key, SiteId, VolumeId, names};

/// Says whose log is written to a timeline, from now until the next term.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Term {
    pub(crate) history: History,
    pub(crate) site: SiteId,
    /// A random number, which tells this term from one with its number in another folder.
    pub(crate) nonce: u64,
}

impl Term {
    /// Says whether `site` is other than every site that the term's cluster has had in it.
    pub(crate) async fn is_foreign_to(
        &self,
        site: SiteId,
        objects: &Objects,
        id: VolumeId,
    ) -> Result<bool, Error> {
        if !self.site.is_other_than(site) {
            return Ok(false);
        }
        let listed = objects.list(&id.terms()).await?;
        let mut noted = listed.iter().filter_map(|it| names::parse_term_site(&it.name));
        Ok(noted.all(|(nonce, later)| nonce != self.nonce || later.is_other_than(site)))
    }
}

/// Returns the number of a timeline's last term, or zero, and the term unless it is damaged. The
/// manifests then still say whose the timeline is.
pub(crate) async fn last_term(
    objects: &Objects,
    key: Option<&Key>,
    id: VolumeId,
) -> Result<(u64, Option<Term>), Error> {
    let Some((number, _)) = last_listed(objects, id).await? else { return Ok((0, None)) };
    match read_value(objects, key, &id.term(number)).await {
        Err(Error::Damaged(..)) => Ok((number, None)),
        // Unless a later term has replaced it, something else has deleted it and left its tag.
        Err(Error::Missing(_))
            if last_listed(objects, id).await?.is_some_and(|it| it.0 == number) =>
        {
            Ok((number, None))
        }
        outcome => Ok((number, Some(outcome?))),
    }
}

pub(crate) async fn has_a_term(objects: &Objects, id: VolumeId) -> Result<bool, Error> {
    Ok(last_listed(objects, id).await?.is_some())
}

async fn last_listed(objects: &Objects, id: VolumeId) -> Result<Option<(u64, Option<u64>)>, Error> {
    let listed = objects.list(&id.terms()).await?;
    Ok(listed.iter().filter_map(|it| names::parse_term(&it.name)).max())
}

impl Archive {
    pub fn term(&self) -> Option<u64> {
        self.0.term
    }

    /// Creates the term with this number unless there is one, and returns whichever has the number.
    pub(crate) async fn offer_term(&self, number: u64, term: &Term) -> Result<Term, Error> {
        let (objects, key, name) = (&self.0.objects, self.0.key.as_ref(), self.id().term(number));
        objects.put(&name, seal_value(self.host(), key, &name, term)).await?;
        read_value(objects, key, &name).await
    }

    /// Records the cluster's site, which may have changed since the term began.
    pub async fn note_site(&self, site: SiteId) -> Result<(), Error> {
        let Some(nonce) = self.term() else { return Ok(()) };
        self.put(&self.id().term_site(nonce, site), BLANK).await
    }

    /// Fails unless the store shows the term in which this was opened as the timeline's last.
    pub async fn check_term(&self) -> Result<(), Error> {
        let Some(own) = self.term() else { return Ok(()) };
        let listed = self.0.objects.list(&self.id().terms()).await?;
        let last = listed.iter().filter_map(|it| names::parse_term(&it.name)).max();
        self.0.standbys.lock().listed = listed;
        match last {
            Some((_, Some(nonce))) if nonce == own => Ok(()),
            _ => Err(Error::Displaced(self.id())),
        }
    }

    /// Creates an object of the timeline. A mount can come or go at any time, so a folder must show
    /// the term both before and after.
    pub(crate) async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        if !self.0.is_folder {
            return self.0.objects.put(name, bytes).await;
        }
        self.check_term().await?;
        self.0.objects.put(name, bytes).await?;
        self.check_term().await
    }

    pub(crate) async fn collect_terms(&self) -> Result<(), Error> {
        let listed = self.0.objects.list(&self.id().terms()).await?;
        let (last, nonce) =
            listed.iter().filter_map(|it| names::parse_term(&it.name)).max().unwrap_or_default();
        let followed_at = Standbys::followed_at(&listed);
        let has_ended = |object: &Listed| {
            // A blank word is that of a standby whose claims are blank too, so no other's replaces it at once.
            let (name, lasts) =
                (&object.name, if is_blank(object) { FOLLOWED_FOR_MICROS } else { 0 });
            names::parse_term(name).is_some_and(|(number, _)| number < last)
                || names::parse_follower(name)
                    .is_some_and(|time| Some(time.saturating_add(lasts)) < followed_at)
                || names::parse_term_site(name)
                    .zip(nonce)
                    .is_some_and(|((its, _), last)| its != last)
        };
        let ended = listed.into_iter().filter(has_ended).map(|it| it.name).collect();
        self.0.objects.delete_all(ended).await
    }
}
