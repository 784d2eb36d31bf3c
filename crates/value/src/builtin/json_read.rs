//! Taking `json` and `jsonb` apart.

use std::sync::{Arc, LazyLock};

use super::{Args, Registry, Rows, rows};
use crate::json::{Printed, Quoted, Raw};
use crate::{Context, Field, Jsonb, Result, SqlError, Text, Type, Value, apply_typmod, bail, wire};

/// One value within a document of either type.
#[derive(Clone, Copy)]
enum Node<'a> {
    Json(Raw<'a>),
    Jsonb(&'a Jsonb),
}

impl<'a> Node<'a> {
    fn root(args: &'a [Value]) -> Result<Node<'a>> {
        match &args[0] {
            Value::Jsonb(json) => Ok(Node::Jsonb(json)),
            _ => args.str(0).map(|text| Node::Json(Raw::new(text))),
        }
    }

    fn kind(self) -> &'static str {
        match self {
            Node::Json(raw) => raw.kind(),
            Node::Jsonb(json) => json.kind(),
        }
    }

    /// Selects a member by key or by index. A `jsonb` scalar is stored as an array of one, and
    /// indexes like one.
    fn child(self, selector: &Value) -> Result<Option<Node<'a>>> {
        let key = selector.as_str().unwrap_or("");
        Ok(match (self, selector) {
            (Node::Jsonb(json), Value::Int(0 | -1)) if json.is_scalar() => Some(self),
            (Node::Jsonb(json), Value::Int(index)) => json.item(*index).map(Node::Jsonb),
            (Node::Jsonb(json), _) => json.field(key).map(Node::Jsonb),
            (Node::Json(raw), Value::Int(index)) => raw.item(*index)?.map(Node::Json),
            (Node::Json(raw), _) => raw.field(key)?.map(Node::Json),
        })
    }

    /// Follows a path into the document. A `json` object may have a key twice. The last that leads
    /// anywhere counts.
    fn descend(self, path: &[Value]) -> Result<Option<Node<'a>>> {
        let mut untried = vec![(self, path)];
        while let Some((node, path)) = untried.pop() {
            let Some((step, rest)) = path.split_first() else { return Ok(Some(node)) };
            let Some(step) = step.as_str() else { break };
            match node {
                Node::Json(raw) if raw.kind() == "object" => {
                    let named = raw.members()?.into_iter().filter(|(key, _)| key == step);
                    untried.extend(named.map(|(_, raw)| (Node::Json(raw), rest)));
                }
                Node::Json(raw) => untried.extend(raw.step(step)?.map(|it| (Node::Json(it), rest))),
                Node::Jsonb(json) => {
                    untried.extend(json.step(step).map(|it| (Node::Jsonb(it), rest)))
                }
            }
        }
        Ok(None)
    }

    /// Fails unless this is of the `wanted` kind. An array's keys are empty.
    fn members(self, wanted: &str) -> Result<Vec<(Text, Node<'a>)>> {
        Ok(match self {
            _ if self.kind() != wanted => {
                bail!(
                    INVALID_PARAMETER_VALUE,
                    "expected a JSON {wanted}, but found a JSON {}",
                    self.kind()
                )
            }
            Node::Json(raw) => {
                raw.members()?.into_iter().map(|(key, raw)| (key, Node::Json(raw))).collect()
            }
            Node::Jsonb(Jsonb::Object(pairs)) => {
                pairs.iter().map(|(key, json)| (key.clone(), Node::Jsonb(json))).collect()
            }
            Node::Jsonb(Jsonb::Array(items)) => {
                items.iter().map(|json| (Text::default(), Node::Jsonb(json))).collect()
            }
            Node::Jsonb(_) => Vec::new(),
        })
    }
}

fn printed(value: &Value) -> Option<Printed<'_>> {
    if let Value::Jsonb(json) = value { json.printed() } else { None }
}

/// Returns a node as a value of its own type, or as text.
fn output<const AS_TEXT: bool>(node: Option<Node>) -> Result<Value> {
    Ok(match node {
        None => Value::Null,
        Some(Node::Json(raw)) if AS_TEXT => raw.to_text()?.into(),
        Some(Node::Json(raw)) => Value::Json(raw.0.into()),
        Some(Node::Jsonb(json)) => match json {
            _ if !AS_TEXT => json.clone().into(),
            Jsonb::Null => Value::Null,
            Jsonb::String(text) => text.clone().into(),
            _ => json.to_string().into(),
        },
    })
}

