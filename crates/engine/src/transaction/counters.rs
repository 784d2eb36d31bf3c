//! Durable counters that no rollback turns back.
//!
//! The writer logs a value some steps ahead, and hands out the steps up to it from memory. Whoever
//! gets one depends on that commit (R2), so no value that a client saw is given out again.

use std::sync::Arc;

use ledgerline_log::Malformed;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::Transaction;
use crate::commit::{Commit, CommitNumber, RowKey, Writer, Writes};
use crate::tree::Hint;
use crate::{Padded, Result, TreeId};

/// A failover skips at most the steps logged ahead. They double with use, between these. From the
/// second on, the next stride is logged a whole stride early, so that nobody waits for it.
const STEPS_AHEAD: [u32; 2] = [32, 1024];
const SHARDS: usize = 16;

/// The state of a sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counter {
    pub last: i64,
    pub called: bool,
}

/// The counters that a term has used.
#[derive(Default)]
pub(crate) struct Sequences([Padded<Mutex<FxHashMap<u64, Sequence>>>; SHARDS]);

#[derive(Default)]
struct Sequence {
    current: Option<Counter>,
    /// Steps that `commit` still covers.
    covered: u32,
    stride: u32,
    /// The commit that covers the current value.
    commit: CommitNumber,
    /// A later commit, and the number of steps that it covers beyond those.
    further: Option<(CommitNumber, u32)>,
    /// Whether some transaction has dropped it. Logging its position could then bring it back.
    may_be_dropped: bool,
}

impl Sequences {
    fn shard(&self, id: u64) -> &Mutex<FxHashMap<u64, Sequence>> {
        &self.0[id as usize % SHARDS]
    }
}

impl Writer {
    /// Logs the counters' exact positions, so that the next term skips nothing. Gives the last commit
    /// that this took.
    ///
    /// No step is covered from then on, so whoever takes another logs ahead again, in a later commit.
    pub(crate) fn return_unused_steps(self: &Arc<Self>) -> Option<CommitNumber> {
        let mut last = None;
        for shard in &self.sequences.0 {
            let (mut shard, mut writes) = (shard.lock(), Vec::new());
            for (id, sequence) in shard.iter_mut().filter(|(_, it)| !it.may_be_dropped) {
                let is_ahead = sequence.covered > 0 || sequence.further.is_some();
                writes.extend(sequence.current.filter(|_| is_ahead).map(|at| (*id, at)));
                (sequence.covered, sequence.stride, sequence.further) = (0, 0, None);
            }
            if !writes.is_empty() {
                writes.sort_unstable_by_key(|(id, _)| *id);
                last = log(self, &writes).ok().or(last);
            }
        }
        last
    }
}

impl Transaction {
    /// Steps a durable counter outside the transaction. `step` gets `None` for a counter never set,
    /// returns `None` when exhausted, and must be pure: it is also run ahead.
    pub async fn next_counter(
        &mut self,
        id: u64,
        step: impl Fn(Option<Counter>) -> Option<i64> + Send,
    ) -> Result<Option<i64>> {
        let handle = self.writer()?.clone();
        let step = move |from| step(from).map(|last| Counter { last, called: true });
        let mut stored = None;
        if !handle.sequences.shard(id).lock().contains_key(&id) {
            stored = Box::pin(self.read_stored(id)).await?;
        }
        if !handle.has_room() {
            Box::pin(self.client.unless_cancelled(handle.admit())).await??;
        }
        let mut shard = handle.sequences.shard(id).lock();
        let sequence =
            shard.entry(id).or_insert(Sequence { current: stored, ..Sequence::default() });
        let next = step(sequence.current);
        if let Some(next) = next {
            let is_busy = sequence.stride == STEPS_AHEAD[1];
            if sequence.further.is_none() && (sequence.covered == 0 || is_busy) {
                let stride = (sequence.stride * 2).clamp(STEPS_AHEAD[0], STEPS_AHEAD[1]);
                let steps = 1..sequence.covered + stride;
                let ahead = steps.fold(next, |at, _| step(Some(at)).unwrap_or(at));
                sequence.further = Some((log(&handle.writer, &[(id, ahead)])?, stride));
                sequence.stride = stride;
            }
            if let Some(further) = sequence.further.take_if(|_| sequence.covered == 0) {
                (sequence.commit, sequence.covered) = further;
            }
            sequence.covered -= 1;
            sequence.current = Some(next);
        }
        self.seen.add_commit(sequence.commit);
        Ok(next.map(|next| next.last))
    }

    /// Sets a counter, outside the transaction. Call this too when the counter's `step` changes.
    pub async fn set_counter(&mut self, id: u64, to: Counter) -> Result<()> {
        let handle = self.writer()?.clone();
        self.client.unless_cancelled(handle.admit()).await??;
        let mut shard = handle.sequences.shard(id).lock();
        let commit = log(&handle.writer, &[(id, to)])?;
        shard.insert(id, Sequence { current: Some(to), commit, ..Sequence::default() });
        self.seen.add_commit(commit);
        Ok(())
    }

    /// Reads a counter without stepping it. A replica sees the value that was logged ahead.
    pub async fn read_counter(&mut self, id: u64) -> Result<Option<Counter>> {
        if let Some(writer) = &self.writer
            && let Some(sequence) = writer.sequences.shard(id).lock().get(&id)
        {
            self.seen.add_commit(sequence.commit);
            return Ok(sequence.current);
        }
        self.read_stored(id).await
    }

    /// Deletes a counter when the transaction commits. The id must not be used again.
    pub async fn drop_counter(&mut self, id: u64) -> Result<()> {
        if let Some(sequence) = self.writer()?.sequences.shard(id).lock().get_mut(&id) {
            sequence.may_be_dropped = true;
        }
        self.write_unlocked(TreeId::COUNTERS, &id.to_be_bytes(), None).await
    }

    async fn read_stored(&mut self, id: u64) -> Result<Option<Counter>> {
        let (latest, key) = (self.latest()?, id.to_be_bytes());
        let stored = self.read_committed(&latest, RowKey::new(TreeId::COUNTERS, &key)).await?;
        match stored.as_deref().map(<[u8]>::split_first_chunk) {
            None => Ok(None),
            Some(Some((last, &[called]))) => {
                Ok(Some(Counter { last: i64::from_le_bytes(*last), called: called != 0 }))
            }
            Some(_) => Err(Malformed("counter").into()),
        }
    }
}

fn log(writer: &Arc<Writer>, counters: &[(u64, Counter)]) -> Result<CommitNumber> {
    let mut writes = Writes::default();
    for (id, counter) in counters {
        let value = [&counter.last.to_le_bytes()[..], &[counter.called.into()]].concat();
        writes.push(
            RowKey::new(TreeId::COUNTERS, &id.to_be_bytes()),
            Some(&value),
            Hint::default(),
        );
    }
    writer.order(Commit::new(writes))
}
