//! Changing a `jsonb` document.

use super::{Jsonb, MAX_DEPTH, key_order, position};
use crate::value::check_size;
use crate::{Result, Value, bail};

/// What to do at the end of a path.
#[derive(Clone, Copy)]
pub(crate) enum Edit<'a> {
    Delete,
    Set { value: &'a Jsonb, create: bool },
    Insert { value: &'a Jsonb, after: bool },
}

impl Jsonb {
    /// Applies an edit at the end of a path. It does nothing if the path leads nowhere before its
    /// last step.
    pub(crate) fn edit(&mut self, path: &[Value], edit: Edit) -> Result<()> {
        let [step, rest @ ..] = path else { return Ok(()) };
        let Some(step) = step.as_str() else {
            bail!(NULL_VALUE_NOT_ALLOWED, "a path element is null");
        };
        match self {
            Jsonb::Object(pairs) => {
                // Descend while the path goes on, and apply the edit at its last key.
                match (pairs.binary_search_by(|pair| key_order(&pair.0, step)), edit) {
                    (Ok(at), _) if !rest.is_empty() => pairs[at].1.edit(rest, edit)?,
                    (Ok(at), Edit::Delete) => drop(pairs.remove(at)),
                    (Ok(at), Edit::Set { value, .. }) => pairs[at].1 = value.clone(),
                    (Ok(_), Edit::Insert { .. }) => {
                        bail!(INVALID_PARAMETER_VALUE, "cannot replace existing key")
                    }
                    (Err(at), Edit::Set { value, create: true } | Edit::Insert { value, .. })
                        if rest.is_empty() =>
                    {
                        pairs.insert(at, (step.into(), value.clone()));
                    }
                    (Err(_), _) => {}
                }
            }
            Jsonb::Array(items) => {
                let Ok(index) = step.parse::<i32>() else {
                    bail!(
                        INVALID_TEXT_REPRESENTATION,
                        "path element is not an integer: \"{step}\""
                    );
                };
                // Descend likewise by index. An item added out of range goes at the nearer end.
                match (position(index.into(), items.len()), edit) {
                    (Some(at), _) if !rest.is_empty() => items[at].edit(rest, edit)?,
                    (Some(at), Edit::Delete) => drop(items.remove(at)),
                    (Some(at), Edit::Set { value, .. }) => items[at] = value.clone(),
                    (Some(at), Edit::Insert { value, after }) => {
                        items.insert(at + usize::from(after), value.clone())
                    }
                    (None, Edit::Set { value, create: true } | Edit::Insert { value, .. })
                        if rest.is_empty() =>
                    {
                        items.insert(if index < 0 { 0 } else { items.len() }, value.clone());
                    }
                    (None, _) => {}
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Performs the assignment `json[a][b] = value`, which makes whatever is missing on the way.
    /// `None` is SQL's null.
    pub fn with_subscript(json: Option<&Jsonb>, path: &[Value], value: Jsonb) -> Result<Jsonb> {
        // A null document starts as the container that the first subscript calls for.
        let mut json = match (json, path.first()) {
            (Some(json), _) => json.clone(),
            (None, Some(Value::Int(_))) => Jsonb::Array(Vec::new()),
            (None, _) => Jsonb::Object(Vec::new()),
        };
        if path.len() > MAX_DEPTH {
            bail!(PROGRAM_LIMIT_EXCEEDED, "too many subscripts");
        }
        // Walk down the path, creating the members that are missing and padding arrays with nulls.
        let mut place = &mut json;
        let mut is_new = false;
        for step in path {
            let step = match (step.as_int(), step.as_str()) {
                (Some(index), _) => index.to_string(),
                (_, Some(key)) => key.to_owned(),
                _ => {
                    bail!(NULL_VALUE_NOT_ALLOWED, "jsonb subscript in assignment must not be null")
                }
            };
            let index = step.parse::<i32>().ok();
            if is_new {
                *place = if index.is_some() {
                    Jsonb::Array(Vec::new())
                } else {
                    Jsonb::Object(Vec::new())
                };
            }
            place = match (place, index) {
                (Jsonb::Object(pairs), _) => {
                    let found = pairs.binary_search_by(|pair| key_order(&pair.0, &step));
                    is_new = found.is_err();
                    let at = found.inspect_err(|&at| pairs.insert(at, (step.into(), Jsonb::Null)));
                    &mut pairs[at.unwrap_or_else(|at| at)].1
                }
                (Jsonb::Array(items), Some(index)) => {
                    let found = position(index.into(), items.len());
                    if found.is_none() && index < 0 && !is_new {
                        bail!(INVALID_PARAMETER_VALUE, "path element {index} is out of range");
                    }
                    let at = found.unwrap_or(index.max(0) as usize);
                    check_size(at * size_of::<Jsonb>())?;
                    is_new = found.is_none();
                    items.resize(items.len().max(at + 1), Jsonb::Null);
                    &mut items[at]
                }
                (Jsonb::Array(_), None) => {
                    bail!(INVALID_TEXT_REPRESENTATION, "path element is not an integer: \"{step}\"")
                }
                _ => bail!(INVALID_PARAMETER_VALUE, "cannot replace existing key"),
            };
        }
        *place = value;
        json.bounded()
    }

    /// Concatenates two documents, as `||` does. Objects merge, and anything else joins as arrays.
    pub(crate) fn concat(&self, other: &Jsonb) -> Jsonb {
        fn items(json: &Jsonb) -> &[Jsonb] {
            if let Jsonb::Array(items) = json { items } else { std::slice::from_ref(json) }
        }
        match (self, other) {
            (Jsonb::Object(a), Jsonb::Object(b)) => Jsonb::object([&a[..], b].concat()),
            _ => Jsonb::Array([items(self), items(other)].concat()),
        }
    }

    pub(crate) fn strip_nulls(&mut self) {
        match self {
            Jsonb::Array(items) => items.iter_mut().for_each(Jsonb::strip_nulls),
            Jsonb::Object(pairs) => pairs.retain_mut(|(_, value)| {
                value.strip_nulls();
                *value != Jsonb::Null
            }),
            _ => {}
        }
    }
}
