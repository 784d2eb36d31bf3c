//! Farepath's requests, drawn as `pay.pgbench` and `lookup.pgbench` draw them.

use std::sync::Arc;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::args::{Hot, MAX_CLIENTS};
use super::keys::Keys;
use super::lag::Sampler;
use super::ledger::Ledger;
use crate::client::{Connection, Reply, ServerError};

pub(super) const RIDER_BASE: i64 = 100_000_000;
pub(super) const DRIVER_BASE: i64 = 1000;
pub(super) const KEYS_PER_RUN: i64 = 100_000_000 * MAX_CLIENTS;
/// Every 50th call repeats the one before it, as a client's retry would.
pub(super) const REPEAT_EVERY: i64 = 50;
const OVERLOADED: &str = "53000";

/// One client's source of requests, and judge of their replies.
pub(super) trait Workload {
    type Request;

    fn statements(&self) -> &'static [&'static str];
    fn next(&mut self) -> Self::Request;
    /// Queues the request's next call.
    fn send(&self, request: &Self::Request, connection: &mut Connection);
    fn judge(&mut self, request: &mut Self::Request, reply: Reply, now: Instant) -> Verdict;
    /// The request will be sent again from its beginning, and its outcome so far is unknown.
    fn restart(&mut self, _request: &mut Self::Request) {}
    /// The run ended before the request was answered.
    fn abandon(&mut self, _request: Self::Request) {}
}

pub(super) enum Verdict {
    Done,
    /// Answered, but it repeated an earlier request.
    Repeated,
    /// The request has another call to make.
    Continue,
    Refused {
        retry: bool,
    },
    Failed(String),
}

fn zipfian_city(random: &mut SmallRng) -> i64 {
    static CUMULATIVE: LazyLock<Vec<f64>> = LazyLock::new(|| {
        let add = |sum: &mut f64, rank| {
            *sum += f64::from(rank).powf(-1.01);
            Some(*sum)
        };
        (1..=50).scan(0.0, add).collect()
    });
    let point = random.random::<f64>() * CUMULATIVE[49];
    1 + CUMULATIVE.partition_point(|&sum| sum < point) as i64
}

#[derive(Clone, Copy, Default)]
pub(super) struct Payment {
    pub id: i64,
    pub rider: i64,
    pub driver: i64,
    city: i64,
    pub fare: i64,
}

pub(super) struct PaymentRequest {
    payment: Payment,
    repeat: bool,
    /// An earlier attempt may have posted it.
    retried: bool,
    step: Step,
}

enum Step {
    Procedure,
    Begin,
    InsertPayment,
    InsertEntries,
    DebitRider,
    CreditDriver,
    CreditCity,
    Commit { posted: bool },
    Rollback(ServerError),
}

pub(super) struct Payer {
    mix: Mix,
    client: i64,
    calls: i64,
    last: Payment,
    last_acknowledged: i64,
    last_given_up: i64,
    random: SmallRng,
}

/// What all of a run's payers share.
#[derive(Clone)]
pub(super) struct Mix {
    pub run: i64,
    pub keys: Keys,
    pub riders: i64,
    pub hot: Hot,
    pub statements: bool,
    pub give_up: bool,
    pub ledger: Arc<Ledger>,
    pub sampler: Option<Arc<Sampler>>,
}

impl Payer {
    pub(super) fn new(mix: Mix, client: usize) -> Self {
        let (last, random) = (Payment::default(), SmallRng::from_os_rng());
        Self {
            mix,
            client: client as i64,
            calls: 0,
            last,
            last_acknowledged: -1,
            last_given_up: -1,
            random,
        }
    }

