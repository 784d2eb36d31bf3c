//! How well a document matches a query. Applications store and compare these numbers, so the formulas and
//! their precision are PostgreSQL's.

use super::query::{Item, Operand, Operator, Query};
use super::vector::{MAX_PLACE, Position, Vector};
use crate::interrupt::checkpoint;

/// What each weight counts for, from D to A.
pub type Weights = [f32; 4];
pub const DEFAULT_WEIGHTS: Weights = [0.1, 0.2, 0.4, 1.0];

// The bits of the argument that says what a rank is divided by.
const BY_LOG_OF_LENGTH: i64 = 1;
const BY_LENGTH: i64 = 2;
const BY_DISTANCE_OF_COVERS: i64 = 4;
const BY_DISTINCT_WORDS: i64 = 8;
const BY_LOG_OF_DISTINCT_WORDS: i64 = 16;
const BY_ITSELF_PLUS_ONE: i64 = 32;

fn length(vector: &Vector<'_>) -> f64 {
    vector.words.iter().map(|it| it.positions.len().max(1)).sum::<usize>() as f64
}

/// Returns what a rank is divided by. The two kinds of rank differ in the last two arguments.
fn divisors(
    vector: &Vector<'_>,
    method: i64,
    log: fn(f64) -> f64,
    of_covers: f64,
) -> impl Iterator<Item = f64> {
    let distinct = vector.words.len() as f64;
    let all = [
        (BY_LOG_OF_LENGTH, log(length(vector) + 1.0)),
        (BY_LENGTH, length(vector)),
        (BY_DISTANCE_OF_COVERS, of_covers),
        (BY_DISTINCT_WORDS, distinct),
        (BY_LOG_OF_DISTINCT_WORDS, (distinct + 1.0).log2()),
    ];
    all.into_iter().filter(move |(bit, divisor)| method & bit != 0 && *divisor > 0.0).map(|it| it.1)
}

/// `ts_rank`, which goes by how often the lexemes occur, or by how near they are if all are required.
pub fn rank(weights: Weights, vector: &Vector<'_>, query: &Query, method: i64) -> f32 {
    if vector.words.is_empty() || query.items.is_empty() {
        return 0.0;
    }
    let mut operands: Vec<_> = query.operands().collect();
    operands.reverse();
    operands.sort_by(|a, b| a.lexeme.cmp(&b.lexeme));
    operands.dedup_by(|a, b| a.lexeme == b.lexeme);
    let rank = match query.items.last() {
        Some(Item::Join(Operator::And | Operator::Phrase(_))) if operands.len() > 1 => {
            by_nearness(weights, vector, &operands)
        }
        _ => by_frequency(weights, vector, &operands),
    };
    let rank = divisors(vector, method, f64::log2, 1.0)
        .fold(rank, |rank, by| (f64::from(rank) / by) as f32);
    if method & BY_ITSELF_PLUS_ONE != 0 { rank / (rank + 1.0) } else { rank }
}

fn by_frequency(weights: Weights, vector: &Vector<'_>, operands: &[&Operand]) -> f32 {
    /// The sum of the inverse squares of all natural numbers.
    const GREATEST_SUM: f64 = 1.644_934_066_85;
    let mut rank = 0.0f32;
    for word in operands.iter().flat_map(|operand| vector.find(operand)) {
        checkpoint();
        let stripped = word.positions.is_empty().then_some(0);
        // Each occurrence counts for less than the one before, except that the heaviest counts in full.
        let (mut sum, mut heaviest, mut its_share) = (0.0f32, -1.0f32, 0.0f32);
        for (number, weight) in
            (1u32..).zip(word.positions.iter().map(|it| it.weight).chain(stripped))
        {
            let weight = weights[usize::from(weight)];
            let share = weight / (number * number) as f32;
            sum += share;
            if weight > heaviest {
                (heaviest, its_share) = (weight, share);
            }
        }
        rank = (f64::from(rank) + f64::from(heaviest + sum - its_share) / GREATEST_SUM) as f32;
    }
    rank / operands.len() as f32
}

