//! Installing layers: the one way in which a segment's layers change, on disk and then in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use ledgerline_protocol::SegmentId;

use super::{Known, Store};
use crate::format::files::{replace_small, synced};
use crate::format::manifest::{FramePlace, Manifest, StoredLayer};
use crate::layer::{Layer, LayerFile};
use crate::room::LayerSizes;
use crate::segment::Segment;
use crate::segment::stack::Stack;

/// New layers, for each of some segments.
pub type Additions = Vec<(Arc<Segment>, Vec<Arc<Layer>>)>;

/// The stacks that some segments will have, once the manifest says so.
type NewStacks<'a> = BTreeMap<SegmentId, (&'a Arc<Segment>, Arc<Stack>)>;

/// Holds what the manifest on disk says.
pub(super) struct Installed {
    replay_from: FramePlace,
    /// Includes every file that an assigned segment reads from.
    files: BTreeSet<u64>,
    /// Each damaged layer's file and offset.
    damaged: BTreeSet<(u64, u64)>,
}

impl Installed {
    pub(super) fn of(manifest: &Manifest) -> Self {
        let layers = || manifest.segments.iter().flat_map(|(_, layers)| layers);
        Self {
            replay_from: manifest.replay_from,
            files: layers().map(|layer| layer.file).collect(),
            damaged: layers().filter(|it| it.damaged).map(|it| (it.file, it.offset)).collect(),
        }
    }

    pub(super) fn first_unused_file(&self) -> u64 {
        self.files.last().map_or(1, |last| last + 1)
    }
}

impl Store {
    pub async fn is_installed(&self, file: u64) -> bool {
        self.installed.lock().await.files.contains(&file)
    }

    /// Removes what a flush, merge or copy of an earlier boot left behind, except the files `kept`.
    /// Only at start.
    pub async fn remove_stray_files(&self, kept: &[u64]) -> io::Result<()> {
        let installed = self.installed.lock().await;
        self.next_file.fetch_max(kept.iter().max().map_or(0, |last| last + 1), SeqCst);
        for name in self.disk.list().await? {
            let number = self.identity.layer_file_number(&name);
            if number.is_some_and(|it| !installed.files.contains(&it) && !kept.contains(&it)) {
                self.disk.remove(&name).await?;
            } else if self.identity.has_filters_in(&name) && !self.has_layers_for_filters(&name) {
                // The layers may grow past it in this boot, so it must not come back after a loss of power.
                self.disk.remove(&name).await?;
                synced(&self.host, self.disk.sync_names().await).await;
            }
        }
        self.measure();
        Ok(())
    }

    /// Saved filters that are ahead of their segment's layers have outlasted a return to older files. The
    /// log may then go on differently, and they would lack its keys (R14).
    fn has_layers_for_filters(&self, name: &str) -> bool {
        let Some((id, upto)) = self.identity.filter_file_of(name) else { return false };
        let is_its = |segment: &Arc<Segment>| segment.id == id && upto <= segment.stack().upto();
        self.segments().values().any(is_its) && !self.known().history.is_annulled(upto)
    }

    /// Adds layers to their segments, and moves the journal's start to `replay_from`, in one atomic
    /// step. Files that no segment needs any more are removed; after an error, the new ones.
    pub async fn install(
        &self,
        additions: Additions,
        replay_from: Option<FramePlace>,
    ) -> io::Result<()> {
        let mut installed = self.installed.lock().await;

        // The manifest may name a file only once the file's name is on disk.
        let new_layers = additions.iter().flat_map(|(_, layers)| layers);
        let mut files: BTreeSet<u64> = new_layers.map(|layer| layer.file.number).collect();
        if !files.is_empty() {
            synced(&self.host, self.disk.sync_names().await).await;
        }

        // Replacing the manifest is the step that takes effect. Layers that would leave a gap in
        // their segment are left out of it.
        let changed: NewStacks = (additions.iter())
            .filter_map(|(it, new)| Some((it.id, (it, Arc::new(it.stack().with(new)?)))))
            .collect();
        let manifest = self.next_manifest(&changed, replay_from.unwrap_or(installed.replay_from));
        assert!(
            manifest.replay_from.position >= installed.replay_from.position,
            "replay must not start at a frame that has been released"
        );
        let name = self.identity.manifest_file();
        let outcome = replace_small(&self.host, &*self.disk, &name, &manifest).await;

        files.append(&mut installed.files);
        let mut replaced = self.files_in_use();
        if let Ok(&bytes) = outcome.as_ref() {
            *installed = Installed::of(&manifest);
            self.room.note_manifest(bytes);
            self.metrics.manifest_written.inc_by(bytes);
            self.adopt(&manifest, changed);
        } else {
            // A segment that is no longer assigned is not loaded, whatever the manifest says. So a
            // full disk can be drained, though it has no room for a new manifest.
            installed.files = self.files_in_use().into_keys().collect();
        }

        // Whichever files were new or old, and are not installed now, can go.
        assert!(
            self.files_in_use().keys().all(|number| installed.files.contains(number)),
            "no segment may read from a file that is not installed"
        );
        files.retain(|number| !installed.files.contains(number));
        drop(installed);
        for &number in &files {
            self.remove_layer_file(number).await;
        }
        replaced.retain(|number, _| files.contains(number));
        if self.room.can_wait_for(replaced.values().map(|file| file.bytes).sum()) {
            for file in replaced.values() {
                file.free_through(&self.removed_files);
            }
        }
        drop(replaced);
        self.files_changed.notify_one();
        outcome.map(drop)
    }

