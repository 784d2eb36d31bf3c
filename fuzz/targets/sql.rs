//! SQL text, parsed, bound, planned and run. A blank line ends each request, and what stands between
//! `«` and `»` is repeated thousands of times.
#![no_main]

use std::sync::mpsc;

use ledgerline_fuzz::database::{self, Nobody, TIME_SLICE};
use ledgerline_fuzz::tokens;
use ledgerline_simhost::Rng;
use ledgerline_sql::STACK_BYTES;
use ledgerline_sql::session::Interrupt;
use libfuzzer_sys::{fuzz_crossover, fuzz_mutator, fuzz_target, fuzzer_mutate};

fuzz_target!(|text: &str| {
    let (started, backend) = mpsc::channel();
    let run = async move {
        let mut session = database::log_in(database::writer()).await;
        started.send(session.backend().clone()).unwrap();
        for request in text.split("\n\n") {
            let outcome = session.query(&tokens::lengthen(request), &mut Nobody).await;
            if outcome.is_err_and(|error| session.fail(error).is_fatal) {
                break;
            }
            session.send_notices(&mut Nobody);
            session.become_idle(|_, _| {});
            session.take_clearance();
        }
    };
    // A new thread has none of the last input's cached plans.
    std::thread::scope(|scope| {
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_time().build();
        let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
        thread.spawn_scoped(scope, move || runtime().unwrap().block_on(run)).unwrap();
        let session = backend.recv().unwrap();
        if backend.recv_timeout(slice()).is_err_and(|why| why == mpsc::RecvTimeoutError::Timeout) {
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
fn slice() -> std::time::Duration {
    let seconds = std::env::var("SLICE_SECONDS").ok().and_then(|text| text.parse().ok());
    seconds.map_or(TIME_SLICE, std::time::Duration::from_secs)
}
