//! What the names and literals of SQL that will be stored meant, by where they were written.
//!
//! `ddl/definition/pin.rs` writes these choices into the text, so that it means the same under another search
//! path, in another time zone, and beside later overloads.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_value::{Field, ObjectNames, Type, Value};
use pg_query::protobuf::{ColumnRef, FuncCall};

use super::coerce::involves_time;
use super::scope::is_star;
use super::{Binder, Item, strings};
use crate::expr::{ColId, ColumnSet, Expr, Kind};
use crate::logical::SetCall;
use ledgerline_catalog::{ColumnId, Namer, Oid};

/// An offset in the text that was parsed.
pub type Location = i32;

#[derive(Default)]
pub struct Choices {
    /// The calls of users' functions.
    pub calls: BTreeMap<Location, RoutineCall>,
    /// The literals that would be read otherwise elsewhere, each with spellings that would not. One that
    /// was read as two types may have two.
    pub spellings: BTreeMap<Location, BTreeSet<String>>,
    /// Whether any of those is a date or a time.
    pub has_local_time: bool,
    /// Whether a row is converted as only stored SQL may: to a named type that is not its table's ancestor.
    pub casts_unrelated_row: bool,
    /// The literals that were read as something other than a time or a name, and must stay as they are.
    pub verbatim: BTreeSet<Location>,
    /// The literals that name a relation.
    pub class_literals: BTreeSet<Location>,
    /// The enums whose labels some literal holds.
    pub enums: BTreeSet<Oid>,
    /// For each column reference that is qualified by a relation's own name, that relation's mention.
    pub qualifiers: BTreeMap<Location, Location>,
    /// The relation of each column reference that could be qualified by one.
    pub column_sources: BTreeMap<Location, ColumnSource>,
    /// The mentions of relations that their names alone do not tell from something else.
    pub namesakes: BTreeSet<Location>,
    /// What each name meant, in the order of binding. Two texts that mean the same have the same list.
    pub meanings: Vec<Meaning>,
    /// What the text reads, in terms that can be compared across DDL.
    pub reads: Vec<Read>,
    /// The names of the columns that each star stands for.
    pub stars: BTreeMap<Location, Vec<String>>,
    /// The names of the outputs that a scalar subquery's star names, or would if the SQL were not stored.
    pub names_by_star: BTreeMap<Location, String>,
    /// What the columns of the relations and functions in `FROM` are, whatever their ids.
    origins: BTreeMap<ColId, Read>,
}

impl Choices {
    pub fn widens_null_if(&self) -> bool {
        self.meanings.contains(&Meaning::WidenedNullIf)
    }

    /// The users' functions that the text calls, in the order of binding.
    pub fn callees(&self) -> impl Iterator<Item = Oid> {
        self.meanings.iter().filter_map(|it| if let Meaning::Call(oid) = it { *oid } else { None })
    }

    /// [`Choices::reads`] for a query, whose columns get other ids when one of its sources gains any.
    pub fn traced_reads(&self) -> Vec<Read> {
        let trace = |read: &Read| match read {
            Read::Columns(ids) => {
                ids.iter().filter_map(|id| self.origins.get(id)).cloned().collect()
            }
            Read::WholeRow => Vec::new(),
            other => vec![other.clone()],
        };
        self.reads.iter().flat_map(trace).collect()
    }
}

#[derive(Clone, PartialEq)]
pub enum Read {
    Columns(Vec<ColId>),
    /// It has whatever columns its relation has.
    WholeRow,
    /// A column of a relation in `FROM`.
    Column {
        relation: Oid,
        column: ColumnId,
    },
    /// Any other result of the functions in one item of `FROM`. The ordinality counts as a last call.
    Output {
        call: usize,
        at: usize,
    },
    /// A field that is taken from a value of a relation's row type.
    Field {
        relation: Oid,
        column: ColumnId,
        ty: Oid,
    },
    /// The names in the whole row of a join or a subquery.
    Names(Vec<String>),
    /// What a literal names.
    Object(Oid),
    /// The fields of a row type that a `ROW` or a literal fills, in order.
    Filled(Vec<Option<ColumnId>>),
}

