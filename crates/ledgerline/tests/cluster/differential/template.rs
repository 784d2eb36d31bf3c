//! Templates for `to_char`, `to_date`, `to_timestamp` and `to_number`, and texts that nearly fit them.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use super::literal::pick;

/// Patterns, with texts that each might be given.
const GREGORIAN: &[(&str, &str)] = &[
    ("YYYY|yyyy", "2011|1997|2000|2024|0044|97|0|20000|-44"),
    ("YYY|YY|Y|yy", "11|97|00|5|519|520|2011"),
    ("Y,YYY", "2,011|0,044|1,9|2011"),
    ("MM|mm", "12|01|02|11|2|13|00"),
    ("Month|MON|Mon|month", "January|FEB|nov|May|December|Sept"),
    ("RM|rm", "I|ii|IV|VIII|ix|XII"),
    ("DD|dd", "18|01|29|31|8|32|00"),
    ("DDD", "001|060|365|366|45|367"),
    ("WW|W|D", "1|2|5|09|53"),
];
const ISO_WEEK: &[(&str, &str)] = &[
    ("IYYY|IYY|IY|I", "2005|2020|005|05|5"),
    ("IW", "01|27|53|7|54"),
    ("ID", "1|4|7|0|8"),
    ("IDDD", "001|364|371|45"),
];
const EITHER: &[(&str, &str)] = &[
    ("HH24|HH12|HH|hh24", "00|01|11|12|13|23|24|5"),
    ("MI|SS", "00|05|59|60|7"),
    ("MS|US|FF1|FF2|FF3|FF6", "5|05|123|999|123456|999999|1234567"),
    ("SSSS|SSSSS", "0|3661|86399|86400"),
    ("AM|pm|A.M.|p.m.", "am|PM|a.m.|P.M."),
    ("BC|ad|B.C.", "bc|AD|b.c.|A.D."),
    ("Day|DY|dy", "Monday|sun|Tue|SATURDAY"),
    ("TZH", "+05|-10|10|-3|00|+16"),
    ("TZM", "00|30|5|60"),
    ("CC|Q", "21|20|1|-6"),
    ("J", "2451187|1|0"),
];
const TEMPLATE_GAPS: &str =
    r#"|||-|-|-| | | |  |/|:|.|, | - |"x"|"T"|" "|" at "|"-"|"1"|T|_|é|\"|"\""|FM"#;
const TEXT_GAPS: &str = "||-|-| | |  |   |/|:|.|, | - | -|x|T| at |é|+";

pub fn any(rng: &mut SmallRng) -> String {
    match rng.random_range(0..8) {
        0..4 => read_time(rng),
        4 => show_time(rng),
        5 | 6 => show_number(rng),
        _ => read_number(rng),
    }
}

/// A template, and a text that mostly has its fields and its punctuation.
fn template_and_text(rng: &mut SmallRng) -> (String, String) {
    let (mut template, mut text) = (pick(rng, "|||||||FX|FX | ").to_owned(), String::new());
    text += pick(rng, "||||||| |  ");
    let calendar = if rng.random_ratio(1, 5) { ISO_WEEK } else { GREGORIAN };
    for position in 0..rng.random_range(1..6) {
        let (patterns, texts) = match rng.random_range(0..30) {
            10.. if position == 0 => calendar[0],
            0 => ISO_WEEK[0],
            1..14 => EITHER[rng.random_range(0..EITHER.len())],
            _ => calendar[rng.random_range(0..calendar.len())],
        };
        let suffix = pick(rng, "||||||||||||||TH|th|SP");
        template.extend([pick(rng, "||||||||||FM|TM"), pick(rng, patterns), suffix]);
        text.extend([pick(rng, texts), if suffix == "SP" { "" } else { suffix }]);
        let gap = pick(rng, TEMPLATE_GAPS);
        template += gap;
        match rng.random_ratio(1, 3) {
            true => text += pick(rng, TEXT_GAPS),
            false => text += &gap.replace(['"', 'F', 'M'], ""),
        }
    }
    if rng.random_ratio(1, 10) {
        text = text.chars().take(rng.random_range(0..12)).collect();
    }
    (template, text)
}

fn read_time(rng: &mut SmallRng) -> String {
    let (template, text) = template_and_text(rng);
    format!("{}('{text}', '{template}')", pick(rng, "to_date|to_timestamp|to_timestamp"))
}

