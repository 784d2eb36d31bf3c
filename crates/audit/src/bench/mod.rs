//! `ledgerline bench`: loads Farepath into anything that speaks the PostgreSQL protocol, drives
//! it, and then checks the ledger against what was acknowledged.

mod args;
mod delay;
mod driver;
mod history;
mod keys;
mod lag;
mod ledger;
mod load;
mod locator;
mod progress;
mod report;
mod schedule;
mod tally;
mod workload;

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;

pub use args::{Args, Check, Hot};
pub use keys::Keys;
pub use ledger::{Comparison, Ledger, Totals};
pub use load::load;
pub use locator::Locator;
pub use report::{Period, Report};
pub use tally::Figures;

use crate::client::{Error, Target};
use driver::{Crowd, Route};
use lag::Sampler;
use tally::{Meter, Tally};
use workload::{Mix, Payer, REPEAT_EVERY, Reader, Workload};

const SECOND: Duration = Duration::from_secs(1);
const WINDOW_SECONDS: u64 = 10;
/// A second. That keeps a thread about half busy; more threads would wake for fewer calls each, and
/// take a quarter more of a machine that they may share with the database.
const CALLS_PER_THREAD: f64 = 22_000.0;
/// A payment takes this many statements with `--statements`, from `BEGIN` to `COMMIT`.
const STATEMENTS_PER_PAYMENT: f64 = 7.0;
/// Lets every thread hear of the start before it comes.
const START_DELAY: Duration = Duration::from_millis(20);

/// A view of a run while it goes on.
#[derive(Default)]
pub struct Live {
    pub ledger: Arc<Ledger>,
    last_second: Mutex<Period>,
    ticked: Notify,
    stop: Notify,
}

impl Live {
    pub async fn next_second(&self) -> Period {
        self.ticked.notified().await;
        self.last_second.lock().clone()
    }

    /// Ends the run early. It still settles what is in flight, and checks the ledger.
    pub fn stop(&self) {
        self.stop.notify_one();
    }
}

/// Loads what is missing, runs, and checks. `None` if there was only loading to do.
pub async fn run(args: &Args, live: &Live) -> Result<Option<Report>, Error> {
    let no_target = || Error::Setup("say where to connect, with --dir or --dsn".into());
    let target = match &args.target {
        Some(target) => target.clone(),
        None => Target::parse(args.dsn.as_ref().ok_or_else(no_target)?, args.authority.as_deref())?,
    };
    let database = Locator::start(target);
    let riders = load::prepare(&database, args).await?;
    if args.seconds == 0 {
        return Ok(None);
    }
    let run = args.keys.choose_run(args.run, &database).await?;
    let mix = Mix {
        run,
        keys: args.keys,
        riders,
        hot: args.hot,
        statements: args.statements,
        give_up: args.give_up,
        ledger: live.ledger.clone(),
        sampler: args.lag.then(|| Arc::new(Sampler::new())),
    };
    let mut report =
        Drivers::connect(args, &database, &mix).await?.measure(args, &mix, live).await?;
    if args.clients > 0 {
        let mut comparison = live.ledger.compare(&database, args.keys, run).await?;
        comparison.totals = match args.check {
            Check::Ledger => Some(Totals::read(&database).await?),
            Check::Recent => Some(Totals::read_recent(&database, args.keys).await?),
            Check::Payments => None,
        };
        report.ledger = Some(comparison);
    }
    Ok(Some(report))
}

/// Payments, look-ups and lag, each if it is measured.
type Kinds<T> = [Option<T>; 3];

/// The threads that make the load.
struct Drivers {
    meters: Kinds<Arc<Meter>>,
    span: watch::Sender<Option<(Instant, Instant)>>,
    threads: JoinSet<Result<(), Error>>,
    _probes: JoinSet<()>,
}

