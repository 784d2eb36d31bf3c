//! Aggregates that keep all their input until the end.

use crate::builtin::{json_list, json_object, jsonb_array, jsonb_object};
use crate::value::check_size;
use crate::{Array, Context, Result, Value, bail};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Gather {
    Joined,
    Array,
    /// Arrays, into one with a dimension more.
    Arrays,
    Json,
    Jsonb,
    JsonObject,
    JsonbObject,
    Mode,
    Percentile {
        continuous: bool,
    },
}

#[derive(Clone, Debug)]
pub(super) struct List {
    gather: Gather,
    values: Vec<Value>,
    bytes: usize,
    /// The fraction that a percentile asks for, or an array of fractions.
    fraction: Value,
}

impl List {
    pub fn new(gather: Gather) -> List {
        List { gather, values: Vec::new(), bytes: 0, fraction: Value::Null }
    }

    pub fn heap_bytes(&self) -> usize {
        size_of::<List>() + self.bytes
    }

    pub fn add(&mut self, args: &[Value]) -> Result<()> {
        match (self.gather, &args[0]) {
            (Gather::Joined, Value::Null) => Ok(()),
            (Gather::Joined, _) if !self.values.is_empty() => {
                self.push(&args[1]).and(self.push(&args[0]))
            }
            (Gather::JsonObject | Gather::JsonbObject, _) => {
                self.push(&args[0]).and(self.push(&args[1]))
            }
            (Gather::Arrays, Value::Null) => {
                bail!(NULL_VALUE_NOT_ALLOWED, "cannot accumulate null arrays")
            }
            (Gather::Arrays, Value::Array(array)) if array.items().is_empty() => {
                bail!(ARRAY_SUBSCRIPT_ERROR, "cannot accumulate empty arrays")
            }
            (Gather::Percentile { .. }, value) => {
                self.fraction.clone_from(&args[1]);
                self.push(value)
            }
            (_, value) => self.push(value),
        }
    }

    fn push(&mut self, value: &Value) -> Result<()> {
        self.bytes += size_of::<Value>() + value.heap_bytes();
        self.values.push(value.clone());
        check_size(self.bytes)
    }

    pub fn finish(&self, context: &Context) -> Result<Value> {
        let values = &self.values[..];
        match self.gather {
            Gather::Joined => Ok(match values.first() {
                None => Value::Null,
                Some(Value::Bytea(_)) => {
                    let parts = values.iter().filter_map(|part| {
                        if let Value::Bytea(bytes) = part { Some(bytes) } else { None }
                    });
                    Value::Bytea(parts.flat_map(|bytes| bytes.iter().copied()).collect())
                }
                Some(_) => values.iter().filter_map(Value::as_str).collect::<String>().into(),
            }),
            Gather::Array => Value::array(values.iter().cloned()).bounded(),
            Gather::Arrays => Array::stack(values).map(Value::from),
            Gather::Json => self.json_lines(context),
            Gather::Jsonb => jsonb_array(context, values),
            Gather::JsonObject => json_object(context, values, ["{ ", " }"]),
            Gather::JsonbObject => jsonb_object(context, values),
            Gather::Mode => {
                let longest_run = values.chunk_by(|a, b| a == b).rev().max_by_key(|run| run.len());
                Ok(longest_run.map(|run| run[0].clone()).into())
            }
            Gather::Percentile { continuous } => match &self.fraction {
                Value::Array(all) => {
                    all.map(|one| self.percentile(one, continuous)).map(Value::from)
                }
                one => self.percentile(one, continuous),
            },
        }
    }

    /// `json_agg` starts a line for each array or record after the first item.
    fn json_lines(&self, context: &Context) -> Result<Value> {
        let mut out = String::from("[");
        for (index, value) in self.values.iter().enumerate() {
            let open = match value {
                _ if index == 0 => "",
                Value::Array(_) | Value::Record(_) => ", \n ",
                _ => ", ",
            };
            out.extend(json_list(context, std::slice::from_ref(value), [open, "", ""])?.as_str());
        }
        Ok(Value::Json((out + "]").into()))
    }

    fn percentile(&self, fraction: &Value, continuous: bool) -> Result<Value> {
        let (values, Some(fraction)) = (&self.values, fraction.as_float()) else {
            return Ok(Value::Null);
        };
        if !(0.0..=1.0).contains(&fraction) {
            bail!(NUMERIC_VALUE_OUT_OF_RANGE, "percentile value {fraction} is not between 0 and 1");
        } else if !continuous {
            return Ok(
                values[((fraction * values.len() as f64).ceil() as usize).max(1) - 1].clone()
            );
        }
        let place = fraction * (values.len() - 1) as f64;
        match (&values[place as usize], &values[place.ceil() as usize], place.fract()) {
            (exact, _, 0.0) => Ok(exact.clone()),
            (Value::Float8(low), Value::Float8(high), part) => {
                Ok((low + part * (high - low)).into())
            }
            (Value::Interval(low), Value::Interval(high), part) => {
                high.plus(low.negate()?)?.scale(|gap| gap * part)?.plus(*low).map(Value::from)
            }
            (other, ..) => Err(other.mistyped()),
        }
    }
}
