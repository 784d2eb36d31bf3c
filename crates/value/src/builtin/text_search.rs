//! The functions and operators of text search.

use rustc_hash::FxHashSet;

use super::{Args, Registry, ScalarFn, rows};
use crate::text_search::{
    Config, DEFAULT_WEIGHTS, Headline, Item, Node, Operator, Position, Query, Tokens, Vector,
    VectorBuilder, Weights, matches, rank, rank_by_covers, weight_named,
};
use crate::{Context, Field, Jsonb, Result, SqlError, Type, Value, bail, error, wire};

pub(super) fn register(r: &mut Registry) {
    register_conversions(r);
    register_vectors(r);
    register_queries(r);
    register_matching(r);
}

fn vector(a: &[Value], at: usize) -> Result<Vector<'_>> {
    Vector::parse(a.str(at)?)
}

fn query(a: &[Value], at: usize) -> Result<Query> {
    Query::parse(a.str(at)?, None)
}

/// Returns the configuration that the arguments begin with, or else the session's, and the other arguments.
fn configured<'a>(cx: &Context, a: &'a [Value]) -> Result<(Config, &'a [Value])> {
    Ok(if a[0].as_int().is_some() { (Config::of(&a[0])?, &a[1..]) } else { (cx.text_search, a) })
}

fn register_conversions(r: &mut Registry) {
    let conversions: [(&str, &str, ScalarFn); 11] = [
        ("to_tsvector", "text) tsvector", to_vector),
        ("to_tsvector", "json) tsvector", to_vector),
        ("to_tsvector", "jsonb) tsvector", to_vector),
        ("json_to_tsvector", "json, jsonb) tsvector", to_vector),
        ("jsonb_to_tsvector", "jsonb, jsonb) tsvector", to_vector),
        ("to_tsquery", "text) tsquery", |cx, a| {
            let (config, a) = configured(cx, a)?;
            Query::parse(a.str(0)?, Some(config))?.to_value()
        }),
        ("plainto_tsquery", "text) tsquery", |cx, a| plain_query(cx, a, Operator::And)?.to_value()),
        ("phraseto_tsquery", "text) tsquery", |cx, a| {
            plain_query(cx, a, Operator::Phrase(1))?.to_value()
        }),
        ("websearch_to_tsquery", "text) tsquery", |cx, a| {
            let (config, a) = configured(cx, a)?;
            Query::of_web_search(config, a.str(0)?)?.to_value()
        }),
        ("ts_headline", "text, tsquery) text", headline),
        ("ts_headline", "text, tsquery, text) text", headline),
    ];
    for (name, rest, body) in conversions {
        r.scalar(format!("{name}(regconfig, {rest}"), body).working_through(stemming_work);
        r.scalar(format!("{name}({rest}"), body).working_through(stemming_work).stable();
    }
    r.scalar("get_current_ts_config() regconfig", |cx, _| {
        Ok(wire::reg_value(cx, &Type::RegConfig, cx.text_search.oid()))
    })
    .stable();
    r.set("ts_parse(text, text) tokid:int4 token:text", |_, a| {
        let parser = a.str(0)?;
        if !matches!(parser, "default" | "pg_catalog.default") {
            if parser.is_empty() || !parser.bytes().all(|it| it.is_ascii_lowercase() || it == b'_')
            {
                return Err(SqlError::unsupported(
                    "a text search parser's name that is not one plain word",
                ));
            }
            bail!(UNDEFINED_OBJECT, "text search parser \"{parser}\" does not exist");
        }
        let fields = [Field::new("tokid", Type::Int4), Field::new("token", Type::Text)];
        let tokens =
            Tokens::new(a.str(1)?).map(|it| vec![Value::Int(it.kind as i64), Value::text(it.text)]);
        Ok(records(&fields, tokens))
    });
}

/// Splitting and stemming a text takes far longer than one pass over its bytes.
fn stemming_work(a: &[Value]) -> usize {
    const PASSES: usize = 16;
    a.iter().map(Value::heap_bytes).sum::<usize>() * PASSES
}

fn records(fields: &[Field], values: impl Iterator<Item = Vec<Value>>) -> super::Rows {
    let fields: std::sync::Arc<[Field]> = fields.into();
    rows(values.map(|values| Value::record(fields.clone(), values)).collect())
}

