//! Conversions between types, and where each may be applied.

use std::sync::Arc;

use crate::builtin::{narrow_float, out_of_range};
use crate::datetime::{self, MICROS_PER_DAY};
use crate::value::unpadded;
use crate::{
    Category, CompositeType, Context, Interval, Jsonb, Numeric, Result, Type, Value, Volatility,
    bail, error, wire,
};

/// How freely a cast is applied. Each allows all that those before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}

/// A conversion between two types, looked up once and applied to many values.
#[derive(Clone, Debug, PartialEq)]
pub struct Cast {
    from: Type,
    to: Type,
    method: Method,
}

#[derive(Clone, Debug, PartialEq)]
enum Method {
    Identity,
    /// The value is unchanged, and has the collation with this oid.
    Collate(crate::Oid),
    /// The value is converted by [`convert`].
    Direct,
    /// The value is written as text, and read back as the other type.
    Text,
    Items(Box<Cast>),
    Fields(Arc<CompositeType>, Coercion),
    /// For each field of a row type, where another row type has it, and how its value changes.
    Columns(Arc<CompositeType>, Vec<Option<(usize, Cast)>>),
    /// The result is fitted to the modifier of a domain.
    Fit {
        cast: Box<Cast>,
        typmod: i32,
        explicit: bool,
    },
}

impl Cast {
    /// Finds the cast between two types, if there is one that `allowed` permits. `unknown` casts
    /// implicitly to every type, by parsing. A domain casts as its base type does, and the caller
    /// tests its constraints.
    pub fn find(from: &Type, to: &Type, allowed: Coercion) -> Option<Cast> {
        let (from, (to, typmod)) = (from.base(), to.base_with(crate::NO_TYPMOD));
        let (method, needed) = method(from, to, allowed)?;
        let by = |method| Cast { from: from.clone(), to: to.clone(), method };
        let explicit = allowed == Coercion::Explicit;
        (needed <= allowed).then(|| match typmod {
            crate::NO_TYPMOD => by(method),
            _ => by(Method::Fit { cast: Box::new(by(method)), typmod, explicit }),
        })
    }

    /// Makes the cast between two versions of one type, in which row types have gained or lost fields.
    /// A new field is null.
    pub fn between_versions(from: &Type, to: &Type) -> Cast {
        let method = match (from, to) {
            (Type::Array(from), Type::Array(to)) => {
                Method::Items(Box::new(Cast::between_versions(from, to)))
            }
            (Type::Composite(old), Type::Composite(new)) => {
                let sources = new.fields.iter().map(|field| {
                    let at = old.fields.iter().position(|it| it.column == field.column)?;
                    Some((at, Cast::between_versions(&old.fields[at].ty, &field.ty)))
                });
                Method::Columns(new.clone(), sources.collect())
            }
            _ => Method::Identity,
        };
        Cast { from: from.clone(), to: to.clone(), method }
    }

    /// Makes the cast between two row types that have the same fields, in any order.
    pub fn by_field_names(from: &Type, to: &Type) -> Option<Cast> {
        let (Type::Composite(given), Type::Composite(wanted)) = (from, to) else { return None };
        let sources = wanted.fields.iter().map(|field| {
            let at = given.fields.iter().position(|it| it == field)?;
            Some((
                at,
                Cast { from: field.ty.clone(), to: field.ty.clone(), method: Method::Identity },
            ))
        });
        let sources = sources.map(|source| source.map(Some)).collect::<Option<_>>()?;
        let method = Method::Columns(wanted.clone(), sources);
        let cast = Cast { from: from.clone(), to: to.clone(), method };
        (given.fields.len() == wanted.fields.len()).then_some(cast)
    }

    /// Makes a cast that changes no value, and is equal only to one for the same collation.
    pub fn to_collation(ty: &Type, collation: crate::Oid) -> Cast {
        Cast { from: ty.base().clone(), to: ty.base().clone(), method: Method::Collate(collation) }
    }