    fn draw(&mut self) -> Payment {
        let (random, drivers) = (&mut self.random, self.mix.riders / 10);
        let (drivers, city) = match self.mix.hot {
            Hot::Cities => (drivers, zipfian_city(random)),
            Hot::One => (drivers, 1),
            // Apart from the paid drivers, so that accounts are still locked in one order.
            Hot::None => {
                (drivers / 2, DRIVER_BASE + random.random_range(drivers / 2 + 1..=drivers))
            }
        };
        Payment {
            id: self.mix.keys.of_call(self.mix.run, self.client, self.calls),
            rider: RIDER_BASE + random.random_range(1..=self.mix.riders),
            driver: DRIVER_BASE + random.random_range(1..=drivers),
            city,
            fare: random.random_range(500..=6000),
        }
    }

    fn first_step(&self) -> Step {
        if self.mix.statements { Step::Begin } else { Step::Procedure }
    }

    fn refused(&mut self, request: &mut PaymentRequest, error: &ServerError) -> Verdict {
        // Only a payment that certainly never ran, so that the ledger can be held to its absence.
        if self.mix.give_up && !request.retried && error.code == OVERLOADED {
            self.last_given_up = if request.repeat { -1 } else { request.payment.id };
            return Verdict::Refused { retry: false };
        }
        self.restart(request);
        if error.is_transient() {
            return Verdict::Refused { retry: true };
        }
        Verdict::Failed(format!("payment {}: {error}", request.payment.id))
    }

    fn acknowledged(&mut self, request: &PaymentRequest, posted: bool, now: Instant) -> Verdict {
        let id = request.payment.id;
        if request.repeat && id != self.last_given_up {
            if posted && self.last_acknowledged == id {
                return Verdict::Failed(format!(
                    "payment {id} was acknowledged, then posted again"
                ));
            }
            return Verdict::Repeated;
        }
        if !posted && !request.retried {
            return Verdict::Failed(format!("payment {id} was already there; use a new --run"));
        }
        self.last_acknowledged = id;
        self.mix.ledger.acknowledge(&request.payment);
        if let Some(sampler) = &self.mix.sampler {
            sampler.offer(id, now);
        }
        Verdict::Done
    }
}

impl Workload for Payer {
    type Request = PaymentRequest;

    fn statements(&self) -> &'static [&'static str] {
        if !self.mix.statements {
            return &["SELECT pay_ride($1, $2, $3, $4, $5)"];
        }
        &[
            "BEGIN",
            "INSERT INTO payments (id, rider, driver, fare) VALUES ($1, $2, $3, $4) \
             ON CONFLICT DO NOTHING",
            "INSERT INTO entries VALUES ($2, $1, $3), ($4, $1, $5), ($6, $1, $7)",
            "UPDATE accounts SET balance = balance + $2 WHERE id = $1",
            "COMMIT",
            "ROLLBACK",
        ]
    }

    fn next(&mut self) -> PaymentRequest {
        self.calls += 1;
        let repeat = self.calls % REPEAT_EVERY == 0;
        if !repeat {
            self.last = self.draw();
            self.mix.ledger.sent.fetch_add(1, Relaxed);
        }
        PaymentRequest { payment: self.last, repeat, retried: false, step: self.first_step() }
    }

    fn send(&self, request: &PaymentRequest, connection: &mut Connection) {
        let Payment { id, rider, driver, city, fare } = request.payment;
        let fee = fare / 5;
        match request.step {
            Step::Procedure => connection.call(0, &[id, rider, driver, city, fare]),
            Step::Begin => connection.call(0, &[]),
            Step::InsertPayment => connection.call(1, &[id, rider, driver, fare]),
            Step::InsertEntries => {
                connection.call(2, &[id, rider, -fare, driver, fare - fee, city, fee]);
            }
            Step::DebitRider => connection.call(3, &[rider, -fare]),
            Step::CreditDriver => connection.call(3, &[driver, fare - fee]),
            Step::CreditCity => connection.call(3, &[city, fee]),
            Step::Commit { .. } => connection.call(4, &[]),
            Step::Rollback(_) => connection.call(5, &[]),
        }
    }

    fn judge(&mut self, request: &mut PaymentRequest, reply: Reply, now: Instant) -> Verdict {
        request.step = match (&request.step, reply.error) {
            (Step::Rollback(error), _) => {
                let error = error.clone();
                return self.refused(request, &error);
            }
            (Step::Procedure | Step::Commit { .. }, Some(error)) => {
                return self.refused(request, &error);
            }
            (_, Some(error)) => Step::Rollback(error),
            (Step::Procedure, None) => {
                return self.acknowledged(request, reply.first_byte == Some(b't'), now);
            }
            (&Step::Commit { posted }, None) => return self.acknowledged(request, posted, now),
            (Step::Begin, None) => Step::InsertPayment,
            (Step::InsertPayment, None) if reply.rows == 0 => Step::Commit { posted: false },
            (Step::InsertPayment, None) => Step::InsertEntries,
            (Step::InsertEntries, None) => Step::DebitRider,
            (Step::DebitRider, None) => Step::CreditDriver,
            (Step::CreditDriver, None) => Step::CreditCity,
            (Step::CreditCity, None) => Step::Commit { posted: true },
        };
        Verdict::Continue
    }

    fn restart(&mut self, request: &mut PaymentRequest) {
        request.retried = true;
        request.step = self.first_step();
    }

    fn abandon(&mut self, request: PaymentRequest) {
        if !request.repeat {
            self.mix.ledger.unknown.lock().push(request.payment.id);
        }
    }
}