fn plain_query(cx: &Context, a: &[Value], between: Operator) -> Result<Query> {
    let (config, a) = configured(cx, a)?;
    Query::of_plain_text(config, a.str(0)?, between)
}

fn headline(cx: &Context, a: &[Value]) -> Result<Value> {
    let (config, a) = configured(cx, a)?;
    let headline = Headline::with_options(a.optional_str(2).unwrap_or_default())?;
    headline.of(config, a.str(0)?, &query(a, 1)?).map(Value::text)
}

fn to_vector(cx: &Context, a: &[Value]) -> Result<Value> {
    let (config, a) = configured(cx, a)?;
    let mut builder = VectorBuilder::new(config);
    let kinds = if a.len() > 1 { json_kinds(a.jsonb(1)?)? } else { vec!["string"] };
    match &a[0] {
        Value::Json(text) => add_json(&mut builder, text, &kinds)?,
        Value::Jsonb(json) => add_json(&mut builder, &json.to_string(), &kinds)?,
        _ => {
            builder.add(a.str(0)?);
        }
    }
    builder.finish()
}

/// Reads the argument that says which parts of a document are indexed.
fn json_kinds(filter: &Jsonb) -> Result<Vec<&'static str>> {
    let flags =
        if let Jsonb::Array(items) = filter { &items[..] } else { std::slice::from_ref(filter) };
    let mut kinds = Vec::new();
    for flag in flags {
        if let (Jsonb::Array(_), Jsonb::Array(_) | Jsonb::Object(_)) = (filter, flag) {
            return Err(SqlError::unsupported("nesting in a flag array"));
        }
        let is_named =
            |kind: &&str| matches!(flag, Jsonb::String(name) if name.eq_ignore_ascii_case(kind));
        let Some(kind) = ["string", "numeric", "boolean", "key", "all"].into_iter().find(is_named)
        else {
            return Err(error!(INVALID_PARAMETER_VALUE, "wrong flag in flag array: {flag}")
                .with_hint("Possible values are: \"string\", \"numeric\", \"boolean\", \"key\", and \"all\"."));
        };
        kinds.extend((!kinds.contains(&kind)).then_some(kind));
    }
    Ok(kinds)
}

/// Adds the keys and scalars of valid JSON that are of these kinds, in the order in which they are written.
fn add_json(builder: &mut VectorBuilder, mut text: &str, kinds: &[&str]) -> Result<()> {
    let is_punctuation = |c: char| c.is_whitespace() || "{}[]:,".contains(c);
    loop {
        crate::interrupt::checkpoint();
        text = text.trim_start_matches(is_punctuation);
        let Some(first) = text.bytes().next() else { return Ok(()) };
        let mut is_escaped = true;
        let length = match first {
            b'"' => text
                .bytes()
                .position(|byte| {
                    let closes = byte == b'"' && !is_escaped;
                    is_escaped = byte == b'\\' && !is_escaped;
                    closes
                })
                .map(|last| last + 1),
            _ => text.find(is_punctuation),
        };
        let (scalar, rest) = text.split_at(length.unwrap_or(text.len()));
        text = rest;
        let kind = match first {
            b'"' if rest.trim_start().starts_with(':') => "key",
            b'"' => "string",
            b't' | b'f' => "boolean",
            b'n' => continue,
            _ => "numeric",
        };
        if kinds.contains(&kind) || kinds.contains(&"all") {
            match (first == b'"').then(|| Jsonb::parse(scalar)).transpose()? {
                Some(Jsonb::String(string)) => builder.add_apart(&string),
                _ => builder.add_apart(scalar),
            }
        }
    }
}

fn weight(letter: &Value) -> Result<u8> {
    let Some(letter) = letter.as_str() else {
        bail!(NULL_VALUE_NOT_ALLOWED, "weight array may not contain nulls");
    };
    let weight = letter.chars().next().and_then(weight_named);
    weight.ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "unrecognized weight: \"{letter}\""))
}

/// Reads an argument that is one lexeme or an array of them.
fn lexemes(value: &Value) -> FxHashSet<&str> {
    let all = value.as_array().map_or(std::slice::from_ref(value), |array| array.items());
    all.iter().filter_map(Value::as_str).collect()
}