    /// Whether values pass unchanged, as from `integer` to `bigint`.
    pub fn is_identity(&self) -> bool {
        matches!(self.method, Method::Identity | Method::Collate(_))
    }

    pub fn volatility(&self) -> Volatility {
        let either = |test: fn(&Type) -> bool| test(&self.from) || test(&self.to);
        let stable = match &self.method {
            Method::Identity | Method::Collate(_) | Method::Columns(..) => false,
            Method::Direct if self.to == Type::RegConfig && self.from.is_integer() => false,
            Method::Text if self.from == Type::Time => false,
            Method::Direct => self.to.is_reg() || either(|ty| *ty == Type::TimestampTz),
            Method::Text => either(|ty| {
                use Category::*;
                ty.is_reg()
                    || matches!(ty.category(), DateTime | Timespan | Array | Composite | Enum)
            }),
            Method::Items(cast) | Method::Fit { cast, .. } => return cast.volatility(),
            Method::Fields(..) => true,
        };
        if stable { Volatility::Stable } else { Volatility::Immutable }
    }

    /// Casts a value. Null stays null.
    #[inline]
    pub fn apply(&self, context: &Context, value: Value) -> Result<Value> {
        match (&self.method, &value) {
            (Method::Identity | Method::Collate(_), _) | (_, Value::Null) => Ok(value),
            (Method::Direct, _) => convert(context, &value, &self.from, &self.to),
            (Method::Text, _) => match value.as_str() {
                Some(text) => wire::parse_text(context, &self.to, text),
                None => wire::parse_text(context, &self.to, &wire::to_text(context, &value)),
            },
            (Method::Items(cast), Value::Array(array)) => {
                array.map(|item| cast.apply(context, item.clone())).map(Value::from)
            }
            (Method::Fit { cast, typmod, explicit }, _) => {
                crate::apply_typmod(cast.apply(context, value)?, &self.to, *typmod, *explicit)
            }
            (Method::Columns(row, sources), Value::Record(record)) => {
                let values = sources.iter().map(|source| match source {
                    Some((at, cast)) => cast.apply(context, record.values[*at].clone()),
                    None => Ok(Value::Null),
                });
                Ok(Value::record(row.fields.clone(), values.collect::<Result<_>>()?))
            }
            (Method::Fields(fields, allowed), _) => {
                self.apply_to_fields(context, &value, fields, *allowed)
            }
            _ => Err(value.mistyped()),
        }
    }

    fn apply_to_fields(
        &self,
        context: &Context,
        value: &Value,
        target: &CompositeType,
        allowed: Coercion,
    ) -> Result<Value> {
        let fields = &target.fields;
        let record = value.as_record().ok_or_else(|| value.mistyped())?;
        let refused = || error!(CANNOT_COERCE, "cannot cast type record to {}", self.to);
        if record.values.len() != fields.len() {
            return Err(refused());
        }
        let columns = record.values.iter().zip(record.fields.iter().zip(fields.iter()));
        let values = columns.map(|(value, (from, to))| match value {
            Value::Null => Ok(Value::Null),
            _ => Cast::find(&from.ty, &to.ty, allowed)
                .ok_or_else(refused)?
                .apply(context, value.clone()),
        });
        target.record(values.collect::<Result<_>>()?, allowed == Coercion::Explicit)
    }
}

