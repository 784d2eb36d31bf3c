//! Durable counters that no rollback turns back.
//!
//! The writer logs a value some steps ahead, and hands out the steps up to it from memory. Whoever
//! gets one depends on that commit (R2), so no value that a client saw is given out again.
//!
//! A replica shows the value that was logged ahead. A writer that ends in order gives its unused steps back,
//! and notes in a second row what replicas were showing. They show that until the next writer logs past it.

use std::sync::Arc;

use ledgerline_log::Malformed;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::Transaction;
use crate::commit::{Commit, CommitNumber, RowKey, Writer, Writes};
use crate::tree::Hint;
use crate::{Padded, Result, Snapshot, TreeId};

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

/// Tells the values that were drawn before a counter was set from those that were drawn after.
#[derive(Clone, Copy, Default)]
pub struct StepMark(CommitNumber);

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
    /// The last value that this term has logged ahead.
    ahead: Option<Counter>,
    /// The steps that were given back, and that nothing has been logged past since.
    returned: u32,
    /// Whether some transaction has dropped it. Logging its position could then bring it back.
    may_be_dropped: bool,
    /// How many of the values up to `current` have been drawn since it was last set, stored or shown. Only
    /// those can be given back: whoever was shown a position counts on all later values being past it.
    unshown: usize,
    /// The commit that last set it in this term.
    set_by: CommitNumber,
    /// The last values up to `current`, newest first, if they have been given back and are to be drawn again.
    unused: Vec<i64>,
}

/// The second row of a counter whose unused steps were given back.
struct Returned {
    /// The row means nothing unless the counter is still here, since a build that does not know it may have moved on.
    at: Counter,
    ahead: Counter,
    steps: u32,
}

impl Counter {
    fn encode(self) -> Vec<u8> {
        [&self.last.to_le_bytes()[..], &[self.called.into()]].concat()
    }

    fn decode(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (last, rest) = bytes.split_first_chunk()?;
        let (&called, rest) = rest.split_first()?;
        Some((Self { last: i64::from_le_bytes(*last), called: called != 0 }, rest))
    }
}

impl Returned {
    fn key(id: u64) -> Vec<u8> {
        [&id.to_be_bytes()[..], &[1]].concat()
    }

    fn encode(&self) -> Vec<u8> {
        [self.at.encode(), self.ahead.encode(), self.steps.to_le_bytes().to_vec()].concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (at, rest) = Counter::decode(bytes)?;
        let (ahead, rest) = Counter::decode(rest)?;
        let steps = u32::from_le_bytes(rest.try_into().ok()?);
        Some(Self { at, ahead, steps: steps.min(2 * STEPS_AHEAD[1]) })
    }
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
            let (mut shard, mut returns) = (shard.lock(), Vec::new());
            for (id, sequence) in shard.iter_mut().filter(|(_, it)| !it.may_be_dropped) {
                let steps = sequence.covered + sequence.further.map_or(0, |(_, steps)| steps);
                if let Some((at, ahead)) =
                    sequence.current.zip(sequence.ahead).filter(|_| steps > 0)
                {
                    sequence.returned = steps;
                    returns.push((*id, Returned { at, ahead, steps }));
                }
                (sequence.covered, sequence.stride, sequence.further) = (0, 0, None);
            }
            if !returns.is_empty() {
                returns.sort_unstable_by_key(|(id, _)| *id);
                let mut writes = Writes::default();
                for (id, returned) in returns {
                    write(&mut writes, &id.to_be_bytes(), Some(&returned.at.encode()));
                    write(&mut writes, &Returned::key(id), Some(&returned.encode()));
                }
                last = self.order(Commit::new(writes)).ok().or(last);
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
        let (mut stored, mut returned) = (None, None);
        if !handle.sequences.shard(id).lock().contains_key(&id) {
            (stored, returned) = Box::pin(self.read_stored(id)).await?;
        }
        if !handle.has_room() {
            Box::pin(self.client.unless_cancelled(handle.admit())).await??;
        }
        self.client.counters_seen_ahead().lock().remove(&id);
        let mut shard = handle.sequences.shard(id).lock();
        let returned = returned.map_or(0, |it| it.steps);
        let sequence = shard.entry(id).or_insert(Sequence {
            current: stored,
            returned,
            ..Sequence::default()
        });
        if let Some(unused) = sequence.unused.pop() {
            self.seen.add_commit(sequence.commit);
            return Ok(Some(unused));
        }
        let next = step(sequence.current);
        if let Some(next) = next {
            let is_busy = sequence.stride == STEPS_AHEAD[1];
            if sequence.further.is_none() && (sequence.covered == 0 || is_busy) {
                let stride = (sequence.stride * 2).clamp(STEPS_AHEAD[0], STEPS_AHEAD[1]);
                let wanted = sequence.covered + stride.max(sequence.returned) - 1;
                let (ahead, distance) = look_ahead(next, wanted, |at| step(Some(at)));
                let steps = (distance + 1).saturating_sub(sequence.covered);
                if steps > 0 {
                    let commit = log(&handle.writer, id, ahead, sequence.returned > 0)?;
                    (sequence.further, sequence.ahead) = (Some((commit, steps)), Some(ahead));
                    sequence.returned = 0;
                }
                // Near its end a counter is not busy, or every draw would look ahead in vain.
                sequence.stride = if distance < wanted { 0 } else { stride };
            }
            if let Some(further) = sequence.further.take_if(|_| sequence.covered == 0) {
                (sequence.commit, sequence.covered) = further;
            }
            sequence.covered -= 1;
            (sequence.current, sequence.unshown) = (Some(next), sequence.unshown.saturating_add(1));
        }
        self.seen.add_commit(sequence.commit);
        Ok(next.map(|next| next.last))
    }

