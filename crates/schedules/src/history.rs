//! Turns the requests of a run into transactions, and works out which work was undone.

use anyhow::Result;

use crate::action::{Action, Effect, Row};
use crate::run::{Answer, Request};
use crate::schedule::{Command, Level, MAX_SESSIONS};

/// Something happened in one of these rounds, both ends included.
#[derive(Clone, Copy, Debug)]
pub struct Rounds {
    pub first: usize,
    pub last: usize,
}

pub struct Transaction {
    pub session: usize,
    pub level: Level,
    /// Whether its session has the restricted role.
    pub restricted: bool,
    pub began: usize,
    /// The round of its first request that needs a snapshot, even if that failed or was undone.
    pub first_query: Option<usize>,
    pub ended: Rounds,
    pub committed: bool,
}

/// An action that succeeded, in a request that succeeded, and outside any block that was undone.
pub struct Operation<'a> {
    /// Its position in `History::operations`, which orders the operations of one session.
    pub position: usize,
    pub transaction: usize,
    pub action: &'a Action,
    pub ran: Rounds,
    /// What it returned, sorted.
    pub result: Vec<String>,
    /// The same as rows, if they are those of one of the two tables.
    pub rows: Vec<Row>,
    /// Its session's operations from this position on came after a rollback to a savepoint undid it.
    pub undone_at: Option<usize>,
}

#[derive(Default)]
pub struct History<'a> {
    pub transactions: Vec<Transaction>,
    pub operations: Vec<Operation<'a>>,
    /// The transaction of each request.
    pub transaction_of: Vec<usize>,
}

struct OpenBlock {
    transaction: usize,
    /// The number of operations that there were at each savepoint.
    savepoints: Vec<usize>,
    failed: bool,
}

impl<'a> History<'a> {
    pub fn new(requests: &'a [Request]) -> Result<History<'a>> {
        let mut history = History::default();
        let mut default_levels = [Level::ReadCommitted; MAX_SESSIONS];
        let mut restricted = [false; MAX_SESSIONS];
        let mut blocks: [Option<OpenBlock>; MAX_SESSIONS] = Default::default();
        for request in requests {
            let (session, command) = (request.step.session, &request.step.command);
            let ran = Rounds { first: request.sent, last: request.answered };
            let succeeded = request.answer.error.is_none();
            let transaction = match &blocks[session] {
                Some(block) => block.transaction,
                None => {
                    let (level, began) = (default_levels[session], ran.first);
                    let new = Transaction {
                        session,
                        level,
                        restricted: restricted[session],
                        began,
                        first_query: None,
                        ended: ran,
                        committed: succeeded,
                    };
                    history.transactions.push(new);
                    history.transactions.len() - 1
                }
            };
            history.transaction_of.push(transaction);
            if command.actions().iter().any(|action| action.effect != Effect::Nothing) {
                history.transactions[transaction].first_query.get_or_insert(ran.first);
            }
            match (command, &mut blocks[session]) {
                (Command::Commit | Command::Rollback, Some(block)) => {
                    let ending = &mut history.transactions[transaction];
                    ending.ended = ran;
                    ending.committed =
                        matches!(command, Command::Commit) && succeeded && !block.failed;
                    blocks[session] = None;
                }
                (_, Some(block)) if !succeeded => block.failed = true,
                _ if !succeeded => {}
                (Command::DefaultLevel(level), _) => default_levels[session] = *level,
                (Command::SetRole, _) => restricted[session] = true,
                (Command::Begin(level), block) => {
                    history.transactions[transaction].level = *level;
                    let savepoints = Vec::new();
                    block.get_or_insert(OpenBlock { transaction, savepoints, failed: false });
                }
                (Command::Savepoint, Some(block)) => {
                    block.savepoints.push(history.operations.len())
                }
                (Command::ReleaseSavepoint, Some(block)) => drop(block.savepoints.pop()),
                (Command::RollbackToSavepoint, Some(block)) => {
                    block.failed = false;
                    history.undo(transaction, block.savepoints.last().copied().unwrap_or(0));
                }
                _ => history.add_operations(request, transaction, ran)?,
            }
        }
        Ok(history)
    }

    fn undo(&mut self, transaction: usize, from: usize) {
        let now = self.operations.len();
        for operation in &mut self.operations[from..] {
            if operation.transaction == transaction {
                operation.undone_at.get_or_insert(now);
            }
        }
    }

    fn add_operations(
        &mut self,
        request: &'a Request,
        transaction: usize,
        ran: Rounds,
    ) -> Result<()> {
        for (action, result) in results_by_action(&request.step.command, &request.answer) {
            let rows = if action.returns_rows()
                && !matches!(action.effect, Effect::Shows | Effect::ShowsBalances)
            {
                result.iter().map(|row| Row::parse(row)).collect::<Result<_>>()?
            } else {
                Vec::new()
            };
            let (position, undone_at) = (self.operations.len(), None);
            let operation =
                Operation { position, transaction, action, ran, result, rows, undone_at };
            self.operations.push(operation);
        }
        Ok(())
    }

    pub fn transaction(&self, operation: &Operation) -> &Transaction {
        &self.transactions[operation.transaction]
    }

    /// Whether the client was told that the operation took effect for good.
    pub fn is_acknowledged(&self, operation: &Operation) -> bool {
        operation.undone_at.is_none() && self.transaction(operation).committed
    }

    /// Whether `reader` may see what `writer` did, if it looks at some time within `when`.
    pub fn may_see(&self, reader: &Operation, writer: &Operation, when: Rounds) -> bool {
        self.sees(reader, writer, |commit| commit.first <= when.last)
    }

    /// Whether `reader` must see what `writer` did, at whatever time within `when` it looks.
    pub fn must_see(&self, reader: &Operation, writer: &Operation, when: Rounds) -> bool {
        self.sees(reader, writer, |commit| commit.last < when.first)
    }

    fn sees(
        &self,
        reader: &Operation,
        writer: &Operation,
        in_time: impl Fn(Rounds) -> bool,
    ) -> bool {
        if reader.transaction == writer.transaction {
            let undone = writer.undone_at.is_some_and(|at| at <= reader.position);
            writer.position < reader.position && !undone
        } else {
            self.is_acknowledged(writer) && in_time(self.transaction(writer).ended)
        }
    }
}

/// Leaves out the actions of blocks that were undone.
pub fn results_by_action<'a>(
    command: &'a Command,
    answer: &Answer,
) -> Vec<(&'a Action, Vec<String>)> {
    let mut found = Vec::new();
    match command {
        Command::Statements(actions) => {
            let mut results = answer.results.iter().cloned();
            for action in actions {
                let result = action.returns_rows().then(|| results.next()).flatten();
                found.push((action, result.unwrap_or_default()));
            }
        }
        Command::Do(blocks) => {
            for (position, block) in blocks.iter().enumerate() {
                if answer.caught().any(|(undone, _)| undone == position) {
                    continue;
                }
                for action in &block.actions {
                    let prefix = format!("{} (", action.label);
                    let rows = answer.notices.iter().filter_map(|notice| {
                        Some(notice.strip_prefix(&prefix)?.strip_suffix(')')?.to_owned())
                    });
                    let mut rows: Vec<String> = rows.collect();
                    rows.sort();
                    found.push((action, rows));
                }
            }
        }
        _ => {}
    }
    found
}
