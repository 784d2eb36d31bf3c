//! Which batch a time or an LSN means, and whether it can be restored.
//!
//! Every batch writes its time to the clock page. So that page, as of any LSN, names the last batch
//! and its time, and a time is found by bisection. If the writers' clocks went backwards a time may
//! fit in several places, and any of them is still a prefix of the log.

use std::ops::RangeInclusive;

use ledgerline_log::clock::{CLOCK_PAGE, time_of};
use ledgerline_log::{Lsn, Page};

use crate::chain::{Kept, RELISTINGS};
use crate::{Catalog, Error, Snapshot, mixture, snapshot};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Batch {
    pub lsn: Lsn,
    /// When the writer logged it, in microseconds since 1970. Old builds did not record that.
    pub time: Option<i64>,
}

/// Every batch from `first` to `last` can be restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Window {
    pub first: Batch,
    pub last: Batch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// The last batch that was archived.
    Latest,
    /// The last batch that was logged by this time, in microseconds since 1970.
    Time(i64),
    Lsn(Lsn),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Earlier,
    Later,
}

impl Catalog {
    /// Returns what can be restored, oldest first. Between two windows there is a gap.
    pub async fn windows(&self) -> Result<Vec<Window>, Error> {
        let mut windows = Vec::new();
        for span in self.sound_spans() {
            windows.push(self.window(&span).await?);
        }
        Ok(windows)
    }

    pub(crate) async fn window(&self, span: &RangeInclusive<Lsn>) -> Result<Window, Error> {
        let mut first = self.batch_at(*span.start()).await?;
        let last = self.batch_at(*span.end()).await?;
        if first.lsn == Lsn::ZERO && last.time.is_some() {
            let before = self.bisect(span, |it| it.is_none_or(|it| it.time.is_none())).await?;
            first = self.batch_at(Lsn(before.0.saturating_add(1)).min(*span.end())).await?;
        }
        Ok(Window { first, last })
    }

    /// Returns the volume as of the target, or says why it cannot be had.
    pub async fn snapshot(&self, target: Target) -> Result<Snapshot, Error> {
        let newest = self.newest().ok_or_else(|| self.refuse("nothing has been archived yet"))?;
        let batch = match target {
            Target::Latest => {
                self.check_newest_manifest()?;
                self.check_restorable(newest.lsn)?;
                self.batch_at(newest.lsn).await?
            }
            Target::Lsn(lsn) => {
                self.check_restorable(lsn)?;
                let batch = self.batch_at(lsn).await?;
                if batch.lsn != lsn || lsn == Lsn::ZERO {
                    let why =
                        format!("{lsn} was never committed; the last before it is {}", batch.lsn);
                    return Err(self.refuse(why));
                }
                batch
            }
            Target::Time(time) => self.batch_by(time, newest).await?,
        };
        mixture::check_before(self.manifests.fork(), batch.lsn)?;
        self.check_restorable(batch.lsn)?;
        Ok(Snapshot::new(self, batch))
    }

    /// Returns the volume as of its last batch at or before `lsn`.
    pub async fn snapshot_upto(&self, lsn: Lsn) -> Result<Snapshot, Error> {
        self.check_restorable(lsn)?;
        Ok(Snapshot::new(self, self.batch_at(lsn).await?))
    }

    async fn batch_by(&self, time: i64, newest: Batch) -> Result<Batch, Error> {
        let Some(batch) = self.last_restorable_by(time).await? else {
            return Err(self.refuse("that time is before all that the archive holds"));
        };
        let ends_window = self.spans().iter().any(|span| *span.end() == batch.lsn);
        if !ends_window || batch.time == Some(time) {
            return Ok(batch);
        }
        // Only a manifest can show that no other batch followed before that time.
        let mut manifests = self.manifests.read.values();
        if manifests.any(|it| it.id.lsn == batch.lsn && it.time >= time) {
            return Ok(batch);
        }
        self.check_newest_manifest()?;
        Err(self.refuse(match batch.lsn == newest.lsn {
            true => "that time is after the archive's end",
            false => "that time is in a gap",
        }))
    }

    /// Returns the last batch in any window that was logged by `time`. A bad object does not say on
    /// which side of it that is, so both are tried. Thus damage hides only its own times, and expires.
    pub(crate) async fn last_restorable_by(&self, time: i64) -> Result<Option<Batch>, Error> {
        match self.search(time, Side::Later).await {
            Err(error) if error.is_of_an_object() => {
                self.search(time, Side::Earlier).await?.ok_or(error).map(Some)
            }
            outcome => outcome,
        }
    }

