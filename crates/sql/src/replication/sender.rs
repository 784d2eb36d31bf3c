//! `START_REPLICATION`: sending a slot's changes as they commit, and taking the consumer's reports.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut};
use futures::FutureExt;
use ledgerline_log::Epoch;
use ledgerline_value::{Result, SqlError, bail, datetime, error};

use super::decoder::Decoder;
use super::plugin::{Messages, Options};
use super::slots::{Hold, Progress};
use super::start::check_start;
use crate::Context;
use crate::session::{Block, Clearance, Interrupt, Output, Session, Tag};
use crate::settings::table::milliseconds;

/// A stream that has caught up looks for more this often, so each read serves many commits.
const POLL: Duration = Duration::from_millis(10);
/// How often the slot is stored, and the consumer is told of progress that brought it no change.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

struct Sender<'a, O> {
    cx: &'a mut Context,
    out: &'a mut O,
    hold: Arc<Hold>,
    decoder: Decoder,
    progress: Progress,
    /// The slot's position in the volume.
    stored: u64,
    /// The last term that the slot records.
    term: Option<Epoch>,
    /// The position in the last keepalive.
    announced: u64,
    /// How long the consumer may be silent.
    timeout: Option<Duration>,
    heard: Instant,
    has_asked_for_reply: bool,
    /// Whether the consumer has ended the stream.
    has_ended: bool,
    frame: Vec<u8>,
}

impl Session {
    pub(super) async fn stream_slot(
        &mut self,
        name: &str,
        start: u64,
        options: &Options,
        out: &mut impl Output,
    ) -> Result<()> {
        if self.block != Block::None {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "START_REPLICATION cannot run inside a transaction block"
            );
        }
        // An open transaction would hold storage's floor down for as long as the stream lasts.
        self.sync().await?;
        self.backend().activity.lock().transaction_started = None;
        self.cx.revive_slot(name).await?;
        let (hold, slot) = self.cx.hold_slot(name).await?;
        let mut decoder = Decoder::new(&mut self.cx, (hold.clone(), &slot), options).await?;
        if start > slot.confirmed {
            self.backend()
                .interruptible(check_start(&self.cx.session.node, &slot, start))
                .await??;
        }
        decoder.position = start.max(slot.confirmed);
        decoder.last_commit = decoder.position;
        out.start_copy_both();
        out.release(self.take_clearance()).await?;

        let timeout = self.cx.session.settings.get("wal_sender_timeout").and_then(milliseconds);
        let mut sender = Sender {
            cx: &mut self.cx,
            out,
            progress: Progress { sent: decoder.position, ..Progress::default() },
            stored: slot.confirmed,
            term: slot.last_term,
            announced: 0,
            timeout: timeout.filter(|&limit| limit > 0).map(Duration::from_millis),
            heard: Instant::now(),
            has_asked_for_reply: false,
            has_ended: false,
            frame: Vec::new(),
            hold,
            decoder,
        };
        let streamed = sender.run().await;
        // However the stream has ended, what the consumer confirmed before that counts.
        let heard = sender.take_replies();
        let stored = sender.store().await;
        sender.hold.show(None);
        streamed.and(heard).and(stored)?;
        out.end_copy_out();
        out.complete(&Tag::Counted("COPY", 0));
        Ok(())
    }
}

