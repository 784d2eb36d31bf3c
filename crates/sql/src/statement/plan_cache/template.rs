//! Sharing one plan among statements that differ only in their literals.
//!
//! A statement is first compiled as it is written, and that is where every error comes from. When
//! its [`Shape`] comes again, the literals that have differed are bound as parameters, where the
//! binder allows (`bind/parameterize.rs`). A later statement takes that plan if its other literals are the
//! same and its values can be read. Otherwise it too is compiled as written.

use std::cell::RefCell;
use std::sync::Arc;

use ledgerline_memory::meter::Footprint;
use ledgerline_planner::bind::{Binder, Candidate, Parameterization};
use ledgerline_value::{Cast, Coercion, Oid, Type, Value};
use pg_query::NodeEnum;

use super::lru::Lru;
use super::shape::Shape;
use super::statement::{
    Kind, MAX_CACHED_COMPILED_BYTES, MAX_CACHED_STATEMENT_BYTES, names_the_present,
};
use crate::Context;
use crate::routine::ProcedureCall;
use crate::session::{Scope, Statement};
use crate::statement::compile_parameterizing;

/// What a statement's meaning rests on, apart from its literals' values.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Key {
    outline: Vec<u8>,
    declared: Vec<Option<Oid>>,
    scope: Scope,
}

/// What this thread has learned about the statements of one shape.
struct Entry {
    /// Each literal's text if it has been the same in all of them, or `None` if it has varied.
    usual: Vec<Option<Box<str>>>,
    /// Whether making a template has been tried since `usual` last changed.
    is_settled: bool,
    template: Option<Arc<Template>>,
}

/// A plan in which the literals that vary have become parameters.
pub struct Template {
    /// The statement that it was made from.
    pub model: Arc<Statement>,
    kind: Kind,
    grouping: crate::group::Grouping,
    /// The parameters that follow the statement's own.
    holes: Vec<Hole>,
    /// The literals that are compiled in, each with its position among all of them.
    fixed: Vec<(usize, Box<str>)>,
    /// Values for which there may be a better plan. A statement that has one is compiled as
    /// written.
    index_constants: Vec<Value>,
}

/// One parameter of a template, and how to get its value from a statement's literals.
struct Hole {
    literal: usize,
    negated: bool,
    /// The cast from the literal's own type to the parameter's, if they differ.
    cast: Option<Cast>,
}

thread_local! {
    static ENTRIES: RefCell<Lru<Key, Entry>> = RefCell::default();
}

impl Template {
    fn footprints(&self) -> impl Iterator<Item = &Footprint> {
        self.model.footprints().chain(self.kind.footprint())
    }

    fn bytes(&self) -> usize {
        self.footprints().map(Footprint::bytes).sum()
    }
}

/// One statement of a query string.
pub struct Occurrence<'a> {
    text: &'a Arc<str>,
    /// Its place in the string.
    index: usize,
    shape: Shape,
    key: Key,
}

impl<'a> Occurrence<'a> {
    /// Splits a query string into its statements, without parsing it. Gives none if the string is
    /// not of a kind that templates are kept for.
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

    /// Finds a template of this shape whose fixed literals match. If there is one, the statement is
    /// known to have no syntax error.
    pub fn template(&self) -> Option<Arc<Template>> {
        let template =
            ENTRIES.with_borrow_mut(|entries| entries.get(&self.key)?.template.clone())?;
        let fits = template.fixed.iter().all(|(at, fixed)| self.written(*at) == &**fixed);
        fits.then_some(template)
    }

    /// Makes a statement of the template's plan and this occurrence's literals. `None` if it must
    /// be compiled as it is written.
    pub fn instantiate(&self, cx: &Context, template: &Template) -> Option<Arc<Statement>> {
        // Only the binder refuses an enum's label that is not committed yet.
        if !template.model.is_current(cx) || !cx.transaction.new_labels.is_empty() {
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
        let place = (self.text.clone(), self.index, self.shape.range.clone());
        let compiled = (template.kind.clone(), template.grouping.clone());
        Some(Arc::new(template.model.for_literals(place, compiled, values)))
    }

    /// Records which literals differ from those of earlier statements of this shape, and makes a
    /// template from the second statement on. Call it with the statement as compiled from its text.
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

    /// Makes a template from `model`, with parameters for the literals that have no `usual` text.
    /// `None` if that would change its meaning.
    fn generalise(
        &self,
        cx: &Context,
        model: &Arc<Statement>,
        usual: &[Option<Box<str>>],
    ) -> Option<Template> {
        // Offer the binder each varying literal, with and without a minus sign before it.
        let mut candidates = Vec::new();
        let mut sources = Vec::new();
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
        let parameterizing = Parameterization { candidates: &candidates, first_param: own };
        let (kind, parameterized, index_constants) = match (&model.kind, model.node.as_deref()?) {
            _ if candidates.is_empty() && model.has_read_clock() => return None,
            (kind, _) if candidates.is_empty() => (kind.clone(), Vec::new(), Vec::new()),
            (Kind::Plan(_), node) => {
                let (plan, parameterized, constants) =
                    compile_parameterizing(cx, node, &model.declared, parameterizing).ok()?;
                (Kind::Plan(Arc::new(plan)), parameterized, constants)
            }
            (Kind::Call(_, columns), NodeEnum::CallStmt(call)) => {
                let mut binder = Binder::new(cx.plan_env(), &model.declared, None)
                    .parameterizing(parameterizing);
                let call = ProcedureCall::compile_with(cx, call, &mut binder).ok()?;
                (
                    Kind::Call(Arc::new(call), columns.clone()),
                    binder.found.parameterized,
                    Vec::new(),
                )
            }
            _ => return None,
        };
        // The client must see the same parameters and columns as for the statement as written.
        let types = kind.param_types(&model.declared).ok()?;
        if types[..own] != model.param_types || kind.columns() != model.columns() {
            return None;
        }

        // The literals that the binder took become holes, and all the others are fixed.
        let mut holes = Vec::new();
        for (candidate, ty) in parameterized.into_iter().zip(&types[own..]) {
            let ((literal, negated), from) = (sources[candidate], &candidates[candidate].ty);
            let cast =
                if from == ty { None } else { Some(Cast::find(from, ty, Coercion::Implicit)?) };
            holes.push(Hole { literal, negated, cast });
        }
        let is_fixed = |at: &usize| holes.iter().all(|hole| hole.literal != *at);
        let fixed = (0..usual.len()).filter(is_fixed).map(|at| (at, self.written(at).into()));
        let fixed: Vec<(_, Box<str>)> = fixed.collect();
        let is_timeless = !fixed.iter().any(|(_, written)| names_the_present(written));
        let (model, grouping) = (model.clone(), Default::default());
        is_timeless.then_some(Template { model, kind, grouping, holes, fixed, index_constants })
    }
}
