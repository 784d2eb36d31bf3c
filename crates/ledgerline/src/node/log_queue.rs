//! The lines of the log, on their way to a reader who may have stopped reading.
//!
//! One thread writes them, and only that thread can be stuck. Whoever logs one of the node's own lines
//! waits for it to be written, so that a crash just afterwards does not lose it, but only while writes
//! are prompt. Nobody waits for a line about a session or a login, since clients decide how many there are.

use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_server::{LOGIN_LOG, SESSION_LOG};
use parking_lot::{Condvar, Mutex};
use tracing_subscriber::fmt::MakeWriter;

/// Lines about sessions that find this much waiting are dropped.
const MAX_SESSION_BYTES: usize = 4 << 20;
/// Failed logins have more room, so that no session can hide them.
const MAX_LOGIN_BYTES: usize = MAX_SESSION_BYTES + (2 << 20);
/// The node's own lines have more room, so that no client can crowd them out.
const MAX_QUEUED_BYTES: usize = MAX_LOGIN_BYTES + (1 << 20);
/// Nobody waits for a write that has taken this long. It is far less than a lease.
const PATIENCE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct LogQueue {
    state: Mutex<State>,
    has_lines: Condvar,
    has_written: Condvar,
}

/// Gives the formatter a [`LineWriter`] for each event.
pub struct LineWriters(pub Arc<LogQueue>);

pub struct LineWriter<'a> {
    queue: &'a LogQueue,
    subject: Subject,
}

/// What a line is about.
#[derive(Clone, Copy, PartialEq)]
enum Subject {
    Session,
    Login,
    Node,
}

#[derive(Default)]
struct State {
    queued: Vec<u8>,
    /// How many lines have been queued, and how many of those have been written.
    accepted: u64,
    written: u64,
    dropped: u64,
    writing_since: Option<Instant>,
}

impl LogQueue {
    pub fn start(mut sink: impl Write + Send + 'static) -> std::io::Result<Arc<LogQueue>> {
        let queue = Arc::<LogQueue>::default();
        let drained = queue.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || drained.drain(&mut sink))?;
        Ok(queue)
    }

    pub fn dropped_lines(&self) -> u64 {
        self.state.lock().dropped
    }

    fn push(&self, line: &[u8], subject: Subject) {
        let room = match subject {
            Subject::Session => MAX_SESSION_BYTES,
            Subject::Login => MAX_LOGIN_BYTES,
            Subject::Node => MAX_QUEUED_BYTES,
        };
        let mut state = self.state.lock();
        if state.queued.len() >= room {
            state.dropped += 1;
            return;
        }
        state.queued.extend_from_slice(line);
        state.accepted += 1;
        self.has_lines.notify_one();
        let number = state.accepted;
        while subject == Subject::Node && state.written < number {
            let spent = state.writing_since.map_or(Duration::ZERO, |since| since.elapsed());
            let Some(left) = PATIENCE.checked_sub(spent) else { return };
            self.has_written.wait_for(&mut state, left);
        }
    }

    /// Waits for all that is queued, for at most `limit`.
    pub fn flush_within(&self, limit: Duration) {
        let mut state = self.state.lock();
        let number = state.accepted;
        self.has_written.wait_while_for(&mut state, |state| state.written < number, limit);
    }

    fn drain(&self, sink: &mut impl Write) {
        let mut state = self.state.lock();
        loop {
            self.has_lines.wait_while(&mut state, |state| state.queued.is_empty());
            let (lines, last) = (std::mem::take(&mut state.queued), state.accepted);
            state.writing_since = Some(Instant::now());
            // There is nowhere to report a failure.
            parking_lot::MutexGuard::unlocked(&mut state, || sink.write_all(&lines).ok());
            (state.written, state.writing_since) = (last, None);
            self.has_written.notify_all();
        }
    }
}

impl<'a> MakeWriter<'a> for LineWriters {
    type Writer = LineWriter<'a>;

    fn make_writer(&'a self) -> LineWriter<'a> {
        LineWriter { queue: &self.0, subject: Subject::Node }
    }

    fn make_writer_for(&'a self, event: &tracing::Metadata<'_>) -> LineWriter<'a> {
        let subject = match event.target() {
            SESSION_LOG => Subject::Session,
            LOGIN_LOG => Subject::Login,
            _ => Subject::Node,
        };
        LineWriter { queue: &self.0, subject }
    }
}

/// Each write is one whole line.
impl Write for LineWriter<'_> {
    fn write(&mut self, line: &[u8]) -> std::io::Result<usize> {
        self.queue.push(line, self.subject);
        Ok(line.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn lines_that_nobody_reads_are_kept_up_to_a_bound_and_then_counted() {
        let (mut reader, writer) = std::io::pipe().unwrap();
        let queue = LogQueue::start(writer).unwrap();
        let (line, count) = ([b'x'; 4096], 5000);
        (0..count).for_each(|_| queue.push(&line, Subject::Node));
        let kept = (count - queue.dropped_lines()) as usize * line.len();
        assert!((MAX_QUEUED_BYTES..3 * MAX_QUEUED_BYTES).contains(&kept));
        reader.read_exact(&mut vec![0; kept]).unwrap();
    }
}
