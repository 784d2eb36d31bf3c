//! What the node and the kernel say that the work has cost.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use futures::channel::oneshot;
use futures::future::join_all;
use ledgerline_host::{Disk, Host, KernelCache, Priority};
use ledgerline_simhost::Rng;

use crate::writer::Waits;

/// The sum of the series whose name and labels start with `name`.
pub fn metric(node: &Host, name: &str) -> f64 {
    let text = node.metrics.render();
    let series = text.lines().filter_map(|it| it.strip_prefix("ledgerline_")?.strip_prefix(name));
    series.filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok()).sum()
}

fn number_after(path: &str, label: &str) -> u64 {
    let text = fs::read_to_string(path).unwrap();
    let rest = text.lines().find_map(|line| line.strip_prefix(label)).unwrap();
    rest.split_whitespace().next().unwrap().parse().unwrap()
}

pub fn resident_megabytes() -> u64 {
    number_after("/proc/self/status", "VmRSS:") >> 10
}

/// The processor time, in seconds, of the threads that have one of these names.
fn thread_seconds(names: &[&str]) -> f64 {
    let threads = fs::read_dir("/proc/self/task").unwrap().filter_map(|thread| {
        let read = |file| fs::read_to_string(thread.as_ref().ok()?.path().join(file)).ok();
        names.contains(&read("comm")?.trim()).then_some(())?;
        read("schedstat")?.split(' ').next()?.parse::<f64>().ok()
    });
    threads.sum::<f64>() / 1e9
}

/// Totals since the process began.
pub struct Usage {
    at: Instant,
    blocks: f64,
    disk_reads: f64,
    disk_bytes: f64,
    device_bytes: f64,
    reader_seconds: f64,
    merger_seconds: f64,
    record_bytes: f64,
    written_bytes: f64,
    layers: f64,
}

impl Usage {
    pub const HEADINGS: &str = "\
         ------------ pages ------------ ------- for a page ------ ---------- the node ---------- -- batches --\n\
         a second refused p50 ms p99 ms blocks reads    KB CPU µs MB/s read written/log merge CPU layers p99 ms";

    pub fn now(node: &Host) -> Self {
        Self {
            at: Instant::now(),
            blocks: metric(node, "storage_blocks_read"),
            disk_reads: metric(node, "storage_disk_reads_total{for=\"pages\"}"),
            disk_bytes: metric(node, "storage_disk_read_bytes_total{for=\"pages\"}"),
            device_bytes: number_after("/proc/self/io", "read_bytes:") as f64,
            reader_seconds: thread_seconds(&["reader", "disk-read"]),
            merger_seconds: thread_seconds(&["flusher", "merger", "long-merger"]),
            record_bytes: metric(node, "storage_record_bytes"),
            written_bytes: metric(node, "storage_written_bytes"),
            layers: metric(node, "storage_layers"),
        }
    }

    pub fn line_since(&self, before: &Self, mut waits: Waits) -> String {
        let (seconds, pages) = ((self.at - before.at).as_secs_f64(), waits.reads.len() as f64);
        let rise = |total: fn(&Self) -> f64| total(self) - total(before);
        let milliseconds = |waits: &mut Vec<Duration>, percent: usize| {
            waits.sort_unstable();
            waits.get(waits.len() * percent / 100).map_or(0.0, |wait| wait.as_secs_f64() * 1e3)
        };
        format!(
            "{:8.0} {:7} {:6.1} {:6.1} {:6.2} {:5.2} {:5.1} {:6.1} {:9.0} {:11.1} {:9.2} {:6} {:6.1}",
            pages / seconds,
            waits.refused,
            milliseconds(&mut waits.reads, 50),
            milliseconds(&mut waits.reads, 99),
            rise(|it| it.blocks) / pages,
            rise(|it| it.disk_reads) / pages,
            rise(|it| it.disk_bytes) / pages / 1e3,
            rise(|it| it.reader_seconds) / pages * 1e6,
            rise(|it| it.device_bytes) / seconds / 1e6,
            rise(|it| it.written_bytes) / rise(|it| it.record_bytes),
            rise(|it| it.merger_seconds) / seconds,
            self.layers,
            milliseconds(&mut waits.batches, 99),
        )
    }
}

/// Drops from the kernel's cache the folder's files whose names contain `part`.
pub fn drop_from_cache(folder: &Path, part: &str) {
    for entry in fs::read_dir(folder).unwrap().flatten() {
        if entry.file_name().to_string_lossy().contains(part)
            && let Ok(file) = fs::File::open(entry.path())
        {
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).ok();
        }
    }
}

pub fn keep_dropping_layers(folder: PathBuf) {
    std::thread::spawn(move || {
        loop {
            drop_from_cache(&folder, "-layers-");
            std::thread::sleep(Duration::from_secs(1));
        }
    });
}

/// Direct reads of 4 KiB a second, all over the layer files, with 256 in flight on four threads.
pub async fn random_read_rate(host: &Host, disk: &dyn Disk) -> f64 {
    const BLOCK: u64 = 4096;
    const DURATION: Duration = Duration::from_secs(3);
    let mut files = Vec::new();
    for name in disk.list().await.unwrap().iter().filter(|name| name.contains("-layers-")) {
        let Ok(file) = disk.open(name).await else { continue };
        let blocks = file.size().await.unwrap() / BLOCK;
        files.extend(file.random_reader(KernelCache::Bypass).map(|reader| (reader, blocks)));
    }
    files.retain(|&(_, blocks)| blocks > 0);
    let began = Instant::now();
    let threads = (0..4).map(|thread| {
        let (files, (done, count)) = (files.clone(), oneshot::channel());
        let task = async move {
            let streams = (0..64).map(async |stream| {
                let (mut rng, mut count) = (Rng::new(thread * 64 + stream), 0_u64);
                while began.elapsed() < DURATION {
                    let (reader, blocks) = rng.pick(&files);
                    reader.read(rng.range(0..*blocks) * BLOCK, BLOCK as usize).await.unwrap();
                    count += 1;
                }
                count
            });
            done.send(join_all(streams).await.into_iter().sum::<u64>()).ok();
        };
        host.runtime.spawn_dedicated("probe", Priority::Foreground, Box::pin(task));
        count
    });
    let counts = join_all(threads.collect::<Vec<_>>()).await;
    counts.into_iter().flatten().sum::<u64>() as f64 / began.elapsed().as_secs_f64()
}
