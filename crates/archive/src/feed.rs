//! The writer's feed to standby regions: its last seconds of durable batches, ahead of the rounds (R30).
//!
//! Nothing rests on these objects. They may be missing, late or deleted, and no restore reads them. Each
//! is named for its batches and for their epoch's nonce, so that no other history's can be taken for one.

use bytes::Bytes;
use ledgerline_log::{Lsn, varint};

use crate::objects::side_by_side;
use crate::{Archive, Error, Position, names};

/// Bounds what one call fetches, unless that is a single object.
const MOST_READ_BYTES: u64 = 16 << 20;

/// Consecutive batches of one epoch.
#[derive(Clone, Copy)]
pub(crate) struct FeedId {
    pub first: Lsn,
    pub last: Lsn,
    pub lineage: u64,
}

impl Archive {
    /// Puts the batches from `first` on, each as [`ledgerline_log::Records`] reads it. They must be durable.
    pub async fn put_feed(
        &self,
        lineage: u64,
        first: Lsn,
        batches: &[Vec<u8>],
    ) -> Result<(), Error> {
        let last = Lsn(first.0 + batches.len() as u64 - 1);
        let name = self.id().feed_object(FeedId { first, last, lineage });
        let (mut plain, mut sealed) = (Vec::new(), Vec::new());
        batches.iter().for_each(|batch| varint::put_bytes(&mut plain, batch));
        self.seal(&name).put(self.host(), 0, &plain, &mut sealed);
        if self.0.is_folder {
            // Without its marker, the directory may be a bare mount point.
            self.0.objects.get(&self.id().marker()).await?;
        }
        self.0.objects.put(&name, sealed.into()).await
    }

    /// Returns the batches that follow `from` without a hole, in its own epoch and history.
    pub async fn read_feed(&self, from: Position) -> Result<Vec<(Position, Bytes)>, Error> {
        let (mut wanted, mut end, mut bytes) = (Vec::new(), from.lsn, 0);
        for listed in self.0.objects.list(&self.id().feed()).await? {
            let goes_on = |id: &FeedId| {
                Some(id.lineage) == from.lineage && (id.first..=id.last).contains(&end.next())
            };
            if let Some(id) = names::parse_feed_object(&listed.name).filter(goes_on)
                && bytes < MOST_READ_BYTES
            {
                (end, bytes) = (id.last, bytes + listed.bytes);
                wanted.push(self.read_feed_object(id));
            }
        }
        let mut batches = side_by_side(wanted).await?.concat();
        let mut last = from.lsn;
        batches.retain(|(at, _)| {
            at.lsn == last.next() && std::mem::replace(&mut last, at.lsn) < at.lsn
        });
        Ok(batches)
    }

    async fn read_feed_object(&self, id: FeedId) -> Result<Vec<(Position, Bytes)>, Error> {
        let name = self.id().feed_object(id);
        let sealed = self.0.objects.get(&name).await?;
        let plain = self.seal(&name).open(0, &sealed).map_err(|why| Error::damaged(&name, why))?;
        let mut rest = &plain[..];
        let batch = |lsn| {
            let records =
                varint::take_bytes(&mut rest).map_err(|why| Error::damaged(&name, why))?;
            Ok((Position { lsn: Lsn(lsn), lineage: Some(id.lineage) }, plain.slice_ref(records)))
        };
        (id.first.0..=id.last.0).map(batch).collect()
    }

    /// Deletes the objects that have no batch after `upto`.
    pub async fn trim_feed(&self, upto: Lsn) -> Result<(), Error> {
        let listed = self.0.objects.list(&self.id().feed()).await?.into_iter().map(|it| it.name);
        let is_old =
            |name: &String| names::parse_feed_object(name).is_some_and(|it| it.last <= upto);
        self.0.objects.delete_all(listed.filter(is_old).collect()).await
    }
}
