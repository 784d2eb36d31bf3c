//! Making and changing `json` and `jsonb`.

use std::collections::BTreeSet;

use super::{Args, Registry};
use crate::interrupt::checkpoint;
use crate::json::{self, Edit, Quoted};
use crate::{Context, Dimension, Jsonb, Result, Value, bail};

pub(super) fn register(r: &mut Registry) {
    // Register the functions that build a document from SQL values.
    for (name, ty) in
        [("to_json", "anyelement"), ("row_to_json", "record"), ("array_to_json", "anyarray")]
    {
        r.scalar(format!("{name}({ty}) json"), |cx, a| json_list(cx, a, ["", "", ""])).stable();
    }
    r.scalar("to_jsonb(anyelement) jsonb", |cx, a| json::from_value(cx, &a[0]).map(Value::from))
        .stable();
    r.scalar("json_build_array(any...?) json", |cx, a| json_list(cx, a, ["[", ", ", "]"]))
        .takes_nulls()
        .stable();
    r.scalar("jsonb_build_array(any...?) jsonb", jsonb_array).takes_nulls().stable();
    r.scalar("json_build_object(any...?) json", |cx, a| json_object(cx, a, ["{", "}"]))
        .takes_nulls()
        .stable();
    r.scalar("jsonb_build_object(any...?) jsonb", jsonb_object).takes_nulls().stable();

    for params in ["text[]", "text[], text[]"] {
        r.scalar(format!("json_object({params}) json"), |cx, a| {
            json_object(cx, &keys_and_values(a)?, ["{", "}"])
        });
        r.scalar(format!("jsonb_object({params}) jsonb"), |cx, a| {
            jsonb_object(cx, &keys_and_values(a)?)
        });
    }

    // Register the operators and functions that return an edited copy of a `jsonb`.
    r.scalar("||(jsonb, jsonb) jsonb", |_, a| {
        a.jsonb(0)?.concat(a.jsonb(1)?).bounded().map(Value::from)
    });
    r.scalar("-(jsonb, text) jsonb", |_, a| remove_keys(a.jsonb(0)?, &a[1..]));
    r.scalar("-(jsonb, text[]) jsonb", |_, a| remove_keys(a.jsonb(0)?, a.array(1)?.items()));
    r.scalar("-(jsonb, int4) jsonb", |_, a| match a.jsonb(0)? {
        json @ Jsonb::Array(_) => edit(json, &[a.int(1)?.to_string().into()], Edit::Delete),
        json => {
            bail!(INVALID_PARAMETER_VALUE, "cannot delete from {} using integer index", json.kind())
        }
    });
    r.scalar("#-(jsonb, text[]) jsonb", |_, a| match a.jsonb(0)? {
        json if !json.is_scalar() && json.is_empty() => Ok(a[0].clone()),
        json => edit(json, path(a)?, Edit::Delete),
    });
    r.scalar("jsonb_set(jsonb, text[], jsonb, bool?) jsonb", |_, a| {
        match (a.jsonb(0)?, a.flag(3, true)) {
            (json, false) if !json.is_scalar() && json.is_empty() => Ok(a[0].clone()),
            (json, create) => edit(json, path(a)?, Edit::Set { value: a.jsonb(2)?, create }),
        }
    });
    r.scalar("jsonb_insert(jsonb, text[], jsonb, bool?) jsonb", |_, a| {
        edit(a.jsonb(0)?, path(a)?, Edit::Insert { value: a.jsonb(2)?, after: a.flag(3, false) })
    });
    r.scalar("jsonb_strip_nulls(jsonb) jsonb", |_, a| {
        let mut json = a.jsonb(0)?.clone();
        json.strip_nulls();
        Ok(json.into())
    });
}

pub(crate) fn json_list(
    context: &Context,
    items: &[Value],
    [open, separator, close]: [&str; 3],
) -> Result<Value> {
    let mut out = String::from(open);
    for (index, item) in items.iter().enumerate() {
        out.push_str(if index > 0 { separator } else { "" });
        json::write_value(context, item, &mut out)?;
    }
    Ok(Value::Json((out + close).into()))
}

pub(crate) fn jsonb_array(context: &Context, items: &[Value]) -> Result<Value> {
    let items = items.iter().map(|item| json::from_value(context, item));
    Jsonb::Array(items.collect::<Result<_>>()?).bounded().map(Value::from)
}

fn pairs(flat: &[Value]) -> Result<&[[Value; 2]]> {
    match flat.as_chunks() {
        (pairs, []) => Ok(pairs),
        _ => bail!(INVALID_PARAMETER_VALUE, "argument list must have even number of elements"),
    }
}

pub(crate) fn json_object(
    context: &Context,
    flat: &[Value],
    [open, close]: [&str; 2],
) -> Result<Value> {
    let mut out = String::from(open);
    for (index, [key, value]) in pairs(flat)?.iter().enumerate() {
        let separator = if index > 0 { ", " } else { "" };
        out.push_str(&format!("{separator}{} : ", Quoted(&json::key_text(context, key)?)));
        json::write_value(context, value, &mut out)?;
    }
    Ok(Value::Json((out + close).into()))
}

pub(crate) fn jsonb_object(context: &Context, flat: &[Value]) -> Result<Value> {
    let pair = |[key, value]: &[Value; 2]| {
        Ok((json::key_text(context, key)?.into(), json::from_value(context, value)?))
    };
    Jsonb::object(pairs(flat)?.iter().map(pair).collect::<Result<_>>()?).bounded().map(Value::from)
}

/// Makes a flat list of keys and values, from one array in which they alternate or from an array of
/// each.
fn keys_and_values(args: &[Value]) -> Result<Vec<Value>> {
    let first = args.array(0)?;
    let flat = match (first.dimensions(), args.get(1).and_then(Value::as_array)) {
        ([] | [_] | [_, Dimension { length: 2, .. }], None) if first.items().len() % 2 == 0 => {
            first.items().to_vec()
        }
        ([] | [_], Some(values))
            if values.dimensions().len() < 2 && values.items().len() == first.items().len() =>
        {
            first
                .items()
                .iter()
                .zip(values.items())
                .flat_map(|(key, value)| [key.clone(), value.clone()])
                .collect()
        }
        _ => bail!(ARRAY_SUBSCRIPT_ERROR, "keys and values do not pair up"),
    };
    if flat.iter().step_by(2).any(Value::is_null) {
        bail!(NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key");
    }
    Ok(flat)
}

fn path(args: &[Value]) -> Result<&[Value]> {
    let path = args.array(1)?;
    if path.dimensions().len() > 1 {
        bail!(ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts");
    }
    Ok(path.items())
}

fn edit(json: &Jsonb, path: &[Value], edit: Edit) -> Result<Value> {
    if json.is_scalar() {
        bail!(INVALID_PARAMETER_VALUE, "cannot change a path in a scalar");
    }
    let mut json = json.clone();
    json.edit(path, edit)?;
    json.bounded().map(Value::from)
}

fn remove_keys(json: &Jsonb, keys: &[Value]) -> Result<Value> {
    let keys: BTreeSet<&str> = keys.iter().filter_map(Value::as_str).collect();
    let is_removed = |key: &str| {
        checkpoint();
        keys.contains(key)
    };
    let mut json = json.clone();
    match &mut json {
        Jsonb::Object(pairs) => pairs.retain(|(key, _)| !is_removed(key)),
        Jsonb::Array(items) => {
            items.retain(|item| !matches!(item, Jsonb::String(text) if is_removed(text)))
        }
        _ => bail!(INVALID_PARAMETER_VALUE, "cannot delete from scalar"),
    }
    Ok(json.into())
}
