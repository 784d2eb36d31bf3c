//! The operators and functions that take a `jsonpath`.

use std::cell::RefCell;
use std::rc::Rc;

use super::regex::{self, Flags};
use super::{Args, InLocale, Registry, rows};
use crate::json_path::{Evaluator, JsonPath, Stop};
use crate::value::check_size;
use crate::{Jsonb, Locale, Result, Text, Value, bail};

/// A longer path is parsed for each call, so that no thread keeps much memory for it.
const MAX_KEPT_BYTES: usize = 4096;

pub(super) fn register<L: InLocale>(r: &mut Registry) {
    r.scalar("@?(jsonb, jsonpath) bool", |_, a| Call::of_operator(a, L::LOCALE)?.exists());
    r.scalar("@@(jsonb, jsonpath) bool", |_, a| Call::of_operator(a, L::LOCALE)?.matches());
    let arguments = "(jsonb, jsonpath, jsonb?, bool?)";
    r.scalar(format!("jsonb_path_exists{arguments} bool"), |_, a| {
        Call::new(a, L::LOCALE)?.exists()
    });
    r.scalar(format!("jsonb_path_match{arguments} bool"), |_, a| {
        Call::new(a, L::LOCALE)?.matches()
    });
    r.set(format!("jsonb_path_query{arguments} jsonb"), |_, a| {
        Ok(rows(Call::new(a, L::LOCALE)?.items()?.into_iter().map(Value::from).collect()))
    });
    r.scalar(format!("jsonb_path_query_array{arguments} jsonb"), |_, a| {
        Ok(Jsonb::Array(Call::new(a, L::LOCALE)?.items()?).bounded()?.into())
    });
    r.scalar(format!("jsonb_path_query_first{arguments} jsonb"), |_, a| {
        Ok(Call::new(a, L::LOCALE)?.items()?.into_iter().next().into())
    });
}

struct Call<'a> {
    path: Rc<JsonPath>,
    evaluator: Evaluator<'a>,
    is_silent: bool,
}

impl<'a> Call<'a> {
    fn new(args: &'a [Value], locale: Locale) -> Result<Call<'a>> {
        static NO_VARIABLES: Jsonb = Jsonb::Object(Vec::new());
        let variables = if args.len() > 2 { args.jsonb(2)? } else { &NO_VARIABLES };
        if !matches!(variables, Jsonb::Object(_)) {
            bail!(INVALID_PARAMETER_VALUE, "\"vars\" argument is not an object");
        }
        let path = parsed(args.str(1)?)?;
        let evaluator = Evaluator::new(&path, args.jsonb(0)?, Some(variables), locale);
        Ok(Call { path, evaluator, is_silent: args.flag(3, false) })
    }

    fn of_operator(args: &'a [Value], locale: Locale) -> Result<Call<'a>> {
        let path = parsed(args.str(1)?)?;
        Ok(Call {
            evaluator: Evaluator::new(&path, args.jsonb(0)?, None, locale),
            path,
            is_silent: true,
        })
    }

    /// Returns `None` for an error that is hidden.
    fn settle<T>(&self, flow: Result<T, Stop>) -> Result<Option<T>> {
        match flow {
            Err(Stop::Failure(error)) => Err(error),
            Err(Stop::Mismatch(error)) if !self.is_silent => Err(error),
            other => Ok(other.ok()),
        }
    }

    fn exists(&self) -> Result<Value> {
        self.settle(self.evaluator.has_any(&self.path)).map(Value::from)
    }

    /// A silent call keeps the items that came before an error.
    fn items(&self) -> Result<Vec<Jsonb>> {
        let (mut items, mut bytes) = (Vec::new(), 0);
        let flow = self.evaluator.query(&self.path, &mut |item| {
            bytes += size_of::<Jsonb>() + item.heap_bytes();
            if bytes > crate::MAX_VALUE_BYTES {
                check_size(bytes).map_err(Stop::Failure)?;
            }
            items.push(item.clone());
            Ok(())
        });
        self.settle(flow).map(|_| items)
    }

    fn matches(&self) -> Result<Value> {
        match self.items()?[..] {
            [Jsonb::Bool(truth)] => Ok(truth.into()),
            [Jsonb::Null] => Ok(Value::Null),
            _ if self.is_silent => Ok(Value::Null),
            _ => bail!(SINGLETON_SQL_JSON_ITEM_REQUIRED, "single boolean result is expected"),
        }
    }
}

/// A scan gives the same path for each row, so the last one is kept.
fn parsed(text: &str) -> Result<Rc<JsonPath>> {
    thread_local! {
        static LAST: RefCell<Option<(Text, Rc<JsonPath>)>> = const { RefCell::new(None) };
    }
    if let Some(path) =
        LAST.with_borrow(|last| last.as_ref().filter(|it| it.0 == text).map(|it| it.1.clone()))
    {
        return Ok(path);
    }
    let path = Rc::new(JsonPath::parse(text)?);
    if text.len() <= MAX_KEPT_BYTES {
        LAST.set(Some((text.into(), path.clone())));
    }
    Ok(path)
}

/// XQuery's flag `s` lets a dot match a line's end, and `m` lets `^` and `$` do so.
pub(crate) fn like_regex(locale: Locale, text: &str, pattern: &str, flags: &str) -> Result<bool> {
    let mut letters = flags.replace(['s', 'm'], "");
    if text.contains('\n') && !flags.contains('q') {
        match (flags.contains('s'), flags.contains('m')) {
            (true, false) => {}
            (false, true) => letters.push('n'),
            _ => {
                return Err(regex::refused(
                    "a text of several lines in like_regex without just one of the flags s and m",
                ));
            }
        }
    }
    Ok(regex::compile_for(text, pattern, Flags::parse(locale, &letters)?)?.is_match(text))
}