impl<O: Output> Sender<'_, O> {
    /// Returns once the consumer has ended the stream.
    async fn run(&mut self) -> Result<()> {
        let (node, backend) = (self.cx.session.node.clone(), self.cx.session.backend.clone());
        let (mut messages, mut reported) = (Messages::default(), Instant::now());
        let mut exhausted_at = None;
        loop {
            self.take_replies()?;
            if self.has_ended {
                return Ok(());
            } else if self.has_asked_for_reply && self.is_late() {
                return Err(self.time_out());
            }
            let newest = Some((node.engine.position(), node.engine.is_writer()));
            if exhausted_at != newest {
                let has_more = backend.interruptible(self.decoder.next(&mut messages)).await??;
                // A batch can be durable before snapshots show its pages, and no other need follow it.
                exhausted_at =
                    newest.filter(|&(durable, _)| !has_more && self.decoder.batch >= durable);
                self.progress.is_caught_up |= !has_more;
                let term = self.cx.term_to_record(self.decoder.batch);
                if let Some(term) = term.filter(|_| term > self.term) {
                    self.cx.record_slots_term(&self.hold, term).await?;
                    self.term = Some(term);
                }
                self.send(&messages).await?;
            }
            self.hold.show(Some(self.progress));
            if reported.elapsed() >= REPORT_INTERVAL {
                self.report().await?;
                reported = Instant::now();
            }
            match exhausted_at {
                Some(_) => backend.interruptible(tokio::time::sleep(POLL)).await?,
                None => tokio::task::yield_now().await,
            }
        }
    }

    fn is_late(&self) -> bool {
        self.timeout.is_some_and(|limit| self.heard.elapsed() >= limit / 2)
    }

    async fn send(&mut self, messages: &Messages) -> Result<()> {
        let now = datetime::now();
        for index in 0..messages.count() {
            let (position, message) = messages.get(index);
            self.frame.clear();
            self.frame.put_u8(b'w');
            self.frame.put_u64(position);
            self.frame.put_u64(position);
            self.frame.put_i64(now);
            self.frame.put_slice(message);
            self.out.copy_out(&self.frame)?;
            self.progress.sent = self.progress.sent.max(position.min(self.decoder.position));
            if self.out.is_full() || index + 1 == messages.count() {
                self.flush().await?;
            }
        }
        self.frame = Vec::new();
        self.progress.sent = self.decoder.position;
        Ok(())
    }

    /// Waits for room in the socket, and hears the consumer meanwhile: a slow one frees none for long.
    /// The decoder has waited for all that is sent to be durable.
    async fn flush(&mut self) -> Result<()> {
        let (backend, started) = (self.cx.session.backend.clone(), Instant::now());
        loop {
            let released =
                tokio::time::timeout(REPORT_INTERVAL, self.out.release(Clearance::default()));
            if let Ok(released) = backend.interruptible(released).await? {
                // It could not be asked for a reply, so this time is not held against it.
                self.heard += self.heard.max(started).elapsed();
                return released;
            }
            self.take_replies()?;
            if self.timeout.is_some_and(|limit| self.heard.max(started).elapsed() >= limit) {
                return Err(self.time_out());
            }
            self.hold.show(Some(self.progress));
            self.store().await?;
        }
    }

    async fn report(&mut self) -> Result<()> {
        // Storing makes a batch, and so a new position. Unless that frees a commit, it would never end.
        if self.decoder.last_commit > self.stored {
            self.store().await?;
        }
        let asks = !self.has_asked_for_reply && self.is_late();
        if asks || self.announced < self.progress.sent {
            let mut keepalive = vec![b'k'];
            keepalive.put_u64(self.progress.sent);
            keepalive.put_i64(datetime::now());
            keepalive.put_u8(asks.into());
            self.out.copy_out(&keepalive)?;
            self.flush().await?;
            self.announced = self.progress.sent;
        }
        if asks {
            (self.has_asked_for_reply, self.heard) = (true, Instant::now());
        }
        Ok(())
    }

    async fn store(&mut self) -> Result<()> {
        if self.progress.flushed > self.stored {
            self.stored = self.cx.confirm_slot(&self.hold, self.progress.flushed).await?;
        }
        Ok(())
    }

    /// Reads all that the consumer has sent, up to its end of the stream.
    fn take_replies(&mut self) -> Result<()> {
        let mut reply = Vec::new();
        while !self.has_ended
            && let Some(goes_on) = self.out.copy_in(&mut reply).now_or_never()
        {
            self.has_ended = !matches!(goes_on, Ok(true));
            if goes_on? {
                self.take_reply(&std::mem::take(&mut reply))?;
                (self.heard, self.has_asked_for_reply) = (Instant::now(), false);
            }
        }
        Ok(())
    }

    fn take_reply(&mut self, reply: &[u8]) -> Result<()> {
        match reply {
            [b'r', status @ .., wants_reply] if status.len() == 32 => {
                let (mut status, progress) = (status, &mut self.progress);
                progress.written = status.get_u64();
                // A consumer cannot give up what it has not been sent.
                progress.flushed = progress.flushed.max(status.get_u64().min(progress.sent));
                progress.applied = status.get_u64();
                progress.replied = Some(datetime::now());
                if *wants_reply != 0 {
                    self.announced = 0;
                }
            }
            // A standby's feedback keeps rows from being vacuumed, and nothing here is.
            [b'h', ..] => {}
            _ => bail!(PROTOCOL_VIOLATION, "invalid message from a replication client"),
        }
        Ok(())
    }

    fn time_out(&self) -> SqlError {
        self.cx.session.backend.interrupt(Interrupt::Terminate);
        error!(CONNECTION_FAILURE, "terminating connection due to replication timeout")
    }
}
