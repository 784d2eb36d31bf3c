//! Operators and functions on arrays.

use std::collections::BTreeSet;

use super::{Args, MAX_SCANNED, Registry, rows, text};
use crate::array::{MAX_ITEMS, too_large};
use crate::interrupt::checkpoint;
use crate::{Array, Dimension, Result, Value, bail, wire};

pub(super) const WIDTH_BUCKET: &str = "width_bucket(anycompatible, anycompatiblearray) int4";

pub(super) fn width_bucket(
    a: &[Value],
    compare: fn(&Value, &Value) -> std::cmp::Ordering,
) -> Result<Value> {
    let thresholds = a.array(1)?;
    if thresholds.dimensions().len() > 1 {
        bail!(ARRAY_SUBSCRIPT_ERROR, "thresholds must be one-dimensional array");
    } else if thresholds.items().contains(&Value::Null) {
        bail!(NULL_VALUE_NOT_ALLOWED, "thresholds array must not contain NULLs");
    }
    // Thresholds that are out of order give what this very search gives in PostgreSQL.
    let mut low = 0;
    let mut high = thresholds.items().len();
    while low < high {
        let middle = low.midpoint(high);
        (low, high) = if compare(&a[0], &thresholds.items()[middle]).is_lt() {
            (low, middle)
        } else {
            (middle + 1, high)
        };
    }
    Ok((low as i64).into())
}

