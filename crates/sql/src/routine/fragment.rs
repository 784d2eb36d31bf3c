//! A piece of SQL inside a routine: parsed once, and compiled once for each way of seeing it.

use std::ops::Deref;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use ledgerline_catalog::parse::{Mode, parse_with};
use ledgerline_catalog::{Dependencies, Oid};
use ledgerline_memory::meter::Footprint;
use ledgerline_planner::Variables;
use ledgerline_planner::bind::Binder;
use ledgerline_value::panics::Mutex;
use ledgerline_value::{NO_TYPMOD, Result, Type, Value, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::{Node, SelectStmt};

use super::ProcedureCall;
use super::cache::CacheShare;
use super::program::Iteration;
use crate::Context;
use crate::scalar::Scalar;
use crate::statement::{Plan, Validity, compile, compile_bound};

/// Bounds the compilations kept for a fragment whose records keep changing shape.
const MAX_VARIANTS: usize = 8;

/// A variable's place in the frame. Plans read the frame as their parameters.
pub type Slot = usize;

#[derive(Clone)]
pub struct Variable {
    pub name: String,
    pub ty: Type,
    pub typmod: i32,
    pub constant: bool,
    pub not_null: bool,
}

/// A cursor's variable. It hides outer names as any other does, but cannot be read or assigned to.
pub struct CursorVariable {
    /// For a `refcursor`, holds the name that it was declared with, if any.
    pub slot: Slot,
    pub iteration: Iteration,
    /// A bound cursor is named after its variable.
    pub is_bound: bool,
}

/// What a name means when it is both a variable and a column, as `#variable_conflict` sets it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Conflict {
    #[default]
    Error,
    UseColumn,
}

/// Every variable of a routine, and the names under which each place in it sees them.
#[derive(Default)]
pub struct Namespace {
    /// The objects that an unquoted SQL body named when it was created. It is `None` for other
    /// bodies, which look their names up as they run.
    pub bound_uses: Option<Vec<Oid>>,
    pub variables: Vec<Variable>,
    pub cursors: Vec<CursorVariable>,
    /// How many of the first variables are parameters, which can be written as `$n`.
    pub parameters: usize,
    /// A tree of scopes: each name points to the one that was innermost before it.
    names: Vec<Name>,
    /// The innermost name, while compiling.
    pub visible: Option<usize>,
    pub conflict: Conflict,
    /// Set once DDL has outdated the first variant of one of the routine's fragments. That variant
    /// cannot be replaced, so the routine is compiled afresh for its next call.
    pub is_outdated: AtomicBool,
    pub cache_share: CacheShare,
}

struct Name {
    label: String,
    name: String,
    slot: Slot,
    outer: Option<usize>,
}

/// One expression or statement in a routine's body, with what it has been compiled to.
pub struct Fragment {
    pub node: Box<NodeEnum>,
    /// Whether only its value matters, so that it may be evaluated without a plan.
    is_expression: bool,
    visible: Option<usize>,
    /// The first compilation. It is nearly always the only one, so it can be read without a lock.
    first: OnceLock<Box<Variant>>,
    /// Later compilations, newest first, for calls that `first` does not fit.
    others: Mutex<Vec<Arc<Variant>>>,
}

/// One compilation of a fragment. It can be used while its [`Validity`] holds and the `record`
/// variables that it reads keep their shapes.
pub struct Variant {
    validity: Validity,
    /// The `record` variables that it reads, with the shapes that they had.
    shapes: Vec<(Slot, Type)>,
    pub form: Form,
}

pub enum Form {
    Scalar(Scalar),
    Plan(Arc<Plan>),
    Call(ProcedureCall),
    Utility,
}

pub enum VariantRef<'a> {
    First(&'a Variant),
    Other(Arc<Variant>),
}

impl Variable {
    pub fn new(name: &str, ty: Type) -> Variable {
        Variable { name: name.to_owned(), ty, typmod: NO_TYPMOD, constant: false, not_null: false }
    }
}

impl Namespace {
    pub fn add(&mut self, variable: Variable) -> Slot {
        self.variables.push(variable);
        self.variables.len() - 1
    }

    pub fn name(&mut self, label: &str, name: &str, slot: Slot) {
        let label = label.to_owned();
        let name = name.to_owned();
        self.names.push(Name { label, name, slot, outer: self.visible });
        self.visible = Some(self.names.len() - 1);
    }

    pub fn declare(&mut self, label: &str, name: &str, variable: Variable) -> Slot {
        let slot = self.add(variable);
        self.name(label, name, slot);
        slot
    }