fn method(from: &Type, to: &Type, allowed: Coercion) -> Option<(Method, Coercion)> {
    use Coercion::*;
    use Method::{Direct, Identity};
    use Type::*;
    let is_string = |ty: &Type| ty.category() == Category::String;
    // Between number types, a cast up the ranking is implicit, and one down it needs an assignment.
    if let (Some(a), Some(b)) = (number_rank(from), number_rank(to)) {
        let identity = a == b || (a < b && to.is_integer());
        return Some((
            if identity { Identity } else { Direct },
            if a <= b { Implicit } else { Assignment },
        ));
    }
    Some(match (from, to) {
        _ if from == to => (Identity, Implicit),
        (Xid8, Xid) | (Bit, Int4 | Int8) => (Direct, Explicit),
        (Bit, VarBit) | (VarBit, Bit) => (Identity, Implicit),
        (Unknown | Text | Varchar | Name | Char | PgNodeTree, Text) => (Identity, Implicit),
        (Unknown | Text, Varchar) | (Composite(_), Record) | (_, Any) => (Identity, Implicit),
        (Name | Char, Varchar) => (Identity, Assignment),
        (Unknown, _) | (Text | Varchar, BpChar | Name | RegClass) => (Method::Text, Implicit),
        (BpChar, Text | Varchar | Name) => (Direct, Implicit),
        (Text | Varchar | BpChar, Char) | (Json, Jsonb) | (Jsonb, Json) => {
            (Method::Text, Assignment)
        }
        (Bool | Inet, Text | Varchar | BpChar) => (Direct, Assignment),
        (Bool | Char, Int4) | (Int4, Bool | Char) => (Direct, Explicit),
        (Int2 | Int4 | Int8 | Oid, _) if *to == Oid || to.is_reg() => (Direct, Implicit),
        (_, Oid) if from.is_reg() => (Direct, Implicit),
        (RegProc, RegProcedure) | (RegProcedure, RegProc) => (Direct, Implicit),
        (_, Int4 | Int8) if *from == Oid || from.is_reg() => (Direct, Assignment),
        (Date, Timestamp | TimestampTz) | (Timestamp, TimestampTz) | (Time, Interval) => {
            (Direct, Implicit)
        }
        (Timestamp | TimestampTz, Date | Time | Timestamp) | (Interval, Time) => {
            (Direct, Assignment)
        }
        (Jsonb, Bool | Int2 | Int4 | Int8 | Numeric | Float4 | Float8) => (Direct, Explicit),
        (Record | Composite(_), Composite(target)) if from.oid() == Record.oid() => {
            (Method::Fields(target.clone(), allowed), Implicit)
        }
        (Array(_) | Int2Vector | OidVector, Array(element)) => {
            let cast = Cast::find(from.element()?, element, allowed)?;
            let same = cast.is_identity() && matches!(from, Array(_));
            (if same { Identity } else { Method::Items(Box::new(cast)) }, Implicit)
        }
        // Any other cast to or from a string type goes through the value's text.
        _ if is_string(to) => (Method::Text, Assignment),
        _ if is_string(from) => (Method::Text, Explicit),
        _ => return None,
    })
}

/// Ranks the number types in the order in which they widen implicitly.
fn number_rank(ty: &Type) -> Option<u8> {
    Some(match ty {
        Type::Int2 => 0,
        Type::Int4 => 1,
        Type::Int8 => 2,
        Type::Numeric => 3,
        Type::Float4 => 4,
        Type::Float8 => 5,
        _ => return None,
    })
}