pub(super) fn register(r: &mut Registry) {
    r.scalar(WIDTH_BUCKET, |_, a| width_bucket(a, Value::cmp));
    r.scalar("cardinality(anyarray) int4", |_, a| Ok((a.array(0)?.items().len() as i64).into()))
        .constant_time();
    r.scalar("array_length(anyarray, int4) int4", |_, a| {
        Ok(dimension(a)?.map(|d| d.length).into())
    })
    .constant_time();
    r.scalar("array_lower(anyarray, int4) int4", |_, a| Ok(dimension(a)?.map(|d| d.lower).into()))
        .constant_time();
    r.scalar("array_upper(anyarray, int4) int4", |_, a| {
        Ok(dimension(a)?.map(Dimension::upper).into())
    })
    .constant_time();
    r.scalar("array_ndims(anyarray) int4", |_, a| {
        Ok(Some(a.array(0)?.dimensions().len() as i64).filter(|&n| n > 0).into())
    })
    .constant_time();
    r.scalar("array_dims(anyarray) text", |_, a| {
        let shown: String = a
            .array(0)?
            .dimensions()
            .iter()
            .map(|d| format!("[{}:{}]", d.lower, d.upper()))
            .collect();
        Ok(Some(shown).filter(|shown| !shown.is_empty()).into())
    });

    r.scalar("@>(anyarray, anyarray) bool", |_, a| {
        Ok(found_in(a.array(1)?, a.array(0)?).all(|found| found).into())
    });
    r.scalar("<@(anyarray, anyarray) bool", |_, a| {
        Ok(found_in(a.array(0)?, a.array(1)?).all(|found| found).into())
    });
    r.scalar("&&(anyarray, anyarray) bool", |_, a| {
        Ok(found_in(a.array(0)?, a.array(1)?).any(|found| found).into())
    });

    const LIST: &str = "anycompatiblearray";
    const ITEM: &str = "anycompatible";
    r.scalar(format!("||,array_append({LIST}, {ITEM}) {LIST}"), |_, a| insert(&a[0], &a[1], false))
        .takes_nulls();
    r.scalar(format!("||,array_prepend({ITEM}, {LIST}) {LIST}"), |_, a| insert(&a[1], &a[0], true))
        .takes_nulls();
    r.scalar(format!("||,array_cat({LIST}, {LIST}) {LIST}"), |_, a| concat(a)).takes_nulls();
    r.scalar(format!("array_position({LIST}, {ITEM}, int4?) int4"), |_, a| {
        let from = a.get(2).map_or(Some(i64::MIN), Value::as_int);
        match (positions(a)?, from) {
            (Some(all), Some(from)) => {
                Ok(all.into_iter().find(|&position| position >= from).into())
            }
            (Some(all), None)
                if !all.is_empty() || !(a[1].is_null() || a.array(0)?.items().is_empty()) =>
            {
                bail!(NULL_VALUE_NOT_ALLOWED, "initial position must not be null")
            }
            _ => Ok(Value::Null),
        }
    })
    .takes_nulls();
    r.scalar(format!("array_positions({LIST}, {ITEM}) int4[]"), |_, a| {
        Ok(positions(a)?.map(|all| Value::array(all.into_iter().map(Value::Int))).into())
    })
    .takes_nulls();
    r.scalar(format!("array_remove({LIST}, {ITEM}) {LIST}"), |_, a| {
        let Some(array) = a[0].as_array() else { return Ok(Value::Null) };
        if array.dimensions().len() > 1 {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "removing elements from multidimensional arrays is not supported"
            );
        }
        relisted(array, array.items().iter().filter(|&item| *item != a[1]).cloned().collect())
    })
    .takes_nulls();
    r.scalar(format!("array_replace({LIST}, {ITEM}, {ITEM}) {LIST}"), |_, a| {
        let replace = |item: &Value| Ok(if *item == a[1] { &a[2] } else { item }.clone());
        Ok(a[0].as_array().map(|array| array.map(replace)).transpose()?.into())
    })
    .takes_nulls();
    r.scalar("array_fill(anyelement, int4[]) anyarray", |_, a| fill(a))
        .takes_nulls()
        .working_through(filled_bytes);
    r.scalar("trim_array(anyarray, int4) anyarray", |_, a| {
        let array = a.array(0)?;
        let count = a.int(1)?;
        let outer =
            array.dimensions().first().copied().unwrap_or(Dimension { lower: 1, length: 0 });
        if !(0..=outer.length.into()).contains(&count) {
            bail!(
                ARRAY_SUBSCRIPT_ERROR,
                "number of elements to trim must be between 0 and {}",
                outer.length
            );
        }
        Ok(array.slice(&[(None, Some(i64::from(outer.upper()) - count))]).into())
    });

    r.scalar("array_to_string(anyarray, text, text?) text", |cx, a| {
        let (Some(array), Some(separator)) = (a[0].as_array(), a.optional_str(1)) else {
            return Ok(Value::Null);
        };
        let shown = array.items().iter().filter_map(|item| match item {
            Value::Null => a.optional_str(2).map(String::from),
            _ => Some(wire::to_text(cx, item)),
        });
        text::join(shown, separator)
    })
    .takes_nulls()
    .stable();
    r.scalar("string_to_array(text, text, text?) text[]", |_, a| {
        Ok(split(a)?.map(Value::array).into())
    })
    .takes_nulls();
    r.set("string_to_table(text, text, text?) text", |_, a| {
        Ok(rows(split(a)?.unwrap_or_default()))
    })
    .takes_nulls();
}

/// Stops at the most items that an array may have.
pub(super) fn collect(items: impl Iterator<Item = Value>) -> Result<Vec<Value>> {
    let items: Vec<_> = items.take(MAX_ITEMS + 1).inspect(|_| checkpoint()).collect();
    if items.len() > MAX_ITEMS { Err(too_large()) } else { Ok(items) }
}

/// Returns the dimension of the first argument that the second names.
pub(super) fn dimension(args: &[Value]) -> Result<Option<Dimension>> {
    let array = args.array(0)?;
    let index = usize::try_from(args.int(1)? - 1);
    Ok(index.ok().and_then(|index| array.dimensions().get(index).copied()))
}

fn found_in(wanted: &Array, among: &Array) -> impl Iterator<Item = bool> {
    let wanted = wanted.items();
    let among = among.items();
    let set = (wanted.len().min(among.len()) > MAX_SCANNED).then(|| BTreeSet::from_iter(among));
    wanted.iter().map(move |item| {
        !item.is_null()
            && set.as_ref().map_or_else(|| among.contains(item), |set| set.contains(item))
    })
}

