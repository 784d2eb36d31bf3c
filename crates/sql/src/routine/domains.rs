//! Testing the values that a routine converts to domains.
//!
//! A check may call a function, and an assignment cannot wait. So the assignment is made and noted,
//! and is tested and undone, if need be, before the next step.

use ledgerline_value::{Result, Type, Value};

use super::fragment::Slot;
use super::interpreter::Frame;
use super::program::Target;
use crate::Context;

pub struct Untested {
    value: Value,
    from: Type,
    to: Type,
    /// The variable that has taken it, with its value before.
    undo: Option<(Slot, Value)>,
}

/// The type that a value is converted from. A record knows its fields better than its variable does.
pub fn source_type(value: &Value, declared: &Type) -> Type {
    value.as_record().map_or_else(|| declared.clone(), |it| Type::record_of(it.fields.clone()))
}

impl Frame<'_> {
    #[inline]
    pub fn assign(
        &mut self,
        cx: &Context,
        target: &Target,
        value: Value,
        from: &Type,
    ) -> Result<()> {
        match self.assigned_part(target).filter(|(ty, _)| ty.holds_domain()) {
            None => self.assign_untested(cx, target, value, from),
            Some((to, _)) => self.assign_and_note(cx, target, value, from, to.clone()),
        }
    }

    fn assign_and_note(
        &mut self,
        cx: &Context,
        target: &Target,
        value: Value,
        from: &Type,
        to: Type,
    ) -> Result<()> {
        let earlier = self.values[target.slot].clone();
        let source = match (source_type(&value, from), &target.subscripts[..]) {
            (whole, []) => whole,
            (item, _) => item.array(),
        };
        self.assign_untested(cx, target, value, from)?;
        self.note_assigned(target, earlier, source, to);
        Ok(())
    }

    /// Notes what a target has just been given. `earlier` was its variable's whole value.
    pub fn note_assigned(&mut self, target: &Target, earlier: Value, from: Type, to: Type) {
        let value = self.assigned_part(target).map_or(Value::Null, |(_, value)| value.clone());
        self.untested.push(Untested { value, from, to, undo: Some((target.slot, earlier)) });
    }

    /// The type and the value of the variable or the field that a target names.
    #[inline]
    fn assigned_part(&self, target: &Target) -> Option<(&Type, &Value)> {
        let ty = &self.routine.program.namespace.variables[target.slot].ty;
        let value = &self.values[target.slot];
        let Some(name) = &target.field else { return Some((ty, value)) };
        let (fields, values) = match (value, ty) {
            (Value::Record(record), _) => (&record.fields, &record.values[..]),
            (_, Type::Composite(row)) => (&row.fields, &[][..]),
            _ => return None,
        };
        let at = fields.iter().position(|field| field.name == *name)?;
        Some((&fields[at].ty, values.get(at).unwrap_or(&Value::Null)))
    }

    /// Notes a value that was converted to the routine's result type. `from` is `None` if that type
    /// holds no domain.
    #[inline]
    pub fn note_result(&mut self, value: Value, from: Option<Type>) -> Value {
        if let Some(from) = from {
            let to = self.routine.result.clone();
            self.untested.push(Untested { value: value.clone(), from, to, undo: None });
        }
        value
    }

    /// Whether all that has been noted passes, without a call of a user's function. Nothing is taken back.
    #[inline]
    pub fn passes_domains_at_once(&mut self, cx: &mut Context) -> bool {
        self.untested.drain(..).all(|it| cx.passes_domains_at_once(&it.value, it.from, it.to))
    }

    /// Tests what has been noted. The first value that fails is taken back, with all later ones.
    pub async fn test_domains(&mut self, cx: &mut Context) -> Result<()> {
        let mut noted = std::mem::take(&mut self.untested).into_iter();
        while let Some(Untested { value, from, to, undo }) = noted.next() {
            if let Err(error) = cx.test_domains(&value, from, to).await {
                for (slot, earlier) in noted.rev().filter_map(|it| it.undo).chain(undo) {
                    self.values[slot] = earlier;
                }
                return Err(error);
            }
        }
        Ok(())
    }
}
