//! A file of layers, and how its bytes are checked and mended with its parity file.
//!
//! Mending writes back exactly the bytes that were first written. So the file is still immutable to
//! its readers, and several tasks may mend one stripe at once.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use ledgerline_host::{Disk, File, KernelCache, RandomReader};
use parking_lot::Mutex;

use crate::format::files::{Identity, LoadError};
use crate::format::parity::{Stripe, StripeShape};
use crate::queue::Queue;

/// Bounds the descriptors that wait in [`RemovedFiles`]. Any further file is freed at once.
pub const MAX_REMOVED_FILES: usize = 64;

/// Removed files that the node no longer uses, and whose room is yet to be given back.
pub type RemovedFiles = Queue<Arc<dyn File>>;

/// Holds the layers of one flush, merge or copy. It stays readable after it is removed.
pub struct LayerFile {
    pub number: u64,
    pub handle: Arc<dyn File>,
    pub bytes: u64,
    /// Opened by the first read that wants it.
    random_reader: OnceLock<Option<Arc<dyn RandomReader>>>,
    shape: StripeShape,
    /// A parity file says nothing that the layers do not, so the scrubber replaces a lost one.
    parity: Mutex<Option<Arc<dyn File>>>,
    /// Extents that have been rebuilt, and are not yet in the node's metrics.
    mended: AtomicU64,
    /// If this is set, the handles go there once the file's last user has gone.
    free_through: OnceLock<Arc<RemovedFiles>>,
}

impl Drop for LayerFile {
    fn drop(&mut self) {
        let Some(queue) = self.free_through.get() else { return };
        for handle in [self.handle.clone()].into_iter().chain(self.parity.get_mut().take()) {
            queue.offer(handle, 1, MAX_REMOVED_FILES).ok();
        }
    }
}

#[derive(Clone, Copy)]
pub enum ReadFrom {
    /// Reads what a page read would see.
    Cache,
    /// Reads what will be there once the kernel has dropped its copy.
    Medium,
}

/// Says why some bytes of a file cannot be vouched for.
#[derive(Debug, PartialEq, Eq)]
pub enum Unsound {
    /// The stripe's record is missing or damaged, so only the layers' own checksums can tell.
    NoRecord,
    /// These ranges of the file are bad, and could not be rebuilt.
    Unmendable(Vec<Range<u64>>),
}

impl LayerFile {
    pub(super) fn new(
        identity: &Identity,
        number: u64,
        (handle, bytes): (Arc<dyn File>, u64),
        parity: Option<Arc<dyn File>>,
    ) -> Arc<Self> {
        let parity = Mutex::new(parity);
        let mended = AtomicU64::new(0);
        let shape = identity.stripe;
        let (random_reader, free_through) = Default::default();
        Arc::new(Self { number, handle, bytes, random_reader, shape, parity, mended, free_through })
    }

    pub async fn open(
        disk: &dyn Disk,
        identity: &Identity,
        number: u64,
    ) -> Result<Arc<Self>, LoadError> {
        let name = identity.layer_file(number);
        let handle = disk.open(&name).await.map_err(|error| LoadError::of_file(&name, error))?;
        let bytes = handle.size().await?;
        let parity = disk.open(&identity.parity_file(number)).await.ok();
        Ok(Self::new(identity, number, (handle, bytes), parity))
    }

    pub(super) fn random_reader(&self, cache: KernelCache) -> Option<&dyn RandomReader> {
        self.random_reader.get_or_init(|| self.handle.random_reader(cache)).as_deref()
    }

    /// Has a removed file freed by whoever takes from `queue`, and not by its last user.
    pub fn free_through(&self, queue: &Arc<RemovedFiles>) {
        self.free_through.get_or_init(|| queue.clone());
    }

    pub fn stripes(&self) -> u64 {
        self.shape.stripes_of(0..self.bytes).end
    }

    pub fn stripe(&self, number: u64) -> Stripe {
        let whole = Stripe::whole(self.shape, self.number, number);
        let length = self.bytes.saturating_sub(whole.offset()).min(whole.length as u64) as usize;
        Stripe { length, ..whole }
    }

    /// Returns how many extents have been rebuilt since this was last called.
    pub fn take_mended(&self) -> u64 {
        self.mended.swap(0, Relaxed)
    }

    /// Rebuilds what it can of the stripes that hold `range`.
    pub async fn mend(&self, range: Range<u64>) {
        for number in self.shape.stripes_of(range.start..range.end.min(self.bytes)) {
            self.check(self.stripe(number), ReadFrom::Cache).await.ok();
        }
    }

    /// Appends a range of the file to `out`, checked against its checksums and mended if need be.
    pub async fn read_checked(&self, range: Range<u64>, out: &mut Vec<u8>) -> Result<(), Unsound> {
        if range.end > self.bytes {
            return Err(Unsound::Unmendable(vec![range]));
        }
        for stripe in self.shape.stripes_of(range.clone()).map(|number| self.stripe(number)) {
            let start = range.start.saturating_sub(stripe.offset()) as usize;
            let part = start..stripe.length.min((range.end - stripe.offset()) as usize);
            if !self.try_read_checked(stripe, part.clone(), out).await? {
                let checked = self.check(stripe, ReadFrom::Cache).await;
                if !self.try_read_checked(stripe, part, out).await? {
                    return checked.and(Err(Unsound::Unmendable(vec![range])));
                }
            }
        }
        Ok(())
    }

