//! One node's metrics. There is no global registry, because the simulator runs many nodes in one
//! process. Asking twice for a name gives the same series, so a new epoch carries on the old counts.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

pub type Counter = prometheus_client::metrics::counter::Counter;
pub type Gauge = prometheus_client::metrics::gauge::Gauge;

type Labels = Vec<(&'static str, String)>;

/// Names are given without the `ledgerline_` prefix, and counters without `_total`. Look a series
/// up once and keep it: updating it is one atomic operation.
#[derive(Clone, Default)]
pub struct Metrics(Arc<Mutex<BTreeMap<&'static str, Family>>>);

#[derive(Clone)]
struct Family {
    help: &'static str,
    series: BTreeMap<Labels, Series>,
}

#[derive(Clone)]
enum Series {
    Counter(Counter),
    Gauge(Gauge),
    Sampled(Arc<dyn Fn() -> f64 + Send + Sync>),
    SampledCounter(Arc<dyn Fn() -> u64 + Send + Sync>),
    Histogram(Histogram),
    SampledHistogram(Arc<dyn Fn() -> Distribution + Send + Sync>),
}

impl Metrics {
    pub fn counter(&self, name: &'static str, help: &'static str) -> Counter {
        self.counter_with(name, help, &[])
    }

    pub fn counter_with(
        &self,
        name: &'static str,
        help: &'static str,
        labels: &[(&'static str, &str)],
    ) -> Counter {
        match self.series(name, help, labels, Series::Counter(Counter::default())) {
            Series::Counter(counter) => counter,
            _ => panic!("metric {name} is not a counter"),
        }
    }

    pub fn gauge(&self, name: &'static str, help: &'static str) -> Gauge {
        self.gauge_with(name, help, &[])
    }

    pub fn gauge_with(
        &self,
        name: &'static str,
        help: &'static str,
        labels: &[(&'static str, &str)],
    ) -> Gauge {
        match self.series(name, help, labels, Series::Gauge(Gauge::default())) {
            Series::Gauge(gauge) => gauge,
            _ => panic!("metric {name} is not a gauge"),
        }
    }

    /// Registers a gauge that is computed when it is scraped. It replaces any earlier one of that
    /// name.
    pub fn sampled(
        &self,
        name: &'static str,
        help: &'static str,
        sample: impl Fn() -> f64 + Send + Sync + 'static,
    ) {
        self.replace(name, help, Series::Sampled(Arc::new(sample)));
    }

    /// Registers a counter that is kept elsewhere.
    pub fn sampled_counter(
        &self,
        name: &'static str,
        help: &'static str,
        sample: impl Fn() -> u64 + Send + Sync + 'static,
    ) {
        self.replace(name, help, Series::SampledCounter(Arc::new(sample)));
    }

    /// Registers a histogram that is kept elsewhere.
    pub fn sampled_histogram(
        &self,
        name: &'static str,
        help: &'static str,
        sample: impl Fn() -> Distribution + Send + Sync + 'static,
    ) {
        self.replace(name, help, Series::SampledHistogram(Arc::new(sample)));
    }

    fn replace(&self, name: &'static str, help: &'static str, series: Series) {
        self.0.lock().insert(name, Family { help, series: [(Labels::new(), series)].into() });
    }

    /// Registers a distribution of durations. By convention its name ends in `_seconds`.
    pub fn histogram(&self, name: &'static str, help: &'static str) -> Histogram {
        self.histogram_with(name, help, &[])
    }

    pub fn histogram_with(
        &self,
        name: &'static str,
        help: &'static str,
        labels: &[(&'static str, &str)],
    ) -> Histogram {
        match self.series(name, help, labels, Series::Histogram(Histogram::default())) {
            Series::Histogram(histogram) => histogram,
            _ => panic!("metric {name} is not a histogram"),
        }
    }

    /// Returns the text that Prometheus scrapes.
    pub fn render(&self) -> String {
        let mut registry = Registry::with_prefix("ledgerline");
        registry.register_collector(Box::new(self.clone()));
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to a string cannot fail");
        text
    }

    /// Returns a copy of the families, so that sampling functions run without the registry's lock.
    fn families(&self) -> BTreeMap<&'static str, Family> {
        self.0.lock().clone()
    }

    fn series(
        &self,
        name: &'static str,
        help: &'static str,
        labels: &[(&'static str, &str)],
        new: Series,
    ) -> Series {
        let labels = labels.iter().map(|&(key, value)| (key, value.to_owned())).collect();
        let mut families = self.0.lock();
        let family = families.entry(name).or_insert(Family { help, series: BTreeMap::new() });
        family.series.entry(labels).or_insert(new).clone()
    }
}

impl fmt::Debug for Metrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.0.lock().keys()).finish()
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, family) in self.families() {
            let kind = match family.series.values().next() {
                Some(Series::Counter(_) | Series::SampledCounter(_)) => MetricType::Counter,
                Some(Series::Histogram(_) | Series::SampledHistogram(_)) => MetricType::Histogram,
                _ => MetricType::Gauge,
            };
            let mut encoder = encoder.encode_descriptor(name, family.help, None, kind)?;
            for (labels, series) in &family.series {
                if labels.is_empty() {
                    series.encode(&mut encoder)?;
                } else {
                    series.encode(&mut encoder.encode_family(labels)?)?;
                }
            }
        }
        Ok(())
    }
}

impl Series {
    fn encode(&self, encoder: &mut prometheus_client::encoding::MetricEncoder) -> fmt::Result {
        match self {
            Self::Counter(it) => encoder.encode_counter::<NoLabelSet, _, u64>(&it.get(), None),
            Self::Gauge(gauge) => encoder.encode_gauge(&gauge.get()),
            Self::Sampled(sample) => encoder.encode_gauge(&sample()),
            Self::SampledCounter(it) => encoder.encode_counter::<NoLabelSet, _, u64>(&it(), None),
            Self::Histogram(histogram) => histogram.distribution().encode(encoder),
            Self::SampledHistogram(sample) => sample().encode(encoder),
        }
    }
}

/// A reading of a histogram, in seconds.
pub struct Distribution {
    /// Each upper bound, with the count above the bound before it. The last bound is `f64::MAX`.
    pub buckets: Vec<(f64, u64)>,
    pub sum: f64,
}

impl Distribution {
    /// Estimates a quantile, taking each bucket to be evenly filled.
    pub fn quantile(&self, quantile: f64) -> Option<f64> {
        let mut rank = self.count() as f64 * quantile;
        let mut low = 0.0;
        for &(high, count) in &self.buckets {
            if count > 0 && rank <= count as f64 {
                let width = if high == f64::MAX { 0.0 } else { high - low };
                return Some(low + width * rank / count as f64);
            }
            rank -= count as f64;
            low = high;
        }
        None
    }

    /// Returns what was recorded after an earlier reading of the same histogram.
    pub fn since(&self, earlier: &Self) -> Self {
        let pairs = self.buckets.iter().zip(&earlier.buckets);
        let buckets = pairs.map(|(now, earlier)| (now.0, now.1 - earlier.1)).collect();
        Self { buckets, sum: self.sum - earlier.sum }
    }

    pub fn count(&self) -> u64 {
        self.buckets.iter().map(|bucket| bucket.1).sum()
    }

    fn encode(&self, encoder: &mut prometheus_client::encoding::MetricEncoder) -> fmt::Result {
        encoder.encode_histogram::<NoLabelSet>(self.sum, self.count(), &self.buckets, None)
    }
}

/// Two buckets for each doubling, from 24 µs to 17 s, and one for the rest.
const BUCKETS: usize = 41;
const SMALLEST_POWER: u32 = 4;

/// Durations, recorded without a lock.
#[derive(Clone, Default)]
pub struct Histogram(Arc<Buckets>);

struct Buckets {
    counts: [AtomicU64; BUCKETS],
    micros: AtomicU64,
}

impl Default for Buckets {
    fn default() -> Self {
        Self { counts: [const { AtomicU64::new(0) }; BUCKETS], micros: AtomicU64::new(0) }
    }
}

impl Histogram {
    pub fn observe(&self, duration: Duration) {
        self.observe_many(duration, 1);
    }

    /// Records `count` waits of the same length, such as those of one batch's commits.
    pub fn observe_many(&self, duration: Duration, count: u64) {
        let micros = duration.as_micros() as u64;
        let floored = micros.max(1 << SMALLEST_POWER);
        let power = floored.ilog2();
        let bucket = 2 * (power - SMALLEST_POWER) as usize + (floored >> (power - 1) & 1) as usize;
        self.0.counts[bucket.min(BUCKETS - 1)].fetch_add(count, Relaxed);
        self.0.micros.fetch_add(micros.wrapping_mul(count), Relaxed);
    }

    pub fn distribution(&self) -> Distribution {
        let bucket = |at| (upper_bound(at), self.0.counts[at].load(Relaxed));
        let sum = self.0.micros.load(Relaxed) as f64 / 1e6;
        Distribution { buckets: (0..BUCKETS).map(bucket).collect(), sum }
    }
}

fn upper_bound(bucket: usize) -> f64 {
    if bucket == BUCKETS - 1 {
        return f64::MAX;
    }
    let half = 1_u64 << (SMALLEST_POWER as usize + bucket / 2 - 1);
    (half * (3 + bucket as u64 % 2)) as f64 / 1e6
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_asked_for_twice_is_one_series() {
        let metrics = Metrics::default();
        metrics.counter("commits", "Commits").inc();
        metrics.counter("commits", "Commits").inc();
        metrics.gauge_with("groups", "Groups", &[("copies", "6")]).set(400);
        let text = metrics.render();
        assert!(text.contains("ledgerline_commits_total 2\n"), "{text}");
        assert!(text.contains("ledgerline_groups{copies=\"6\"} 400\n"), "{text}");
    }

    #[test]
    fn a_quantile_lies_in_the_bucket_of_the_true_one() {
        let histogram = Histogram::default();
        histogram.observe_many(Duration::from_millis(2), 98);
        histogram.observe_many(Duration::from_millis(50), 2);
        let at = |quantile| histogram.distribution().quantile(quantile).unwrap();
        assert!((0.001536..=0.002048).contains(&at(0.5)));
        assert!((0.049152..=0.065536).contains(&at(0.99)));
    }
}
