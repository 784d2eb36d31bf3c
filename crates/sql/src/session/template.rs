//! Sharing one plan among statements that differ only in their literals.
//!
//! A statement is first compiled as it is written, and that is where every error comes from. When
//! its [`Shape`] comes again, the literals that have differed are bound as parameters, where the
//! binder allows (`bind/hoist.rs`). A later statement takes that plan if its other literals are the
//! same and its values can be read. Otherwise it too is compiled as written.

use std::cell::RefCell;
use std::sync::Arc;

use ledgerline_memory::meter::Footprint;
use ledgerline_value::{Cast, Coercion, Oid, Type, Value};
use pg_query::NodeEnum;

use super::generations::Generations;
use super::shape::Shape;
use super::statement::{
    Kind, MAX_CACHED_COMPILED_BYTES, MAX_CACHED_STATEMENT_BYTES, names_the_present,
};
use super::{Scope, Statement};
use crate::Context;
use crate::bind::{Binder, Candidate, Hoisting};
use crate::routine::ProcedureCall;
use crate::statement::compile_hoisting;

/// What a statement's meaning rests on, apart from its literals' values.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Key {
    outline: Vec<u8>,
    declared: Vec<Option<Oid>>,
    scope: Scope,
}

struct Entry {
    /// Each literal, for as long as it has always been the same.
    usual: Vec<Option<Box<str>>>,
    /// Whether a template has been tried for, since `usual` last changed.
    is_settled: bool,
    template: Option<Arc<Template>>,
}

pub(super) struct Template {
    /// The statement that it was made from.
    pub model: Arc<Statement>,
    kind: Kind,
    /// The parameters that follow the statement's own.
    holes: Vec<Hole>,
    /// The literals that are compiled in, each with its position among all of them.
    fixed: Vec<(usize, Box<str>)>,
    /// Values for which there may be a better plan.
    index_constants: Vec<Value>,
}

impl Template {
    fn footprints(&self) -> impl Iterator<Item = &Footprint> {
        self.model.footprints().chain(self.kind.footprint())
    }

    fn bytes(&self) -> usize {
        self.footprints().map(Footprint::bytes).sum()
    }
}

struct Hole {
    literal: usize,
    negated: bool,
    /// From a string to the type that its place gave it.
    cast: Option<Cast>,
}

thread_local! {
    static ENTRIES: RefCell<Generations<Key, Entry>> = RefCell::default();
}

/// One statement of a query string.
pub(super) struct Occurrence<'a> {
    text: &'a Arc<str>,
    /// Its place in the string.
    index: usize,
    shape: Shape,
    key: Key,
}

impl<'a> Occurrence<'a> {
    /// Empty if the string is not one that templates are kept for.
    pub fn all_in(cx: &Context, text: &'a Arc<str>, declared: &[Option<Type>]) -> Vec<Self> {
        let shapes = (text.len() <= MAX_CACHED_STATEMENT_BYTES).then(|| super::shape::scan(text));
        let occurrence = |(index, mut shape): (usize, Shape)| {
            let outline = std::mem::take(&mut shape.outline);
            let declared = declared.iter().map(|ty| ty.as_ref().map(Type::oid)).collect();
            Self { text, index, shape, key: Key { outline, declared, scope: cx.scope() } }
        };
        shapes.flatten().into_iter().flatten().enumerate().map(occurrence).collect()
    }

    fn written(&self, literal: usize) -> &str {
        &self.text[self.shape.literals[literal].range.clone()]
    }

    /// If there is one, the statement has no syntax error.
    pub fn template(&self) -> Option<Arc<Template>> {
        let template =
            ENTRIES.with_borrow_mut(|entries| entries.get(&self.key)?.template.clone())?;
        let fits = template.fixed.iter().all(|(at, fixed)| self.written(*at) == &**fixed);
        fits.then_some(template)
    }

    /// `None` if the statement must be compiled as it is written.
    pub fn instantiate(&self, cx: &Context, template: &Template) -> Option<Arc<Statement>> {
        // Only the binder refuses an enum's label that is not committed yet.
        if !template.model.is_current(cx) || !cx.exec.new_labels.is_empty() {
            return None;
        }
        let mut values = Vec::with_capacity(template.holes.len());
        for Hole { literal, negated, cast } in &template.holes {
            let mut value = self.shape.literals[*literal].value(&cx.env, self.text, *negated)?;
            if let Some(cast) = cast {
                value = cast.apply(&cx.env, value).ok()?;
            }
            values.push(Some(value).filter(|value| !template.index_constants.contains(value))?);
        }
        let place = (self.text.clone(), self.index);
        Some(Arc::new(template.model.for_literals(place, template.kind.clone(), values)))
    }

