//! Decoding a long `COPY` on workers.
//!
//! The session cuts its input at newlines, workers turn each chunk into stored rows, and the session inserts
//! those in order. A chunk fails if it has a bad row, or does not end with a whole one. The session then takes
//! it back with all the later ones, and reads on by itself.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_value::{Result, SqlError};

use super::decode::Decoder;
use super::options::Format;
use super::parse_row;
use crate::Context;
use crate::exec::modify::{RowEncoder, TableWriter};
use crate::exec::records;
use crate::parallel::{Done, Finished, Job, PIECE_BYTES, Polls, Running, Worker};

const CHUNK_BYTES: usize = 128 << 10;
const FORCED_CHUNK_BYTES: usize = 16;
/// The session cannot insert rows any faster than this many workers make them.
const MAX_WORKERS: usize = 12;
/// The session reads this many lines by itself at first, and after it has taken chunks back.
const LINES_ALONE: u64 = 16 << 10;

struct Decoding {
    /// It has no input, and knows the options and how lines end.
    blank: Decoder,
    format: Format,
    encoder: RowEncoder,
}

/// The key and the stored value of each row.
type Records = Vec<u8>;

struct Chunk(Arc<Decoding>, Arc<[u8]>);

impl Job for Chunk {
    type Output = Records;

    async fn run(self, cx: &mut Context) -> Result<Done<Records>> {
        let Decoding { blank, format, encoder } = &*self.0;
        let mut decoder = blank.ahead();
        decoder.input = self.1.to_vec();
        let (mut output, mut values, mut buffers) = (Vec::new(), Vec::new(), Default::default());
        while output.len() <= PIECE_BYTES && decoder.next_row(false)? {
            parse_row(cx, &decoder, *format, encoder.table(), encoder.columns(), &mut values)?;
            encoder.encode(cx, &mut values, &mut buffers, &mut output)?;
            cx.maybe_yield().await?;
        }
        if !decoder.input.is_empty() || decoder.has_ended() {
            return Err(SqlError::internal("a chunk of COPY data is left to its session"));
        }
        Ok(Done { bytes: output.len(), output, stopped_at: None })
    }
}

pub struct Chunks {
    format: Format,
    /// Set while the input goes to workers.
    decoding: Option<Arc<Decoding>>,
    running: VecDeque<(Arc<[u8]>, Running<Records>)>,
    idle: Vec<Worker>,
    polls: Arc<Polls>,
    /// The line at which the session last took the input over.
    alone_since: u64,
}

impl Chunks {
    pub fn new(format: Format) -> Chunks {
        Chunks {
            format,
            decoding: None,
            running: VecDeque::new(),
            idle: Vec::new(),
            polls: Arc::default(),
            alone_since: 0,
        }
    }

    /// Call when input has come, and `decoder` has no whole row from before. Counts the rows that it inserts
    /// in `line`. Returns false if the caller must read the input itself, as it always must unless `may_hold`.
    pub async fn feed(
        &mut self,
        cx: &mut Context,
        decoder: &mut Decoder,
        writer: &mut TableWriter,
        line: &mut u64,
        may_hold: bool,
    ) -> Result<bool> {
        let settings = cx.session.settings.parallel;
        let (lines_alone, chunk_bytes) = match settings.is_forced() {
            true => (1, FORCED_CHUNK_BYTES),
            false => (LINES_ALONE, CHUNK_BYTES),
        };
        let workers = settings.for_maintenance.min(MAX_WORKERS);
        let mut holds = may_hold && workers > 0 && !writer.wants_foresight(cx);
        if self.decoding.is_none() && holds && *line >= self.alone_since + lines_alone {
            self.alone_since = *line;
            self.decoding = self.start(cx, decoder, writer)?;
        }
        let Some(decoding) = &self.decoding else { return Ok(false) };

        // Give out the whole lines that have come.
        let mut given = 0;
        while holds && self.running.len() < workers && decoder.input.len() - given >= chunk_bytes {
            let input = &decoder.input[given..decoder.input.len().min(given + 2 * CHUNK_BYTES)];
            let end = input.iter().rposition(|&byte| byte == b'\n');
            let Some((end, worker)) =
                end.zip(self.idle.pop().or_else(|| Worker::that_reads_no_table(cx)))
            else {
                holds = false;
                break;
            };
            let bytes: Arc<[u8]> = input[..=end].into();
            given += bytes.len();
            let running = worker.start(Chunk(decoding.clone(), bytes.clone()), &self.polls);
            self.running.push_back((bytes, running));
        }
        decoder.input.drain(..given);
        // One huge message must not be followed by more while it waits.
        holds &= decoder.input.len() < MAX_WORKERS * CHUNK_BYTES;

        // Insert the oldest chunk's rows if no worker is free, or all of them before the caller goes on.
        while (!holds || self.running.len() >= workers)
            && let Some((_, running)) = self.running.front_mut()
        {
            let Finished::Done(worker, done, _) =
                cx.session.backend.interruptible(running.finish()).await?
            else {
                let chunks: Vec<_> = self.running.drain(..).map(|(bytes, _)| bytes).collect();
                decoder.input.splice(..0, chunks.concat());
                holds = false;
                break;
            };
            self.running.pop_front();
            self.idle.push(worker);
            for (key, value) in records(&done.output) {
                writer.insert_encoded(cx, key, value).await?;
                *line += 1;
                crate::monitor::progress::count_copied(cx, *line);
            }
        }
        if !holds {
            decoder.search_again();
            (self.decoding, self.alone_since) = (None, *line);
        }
        Ok(holds)
    }

    fn start(
        &self,
        cx: &mut Context,
        decoder: &Decoder,
        writer: &TableWriter,
    ) -> Result<Option<Arc<Decoding>>> {
        if self.format == Format::Binary || decoder.has_ended() {
            return Ok(None);
        }
        let mut blank = decoder.ahead();
        blank.input.clear();
        Ok(writer
            .encoder(cx)?
            .map(|encoder| Arc::new(Decoding { blank, format: self.format, encoder })))
    }
}