pub struct ColumnSource {
    pub relation: Oid,
    /// The relation's alias, or else its name.
    pub qualifier: String,
    /// Whether the relation is in the `FROM` of the outermost query.
    pub is_outermost: bool,
    /// Whether the reference is the qualifier alone, and so stands for the whole row.
    pub is_bare_row: bool,
}

pub struct RoutineCall {
    pub function: Oid,
    /// For each argument as written, its parameter's type if it had to be converted to that.
    pub conversions: Vec<Option<Type>>,
}

#[derive(PartialEq)]
pub enum Meaning {
    Relation(Oid),
    Columns(Vec<ColId>),
    /// With the function, if it is a user's.
    Call(Option<Oid>),
    /// A `NULLIF` that gives a date or a timestamp its other operand's type, as only stored SQL does.
    WidenedNullIf,
}

fn add_enums(ty: &Type, enums: &mut BTreeSet<Oid>) {
    match ty {
        Type::Enum(_) => enums.extend([ty.oid()]),
        Type::Array(element) => add_enums(element, enums),
        Type::Domain(domain) => add_enums(&domain.under, enums),
        Type::Composite(row) => row.fields.iter().for_each(|field| add_enums(&field.ty, enums)),
        _ => {}
    }
}

fn filled(fields: &[Field]) -> Read {
    Read::Filled(fields.iter().map(|field| field.column).collect())
}

/// Adds each kind of row that a literal holds.
fn add_filled(value: &Value, reads: &mut Vec<Read>) {
    match value {
        Value::Array(array) => array.items().iter().for_each(|item| add_filled(item, reads)),
        Value::Record(record) => {
            let read = filled(&record.fields);
            if !reads.contains(&read) {
                reads.push(read);
            }
            record.values.iter().for_each(|field| add_filled(field, reads));
        }
        _ => {}
    }
}

