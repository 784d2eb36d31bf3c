//! Writes a layer file and its parity file in small synced steps, so that the journal's fsync
//! never queues behind much.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{Counter, Disk, File, Host, Instant};

use super::LayerFile;
use super::write_behind::WriteBehind;
use crate::Limits;
use crate::format::files::{Identity, synced};
use crate::format::parity::{Encoder, Stripe};
use crate::room::Reservation;
use crate::tasks::Tasks;
use crate::throughput::Throughput;

const STEPS_PER_SYNC: u64 = 4;
/// Work that has fallen behind does not rest, and syncs less often. The disk starts on each step at
/// once, so a sync still has little to wait for.
const STEPS_PER_HURRIED_SYNC: u64 = 256;
/// After each sync the disk is left to the journal for as long as the sync took, up to this. So the
/// busier the disk is, the less of it background work takes.
const MAX_REST: Duration = Duration::from_millis(20);
/// How soon work that is ahead of its allowance looks again.
const ALLOWANCE_TICK: Duration = Duration::from_millis(5);

/// Spreads work that could fill the disk's queue over the time that there is for it. Nodes that get
/// the same load fall due together, and may share a disk.
struct Allowance<'s> {
    /// Bytes that may be written for what the node has done since it started.
    earned: Box<dyn Fn() -> u64 + Send + Sync + 's>,
    earned_before: u64,
    since: Instant,
    /// While this says so, nothing waits for the disk. What is written meanwhile is not counted.
    is_lifted: Box<dyn Fn() -> bool + Send + Sync + 's>,
    uncounted: u64,
}

/// The disk that a layer file is written to, and the boot that writes it.
#[derive(Clone, Copy)]
pub struct Destination<'s> {
    pub host: &'s Host,
    pub disk: &'s dyn Disk,
    pub identity: &'s Identity,
    pub limits: &'s Limits,
    pub tasks: &'s Tasks,
    /// Is told how long each write and sync took.
    pub layer_writes: &'s Throughput,
}

pub struct Output<'s> {
    to: Destination<'s>,
    written_metric: &'s Counter,
    hurried: Box<dyn Fn() -> bool + Send + Sync + 's>,
    allowance: Option<Allowance<'s>>,
    /// The room of a file that will replace others.
    replacing: Option<&'s Reservation>,
    number: u64,
    /// Made by the first write.
    files: Option<Files>,
    /// If set, it makes all writes to the layer file.
    behind: Option<WriteBehind>,
    resumable: bool,
    encoder: Encoder,
    buffer: Vec<u8>,
    written: u64,
    synced: u64,
    parity_written: u64,
}

#[derive(Clone)]
struct Files {
    layers: Arc<dyn File>,
    /// Has a stripe's record only once that stripe is synced.
    parity: Arc<dyn File>,
}

impl<'s> Output<'s> {
    pub fn new(
        to: Destination<'s>,
        number: u64,
        written_metric: &'s Counter,
        hurried: impl Fn() -> bool + Send + Sync + 's,
    ) -> Self {
        Self {
            to,
            written_metric,
            hurried: Box::new(hurried),
            allowance: None,
            replacing: None,
            number,
            files: None,
            behind: None,
            resumable: false,
            encoder: Encoder::new(to.identity.stripe, number, 0),
            buffer: Vec::new(),
            written: 0,
            synced: 0,
            parity_written: 0,
        }
    }

    /// Unless hurried, writes no faster than `earned` rises, plus the least rate.
    pub fn metered(self, earned: impl Fn() -> u64 + Send + Sync + 's) -> Self {
        let (earned_before, since) = (earned(), self.to.host.now());
        let (earned, is_lifted) = (Box::new(earned), Box::new(|| false));
        let allowance = Allowance { earned, earned_before, since, is_lifted, uncounted: 0 };
        Self { allowance: Some(allowance), ..self }
    }

    /// Lifts the limit of [`Self::metered`] while `is_lifted` says so. The rests after each sync remain.
    pub fn unless(mut self, is_lifted: impl Fn() -> bool + Send + Sync + 's) -> Self {
        if let Some(allowance) = &mut self.allowance {
            allowance.is_lifted = Box::new(is_lifted);
        }
        self
    }

    /// For a file that will replace others: what it takes meanwhile is not lost to the disk.
    pub fn replacing(self, room: &'s Reservation) -> Self {
        Self { replacing: Some(room), ..self }
    }