impl Drivers {
    async fn connect(args: &Args, database: &Locator, mix: &Mix) -> Result<Self, Error> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        // Distant clients make many calls that cost the database little, and a quarter of the
        // machine could not make them as fast as the rest can answer.
        let share =
            if args.delay_us.is_some() { (3 * cores).div_ceil(8) } else { cores.div_ceil(4) };
        let most_threads = args.threads.map_or(share, |threads| threads as usize);
        let (span, (ready, mut readiness)) = (watch::Sender::new(None), mpsc::unbounded_channel());
        let crowd = |route, clients: u32, pipeline: u32, rate: Option<f64>| {
            let pays = matches!(route, Route::Writer(_));
            let calls = if pays && args.statements { STATEMENTS_PER_PAYMENT } else { 1.0 };
            let needed =
                rate.filter(|_| args.threads.is_none()).map(|it| it * calls / CALLS_PER_THREAD);
            let needed = needed.map_or(most_threads, |threads| (threads.ceil() as usize).max(1));
            let threads = most_threads.min(needed).min(clients as usize);
            Arc::new(Crowd {
                target: database.target.clone(),
                route,
                clients: clients as usize,
                threads,
                pipeline: pipeline as usize,
                rate,
                delay: args.delay_us.filter(|_| pays).map(Duration::from_micros),
                meter: Arc::new(Meter::new(threads)),
                span: span.subscribe(),
                ready: ready.clone(),
            })
        };
        let (mut meters, mut threads, mut probes) =
            (Kinds::default(), JoinSet::new(), JoinSet::new());
        if args.clients > 0 {
            let with_repeats = REPEAT_EVERY as f64 / (REPEAT_EVERY - 1) as f64;
            let rate = args.rate.map(|rate| f64::from(rate) * with_repeats);
            let payers =
                crowd(Route::Writer(database.writer.clone()), args.clients, args.pipeline, rate);
            let mix = mix.clone();
            meters[0] =
                Some(launch(payers, &mut threads, move |client| Payer::new(mix.clone(), client)));
        }
        if let Some(rate) = args.lookup_rate {
            let route = Route::Replicas(replicas(args, database)?);
            let readers =
                crowd(route, args.lookup_clients, args.lookup_pipeline, Some(rate.into()));
            let riders = mix.riders;
            meters[1] = Some(launch(readers, &mut threads, move |_| Reader::new(riders)));
        }
        if let Some(sampler) = &mix.sampler {
            let meter = meters[2].insert(Arc::new(Meter::new(1)));
            for replica in replicas(args, database)? {
                probes.spawn(sampler.clone().watch(
                    database.target.clone(),
                    replica,
                    meter.clone(),
                ));
            }
        }
        for _ in 0..threads.len() {
            readiness.recv().await.expect("a sender is still held")?;
        }
        Ok(Self { meters, span, threads, _probes: probes })
    }

    async fn measure(mut self, args: &Args, mix: &Mix, live: &Live) -> Result<Report, Error> {
        let unix_now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let delay = Duration::from_secs(args.start_at.unwrap_or(0))
            .saturating_sub(unix_now)
            .max(START_DELAY);
        let start = Instant::now() + delay;
        let mut seconds = args.warmup + args.seconds;
        let at = |second: u64| start + Duration::from_secs(second);
        self.meters.iter().flatten().for_each(|meter| meter.begin(start));
        self.span.send_replace(Some((start, at(seconds))));

        let zero: Kinds<Tally> =
            self.meters.each_ref().map(|it| it.as_ref().map(|_| Tally::default()));
        let (mut overall, mut window, mut window_start) = (zero.clone(), zero.clone(), 0);
        let (mut timeline, mut windows) = (Vec::new(), Vec::new());
        if !args.quiet {
            eprintln!("{}", period(&zero, 0, 1).heading());
        }
        let mut second = 0;
        while second < seconds {
            tokio::select! {
                () = tokio::time::sleep_until(at(second + 1).into()) => second += 1,
                () = live.stop.notified() => {
                    seconds = second + 1;
                    self.span.send_replace(Some((start, at(seconds))));
                    continue;
                }
            }
            let tallies = self.collect(at(second));
            timeline.push(one_second(&tallies, second, args.histograms));
            *live.last_second.lock() = period(&tallies, second, 1);
            live.ticked.notify_one();
            add(&mut window, &tallies);
            if second > args.warmup {
                add(&mut overall, &tallies);
            }
            if second - window_start == WINDOW_SECONDS || second == args.warmup || second == seconds
            {
                let figures = period(&window, second, second - window_start);
                if !args.quiet {
                    eprintln!("{}", figures.line(&format!("{second} s")));
                }
                windows.extend((second > args.warmup).then_some(figures));
                (window, window_start) = (zero.clone(), second);
            }
        }
        while let Some(outcome) = self.threads.join_next().await {
            outcome.expect("a client thread panicked")?;
        }
        // What was answered after the end counts in the waits, but not in the rate.
        let mut late = self.collect(at(seconds));
        late.iter_mut().flatten().for_each(|tally| tally.done = 0);
        add(&mut overall, &late);
        Ok(Report {
            settings: args.clone(),
            run: mix.run,
            riders: mix.riders,
            started_unix: (unix_now + delay).as_secs_f64(),
            overall: period(&overall, seconds, seconds.saturating_sub(args.warmup)),
            worst_window: windows.iter().max_by(|a, b| a.p99_ms().total_cmp(&b.p99_ms())).cloned(),
            windows,
            timeline,
            ledger: None,
            failure: self.meters.iter().flatten().find_map(|it| it.first_failure.lock().take()),
        })
    }

    fn collect(&self, now: Instant) -> Kinds<Tally> {
        self.meters.each_ref().map(|meter| meter.as_ref().map(|meter| meter.collect(now)))
    }
}

