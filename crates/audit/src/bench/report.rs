//! A run's results, for people and as JSON.

use std::fmt;

use serde::Serialize;

use super::args::Args;
use super::ledger::Comparison;
use super::tally::Figures;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Period {
    /// Seconds from the start of the run, warm-up included, to the end of this period.
    pub until: u64,
    pub payments: Option<Figures>,
    pub lookups: Option<Figures>,
    /// The time from a payment's acknowledgment until a replica showed it, over all replicas.
    pub lag: Option<Figures>,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub settings: Args,
    pub run: i64,
    pub riders: i64,
    pub started_unix: f64,
    pub overall: Period,
    /// The window with the highest p99.
    pub worst_window: Option<Period>,
    /// The figures for each 10 s of the run.
    pub windows: Vec<Period>,
    /// The figures for each second of the run.
    pub timeline: Vec<Period>,
    pub ledger: Option<Comparison>,
    /// The first wrong answer, or error that a retry would not cure.
    pub failure: Option<String>,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.failure.is_none() && self.ledger.as_ref().is_none_or(Comparison::agrees)
    }
}

impl Period {
    pub(super) fn heading(&self) -> String {
        let mut text = format!("{:>8}", "");
        if self.payments.is_some() {
            text += "  payments/s   p50 ms   p99 ms p99.9 ms stall ms  refused";
        }
        if self.lookups.is_some() {
            text += " | look-ups/s   p50 ms   p99 ms  refused";
        }
        if self.lag.is_some() {
            text += " |  lag p50  lag p99";
        }
        text
    }

    pub(super) fn line(&self, label: &str) -> String {
        let mut text = format!("{label:>8}");
        if let Some(it) = &self.payments {
            text += &format!(
                " {:>11} {:>8.2} {:>8.2} {:>8.2} {:>8.1} {:>8}",
                it.per_second, it.p50_ms, it.p99_ms, it.p999_ms, it.longest_stall_ms, it.refused
            );
        }
        if let Some(it) = &self.lookups {
            text += &format!(
                " | {:>10} {:>8.2} {:>8.2} {:>8}",
                it.per_second, it.p50_ms, it.p99_ms, it.refused
            );
        }
        if let Some(it) = &self.lag {
            text += &format!(" | {:>8.2} {:>8.2}", it.p50_ms, it.p99_ms);
        }
        text
    }

    pub(super) fn p99_ms(&self) -> f64 {
        let figures = self.payments.as_ref().or(self.lookups.as_ref());
        figures.map_or(0.0, |it| if it.done == 0 { f64::MAX } else { it.p99_ms })
    }
}

/// The closing lines, which follow those that were printed every 10 s.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.settings.quiet {
            writeln!(f, "{}", self.overall.heading())?;
        }
        if let Some(worst) = self.worst_window.as_ref().filter(|_| self.windows.len() > 1) {
            writeln!(f, "{}", worst.line("worst"))?;
        }
        writeln!(f, "{}", self.overall.line("overall"))?;
        for (name, figures) in
            [("payments", &self.overall.payments), ("look-ups", &self.overall.lookups)]
        {
            if let Some(it) = figures.as_ref().filter(|it| it.unanswered + it.reconnects > 0) {
                writeln!(
                    f,
                    "{name}: {} unanswered at the end, {} reconnects",
                    it.unanswered, it.reconnects
                )?;
            }
        }
        if let Some(ledger) = &self.ledger {
            let verdict = if ledger.agrees() { "agrees" } else { "DIFFERS" };
            write!(
                f,
                "ledger {verdict}: {} acknowledged, {} found",
                ledger.acknowledged, ledger.found
            )?;
            if ledger.unknown > 0 {
                write!(f, ", {} of unknown outcome", ledger.unknown)?;
            }
            if !ledger.contents_agree {
                write!(f, ", with other contents")?;
            }
            if let Some(it) = ledger.totals {
                write!(
                    f,
                    "; {} in all, money made {}, broken payments {}, wrong balances {}",
                    it.payments, it.money_made, it.broken_payments, it.wrong_balances
                )?;
            }
            writeln!(f)?;
        }
        self.failure.iter().try_for_each(|failure| writeln!(f, "FAILED: {failure}"))
    }
}
