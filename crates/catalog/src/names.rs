//! How objects are named in SQL text: `regclass` and its kin, and every printed definition.

use std::sync::Arc;

use ledgerline_value::builtin::{self, quote_ident};
use ledgerline_value::{ObjectNames, Result, SqlError, Type, bail, error};
use pg_query::NodeEnum;

use crate::parse::parse_expression;
use crate::{Catalog, Function, Oid, Relation, SearchPath};

/// Writes and reads names as one search path sees them.
#[derive(Clone)]
pub struct Namer {
    pub catalog: Arc<Catalog>,
    pub path: SearchPath,
}

impl Namer {
    /// Makes a namer with no search path, which therefore qualifies the name of every user's
    /// object.
    pub fn qualifying(catalog: &Arc<Catalog>) -> Namer {
        let path = SearchPath {
            role: crate::BOOTSTRAP_SUPERUSER,
            is_stored: true,
            ..SearchPath::default()
        };
        Namer { catalog: catalog.clone(), path }
    }

    pub fn qualified(&self, schema: Oid, name: &str) -> String {
        format!("{}.{}", quote_ident(self.catalog.schema_name(schema)), quote_ident(name))
    }

    fn shown(&self, visible: bool, schema: Oid, name: &str) -> String {
        if visible { quote_ident(name) } else { self.qualified(schema, name) }
    }

    /// Returns the schema and name of a relation or an index.
    fn class_parts(&self, oid: Oid) -> Option<(Oid, &str)> {
        match self.catalog.relation(oid) {
            Some(relation) => Some((relation.schema, &relation.name)),
            None => self.catalog.index(oid).map(|(table, index)| (table.schema, &*index.name)),
        }
    }

    pub fn class_is_visible(&self, oid: Oid) -> Option<bool> {
        let (_, name) = self.class_parts(oid)?;
        Some(self.catalog.find_class(&self.path, "", name) == Ok(Some(oid)))
    }

    pub fn class(&self, oid: Oid) -> Option<String> {
        let (schema, name) = self.class_parts(oid)?;
        Some(self.shown(self.class_is_visible(oid)?, schema, name))
    }

    pub fn relation(&self, relation: &Relation) -> String {
        self.class(relation.oid).unwrap_or_else(|| self.qualified(relation.schema, &relation.name))
    }

    pub fn function_is_visible(&self, function: &Function) -> bool {
        let found = self.catalog.find_functions(&self.path, "", &function.name);
        found.is_ok_and(|found| found.iter().any(|other| other.oid == function.oid))
    }

    pub fn function(&self, function: &Function) -> String {
        self.shown(self.function_is_visible(function), function.schema, &function.name)
    }

    /// Writes a function's name with its argument types, as in `pay(bigint,text)`.
    pub fn function_with_types(&self, function: &Function) -> String {
        let types: Vec<_> = function.inputs().map(|input| self.bare_type(&input.ty)).collect();
        format!("{}({})", self.function(function), types.join(","))
    }

    pub fn type_is_visible(&self, ty: &Type) -> bool {
        self.catalog.type_parts(ty).is_none_or(|(_, name)| {
            let found = self.catalog.find_type(&self.path, "", name).ok().flatten();
            found.is_some_and(|found| found.oid() == ty.element().unwrap_or(ty).oid())
        })
    }

    /// Writes a type's name as `format_type` does.
    pub fn ty(&self, ty: &Type, typmod: i32) -> String {
        let Some((schema, name)) = self.catalog.type_parts(ty) else {
            return ty.with_typmod(typmod);
        };
        let brackets = if ty.element().is_some() { "[]" } else { "" };
        self.shown(self.type_is_visible(ty), schema, name) + brackets
    }

    /// Writes a type where it cannot have a modifier, as in a function's signature. There `bpchar`
    /// is called `character`, which elsewhere would be read back as `character(1)`.
    pub fn bare_type(&self, ty: &Type) -> String {
        if matches!(ty.element().unwrap_or(ty), Type::BpChar | Type::Bit) {
            ty.to_string()
        } else {
            self.ty(ty, -1)
        }
    }

    /// Writes the name of a function, a relation or a type.
    pub fn object(&self, oid: Oid) -> Option<String> {
        match self.catalog.function(oid) {
            Some(function) => Some(self.function(function)),
            None => self.class(oid).or_else(|| Some(self.ty(&self.catalog.type_by_oid(oid)?, -1))),
        }
    }

    fn parse_type(&self, text: &str) -> Result<Type> {
        match parse_expression(&format!("NULL::{text}"))?.node {
            Some(NodeEnum::TypeCast(cast)) => {
                Ok(self.catalog.resolve_type(&self.path, &cast.type_name.unwrap_or_default())?.0)
            }
            _ => Err(error!(SYNTAX_ERROR, "invalid type name \"{text}\"")),
        }
    }

