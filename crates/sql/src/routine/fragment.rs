//! A piece of SQL inside a routine: parsed once, and compiled once for each way of seeing it.

use std::ops::Deref;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use ledgerline_catalog::parse::{Mode, parse_with};
use ledgerline_catalog::{Catalog, Collation, Oid};
use ledgerline_planner::Variables;
use ledgerline_planner::bind::Binder;
use ledgerline_planner::moment::{Moment, Site};
use ledgerline_value::panics::Mutex;
use ledgerline_value::{Field, NO_TYPMOD, Result, Type, Value, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::{Node, SelectStmt};

use super::ProcedureCall;
use super::compiled::CacheShare;
use super::program::{Iteration, is_row};
use super::row_types::{conform, fields_of, other_version, same_fields, shape_of};
use super::trigger_rows::tagged_type;
use crate::Context;
use crate::session::Scope;
use crate::statement::scalar::Scalar;
use crate::statement::{Plan, compile, compile_bound};

/// Bounds the compilations kept for a fragment whose records keep changing shape.
const MAX_VARIANTS: usize = 8;

/// A variable's place in the frame. Plans read the frame as their parameters.
pub type Slot = usize;

#[derive(Clone)]
pub struct Variable {
    pub name: String,
    /// As it was declared. A user's type may have changed since: see `row_types.rs`.
    pub ty: Type,
    pub typmod: i32,
    /// Set if it was declared like a column, whose collation it has in every call.
    pub collation: Option<Collation>,
    pub constant: bool,
    pub not_null: bool,
    /// A trigger's `new` or `old`, which can hold any row: see `trigger_rows.rs`.
    pub is_trigger_row: bool,
    /// For such a one, the nameless variable that says which type its row has.
    pub type_tag: Option<Slot>,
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
    pub is_immutable: bool,
    /// The collation of the call's arguments, which the variables take in place of their types'.
    pub collation: Option<Collation>,
    pub variables: Vec<Variable>,
    pub cursors: Vec<CursorVariable>,
    /// How many of the first variables are parameters, which can be written as `$n`.
    pub parameters: usize,
    /// A tree of scopes: each name points to the one that was innermost before it.
    names: Vec<Name>,
    /// The innermost name, while compiling.
    pub visible: Option<usize>,
    /// The number of the block or loop that last began to declare names.
    block: usize,
    pub conflict: Conflict,
    pub cache_share: CacheShare,
    /// Tells a PL/pgSQL routine from all others. A SQL function has none, as it keeps no literal's value.
    pub identity: Option<u64>,
    sites: AtomicUsize,
}

struct Name {
    label: String,
    /// Two blocks may have one label.
    block: usize,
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
    site: Option<Site>,
    /// Nearly always the only one, and read without a lock. It never has a moment.
    first: OnceLock<Box<Variant>>,
    /// Later compilations, newest first, for calls that `first` does not fit.
    others: Mutex<Vec<Arc<Variant>>>,
}

/// One compilation of a fragment. It can be used while the session has its scope and the `record`
/// variables that it reads keep their shapes.
pub struct Variant {
    scope: Scope,
    shapes: Shapes,
    moment: Option<Arc<Moment>>,
    pub form: Form,
}

/// The variables that a fragment reads whose fields can differ from run to run, as they were.
#[derive(Default)]
struct Shapes {
    records: Vec<(Slot, Type)>,
    /// Those of a table's row type, or of an array of it.
    rows: Vec<(Slot, Arc<[Field]>)>,
    /// The type tags of `new` and `old`.
    tags: Vec<(Slot, Option<Type>)>,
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
    pub fn require_writable(&self) -> Result<()> {
        if self.constant {
            bail!(ERROR_IN_ASSIGNMENT, "variable \"{}\" is declared CONSTANT", self.name);
        }
        Ok(())
    }

    pub fn new(name: &str, ty: Type) -> Variable {
        Variable {
            name: name.to_owned(),
            ty,
            typmod: NO_TYPMOD,
            collation: None,
            constant: false,
            not_null: false,
            is_trigger_row: false,
            type_tag: None,
        }
    }
}

impl Namespace {
    pub fn new_site(&self) -> Option<Site> {
        Some(Site { routine: self.identity?, number: self.sites.fetch_add(1, Ordering::Relaxed) })
    }

    pub fn add(&mut self, variable: Variable) -> Slot {
        self.variables.push(variable);
        self.variables.len() - 1
    }

    pub fn begin_block(&mut self) {
        self.block += 1;
    }

    pub fn name(&mut self, label: &str, name: &str, slot: Slot) {
        let (label, name) = (label.to_owned(), name.to_owned());
        self.names.push(Name { label, block: self.block, name, slot, outer: self.visible });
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

    /// The variable that `name.field` reads. As in PostgreSQL, one that has no fields does not hide a row.
    fn look_up_row(&self, visible: Option<usize>, name: &str) -> Option<Slot> {
        let mut slots =
            self.chain(visible).filter(|(_, it)| it.name == name).map(|(_, it)| it.slot);
        slots
            .find(|&slot| is_row(&self.variables[slot].ty))
            .or_else(|| self.look_up(visible, None, name))
    }

    /// Whether `first.second` is a variable with its label, and not the field of a row `first`. If
    /// it could be either, PL/pgSQL takes the one that is declared further in, or in one block the
    /// row. A SQL function takes its parameter.
    fn is_labelled(&self, visible: Option<usize>, first: &str, second: &str) -> bool {
        let Some((labelled, Name { block, .. })) =
            self.chain(visible).find(|(_, it)| it.label == first && it.name == second)
        else {
            return false;
        };
        let row = self
            .chain(visible)
            .find(|(_, it)| it.name == first && is_row(&self.variables[it.slot].ty));
        self.identity.is_none() || row.is_none_or(|(at, row)| at < labelled && row.block != *block)
    }

    /// The variable that a dotted name starts with, and how many of its parts that took.
    pub fn find(&self, visible: Option<usize>, names: &[String]) -> Option<(Slot, usize)> {
        if let [label, name, fields @ ..] = names
            && let Some(slot) = self.look_up(visible, Some(label), name)
            && (!fields.is_empty() || self.is_labelled(visible, label, name))
        {
            return Some((slot, 2));
        }
        match names {
            [name] => Some((self.look_up(visible, None, name)?, 1)),
            _ => Some((self.look_up_row(visible, &names[0])?, 1)),
        }
    }
}

impl Fragment {
    pub fn new(
        node: NodeEnum,
        is_expression: bool,
        names: &Namespace,
        visible: Option<usize>,
    ) -> Fragment {
        Fragment {
            node: Box::new(node),
            is_expression,
            visible,
            site: names.new_site(),
            first: OnceLock::new(),
            others: Mutex::default(),
        }
    }

    pub fn expression(text: &str, names: &Namespace) -> Result<Fragment> {
        Ok(Fragment::new(parse_one(text, Mode::Expression)?, true, names, names.visible))
    }

    pub fn statement(text: &str, names: &Namespace, visible: Option<usize>) -> Result<Fragment> {
        Ok(Fragment::new(parse_one(text, Mode::Statements)?, false, names, visible))
    }

    pub fn is_literal(&self) -> bool {
        lone_expression(&self.node).is_some_and(|it| matches!(it.node, Some(NodeEnum::AConst(_))))
    }

    /// Whether it is one expression, with no `FROM` or other clause.
    pub fn is_lone_expression(&self) -> bool {
        lone_expression(&self.node).is_some()
    }

    /// Gives a compilation that fits the session and the variables in `frame`, and makes one if
    /// there is none.
    #[inline]
    pub fn variant(
        &self,
        cx: &Context,
        names: &Namespace,
        frame: &mut [Value],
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
        frame: &mut [Value],
    ) -> Result<VariantRef<'_>> {
        let moments = &cx.exec.moments;
        let earlier = moments.first(cx.plan_env(), self.site);
        let fits = |variant: &&Arc<Variant>| {
            variant.fits(cx, frame)
                && variant.moment.as_ref().is_none_or(|moment| match &earlier {
                    Some(earlier) => moment == earlier,
                    None => moment.is_present(&cx.env),
                })
        };
        if let Some(known) = self.others.lock().iter().find(fits) {
            moments.note_first(self.site, &known.moment);
            return Ok(VariantRef::Other(known.clone()));
        }
        let view = self.view(cx, names, frame);
        let form = match self.site {
            Some(_) => {
                cx.plan_env().fixing_literals(earlier, Form::uses, || self.compile(cx, &view))
            }
            None => self.compile(cx, &view).map(|form| (form, None)),
        };
        let (shapes, outdated) = (view.shapes.into_inner(), view.outdated.into_inner());
        if !outdated.is_empty() {
            for slot in outdated {
                let ty = cx.catalog.renewed(&names.variables[slot].ty);
                frame[slot] = conform(&cx.catalog, frame[slot].clone(), &ty)?;
            }
            return self.variant(cx, names, frame);
        }
        let (form, moment) = form?;
        moments.note_first(self.site, &moment);
        match &form {
            Form::Scalar(scalar) => names.cache_share.add(&scalar.footprint),
            Form::Plan(plan) => names.cache_share.add(&plan.footprint),
            Form::Call(call) => names.cache_share.add(&call.footprint),
            Form::Utility => {}
        }
        let variant = Box::new(Variant { scope: cx.scope(), shapes, moment, form });
        let placed = if variant.moment.is_none() { self.first.set(variant) } else { Err(variant) };
        let Err(variant) = placed else {
            return Ok(VariantRef::First(self.first.wait()));
        };
        let (variant, mut others) = (Arc::<Variant>::from(variant), self.others.lock());
        others.truncate(MAX_VARIANTS - 1);
        others.insert(0, variant.clone());
        Ok(VariantRef::Other(variant))
    }

    /// Makes a compilation that is the caller's own. `None` if it would not suit every session of this
    /// scope, as when a literal has read the clock.
    pub fn compile_to_share(
        &self,
        cx: &Context,
        names: &Namespace,
        frame: &[Value],
    ) -> Result<Option<Box<Variant>>> {
        let view = self.view(cx, names, frame);
        let (form, moment) =
            cx.plan_env().fixing_literals(None, Form::uses, || self.compile(cx, &view))?;
        let is_general = moment.is_none() && view.outdated.into_inner().is_empty();
        let shapes = view.shapes.into_inner();
        Ok(is_general.then(|| Box::new(Variant { scope: cx.scope(), shapes, moment, form })))
    }

    pub fn view<'a>(&self, cx: &Context, names: &'a Namespace, frame: &'a [Value]) -> View<'a> {
        let (catalog, visible) = (cx.catalog.clone(), self.visible);
        View {
            catalog,
            names,
            visible,
            frame,
            shapes: Mutex::default(),
            outdated: Mutex::default(),
        }
    }

    fn compile(&self, cx: &Context, view: &View) -> Result<Form> {
        let params = view.parameter_types();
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
    /// The type of its result, if that has one column.
    pub fn lone_type(&self) -> Option<&Type> {
        match self {
            Form::Scalar(scalar) => Some(&scalar.ty),
            Form::Plan(plan) => match plan.columns.as_deref()? {
                [only] => Some(&only.ty),
                _ => None,
            },
            Form::Call(_) | Form::Utility => None,
        }
    }

    fn uses(&self) -> &[Oid] {
        if let Form::Plan(plan) = self { &plan.uses } else { &[] }
    }
}

impl Variant {
    #[inline]
    fn fits(&self, cx: &Context, frame: &[Value]) -> bool {
        self.scope == cx.scope() && self.fits_frame(frame)
    }

    /// Whether the rows that it reads have the fields for which it was compiled.
    #[inline]
    pub fn fits_frame(&self, frame: &[Value]) -> bool {
        let same = |(slot, ty): &(Slot, Type)| match (ty, &frame[*slot]) {
            (Type::Composite(shape), Value::Record(record)) => {
                let mut pairs = shape.fields.iter().zip(&*record.fields);
                same_fields(&shape.fields, &record.fields)
                    && pairs.all(|(old, new)| old.collation == new.collation)
            }
            (ty, value) => *ty == Type::Record && value.is_null(),
        };
        let same_row = |(slot, fields): &(Slot, Arc<[Field]>)| {
            fields_of(&frame[*slot]).is_none_or(|held| same_fields(held, fields))
        };
        let same_tag =
            |(slot, ty): &(Slot, Option<Type>)| tagged_type(&frame[*slot]) == ty.as_ref();
        let Shapes { records, rows, tags } = &self.shapes;
        records.iter().all(same) && rows.iter().all(same_row) && tags.iter().all(same_tag)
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
    catalog: Arc<Catalog>,
    names: &'a Namespace,
    visible: Option<usize>,
    frame: &'a [Value],
    shapes: Mutex<Shapes>,
    /// Those that are used whole, and hold rows with other columns than their table now has.
    outdated: Mutex<Vec<Slot>>,
}

impl View<'_> {
    pub fn parameter_types(&self) -> Vec<Option<Type>> {
        (0..self.names.parameters).map(|slot| Some(self.type_of(slot))).collect()
    }

    /// That of the value that the variable holds.
    fn type_of(&self, slot: Slot) -> Type {
        if let Some(ty @ Type::Composite(_)) = self.tag_of(slot) {
            return ty.clone();
        }
        if self.acts_as_record(slot) {
            return Type::Record;
        }
        let ty = self.catalog.renewed(&self.names.variables[slot].ty);
        other_version(&ty, &self.frame[slot]).unwrap_or_else(|| ty.into_owned())
    }

    /// A trigger row's type tag, on which the compiled form then depends.
    fn tag_of(&self, slot: Slot) -> Option<&Type> {
        let tag = self.names.variables[slot].type_tag?;
        let (ty, tags) = (tagged_type(&self.frame[tag]), &mut self.shapes.lock().tags);
        if tags.iter().all(|(known, _)| *known != tag) {
            tags.push((tag, ty.cloned()));
        }
        ty
    }

    fn read(&self, slot: Slot) -> ledgerline_planner::Variable {
        let mut ty = self.type_of(slot);
        self.note_row(slot, &ty);
        if ty == Type::Record {
            if let Value::Record(record) = &self.frame[slot] {
                ty = Type::record_of(record.fields.clone());
            }
            self.shapes.lock().records.push((slot, ty.clone()));
        }
        ledgerline_planner::Variable { slot, ty, typmod: self.names.variables[slot].typmod }
    }

    fn note_row(&self, slot: Slot, ty: &Type) {
        let rows = &mut self.shapes.lock().rows;
        if let Some(shape) = shape_of(ty).filter(|_| rows.iter().all(|(known, _)| *known != slot)) {
            rows.push((slot, shape.fields.clone()));
        }
    }
}

impl Variables for View<'_> {
    fn find(&self, label: Option<&str>, name: &str) -> Option<ledgerline_planner::Variable> {
        let slot = self.names.look_up(self.visible, label, name)?;
        Some(self.read(slot))
    }

    fn find_row(&self, name: &str) -> Option<ledgerline_planner::Variable> {
        Some(self.read(self.names.look_up_row(self.visible, name)?))
    }

    fn is_labelled(&self, first: &str, second: &str) -> bool {
        self.names.is_labelled(self.visible, first, second)
    }

    fn is_cursor(&self, slot: Slot) -> bool {
        self.names.is_cursor(slot)
    }

    fn collation(&self, slot: Slot) -> Option<Collation> {
        self.names.variables[slot].collation.or(self.names.collation)
    }

    fn is_immutable(&self) -> bool {
        self.names.is_immutable
    }

    fn acts_as_record(&self, slot: Slot) -> bool {
        self.names.variables[slot].acts_as_record(&self.frame[slot])
    }

    fn has_left_type(&self, slot: usize, ty: &Type) -> bool {
        self.acts_as_record(slot) && self.names.variables[slot].ty.oid() == ty.oid()
    }

    fn has_read_untyped_row(&self) -> bool {
        self.shapes.lock().tags.iter().any(|(_, ty)| *ty == Some(Type::Record))
    }

    fn note_whole(&self, slot: usize) {
        if self.acts_as_record(slot) || matches!(self.tag_of(slot), Some(Type::Composite(_))) {
            return;
        }
        let ty = self.catalog.renewed(&self.names.variables[slot].ty);
        match other_version(&ty, &self.frame[slot]) {
            Some(_) => self.outdated.lock().push(slot),
            None => self.note_row(slot, &ty),
        }
    }

    fn yields_to_columns(&self) -> bool {
        self.names.conflict == Conflict::UseColumn
    }
}