fn by_nearness(weights: Weights, vector: &Vector<'_>, operands: &[&Operand]) -> f32 {
    fn or_last(positions: &[Position]) -> &[Position] {
        if positions.is_empty() { &[Position { place: MAX_PLACE, weight: 0 }] } else { positions }
    }
    let nearness = |distance: u16| match distance {
        1..=100 => (1.0 / (1.005 + 0.05 * (f64::from(distance) / 1.5 - 2.0).exp())) as f32,
        _ => 1e-30,
    };
    let (mut rank, mut earlier) = (None::<f32>, Vec::<&[Position]>::new());
    for words in operands.iter().map(|operand| vector.find(operand)) {
        for (own, other) in
            words.iter().flat_map(|it| earlier.iter().map(move |other| (&it.positions, *other)))
        {
            checkpoint();
            for (a, b) in
                or_last(own).iter().flat_map(|a| or_last(other).iter().map(move |b| (a, b)))
            {
                if a.place == b.place && !own.is_empty() && !other.is_empty() {
                    continue;
                }
                let weight = weights[usize::from(a.weight)] * weights[usize::from(b.weight)];
                let pair = (weight * nearness(a.place.abs_diff(b.place))).sqrt();
                let either =
                    |rank: f32| (1.0 - (1.0 - f64::from(rank)) * (1.0 - f64::from(pair))) as f32;
                rank = Some(rank.map_or(pair, either));
            }
        }
        earlier.extend(words.last().map(|word| &word.positions[..]));
    }
    rank.unwrap_or(1e-20)
}

/// `ts_rank_cd`, which sums over the covers: the shortest stretches of the document that match.
pub fn rank_by_covers(weights: Weights, vector: &Vector<'_>, query: &Query, method: i64) -> f32 {
    let mut found: Vec<(Position, &str)> = Vec::new();
    for operand in query.operands() {
        for word in vector.find(operand) {
            checkpoint();
            found.extend(
                word.positions
                    .iter()
                    .filter(|it| operand.accepts(**it))
                    .map(|it| (*it, &*word.lexeme)),
            );
        }
    }
    crate::gin::sort_distinct(&mut found);
    let holds = |stretch: &[(Position, &str)]| {
        query.holds(|operand| {
            let own =
                stretch.iter().filter(|(at, lexeme)| operand.accepts(*at) && operand.names(lexeme));
            Some(own.map(|(at, _)| at.place.into()).collect())
        })
    };
    let (mut rank, mut middles, mut from) = (0.0, Vec::new(), 0);
    while let Some(more) =
        query.shortest(found.len() - from, |more| holds(&found[from..=from + more]))
    {
        let last = from + more;
        let first =
            last - query.shortest(more, |back| holds(&found[last - back..=last])).unwrap_or(more);
        let cover = &found[first..=last];
        let (begin, end) = (found[first].0.place, found[last].0.place);
        let inverses: f64 =
            cover.iter().map(|(at, _)| 1.0 / f64::from(weights[usize::from(at.weight)])).sum();
        let other_words =
            usize::from(end - begin).checked_sub(last - first).unwrap_or((last - first) / 2);
        rank += cover.len() as f64 / inverses / (1 + other_words) as f64;
        middles.push(f64::from(begin + end) / 2.0);
        from = first + 1;
    }
    let closeness: f64 =
        middles.windows(2).filter(|it| it[1] > it[0]).map(|it| 1.0 / (it[1] - it[0])).sum();
    let of_covers = if closeness > 0.0 { middles.len() as f64 / closeness } else { 1.0 };
    let rank = divisors(vector, method, f64::ln, of_covers).fold(rank, |rank, by| rank / by);
    (if method & BY_ITSELF_PLUS_ONE != 0 { rank / (rank + 1.0) } else { rank }) as f32
}