fn set_weight(_: &Context, a: &[Value]) -> Result<Value> {
    let (mut vector, weight, only) = (vector(a, 0)?, weight(&a[1])?, a.get(2).map(lexemes));
    let words = vector
        .words
        .iter_mut()
        .filter(|it| only.as_ref().is_none_or(|only| only.contains(&*it.lexeme)));
    for position in words.flat_map(|word| &mut word.positions) {
        position.weight = weight;
    }
    vector.to_value()
}

fn register_vectors(r: &mut Registry) {
    r.scalar("||,tsvector_concat(tsvector, tsvector) tsvector", |_, a| {
        vector(a, 0)?.followed_by(vector(a, 1)?).to_value()
    });
    r.scalar("length(tsvector) int4", |_, a| Ok(Value::Int(vector(a, 0)?.words.len() as i64)));
    r.scalar("strip(tsvector) tsvector", |_, a| {
        Vector::new(vector(a, 0)?.words.into_iter().map(|word| (word.lexeme, Vec::new())))
            .to_value()
    });
    r.scalar("setweight(tsvector, char) tsvector", set_weight);
    r.scalar("setweight(tsvector, char, text[]) tsvector", set_weight);
    for ty in ["text", "text[]"] {
        r.scalar(format!("ts_delete(tsvector, {ty}) tsvector"), |_, a| {
            let unwanted = lexemes(&a[1]);
            Vector::parse_only(a.str(0)?, |lexeme| !unwanted.contains(lexeme))?.to_value()
        });
    }
    r.scalar("ts_filter(tsvector, char[]) tsvector", |_, a| {
        let weights = a.array(1)?.items().iter().map(weight).collect::<Result<FxHashSet<_>>>()?;
        let mut vector = vector(a, 0)?;
        vector.words.retain_mut(|word| {
            word.positions.retain(|it| weights.contains(&it.weight));
            !word.positions.is_empty()
        });
        vector.to_value()
    });
    r.scalar("tsvector_to_array(tsvector) text[]", |_, a| {
        Ok(Value::array(vector(a, 0)?.words.iter().map(|word| Value::text(&word.lexeme))))
    });
    r.scalar("array_to_tsvector(text[]) tsvector", |_, a| {
        let words = a.array(0)?.items().iter().map(|item| match item.as_str() {
            None => Err(error!(NULL_VALUE_NOT_ALLOWED, "lexeme array may not contain nulls")),
            Some("") => Err(error!(
                ZERO_LENGTH_CHARACTER_STRING,
                "lexeme array may not contain empty strings"
            )),
            Some(lexeme) => Ok((lexeme.into(), Vec::new())),
        });
        Vector::new(words.collect::<Result<Vec<_>>>()?).to_value()
    });
    r.set("unnest(tsvector) lexeme:text positions:int2[] weights:text[]", |_, a| {
        let fields = [
            Field::new("lexeme", Type::Text),
            Field::new("positions", Type::Int2.array()),
            Field::new("weights", Type::Text.array()),
        ];
        let words = vector(a, 0)?.words.into_iter().map(|word| {
            let list = |part: fn(&Position) -> Value| match &word.positions[..] {
                [] => Value::Null,
                positions => Value::array(positions.iter().map(part)),
            };
            let places = list(|it| Value::Int(it.place.into()));
            vec![Value::text(&word.lexeme), places, list(|it| Value::text(it.letter().to_string()))]
        });
        Ok(records(&fields, words))
    });
}