pub(super) fn register(r: &mut Registry) {
    for ty in ["json", "jsonb"] {
        register_extraction::<false>(r, ty);
        register_extraction::<true>(r, ty);
        r.scalar(format!("{ty}_typeof({ty}) text"), |_, a| Ok(Node::root(a)?.kind().into()));
        r.scalar(format!("{ty}_array_length({ty}) int4"), |_, a| {
            Ok((Node::root(a)?.members("array")?.len() as i64).into())
        });
        r.scalar(format!("{ty}_to_record({ty}) record"), |cx, a| {
            to_record(cx, Node::root(a)?, a.get(1), &Value::Null)
        })
        .stable();
        r.set(format!("{ty}_to_recordset({ty}) record"), |cx, a| {
            let objects = Node::root(a)?.members("array")?.into_iter();
            objects
                .map(|(_, object)| to_record(cx, object, a.get(1), &Value::Null))
                .collect::<Result<_>>()
                .map(rows)
        })
        .stable();
        r.scalar(format!("{ty}_populate_record(anyelement, {ty}) anyelement"), |cx, a| {
            match (row_shape(a)?, &a[1]) {
                (_, Value::Null) => Ok(a[0].clone()),
                (shape, _) => to_record(cx, Node::root(&a[1..])?, shape, &a[0]),
            }
        })
        .takes_nulls()
        .stable();
        r.set(format!("{ty}_populate_recordset(anyelement, {ty}) anyelement"), |cx, a| {
            let shape = row_shape(a)?;
            let objects =
                if a[1].is_null() { Vec::new() } else { Node::root(&a[1..])?.members("array")? };
            let records =
                objects.into_iter().map(|(_, object)| to_record(cx, object, shape, &a[0]));
            records.collect::<Result<_>>().map(rows)
        })
        .takes_nulls()
        .stable();
        r.set(format!("{ty}_object_keys({ty}) text"), |_, a| {
            Ok(rows(
                Node::root(a)?.members("object")?.into_iter().map(|(key, _)| key.into()).collect(),
            ))
        });
    }
    r.scalar("@>(jsonb, jsonb) bool", |_, a| match (printed(&a[0]), a.jsonb(1)?) {
        (Some(json), wanted @ Jsonb::Object(_)) => json.covers(wanted).map(Value::from),
        (_, wanted) => Ok(a.jsonb(0)?.contains(wanted).into()),
    });
    r.scalar("<@(jsonb, jsonb) bool", |_, a| Ok(a.jsonb(1)?.contains(a.jsonb(0)?).into()));
    r.scalar("?,jsonb_exists(jsonb, text) bool", |_, a| Ok(a.jsonb(0)?.has(a.str(1)?).into()));
    r.scalar("?|,jsonb_exists_any(jsonb, text[]) bool", |_, a| {
        Ok(presence(a)?.any(|has| has).into())
    });
    r.scalar("?&,jsonb_exists_all(jsonb, text[]) bool", |_, a| {
        Ok(presence(a)?.all(|has| has).into())
    });
    r.scalar("json_strip_nulls(json) json", |_, a| {
        let mut out = String::new();
        write_without_nulls(Raw::new(a.str(0)?), &mut out)?;
        Ok(Value::Json(out.into()))
    });
    r.scalar("jsonb_pretty(jsonb) text", |_, a| Ok(a.jsonb(0)?.pretty()?.into()));
}

fn register_extraction<const AS_TEXT: bool>(r: &mut Registry, ty: &str) {
    let (arrow, suffix, result) = if AS_TEXT { (">>", "_text", "text") } else { (">", "", ty) };
    for selector in ["text", "int4"] {
        r.scalar(format!("-{arrow}({ty}, {selector}) {result}"), |_, a| {
            match (printed(&a[0]), a[1].as_str()) {
                (Some(json), Some(key)) => {
                    json.field(key)?.map_or(Ok(Value::Null), |it| it.to_value(AS_TEXT))
                }
                _ => output::<AS_TEXT>(Node::root(a)?.child(&a[1])?),
            }
        });
    }
    r.scalar(format!("#{arrow}({ty}, text[]) {result}"), |_, a| {
        output::<AS_TEXT>(Node::root(a)?.descend(a.array(1)?.items())?)
    });
    r.scalar(format!("{ty}_extract_path{suffix}({ty}, text...) {result}"), |_, a| {
        output::<AS_TEXT>(Node::root(a)?.descend(&a[1..])?)
    });
    r.set(format!("{ty}_array_elements{suffix}({ty}) value:{result}"), |_, a| {
        let items = Node::root(a)?
            .members("array")?
            .into_iter()
            .map(|(_, node)| output::<AS_TEXT>(Some(node)));
        items.collect::<Result<_>>().map(rows)
    });
    r.set(format!("{ty}_each{suffix}({ty}) key:text value:{result}"), |_, a| {
        each::<AS_TEXT>(Node::root(a)?)
    });
}

