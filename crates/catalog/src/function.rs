//! User-defined functions and procedures.

use ledgerline_value::{Field, Result, Signature, Type, Volatility, bail};
use serde::{Deserialize, Serialize};

use crate::{Acl, Oid, StoredSql};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Function {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub owner: Oid,
    pub acl: Acl,
    pub comment: Option<String>,
    pub is_procedure: bool,
    pub parameters: Vec<Parameter>,
    /// The declared result type. It is `record` if there are several output parameters; see
    /// [`Function::result_type`].
    #[serde(with = "crate::types")]
    pub returns: Type,
    pub returns_set: bool,
    /// Whether its last input is an array that gathers the call's remaining arguments.
    pub variadic: bool,
    pub language: Language,
    /// The function's body, as it was written. As in PostgreSQL, its names are looked up when it
    /// runs.
    pub body: String,
    /// Set if it was written as `RETURN …` or `BEGIN ATOMIC`, and so is fixed to what it named then.
    pub bound: Option<BoundBody>,
    /// The extension that it is a part of.
    pub extension: Option<String>,
    #[serde(with = "StoredVolatility")]
    pub volatility: Volatility,
    pub strict: bool,
    pub security_definer: bool,
    /// `SET name = value` clauses, in force during a call.
    pub settings: Vec<(String, String)>,
    pub advice: Advice,
    /// Set if it is an aggregate, whose `body` is never run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub aggregate: Option<Box<crate::Aggregate>>,
    #[serde(skip)]
    pub instance: Option<crate::Instance>,
}

/// What PostgreSQL's planner would be told. It changes no answer, and is only kept for dumps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Advice {
    pub cost: f32,
    /// The estimated number of rows, which has a meaning only for a function that returns a set.
    pub rows: f32,
    pub parallel: Parallel,
    pub leakproof: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Parallel {
    Safe,
    Restricted,
    Unsafe,
}

impl Advice {
    pub const DEFAULT: Advice =
        Advice { cost: 100.0, rows: 1000.0, parallel: Parallel::Unsafe, leakproof: false };
}

/// The function's text is its statements, in which users' objects are schema-qualified.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BoundBody {
    /// `RETURN x` is kept as `SELECT x`.
    pub is_expression: bool,
    pub uses: Vec<Oid>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameter {
    /// The parameter's name, which is empty if it has none.
    pub name: String,
    #[serde(with = "crate::types")]
    pub ty: Type,
    pub mode: ParameterMode,
    pub default: Option<StoredSql>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ParameterMode {
    In,
    Out,
    InOut,
    /// A column of `RETURNS TABLE`.
    Table,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Language {
    Sql,
    PlPgSql,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Volatility")]
enum StoredVolatility {
    Immutable,
    Stable,
    Volatile,
}

impl Function {
    /// Returns the parameters that tell it from others of its name.
    pub fn inputs(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters
            .iter()
            .filter(|p| matches!(p.mode, ParameterMode::In | ParameterMode::InOut))
    }

    pub fn is_variadic(&self, parameter: &Parameter) -> bool {
        self.variadic && self.inputs().last().is_some_and(|last| std::ptr::eq(last, parameter))
    }

    pub fn outputs(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|p| p.mode != ParameterMode::In)
    }

    /// Returns the declared result type, with the fields that the output parameters give a record.
    pub fn result_type(&self) -> Type {
        if self.returns != Type::Record || self.outputs().next().is_none() {
            return self.returns.clone();
        }
        let fields = self.outputs().enumerate().map(|(position, parameter)| {
            let name = match parameter.name.as_str() {
                "" => format!("column{}", position + 1),
                name => name.to_owned(),
            };
            Field::new(name, parameter.ty.clone())
        });
        Type::record_of(fields.collect::<Vec<_>>())
    }

    /// Returns every type that it mentions.
    pub fn types(&self) -> impl Iterator<Item = &Type> {
        let declared = self.parameters.iter().map(|it| &it.ty).chain([&self.returns]);
        declared.chain(self.aggregate.iter().map(|it| &it.state))
    }

    pub(crate) fn types_mut(&mut self) -> impl Iterator<Item = &mut Type> {
        let declared = self.parameters.iter_mut().map(|it| &mut it.ty).chain([&mut self.returns]);
        declared.chain(self.aggregate.iter_mut().map(|it| &mut it.state))
    }

    pub fn input_types(&self) -> Vec<Type> {
        self.inputs().map(|parameter| parameter.ty.clone()).collect()
    }

    pub fn signature(&self) -> Signature {
        let defaults = self.inputs().filter(|parameter| parameter.default.is_some()).count();
        Signature { defaults, ..Signature::new(self.input_types(), self.result_type()) }
    }

    pub fn require_plain(&self) -> Result<()> {
        if self.aggregate.is_some() {
            bail!(WRONG_OBJECT_TYPE, "\"{}\" is an aggregate function", self.name);
        }
        Ok(())
    }

    pub fn noun(&self) -> &'static str {
        if self.is_procedure { "procedure" } else { "function" }
    }
}
