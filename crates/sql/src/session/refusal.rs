//! What a refused request leaves behind.
//!
//! In PostgreSQL `BEGIN` does not fail, so clients send the rest of a transaction without waiting for
//! its reply. Here a request can be refused for overload, for memory or by a limit. If it would have
//! left a block open, it leaves a failed one, so that what follows cannot commit piece by piece.

use ledgerline_value::{Result, SqlError, bail, state};

use super::{Block, Session, Statement, verbs};
use crate::statement::plan_cache::statement::Kind;

/// A client's message that says what is to be run.
#[derive(Clone, Copy)]
pub enum Message<'a> {
    Query { text: &'a str },
    Parse { name: &'a str, text: &'a str },
    Bind { statement: &'a str },
}

#[derive(Default)]
pub(crate) struct Refusals {
    /// Whether this request's latest transaction command, run or not, leaves a block open.
    pub wants_block: bool,
    /// The name under which this request would have prepared a statement that ends a block.
    unprepared_end: Option<String>,
    /// Some request has been refused, so the session may not be as its client believes.
    has_occurred: bool,
    /// The failed block stands for one that never began, so its isolation level is not known.
    pub is_stand_in: bool,
}

/// Whether the error is the server's doing, so that the same request might have run elsewhere or later.
pub(crate) fn is_refusal(error: &SqlError) -> bool {
    const LASTING_CLASSES: [&str; 5] = ["08", "0A", "54", "55", "XX"];
    error.state.is_passing() || LASTING_CLASSES.contains(&&error.state.as_str()[..2])
}

impl Session {
    /// Later transactions would run under the wrong role or path if such a message were refused.
    pub fn changes_settings(&self, message: Message) -> bool {
        self.text_of(message).is_some_and(verbs::changes_settings)
    }

    /// Whether the error is a refusal, or may come of what an earlier one left undone.
    #[cold]
    pub fn note_error(&mut self, error: &SqlError) -> bool {
        let consequences = [
            state::INVALID_SQL_STATEMENT_NAME,
            state::DUPLICATE_PREPARED_STATEMENT,
            state::IN_FAILED_SQL_TRANSACTION,
        ];
        self.refusals.has_occurred |= is_refusal(error);
        is_refusal(error) || self.refusals.has_occurred && consequences.contains(&error.state)
    }

    /// Call for the message that was refused, and for each that is then skipped. An error must end the
    /// connection.
    #[cold]
    pub fn pass_over(&mut self, message: Message) -> Result<()> {
        let leaves_open = self.text_of(message).and_then(verbs::leaves_block_open);
        let refusals = &mut self.refusals;
        match message {
            // To prepare a `COMMIT` is not yet to run it.
            Message::Parse { name, .. } if leaves_open == Some(false) => {
                refusals.unprepared_end = Some(name.to_owned());
            }
            Message::Parse { name, .. } => {
                refusals.unprepared_end.take_if(|end| end == name);
                refusals.wants_block |= leaves_open.is_some();
            }
            Message::Bind { statement }
                if refusals.unprepared_end.as_deref() == Some(statement) =>
            {
                refusals.wants_block = false;
            }
            _ => refusals.wants_block = leaves_open.unwrap_or(refusals.wants_block),
        }
        // A later Bind must not find the statement that this message would have replaced.
        match message {
            Message::Query { .. } | Message::Parse { name: "", .. } => self.close_statement(""),
            Message::Parse { name, text } if self.is_prepared_as(name, text) => {}
            // Each later transaction that was to begin with it would run outside any block.
            Message::Parse { name, .. } if leaves_open == Some(true) => bail!(
                INSUFFICIENT_RESOURCES,
                "terminating connection because \"{name}\", which begins a transaction, was not prepared"
            ),
            Message::Parse { name, .. } => self.close_statement(name),
            Message::Bind { .. } => {}
        }
        Ok(())
    }

    /// Call for each message that a gateway has answered with a cancel, before the session runs anything
    /// here. Says whether the session can go on without it, even if its client has not waited for that answer.
    pub fn can_go_without(&mut self, message: Message) -> bool {
        let begins_block = self.text_of(message).and_then(verbs::leaves_block_open) == Some(true);
        let is_relied_on = begins_block || self.changes_settings(message);
        // A Bind must not find the unnamed statement that this message would have replaced.
        if matches!(message, Message::Query { .. } | Message::Parse { name: "", .. }) {
            self.close_statement("");
        }
        self.refusals.has_occurred = true;
        !is_relied_on
    }

    /// Call at the end of a request in which a message was refused.
    #[cold]
    pub fn end_refused_request(&mut self) {
        self.refusals.unprepared_end = None;
        if self.refusals.wants_block && self.block == Block::None {
            self.set_block(Block::Failed);
            self.refusals.is_stand_in = true;
        }
    }

    /// Call when a statement is bound or executed, since a refusal may come before it has run.
    #[inline]
    pub(super) fn note_intent(&mut self, statement: &Statement) {
        if matches!(statement.kind, Kind::Control) {
            self.refusals.wants_block =
                verbs::leaves_block_open(&statement.text).unwrap_or(self.refusals.wants_block);
        }
    }

    fn text_of<'a>(&'a self, message: Message<'a>) -> Option<&'a str> {
        match message {
            Message::Query { text } | Message::Parse { text, .. } => Some(text),
            Message::Bind { statement } => self.prepared_text(statement),
        }
    }

    /// Whether preparing `text` again would change nothing. Parameters might be given other types.
    fn is_prepared_as(&self, name: &str, text: &str) -> bool {
        let prepared = self.cx.session.prepared.get(name);
        self.prepared_text(name) == Some(text)
            && prepared.is_some_and(|it| it.statement.param_types.is_empty())
    }

    /// `None` also for one that `PREPARE` made, which has the text of the whole string that it stood in.
    fn prepared_text(&self, name: &str) -> Option<&str> {
        let prepared = self.cx.session.prepared.get(name);
        prepared.filter(|it| !it.from_sql).map(|it| &*it.statement.text)
    }
}