/// Returns other items, in one dimension that starts where the original's does.
fn relisted(original: &Array, items: Vec<Value>) -> Result<Value> {
    let lower = original.dimensions().first().map_or(1, |dimension| dimension.lower);
    Array::shaped(vec![Dimension { lower, length: items.len() as i32 }], items).map(Value::from)
}

fn insert(array: &Value, item: &Value, in_front: bool) -> Result<Value> {
    let empty = Array::default();
    let array = array.as_array().unwrap_or(&empty);
    if array.dimensions().len() > 1 {
        bail!(DATA_EXCEPTION, "argument must be empty or one-dimensional array");
    }
    let item = std::slice::from_ref(item);
    relisted(array, if in_front { [item, array.items()] } else { [array.items(), item] }.concat())
}

/// Concatenates two arrays. Arrays of equal rank join along their outer dimension; one of a rank
/// less becomes an element.
fn concat(args: &[Value]) -> Result<Value> {
    let (a, b) = match (args[0].as_array(), args[1].as_array()) {
        (Some(a), Some(b)) if !a.items().is_empty() && !b.items().is_empty() => (a, b),
        (Some(a), b) if b.is_none() || !a.items().is_empty() => return Ok(args[0].clone()),
        _ => return Ok(args[1].clone()),
    };
    let (mut dimensions, added) = match (a.dimensions(), b.dimensions()) {
        (a, b) if a[1..] == b[1..] => (a.to_vec(), b[0].length),
        (outer, inner) | (inner, outer) if outer[1..] == *inner => (outer.to_vec(), 1),
        _ => bail!(ARRAY_SUBSCRIPT_ERROR, "cannot concatenate incompatible arrays"),
    };
    dimensions[0].length += added;
    Array::shaped(dimensions, [a.items(), b.items()].concat()).map(Value::from)
}

fn positions(args: &[Value]) -> Result<Option<Vec<i64>>> {
    let Some(array) = args[0].as_array() else { return Ok(None) };
    let lower = match array.dimensions() {
        [] => 1,
        [only] => i64::from(only.lower),
        _ => bail!(
            FEATURE_NOT_SUPPORTED,
            "searching for elements in multidimensional arrays is not supported"
        ),
    };
    Ok(Some(
        (lower..)
            .zip(array.items())
            .filter(|(_, item)| **item == args[1])
            .map(|(position, _)| position)
            .collect(),
    ))
}

fn filled_bytes(args: &[Value]) -> usize {
    let lengths = args[1].as_array().map_or(&[][..], Array::items).iter().filter_map(Value::as_int);
    lengths.fold(size_of::<Value>(), |bytes, length| bytes.saturating_mul(length.max(0) as usize))
}

fn fill(args: &[Value]) -> Result<Value> {
    let lengths = args[1]
        .as_array()
        .and_then(|lengths| lengths.items().iter().map(Value::as_int).collect::<Option<Vec<_>>>());
    let Some(lengths) = lengths else {
        bail!(NULL_VALUE_NOT_ALLOWED, "dimension values cannot be null")
    };
    let dimensions: Vec<_> =
        lengths.into_iter().map(|length| Dimension { lower: 1, length: length as i32 }).collect();
    let items = vec![args[0].clone(); Array::count(&dimensions)?];
    Array::shaped(dimensions, items).map(Value::from)
}

/// Splits text into an array's items. A null separator splits between all characters.
fn split(args: &[Value]) -> Result<Option<Vec<Value>>> {
    let item = |part: &str| Some(part).filter(|_| args.optional_str(2) != Some(part)).into();
    match (args.optional_str(0), args.optional_str(1)) {
        (None, _) => Ok(None),
        (Some(""), _) => Ok(Some(Vec::new())),
        (Some(text), Some(separator)) => collect(text::split(text, separator).map(item)).map(Some),
        (Some(text), None) => collect(text.split_inclusive(|_| true).map(item)).map(Some),
    }
}