fn show_time(rng: &mut SmallRng) -> String {
    if rng.random_ratio(1, 4) {
        let value = pick(
            rng,
            "0|1 year 2 months 3 days 4:05:06.789|-14 months -3 days -4:05:06.07|\
            100 hours|1234 years|-0.5 seconds|45 days -13:00",
        );
        let patterns = "YYYY|YYY|YY|Y|MM|DD|DDD|HH24|HH12|MI|SS|SSSS|MS|US|FF2|AM|Mon|Day|TZ";
        let mut part = |_| [pick(rng, "|||FM"), pick(rng, patterns), pick(rng, " |:|th ")].concat();
        return format!(
            "to_char(interval '{value}', '{}')",
            (0..3).map(&mut part).collect::<String>()
        );
    }
    let value = pick(
        rng,
        "2011-12-18 23:38:15.123456|2000-01-01|2021-01-03 12:00:00.05|\
        0044-03-15 01:02:03 BC|0001-01-01 BC|1883-01-01|12345-06-22 11:11|2024-12-31 00:59:59.999999",
    );
    let template =
        template_and_text(rng).0 + pick(rng, r#"|||TZ|tz|OF|FMOF|of|tzh:tzm|\|"a\|FMFM"#);
    format!("to_char({} '{value}', '{template}')", pick(rng, "timestamp|timestamptz"))
}

/// A date or a time without a template, whose fields come in any order.
pub fn shuffled_literal(rng: &mut SmallRng) -> String {
    let date = pick(
        rng,
        "2011 18 Dec|05 12 99|5 jan 1999|5 6 jan|2011 123|2011-12-18|18-Dec-2011|Dec-18-2011|\
        5-6-jan|12/18/2011|20111218|111218|epoch|",
    );
    let mut fields: Vec<_> = date.split(' ').collect();
    for _ in 0..rng.random_range(0..4) {
        fields.push(pick(
            rng,
            "04:05|04:05:06.5|040506|0405|T04:05|pm|bc|ad|+02|UTC|est|Europe/Paris|Mon|at|allballs",
        ));
    }
    if rng.random() {
        fields.shuffle(rng);
    }
    format!("{} '{}'", pick(rng, "date|time|timestamptz"), fields.join(pick(rng, " | | |, ")))
}

fn number_template(rng: &mut SmallRng) -> String {
    let (sign_before, sign_after) = match rng.random_range(0..5) {
        0 => ("S", ""),
        1 | 2 => ("", pick(rng, "S|MI|PR|mi")),
        _ => ("", ""),
    };
    let (group, point) = if rng.random_ratio(1, 4) { ("G", "D") } else { (",", ".") };
    let mut template = [pick(rng, "|FM"), pick(rng, r#"|||||$|L|"USD "| "#), sign_before].concat();
    template += pick(rng, "9|9|9|0");
    for _ in 0..rng.random_range(0..6) {
        template.extend([if rng.random_ratio(1, 5) { group } else { "" }, pick(rng, "9|9|9|0")]);
    }
    if rng.random_ratio(2, 3) {
        template += point;
        template.extend((0..rng.random_range(0..4)).map(|_| pick(rng, "9|9|0")));
    }
    template + sign_after + pick(rng, r#"||||||%| L|" pct"|FM"#)
}

fn show_number(rng: &mut SmallRng) -> String {
    let value = pick(rng, "0|1|7|100|0.5|0.05|0.004|0.996|12.5|12.30|999.995|1234.5678|1000000");
    let (sign, ty) = (pick(rng, "||-"), pick(rng, "numeric|numeric|numeric|int4|int8|float8"));
    format!("to_char(({sign}{value})::{ty}, '{}')", number_template(rng))
}

fn read_number(rng: &mut SmallRng) -> String {
    let text = [
        pick(rng, "||||| |  |$|USD "),
        pick(rng, "||||-|+|<|- "),
        pick(rng, "0|7|12|123|1,234|12,345|1 234|001|"),
        pick(rng, "||.|.5|.50|.125|.12345|,5"),
        pick(rng, "|||||-|+|>| |%| -"),
    ];
    format!("to_number('{}', '{}')", text.concat(), number_template(rng))
}