fn convert(context: &Context, value: &Value, from: &Type, to: &Type) -> Result<Value> {
    let zone = &context.time_zone;
    Ok(match (value, to) {
        (Value::Int(n), Type::Xid) => Value::from(*n as u32),
        (Value::Int(n), _) => from_int(context, *n, from, to)?,
        (Value::Reg(oid, _), _) => from_int(context, i64::from(*oid), &Type::Oid, to)?,
        (Value::Numeric(number), _) => from_numeric(context, number, to)?,
        (Value::Float4(n), Type::Float8) => Value::Float8(f64::from(*n)),
        (Value::Float8(n), Type::Float4) => Value::Float4(narrow_float(*n)?),
        (Value::Float4(n), Type::Numeric) => Numeric::from_float(f64::from(*n), 6)?.into(),
        (Value::Float8(n), Type::Numeric) => Numeric::from_float(*n, 15)?.into(),
        (Value::Float4(n), _) => float_to_int(f64::from(*n), to)?,
        (Value::Float8(n), _) => float_to_int(*n, to)?,
        (Value::Bool(value), Type::Int4) => Value::Int(i64::from(*value)),
        (Value::Bool(value), _) => {
            wire::parse_text(context, to, if *value { "true" } else { "false" })?
        }
        (Value::Inet(address), _) => wire::parse_text(context, to, &format!("{address:#}"))?,
        (Value::BpChar(text), _) => wire::parse_text(context, to, unpadded(text))?,
        (Value::Text(bits), _) if *from == Type::Bit => crate::bits::to_int(bits, to)?,
        (Value::Text(text), _) => Value::Int(i64::from(wire::char_byte(text) as i8)),
        (Value::Date(days), Type::Timestamp) => Value::Timestamp(datetime::midnight(*days)?),
        (Value::Date(days), _) => Value::TimestampTz(zone.to_utc(datetime::midnight(*days)?)?),
        (Value::Timestamp(local), Type::TimestampTz) => Value::TimestampTz(zone.to_utc(*local)?),
        (Value::Timestamp(local), _) => from_timestamp(*local, to),
        (Value::TimestampTz(utc), _) => from_timestamp(zone.to_local(*utc)?, to),
        (Value::Time(micros), _) => Value::Interval(Interval::from_micros(*micros)),
        (Value::Interval(interval), _) => Value::Time(interval.micros.rem_euclid(MICROS_PER_DAY)),
        (Value::Jsonb(json), _) => match (&***json, to) {
            (Jsonb::Bool(value), Type::Bool) => Value::Bool(*value),
            (Jsonb::Number(number), _) if *to != Type::Bool => from_numeric(context, number, to)?,
            _ => bail!(INVALID_PARAMETER_VALUE, "cannot cast jsonb {} to type {to}", json.kind()),
        },
        _ => return Err(value.mistyped()),
    })
}

fn from_int(context: &Context, value: i64, from: &Type, to: &Type) -> Result<Value> {
    Ok(match to {
        Type::Int4 if *from == Type::Oid => Value::from(value as i32),
        Type::Int2 | Type::Int4 | Type::Int8 => fit_int(value.into(), to)?,
        Type::Float4 => Value::Float4(value as f32),
        Type::Float8 => Value::Float8(value as f64),
        Type::Numeric => Value::Numeric(value.into()),
        Type::Bool => Value::Bool(value != 0),
        Type::Char => {
            wire::char_value(i8::try_from(value).map_err(|_| out_of_range("\"char\""))? as u8)?
        }
        _ if *from == Type::Int8 && u32::try_from(value).is_err() => {
            return Err(out_of_range("OID"));
        }
        Type::Oid => Value::from(value as u32),
        _ => wire::reg_value(context, to, value as u32),
    })
}

fn fit_int(value: i128, ty: &Type) -> Result<Value> {
    let bound = 1i128 << (8 * ty.length() - 1);
    if (-bound..bound).contains(&value) {
        Ok(Value::Int(value as i64))
    } else {
        Err(out_of_range(ty))
    }
}

fn float_to_int(value: f64, ty: &Type) -> Result<Value> {
    fit_int(if value.is_nan() { i128::MAX } else { value.round_ties_even() as i128 }, ty)
}

fn from_numeric(context: &Context, number: &Numeric, to: &Type) -> Result<Value> {
    match to {
        Type::Numeric => Ok(number.clone().into()),
        Type::Int2 => number.to_int::<i16>("smallint").map(Value::from),
        Type::Int4 => number.to_int::<i32>("integer").map(Value::from),
        Type::Int8 => number.to_int("bigint").map(Value::Int),
        _ => wire::parse_text(context, to, &number.to_string()),
    }
}

fn from_timestamp(local: i64, to: &Type) -> Value {
    match to {
        Type::Date => Value::Date(datetime::date_of(local)),
        Type::Time if !datetime::is_finite(local) => Value::Null,
        Type::Time => Value::Time(local.rem_euclid(MICROS_PER_DAY)),
        _ => Value::Timestamp(local),
    }
}
