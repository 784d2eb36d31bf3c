//! Compiling the statements that hold no others.

use ledgerline_value::{Result, SqlError, SqlState, Type, bail};

use super::compile::{Compiler, Cursor, Enclosing, Returning};
use crate::routine::fragment::Fragment;
use crate::routine::program::{Diagnostic, Into, Op, Query, Raise, Source, Target};
use crate::session::Severity;

impl Compiler<'_> {
    pub fn simple_statement(&mut self) -> Result<()> {
        let line = self.tokens.line();
        let word = self.tokens.peek(0).to_ascii_lowercase();
        let (what, compile): (_, fn(&mut Self) -> Result<()>) = match word.as_str() {
            _ if matches!(self.tokens.peek(1), ":=" | "=" | "[" | ".") => {
                ("assignment", Self::assignment)
            }
            "null" => return self.tokens.expect("null"),
            "return" => ("RETURN", Self::return_statement),
            "raise" => ("RAISE", Self::raise),
            "assert" => ("ASSERT", Self::assert),
            "perform" => ("PERFORM", Self::perform),
            "execute" => ("EXECUTE", Self::execute),
            "call" => ("CALL", Self::call),
            "get" => ("GET DIAGNOSTICS", Self::diagnostics),
            "open" => ("OPEN", Self::open),
            "fetch" | "move" => ("FETCH", Self::fetch),
            "close" => ("CLOSE", Self::close),
            "commit" => ("COMMIT", Self::end_transaction),
            "rollback" => ("ROLLBACK", Self::end_transaction),
            _ => ("SQL statement", Self::sql),
        };
        self.statement = (line, what);
        compile(self)
    }

    /// Reads the target of an assignment: a variable, or one field of it.
    pub fn target(&mut self) -> Result<Target> {
        let mut names = self.tokens.dotted_name()?;
        let namespace = &self.program.namespace;
        match namespace.find(namespace.visible, &names) {
            Some((slot, _)) if namespace.is_cursor(slot) => {
                Err(SqlError::unsupported("assigning to a cursor variable"))
            }
            Some((slot, used)) if names.len() <= used + 1 => {
                Ok(Target { field: names.drain(used..).next(), ..Target::whole(slot) })
            }
            Some(_) => Err(SqlError::unsupported("assigning to a field of a field in PL/pgSQL")),
            None => bail!(SYNTAX_ERROR, "\"{}\" is not a known variable", names.join(".")),
        }
    }

    fn writable_target(&mut self) -> Result<Target> {
        let target = self.target()?;
        self.program.namespace.variables[target.slot].require_writable()?;
        Ok(target)
    }

    pub fn targets(&mut self) -> Result<Vec<Target>> {
        self.list(Self::writable_target)
    }

    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.tokens.take(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    fn assign_sign(&mut self) -> Result<()> {
        if self.tokens.take(":=") { Ok(()) } else { self.tokens.expect("=") }
    }

    fn assignment(&mut self) -> Result<()> {
        let mut target =
            Target { reads_literals: self.program.namespace.new_site(), ..self.writable_target()? };
        let mut parts = Vec::new();
        while self.tokens.take("[") {
            let start = self.tokens.at;
            self.tokens.text_until(&["]", ":"])?;
            if self.tokens.is(":") {
                return Err(SqlError::unsupported("assigning to a slice in PL/pgSQL"));
            }
            self.tokens.at = start;
            let subscript = self.expression_and_text(&["]"])?;
            let is_array = self.program.namespace.variables[target.slot].ty.element().is_some();
            let slot = self.hidden(if is_array { Type::Int4 } else { Type::Unknown });
            self.tokens.expect("]")?;
            parts.push((Target::whole(slot), subscript));
            target.subscripts.push(slot);
        }
        if self.tokens.is(".") {
            return Err(SqlError::unsupported("assigning to a field of an element in PL/pgSQL"));
        }
        self.assign_sign()?;
        parts.push((target, self.expression_and_text(&[";"])?));
        self.assign_parts(parts)
    }

    /// Assigns the subscripts, and last the value. They are one query in PostgreSQL, so those that
    /// may read or write tables become one expression, which has one snapshot.
    fn assign_parts(&mut self, parts: Vec<(Target, (Fragment, &str))>) -> Result<()> {
        // Neither a call nor a subquery can be written without a parenthesis. A literal must stay
        // out of the row, which would make it text.
        let may_query = |(part, text): &(Fragment, &str)| {
            text.contains('(') && !part.is_literal() || !part.is_lone_expression()
        };
        let count = parts.iter().filter(|(_, part)| may_query(part)).count();
        let (mut targets, mut fields) = (Vec::new(), Vec::new());
        for (target, part) in parts {
            if count < 2 || !may_query(&part) {
                self.emit(Op::Assign(target, Some(part.0)));
                continue;
            }
            let (part, text) = part;
            let plain = format!("({text})");
            let fits = part.is_lone_expression()
                && Fragment::expression(&plain, &self.program.namespace).is_ok();
            let may_lack_row = !part.is_lone_expression() && !target.subscripts.is_empty();
            fields.push(if may_lack_row {
                format!(r#"(SELECT "its row" FROM (SELECT {text}) AS "its row")"#)
            } else if fits {
                plain
            } else {
                format!("(SELECT {text})")
            });
            targets.push(target);
            if targets.len() == count {
                let text = format!("ROW({})", fields.join(", "));
                let row = Fragment::expression(&text, &self.program.namespace)?;
                self.emit(Op::AssignFields {
                    targets: std::mem::take(&mut targets),
                    row,
                    may_lack_row,
                });
            }
        }
        Ok(())
    }

    fn fragment(&self, text: &str) -> Result<Fragment> {
        Fragment::statement(text, &self.program.namespace, self.program.namespace.visible)
    }

    /// Reads a query: a statement, or `EXECUTE … [USING …]`.
    pub fn query(&mut self, stops: &[&str]) -> Result<Query> {
        if !self.tokens.take("execute") {
            let text = self.tokens.text_until(stops)?;
            return Ok(Query::Static(self.fragment(text)?));
        }
        let text = self.expression(&[stops, &["using"]].concat())?;
        Ok(Query::Dynamic { text, using: self.using(stops)? })
    }

    fn using(&mut self, stops: &[&str]) -> Result<Vec<Fragment>> {
        if !self.tokens.take("using") {
            return Ok(Vec::new());
        }
        self.list(|this| this.expression(&[stops, &[","]].concat()))
    }

    fn take_into(&mut self) -> Result<Option<Into>> {
        if !self.tokens.take("into") {
            return Ok(None);
        }
        Ok(Some(Into { strict: self.tokens.take("strict"), targets: self.targets()? }))
    }

    fn sql(&mut self) -> Result<()> {
        let mut text = String::new();
        let mut into = None;
        loop {
            text.push_str(self.tokens.text_until(&["into", ";"])?);
            if self.tokens.is(";") {
                break;
            } else if self.tokens.after(&["insert", "merge"]) {
                self.tokens.at += 1;
                text.push_str(" INTO ");
            } else if into.is_some() {
                bail!(SYNTAX_ERROR, "INTO specified more than once at or near \"INTO\"");
            } else {
                into = self.take_into()?;
                text.push(' ');
            }
        }
        let query = Query::Static(self.fragment(&text)?);
        self.emit(Op::Run { query, into, discard: false });
        Ok(())
    }

    fn perform(&mut self) -> Result<()> {
        self.tokens.at += 1;
        let text = format!("SELECT {}", self.tokens.text_until(&[";"])?);
        let query = Query::Static(self.fragment(&text)?);
        self.emit(Op::Run { query, into: None, discard: true });
        Ok(())
    }

    fn execute(&mut self) -> Result<()> {
        self.tokens.at += 1;
        let text = self.expression(&["into", "using", ";"])?;
        let early = self.take_into()?;
        let using = self.using(&["into", ";"])?;
        let into = if early.is_some() { early } else { self.take_into()? };
        self.emit(Op::Run { query: Query::Dynamic { text, using }, into, discard: true });
        Ok(())
    }

    fn call(&mut self) -> Result<()> {
        let start = self.tokens.at;
        let text = self.tokens.text_until(&[";"])?;
        let statement = self.fragment(text)?;
        let end = self.tokens.at;
        self.tokens.at = start;
        self.tokens.text_until(&["("])?;
        self.tokens.at += 1;
        let outputs = self.list(|this| {
            if matches!(this.tokens.peek(1), "=>" | ":=") {
                this.tokens.at += 2;
            }
            let argument = this.tokens.at;
            let parentheses = std::iter::from_fn(|| this.tokens.take("(").then_some(())).count();
            let target = this.target().ok().filter(|_| {
                (0..parentheses).all(|_| this.tokens.take(")")) && this.tokens.is_any(&[",", ")"])
            });
            this.tokens.at = argument;
            this.tokens.text_until(&[",", ")"]).map(|_| target)
        })?;
        self.tokens.at = end;
        self.emit(Op::Call { statement, outputs });
        Ok(())
    }

    fn return_statement(&mut self) -> Result<()> {
        self.tokens.at += 1;
        let is_set = matches!(self.returning, Returning::Set { .. });
        if self.tokens.is_any(&["next", "query"]) && !is_set {
            bail!(DATATYPE_MISMATCH, "cannot use RETURN NEXT or QUERY in a non-SETOF function");
        }
        let op = if self.tokens.take("query") {
            self.statement.1 = "RETURN QUERY";
            Op::ReturnQuery(self.query(&[";"])?)
        } else if self.tokens.take("next") {
            self.statement.1 = "RETURN NEXT";
            Op::ReturnNext(self.returned(self.returning == Returning::Set { of_outputs: false })?)
        } else {
            Op::Return(self.returned(self.returning == Returning::Value)?)
        };
        self.emit(op);
        Ok(())
    }

    fn returned(&mut self, wanted: bool) -> Result<Option<Fragment>> {
        if !wanted && !self.tokens.is(";") {
            bail!(
                DATATYPE_MISMATCH,
                "{} cannot have a parameter in this routine",
                self.statement.1
            );
        }
        wanted.then(|| self.expression(&[";"])).transpose()
    }

    fn raise(&mut self) -> Result<()> {
        self.tokens.at += 1;
        if self.tokens.is(";") {
            self.emit(Op::Reraise);
            return Ok(());
        }
        let levels =
            [Severity::Debug, Severity::Log, Severity::Info, Severity::Notice, Severity::Warning];
        let severity = levels.into_iter().find(|level| self.tokens.take(level.as_str()));
        self.tokens.at += usize::from(severity.is_none() && self.tokens.is("exception"));
        let format = self.tokens.take_string()?;
        let named = format.is_none() && !self.tokens.is("using");
        let condition = named.then(|| self.condition()).transpose()?;
        let mut arguments = Vec::new();
        while format.is_some() && self.tokens.take(",") {
            arguments.push(self.expression(&[",", "using", ";"])?);
        }
        let wanted = format.as_deref().unwrap_or_default().replace("%%", "").matches('%').count();
        if wanted != arguments.len() {
            let amount = if wanted > arguments.len() { "few" } else { "many" };
            bail!(SYNTAX_ERROR, "too {amount} parameters specified for RAISE");
        }
        let options =
            if self.tokens.take("using") { self.list(Self::raise_option)? } else { vec![] };
        self.emit(Op::Raise(Box::new(Raise { severity, condition, format, arguments, options })));
        Ok(())
    }

    fn raise_option(&mut self) -> Result<(Diagnostic, Fragment)> {
        let option = match self.tokens.name()?.as_str() {
            "errcode" => Diagnostic::State,
            "message" => Diagnostic::Message,
            "detail" => Diagnostic::Detail,
            "hint" => Diagnostic::Hint,
            "schema" => Diagnostic::Schema,
            "table" => Diagnostic::Table,
            "column" => Diagnostic::Column,
            "constraint" => Diagnostic::Constraint,
            "datatype" => return Err(SqlError::unsupported("RAISE … USING DATATYPE")),
            other => {
                bail!(SYNTAX_ERROR, "unrecognized RAISE statement option at or near \"{other}\"")
            }
        };
        self.assign_sign()?;
        Ok((option, self.expression(&[",", ";"])?))
    }

    pub fn raise_fixed(&mut self, state: SqlState, message: &str) {
        let condition = Some((state, message.to_owned()));
        let raise =
            Raise { severity: None, condition, format: None, arguments: vec![], options: vec![] };
        self.emit(Op::Raise(Box::new(raise)));
    }

    fn assert(&mut self) -> Result<()> {
        self.tokens.at += 1;
        let condition = self.expression(&[",", ";"])?;
        let message = self.tokens.take(",").then(|| self.expression(&[";"])).transpose()?;
        self.emit(Op::Assert { condition, message });
        Ok(())
    }

    fn diagnostics(&mut self) -> Result<()> {
        self.tokens.at += 1;
        let stacked = !self.tokens.take("current") && self.tokens.take("stacked");
        self.tokens.expect("diagnostics")?;
        if stacked && !self.enclosing.iter().any(|inside| matches!(inside, Enclosing::Handler)) {
            let state = crate::routine::raise::outside_handler();
            self.raise_fixed(
                state,
                "GET STACKED DIAGNOSTICS cannot be used outside an exception handler",
            );
        }
        let items = self.list(|this| {
            let target = this.writable_target()?;
            this.assign_sign()?;
            let item = match (stacked, this.tokens.name()?.as_str()) {
                (false, "row_count") => Diagnostic::RowCount,
                (true, "returned_sqlstate") => Diagnostic::State,
                (true, "message_text") => Diagnostic::Message,
                (true, "pg_exception_detail") => Diagnostic::Detail,
                (true, "pg_exception_hint") => Diagnostic::Hint,
                (true, "pg_exception_context") => Diagnostic::Context,
                (true, "schema_name") => Diagnostic::Schema,
                (true, "table_name") => Diagnostic::Table,
                (true, "column_name") => Diagnostic::Column,
                (true, "constraint_name") => Diagnostic::Constraint,
                (_, other) => {
                    return Err(SqlError::unsupported(format!("the diagnostic {other} here")));
                }
            };
            Ok(Op::Diagnostics(target, item))
        })?;
        for item in items {
            self.emit(item);
        }
        Ok(())
    }

    pub fn take_cursor(&mut self) -> Option<Cursor> {
        let start = self.tokens.at;
        let name = self.tokens.take_name();
        let cursor = self.cursors.iter().rfind(|cursor| Some(&cursor.name) == name.as_ref());
        if cursor.is_none() {
            self.tokens.at = start;
        }
        cursor.cloned()
    }

    fn cursor(&mut self) -> Result<Cursor> {
        self.take_cursor().ok_or_else(|| {
            SqlError::unsupported("any use of a cursor but forward, in the block that declares it,")
        })
    }

    /// Reads the arguments, if the cursor has parameters.
    pub fn open_bound(&mut self, cursor: &Cursor) -> Result<()> {
        let Some((text, visible)) = &cursor.query else {
            bail!(SYNTAX_ERROR, "cursor \"{}\" is not bound to a query", cursor.name);
        };
        let (mut unset, mut targets, mut values) = (cursor.parameters.clone(), vec![], vec![]);
        for index in 0..cursor.parameters.len() {
            self.tokens.expect(if index == 0 { "(" } else { "," })?;
            let at = match self.tokens.peek(1) {
                ":=" => {
                    let name = self.tokens.name()?;
                    let variables = &self.program.namespace.variables;
                    self.tokens.expect(":=")?;
                    unset.iter().position(|&slot| variables[slot].name == name)
                }
                _ => unset.iter().position(|&slot| slot == cursor.parameters[index]),
            };
            let slot = unset.remove(at.ok_or_else(|| self.tokens.unexpected())?);
            targets.push(Target::whole(slot));
            values.push(format!("({})", self.tokens.text_until(&[",", ")"])?));
        }
        // They are one query, as in PostgreSQL, which reads one snapshot and sets `FOUND`.
        if !targets.is_empty() {
            // A row variable that was the only target would take the columns for its fields.
            targets.push(Target::whole(self.hidden(Type::Bool)));
            values.push("true".into());
            let query = Query::Static(self.fragment(&format!("SELECT {}", values.join(", ")))?);
            let into = Some(Into { targets, strict: false });
            self.emit(Op::Run { query, into, discard: false });
        }
        if !cursor.parameters.is_empty() {
            self.tokens.expect(")")?;
        }
        let query = Query::Static(Fragment::statement(text, &self.program.namespace, *visible)?);
        self.emit_open(cursor, query);
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        self.tokens.at += 1;
        let cursor = self.cursor()?;
        if cursor.query.is_some() {
            return self.open_bound(&cursor);
        }
        self.tokens.take("no scroll");
        self.tokens.expect("for")?;
        let query = self.query(&[";"])?;
        self.emit_open(&cursor, query);
        Ok(())
    }

    fn emit_open(&mut self, cursor: &Cursor, query: Query) {
        let query = query.into();
        let source = Source::Cursor { variable: cursor.name.clone(), portal: cursor.portal, query };
        self.emit(Op::Start(cursor.iteration, source));
    }

    fn fetch(&mut self) -> Result<()> {
        let moves = self.tokens.is("move");
        self.tokens.at += 1;
        for optional in ["next", "forward", "from", "in"] {
            self.tokens.take(optional);
        }
        let cursor = self.cursor()?;
        let targets = if moves {
            Vec::new()
        } else {
            self.tokens.expect("into").and_then(|()| self.targets())?
        };
        self.emit(Op::Fetch(cursor.iteration, targets));
        Ok(())
    }

    fn close(&mut self) -> Result<()> {
        self.tokens.at += 1;
        let cursor = self.cursor()?;
        self.emit(Op::Close(cursor.iteration));
        Ok(())
    }

    fn end_transaction(&mut self) -> Result<()> {
        let commit = self.tokens.is("commit");
        self.tokens.at += 1;
        if !self.tokens.take("and no chain") && !self.tokens.is(";") {
            return Err(SqlError::unsupported("this transaction command in PL/pgSQL"));
        }
        self.emit(Op::EndTransaction { commit });
        Ok(())
    }
}
