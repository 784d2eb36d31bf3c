//! SQL text that is well typed: every built-in function, operator and cast, nested, on values at the
//! edges of their types. Mutated text seldom gets past the binder, and never with such values.
#![no_main]

use std::cell::RefCell;
use std::sync::LazyLock;

use ledgerline_fuzz::database::{self, Nobody};
use ledgerline_fuzz::draw::Draw;
use ledgerline_sql::session::Session;
use ledgerline_value::{Body, Builtin, Type, builtin};
use libfuzzer_sys::fuzz_target;
use tokio::runtime::{Builder, Runtime};

const MAX_DEPTH: u32 = 3;
const ZONES: [&str; 5] = ["UTC", "America/New_York", "Pacific/Apia", "Australia/Lord_Howe", "-15"];

/// Each type with its values, which `|` parts.
const EDGES: [(Type, &str); 16] = [
    (
        Type::Int4,
        "1|0|-1|2|7|31|32|64|100|1000|1000000|2147483647|2147483646|-2147483648|-2147483647",
    ),
    (
        Type::Text,
        "abc||%a_\\|日本語| a,b ,,c|day|year|week|epoch|microseconds|millennium|UTC|Asia/Tokyo|hex|base64|escape|g|(a*)+\\1|%2$-9s%I%L%*s|YYYY-MM-DD HH24:MI:SS.US TZ|IYYY IW ID J DDD CC RM|FM9G999D99S|9.9EEEE|RN",
    ),
    (
        Type::Int8,
        "1|0|-1|63|4294967296|9223372036854775807|-9223372036854775808|-9223372036854775807",
    ),
    (Type::Int2, "1|0|-1|32767|-32768"),
    (
        Type::Numeric,
        "1|0|-1|0.5|-2.50|1e-16383|1e40|9e131071|9223372036854775807.5|NaN|Infinity|-Infinity",
    ),
    (
        Type::Float8,
        "1|0|-0|-1|0.5|5e-324|1.7e308|-1.7e308|9.3e18|2147483647.5|9.2e12|NaN|Infinity|-Infinity",
    ),
    (Type::Float4, "1|0|-1.5|1e-45|3.4e38|NaN|-Infinity"),
    (Type::Bool, "t|f"),
    (
        Type::Date,
        "2024-02-29|0001-01-01|4714-11-24 BC|5874897-12-31|294276-12-31|infinity|-infinity",
    ),
    (Type::Time, "12:00|00:00|24:00|23:59:59.999999"),
    (
        Type::Timestamp,
        "2024-03-10 02:30|2011-12-30|0001-12-31 BC|4714-11-24 BC|294276-12-31 23:59:59.999999|infinity|-infinity",
    ),
    (
        Type::TimestampTz,
        "2024-11-03 05:30Z|1800-01-01Z|4714-11-24Z BC|294276-12-31 23:59:59.999999Z|infinity|-infinity",
    ),
    (
        Type::Interval,
        "1 day|0|-1 us|1 mon -30 days|2147483647 mons|-2147483648 mons|2147483647 days|-2147483648 days|9223372036854775807 us|-9223372036854775808 us",
    ),
    (Type::Jsonb, r#"{"a":[1,{"b":null}]}|[]|{}|[1,"a",[2]]|null|"é"|1e999|true"#),
    (Type::Json, r#"{"a":1,"a":[2]}|[]|[null,{}]|"\u0000"|"\ud800"|-0.0e1"#),
    (Type::Bytea, "abc||\\x00ff80|\\xe697"),
];

static BUILTINS: LazyLock<Vec<&Builtin>> = LazyLock::new(|| {
    let mut all: Vec<_> = builtin::all().collect();
    all.sort_by_key(|it| it.name);
    all
});

thread_local! {
    static SESSION: RefCell<(Session, Runtime)> = {
        let runtime = Builder::new_current_thread().enable_time().build().unwrap();
        let session = runtime.block_on(async { database::log_in(database::writer()).await });
        RefCell::new((session, runtime))
    };
}

fuzz_target!(|input: &[u8]| {
    let mut text = Text { draw: Draw(input), depth: 0, element: Type::Int4 };
    let (zone, builtin) = (text.draw.among(&ZONES), text.draw.among(&BUILTINS));
    let (call, cast) = (text.call(builtin), text.draw.among(&EDGES).0);
    let sql = format!("SET TIME ZONE '{zone}'; SELECT {call}; SELECT {call}::{cast}");
    if std::env::var_os("SHOW_SQL").is_some() {
        eprintln!("{sql}");
    }
    SESSION.with_borrow_mut(|(session, runtime)| {
        if let Err(error) = runtime.block_on(session.query(&sql, &mut Nobody)) {
            assert!(!session.fail(error).is_fatal);
        }
        session.send_notices(&mut Nobody);
        session.take_clearance();
    });
});

struct Text<'a> {
    draw: Draw<'a>,
    depth: u32,
    /// What the polymorphic parameters of the call in hand stand for.
    element: Type,
}

impl Text<'_> {
    fn call(&mut self, Builtin { name, signature, body, .. }: &Builtin) -> String {
        let outer = std::mem::replace(&mut self.element, self.draw.among(&EDGES).0);
        let mut params = signature.params.clone();
        params.truncate(params.len() - self.draw.below(signature.defaults + 1));
        if let Some(last) = params.last().cloned().filter(|_| signature.variadic) {
            params.extend(std::iter::repeat_n(last, self.draw.below(4)));
        }
        let args: Vec<_> = params.iter().map(|ty| self.value(ty)).collect();
        self.element = outer;
        let call = match &args[..] {
            _ if name.starts_with(char::is_alphabetic) => {
                format!("\"{name}\"({})", args.join(", "))
            }
            [left, right] => format!("({left} {name} {right})"),
            _ => format!("({name} {})", args.concat()),
        };
        match body {
            Body::Scalar(_) => call,
            Body::Set(_) => format!("(SELECT {call} LIMIT 1 OFFSET 2)"),
            Body::Aggregate(_) => format!("(SELECT {call} FROM generate_series(1, 3))"),
        }
    }

    fn value(&mut self, ty: &Type) -> String {
        let ty = match ty {
            Type::AnyArray | Type::AnyCompatibleArray => self.element.clone().array(),
            Type::Any => self.draw.among(&EDGES).0,
            _ if ty.is_polymorphic() => self.element.clone(),
            _ => ty.clone(),
        };
        self.depth += 1;
        let makers = || BUILTINS.iter().copied().filter(|it| it.signature.returns == ty);
        let value = match self.draw.byte() {
            160..200 => format!(
                "'{}'",
                String::from_utf8_lossy(self.draw.bytes(40)).replace(['\'', '\0'], "")
            ),
            200..205 => "NULL".to_owned(),
            205..220 if self.depth < MAX_DEPTH => {
                let other = self.draw.among(&EDGES).0;
                self.value(&other)
            }
            220.. if self.depth < MAX_DEPTH && makers().next().is_some() => {
                let maker = self.draw.among(&makers().collect::<Vec<_>>());
                self.call(maker)
            }
            _ => self.literal(&ty),
        };
        self.depth -= 1;
        format!("{value}::{ty}")
    }

    fn literal(&mut self, ty: &Type) -> String {
        if let Some(element) = ty.element() {
            let items: Vec<_> = (0..self.draw.below(4)).map(|_| self.value(element)).collect();
            let list = format!("ARRAY[{}]", items.join(", "));
            let odd = ["'[2147483646:2147483646]={1}'", "'[-2147483648:-2147483647]={1,0}'"];
            return self
                .draw
                .among(&[&*list, &*list, &format!("ARRAY[{list}, {list}]"), odd[0], odd[1]])
                .to_owned();
        }
        let values = EDGES.into_iter().find(|(of, _)| of == ty).unwrap_or(EDGES[1].clone()).1;
        format!("'{}'", self.draw.among(&values.split('|').collect::<Vec<_>>()))
    }
}
