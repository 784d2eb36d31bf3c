//! Values to feed expressions: each type's edges, ordinary values, and some malformed text.

use ledgerline_value::Type;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

/// One of the alternatives that `|` separates.
pub fn pick<'a>(rng: &mut SmallRng, alternatives: &'a str) -> &'a str {
    alternatives.split('|').collect::<Vec<_>>().choose(rng).expect("a split is never empty")
}

/// Text to cast to `ty`.
pub fn literal(rng: &mut SmallRng, ty: &Type) -> String {
    let edge = rng.random_ratio(1, 4);
    let edges = match ty {
        Type::Bool => return pick(rng, "t|f|true|false|yes| OFF |1|0|tru|on").into(),
        Type::Bytea => {
            return pick(rng, r"|\x00|\x0001ff|abc|\xDEADbeef|a\\b\001|\x6|\x5c27|b").into();
        }
        Type::Uuid => return uuid(rng),
        Type::Inet => return pick(rng, "10.1.2.3|10.1.2.3/8|10.0.0.0/8|10.1.0.0/16|0.0.0.0/0|192.168.0.1/31|::1|::|::/0|\
                2001:DB8::1/32|2001:db8:0:0:1:0:0:1|::ffff:1.2.3.4|::1.2.3.4/120|1.2.3.256|1.2.3.4/33|x").into(),
        Type::Text | Type::Varchar | Type::BpChar | Type::Name => return text(rng),
        Type::Json | Type::Jsonb if !rng.random_ratio(1, 20) => return json(rng, 3),
        Type::Json | Type::Jsonb => {
            r#"|{|[1,]|01|1.|"a|{"a":1,}|nul|[1 2]|{1:2}|"\x"| [ ] |1e3|-0|{"a":1,"a":2}"#
        }
        Type::Array(element) => return array(rng, element),
        Type::Int2 => "32767|-32768|32768| 7 |+5|1x|255",
        Type::Int4 => "2147483647|-2147483648|2147483648|65536|-1000|1.0|",
        Type::Int8 => {
            "9223372036854775807|-9223372036854775808|4294967296|-3000000000|9223372036854775808"
        }
        Type::Oid => "0|4294967295|-1|2147483648",
        Type::Numeric => {
            "0|0.00|NaN|Infinity|-inf|1e20|1e-20|9223372036854775807.5|.5|-2.5|5.|1e|1|0.999999|1.000"
        }
        Type::Float4 => "0|-0|NaN|Infinity|-inf|3e38|1e-38|1e39|16777217|0.1|1e6|33554448|2.5|x",
        Type::Float8 => {
            "0|-0|NaN|Infinity|-inf|1e308|1e-308|1e309|1e15|1e23|0.1|0.00001|2.5|-1.5|1"
        }
        Type::Date => {
            "infinity|-infinity|epoch|0001-01-01|0044-03-15 BC|2024-02-29|2023-02-29|20240131|1/8/1999|\
             Jan 8, 1999|8 September 21|1999-Jan-08|12345-06-07|2020-12-31|2021-01-03|2024-13-01|soon"
        }
        Type::Time => {
            "00:00|24:00:00|23:59:59.9999995|25:00|4:05 PM|12:30 am|040506|04:05:06+02|allballs|noon"
        }
        Type::Timestamp | Type::TimestampTz => {
            "infinity|-infinity|epoch|2024-03-10 02:30|2024-11-03 01:30|2024-02-29T23:59:60Z|0100-01-01 12:00 BC|\
             2024-06-01 12:00 Europe/Paris|2024-06-01 12:00:00 EST|Wed Dec 17 07:37:16 1997 PST|\
             200000-01-01|2024-01-31 24:00|2024-01-01 00:00+16|2024-01-01 10:00 Mars/Olympus|20240102T030405"
        }
        Type::Interval => {
            "0|1.5 months|-1.25 years|1 day ago|P1Y2M3DT4H5M6.5S|1-2|3 4:05:06|-1 days +02:03|1 week 1.5d|\
             100:00:00|1 day 1 day|@ 2 hours 30 min|10000 years|1.000001 s|30 days|24 hours|1 mon|long|1:60"
        }
        _ => panic!("no literals of type {ty}"),
    };
    if edge || matches!(ty, Type::Json | Type::Jsonb) {
        pick(rng, edges).into()
    } else {
        ordinary(rng, ty)
    }
}

