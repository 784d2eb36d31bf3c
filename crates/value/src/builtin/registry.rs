//! The table of built-ins, and the notation that fills it.

use rustc_hash::FxHashMap;

use super::{Body, Builtin, ScalarFn, SetFn, Volatility};
use crate::{Aggregate, Field, Signature, Type};

/// A declaration reads `name,alias(type, type?) result`. A type is a `pg_type` name, with `[]` for
/// an array, `?` if the argument may be left out, or `...` if it repeats. A result may instead be
/// named columns: `key:text value:json`.
#[derive(Default)]
pub(crate) struct Registry {
    by_name: FxHashMap<&'static str, Vec<Builtin>>,
}

/// Adjusts what was just declared, which is strict and immutable unless it says otherwise.
pub(crate) struct Declared<'a> {
    registry: &'a mut Registry,
    names: &'static str,
}

impl Registry {
    pub fn get(&self, name: &str) -> &[Builtin] {
        self.by_name.get(name).map_or(&[], Vec::as_slice)
    }

    pub fn all(&self) -> impl Iterator<Item = &Builtin> {
        self.by_name.values().flatten().filter(|builtin| !builtin.refused)
    }

    pub fn scalar(&mut self, declaration: impl Into<String>, body: ScalarFn) -> Declared<'_> {
        self.declare(declaration.into(), Body::Scalar(body))
    }

    pub fn set(&mut self, declaration: impl Into<String>, body: SetFn) -> Declared<'_> {
        self.declare(declaration.into(), Body::Set(body))
    }

    pub fn aggregate(&mut self, declaration: impl Into<String>, kind: Aggregate) -> Declared<'_> {
        self.declare(declaration.into(), Body::Aggregate(kind))
    }

    /// Makes an operator that has been declared callable by a name.
    pub fn name_operator(&mut self, name: &'static str, operator: &str, operands: &[Type]) {
        let found = self.by_name[operator].iter().find(|it| it.signature.params == operands);
        let found = found.expect("the operator has been declared");
        let (signature, columns) = (found.signature.clone(), found.columns.clone());
        let named = Builtin { name, signature, columns, int_op: None, ..*found };
        self.by_name.entry(name).or_default().push(named);
    }

    fn declare(&mut self, declaration: String, body: Body) -> Declared<'_> {
        // The one registry lives as long as the process.
        let (names, rest) =
            declaration.leak().split_once('(').expect("a declaration has parameters");
        let (params, result) = rest.split_once(") ").expect("a declaration has a result");
        let columns: Vec<Field> = (result.split(' ').filter_map(|column| column.split_once(':')))
            .map(|(name, ty)| Field::new(name, parse_type(ty)))
            .collect();
        let signature = Signature {
            params: params.split_terminator(", ").map(parse_type).collect(),
            returns: match &columns[..] {
                [] => parse_type(result),
                [only] => only.ty.clone(),
                _ => Type::record_of(columns.clone()),
            },
            variadic: params.contains("..."),
            defaults: params.matches('?').count(),
        };
        for name in names.split(',') {
            self.by_name.entry(name).or_default().push(Builtin {
                name,
                signature: signature.clone(),
                strict: true,
                volatility: Volatility::Immutable,
                casts_to_text: false,
                work: None,
                body,
                columns: columns.clone().into(),
                comparison: None,
                locale_comparison: None,
                int_op: None,
                refused: false,
            });
        }
        Declared { registry: self, names }
    }
}

fn parse_type(text: &str) -> Type {
    let name = text.trim_end_matches(['?', '.']);
    match name.strip_suffix("[]") {
        Some(element) => parse_type(element).array(),
        None => {
            Type::from_name(name).unwrap_or_else(|| panic!("a declaration names no type: {text}"))
        }
    }
}

impl Declared<'_> {
    pub fn with(self, change: impl Fn(&mut Builtin)) -> Self {
        for name in self.names.split(',') {
            self.registry.by_name.get_mut(name).and_then(|all| all.last_mut()).map(&change);
        }
        self
    }

    pub fn takes_nulls(self) -> Self {
        self.with(|builtin| builtin.strict = false)
    }

    pub fn stable(self) -> Self {
        self.with(|builtin| builtin.volatility = Volatility::Stable)
    }

    pub fn stable_if(self, is_stable: bool) -> Self {
        if is_stable { self.stable() } else { self }
    }

    pub fn casts_to_text(self) -> Self {
        self.stable().with(|builtin| builtin.casts_to_text = true)
    }

    pub fn constant_time(self) -> Self {
        self.working_through(|_| 0)
    }

    /// Declares how to estimate the bytes that a call works through. See [`Builtin::work`].
    pub fn working_through(self, bytes: fn(&[crate::Value]) -> usize) -> Self {
        self.with(|builtin| builtin.work = Some(bytes))
    }

    pub fn volatile(self) -> Self {
        self.with(|builtin| builtin.volatility = Volatility::Volatile)
    }
}
