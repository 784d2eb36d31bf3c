//! Random choices, and the kinds of value that columns and arguments have.

use rand::prelude::*;

pub struct Dice {
    pub rng: SmallRng,
    /// How often a history takes a feature that groups may not serve. Most histories take few, so that most calls are grouped.
    pub oddness: f64,
}

impl Dice {
    pub fn new(seed: u64) -> Dice {
        let mut rng = SmallRng::seed_from_u64(seed);
        let oddness = *[0.0, 0.03, 0.08, 0.25].choose(&mut rng).unwrap();
        Dice { rng, oddness }
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability)
    }

    pub fn is_odd(&mut self) -> bool {
        self.chance(self.oddness)
    }

    /// Half of the histories are plain: they change no keys, delete no parents and raise no notices.
    pub fn is_plain(&self) -> bool {
        self.oddness < 0.05
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.rng.random_range(0..bound)
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.rng).unwrap().clone()
    }
}

/// Keys take so few values that calls often meet.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    IntKey,
    BigKey,
    TextKey,
    UuidKey,
    /// Equal keys are spelled in several ways, such as `1` and `1.0`.
    NumericKey,
    Amount,
    Code,
    Note,
    Price,
    Moment,
    /// Names a call. Whoever sends the call chooses it.
    Tag,
}

/// How many values a part of a key takes.
pub const KEYS: usize = 5;

#[derive(Clone, Debug)]
pub struct Value {
    pub kind: Kind,
    pub text: Option<String>,
}

impl Kind {
    pub fn sql_type(self) -> &'static str {
        match self {
            Kind::IntKey | Kind::Code | Kind::Tag => "int",
            Kind::BigKey | Kind::Amount => "bigint",
            Kind::TextKey | Kind::Note => "text",
            Kind::UuidKey => "uuid",
            Kind::NumericKey | Kind::Price => "numeric",
            Kind::Moment => "timestamptz",
        }
    }

    pub fn oid(self) -> u32 {
        match self.sql_type() {
            "int" => 23,
            "bigint" => 20,
            "text" => 25,
            "uuid" => 2950,
            "numeric" => 1700,
            _ => 1184,
        }
    }

    /// The text of one of a key's values.
    pub fn key(self, number: usize) -> String {
        match self {
            Kind::BigKey => ((number as i64 - 2) << 40).to_string(),
            Kind::TextKey => ["", "a", "a ", "ab", "é"][number].to_owned(),
            Kind::UuidKey => format!("{:x}0000000-0000-4000-8000-00000000000{number}", number * 3),
            _ => number.to_string(),
        }
    }

    /// A value that every column of this kind can hold.
    pub fn tame(self, dice: &mut Dice) -> Value {
        let text = match self {
            Kind::Amount => (dice.below(50) as i64 - 20).to_string(),
            Kind::Code => dice.below(14).to_string(),
            Kind::Note => dice.pick(&["", "x", "X", "it's", "naïve", "7", "seven up"]).to_owned(),
            Kind::Price => dice.pick(&["0", "1.5", "2.345", "-0.005", "19.99", "100"]).to_owned(),
            Kind::Moment => format!("2001-0{}-0{} 23:30", 1 + dice.below(9), 1 + dice.below(9)),
            Kind::NumericKey => {
                format!("{}{}", dice.below(KEYS), dice.pick(&["", "", ".0", ".00"]))
            }
            _ => self.key(dice.below(KEYS)),
        };
        Value { kind: self, text: Some(text) }
    }

    /// Now and then a null, or a value that is long, overflows or cannot be read.
    pub fn any(self, dice: &mut Dice) -> Value {
        if !dice.chance(0.03) {
            return self.tame(dice);
        }
        let text = match (self, dice.below(4)) {
            (_, 0) => None,
            (Kind::Amount, 1 | 2) => Some(dice.pick(&[i64::MAX, i64::MIN, 1 << 32]).to_string()),
            (Kind::Note, _) => Some(long_text(dice.pick(&[13, 900, 2100, 9000, 70_000]))),
            (Kind::Price, 1 | 2) => Some(dice.pick(&["999999.995", "NaN"]).to_owned()),
            (Kind::Code | Kind::Moment, 1) => Some("nonsense".to_owned()),
            _ => return self.tame(dice),
        };
        Value { kind: self, text }
    }
}

/// Letters that hardly compress.
fn long_text(length: usize) -> String {
    let mut rng = SmallRng::seed_from_u64(length as u64);
    (0..length).map(|_| rng.random_range('a'..='z')).collect()
}

impl Value {
    pub fn literal(&self) -> String {
        let text = self.text.as_ref().map(|text| format!("'{}'", text.replace('\'', "''")));
        format!("{}::{}", text.as_deref().unwrap_or("NULL"), self.kind.sql_type())
    }

    /// Its binary form, for the types that drivers commonly send so.
    pub fn binary(&self) -> Option<Vec<u8>> {
        let text = self.text.as_ref()?;
        Some(match self.kind.sql_type() {
            "int" => text.parse::<i32>().ok()?.to_be_bytes().to_vec(),
            "bigint" => text.parse::<i64>().ok()?.to_be_bytes().to_vec(),
            "uuid" => u128::from_str_radix(&text.replace('-', ""), 16).ok()?.to_be_bytes().to_vec(),
            "text" => text.clone().into_bytes(),
            _ => return None,
        })
    }
}
