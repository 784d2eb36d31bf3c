//! Sending for the cold rows of a pipelined connection's later requests, while an earlier one runs.
//!
//! Requests run one after another, so each that misses would hold up all those behind it for a round trip
//! to storage. A group of calls fetches its rows together (`lanes`). This does that for the requests which
//! run by themselves, such as scans of a range. It changes no answer, and no request's turn.

use ledgerline_engine::usage::Usage;
use ledgerline_sql::session::Session;

use crate::client::Client;
use crate::requests::{Fields, Frame, kind};

/// Bounds how far ahead a connection looks. With more, pages might be evicted before their turn.
const MAX_BYTES_AHEAD: usize = 16 << 10;
/// A connection stops looking ahead once so many requests in a row have read no page.
const PATIENCE: u32 = 256;

#[derive(Default)]
pub struct Foresight {
    /// The messages in so many of all the bytes that the client has sent have been looked at.
    seen_bytes: u64,
    /// How many pages the connection had read at its last request.
    page_reads: u64,
    patience: u32,
}

impl Foresight {
    /// Call when new requests have come, of which `first` has been taken from the input. On a replica they now wait a
    /// round trip for the writer's word (R10), and their pages can come in the same time.
    #[inline]
    pub fn before_admission(&mut self, session: &mut Session, client: &Client, first: &Frame) {
        if self.patience > 0 && !session.backend().client.engine().is_writer() {
            if first.kind == kind::BIND
                && let Ok(bind) = Fields(&first.body).bind()
            {
                session.foresee_bind(bind.statement, &bind.params, &bind.param_formats);
            }
            self.look_ahead(session, client);
        }
    }

    /// Call before each Bind that the session handles itself.
    #[inline]
    pub fn before_bind(&mut self, session: &mut Session, client: &Client) {
        let page_reads = Usage::now().page_reads;
        if std::mem::replace(&mut self.page_reads, page_reads) != page_reads {
            self.patience = PATIENCE;
        }
        self.patience = self.patience.saturating_sub(1);
        if self.patience > 0 || session.expects_misses() {
            self.look_ahead(session, client);
        }
    }

    /// Shows the session each Bind that waits in the input, once. A malformed message is left to its turn.
    fn look_ahead(&mut self, session: &mut Session, client: &Client) {
        let consumed = client.bytes_read - client.input.len() as u64;
        // What was foreseen has been refused, or has run in a group. Its probes would keep their room for ever.
        if self.seen_bytes < consumed {
            session.forget_foreseen();
        }
        let mut at = self.seen_bytes.saturating_sub(consumed) as usize;
        let input = &client.input[..client.input.len().min(MAX_BYTES_AHEAD)];
        while let Some(&[kind, a, b, c, d]) = input.get(at..).and_then(<[u8]>::first_chunk)
            && let end = at + 1 + u32::from_be_bytes([a, b, c, d]) as usize
            && let Some(body) = input.get(at + 5..end)
        {
            if kind == kind::BIND
                && let Ok(bind) = Fields(body).bind()
                && !session.foresee_bind(bind.statement, &bind.params, &bind.param_formats)
            {
                break;
            }
            at = end;
        }
        self.seen_bytes = consumed + at as u64;
    }
}
