//! Writes a layer file in small synced steps, so that the journal's fsync never queues behind much.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{Counter, File};

use super::LayerFile;
use crate::Limits;
use crate::files::synced;
use crate::store::Store;

const STEPS_PER_SYNC: u64 = 4;
/// Work that has fallen behind syncs less often, and does not rest.
const STEPS_PER_HURRIED_SYNC: u64 = 32;
/// After each sync the disk is left to the journal for as long as the sync took, up to this. So the
/// busier the disk is, the less of it background work takes.
const MAX_REST: Duration = Duration::from_millis(20);

pub struct Output<'s> {
    store: &'s Store,
    written_metric: &'s Counter,
    hurried: Box<dyn Fn() -> bool + Send + Sync + 's>,
    number: u64,
    /// Made by the first write.
    file: Option<Arc<dyn File>>,
    buffer: Vec<u8>,
    written: u64,
    synced: u64,
}

impl<'s> Output<'s> {
    pub fn new(
        store: &'s Store,
        written_metric: &'s Counter,
        hurried: impl Fn() -> bool + Send + Sync + 's,
    ) -> Self {
        Self {
            store,
            written_metric,
            hurried: Box::new(hurried),
            number: store.new_file_number(),
            file: None,
            buffer: Vec::new(),
            written: 0,
            synced: 0,
        }
    }

    pub fn limits(&self) -> &Limits {
        &self.store.limits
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
        let step = self.store.limits.step_bytes;
        if self.buffer.len() < step {
            return Ok(());
        }
        // Whole steps only, so that no block of the disk is written twice.
        let file = self.write(self.buffer.len() / step * step).await?;
        let hurried = (self.hurried)();
        let steps = if hurried { STEPS_PER_HURRIED_SYNC } else { STEPS_PER_SYNC };
        if self.written - self.synced >= steps * step as u64 {
            let host = &self.store.host;
            let started = host.now();
            synced(host, file.sync().await).await;
            self.synced = self.written;
            if !hurried {
                host.sleep(host.now().since(started).min(MAX_REST)).await;
            }
        }
        Ok(())
    }

    async fn write(&mut self, length: usize) -> io::Result<Arc<dyn File>> {
        let file = match self.file.clone() {
            Some(file) => file,
            None => self.store.disk.create(&self.store.identity.layer_file(self.number)).await?,
        };
        self.file = Some(file.clone());
        file.write_at(self.written, &self.buffer[..length]).await?;
        self.written += length as u64;
        self.written_metric.inc_by(length as u64);
        self.buffer.drain(..length);
        Ok(file)
    }

    /// Makes the file's contents durable. [`Store::install`] does the same for its name.
    pub async fn finish(&mut self) -> io::Result<Arc<LayerFile>> {
        let handle = self.write(self.buffer.len()).await?;
        synced(&self.store.host, handle.sync().await).await;
        Ok(Arc::new(LayerFile { number: self.number, handle, bytes: self.written }))
    }

    /// Removes a file that will not be installed.
    pub async fn discard(self) {
        if self.file.is_some() {
            self.store.remove_layer_file(self.number).await;
        }
    }
}