    pub fn is_cursor(&self, slot: Slot) -> bool {
        self.cursors.iter().any(|cursor| cursor.slot == slot)
    }

    fn chain(&self, visible: Option<usize>) -> impl Iterator<Item = (usize, &Name)> {
        std::iter::successors(visible, |&at| self.names[at].outer).map(|at| (at, &self.names[at]))
    }

    pub fn declared_since(&self, outer: Option<usize>, name: &str) -> bool {
        let mut newer = self.chain(self.visible).take_while(|&(at, _)| Some(at) != outer);
        newer.any(|(_, known)| known.name == name)
    }

    fn look_up(&self, visible: Option<usize>, label: Option<&str>, name: &str) -> Option<Slot> {
        let matches = |known: &&Name| known.name == name && label.is_none_or(|l| l == known.label);
        self.chain(visible).map(|(_, known)| known).find(matches).map(|known| known.slot)
    }

    /// The variable that a dotted name starts with, and how many of its parts that took.
    pub fn find(&self, visible: Option<usize>, names: &[String]) -> Option<(Slot, usize)> {
        let labelled = names.get(1).and_then(|name| self.look_up(visible, Some(&names[0]), name));
        labelled
            .map(|slot| (slot, 2))
            .or_else(|| Some((self.look_up(visible, None, &names[0])?, 1)))
    }
}

impl Fragment {
    pub fn new(node: NodeEnum, is_expression: bool, visible: Option<usize>) -> Fragment {
        Fragment {
            node: Box::new(node),
            is_expression,
            visible,
            first: OnceLock::new(),
            others: Mutex::default(),
        }
    }

    pub fn expression(text: &str, visible: Option<usize>) -> Result<Fragment> {
        Ok(Fragment::new(parse_one(text, Mode::Expression)?, true, visible))
    }

    pub fn statement(text: &str, visible: Option<usize>) -> Result<Fragment> {
        Ok(Fragment::new(parse_one(text, Mode::Statements)?, false, visible))
    }

    /// Gives a compilation that fits the session and the variables in `frame`, and makes one if
    /// there is none.
    #[inline]
    pub fn variant(
        &self,
        cx: &Context,
        names: &Namespace,
        frame: &[Value],
    ) -> Result<VariantRef<'_>> {
        match self.first.get() {
            Some(first) if first.fits(cx, frame) => Ok(VariantRef::First(first)),
            _ => self.other_variant(cx, names, frame),
        }
    }

    /// Gives the first compilation if there is one and it fits. Unlike [`Fragment::variant`], this
    /// never compiles.
    #[inline]
    pub fn compiled(&self, cx: &Context, frame: &[Value]) -> Option<&Form> {
        self.first.get().filter(|first| first.fits(cx, frame)).map(|first| &first.form)
    }

    fn other_variant(
        &self,
        cx: &Context,
        names: &Namespace,
        frame: &[Value],
    ) -> Result<VariantRef<'_>> {
        if self.first.get().is_some_and(|first| !first.validity.holds_in_catalog_of(cx)) {
            names.is_outdated.store(true, Relaxed);
        }
        if let Some(known) = self.others.lock().iter().find(|variant| variant.fits(cx, frame)) {
            return Ok(VariantRef::Other(known.clone()));
        }
        let view = self.view(names, frame);
        let (form, validity) = cx.compiling(|| {
            let form = self.compile(cx, &view)?;
            for (_, shape) in view.shapes.lock().iter() {
                Dependencies::note_type(shape);
            }
            Ok(form)
        })?;
        if let Some(footprint) = form.footprint() {
            names.cache_share.add(footprint);
        }
        let variant = Box::new(Variant { validity, shapes: view.shapes.into_inner(), form });
        let Err(variant) = self.first.set(variant) else {
            return Ok(VariantRef::First(self.first.wait()));
        };
        let (variant, mut others) = (Arc::<Variant>::from(variant), self.others.lock());
        others.truncate(MAX_VARIANTS - 1);
        others.insert(0, variant.clone());
        Ok(VariantRef::Other(variant))
    }

    pub fn view<'a>(&self, names: &'a Namespace, frame: &'a [Value]) -> View<'a> {
        View { names, visible: self.visible, frame, shapes: Mutex::default() }
    }

    fn compile(&self, cx: &Context, view: &View) -> Result<Form> {
        let params = view.parameter_types();
        for variable in &view.names.variables {
            Dependencies::note_type(&variable.ty);
        }
        let binder = || match &view.names.bound_uses {
            Some(uses) => Binder::new(cx.plan_env(), &params, Some(view)).for_stored_sql(uses),
            None => Binder::new(cx.plan_env(), &params, Some(view)),
        };
        if self.is_expression
            && let Some(node) = lone_expression(&self.node)
            && let Some(scalar) = Scalar::compile_with(cx, binder(), node)?
        {
            return Ok(Form::Scalar(scalar));
        }
        Ok(match &*self.node {
            NodeEnum::CallStmt(call) => {
                Form::Call(ProcedureCall::compile(cx, call, &params, Some(view))?)
            }
            node if view.names.bound_uses.is_some() => {
                Form::Plan(Arc::new(compile_bound(cx, binder(), node)?))
            }
            node if Plan::accepts(node) => {
                Form::Plan(Arc::new(compile(cx, node, &params, Some(view))?))
            }
            _ => Form::Utility,
        })
    }
}

