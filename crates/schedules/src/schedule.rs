//! A schedule's steps, and the SQL that they send.

use crate::action::{Action, DEFINITION, MOST_BALANCE, OPENING_BALANCE, STAFF, USER};

pub const MAX_SESSIONS: usize = 4;
/// An exception handler raises a notice of this word, its block's position and the SQLSTATE.
pub const CAUGHT: &str = "caught";

/// What exists before the first step.
pub fn setup() -> String {
    format!(
        "create table p {DEFINITION}; create table c {DEFINITION}; grant all on p, c to {STAFF}; \
         create table b (id int primary key, note int default 0, \
         n int default {OPENING_BALANCE} check (n between 0 and {MOST_BALANCE})); \
         insert into b values (1), (2); grant all on b to public"
    )
}

/// What follows that on Ledgerline. PostgreSQL has no such option.
pub const MAKE_COMMUTATIVE: &str = "alter table b alter n set (commutative = true)";

pub fn session_name(session: usize) -> char {
    char::from(b'a' + session as u8)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Level {
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

impl Level {
    fn name(self) -> &'static str {
        match self {
            Level::ReadCommitted => "read committed",
            Level::RepeatableRead => "repeatable read",
            Level::Serializable => "serializable",
        }
    }
}

/// One request. Any subsequence of a schedule's steps is a schedule, which shrinking relies on.
#[derive(Clone, Debug)]
pub struct Step {
    pub session: usize,
    pub command: Command,
}

#[derive(Clone, Debug)]
pub enum Command {
    /// These two come before their session's first transaction, so nothing undoes them.
    DefaultLevel(Level),
    SetRole,
    Begin(Level),
    Commit,
    Rollback,
    /// All savepoints have one name, so the two commands below mean the latest.
    Savepoint,
    RollbackToSavepoint,
    ReleaseSavepoint,
    Statements(Vec<Action>),
    /// A `DO` statement, which reports the rows of each action in notices.
    Do(Vec<Block>),
}

#[derive(Clone, Debug)]
pub struct Block {
    pub actions: Vec<Action>,
    pub handler: Handler,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Handler {
    None,
    /// Catches whatever the actions raise.
    Catches,
    /// The block ends by raising an error, so it is always undone.
    CatchesOwnError,
}

impl Command {
    pub fn sql(&self) -> String {
        match self {
            Command::DefaultLevel(level) => {
                format!("set default_transaction_isolation = '{}'", level.name())
            }
            Command::Begin(level) => format!("begin isolation level {}", level.name()),
            Command::SetRole => format!("set role {USER}"),
            Command::Commit => "commit".into(),
            Command::Rollback => "rollback".into(),
            Command::Savepoint => "savepoint s".into(),
            Command::RollbackToSavepoint => "rollback to s".into(),
            Command::ReleaseSavepoint => "release s".into(),
            Command::Statements(actions) => {
                let statements = actions.iter().map(|action| with_role(action, &action.sql));
                statements.collect::<Vec<_>>().join("; ")
            }
            Command::Do(blocks) => {
                let blocks = blocks.iter().enumerate().map(|(at, block)| block.plpgsql(at));
                format!("do $do$declare r record; begin {}end$do$", blocks.collect::<String>())
            }
        }
    }

    pub fn actions(&self) -> Vec<&Action> {
        match self {
            Command::Statements(actions) => actions.iter().collect(),
            Command::Do(blocks) => blocks.iter().flat_map(|block| &block.actions).collect(),
            _ => Vec::new(),
        }
    }
}

impl Block {
    fn plpgsql(&self, position: usize) -> String {
        let mut body = String::new();
        for action in &self.actions {
            let mut sql = action.sql.clone();
            if action.returns_rows() {
                let (before, query) = sql.split_at(sql.rfind("; ").map_or(0, |at| at + 2));
                let label = action.label;
                sql =
                    format!("{before}for r in {query} loop raise notice '{label} %', r; end loop");
            }
            body += &with_role(action, &sql);
            body += "; ";
        }
        let handler = format!("when others then raise notice '{CAUGHT} {position} %', sqlstate");
        match self.handler {
            Handler::None => body,
            Handler::Catches => format!("begin {body}exception {handler}; end; "),
            Handler::CatchesOwnError => {
                format!("begin {body}raise 'undo'; exception {handler}; end; ")
            }
        }
    }
}

fn with_role(action: &Action, sql: &str) -> String {
    if action.restricted { format!("set local role {USER}; {sql}; reset role") } else { sql.into() }
}
