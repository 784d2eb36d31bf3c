//! Compiling loops, and the jumps that leave them.

use ledgerline_value::{Result, SqlError, Type, bail};

use super::compile::{Compiler, Enclosing};
use crate::routine::fragment::Variable;
use crate::routine::program::{Iteration, Op, Source, StepIndex, Target};

impl Compiler<'_> {
    pub fn while_loop(&mut self, label: String) -> Result<()> {
        let again = self.program.steps.len();
        let mut exits = Vec::new();
        if self.tokens.take("while") {
            let condition = self.expression(&["loop"])?;
            exits.push(self.emit(Op::JumpUnless(condition, 0)));
        }
        self.loop_body(label, exits, again, None)
    }

    fn loop_body(
        &mut self,
        label: String,
        exits: Vec<StepIndex>,
        again: StepIndex,
        iteration: Option<Iteration>,
    ) -> Result<()> {
        self.tokens.expect("loop")?;
        self.enclosing.push(Enclosing::Loop { label: label.clone(), exits, again, iteration });
        self.statements()?;
        self.tokens.expect("end loop")?;
        self.end_label(&label)?;
        self.emit(Op::Jump(again));
        if let Some(Enclosing::Loop { exits, .. }) = self.enclosing.pop() {
            self.land(exits);
        }
        if let Some(iteration) = iteration {
            self.emit(Op::Finish(iteration));
        }
        Ok(())
    }

    fn iterate(&mut self, label: String, iteration: Iteration, targets: Vec<Target>) -> Result<()> {
        let next = self.emit(Op::Next { iteration, targets, done: 0 });
        self.loop_body(label, vec![next], next, Some(iteration))
    }

    pub fn for_loop(&mut self, label: String) -> Result<()> {
        let outer = self.program.namespace.visible;
        self.tokens.expect("for")?;
        let variables = self.tokens.at;
        self.tokens.text_until(&["in"])?;
        self.tokens.expect("in")?;
        let source_at = self.tokens.at;
        self.tokens.text_until(&["..", "loop"])?;
        let is_range = self.tokens.is("..");
        self.tokens.at = source_at;

        // Ranges and cursors declare their own variable.
        let (iteration, declared) = if let Some(cursor) = self.take_cursor() {
            self.open_bound(&cursor)?;
            (cursor.iteration, Some(Type::Record))
        } else {
            let source =
                if is_range { self.range()? } else { Source::Query(self.query(&["loop"])?) };
            let iteration = self.new_iteration();
            self.emit(Op::Start(iteration, source));
            (iteration, is_range.then_some(Type::Int4))
        };
        let body_at = std::mem::replace(&mut self.tokens.at, variables);
        let targets = match declared {
            Some(ty) => {
                let name = self.tokens.name()?;
                self.program.namespace.begin_block();
                let slot = self.program.namespace.declare(&label, &name, Variable::new(&name, ty));
                vec![Target::whole(slot)]
            }
            None => self.targets()?,
        };
        self.tokens.expect("in")?;
        self.tokens.at = body_at;
        self.iterate(label, iteration, targets)?;
        self.program.namespace.visible = outer;
        Ok(())
    }

    fn range(&mut self) -> Result<Source> {
        let reverse = self.tokens.take("reverse");
        let from = self.expression(&[".."])?;
        self.tokens.expect("..")?;
        let to = self.expression(&["by", "loop"])?;
        let by = self.tokens.take("by").then(|| self.expression(&["loop"])).transpose()?;
        Ok(Source::Range { from, to, by, reverse })
    }

    pub fn foreach_loop(&mut self, label: String) -> Result<()> {
        self.tokens.expect("foreach")?;
        let targets = self.targets()?;
        if self.tokens.is("slice") {
            return Err(SqlError::unsupported("FOREACH … SLICE"));
        }
        self.tokens.expect("in array")?;
        let array = self.expression(&["loop"])?;
        let iteration = self.new_iteration();
        self.emit(Op::Start(iteration, Source::Array(array)));
        self.iterate(label, iteration, targets)
    }

    /// Compiles `EXIT` or `CONTINUE`.
    pub fn leave(&mut self, exit: bool) -> Result<()> {
        self.tokens.at += 1;
        let wanted = if self.tokens.is("when") { None } else { self.tokens.take_name() };
        let condition = self.tokens.take("when").then(|| self.expression(&[";"])).transpose()?;
        let skip = condition.map(|condition| self.emit(Op::JumpUnless(condition, 0)));
        let depth = self.enclosing.iter().rposition(|enclosing| match (enclosing, &wanted) {
            (Enclosing::Loop { .. }, None) => true,
            (Enclosing::Loop { label, .. }, Some(wanted)) => label == wanted,
            (Enclosing::Block { label, .. }, Some(wanted)) => exit && label == wanted,
            _ => false,
        });
        let Some(depth) = depth else {
            bail!(SYNTAX_ERROR, "{} names no loop that encloses it", self.statement.1);
        };
        for inner in (depth + 1..self.enclosing.len()).rev() {
            match self.enclosing[inner] {
                Enclosing::Protected => self.emit(Op::LeaveProtected),
                Enclosing::Handler => self.emit(Op::LeaveHandler),
                Enclosing::Loop { iteration: Some(iteration), .. } => {
                    self.emit(Op::Finish(iteration))
                }
                _ => continue,
            };
        }
        let jump = self.emit(Op::Jump(0));
        match &mut self.enclosing[depth] {
            Enclosing::Loop { again, .. } if !exit => {
                self.program.steps[jump].op = Op::Jump(*again)
            }
            Enclosing::Loop { exits, .. } | Enclosing::Block { exits, .. } => exits.push(jump),
            Enclosing::Protected | Enclosing::Handler => {}
        }
        self.land(skip);
        Ok(())
    }
}