    /// Takes note of the statement, which has just been compiled as it is written.
    pub fn learn(&self, cx: &Context, compiled: &Arc<Statement>) {
        if !matches!(compiled.kind, Kind::Plan(_) | Kind::Call(..) | Kind::Control) {
            return;
        }
        let key = Key { scope: cx.scope(), ..self.key.clone() };
        let literals = 0..self.shape.literals.len();
        let entry = match ENTRIES.with_borrow_mut(|entries| entries.remove(&key)) {
            None => {
                let usual = literals.map(|at| Some(self.written(at).into())).collect();
                Entry { usual, is_settled: false, template: None }
            }
            Some(mut entry) => {
                for (at, usual) in literals.zip(&mut entry.usual) {
                    entry.is_settled &= usual.take_if(|it| **it != *self.written(at)).is_none();
                }
                if !std::mem::replace(&mut entry.is_settled, true) {
                    let template = self.generalise(cx, compiled, &entry.usual);
                    entry.template =
                        template.filter(|it| it.bytes() <= MAX_CACHED_COMPILED_BYTES).map(Arc::new);
                }
                entry
            }
        };
        let mut bytes = 0;
        if let Some(template) = &entry.template {
            template.footprints().for_each(Footprint::release);
            bytes = template.bytes();
        }
        ENTRIES.with_borrow_mut(|entries| entries.insert(key, entry, self.text.len(), bytes));
    }

    fn generalise(
        &self,
        cx: &Context,
        model: &Arc<Statement>,
        usual: &[Option<Box<str>>],
    ) -> Option<Template> {
        let (mut candidates, mut sources) = (Vec::new(), Vec::new());
        let literals = self.shape.literals.iter().enumerate();
        for (at, literal) in literals.filter(|(at, _)| usual[*at].is_none()) {
            let signed = literal.minus.map(|minus| (minus, true));
            for (location, negated) in signed.into_iter().chain([(literal.range.start, false)]) {
                let value = literal.value(&cx.env, self.text, negated)?;
                candidates.push(Candidate { location: location as i32, value, ty: literal.ty() });
                sources.push((at, negated));
            }
        }
        let own = model.param_types.len();
        let hoisting = Hoisting { candidates: &candidates, first_param: own };
        let (kind, hoisted, index_constants) = match (&model.kind, model.node.as_deref()?) {
            _ if candidates.is_empty() && model.has_read_clock() => return None,
            (kind, _) if candidates.is_empty() => (kind.clone(), Vec::new(), Vec::new()),
            (Kind::Plan(_), node) => {
                let (plan, hoisted, constants) =
                    compile_hoisting(cx, node, &model.declared, hoisting).ok()?;
                (Kind::Plan(Arc::new(plan)), hoisted, constants)
            }
            (Kind::Call(_, columns), NodeEnum::CallStmt(call)) => {
                let mut binder = Binder::new(cx, &model.declared, None).hoisting(hoisting);
                let call = ProcedureCall::compile_with(cx, call, &mut binder).ok()?;
                (Kind::Call(Arc::new(call), columns.clone()), binder.found.hoisted, Vec::new())
            }
            _ => return None,
        };
        let types = kind.param_types(&model.declared).ok()?;
        if types[..own] != model.param_types || kind.columns() != model.columns() {
            return None;
        }

        let mut holes = Vec::new();
        for (candidate, ty) in hoisted.into_iter().zip(&types[own..]) {
            let ((literal, negated), from) = (sources[candidate], &candidates[candidate].ty);
            let cast =
                if from == ty { None } else { Some(Cast::find(from, ty, Coercion::Implicit)?) };
            holes.push(Hole { literal, negated, cast });
        }
        let is_fixed = |at: &usize| holes.iter().all(|hole| hole.literal != *at);
        let fixed = (0..usual.len()).filter(is_fixed).map(|at| (at, self.written(at).into()));
        let fixed: Vec<(_, Box<str>)> = fixed.collect();
        let is_timeless = !fixed.iter().any(|(_, written)| names_the_present(written));
        is_timeless.then(|| Template { model: model.clone(), kind, holes, fixed, index_constants })
    }
}
