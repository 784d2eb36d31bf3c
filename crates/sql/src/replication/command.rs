//! Parsing the commands of PostgreSQL's replication protocol, which SQL's grammar does not have.

use ledgerline_value::{PgLsn, Result, SqlError, bail, error};

use super::plugin::{Options, flag};

/// No real command is near this, and its tokens take many times its size.
const MAX_COMMAND_BYTES: usize = 1 << 20;

#[derive(Debug, PartialEq)]
pub(super) enum Command {
    IdentifySystem,
    Create { name: String, plugin: String, is_temporary: bool, snapshot: SnapshotUse },
    Drop { name: String, waits: bool },
    Start { name: String, position: u64, options: Options },
}

/// What becomes of a new slot's snapshot.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum SnapshotUse {
    Export,
    Use,
    Nothing,
}

/// Returns `None` for a text that is to be run as SQL.
pub(super) fn parse(text: &str) -> Result<Option<Command>> {
    let mut input = Input(text);
    let word = input.word().unwrap_or_default();
    let rest: fn(&mut Input) -> Result<Command> = match word {
        "IDENTIFY_SYSTEM" => |_| Ok(Command::IdentifySystem),
        "CREATE_REPLICATION_SLOT" => create,
        "DROP_REPLICATION_SLOT" => {
            |it| Ok(Command::Drop { name: it.name()?, waits: it.keyword("WAIT") })
        }
        "START_REPLICATION" => start,
        "BASE_BACKUP" | "TIMELINE_HISTORY" | "READ_REPLICATION_SLOT" => return Err(physical()),
        _ => return Ok(None),
    };
    if text.len() > MAX_COMMAND_BYTES {
        bail!(PROGRAM_LIMIT_EXCEEDED, "a replication command can have {MAX_COMMAND_BYTES} bytes");
    }
    let command = rest(&mut input)?;
    input.sign(';');
    if input.0.trim_start().is_empty() { Ok(Some(command)) } else { Err(input.unexpected()) }
}

fn physical() -> SqlError {
    SqlError::unsupported("physical replication")
        .with_hint("Use a logical slot, or `ledgerline backup` for a copy of the volume.")
}

fn create(input: &mut Input) -> Result<Command> {
    let (name, is_temporary) = (input.name()?, input.keyword("TEMPORARY"));
    if input.keyword("PHYSICAL") {
        return Err(physical());
    } else if !input.keyword("LOGICAL") {
        return Err(input.unexpected());
    }
    let (plugin, mut options) = (input.name()?, input.options()?);
    while let Some(word) = input.word() {
        let (name, value) = match word {
            "EXPORT_SNAPSHOT" => ("snapshot", "export"),
            "NOEXPORT_SNAPSHOT" => ("snapshot", "nothing"),
            "USE_SNAPSHOT" => ("snapshot", "use"),
            "TWO_PHASE" => ("two_phase", "on"),
            other => (other, ""),
        };
        options.push((name.into(), Some(value.into())));
    }
    let mut snapshot = None;
    for option @ (name, value) in &options {
        let chosen = match (name.as_str(), value.as_deref()) {
            ("snapshot", Some("export")) => SnapshotUse::Export,
            ("snapshot", Some("use")) => SnapshotUse::Use,
            ("snapshot", Some("nothing")) => SnapshotUse::Nothing,
            ("two_phase", _) if flag(option)? => {
                return Err(SqlError::unsupported("two-phase commit"));
            }
            ("two_phase", _) => continue,
            _ => bail!(SYNTAX_ERROR, "invalid option \"{name}\" of CREATE_REPLICATION_SLOT"),
        };
        if snapshot.replace(chosen).is_some() {
            bail!(SYNTAX_ERROR, "conflicting or redundant options");
        }
    }
    let snapshot = snapshot.unwrap_or(SnapshotUse::Export);
    Ok(Command::Create { name, plugin, is_temporary, snapshot })
}