    /// Reads `part` of the stripe and verifies its checksums. Gives false, and leaves `out` as it
    /// was, if some extent that holds that part is bad.
    async fn try_read_checked(
        &self,
        stripe: Stripe,
        part: Range<usize>,
        out: &mut Vec<u8>,
    ) -> Result<bool, Unsound> {
        let record = self.read_record(stripe, stripe.checksums_bytes(), ReadFrom::Cache).await?;
        let checksums = stripe.checksums(&record).ok_or(Unsound::NoRecord)?;
        let first = part.start / stripe.extent_bytes();
        let start = stripe.extent(first).start;
        let end = part.end.next_multiple_of(stripe.extent_bytes()).min(stripe.length);
        let before = out.len();
        out.resize(before + end - start, 0);
        let read = self.handle.read_at(stripe.offset() + start as u64, &mut out[before..]).await;
        let sound = read.is_ok() && checksums.mismatches(first, &out[before..]).is_empty();
        if sound {
            out.truncate(before + part.end - start);
            out.drain(before..before + part.start - start);
        } else {
            out.truncate(before);
        }
        Ok(sound)
    }

    /// Checks a whole stripe and its record, and mends what it can of either. Gives the stripe's bytes.
    pub async fn check(&self, stripe: Stripe, from: ReadFrom) -> Result<Vec<u8>, Unsound> {
        let record = self.read_record(stripe, stripe.record_bytes(), from).await?;
        let checksums = stripe.checksums(&record).ok_or(Unsound::NoRecord)?;
        let (mut data, unreadable) = self.read_stripe(stripe, from).await;
        let mut bad = checksums.mismatches(0, &data);
        bad.extend(unreadable);
        bad.sort_unstable();
        bad.dedup();

        let mut unmendable = Vec::new();
        for index in bad {
            stripe.rebuild(index, &mut data, &record);
            let extent = stripe.extent(index);
            let start = stripe.offset();
            let place = start + extent.start as u64..start + extent.end as u64;
            let rebuilt = checksums.mismatches(index, &data[extent.clone()]).is_empty();
            if rebuilt && overwrite(&*self.handle, place.start, &data[extent]).await.is_ok() {
                tracing::warn!(file = self.number, offset = place.start, "a bad block was mended");
                self.mended.fetch_add(1, Relaxed);
            } else {
                unmendable.push(place);
            }
        }
        if !unmendable.is_empty() {
            return Err(Unsound::Unmendable(unmendable));
        }
        // The data is right, so any difference is damage to the parity itself.
        let expected = stripe.encode(&data);
        if expected != record && self.write_record(stripe, &expected).await.is_ok() {
            self.mended.fetch_add(1, Relaxed);
        }
        Ok(data)
    }

    /// Gives the bytes of a stripe, and the extents of it that the disk would not read.
    pub async fn read_stripe(&self, stripe: Stripe, from: ReadFrom) -> (Vec<u8>, Vec<usize>) {
        let (mut data, mut unreadable) = (vec![0; stripe.length], Vec::new());
        if read(&*self.handle, from, stripe.offset(), &mut data).await.is_err() {
            for (index, extent) in data.chunks_mut(stripe.extent_bytes()).enumerate() {
                let offset = stripe.offset() + stripe.extent(index).start as u64;
                if read(&*self.handle, from, offset, extent).await.is_err() {
                    unreadable.push(index);
                }
            }
        }
        (data, unreadable)
    }

    async fn read_record(
        &self,
        stripe: Stripe,
        length: usize,
        from: ReadFrom,
    ) -> Result<Vec<u8>, Unsound> {
        let parity = self.parity.lock().clone().ok_or(Unsound::NoRecord)?;
        let mut record = vec![0; length];
        let read = read(&*parity, from, stripe.record_offset(), &mut record).await;
        read.map(|()| record).map_err(|_| Unsound::NoRecord)
    }

    async fn write_record(&self, stripe: Stripe, record: &[u8]) -> io::Result<()> {
        let parity = self.parity.lock().clone().ok_or(io::ErrorKind::NotFound)?;
        overwrite(&*parity, stripe.record_offset(), record).await
    }

    /// Makes a stripe's record anew. The caller has checked `data` against the layers' checksums.
    pub async fn restore_record(
        &self,
        disk: &dyn Disk,
        identity: &Identity,
        stripe: Stripe,
        data: &[u8],
    ) -> io::Result<()> {
        if self.parity.lock().is_none() {
            let created = disk.create(&identity.parity_file(self.number)).await?;
            *self.parity.lock() = Some(created);
        }
        self.write_record(stripe, &stripe.encode(data)).await
    }
}

async fn read(file: &dyn File, from: ReadFrom, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    match from {
        ReadFrom::Cache => file.read_at(offset, buffer).await,
        ReadFrom::Medium => file.read_uncached(offset, buffer).await,
    }
}

/// Writes over bad bytes of a file. A failed fsync does not halt the node here, as it does
/// elsewhere: the only unsynced bytes are these, and the caller goes on taking them for bad.
async fn overwrite(file: &dyn File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    file.write_at(offset, bytes).await?;
    file.sync().await
}