pub(super) struct Reader {
    riders: i64,
    random: SmallRng,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Lookup {
    Balance { rider: i64 },
    Fare { city: i64, product: i64 },
    Entries { driver: i64 },
}

impl Reader {
    pub(super) fn new(riders: i64) -> Self {
        Self { riders, random: SmallRng::from_os_rng() }
    }
}

impl Workload for Reader {
    type Request = Lookup;

    fn statements(&self) -> &'static [&'static str] {
        &[
            "SELECT balance FROM accounts WHERE id = $1",
            "SELECT base, per_km FROM fares WHERE city = $1 AND product = $2",
            "SELECT payment, amount FROM entries WHERE account = $1 ORDER BY payment DESC LIMIT 10",
        ]
    }

    fn next(&mut self) -> Lookup {
        let random = &mut self.random;
        match random.random_range(1..=10) {
            ..=7 => Lookup::Balance { rider: RIDER_BASE + random.random_range(1..=self.riders) },
            8..=9 => {
                Lookup::Fare { city: zipfian_city(random), product: random.random_range(1..=8) }
            }
            _ => {
                Lookup::Entries { driver: DRIVER_BASE + random.random_range(1..=self.riders / 10) }
            }
        }
    }

    fn send(&self, lookup: &Lookup, connection: &mut Connection) {
        match *lookup {
            Lookup::Balance { rider } => connection.call(0, &[rider]),
            Lookup::Fare { city, product } => connection.call(1, &[city, product]),
            Lookup::Entries { driver } => connection.call(2, &[driver]),
        }
    }

    fn judge(&mut self, lookup: &mut Lookup, reply: Reply, _: Instant) -> Verdict {
        match (reply.error, *lookup, reply.rows) {
            (Some(error), ..) if error.is_transient() => Verdict::Refused { retry: false },
            (Some(error), ..) => Verdict::Failed(format!("{lookup:?}: {error}")),
            (None, _, 1) | (None, Lookup::Entries { .. }, ..=10) => Verdict::Done,
            (None, _, rows) => Verdict::Failed(format!("{lookup:?} found {rows} rows")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_city_is_in_about_22_percent_of_payments() {
        let mut random = SmallRng::seed_from_u64(1);
        let cities: Vec<_> = (0..100_000).map(|_| zipfian_city(&mut random)).collect();
        assert!(cities.iter().all(|city| (1..=50).contains(city)));
        assert!((22_000..23_500).contains(&cities.iter().filter(|&&city| city == 1).count()));
    }
}
