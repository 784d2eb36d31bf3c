//! Reads the layers of a chain side by side, page by page: to make one run of them, or to make pages.

use std::sync::Arc;

use futures::future::try_join_all;
use ledgerline_log::{Lsn, PageId};
use ledgerline_protocol::archiving::Stretch;

use crate::chain::Link;
use crate::layer::{Cursor, Entry, Kind, Layer, LayerId};
use crate::objects::{REQUESTS_AT_ONCE, side_by_side};
use crate::stored::Stored;
use crate::{Archive, Error, LayerWriter, Merge, Tuning, cache};

/// The packs of one merge share this much of the cache. The rest is for those that are put meanwhile.
const READ_AHEAD_BYTES: u64 = (cache::CAPACITY_BYTES - (32 << 20)) as u64;
/// A restore holds this much of each of its large layers, and so does a merge of many.
const STEP_BYTES: u64 = 2 << 20;
/// The inputs of a merge of few layers share this much, which takes fewer requests.
const MERGE_INPUT_BYTES: u64 = 64 << 20;

#[derive(Debug)]
pub struct MergeError {
    pub error: Error,
    /// The input that is missing or damaged, if that is the trouble.
    pub input: Option<LayerId>,
}

impl MergeError {
    fn of_input(input: LayerId) -> impl FnOnce(Error) -> Self {
        move |error| Self { input: error.is_of_an_object().then_some(input), error }
    }
}

impl From<Error> for MergeError {
    fn from(error: Error) -> Self {
        Self { error, input: None }
    }
}

impl From<MergeError> for Error {
    fn from(failure: MergeError) -> Self {
        failure.error
    }
}

pub(crate) struct Merged {
    archive: Archive,
    pub links: Arc<[Link]>,
    /// One for each link. So a page's entries come in the order of their LSNs.
    cursors: Vec<Cursor>,
}

impl Merged {
    pub async fn open(archive: &Archive, links: Arc<[Link]>) -> Result<Self, MergeError> {
        Self::with_step(archive, links, STEP_BYTES).await
    }

    async fn with_step(
        archive: &Archive,
        links: Arc<[Link]>,
        step: u64,
    ) -> Result<Self, MergeError> {
        let mut cursors = Vec::new();
        for some in links.chunks(REQUESTS_AT_ONCE) {
            let mut opening = Vec::new();
            for Link { layer, after, upto } in some {
                let cursor = Cursor::open(archive, layer.clone(), Lsn(after.0 + 1)..=*upto, step);
                opening.push(async { cursor.await.map_err(MergeError::of_input(layer.id)) });
            }
            cursors.extend(try_join_all(opening).await?);
        }
        Ok(Self { archive: archive.clone(), links, cursors })
    }

    pub fn fetched_bytes(&self) -> u64 {
        self.cursors.iter().map(|cursor| cursor.fetched_bytes).sum()
    }

    fn page(&self) -> Option<PageId> {
        self.cursors.iter().filter_map(Cursor::page).min()
    }

    /// Takes the page's next entry. `from` is the cursor that gave the last one, or zero.
    async fn take(&mut self, page: PageId, from: &mut usize) -> Result<Option<Entry>, MergeError> {
        while let Some(cursor) = self.cursors.get_mut(*from) {
            if cursor.page() == Some(page) {
                let blame = MergeError::of_input(cursor.layer.id);
                return cursor.take(&self.archive, page).await.map_err(blame);
            }
            *from += 1;
        }
        Ok(None)
    }

    /// Makes the next page. The links must begin with a base, or with the group's first slice.
    pub async fn next_page(&mut self) -> Result<Option<(PageId, Stored)>, Error> {
        let Some(id) = self.page() else { return Ok(None) };
        let (mut page, mut from) = (Stored::unwritten(), 0);
        while let Some(entry) = self.take(id, &mut from).await? {
            page.add(&self.archive, &self.cursors[from].layer.object, entry)?;
        }
        Ok(Some((id, page)))
    }
}

impl Archive {
    /// Brings the parts among these layers into the cache, with what follows each in its pack. Groups
    /// are merged in the order in which they were packed, so one request serves many of them.
    async fn read_ahead(&self, links: &[Link]) -> Result<(), Error> {
        let parts = links.iter().map(|link| &link.layer).filter(|it| it.id.kind == Kind::Part);
        let share = (READ_AHEAD_BYTES / links.len() as u64).min(2 * STEP_BYTES);
        let parts: Vec<_> = parts.filter(|part| part.bytes <= share).collect();
        if parts.is_empty() {
            return Ok(());
        }
        let _turn = self.0.reading_ahead.lock().await;
        let mut reads = Vec::new();
        for Layer { object, head, .. } in parts {
            if self.0.cache.lock().get(object, head).is_none() {
                let range = head.start..head.start.saturating_add(share);
                reads.push(async move {
                    match self.0.objects.get_upto(object, range).await {
                        Ok(bytes) => self.0.cache.lock().insert(object, head.start, bytes),
                        // The merge's own read says which input is at fault.
                        Err(error) if error.is_of_an_object() => {}
                        Err(error) => return Err(error),
                    }
                    Ok(())
                });
            }
        }
        side_by_side(reads).await.map(drop)
    }

    /// Writes one run with all that the merge's inputs have. It deletes nothing.
    pub async fn merge(&self, merge: &Merge, tuning: Tuning) -> Result<(), MergeError> {
        let (first, last) = (&merge.links[0], &merge.links[merge.links.len() - 1]);
        let stretch = Stretch { upto: last.upto, ..first.layer.id.stretch };
        let mut writer = LayerWriter::new(self, stretch, Kind::Run { level: merge.level }, tuning);
        if merge.is_long(&tuning) {
            writer = writer.paced();
        }
        self.read_ahead(&merge.links).await?;
        let step = STEP_BYTES.max(MERGE_INPUT_BYTES / merge.links.len() as u64);
        let mut merged = Merged::with_step(self, merge.links.clone(), step).await?;
        while let Some(page) = merged.page() {
            let mut from = 0;
            while let Some(entry) = merged.take(page, &mut from).await? {
                writer.add_entry(&entry);
                writer.spill().await?;
            }
        }
        Ok(writer.commit().await?)
    }
}
