//! Blocks, declarations and branches, compiled in one pass over the tokens.

use ledgerline_catalog::Collation;
use ledgerline_value::{NO_TYPMOD, Result, SqlError, SqlState, Type, bail, error};

use super::tokens::Tokens;
use crate::Context;
use crate::routine::fragment::{Conflict, CursorVariable, Fragment, Namespace, Slot, Variable};
use crate::routine::program::{Handler, Iteration, Op, Program, Step, StepIndex, Target};

/// The compiler recurses once for each level of nested blocks, loops and branches.
const MAX_NESTING: usize = 64;

/// What a routine's `RETURN` may say.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Returning {
    Value,
    /// A procedure, a void function, or one with output parameters.
    Nothing,
    Set {
        of_outputs: bool,
    },
}

pub struct Compiler<'a> {
    pub cx: &'a Context,
    pub tokens: Tokens<'a>,
    pub program: Program,
    pub returning: Returning,
    pub enclosing: Vec<Enclosing>,
    pub cursors: Vec<Cursor>,
    /// The line and name of the statement being compiled.
    pub statement: (u32, &'static str),
    nesting: usize,
}

/// A construct that a jump may leave.
pub enum Enclosing {
    Block { label: String, exits: Vec<StepIndex> },
    Loop { label: String, exits: Vec<StepIndex>, again: StepIndex, iteration: Option<Iteration> },
    Protected,
    Handler,
}

/// A cursor variable. It lives in the frame, so a caller can only find it by its `portal` name.
#[derive(Clone)]
pub struct Cursor {
    pub name: String,
    pub iteration: Iteration,
    /// Holds the name that a `refcursor` was declared with.
    pub portal: Option<Slot>,
    pub parameters: Vec<Slot>,
    /// The query of a bound cursor, and the names that it sees.
    pub query: Option<(String, Option<usize>)>,
}

/// Compiles a routine's body. `namespace` holds the parameters, under the routine's name as their
/// label.
pub fn compile(
    cx: &Context,
    body: &str,
    mut namespace: Namespace,
    returning: Returning,
) -> Result<Program> {
    let found = namespace.declare("", "found", Variable::new("found", Type::Bool));
    let mut compiler = Compiler {
        cx,
        tokens: Tokens::new(body)?,
        program: Program { namespace, found, ..Program::default() },
        returning,
        enclosing: Vec::new(),
        cursors: Vec::new(),
        statement: (1, "statement block"),
        nesting: 0,
    };
    compiler.body()?;
    Ok(compiler.program)
}

/// PostgreSQL gives each of these names to two codes, and a handler for the name catches both.
const SECOND_CODES: [(&str, &str); 4] = [
    ("modifying_sql_data_not_permitted", "38002"),
    ("prohibited_sql_statement_attempted", "38003"),
    ("reading_sql_data_not_permitted", "38004"),
    ("null_value_not_allowed", "39004"),
];

impl<'a> Compiler<'a> {
    fn body(&mut self) -> Result<()> {
        while self.tokens.take("#") {
            self.tokens.expect("variable_conflict")?;
            self.program.namespace.conflict = match self.tokens.name()?.as_str() {
                "error" => Conflict::Error,
                "use_variable" => {
                    return Err(SqlError::unsupported("#variable_conflict use_variable"));
                }
                "use_column" => Conflict::UseColumn,
                _ => return Err(self.tokens.unexpected()),
            };
        }
        let label = self.label()?;
        self.block(label)?;
        self.tokens.take(";");
        self.tokens.expect("")?;
        self.emit(Op::End);
        Ok(())
    }

    pub fn emit(&mut self, op: Op) -> StepIndex {
        let (line, what) = self.statement;
        self.program.steps.push(Step { op, line, what });
        self.program.steps.len() - 1
    }

    /// Points the jumps at the next step to be emitted.
    pub fn land(&mut self, jumps: impl IntoIterator<Item = StepIndex>) {
        let here = self.program.steps.len();
        for jump in jumps {
            if let Op::Jump(to) | Op::JumpUnless(_, to) | Op::Next { done: to, .. } =
                &mut self.program.steps[jump].op
            {
                *to = here;
            }
        }
    }

    pub fn expression(&mut self, stops: &[&str]) -> Result<Fragment> {
        self.expression_and_text(stops).map(|(fragment, _)| fragment)
    }

    pub fn expression_and_text(&mut self, stops: &[&str]) -> Result<(Fragment, &'a str)> {
        match self.tokens.text_until(stops)? {
            "" => bail!(SYNTAX_ERROR, "missing expression at or near \"{}\"", self.tokens.peek(0)),
            text => Ok((Fragment::expression(text, &self.program.namespace)?, text)),
        }
    }