    /// For a large copy: has another thread do the writing, and keeps what is synced in a state
    /// that [`Self::take_over`] will find after a loss of power.
    pub fn make_resumable(&mut self) {
        self.resumable = true;
        self.behind = Some(WriteBehind::start(self.to.host, self.to.tasks));
    }

    fn is_ahead(&mut self) -> bool {
        let Some(allowance) = &mut self.allowance else { return false };
        let seconds = self.to.host.now().since(allowance.since).as_secs_f64();
        let least = seconds * self.to.limits.least_background_bytes_per_second as f64;
        let earned = (allowance.earned)() - allowance.earned_before;
        let excess = self.written.saturating_sub(least as u64 + earned + allowance.uncounted);
        if (allowance.is_lifted)() {
            allowance.uncounted += excess;
            return false;
        }
        excess > 0
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    /// Goes on, in place of a new file, with one that an earlier boot was writing. That is kept as
    /// far as it has parity records, which shows that it was synced.
    pub async fn take_over(&mut self, number: u64) -> io::Result<()> {
        let Destination { disk, identity, .. } = self.to;
        let layers = disk.open(&identity.layer_file(number)).await?;
        let parity = disk.open(&identity.parity_file(number)).await?;
        let whole_stripes = layers.size().await? / identity.stripe.stripe_bytes();
        let (mut next, mut record) = (Stripe::whole(identity.stripe, number, 0), Vec::new());
        record.resize(next.record_bytes(), 0);
        while next.number < whole_stripes
            && parity.read_at(next.record_offset(), &mut record).await.is_ok()
            && next.is_intact(&record)
        {
            next.number += 1;
        }
        self.number = number;
        self.rewind(Files { layers, parity }, next).await
    }

    /// Drops all but the first `length` bytes.
    pub async fn truncate(&mut self, length: u64) -> io::Result<()> {
        let files = match self.files.clone() {
            Some(files) if length < self.written => files,
            _ => {
                self.buffer.truncate((length - self.written) as usize);
                return Ok(());
            }
        };
        // The last stripe is written again, since its record is of more than it now holds.
        self.encoder.finish();
        self.sync(&files).await?;
        let shape = self.to.identity.stripe;
        let last = Stripe::whole(shape, self.number, length / shape.stripe_bytes());
        let (file, mut kept) = (self.layer_file(files.clone()), Vec::new());
        let read = file.read_checked(last.offset()..length, &mut kept).await;
        read.map_err(|_| io::ErrorKind::InvalidData)?;
        self.rewind(files, last).await?;
        self.buffer = kept;
        Ok(())
    }

    /// Cuts both files off where `next` starts.
    async fn rewind(&mut self, files: Files, next: Stripe) -> io::Result<()> {
        self.files = Some(files.clone());
        // The records go first, so that none outlives the bytes that it vouches for.
        files.parity.truncate(next.record_offset()).await?;
        synced(self.to.host, files.parity.sync().await).await;
        files.layers.truncate(next.offset()).await?;
        (self.written, self.synced) = (next.offset(), next.offset());
        self.parity_written = next.record_offset();
        self.encoder = Encoder::new(next.shape, self.number, next.number);
        self.buffer.clear();
        Ok(())
    }

    pub fn limits(&self) -> &Limits {
        self.to.limits
    }

    pub fn position(&self) -> u64 {
        self.written + self.buffer.len() as u64
    }

    /// The bytes that end at [`Self::position`]; only to be added to.
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.buffer
    }

    /// Writes the buffer out if it holds a step's worth.
    pub async fn spill(&mut self) -> io::Result<()> {
        let step = self.to.limits.step_bytes;
        if self.buffer.len() < step {
            return Ok(());
        }
        while self.is_ahead() && !(self.hurried)() {
            self.to.host.sleep(ALLOWANCE_TICK).await;
        }
        let start = self.written;
        // Whole steps only, so that no block of the disk is written twice.
        let files = self.write(self.buffer.len() / step * step).await?;
        let hurried = (self.hurried)();
        // The journal's writes then queue behind one step at most, and not behind all of a sync's.
        if self.behind.is_none() {
            files.layers.write_back(start..self.written);
        }
        let steps = if hurried { STEPS_PER_HURRIED_SYNC } else { STEPS_PER_SYNC };
        if self.written - self.synced >= steps * step as u64 {
            let host = self.to.host;
            let started = host.now();
            self.begin_sync(&files).await?;
            if !hurried {
                self.end_sync().await?;
                host.sleep(host.now().since(started).min(MAX_REST)).await;
            }
        }
        Ok(())
    }

