//! What a refused request leaves behind.
//!
//! In PostgreSQL `BEGIN` does not fail, so clients send the rest of a transaction without waiting for
//! its reply. Here a request can be refused for overload, for memory or by a limit. If it would have
//! left a block open, it leaves a failed one, so that what follows cannot commit piece by piece.

use ledgerline_value::{Result, SqlError, bail};

use super::statement::Kind;
use super::{Block, Session, Statement, verbs};

/// A client's message that says what is to be run.
#[derive(Clone, Copy)]
pub enum Message<'a> {
    Query { text: &'a str },
    Parse { name: &'a str, text: &'a str },
    Bind { statement: &'a str },
}

/// Whether the error is the server's doing, so that the same request might have run elsewhere or later.
pub fn is_refusal(error: &SqlError) -> bool {
    const CLASSES: [&str; 10] = ["08", "0A", "40", "53", "54", "55", "57", "58", "72", "XX"];
    CLASSES.contains(&&error.state.as_str()[..2])
}

impl Session {
    /// Later transactions would run under the wrong role or path if such a message were refused.
    pub fn changes_settings(&self, message: Message) -> bool {
        self.text_of(message).is_some_and(verbs::changes_settings)
    }

    /// Call for the message that was refused, and for each that is then skipped. An error must end the
    /// connection.
    #[cold]
    pub fn pass_over(&mut self, message: Message) -> Result<()> {
        let leaves_open = self.text_of(message).and_then(verbs::leaves_block_open);
        self.wants_block = leaves_open.unwrap_or(self.wants_block);
        match message {
            // A later Bind must not find the statement that this message would have replaced.
            Message::Query { .. } | Message::Parse { name: "", .. } => self.close_statement(""),
            // Each later transaction that was to begin with it would run outside any block.
            Message::Parse { name, .. } if leaves_open == Some(true) => bail!(
                INSUFFICIENT_RESOURCES,
                "terminating connection because \"{name}\", which begins a transaction, was not prepared"
            ),
            Message::Parse { .. } | Message::Bind { .. } => {}
        }
        Ok(())
    }

    /// Call at the end of a request in which a message was refused.
    #[cold]
    pub fn end_refused_request(&mut self) {
        if self.wants_block && self.block == Block::None {
            self.set_block(Block::Failed);
        }
    }

    /// Call when a statement is bound or executed, since a refusal may come before it has run.
    #[inline]
    pub(super) fn note_intent(&mut self, statement: &Statement) {
        if matches!(statement.kind, Kind::Control) {
            self.wants_block =
                verbs::leaves_block_open(&statement.text).unwrap_or(self.wants_block);
        }
    }

    fn text_of<'a>(&'a self, message: Message<'a>) -> Option<&'a str> {
        match message {
            Message::Query { text } | Message::Parse { text, .. } => Some(text),
            // One that `PREPARE` made has the text of the whole string that it stood in.
            Message::Bind { statement } => {
                let prepared = self.cx.session.prepared.get(statement);
                prepared.filter(|it| !it.from_sql).map(|it| &*it.statement.text)
            }
        }
    }
}
