//! Runs a range of seeds, shared among lanes that each have servers of their own.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use anyhow::{Context, Result};
use parking_lot::Mutex;

use crate::check::{Verdict, judge};
use crate::generate::generate;
use crate::run::Runner;
use crate::shrink::shrink;

/// Runs one schedule at a time. Two cannot share a server, as they give their objects the same
/// names.
pub struct Lane {
    pub subject: String,
    pub postgres: Option<String>,
}

pub struct Campaign {
    /// The seeds that no lane has taken yet.
    seeds: Mutex<Range<u64>>,
    /// The seeds that are multiples of this are also run on PostgreSQL.
    compare_every: u64,
    /// How many failures of each rule are shrunk and reported. The rest are only counted.
    reports_per_rule: usize,
    pub tally: Mutex<Tally>,
}

#[derive(Default)]
pub struct Tally {
    pub schedules: usize,
    requests: usize,
    waited: usize,
    failed: usize,
    replayed_serially: usize,
    pub compared: usize,
    compared_requests: usize,
    agreed_requests: usize,
    divergences: BTreeMap<&'static str, usize>,
    /// The seeds that broke each rule.
    pub failures: BTreeMap<&'static str, Vec<u64>>,
}

impl Campaign {
    pub fn new(seeds: Range<u64>, compare_every: u64, reports_per_rule: usize) -> Campaign {
        Campaign { seeds: seeds.into(), compare_every, reports_per_rule, tally: Mutex::default() }
    }

    /// Makes each lane return after the schedule that it is running.
    pub fn stop(&self) {
        *self.seeds.lock() = 0..0;
    }

    /// Runs schedules until no seed is left, and hands each failure's report to `report`.
    pub async fn work(&self, lane: &Lane, report: impl Fn(String)) -> Result<()> {
        let mut subject = Runner::connect(&lane.subject).await?;
        let mut postgres = match &lane.postgres {
            Some(dsn) => Some(Runner::connect(dsn).await?),
            None => None,
        };
        loop {
            let Some(seed) = self.seeds.lock().next() else { return Ok(()) };
            let compared = postgres.as_mut().filter(|_| seed.is_multiple_of(self.compare_every));
            match self.try_seed(seed, &mut subject, compared).await {
                Ok(None) => {}
                Ok(Some(verdict)) => report(format!("# Seed {seed}\n{}", verdict.report())),
                Err(error) => {
                    self.tally.lock().failures.entry("server-failed").or_default().push(seed);
                    report(format!("# Seed {seed}\nserver-failed\n{error:#}\n"));
                    subject.reconnect().await.with_context(|| format!("after seed {seed}"))?;
                    if let Some(postgres) = &mut postgres {
                        postgres.reconnect().await?;
                    }
                }
            }
        }
    }

    /// Returns the verdict if it is one to report.
    async fn try_seed(
        &self,
        seed: u64,
        subject: &mut Runner,
        mut postgres: Option<&mut Runner>,
    ) -> Result<Option<Verdict>> {
        let steps = generate(seed);
        let verdict = judge(&steps, subject, postgres.as_deref_mut()).await?;
        let failures = self.tally.lock().add(seed, &verdict, postgres.is_some());
        if !(1..=self.reports_per_rule).contains(&failures) {
            return Ok(None);
        }
        // Shrinking can be slow, and a run that is killed meanwhile must not lose the seed.
        eprintln!("Shrinking seed {seed}");
        shrink(steps, verdict, subject, postgres).await.map(Some)
    }
}

impl Tally {
    /// Returns how many schedules have now broken the rule that this one broke, or zero.
    fn add(&mut self, seed: u64, verdict: &Verdict, compared: bool) -> usize {
        let requests = &verdict.requests;
        self.schedules += 1;
        self.requests += requests.len();
        self.waited += requests.iter().filter(|it| it.waited()).count();
        self.failed += requests.iter().filter(|it| it.answer.error.is_some()).count();
        self.replayed_serially += usize::from(verdict.replayed_serially);
        if compared {
            self.compared += 1;
            self.compared_requests += requests.len();
            self.agreed_requests += verdict.agreed;
        }
        if let Some(reason) = verdict.divergence {
            *self.divergences.entry(reason).or_default() += 1;
        }
        let Some(violation) = &verdict.violation else { return 0 };
        let seeds = self.failures.entry(violation.rule).or_default();
        seeds.push(seed);
        seeds.len()
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Tally { schedules, requests, waited, failed, compared, .. } = self;
        writeln!(
            f,
            "{schedules} schedules of {requests} requests: {waited} waited, {failed} failed"
        )?;
        writeln!(f, "{} were replayed serially", self.replayed_serially)?;
        writeln!(
            f,
            "{compared} were compared with PostgreSQL, which agreed on {} of their {} requests",
            self.agreed_requests, self.compared_requests
        )?;
        for (reason, count) in &self.divergences {
            writeln!(f, "  {count} comparisons ended early: {reason}")?;
        }
        for (rule, seeds) in &self.failures {
            let mut seeds = seeds.clone();
            seeds.sort_unstable();
            let first = &seeds[..seeds.len().min(8)];
            writeln!(f, "FAILED {rule}: {} schedules, first seeds {first:?}", seeds.len())?;
        }
        if self.failures.is_empty() {
            writeln!(f, "No rule was broken")?;
        }
        Ok(())
    }
}