/// Gives each of a crowd's threads a runtime of its own, so that no request crosses threads.
fn launch<W: Workload + 'static>(
    crowd: Arc<Crowd>,
    threads: &mut JoinSet<Result<(), Error>>,
    workload: impl Fn(usize) -> W + Clone + Send + 'static,
) -> Arc<Meter> {
    for thread in 0..crowd.threads {
        let (crowd, workload) = (crowd.clone(), workload.clone());
        threads.spawn_blocking(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(crowd.run(thread, workload))
        });
    }
    crowd.meter.clone()
}

fn replicas(args: &Args, database: &Locator) -> Result<Vec<String>, Error> {
    if !args.replicas.is_empty() {
        return Ok(args.replicas.clone());
    }
    let mut hosts = database.target.addresses.clone();
    hosts.remove(database.writer.borrow().unwrap_or(0));
    if hosts.is_empty() {
        return Err(Error::Setup("there are no replicas; name some with --replicas".into()));
    }
    Ok(hosts)
}

fn add(sums: &mut Kinds<Tally>, tallies: &Kinds<Tally>) {
    sums.iter_mut().flatten().zip(tallies.iter().flatten()).for_each(|(sum, tally)| sum.add(tally));
}

fn period(tallies: &Kinds<Tally>, until: u64, seconds: u64) -> Period {
    let figures = |tally: &Option<Tally>| Some(tally.as_ref()?.figures(SECOND * seconds as u32));
    let [payments, lookups, lag] = tallies.each_ref().map(figures);
    Period { until, payments, lookups, lag }
}

fn one_second(tallies: &Kinds<Tally>, until: u64, with_histograms: bool) -> Period {
    let mut second = period(tallies, until, 1);
    let figures = [&mut second.payments, &mut second.lookups, &mut second.lag];
    for (figures, tally) in figures.into_iter().flatten().zip(tallies.iter().flatten()) {
        if with_histograms {
            figures.histogram.extend(tally.histogram());
        }
    }
    second
}