    /// Looks for a time, and goes on to the given side of any bad object that it meets.
    async fn search(&self, time: i64, side: Side) -> Result<Option<Batch>, Error> {
        let is_in_time = |batch: Batch| batch.time.is_none_or(|logged| logged <= time);
        let holds = |probed: Option<Batch>| probed.map_or(side == Side::Later, is_in_time);
        for span in self.spans().iter().rev() {
            if !holds(self.probe(*span.start()).await?) {
                continue;
            }
            // The answer rests on this batch and the next, so those must be read whatever was passed.
            let lsn = self.bisect(span, holds).await?;
            let batch = self.batch_at(lsn).await?;
            let is_last = lsn == *span.end() || !is_in_time(self.batch_at(Lsn(lsn.0 + 1)).await?);
            if !is_in_time(batch) || !is_last {
                return Err(Error::Unavailable("an object read differently twice".to_owned()));
            }
            return Ok(batch.time.map(|_| batch));
        }
        Ok(None)
    }

    /// Returns an LSN at which `holds` is true of what [`Self::probe`] finds, and after which it is
    /// not. It must be true at the span's start.
    async fn bisect(
        &self,
        span: &RangeInclusive<Lsn>,
        holds: impl Fn(Option<Batch>) -> bool,
    ) -> Result<Lsn, Error> {
        let (mut low, mut high) = (span.start().0, span.end().0);
        while low < high {
            let middle = low + (high - low).div_ceil(2);
            match self.probe(Lsn(middle)).await? {
                probed if holds(probed) => low = middle,
                Some(batch) => high = batch.lsn.0.clamp(low + 1, middle) - 1,
                None => high = middle - 1,
            }
        }
        Ok(Lsn(low))
    }

    /// Returns the batch at `lsn`, or `None` if an object that has its time is bad.
    async fn probe(&self, lsn: Lsn) -> Result<Option<Batch>, Error> {
        match self.batch_at(lsn).await {
            Err(error) if error.is_of_an_object() => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Returns the last batch at or before `lsn`, which must be in a window. Where batches have no
    /// times, `lsn` is taken to be one.
    async fn batch_at(&self, lsn: Lsn) -> Result<Batch, Error> {
        let page = self.clock_page_at(lsn).await?;
        let time = time_of(&page);
        Ok(Batch { lsn: if time.is_some() { page.lsn() } else { lsn }, time })
    }

    /// Reads the clock page. A live archive may have merged the layers that were listed, so the
    /// page's group is listed again if one is missed.
    async fn clock_page_at(&self, lsn: Lsn) -> Result<Page, Error> {
        let group = self.archive.geometry().group_of(CLOCK_PAGE);
        let mut links = self.links_at(group, lsn);
        let mut relistings = 0;
        loop {
            if let Some(newer) = &*self.relisted_clock.lock() {
                links = newer.chain_at(lsn).map_or(links, |chain| newer.links(chain, lsn));
            }
            match snapshot::read_page(&self.archive, &links, CLOCK_PAGE, 1).await {
                Err(Error::Missing(_)) if relistings < RELISTINGS => relistings += 1,
                // A layer that the store withholds must not hide other times, or it would never expire.
                Err(Error::Unavailable(why)) => {
                    let layers = &self.groups[group.index()];
                    return Err(match links.iter().find(|it| layers.is_damaged(&it.layer)) {
                        Some(noted) => Error::damaged(&noted.layer.object, why),
                        None => Error::Unavailable(why),
                    });
                }
                outcome => return outcome?.over(Page::zeroed()),
            }
            let newer = self.archive.relist(group, Kept::Apart).await?;
            *self.relisted_clock.lock() = Some(newer);
        }
    }

    fn check_restorable(&self, lsn: Lsn) -> Result<(), Error> {
        if self.spans().iter().any(|span| span.contains(&lsn)) {
            return Ok(());
        }
        if let Some(damage) = self.manifests.damaged.values().next_back() {
            return Err(damage.clone());
        }
        let is_archived = self.newest().is_some_and(|newest| lsn <= newest.lsn);
        Err(self.refuse(match self.groups_lacking(lsn).next().filter(|_| is_archived) {
            Some(group) => format!(
                "{lsn} cannot be restored, since some of what group {} needs has expired, was never \
                 archived, or is missing",
                group.0
            ),
            None => format!("{lsn} is after the archive's end"),
        }))
    }

    /// Refuses to take an older manifest for the newest, which would hide the loss of commits.
    fn check_newest_manifest(&self) -> Result<(), Error> {
        let newest = self.manifests.newest().map(|it| it.id);
        let damage = self.manifests.damaged.last_key_value().filter(|(id, _)| Some(**id) > newest);
        damage.map_or(Ok(()), |(_, error)| Err(error.clone()))
    }

    fn refuse(&self, why: impl AsRef<str>) -> Error {
        if let (None, Err(damage)) = (self.newest(), self.check_newest_manifest()) {
            return damage;
        }
        let spans: Vec<_> =
            self.spans().iter().map(|it| format!("{} to {}", it.start(), it.end())).collect();
        let spans = if spans.is_empty() { "none".to_owned() } else { spans.join(", and ") };
        Error::NotRestorable(format!("{}; the LSNs that can be restored are {spans}", why.as_ref()))
    }
}
