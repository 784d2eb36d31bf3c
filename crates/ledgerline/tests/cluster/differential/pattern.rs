//! Regular expressions that can match one text in many ways.

use rand::Rng;
use rand::rngs::SmallRng;

use super::literal::pick;

pub fn text(rng: &mut SmallRng) -> String {
    (0..rng.random_range(0..8)).map(|_| pick(rng, "a|a|a|b|b|c|é")).collect()
}

pub fn any(rng: &mut SmallRng, depth: u32) -> String {
    let branches = if rng.random_ratio(1, 4) { 2 } else { 1 };
    let branch = |_| (0..rng.random_range(1..4)).map(|_| piece(rng, depth)).collect();
    (0..branches).map(branch).collect::<Vec<String>>().join("|")
}

fn piece(rng: &mut SmallRng, depth: u32) -> String {
    let atom = match rng.random_range(0..25) {
        0 => return pick(rng, r"^|$|\y").into(),
        1..10 if depth > 0 => format!("{}{})", pick(rng, "(|(|(?:"), any(rng, depth - 1)),
        _ => pick(rng, "a|a|b|c|é|.|[ab]").into(),
    };
    atom + pick(rng, "|||*|+|?|*?|+?|??|{2}|{1,2}|{1,2}?|{1,1}|{1,1}?|{0}|{2,}")
}