fn start(input: &mut Input) -> Result<Command> {
    let name = input.keyword("SLOT").then(|| input.name()).transpose()?;
    let name = name.filter(|_| input.keyword("LOGICAL")).ok_or_else(physical)?;
    let position = input.word().ok_or_else(|| input.unexpected())?;
    Ok(Command::Start { name, position: PgLsn::parse(position)?.0, options: input.options()? })
}

/// What is left of a command. A method that does not find what it asks for takes nothing.
struct Input<'a>(&'a str);

impl<'a> Input<'a> {
    fn word(&mut self) -> Option<&'a str> {
        let text = self.0.trim_start();
        let is_part = |c: char| c.is_alphanumeric() || matches!(c, '_' | '$' | '/');
        let word;
        (word, self.0) = text.split_at(text.find(|c| !is_part(c)).unwrap_or(text.len()));
        Some(word).filter(|word| !word.is_empty())
    }

    fn keyword(&mut self, keyword: &str) -> bool {
        Input(self.0).word() == Some(keyword) && self.word().is_some()
    }

    fn sign(&mut self, sign: char) -> bool {
        self.0.trim_start().strip_prefix(sign).map(|rest| self.0 = rest).is_some()
    }

    fn quoted(&mut self, quote: char) -> Option<String> {
        let (mut text, mut rest) = (String::new(), self.0.trim_start().strip_prefix(quote)?);
        loop {
            let (part, after) = rest.split_once(quote)?;
            text += part;
            let Some(after_doubled) = after.strip_prefix(quote) else {
                self.0 = after;
                return Some(text);
            };
            text.push(quote);
            rest = after_doubled;
        }
    }

    fn name(&mut self) -> Result<String> {
        let name = self.quoted('"').or_else(|| self.word().map(str::to_ascii_lowercase));
        name.ok_or_else(|| self.unexpected())
    }

    /// Reads `(name 'value', name, …)`, if that comes next.
    fn options(&mut self) -> Result<Options> {
        let mut options = Options::new();
        while self.sign(if options.is_empty() { '(' } else { ',' }) {
            let name = self.name()?;
            options.push((name, self.quoted('\'').or_else(|| self.name().ok())));
        }
        if options.is_empty() || self.sign(')') { Ok(options) } else { Err(self.unexpected()) }
    }

    fn unexpected(&self) -> SqlError {
        let near: String = self.0.trim_start().chars().take(20).collect();
        error!(SYNTAX_ERROR, "syntax error in a replication command at or near \"{near}\"")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_and_values_are_unquoted() {
        let text = r#"START_REPLICATION SLOT "s" LOGICAL 1/A ("a""b" 'it''s', Bare);"#;
        let options = vec![("a\"b".into(), Some("it's".into())), ("bare".into(), None)];
        let expected = Command::Start { name: "s".into(), position: 1 << 32 | 10, options };
        assert_eq!(parse(text).unwrap(), Some(expected));
        assert_eq!(parse("SELECT 'IDENTIFY_SYSTEM'").unwrap(), None);
    }

    #[test]
    fn a_bad_command_gets_its_error() {
        for (text, state) in [
            ("IDENTIFY_SYSTEM now", "42601"),
            ("CREATE_REPLICATION_SLOT s LOGICAL", "42601"),
            ("CREATE_REPLICATION_SLOT s LOGICAL p USE_SNAPSHOT EXPORT_SNAPSHOT", "42601"),
            ("CREATE_REPLICATION_SLOT s LOGICAL p (TWO_PHASE)", "0A000"),
            ("CREATE_REPLICATION_SLOT s PHYSICAL", "0A000"),
            ("START_REPLICATION 0/0", "0A000"),
            ("START_REPLICATION SLOT s LOGICAL 0/0 (a 'b", "42601"),
            ("START_REPLICATION SLOT s LOGICAL 0", "22P02"),
        ] {
            assert_eq!(parse(text).unwrap_err().state.as_str(), state, "{text}");
        }
    }
}