    /// Call straight after drawing a value that may be given back.
    #[inline]
    pub fn step_mark(&self) -> StepMark {
        StepMark(self.seen.commit)
    }

    /// Has a value that this transaction drew, and that nobody has seen or stored, drawn again. Give several
    /// back newest first. It does nothing if a later one is in use, so values are still drawn in order.
    pub fn give_back_step(
        &self,
        id: u64,
        (value, mark): (i64, StepMark),
        step: impl Fn(Option<Counter>) -> Option<i64>,
    ) {
        let Some(writer) = &self.writer else { return };
        let mut shard = writer.sequences.shard(id).lock();
        let Some(sequence) = shard.get_mut(&id).filter(|it| it.unused.len() < it.unshown) else {
            return;
        };
        let position = Some(Counter { last: value, called: true });
        let is_newest = match sequence.unused.last() {
            Some(&following) => step(position) == Some(following),
            None => sequence.current == position,
        };
        // If the counter has been set back since, this value may now be another's.
        if is_newest && mark.0 >= sequence.set_by {
            sequence.unused.push(value);
        }
    }

    /// Sets a counter, outside the transaction. Call this too when the counter's `step` changes.
    pub async fn set_counter(&mut self, id: u64, to: Counter) -> Result<()> {
        let handle = self.writer()?.clone();
        self.client.unless_cancelled(handle.admit()).await??;
        let mut shard = handle.sequences.shard(id).lock();
        let commit = log(&handle.writer, id, to, true)?;
        self.client.counters_seen_ahead().lock().remove(&id);
        shard.insert(
            id,
            Sequence { current: Some(to), commit, set_by: commit, ..Sequence::default() },
        );
        self.seen.add_commit(commit);
        Ok(())
    }

    /// Reads a counter without stepping it. A replica sees the value that was logged last.
    pub async fn read_counter(&mut self, id: u64) -> Result<Option<Counter>> {
        self.read_position(id, false).await
    }

    async fn read_position(&mut self, id: u64, is_shown: bool) -> Result<Option<Counter>> {
        if let Some(writer) = &self.writer
            && let Some(sequence) = writer.sequences.shard(id).lock().get_mut(&id)
        {
            if is_shown {
                sequence.unshown = 0;
                sequence.unused.clear();
            }
            self.seen.add_commit(sequence.commit);
            return Ok(sequence.current);
        }
        Ok(self.read_stored(id).await?.0)
    }

    /// Reads a counter for a client to see. It goes back only if it is set, so a client that has seen it on
    /// a replica goes on seeing what was logged ahead when its node becomes the writer, until it steps or sets it.
    pub async fn show_counter(&mut self, id: u64) -> Result<Option<Counter>> {
        if self.writer.is_none() {
            self.client.counters_seen_ahead().lock().insert(id);
        } else if !self.client.counters_seen_ahead().lock().contains(&id) {
            return self.read_position(id, true).await;
        }
        let (stored, returned) = self.read_stored(id).await?;
        Ok(returned.map(|it| it.ahead).or(stored))
    }

    /// Reads what was logged of a counter in a snapshot. No row of that has drawn a later value.
    pub async fn counter_in(&mut self, snapshot: &Snapshot, id: u64) -> Result<Option<Counter>> {
        let stored = self.get(snapshot, TreeId::COUNTERS, &id.to_be_bytes()).await?;
        let decode =
            |bytes: &[u8]| Counter::decode(bytes).map(|it| it.0).ok_or(Malformed("counter"));
        Ok(stored.as_deref().map(decode).transpose()?)
    }

    /// Whether a counter may have gone back since a snapshot. The writer knows that it has not while the
    /// snapshot has the commit that covers its value. Comparing the logged values would not tell, since a
    /// counter that starts again logs the same ones.
    pub fn may_have_set_counter(&self, snapshot: &Snapshot, id: u64) -> bool {
        let Some(writer) = &self.writer else { return true };
        let shard = writer.sequences.shard(id).lock();
        shard.get(&id).is_some_and(|sequence| sequence.commit > snapshot.overlay().last_commit())
    }