    pub fn hidden(&mut self, ty: Type) -> Slot {
        self.program.namespace.add(Variable::new("", ty))
    }

    pub fn new_iteration(&mut self) -> Iteration {
        self.program.iterations += 1;
        self.program.iterations - 1
    }

    /// Reads a label, and returns an empty string if there is none.
    fn label(&mut self) -> Result<String> {
        if !self.tokens.take("<<") {
            return Ok(String::new());
        }
        let label = self.tokens.name()?;
        self.tokens.expect(">>")?;
        Ok(label)
    }

    pub fn end_label(&mut self, label: &str) -> Result<()> {
        match self.tokens.take_name() {
            Some(end) if end != label => {
                bail!(SYNTAX_ERROR, "end label \"{end}\" differs from block's label \"{label}\"")
            }
            _ => Ok(()),
        }
    }

    fn block(&mut self, label: String) -> Result<()> {
        let outer = (self.program.namespace.visible, self.cursors.len());
        self.program.namespace.begin_block();
        if self.tokens.is("declare") {
            while !self.tokens.is("begin") {
                if !self.tokens.take("declare") {
                    self.declaration(&label, outer.0)?;
                }
            }
        }
        self.tokens.expect("begin")?;
        self.enclosing.push(Enclosing::Block { label: label.clone(), exits: Vec::new() });
        if self.has_exception_section() {
            self.protected_statements()?;
        } else {
            self.statements()?;
        }
        self.tokens.expect("end")?;
        self.end_label(&label)?;
        if let Some(Enclosing::Block { exits, .. }) = self.enclosing.pop() {
            self.land(exits);
        }
        self.program.namespace.visible = outer.0;
        self.cursors.truncate(outer.1);
        Ok(())
    }

    /// Looks ahead from a `BEGIN`, because every jump out of a protected block must know of it.
    fn has_exception_section(&mut self) -> bool {
        let start = self.tokens.at;
        let mut depth = 0;
        let found = loop {
            let tokens = &mut self.tokens;
            let starts_statement = tokens.after(&[";", "begin", "then", "else", "loop", ">>"]);
            if tokens.is("") || depth < 0 {
                break false;
            } else if starts_statement && depth == 0 && tokens.take("exception when") {
                break true;
            } else if tokens.is("begin") && (starts_statement || tokens.after(&["declare"])) {
                depth += 1;
            } else if starts_statement && tokens.is("end") {
                let next = tokens.peek(1).to_ascii_lowercase();
                depth -= i32::from(!matches!(next.as_str(), "if" | "loop" | "case"));
            }
            tokens.at += 1;
        };
        self.tokens.at = start;
        found
    }

    fn protected_statements(&mut self) -> Result<()> {
        let enter = self.emit(Op::LeaveProtected);
        self.enclosing.push(Enclosing::Protected);
        self.statements()?;
        self.enclosing.pop();
        self.emit(Op::LeaveProtected);
        let mut exits = vec![self.emit(Op::Jump(0))];

        self.tokens.expect("exception")?;
        let [state, message] = ["sqlstate", "sqlerrm"].map(|name| {
            let variable = Variable { constant: true, ..Variable::new(name, Type::Text) };
            self.program.namespace.declare("", name, variable)
        });
        let mut handlers = Vec::new();
        while self.tokens.take("when") {
            let mut conditions = Vec::new();
            while conditions.is_empty() || self.tokens.take("or") {
                if self.tokens.take("others") {
                    conditions.push(None);
                    continue;
                }
                let (state, name) = self.condition()?;
                // PostgreSQL takes 00000 for `others`.
                conditions.push((state.as_str() != "00000").then_some(state));
                let second = SECOND_CODES.iter().find(|(known, _)| *known == name);
                conditions.extend(second.map(|(_, code)| SqlState::parse(code)));
            }
            self.tokens.expect("then")?;
            handlers.push(Handler { conditions, start: self.program.steps.len() });
            self.enclosing.push(Enclosing::Handler);
            self.statements()?;
            self.enclosing.pop();
            self.emit(Op::LeaveHandler);
            exits.push(self.emit(Op::Jump(0)));
        }
        self.program.steps[enter].op = Op::EnterProtected { handlers, state, message };
        self.land(exits);
        Ok(())
    }