fn ordinary(rng: &mut SmallRng, ty: &Type) -> String {
    let mut between = |low: i64, high: i64| rng.random_range(low..=high);
    let date = format!("{}-{:02}-{:02}", between(1890, 2060), between(1, 12), between(1, 28));
    let time = format!(
        "{:02}:{:02}:{:02}.{}",
        between(0, 23),
        between(0, 59),
        between(0, 59),
        between(0, 1) * between(0, 999_999)
    );
    match ty {
        Type::Oid => between(0, 20).to_string(),
        Type::Int2 | Type::Int4 | Type::Int8 => between(-4, 13).to_string(),
        Type::Numeric | Type::Float4 | Type::Float8 => {
            let (whole, fraction) =
                (10i64.pow(between(0, 3).pow(2) as u32), 10i64.pow(between(0, 3).pow(2) as u32));
            format!("{}.{}", between(-whole / 2, whole), between(0, fraction))
        }
        Type::Date => date,
        Type::Time => time,
        Type::Timestamp => format!("{date} {time}"),
        Type::TimestampTz => {
            format!("{date} {time}{:+03}:{}", between(-11, 12), 30 * between(0, 1))
        }
        _ => format!(
            "{} months {} days {}{time}",
            between(-14, 30),
            between(-40, 40),
            ["", "-"][between(0, 1) as usize]
        ),
    }
}

fn uuid(rng: &mut SmallRng) -> String {
    let forms = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|{A0EEBC999C0B4EF8BB6D6BB9BD380A12}|\
                 00000000-0000-0000-0000-000000000000|ffff-ffff-0000-0001-0000-0000-0000-0000|a0eebc99";
    pick(rng, forms).into()
}

fn text(rng: &mut SmallRng) -> String {
    let pieces = "a|b|c|ab|A|B| |  |é|日本|1|23|,|'|\"|\\|%|_|x y|null|{|-|Hello|0";
    (0..rng.random_range(0..5)).map(|_| pick(rng, pieces)).collect()
}

fn json(rng: &mut SmallRng, depth: u32) -> String {
    let count = rng.random_range(0..4);
    match if depth == 0 { 0 } else { rng.random_range(0..5) } {
        0 => pick(
            rng,
            r#"null|true|false|0|1|1.0|-2.50|1e2|"a"|"b"|""|"é\n\"\u00e9"|"\ud83d\ude00""#,
        )
        .into(),
        1 | 2 => {
            format!("[{}]", (0..count).map(|_| json(rng, depth - 1)).collect::<Vec<_>>().join(", "))
        }
        _ => {
            let keys: Vec<_> = ["a", "b", "c", "ab", "1", ""].choose_multiple(rng, count).collect();
            let pairs = keys.iter().map(|key| format!("\"{key}\":{}", json(rng, depth - 1)));
            format!("{{{}}}", pairs.collect::<Vec<_>>().join(" ,"))
        }
    }
}

fn array(rng: &mut SmallRng, element: &Type) -> String {
    let (shape, length) = (rng.random_range(0..20), rng.random_range(1..4));
    let mut list = || {
        let item = |_| match rng.random_ratio(1, 8) {
            true => "NULL".into(),
            false => {
                format!("\"{}\"", literal(rng, element).replace('\\', "\\\\").replace('"', "\\\""))
            }
        };
        format!("{{{}}}", (0..length).map(item).collect::<Vec<String>>().join(","))
    };
    match shape {
        0 | 1 => "{}".into(),
        2 | 3 => format!("{{{}, {}}}", list(), list()),
        4 => format!("[0:{}]={}", length - 1, list()),
        _ => list(),
    }
}

