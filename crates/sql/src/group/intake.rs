//! Taking connections' calls into a group, and reading their parameters.
//!
//! A few kilobytes of text can take seconds to read, and become megabytes. So this runs as a pass does: under the
//! timer, the memory budget and the guard against panics. A call that has any trouble here leaves.

use std::sync::Arc;
use std::time::Instant;

use ledgerline_engine::Ticket;
use ledgerline_planner::bind::involves_time;
use ledgerline_value::{Type, Value, datetime};

use super::calls::{Call, Calls, State, Transaction};
use super::compile::Compiled;
use super::limits::NoNames;
use super::machine::MAX_BYTES;
use super::{GroupCall, Reason};
use crate::session::requests::decode_parameter;
use crate::session::{Backend, Formats, Session};

/// Bounds the decoded parameters of one connection's calls. With its replies, they fit the memory that any connection has.
const MAX_CONNECTION_BYTES: usize = 256 << 10;
/// A time that has one of these words is read by the call's `now()`, which is not known yet.
const WORDS_FOR_THE_PRESENT: [&str; 4] = ["now", "today", "tomorrow", "yesterday"];

/// A group that is being filled, by [`super::GroupRunner::take_calls`].
pub struct Intake<'r> {
    pub(super) session: &'r mut Session,
    pub(super) names: &'r NoNames,
    pub(super) statements: &'r mut Vec<Arc<Compiled>>,
    pub(super) calls: &'r mut Calls,
    pub(super) required: &'r mut Vec<Ticket>,
    /// The place in [`Calls::callers`] of the connection whose calls come next.
    pub(super) caller: Option<usize>,
}

impl Intake<'_> {
    /// Says whose calls come next. All the group's calls leave if the ticket of that connection's earlier commits has failed
    /// by the time that it begins, since they must not run in a later term (R2). Its own leave in time for `deadline`.
    #[inline]
    pub fn begin_connection(
        &mut self,
        backend: &Arc<Backend>,
        follows: &Ticket,
        deadline: Option<Instant>,
    ) {
        if follows.check() != Some(Ok(())) {
            self.required.push(follows.clone());
        }
        self.caller = Some(self.calls.caller(backend, deadline));
    }

    /// Adds the connection's next call, and returns its number, which counts from zero. A call that `continues` is in
    /// one transaction with the call that was added last.
    ///
    /// A call leaves if its parameters or formats are wrong, or if the group's first is of another database.
    pub fn add(
        &mut self,
        call: &GroupCall,
        params: &[Option<&[u8]>],
        [param_formats, result_formats]: [&Formats; 2],
        continues: bool,
    ) -> usize {
        let (number, caller) = (self.calls.all.len(), self.caller.expect("a connection has begun"));
        let statement = self.enter(&call.compiled);
        let start = self.calls.params.len();
        let is_valid = call.compiled.database == self.session.cx.session.tally.database
            && call.columns().is_none_or(|columns| result_formats.suits(columns.len()))
            && self.read_params(&call.statement.param_types, params, param_formats);
        let calls = &mut *self.calls;
        calls.params.extend_from_slice(&call.statement.literals);
        let bytes = calls.params[start..].iter().map(|it| size_of::<Value>() + it.heap_bytes());
        let (bytes, sender) = (bytes.sum::<usize>(), &mut calls.callers[caller]);
        sender.param_bytes += bytes;
        let fits = bytes <= MAX_BYTES && sender.param_bytes <= MAX_CONNECTION_BYTES;

        if !continues {
            let (state, has_written) = (State::Waiting, false);
            calls.transactions.push(Transaction {
                caller,
                calls: number..number,
                state,
                has_written,
                rehearsed: None,
            });
        }
        let place = calls.transactions.len() - 1;
        let transaction = &mut calls.transactions[place];
        assert!(transaction.caller == caller, "a transaction is one connection's");
        transaction.calls.end += 1;
        if self.names.take_was_asked() || !is_valid || !fits {
            transaction.state = State::Left(Reason::Parameter);
            calls.params.truncate(start);
        }
        calls.all.push(Call {
            statement,
            transaction: place,
            params: start..calls.params.len(),
            began: *sender.arrived.get_or_insert_with(datetime::now),
            result_formats: result_formats.clone(),
            results: 0..0,
            count: 0,
        });
        number
    }

    /// Gives the context a statement's database and settings, and returns the statement's place in the group.
    #[inline]
    fn enter(&mut self, compiled: &Arc<Compiled>) -> usize {
        let last = self.calls.all.last();
        if last.is_none() && self.session.cx.session.tally.database != compiled.database {
            self.session.enter_database(compiled.database);
        }
        if last.is_none_or(|last| self.statements[last.statement].scope != compiled.scope) {
            self.session.cx.env.take_settings_of(&compiled.env);
        }
        let known = self.statements.iter().position(|known| Arc::ptr_eq(known, compiled));
        known.unwrap_or_else(|| {
            self.statements.push(compiled.clone());
            self.statements.len() - 1
        })
    }

    /// Appends a call's parameters to the group's, and says whether all were good.
    #[inline]
    fn read_params(&mut self, types: &[Type], params: &[Option<&[u8]>], formats: &Formats) -> bool {
        let (env, values) = (&self.session.cx.env, &mut self.calls.params);
        let read = |(index, (bytes, ty)): (usize, (&Option<&[u8]>, &Type))| {
            let is_binary = formats.is_binary(index);
            if !is_binary && involves_time(ty) && bytes.is_some_and(names_the_present) {
                return false;
            }
            decode_parameter(env, ty, *bytes, is_binary).map(|value| values.push(value)).is_ok()
        };
        params.len() == types.len()
            && formats.suits(params.len())
            && params.iter().flatten().map(|bytes| bytes.len()).sum::<usize>() <= MAX_BYTES
            && params.iter().zip(types).enumerate().all(read)
    }
}

/// An array's or a row's text may split a word by an escape or a quote, so only letters count.
fn names_the_present(text: &[u8]) -> bool {
    let letters = text.iter().filter(|byte| byte.is_ascii_alphabetic()).map(u8::to_ascii_lowercase);
    let letters = smallvec::SmallVec::<[u8; 32]>::from_iter(letters);
    let has = |word: &&str| letters.windows(word.len()).any(|part| part == word.as_bytes());
    WORDS_FOR_THE_PRESENT.iter().any(has)
}