    /// Reads a condition's name or `SQLSTATE '…'`. Returns its code, and the words that gave it.
    pub fn condition(&mut self) -> Result<(SqlState, String)> {
        if self.tokens.take("sqlstate") {
            let code = self.tokens.take_string()?.ok_or_else(|| self.tokens.unexpected())?;
            let state = SqlState::parse(&code);
            return Ok((state.ok_or_else(|| error!(SYNTAX_ERROR, "invalid SQLSTATE code"))?, code));
        }
        let name = self.tokens.name()?;
        match SqlState::from_condition_name(&name) {
            Some(state) => Ok((state, name)),
            None => bail!(UNDEFINED_OBJECT, "unrecognized exception condition \"{name}\""),
        }
    }

    fn declaration(&mut self, label: &str, outer: Option<usize>) -> Result<()> {
        self.statement = (self.tokens.line(), "statement block local variable initialization");
        let name = self.tokens.name()?;
        if self.program.namespace.declared_since(outer, &name) {
            bail!(SYNTAX_ERROR, "duplicate declaration at or near \"{name}\"");
        }
        if self.program.namespace.declared_since(None, &name) {
            self.program.shadowed.push(name.clone());
        }
        if self.tokens.take("alias for") {
            let slot = self.target()?.slot;
            self.program.namespace.name(label, &name, slot);
        } else if self.tokens.take("refcursor") {
            self.unbound_cursor(label, name)?;
        } else if self.tokens.take("cursor") || self.tokens.take("no scroll cursor") {
            self.bound_cursor(label, name)?;
        } else if self.tokens.is("scroll") {
            return Err(SqlError::unsupported("a SCROLL cursor in PL/pgSQL"));
        } else {
            let constant = self.tokens.take("constant");
            let (ty, typmod, collation) =
                self.data_type(&[";", ":=", "=", "default", "not", "collate"])?;
            if self.tokens.is("collate") {
                return Err(SqlError::unsupported("COLLATE on a variable"));
            }
            let not_null = self.tokens.take("not null");
            let value = self.initial_value()?;
            if not_null && value.is_none() {
                bail!(
                    NULL_VALUE_NOT_ALLOWED,
                    "variable \"{name}\" must have a default value, since it's declared NOT NULL"
                );
            }
            let variable =
                Variable { typmod, collation, constant, not_null, ..Variable::new(&name, ty) };
            let slot = self.program.namespace.declare(label, &name, variable);
            self.emit(Op::Assign(Target::whole(slot), value));
        }
        self.tokens.expect(";")
    }

    fn initial_value(&mut self) -> Result<Option<Fragment>> {
        let has_value = [":=", "=", "default"].iter().any(|word| self.tokens.take(word));
        has_value.then(|| self.expression(&[";"])).transpose()
    }

    fn declare_cursor(&mut self, label: &str, name: &str, is_bound: bool) -> (Slot, Iteration) {
        let iteration = self.new_iteration();
        let namespace = &mut self.program.namespace;
        let slot = namespace.declare(label, name, Variable::new(name, Type::Text));
        namespace.cursors.push(CursorVariable { slot, iteration, is_bound });
        (slot, iteration)
    }

    fn unbound_cursor(&mut self, label: &str, name: String) -> Result<()> {
        let value = self.initial_value()?;
        let (slot, iteration) = self.declare_cursor(label, &name, false);
        let portal = value.is_some().then_some(slot);
        if value.is_some() {
            self.emit(Op::Assign(Target::whole(slot), value));
        }
        self.cursors.push(Cursor { name, iteration, portal, parameters: Vec::new(), query: None });
        Ok(())
    }

    fn bound_cursor(&mut self, label: &str, name: String) -> Result<()> {
        let outer = self.program.namespace.visible;
        let mut parameters = Vec::new();
        if self.tokens.take("(") {
            while parameters.is_empty() || self.tokens.take(",") {
                let parameter = self.tokens.name()?;
                let (ty, typmod, collation) = self.data_type(&[",", ")"])?;
                let variable = Variable { typmod, collation, ..Variable::new(&parameter, ty) };
                parameters.push(self.program.namespace.declare(&name, &parameter, variable));
            }
            self.tokens.expect(")")?;
        }
        if !self.tokens.take("is") {
            self.tokens.expect("for")?;
        }
        let query = (self.tokens.text_until(&[";"])?.to_owned(), self.program.namespace.visible);
        self.program.namespace.visible = outer;
        let (_, iteration) = self.declare_cursor(label, &name, true);
        self.cursors.push(Cursor { name, iteration, portal: None, parameters, query: Some(query) });
        Ok(())
    }

