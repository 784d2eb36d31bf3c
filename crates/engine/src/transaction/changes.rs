//! Recording a transaction's changes for the change log (`crate::changes`).
//!
//! The newest changes are a run in memory, which the commit carries to the applier. A run that grows
//! long becomes a row of a tree of the transaction's own. From then on it is spilled, staged and
//! logged ahead like any other write, so a transaction of any size hands the applier little.

use std::collections::BTreeMap;

use super::Transaction;
use crate::changes::{Change, Description, Overflow, Recorded, Run};
use crate::commit::RowKey;
use crate::tree::Hint;
use crate::{Error, Result, TreeId};

/// A run goes to the overflow at this size.
const RUN_BYTES: usize = 256 << 10;
/// The room with which a transaction's first run starts.
const FIRST_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct Recording {
    recorded: Option<Box<Recorded>>,
    /// The trees whose increments are to be recorded. A tree's last entry has its newest description.
    incremented: Vec<(TreeId, Description)>,
    /// Set if a rollback to a savepoint could not read a run back. The transaction cannot commit then.
    failure: Option<Box<Error>>,
}

/// How far a transaction had recorded at a savepoint.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Mark {
    overflow_runs: u32,
    overflow_bytes: u64,
    descriptions: u32,
    change_bytes: u32,
    incremented: u32,
}

impl Recording {
    #[inline]
    pub fn mark(&self) -> Mark {
        let incremented = self.incremented.len() as u32;
        let Some(recorded) = &self.recorded else { return Mark { incremented, ..Mark::default() } };
        Mark {
            overflow_runs: recorded.overflow.map_or(0, |it| it.runs),
            overflow_bytes: recorded.overflow.map_or(0, |it| it.bytes),
            descriptions: recorded.descriptions.len() as u32,
            change_bytes: recorded.changes.len() as u32,
            incremented,
        }
    }

    #[inline]
    pub fn memory(&self) -> usize {
        self.recorded.as_ref().map_or(0, |recorded| recorded.bytes())
    }

    /// Takes what the commit is to carry.
    #[inline]
    pub fn finish(&mut self) -> Result<Option<Box<Recorded>>> {
        match &self.failure {
            Some(error) => Err(**error),
            None => Ok(self.recorded.take().filter(|recorded| !recorded.is_empty())),
        }
    }

    #[inline]
    pub fn clear(&mut self) {
        (self.recorded, self.failure) = (None, None);
        self.incremented.clear();
    }

    #[inline]
    pub fn description_of_increments(&self, tree: TreeId) -> Option<&Description> {
        self.incremented.iter().rfind(|it| it.0 == tree).map(|it| &it.1)
    }
}

impl Transaction {
    /// Adds a change, which the caller has just made, to what the commit puts in the change log.
    #[inline]
    pub async fn record(&mut self, description: &Description, change: Change<'_>) -> Result<()> {
        let start = || Recorded { changes: Vec::with_capacity(FIRST_BYTES), ..Recorded::default() };
        let recorded = self.recording.recorded.get_or_insert_with(|| Box::new(start()));
        recorded.push(description, change);
        // The next run would begin with this description too, so a long one is no reason to end this one.
        if recorded.bytes() - description.len() >= RUN_BYTES.min(self.client.engine().spill_bytes())
        {
            Box::pin(self.move_run_to_overflow()).await?;
        }
        Ok(())
    }

    /// Has each row of `tree` that the transaction only increments recorded as one update, without
    /// its old value. That is done once the sum is known: at the commit, or when the tree is dropped.
    #[inline]
    pub fn record_increments(&mut self, tree: TreeId, description: &Description) {
        if self.recording.description_of_increments(tree) != Some(description) {
            self.recording.incremented.push((tree, description.clone()));
        }
    }

    /// Whether it has increments in `tree` whose sums are still to be recorded.
    pub fn has_unrecorded_increments(&self, tree: TreeId) -> bool {
        self.recording.description_of_increments(tree).is_some()
    }

    /// The trees in which it may have such increments, each with the description that they would get.
    pub fn incremented_trees(&self) -> BTreeMap<TreeId, Description> {
        self.recording.incremented.iter().cloned().collect()
    }

    /// Records what a row's increments come to, unless that was done when its tree was dropped.
    pub(super) async fn record_sum(&mut self, row: RowKey<'_>, sum: &[u8]) -> Result<()> {
        let Some(description) = self.recording.description_of_increments(row.tree).cloned() else {
            return Ok(());
        };
        // A tree that the transaction made takes no increments, so this write can only be a drop.
        if self.writes.has(RowKey::new(TreeId::DOOMED, &row.tree.key()), u32::MAX)? {
            return Ok(());
        }
        self.record(&description, Change::Update { old: None, new: (row.key, sum) }).await
    }

    async fn move_run_to_overflow(&mut self) -> Result<()> {
        let known = self.recording.recorded.as_ref().and_then(|recorded| recorded.overflow);
        let Overflow { tree, runs, bytes } = match known {
            Some(overflow) => overflow,
            None => Overflow { tree: self.create_buffered_tree().await?, runs: 0, bytes: 0 },
        };
        let recorded = self.recording.recorded.as_ref().expect("it has a run");
        let (mut run, bytes) = (Vec::new(), bytes + recorded.bytes() as u64);
        recorded.encode_run(&mut Vec::new(), &mut run);
        self.buffer(RowKey::new(tree, &runs.to_be_bytes()), Some(&run), Hint::default())?;
        let overflow = Some(Overflow { tree, runs: runs + 1, bytes });
        self.recording.recorded = Some(Box::new(Recorded { overflow, ..Recorded::default() }));
        Ok(())
    }

    /// Forgets the changes since `mark`. Call it before the writes are undone: the run that was in
    /// memory at the mark may be among them.
    pub(super) fn undo_recording(&mut self, mark: Mark) {
        self.recording.incremented.truncate(mark.incremented as usize);
        if let Err(error) = self.bring_back_run(mark) {
            self.recording.failure = Some(Box::new(error));
            self.recording.recorded = None;
        }
        if let Some(recorded) = &mut self.recording.recorded {
            recorded.changes.truncate(mark.change_bytes as usize);
            recorded.changes.shrink_to(2 * RUN_BYTES);
            recorded.descriptions.truncate(mark.descriptions as usize);
            recorded.description_bytes = recorded.descriptions.iter().map(|it| it.len()).sum();
        }
    }

    fn bring_back_run(&mut self, mark: Mark) -> Result<()> {
        let Mark { overflow_runs: runs, overflow_bytes: bytes, .. } = mark;
        let Some(recorded) = &mut self.recording.recorded else { return Ok(()) };
        let Some(Overflow { tree, .. }) = recorded.overflow.filter(|it| it.runs > runs) else {
            return Ok(());
        };
        let stored = self.writes.find(RowKey::new(tree, &runs.to_be_bytes()), u32::MAX)?;
        let stored = stored.and_then(|it| it.value).expect("the overflow's runs stay buffered");
        let run = Run::of_overflow(&stored)?;
        recorded.descriptions = run.descriptions.iter().map(|&it| it.into()).collect();
        recorded.changes = run.changes.to_vec();
        recorded.overflow = (runs > 0).then_some(Overflow { tree, runs, bytes });
        Ok(())
    }
}
