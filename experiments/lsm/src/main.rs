//! `lsm-trial generate STREAM PAYMENTS`, then `lsm-trial ours|leveled|universal STREAM FOLDER RATE`.

mod ours;
mod rocks;
mod stream;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};


use ledgerline_log::{Page, PageId};
use ledgerline_protocol::codec;
use ledgerline_protocol::message::Shipment;
use rocksdb::DBCompactionStyle;
use stream::{PAYMENTS_PER_BATCH, Stream};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

trait Contender {
    /// Returns once the batches are synced.
    fn append(&self, batches: &[Shipment]);
    fn read(&self, page: PageId) -> Page;
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, what, file, rest @ ..] = &arguments[..] else { panic!("see the top of main.rs") };
    if what == "generate" {
        return fs::write(file, codec::encode(&stream::generate(rest[0].parse().unwrap())))
            .unwrap();
    }
    let stream: Stream = codec::decode(&fs::read(file).unwrap()).unwrap();
    let (folder, rate) = (Path::new(&rest[0]), rest[1].parse().unwrap());
    match what.as_str() {
        "leveled" => {
            run(&rocks::Rocks::open(folder, DBCompactionStyle::Level), &stream, folder, rate)
        }
        "universal" => {
            run(&rocks::Rocks::open(folder, DBCompactionStyle::Universal), &stream, folder, rate)
        }
        _ => {
            let ours = ours::Ours::open(folder, 27100);
            run(&ours, &stream, folder, rate);
            let reads = ours.metrics.histogram("storage_read_seconds", "").distribution(); let at = |quantile| reads.quantile(quantile).unwrap() * 1e6;
            println!("read without the network: p50 {:.0} us, p99 {:.0} us", at(0.5), at(0.99));
            ours.metrics
                .render()
                .lines()
                .filter(|it| it.contains("_total") && !it.ends_with(" 0"))
                .for_each(|it| println!("{it}"));
        }
    }
}

fn run(contender: &dyn Contender, stream: &Stream, folder: &Path, rate: f64) {
    stream.load.chunks(1).for_each(|batch| contender.append(batch));
    let (cpu_before, written_before, started) = (cpu_by_thread(), written(), Instant::now());
    let due =
        |batch: usize| Duration::from_secs_f64(batch as f64 * PAYMENTS_PER_BATCH as f64 / rate);
    let (mut next, mut waits, mut most_disk) = (0, Vec::new(), 0);
    while next < stream.payments.len() {
        std::thread::sleep(due(next).saturating_sub(started.elapsed()));
        let last = stream.payments.len().min(next + 200);
        let end = (next + 1..last).find(|&it| due(it) > started.elapsed()).unwrap_or(last);
        contender.append(&stream.payments[next..end]);
        waits.extend((next..end).map(|batch| started.elapsed().saturating_sub(due(batch))));
        if next / 500 != end / 500 {
            most_disk = most_disk.max(size(folder));
        }
        next = end;
    }
    let payments = (stream.payments.len() as u64 * PAYMENTS_PER_BATCH) as f64;
    println!(
        "{:.0} payments/s; append {}",
        payments / started.elapsed().as_secs_f64(),
        quantiles(waits)
    );
    let per_payment = |(name, nanos): (String, u64)| {
        let micros = (nanos - cpu_before.get(&name).unwrap_or(&0)) as f64 / 1e3 / payments;
        (micros > 0.005).then(|| format!("{name} {micros:.2}"))
    };
    println!(
        "CPU us a payment: {}",
        cpu_by_thread().into_iter().filter_map(per_payment).collect::<Vec<_>>().join(", ")
    );
    let received: usize = stream.payments.iter().map(|batch| batch.slices.len()).sum();
    let (written, received) =
        ((written() - written_before) as f64 / payments, received as f64 / payments);
    println!("bytes a payment: {received:.0} received, {written:.0} written");
    println!(
        "MiB: {} live, {} on disk, at most {}",
        stream.live_bytes >> 20,
        size(folder) >> 20,
        most_disk >> 20
    );
    let timed_read = |&(page, checksum): &(PageId, u32)| {
        let started = Instant::now();
        let page = contender.read(page);
        let took = started.elapsed();
        assert_eq!(crc32c::crc32c(page.as_bytes()), checksum);
        took
    };
    println!("read {}", quantiles(stream.samples.iter().map(timed_read).collect()));
    let hot = || {
        let started = Instant::now();
        contender.read(PageId(0));
        started.elapsed()
    };
    println!("the page that every batch changes: {:.0?}, then {:.0?}", hot(), hot());
}

fn quantiles(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |quantile: f64| times[((times.len() - 1) as f64 * quantile) as usize];
    format!("p50 {:.1?}, p99 {:.1?}, p99.9 {:.1?}", at(0.5), at(0.99), at(0.999))
}

fn cpu_by_thread() -> BTreeMap<String, u64> {
    let mut nanos = BTreeMap::new();
    for task in fs::read_dir("/proc/self/task").unwrap().map(|it| it.unwrap().path()) {
        let read = |name| fs::read_to_string(task.join(name)).unwrap();
        let ran: u64 = read("schedstat").split(' ').next().unwrap().parse().unwrap();
        *nanos.entry(read("comm").trim().to_owned()).or_default() += ran;
    }
    nanos
}

fn written() -> u64 {
    let io = fs::read_to_string("/proc/self/io").unwrap();
    io.lines().find_map(|line| line.strip_prefix("write_bytes: ")).unwrap().parse().unwrap()
}

fn size(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| size(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |metadata| metadata.len()),
    }
}
