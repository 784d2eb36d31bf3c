//! Which call of the command may change Ledgerline's side of an import.
//!
//! A `--finish` stalls, so the operator runs a second, which moves the database. If the first then went on, it
//! would set the sequences back under the clients. It cannot ask the source first, since it may stall again
//! between the answer and its write.
//!
//! So each call writes its number into the subscription's comment before it reads what earlier calls have left,
//! and each of its later changes checks that number in its own transaction. One lock orders the two. The
//! comment's first line is the slot of the way back, if one has been opened, and its second is the number.

use ledgerline_value::builtin::quote_literal;

use super::SUBSCRIPTION;
use super::sides::Side;

pub const OVERTAKEN: &str = "another call of the command has taken the import over";

/// One call's right to change Ledgerline. It ends when a later call takes it, or with the subscription.
#[derive(Clone, Copy)]
pub struct Turn(u32);

impl Turn {
    pub fn draw() -> Turn {
        Turn(rand::random())
    }

    /// Returns once no earlier call can change Ledgerline any more.
    pub async fn take(self, target: &mut Side) -> anyhow::Result<()> {
        let comment = self.comment(&line(1));
        target.execute(&under_lock(&comment)).await
    }

    /// Returns `sql` as a script that does nothing, and fails, unless the turn is still this call's.
    pub fn guard(self, sql: &str) -> String {
        let check = format!(
            "IF {} <> '{}' THEN RAISE object_not_in_prerequisite_state USING MESSAGE = '{OVERTAKEN}'; END IF",
            line(2),
            self.0
        );
        format!("{}; {sql}", under_lock(&check))
    }

    /// Returns a statement that notes the slot of the way back. An empty name stands for none.
    pub fn note_way_back(self, slot: &str) -> String {
        format!(
            "DO {}",
            quote_literal(&format!("BEGIN {}; END", self.comment(&quote_literal(slot))))
        )
    }

    /// A step of a routine that writes the comment. `slot` is an expression.
    fn comment(self, slot: &str) -> String {
        format!(
            "EXECUTE format('COMMENT ON SUBSCRIPTION {SUBSCRIPTION} IS %L', {slot} || chr(10) || '{}')",
            self.0
        )
    }
}

/// Returns the slot that [`Turn::note_way_back`] was last given.
pub async fn noted_way_back(target: &mut Side) -> anyhow::Result<String> {
    target.value(&format!("SELECT {}", line(1))).await
}

/// An expression for a line of the comment. It is empty if there is no such line, or no subscription.
fn line(number: u32) -> String {
    format!(
        "split_part(coalesce((SELECT obj_description(oid, 'pg_subscription') FROM pg_subscription
             WHERE subname = '{SUBSCRIPTION}'), ''), chr(10), {number})"
    )
}

/// The database's own default isolation might hide a comment that was written during the wait for the lock.
fn under_lock(step: &str) -> String {
    let body = format!(
        "BEGIN PERFORM pg_advisory_xact_lock(hashtextextended('{SUBSCRIPTION}', 0)); {step}; END"
    );
    format!("SET TRANSACTION ISOLATION LEVEL READ COMMITTED; DO {}", quote_literal(&body))
}