fn register_queries(r: &mut Registry) {
    fn join(a: &[Value], operator: Operator) -> Result<Value> {
        query(a, 0)?.join(operator, query(a, 1)?).to_value()
    }
    fn has_lexemes_of(whole: &Query, part: &Query) -> Value {
        let own: FxHashSet<_> = whole.operands().map(|it| &it.lexeme).collect();
        part.operands().all(|it| own.contains(&it.lexeme)).into()
    }
    r.scalar("&&,tsquery_and(tsquery, tsquery) tsquery", |_, a| join(a, Operator::And));
    r.scalar("||,tsquery_or(tsquery, tsquery) tsquery", |_, a| join(a, Operator::Or));
    r.scalar("<->,tsquery_phrase(tsquery, tsquery) tsquery", |_, a| join(a, Operator::Phrase(1)));
    r.scalar("tsquery_phrase(tsquery, tsquery, int4) tsquery", |_, a| {
        join(a, Operator::phrase(a.int(2)?)?)
    });
    r.scalar("!!,tsquery_not(tsquery) tsquery", |_, a| {
        let mut query = query(a, 0)?;
        query.items.extend((!query.items.is_empty()).then_some(Item::Not));
        query.to_value()
    });
    r.scalar("@>(tsquery, tsquery) bool", |_, a| Ok(has_lexemes_of(&query(a, 0)?, &query(a, 1)?)));
    r.scalar("<@(tsquery, tsquery) bool", |_, a| Ok(has_lexemes_of(&query(a, 1)?, &query(a, 0)?)));
    r.scalar("numnode(tsquery) int4", |_, a| Ok(Value::Int(query(a, 0)?.items.len() as i64)));
    r.scalar("querytree(tsquery) text", |_, a| {
        let indexable = query(a, 0)?.fold(|node: Node<'_, Option<Query>>| match node {
            Node::Operand(operand) => Some(Query { items: vec![Item::Operand(operand.clone())] }),
            Node::Join(operator, Some(left), Some(right)) => Some(left.join(operator, right)),
            Node::Not(_) | Node::Join(Operator::Or, ..) => None,
            Node::Join(_, left, right) => left.or(right),
        });
        indexable.unwrap_or(Some(Query::default())).map_or(Ok(Value::text("T")), |it| it.to_value())
    });
}

fn register_matching(r: &mut Registry) {
    fn text_matches(cx: &Context, a: &[Value], query: &Query) -> Result<Value> {
        matches([to_vector(cx, &a[..1])?].str(0)?, query).map(Value::from)
    }
    r.scalar("@@,@@@,ts_match_vq(tsvector, tsquery) bool", |_, a| {
        matches(a.str(0)?, &query(a, 1)?).map(Value::from)
    });
    r.scalar("@@,@@@,ts_match_qv(tsquery, tsvector) bool", |_, a| {
        matches(a.str(1)?, &query(a, 0)?).map(Value::from)
    });
    r.scalar("@@(text, tsquery) bool", |cx, a| text_matches(cx, a, &query(a, 1)?))
        .working_through(stemming_work)
        .stable();
    r.scalar("@@(text, text) bool", |cx, a| {
        text_matches(cx, a, &plain_query(cx, &a[1..], Operator::And)?)
    })
    .working_through(stemming_work)
    .stable();
    for (weights, method) in
        [("", ""), ("", ", int4"), ("float4[], ", ""), ("float4[], ", ", int4")]
    {
        let signature = format!("({weights}tsvector, tsquery{method}) float4");
        r.scalar(format!("ts_rank{signature}"), |_, a| ranked(a, rank));
        r.scalar(format!("ts_rank_cd{signature}"), |_, a| ranked(a, rank_by_covers));
    }
}

fn ranked(mut a: &[Value], rank: fn(Weights, &Vector<'_>, &Query, i64) -> f32) -> Result<Value> {
    let mut weights = DEFAULT_WEIGHTS;
    if let Some(given) = a[0].as_array() {
        if given.dimensions().len() != 1 || given.items().len() < weights.len() {
            bail!(
                ARRAY_SUBSCRIPT_ERROR,
                "array of weight must have one dimension and four elements"
            );
        }
        if given.items().iter().any(Value::is_null) {
            bail!(NULL_VALUE_NOT_ALLOWED, "array of weight must not contain nulls");
        }
        for (at, weight) in weights.iter_mut().enumerate() {
            match given.items().float(at)? as f32 {
                given if given > 1.0 => bail!(INVALID_PARAMETER_VALUE, "weight out of range"),
                given if given >= 0.0 => *weight = given,
                _ => {}
            }
        }
        a = &a[1..];
    }
    let method = a.get(2).and_then(Value::as_int).unwrap_or(0);
    Ok(Value::Float4(rank(weights, &vector(a, 0)?, &query(a, 1)?, method)))
}