    fn data_type(&mut self, stops: &[&str]) -> Result<(Type, i32, Option<Collation>)> {
        let start = self.tokens.at;
        let names = self.tokens.dotted_name()?;
        if self.tokens.take("% rowtype") {
            return Ok((super::types::of_row(self.cx, &names)?, NO_TYPMOD, None));
        }
        if self.tokens.take("% type") {
            let namespace = &self.program.namespace;
            return match namespace.find(namespace.visible, &names) {
                Some((slot, _)) if namespace.is_cursor(slot) => {
                    Err(SqlError::unsupported("the type of a cursor variable"))
                }
                Some((slot, used)) if used == names.len() => {
                    let variable = &namespace.variables[slot];
                    Ok((variable.ty.clone(), variable.typmod, variable.collation))
                }
                _ => super::types::of_column(self.cx, &names),
            };
        }
        self.tokens.at = start;
        let (ty, typmod) = super::types::named(self.cx, self.tokens.text_until(stops)?)?;
        Ok((ty, typmod, None))
    }

    pub fn statements(&mut self) -> Result<()> {
        self.nesting += 1;
        if self.nesting > MAX_NESTING {
            return Err(ledgerline_catalog::parse::too_deep());
        }
        while !self.tokens.is_any(&["end", "else", "elsif", "elseif", "when", "exception"]) {
            self.statement()?;
            self.tokens.expect(";")?;
        }
        self.nesting -= 1;
        Ok(())
    }

    fn statement(&mut self) -> Result<()> {
        let label = self.label()?;
        let line = self.tokens.line();
        let word = self.tokens.peek(0).to_ascii_lowercase();
        let assigns = matches!(self.tokens.peek(1), ":=" | "=");
        let (what, compile): (_, fn(&mut Self, String) -> Result<()>) = match word.as_str() {
            "declare" | "begin" => ("statement block", Self::block),
            "loop" => ("LOOP", Self::while_loop),
            "while" => ("WHILE", Self::while_loop),
            "for" => ("FOR", Self::for_loop),
            "foreach" => ("FOREACH over array", Self::foreach_loop),
            _ if !label.is_empty() => return Err(self.tokens.unexpected()),
            "if" => ("IF", |this, _| this.branch()),
            "case" => ("CASE", |this, _| this.case()),
            "exit" if !assigns => ("EXIT", |this, _| this.leave(true)),
            "continue" if !assigns => ("CONTINUE", |this, _| this.leave(false)),
            _ => return self.simple_statement(),
        };
        self.statement = (line, what);
        compile(self, label)
    }

    fn branch(&mut self) -> Result<()> {
        let statement = self.statement;
        let mut exits = Vec::new();
        self.tokens.expect("if")?;
        while exits.is_empty() || self.tokens.take("elsif") || self.tokens.take("elseif") {
            let condition = self.expression(&["then"])?;
            self.statement = statement;
            exits.push(self.arm(condition)?);
        }
        if self.tokens.take("else") {
            self.statements()?;
        }
        self.land(exits);
        self.tokens.expect("end if")
    }

    /// Compiles `THEN …`, and returns the jump that leaves the whole statement.
    fn arm(&mut self, condition: Fragment) -> Result<StepIndex> {
        self.tokens.expect("then")?;
        let skip = self.emit(Op::JumpUnless(condition, 0));
        self.statements()?;
        let exit = self.emit(Op::Jump(0));
        self.land([skip]);
        Ok(exit)
    }

    fn case(&mut self) -> Result<()> {
        const SUBJECT: &str = "case subject";
        let statement = self.statement;
        let outer = self.program.namespace.visible;
        self.tokens.expect("case")?;
        let subject = self.tokens.text_until(&["when"])?;
        if !subject.is_empty() {
            // A record, because the subject's type is known only when it runs.
            let value = Fragment::expression(subject, &self.program.namespace)?;
            let record = Variable::new(SUBJECT, Type::Record);
            let slot = self.program.namespace.declare("", SUBJECT, record);
            self.emit(Op::AssignSubject(slot, value));
        }
        let mut exits = Vec::new();
        while self.tokens.take("when") {
            let mut test = self.tokens.text_until(&["then"])?.to_owned();
            if !subject.is_empty() {
                test = format!("\"{SUBJECT}\".value IN ({test})");
            }
            self.statement = statement;
            exits.push(self.arm(Fragment::expression(&test, &self.program.namespace)?)?);
        }
        if self.tokens.take("else") {
            self.statements()?;
        } else {
            self.statement = statement;
            self.raise_fixed(ledgerline_value::state::CASE_NOT_FOUND, "case not found");
        }
        self.land(exits);
        self.program.namespace.visible = outer;
        self.tokens.expect("end case")
    }
}