fn each<const AS_TEXT: bool>(object: Node) -> Result<Rows> {
    static SHAPES: LazyLock<[Arc<[Field]>; 3]> = LazyLock::new(|| {
        let field = Field::new;
        [Type::Text, Type::Json, Type::Jsonb]
            .map(|ty| [field("key", Type::Text), field("value", ty)].into())
    });
    let fields =
        &SHAPES[if AS_TEXT { 0 } else { 1 + usize::from(matches!(object, Node::Jsonb(_))) }];
    let pair = |(key, node): (Text, _)| {
        Ok(Value::record(fields.clone(), vec![key.into(), output::<AS_TEXT>(Some(node))?]))
    };
    object.members("object")?.into_iter().map(pair).collect::<Result<_>>().map(rows)
}

fn row_shape(args: &[Value]) -> Result<Option<&Value>> {
    match args.get(2) {
        Some(Value::Null) => bail!(DATATYPE_MISMATCH, "the first argument must be of a row type"),
        shape => Ok(shape),
    }
}

fn write_without_nulls(json: Raw, out: &mut String) -> Result<()> {
    let (is_object, [open, close]) = match json.kind() {
        "object" => (true, ['{', '}']),
        "array" => (false, ['[', ']']),
        kind => {
            let text = json.to_text()?.filter(|_| kind == "string");
            out.push_str(&text.map_or_else(|| json.0.to_owned(), |text| Quoted(&text).to_string()));
            return Ok(());
        }
    };
    out.push(open);
    let kept = json.members()?.into_iter().filter(|(_, it)| !is_object || it.kind() != "null");
    for (index, (key, member)) in kept.enumerate() {
        out.extend((index > 0).then_some(','));
        out.extend(is_object.then(|| format!("{}:", Quoted(&key))));
        write_without_nulls(member, out)?;
    }
    out.push(close);
    Ok(())
}

/// Converts a JSON object to a record. The binder adds `shape`: a record with the result's fields.
/// A column that the object lacks is taken from `base`.
fn to_record(
    context: &Context,
    object: Node,
    shape: Option<&Value>,
    base: &Value,
) -> Result<Value> {
    let Some(shape) = shape.and_then(Value::as_record) else {
        bail!(FEATURE_NOT_SUPPORTED, "could not determine the row type of the result");
    };
    let members = object.members("object")?;
    let values = shape.fields.iter().enumerate().map(|(index, field)| {
        let base = base.as_record().and_then(|base| base.values.get(index)).unwrap_or(&Value::Null);
        let Some((_, node)) = members.iter().rfind(|(key, _)| *key == field.name) else {
            return Ok(base.clone());
        };
        let value = to_type(context, *node, &field.ty, field.typmod, base)?;
        apply_typmod(value, &field.ty, field.typmod, false)
    });
    Ok(Value::record(shape.fields.clone(), values.collect::<Result<_>>()?))
}

/// If the result is a record, `base` gives it the fields that the JSON lacks.
fn to_type(context: &Context, node: Node, ty: &Type, typmod: i32, base: &Value) -> Result<Value> {
    let text = match (node.kind(), ty) {
        ("null", _) => return Ok(Value::Null),
        (_, Type::Domain(domain)) => {
            let value = to_type(context, node, &domain.under, domain.typmod, base)?;
            return apply_typmod(value, &domain.under, domain.typmod, false);
        }
        ("object", Type::Composite(row)) => {
            let shape = Value::record(row.fields.clone(), Vec::new());
            return to_record(context, node, Some(&shape), base);
        }
        ("array", Type::Array(element)) => {
            let items = node.members("array")?.into_iter().map(|(_, item)| match item.kind() {
                "array" => Err(SqlError::unsupported("a multidimensional array from JSON")),
                _ => to_type(context, item, element, typmod, &Value::Null),
            });
            return items.collect::<Result<Vec<_>>>().map(Value::array);
        }
        // Its text would pass for an array's.
        ("object", Type::Array(_)) => bail!(INVALID_TEXT_REPRESENTATION, "expected JSON array"),
        (_, Type::Json | Type::Jsonb) => output::<false>(Some(node))?,
        _ => output::<true>(Some(node))?,
    };
    wire::parse_field(context, ty, typmod, &wire::to_text(context, &text))
}

fn presence(args: &[Value]) -> Result<impl Iterator<Item = bool>> {
    let json = args.jsonb(0)?;
    Ok(args.array(1)?.items().iter().filter_map(Value::as_str).map(|key| json.has(key)))
}