    async fn write(&mut self, length: usize) -> io::Result<Files> {
        if let Some(room) = self.replacing {
            room.check_size(self.written + length as u64)?;
        }
        let files = match self.files.clone() {
            Some(files) => files,
            None => self.create().await?,
        };
        let started = self.to.host.now();
        if let Some(behind) = &self.behind {
            self.encoder.add(&self.buffer[..length]);
            let rest = self.buffer.split_off(length);
            let bytes = std::mem::replace(&mut self.buffer, rest);
            behind.write(files.layers.clone(), self.written, bytes).await;
        } else {
            files.layers.write_at(self.written, &self.buffer[..length]).await?;
            self.encoder.add(&self.buffer[..length]);
            self.buffer.drain(..length);
        }
        self.time_disk(length, started);
        self.written += length as u64;
        if let Some(room) = self.replacing {
            room.note_rewritten(self.written);
        }
        self.written_metric.inc_by(length as u64);
        Ok(files)
    }

    /// Writes that another thread makes take no time here, so they say nothing of the disk.
    fn time_disk(&self, bytes: usize, started: Instant) {
        if self.behind.is_none() {
            self.to.layer_writes.add(bytes as u64, self.to.host.now().since(started));
        }
    }

    async fn create(&mut self) -> io::Result<Files> {
        let Destination { disk, identity, .. } = self.to;
        let layers = disk.create(&identity.layer_file(self.number)).await?;
        match disk.create(&identity.parity_file(self.number)).await {
            Ok(parity) => {
                if self.resumable {
                    synced(self.to.host, disk.sync_names().await).await;
                }
                Ok(self.files.insert(Files { layers, parity }).clone())
            }
            Err(error) => {
                remove_layer_file(self.to.disk, self.to.identity, self.number).await;
                Err(error)
            }
        }
    }

    async fn sync(&mut self, files: &Files) -> io::Result<()> {
        self.begin_sync(files).await?;
        self.end_sync().await
    }

    /// Syncs the layer file, and then writes the records of the stripes that are now whole in it.
    /// If another thread does the writing, this does not wait for that.
    async fn begin_sync(&mut self, files: &Files) -> io::Result<()> {
        let (host, files, resumable) = (self.to.host.clone(), files.clone(), self.resumable);
        let records = self.encoder.take_records();
        let place = self.parity_written..self.parity_written + records.len() as u64;
        (self.synced, self.parity_written) = (self.written, place.end);
        self.written_metric.inc_by(records.len() as u64);
        let sync = async move {
            synced(&host, files.layers.sync().await).await;
            if !records.is_empty() {
                files.parity.write_at(place.start, &records).await?;
                match resumable {
                    true => synced(&host, files.parity.sync().await).await,
                    false => files.parity.write_back(place),
                }
            }
            Ok(())
        };
        if let Some(behind) = &mut self.behind {
            return behind.begin_sync(Box::pin(sync)).await;
        }
        let started = self.to.host.now();
        sync.await.inspect(|()| self.time_disk(0, started))
    }

    async fn end_sync(&mut self) -> io::Result<()> {
        match &mut self.behind {
            Some(behind) => behind.end_sync().await,
            None => Ok(()),
        }
    }

    /// Makes the files' contents durable. `Store::install` does the same for their names.
    pub async fn finish(&mut self) -> io::Result<Arc<LayerFile>> {
        let files = self.write(self.buffer.len()).await?;
        self.encoder.finish();
        self.sync(&files).await?;
        synced(self.to.host, files.parity.sync().await).await;
        Ok(self.layer_file(files))
    }

    fn layer_file(&self, files: Files) -> Arc<LayerFile> {
        let layers = (files.layers, self.written);
        LayerFile::new(self.to.identity, self.number, layers, Some(files.parity))
    }

    /// Removes a file that will not be installed.
    pub async fn discard(self) {
        if self.files.is_some() {
            remove_layer_file(self.to.disk, self.to.identity, self.number).await;
        }
    }
}

/// Removes a layer file and its parity file. One that stays is removed at the next start.
pub async fn remove_layer_file(disk: &dyn Disk, identity: &Identity, number: u64) {
    disk.remove(&identity.layer_file(number)).await.ok();
    disk.remove(&identity.parity_file(number)).await.ok();
}