    /// Writes the manifest again, unless it already says which layers are damaged.
    pub async fn record_damage(&self) -> io::Result<()> {
        let is_recorded = {
            let installed = self.installed.lock().await;
            let stacks = Vec::from_iter(self.segments().values().map(|it| it.stack()));
            let mut layers = stacks.iter().flat_map(|stack| stack.layers());
            layers.all(|layer| layer.is_damaged() == installed.damaged.contains(&layer.id()))
        };
        if is_recorded { Ok(()) } else { self.install(Vec::new(), None).await }
    }

    fn next_manifest(&self, changed: &NewStacks<'_>, replay_from: FramePlace) -> Manifest {
        for (segment, stack) in changed.values() {
            assert!(stack.upto() >= segment.stack().upto(), "new layers must cover the old ones");
        }
        let stored = |segment: &Arc<Segment>| match changed.get(&segment.id) {
            Some((_, stack)) => (segment.id, stored_layers(stack)),
            None => (segment.id, stored_layers(&segment.stack())),
        };
        let Known { durable, digest, floor, .. } = self.known();
        let position = self.ring.lock().position();
        // In this order, so that the orders are no older than the segments.
        let segments = self.segments().values().map(stored).collect();
        let hard_state = self.orders_generation.load(SeqCst);
        Manifest {
            generation: self.manifest_generation() + 1,
            durable,
            digest,
            floor,
            replay_from,
            position,
            hard_state,
            segments,
        }
    }

    /// Makes memory agree with a manifest that is now on disk.
    fn adopt(&self, manifest: &Manifest, changed: NewStacks<'_>) {
        let replaced = self.manifest_generation.swap(manifest.generation, SeqCst);
        assert_eq!(replaced + 1, manifest.generation, "only one manifest is written at a time");
        for (segment, stack) in changed.into_values() {
            segment.set_stack(stack);
        }
        self.ring.lock().release_before(manifest.replay_from);
        self.measure();
        self.journal_freed.notify_one();
        self.stacks_changed.notify_one();
    }

    /// Returns the files that hold some layer of an assigned segment, by their numbers.
    fn files_in_use(&self) -> BTreeMap<u64, Arc<LayerFile>> {
        let stacks: Vec<_> = self.segments().values().map(|it| it.stack()).collect();
        let mut files = BTreeMap::new();
        for layer in stacks.iter().flat_map(|stack| stack.layers()) {
            files.entry(layer.file.number).or_insert_with(|| layer.file.clone());
        }
        files
    }

    fn measure(&self) {
        let mut files = BTreeMap::new();
        let mut layers = 0;
        for segment in self.segments().values() {
            let stack = segment.stack();
            layers += stack.layers().len();
            files.extend(stack.layers().iter().map(|layer| (layer.file.number, layer.file.bytes)));
        }
        let live_bytes = self.segments().values().map(|segment| segment.stack().bytes()).sum();
        let file_bytes = files.values().sum();
        self.room.note_layers(LayerSizes { count: layers as u64, live_bytes, file_bytes });
        self.metrics.live_bytes.set(live_bytes as i64);
        self.metrics.layers.set(layers as i64);
        self.metrics.layer_file_bytes.set(file_bytes as i64);
        self.metrics.journal_used_bytes.set(self.ring.lock().used() as i64);
    }
}

fn stored_layers(stack: &Stack) -> Vec<StoredLayer> {
    let stored = |it: &Arc<Layer>| StoredLayer {
        file: it.file.number,
        offset: it.offset,
        info: it.info.clone(),
        damaged: it.is_damaged(),
    };
    stack.layers().iter().map(stored).collect()
}