impl Binder<'_> {
    /// `None` unless the SQL at hand will be stored.
    pub(super) fn choices(&mut self) -> Option<&mut Choices> {
        self.found.choices.as_deref_mut().filter(|_| !self.in_stored_sql)
    }

    /// `given` are the types of the arguments as written, of which the last have `names`.
    pub(super) fn note_call(
        &mut self,
        call: &FuncCall,
        given: &[Type],
        names: &[&str],
        bound: &Expr,
    ) {
        let Some(choices) = self.choices() else { return };
        let function = match &bound.kind {
            // Otherwise it is a field of a row, or a cast, that is written as a call.
            Kind::Routine(it) if strings(&call.funcname).pop() == Some(&it.name) => it,
            _ => return choices.meanings.push(Meaning::Call(None)),
        };
        let inputs: Vec<_> = function.inputs().collect();
        let parameter = |at: usize| match at.checked_sub(given.len() - names.len()) {
            Some(named) => inputs.iter().find(|it| it.name == names[named]).map(|it| &it.ty),
            None if function.variadic && !call.func_variadic && at + 1 >= inputs.len() => {
                inputs.last()?.ty.element()
            }
            None => inputs.get(at).map(|it| &it.ty),
        };
        let converts = |from: &Type, to: &Type| from != to && *to != Type::Record;
        let conversion = |(at, ty)| parameter(at).filter(|to| converts(ty, to)).cloned();
        let conversions = given.iter().enumerate().map(conversion).collect();
        choices.calls.insert(call.location, RoutineCall { function: function.oid, conversions });
        choices.meanings.push(Meaning::Call(Some(function.oid)));
    }

    /// Call when a literal has been read as a value of `ty`.
    pub(super) fn note_literal(&mut self, location: Location, ty: &Type, value: &Value) {
        let (catalog, eval) = (self.env.catalog, self.env.eval);
        let Some(choices) = self.choices().filter(|_| !value.is_null()) else { return };
        add_enums(ty, &mut choices.enums);
        let mut rows = Vec::new();
        add_filled(value, &mut rows);
        choices.reads.extend(rows);
        if *ty.innermost() == Type::RegConfig {
            return choices.verbatim.extend([location]);
        }
        if let Value::Reg(oid, _) = value {
            choices.reads.push(Read::Object(*oid));
        }
        match value {
            Value::Reg(..) if *ty == Type::RegClass => {
                choices.class_literals.insert(location);
            }
            Value::Reg(oid, _) => {
                if let Some(name) = Namer::qualifying(catalog).name_of(ty, *oid) {
                    choices.spellings.entry(location).or_default().insert(name);
                }
            }
            Value::Array(array) if ty.innermost().is_reg() => {
                let namer = Namer::qualifying(catalog);
                let names = array.map(|item| {
                    let Value::Reg(oid, _) = item else { return Ok(item.clone()) };
                    choices.reads.push(Read::Object(*oid));
                    Ok(namer.name_of(ty.innermost(), *oid).map_or(item.clone(), Value::from))
                });
                let spelling = names.map(|it| ledgerline_value::wire::to_text(eval, &it.into()));
                choices.spellings.entry(location).or_default().extend(spelling);
            }
            _ => choices.verbatim.extend((!involves_time(ty)).then_some(location)),
        }
    }

    /// Call when a row's values are given to a type's fields by position.
    pub(super) fn note_filled(&mut self, fields: &[Field]) {
        if let Some(choices) = self.choices() {
            choices.reads.push(filled(fields));
        }
    }

    /// `found` is what the reference stands for: one value, or a star's columns.
    pub(super) fn note_column<'e>(
        &mut self,
        reference: &ColumnRef,
        found: impl IntoIterator<Item = &'e Expr>,
    ) {
        if self.choices().is_none() {
            return;
        }
        let parts = strings(&reference.fields);
        let qualifier = &parts[..parts.len().saturating_sub(usize::from(!is_star(reference)))];
        let mention = |qualifier: &[&str]| self.find_item(qualifier).ok()??.mention;
        let meant = mention(qualifier);
        let by_name_alone = qualifier.last().and_then(|name| mention(&[name]));
        let found: Vec<_> = found.into_iter().collect();
        let source = self.column_source(qualifier, parts.last().copied(), &found);
        let Some(choices) = self.choices() else { return };
        choices.column_sources.extend(source.map(|it| (reference.location, it)));
        // On the nullable side of a join, a row is wrapped in a test of its presence.
        let is_row = |it: &Expr| {
            it.is_whole_row() || matches!(it.kind, Kind::Case) && it.args[1].is_whole_row()
        };
        let is_whole_row = matches!(found[..], [row] if is_row(row));
        if let [Expr { ty: Type::Composite(row), .. }] = found[..]
            && row.oid == Type::Record.oid()
        {
            choices.reads.push(Read::Names(row.fields.iter().map(|it| it.name.clone()).collect()));
        }
        let columns: Vec<_> = ColumnSet::default().and_read_by(found).iter().collect();
        choices.meanings.push(Meaning::Columns(columns.clone()));
        choices.reads.push(if is_whole_row { Read::WholeRow } else { Read::Columns(columns) });
        choices.qualifiers.extend(meant.map(|meant| (reference.location, meant)));
        choices.namesakes.extend(meant.filter(|_| meant != by_name_alone));
    }

    fn column_source(
        &self,
        qualifier: &[&str],
        name: Option<&str>,
        found: &[&Expr],
    ) -> Option<ColumnSource> {
        let has_it = |item: &&Item| {
            let mut columns = item.columns.iter();
            let is_its_row = Some(&*item.name) == name && [&item.whole_row()] == found;
            item.oid.is_some()
                && (is_its_row
                    || columns.any(|(it, value)| Some(&**it) == name && [value] == found))
        };
        let item = if qualifier.is_empty() {
            let item = self.levels.iter().rev().flat_map(|level| &level.items).find(has_it)?;
            // A nearer item may have the same name.
            self.find_item(&[&item.name]).ok()?.filter(has_it)?
        } else {
            self.find_item(qualifier).ok()??
        };
        let is_bare_row = qualifier.is_empty() && [&item.whole_row()] == found;
        let is_outermost = self.levels.first()?.items.iter().any(|it| std::ptr::eq(it, item));
        Some(ColumnSource {
            relation: item.oid?,
            qualifier: item.name.clone(),
            is_outermost,
            is_bare_row,
        })
    }

    /// Call when a field is taken from a value by its name.
    pub(super) fn note_named_field(&mut self, row_type: &Type, name: &str) {
        self.note_field(row_type, name, None);
        let field = self.choices().is_some().then(|| self.field_read(row_type, name));
        if let Some(choices) = self.choices() {
            choices.reads.extend(field.flatten());
        }
    }

    /// `None` unless the type is a relation's.
    fn field_read(&self, row_type: &Type, name: &str) -> Option<Read> {
        let catalog = self.env.catalog;
        let relation = catalog.relation(catalog.type_definition(row_type.oid())?.oid())?;
        let column = relation.column_id(name)?;
        Some(Read::Field { relation: relation.oid, column, ty: relation.columns[column].ty.oid() })
    }

    /// Call for each relation in `FROM`, with the ids of its columns.
    pub(super) fn note_relation_columns(&mut self, relation: Oid, ids: &[ColId]) {
        let Some(choices) = self.choices() else { return };
        for (column, id) in ids.iter().enumerate() {
            choices.origins.entry(*id).or_insert(Read::Column { relation, column });
        }
    }

    /// Call for each item of `FROM` that is made of functions.
    pub(super) fn note_function_columns(&mut self, calls: &[SetCall], ordinality: Option<ColId>) {
        if self.choices().is_none() {
            return;
        }
        let mut origins = Vec::new();
        for (call, SetCall { call: expr, columns, fields, .. }) in calls.iter().enumerate() {
            for (at, id) in columns.iter().enumerate() {
                let field = fields.as_ref().and_then(|it| self.field_read(&expr.ty, &it[at].name));
                origins.push((*id, field.unwrap_or(Read::Output { call, at })));
            }
        }
        origins.extend(ordinality.map(|id| (id, Read::Output { call: calls.len(), at: 0 })));
        if let Some(choices) = self.choices() {
            choices.origins.extend(origins);
        }
    }

    /// Call with the columns that a join's aliases rename. If one came or went, the rest would shift.
    pub(super) fn note_by_position<'e>(&mut self, columns: impl Iterator<Item = &'e Expr>) {
        let Some(choices) = self.choices() else { return };
        for column in columns {
            let ids = ColumnSet::default().and_read_by([column]);
            choices.reads.push(Read::Columns(ids.iter().collect()));
        }
    }

    /// Call with the two columns that `USING` or `NATURAL` compares.
    pub(super) fn note_joined(&mut self, pair: &[Expr]) {
        if let Some(choices) = self.choices() {
            let columns = ColumnSet::default().and_read_by(pair);
            choices.reads.push(Read::Columns(columns.iter().collect()));
        }
    }

    /// Call once a level has all its items. Relations of one name may stand in it, if their schemas differ.
    pub(super) fn note_namesakes(&mut self) {
        if self.choices().is_none() {
            return;
        }
        let mut names = BTreeSet::new();
        let repeated = self.level().items.iter().filter(|item| !names.insert(item.name.clone()));
        let repeated: Vec<_> = repeated.filter_map(|item| item.mention).collect();
        if let Some(choices) = self.choices() {
            choices.namesakes.extend(repeated);
        }
    }
}