fn parse_one(text: &str, mode: Mode) -> Result<NodeEnum> {
    let mut statements = parse_with(text, mode)?;
    match (statements.pop(), statements.is_empty()) {
        (Some(statement), true) => Ok(statement.node),
        _ => bail!(SYNTAX_ERROR, "expected one SQL statement, and found \"{text}\""),
    }
}

/// The `x` of a `SELECT x` that has no other clause.
fn lone_expression(node: &NodeEnum) -> Option<&Node> {
    let NodeEnum::SelectStmt(select) = node else { return None };
    let [Node { node: Some(NodeEnum::ResTarget(target)) }] = &select.target_list[..] else {
        return None;
    };
    let bare = SelectStmt {
        target_list: select.target_list.clone(),
        limit_option: select.limit_option,
        op: select.op,
        ..SelectStmt::default()
    };
    let star =
        |fields: &[Node]| matches!(fields.last()?.node, Some(NodeEnum::AStar(_))).then_some(());
    let expands = match target.val.as_ref()?.node.as_ref()? {
        NodeEnum::ColumnRef(column) => star(&column.fields),
        NodeEnum::AIndirection(indirection) => star(&indirection.indirection),
        _ => None,
    };
    target.val.as_deref().filter(|_| **select == bare && expands.is_none())
}

impl Form {
    fn footprint(&self) -> Option<&Footprint> {
        match self {
            Form::Scalar(scalar) => Some(&scalar.footprint),
            Form::Plan(plan) => Some(&plan.footprint),
            Form::Call(call) => Some(&call.footprint),
            Form::Utility => None,
        }
    }
}

impl Variant {
    #[inline]
    fn fits(&self, cx: &Context, frame: &[Value]) -> bool {
        let same = |(slot, ty): &(Slot, Type)| match (ty, &frame[*slot]) {
            (Type::Composite(shape), Value::Record(record)) => {
                let mut pairs = shape.fields.iter().zip(&*record.fields);
                shape.fields == record.fields && pairs.all(|(a, b)| a.typmod == b.typmod)
            }
            (ty, value) => *ty == Type::Record && value.is_null(),
        };
        self.validity.holds_for(cx) && self.shapes.iter().all(same)
    }
}

impl Deref for VariantRef<'_> {
    type Target = Variant;

    #[inline]
    fn deref(&self) -> &Variant {
        match self {
            VariantRef::First(variant) => variant,
            VariantRef::Other(variant) => variant,
        }
    }
}

/// The variables as one fragment sees them now.
pub struct View<'a> {
    names: &'a Namespace,
    visible: Option<usize>,
    frame: &'a [Value],
    shapes: Mutex<Vec<(Slot, Type)>>,
}

impl View<'_> {
    pub fn parameter_types(&self) -> Vec<Option<Type>> {
        let parameters = self.names.variables[..self.names.parameters].iter();
        parameters.map(|parameter| Some(parameter.ty.clone())).collect()
    }
}

impl Variables for View<'_> {
    fn find(&self, label: Option<&str>, name: &str) -> Option<ledgerline_planner::Variable> {
        let slot = self.names.look_up(self.visible, label, name)?;
        let mut ty = self.names.variables[slot].ty.clone();
        if ty == Type::Record {
            if let Value::Record(record) = &self.frame[slot] {
                ty = Type::record_of(record.fields.clone());
            }
            self.shapes.lock().push((slot, ty.clone()));
        }
        Some(ledgerline_planner::Variable { slot, ty, typmod: self.names.variables[slot].typmod })
    }

    fn is_cursor(&self, slot: Slot) -> bool {
        self.names.is_cursor(slot)
    }

    fn yields_to_columns(&self) -> bool {
        self.names.conflict == Conflict::UseColumn
    }
}
