//! Holds bytes that have been read from a layer file against the layers' own checksums.
//!
//! Parity shows only that bytes are as they were when it was made. These checksums go with a layer
//! from disk to disk, so they alone can say that the bytes are right.

use std::borrow::Cow;

use super::block::{self, Extent};
use super::index::IndexPage;
use super::{ALL_PAGES, BadBlock, Boundaries, Layer, Unsound};

/// Some bytes of a layer, and where in it they start.
#[derive(Clone, Copy)]
struct Sample<'a> {
    offset: u64,
    bytes: &'a [u8],
}

impl<'a> Sample<'a> {
    fn end(self) -> u64 {
        self.offset + self.bytes.len() as u64
    }

    /// What the sample has of `extent`, and where in the extent that starts.
    fn part_of(self, extent: Extent) -> Option<(usize, &'a [u8])> {
        let (start, end) = (extent.offset.max(self.offset), extent.end().min(self.end()));
        let within = |offset| (offset - self.offset) as usize;
        (start < end)
            .then(|| ((start - extent.offset) as usize, &self.bytes[within(start)..within(end)]))
    }
}

impl Layer {
    /// Some of the layer's bytes as they are stored, mended if need be, and fit to be stored again.
    pub async fn read_sound_bytes(&self, offset: u64, length: usize) -> Result<(Vec<u8>, Boundaries), BadBlock> {
        let (start, mut bytes) = (self.offset + offset, Vec::new());
        match self.file.read_checked(start..start + length as u64, &mut bytes).await {
            Ok(()) => {}
            Err(Unsound::NoRecord) => self.read(offset, length, &mut bytes).await?,
            Err(error @ Unsound::Unmendable(_)) => return Err(self.bad(error)),
        }
        self.check_bytes(start, &bytes).await.map(|boundaries| (bytes, boundaries))
    }

    /// Checks what the layer has of `bytes`, which were read at `file_offset` of its file. It is
    /// these very bytes that are judged, whatever the disk would give now.
    pub async fn check_bytes(&self, file_offset: u64, bytes: &[u8]) -> Result<Boundaries, BadBlock> {
        let skipped = self.offset.saturating_sub(file_offset).min(bytes.len() as u64) as usize;
        let offset = file_offset.saturating_sub(self.offset);
        let sample = Sample { offset, bytes: &bytes[skipped..] };
        let range = sample.offset..sample.end();

        let is_directory = |bytes: &[u8]| self.is_directory(bytes);
        let stored = self.complete(sample, self.directory_extent()?, is_directory).await?;
        let directory = self.decode_directory(&stored)?;
        let sealed = |extent: Extent| {
            self.complete(sample, extent, move |it| directory.salt.is_sound(extent.offset, it))
        };
        let mut ends = Vec::new();
        for place in directory.concerning(range.clone()).collect::<Vec<_>>() {
            let index = IndexPage::decode(place, block::body(&sealed(place.extent).await?));
            for block in index.map_err(|error| self.bad(error))?.blocks(&ALL_PAGES) {
                if block.overlaps(&range) {
                    sealed(block).await?;
                    ends.push(block.end());
                }
            }
            ends.push(place.extent.end());
        }
        ends.retain(|&end| range.start < end && end <= range.end);
        ends.sort_unstable();
        ends.dedup();
        Ok(Boundaries { salt: directory.salt.0, ends })
    }

    /// The extent's bytes, if they are sound: from the sample as far as it has them, and otherwise
    /// from the disk, mended if need be.
    async fn complete<'a>(
        &self,
        sample: Sample<'a>,
        extent: Extent,
        is_sound: impl Fn(&[u8]) -> bool,
    ) -> Result<Cow<'a, [u8]>, BadBlock> {
        let (start, part) = sample.part_of(extent).unwrap_or_default();
        if part.len() == extent.length as usize {
            return if is_sound(part) { Ok(part.into()) } else { Err(self.bad(())) };
        }
        let mut bytes = vec![0; extent.length as usize];
        for is_first_try in [true, false] {
            let read = self.file.handle.read_at(self.offset + extent.offset, &mut bytes).await;
            bytes[start..][..part.len()].copy_from_slice(part);
            if read.is_ok() && is_sound(&bytes) {
                return Ok(bytes.into());
            }
            if is_first_try {
                self.mend(extent.offset, bytes.len()).await;
            }
        }
        Err(self.bad(()))
    }
}