    /// Finds the function that a name means. `types` is the text between the parentheses, if there
    /// were any.
    fn parse_function(&self, name: &str, types: Option<&str>) -> Result<Oid> {
        let (schema, last) = schema_and_name(name)?;
        let mut found = self.catalog.find_functions(&self.path, &schema, &last)?;
        if let Some(types) = types.filter(|_| !found.is_empty()) {
            let types = types.split(',').filter(|text| !text.trim().is_empty());
            let types = types.map(|text| self.parse_type(text)).collect::<Result<Vec<_>>>()?;
            found.retain(|function| function.input_types() == types);
        }
        match found[..] {
            [function] => Ok(function.oid),
            [] => match crate::built_in_oids::support_function_oid(&last) {
                Some(oid) => Ok(oid),
                None if builtin::functions(&last).is_empty() => {
                    bail!(UNDEFINED_FUNCTION, "function \"{name}\" does not exist")
                }
                None => Err(SqlError::unsupported("the oid of a built-in function")),
            },
            _ => bail!(AMBIGUOUS_FUNCTION, "more than one function named \"{name}\""),
        }
    }
}

impl ObjectNames for Namer {
    fn for_stored_sql(&self) -> Arc<dyn ObjectNames> {
        let role = crate::BOOTSTRAP_SUPERUSER;
        let path = SearchPath { role, is_stored: true, ..self.path.clone() };
        Arc::new(Namer { catalog: self.catalog.clone(), path })
    }

    fn name_of(&self, kind: &Type, oid: Oid) -> Option<String> {
        let catalog = &self.catalog;
        match kind {
            Type::RegClass => self.class(oid),
            Type::RegType => Some(self.bare_type(&catalog.type_by_oid(oid)?)),
            Type::RegProc => match catalog.function(oid) {
                Some(function) => Some(self.function(function)),
                None => crate::built_in_oids::function_name(oid).map(str::to_owned),
            },
            Type::RegProcedure => Some(self.function_with_types(catalog.function(oid)?)),
            Type::RegNamespace => Some(quote_ident(&catalog.schema(oid)?.name)),
            Type::RegRole => Some(quote_ident(&catalog.role(oid)?.name)),
            _ => None,
        }
    }

    fn oid_of(&self, kind: &Type, text: &str) -> Result<Oid> {
        let catalog = &self.catalog;
        match kind {
            Type::RegClass => {
                let (schema, name) = schema_and_name(text)?;
                match catalog.find_class(&self.path, &schema, &name)? {
                    Some(oid) => Ok(oid),
                    None if !schema.is_empty() && catalog.schema_named(&schema).is_none() => {
                        bail!(INVALID_SCHEMA_NAME, "schema \"{schema}\" does not exist")
                    }
                    None => Ok(catalog.resolve_relation(&self.path, &schema, &name)?.oid),
                }
            }
            Type::RegType => Ok(self.parse_type(text)?.oid()),
            Type::RegProc => self.parse_function(text, None),
            Type::RegProcedure => {
                let parts = text.trim_end().strip_suffix(')').and_then(|text| text.split_once('('));
                let Some((name, types)) = parts else {
                    bail!(INVALID_TEXT_REPRESENTATION, "expected a left parenthesis");
                };
                self.parse_function(name, Some(types))
            }
            Type::RegNamespace => {
                let (_, name) = schema_and_name(text)?;
                let schema = catalog.schema_named(&name).map(|schema| schema.oid);
                schema
                    .ok_or_else(|| error!(INVALID_SCHEMA_NAME, "schema \"{name}\" does not exist"))
            }
            Type::RegRole => {
                let (_, name) = schema_and_name(text)?;
                let role = catalog.role_named(&name).map(|role| role.oid);
                role.ok_or_else(|| error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist"))
            }
            _ => Err(SqlError::unsupported(format_args!("input of type {kind}"))),
        }
    }
}

/// Returns the schema, which is empty if there is none, and the last part of a dotted name.
pub fn schema_and_name(text: &str) -> Result<(String, String)> {
    let mut parts = split_name(text).ok_or_else(|| error!(INVALID_NAME, "invalid name syntax"))?;
    let name = parts.pop().unwrap_or_default();
    Ok((parts.pop().unwrap_or_default(), name))
}

/// Splits `a."B"` into its parts, folding the case of those that are not quoted.
fn split_name(text: &str) -> Option<Vec<String>> {
    const MAX_PARTS: usize = 100;
    let mut parts = Vec::new();
    let mut rest = text.trim();
    loop {
        ledgerline_value::interrupt::checkpoint();
        let mut part = String::new();
        if rest.starts_with('"') {
            while let Some(quoted) = rest.strip_prefix('"') {
                let (inside, after) = quoted.split_once('"')?;
                part.push_str(inside);
                part.extend(after.starts_with('"').then_some('"'));
                rest = after;
            }
        } else {
            let end = rest.find(|c: char| c == '.' || c.is_whitespace()).unwrap_or(rest.len());
            part = rest[..end].to_ascii_lowercase();
            rest = &rest[end..];
        }
        if part.is_empty() || parts.len() == MAX_PARTS {
            return None;
        }
        parts.push(ledgerline_value::wire::cut_name(&part).to_owned());
        match rest.trim_start() {
            "" => return Some(parts),
            more => rest = more.strip_prefix('.')?.trim_start(),
        }
    }
}