/// Text for a parameter that has a language of its own, which random text would never speak.
pub fn argument(
    rng: &mut SmallRng,
    function: &str,
    position: usize,
    first: &Type,
) -> Option<String> {
    let is_regex = function.starts_with("regexp_")
        || function == "substring"
        || function.trim_matches(['!', '*']) == "~";
    let alternatives = match (function, position) {
        ("extract" | "date_part" | "date_trunc", 0) => {
            "microseconds|milliseconds|second|minute|hour|day|week|month|quarter|year|decade|century|millennium|\
             dow|isodow|doy|isoyear|epoch|timezone|timezone_hour|timezone_minute|fortnight"
        }
        ("timezone", 0) | ("date_trunc", 2) | ("make_timestamptz", 6) => {
            "UTC|America/New_York|Asia/Kolkata|europe/london|Australia/Lord_Howe|PST|UTC+3|+05:30|Nowhere"
        }
        ("to_number", 0) => {
            "12|-12.5|1,234.50|$1,234.56| 7|<3.25>|12.345-|+0012|1 234|abc||.5|123456789|€9.99|1.2.3|- 4"
        }
        ("to_number", 1) => {
            "999|9,999.99|9G999D99|S000.0|999.99MI|FM99.99|L9,999.00|999.9S|999.99PR"
        }
        ("to_char", 1) if *first == Type::Interval => "HH24:MI:SS|DD \"days\" HH24|YYYY-MM",
        ("to_char", 1) if first.category() == ledgerline_value::Category::Numeric => {
            "999|FM999,999,990.00|9G999D99|S000.0|999.99MI|FM99.99|$9,999.00|0999S|FM9999999999999|\
             L999G990D00|FM9,990.00PR|999.9PR|\"USD \"FM990.00|FM990.0\" pct\""
        }
        ("to_char", 1) => {
            "YYYY-MM-DD HH24:MI:SS.US|FMDay, FMDDth Month YYYY|hh12:mi am TZ|IYYY-IW-ID Q WW W DDD|\
             Dy MON yy \"at\" SSSS MS|YYYY BC CC J RM|TZH:TZM OF FF3 Y,YYY|day D FMMM A.M."
        }
        ("to_date" | "to_timestamp", 0) => {
            "2024-02-29|2024-02-30|05 Dec 2000|20240131|1999/1/8 14:05:06.5|2021-03-04 05:06 PM|x"
        }
        ("to_date" | "to_timestamp", 1) => {
            "YYYY-MM-DD|DD Mon YYYY|YYYYMMDD|YYYY-MM-DD HH24:MI:SS.MS|YYYY-MM-DD HH12:MI AM"
        }
        ("encode" | "decode", 1) => "hex|base64|escape|rot13",
        ("convert_to" | "convert_from", 1) => "UTF8",
        ("format", 0) => "%s|%I=%L|%2$s %1$s %s|[%5s] [%-5L]|100%%|%d|%",
        ("regexp_replace", 2) => r"|X|<\&>|\1\\|\2",
        ("regexp_replace", 3) => "g|i|gi|",
        ("substring", 2) => "#",
        (_, 1) if is_regex => {
            return Some(
                (0..rng.random_range(1..4))
                    .map(|_| {
                        pick(rng, r"a|b+|.|^|$|[a-c]|[^a ]|\d+|\s*|(\w)|(a)?|é|\\|x{1,2}|(|a/ab")
                            .replace('/', "|")
                    })
                    .collect(),
            );
        }
        (_, 2) if is_regex => "i||g|z",
        ("->" | "->>" | "?" | "-" | "jsonb_exists", 1) => "a|b|c|ab|",
        (_, 1..) if function.contains("extract_path") => "a|b|0|1",
        _ => return None,
    };
    Some(pick(rng, alternatives).into())
}