    /// Deletes a counter when the transaction commits. The id must not be used again.
    pub async fn drop_counter(&mut self, id: u64) -> Result<()> {
        if let Some(sequence) = self.writer()?.sequences.shard(id).lock().get_mut(&id) {
            sequence.may_be_dropped = true;
        }
        self.write_unlocked(TreeId::COUNTERS, &Returned::key(id), None).await?;
        self.write_unlocked(TreeId::COUNTERS, &id.to_be_bytes(), None).await
    }

    async fn read_stored(&mut self, id: u64) -> Result<(Option<Counter>, Option<Returned>)> {
        const MALFORMED: Malformed = Malformed("counter");
        let (latest, key) = (self.latest()?, id.to_be_bytes());
        let stored = self.read_committed(&latest, RowKey::new(TreeId::COUNTERS, &key)).await?;
        let Some(stored) = stored else { return Ok((None, None)) };
        let Some((counter, [])) = Counter::decode(&stored) else { return Err(MALFORMED.into()) };
        let key = Returned::key(id);
        let returned = self.read_committed(&latest, RowKey::new(TreeId::COUNTERS, &key)).await?;
        let returned = returned.map(|it| Returned::decode(&it).ok_or(MALFORMED)).transpose()?;
        Ok((Some(counter), returned.filter(|it| it.at == counter)))
    }
}

/// Returns the position up to `wanted` steps after `from`, and the number of those steps.
///
/// A replica shows that position, and a dump restores it. So it goes at most half of the way to where the counter
/// ends or wraps around: it must not seem to be used up, or to be behind the values that it has given.
fn look_ahead(
    from: Counter,
    wanted: u32,
    step: impl Fn(Counter) -> Option<Counter>,
) -> (Counter, u32) {
    let (mut at, mut increment, mut room) = (from, None, 0);
    while room < 2 * wanted
        && let Some(next) = step(at)
    {
        let difference = i128::from(next.last) - i128::from(at.last);
        if *increment.get_or_insert(difference) != difference {
            break;
        }
        (at, room) = (next, room + 1);
    }
    let distance = room / 2;
    ((0..distance).fold(from, |at, _| step(at).unwrap_or(at)), distance)
}

/// Logs a counter's value, and removes its second row if it may have one.
fn log(writer: &Arc<Writer>, id: u64, to: Counter, may_be_returned: bool) -> Result<CommitNumber> {
    let mut writes = Writes::default();
    write(&mut writes, &id.to_be_bytes(), Some(&to.encode()));
    if may_be_returned {
        write(&mut writes, &Returned::key(id), None);
    }
    writer.order(Commit::new(writes))
}

fn write(writes: &mut Writes, key: &[u8], value: Option<&[u8]>) {
    writes.push(RowKey::new(TreeId::COUNTERS, key), value, Hint::default());
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Isolation;

    #[tokio::test]
    async fn the_logged_position_is_never_behind_the_last_value_or_used_up_before_it() {
        for (max, cycles) in
            [2, 3, 40, 150, 5000].into_iter().flat_map(|max| [(max, false), (max, true)])
        {
            let engine = crate::testing::writer();
            let mut transaction = engine.connect(0).begin(Isolation::ReadCommitted);
            let step = |at: Option<Counter>| {
                let next = at.map_or(1, |at| at.last + 1);
                if next <= max { Some(next) } else { cycles.then_some(1) }
            };
            for _ in 0..2 * max {
                let Some(drawn) = transaction.next_counter(7, step).await.unwrap() else { break };
                let logged = transaction.read_stored(7).await.unwrap().0.unwrap().last;
                assert!(
                    drawn <= logged && (logged < max || drawn == max),
                    "{drawn}, {logged} of {max}"
                );
            }
        }
    }

    #[tokio::test]
    async fn a_value_from_before_the_counter_was_set_is_not_taken_back() {
        let engine = crate::testing::writer();
        let [mut first, mut second] =
            [0, 1].map(|id| engine.connect(id).begin(Isolation::ReadCommitted));
        let step = |at: Option<Counter>| Some(at.map_or(1, |at| at.last + 1));
        assert_eq!(first.next_counter(7, step).await.unwrap(), Some(1));
        let mark = first.step_mark();
        second.set_counter(7, Counter { last: 0, called: true }).await.unwrap();
        assert_eq!(second.next_counter(7, step).await.unwrap(), Some(1));
        first.give_back_step(7, (1, mark), step);
        assert_eq!(first.next_counter(7, step).await.unwrap(), Some(2));
        first.give_back_step(7, (2, first.step_mark()), step);
        assert_eq!(second.next_counter(7, step).await.unwrap(), Some(2));
    }
}
