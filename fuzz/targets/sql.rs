//! SQL text, parsed, bound, planned and run. A blank line ends each request, and what stands between
//! `«` and `»` is repeated thousands of times.
#![no_main]

use std::alloc::System;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::mpsc;
use std::time::Duration;

use ledgerline_fuzz::database::{self, Nobody, TIME_SLICE};
use ledgerline_fuzz::tokens;
use ledgerline_memory::meter::Metered;
use ledgerline_simhost::Rng;
use ledgerline_sql::session::Interrupt;
use ledgerline_value::stack::STACK_BYTES;
use libfuzzer_sys::{fuzz_crossover, fuzz_mutator, fuzz_target, fuzzer_mutate};

/// Well under the fuzzer's limit on resident memory, so that only uncharged memory reaches that.
const BUDGET_BYTES: usize = 1 << 30;
/// In the usual slice, a lengthened request would be interrupted before it had been parsed.
const LONG_TIME_SLICE: Duration = Duration::from_secs(3);

#[global_allocator]
static ALLOCATOR: Metered<System> = Metered(System);

fuzz_target!(|text: &str| {
    let (started, backend) = mpsc::channel();
    let run = async move {
        let engine = database::writer();
        engine.memory().set_limit(BUDGET_BYTES);
        let mut session = database::log_in(engine).await;
        let mut watch = session.backend().interrupt_watch();
        started.send(session.backend().clone()).unwrap();
        let mut requests = pin!(async {
            for request in text.split("\n\n") {
                let outcome = session.query(&tokens::lengthen(request), &mut Nobody).await;
                if outcome.is_err_and(|error| session.fail(error).is_fatal) {
                    break;
                }
                session.send_notices(&mut Nobody);
                session.become_idle(|_, _| {});
                session.take_clearance();
            }
        });
        poll_fn(|task| watch.during(|| requests.as_mut().poll(task))).await;
        drop(started);
    };
    // A new thread has none of the last input's cached plans.
    std::thread::scope(|scope| {
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_time().build();
        let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
        thread.spawn_scoped(scope, move || runtime().unwrap().block_on(run)).unwrap();
        let session = backend.recv().unwrap();
        if backend.recv_timeout(slice(text)).map(drop) == Err(mpsc::RecvTimeoutError::Timeout) {
            session.interrupt(Interrupt::Terminate);
        }
    });
});

fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    let rng = &mut Rng::new(seed.into());
    if rng.chance(0.15) {
        return fuzzer_mutate(data, size, max_size);
    }
    let new = tokens::mutate(&data[..size], &data[..size], rng);
    write(&new, &mut data[..max_size])
});

fuzz_crossover!(|text: &[u8], donor: &[u8], out: &mut [u8], seed: u32| {
    write(&tokens::mutate(text, donor, &mut Rng::new(seed.into())), out)
});

fn write(text: &[u8], out: &mut [u8]) -> usize {
    let length = text.len().min(out.len());
    out[..length].copy_from_slice(&text[..length]);
    length
}

/// `SLICE_SECONDS` lets one input run for longer.
fn slice(text: &str) -> Duration {
    let seconds = std::env::var("SLICE_SECONDS").ok().and_then(|text| text.parse().ok());
    let usual = if text.contains('«') { LONG_TIME_SLICE } else { TIME_SLICE };
    seconds.map_or(usual, Duration::from_secs)
}
