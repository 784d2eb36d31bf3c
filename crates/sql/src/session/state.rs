//! The part of a session that a running statement can see.

use std::sync::Arc;

use ledgerline_value::{Result, SqlError};

use super::settings::{Modes, Settings};
use super::{Backend, Node, Notice, Severity};
use crate::catalog::Oid;

/// Bounds the notices that one statement can pile up before the client is sent any.
const MAX_NOTICE_BYTES: usize = 16 << 20;

pub struct State {
    pub node: Arc<Node>,
    pub backend: Arc<Backend>,
    pub settings: Settings,
    /// Of the current transaction.
    pub modes: Modes,
    /// The role that gave its password.
    pub login_role: Oid,
    /// The owner of the `SECURITY DEFINER` function that is running, if one is.
    pub definer: Option<Oid>,
    /// Between `BEGIN` and its end, or in a query string of several statements.
    pub in_block: bool,
    pub(super) notices: Vec<Notice>,
    pub(super) notice_bytes: usize,
}

impl State {
    /// `current_user`.
    #[inline]
    pub fn role(&self) -> Oid {
        self.definer.or(self.settings.role).unwrap_or(self.settings.session_role)
    }

    #[inline]
    pub fn check_interrupt(&self) -> Result<()> {
        self.backend.check_interrupt()
    }

    /// Queues a message for the client, such as "relation already exists, skipping".
    pub fn notice(&mut self, severity: Severity, fields: SqlError) {
        if severity >= self.settings.least_severity && self.notice_bytes < MAX_NOTICE_BYTES {
            self.notice_bytes += size_of_val(&*fields) + fields.message.len();
            self.notices.push(Notice { severity, fields });
        }
    }
}
