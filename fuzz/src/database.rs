//! A small database of which each input gets a copy, and a session with nobody listening.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use ledgerline_catalog as catalog;
use ledgerline_engine::testing::MemoryVolume;
use ledgerline_engine::{Config, Engine};
use ledgerline_host::{BoxFuture, Host, Instant, Priority, Runtime};
use ledgerline_sql::ResultColumn;
use ledgerline_sql::session::{Clearance, Formats, Notice, Output, Session, SharedState, Tag};
use ledgerline_value::{Context, Result, Value, wire};

/// Also the password.
pub const USER: &str = "fuzz";
pub const DATABASE: &str = "ledgerline";
/// An input is then interrupted. If it goes on regardless, libFuzzer's timeout reports it.
pub const TIME_SLICE: Duration = Duration::from_millis(100);
const CACHE_BYTES: usize = 16 << 20;

static FIXTURE: LazyLock<(Arc<MemoryVolume>, Host)> = LazyLock::new(|| {
    let runtime = Box::leak(Box::new(tokio::runtime::Runtime::new().unwrap()));
    let make = runtime.spawn(async {
        let volume = MemoryVolume::new();
        let engine = volume.writer();
        catalog::bootstrap(&engine, USER, USER).await.unwrap();
        let mut session = log_in(engine).await;
        session.query(include_str!("fixture.sql"), &mut Nobody).await.unwrap();
        session.take_clearance().ticket.wait().await.unwrap();
        (volume, ledgerline_host::real::host(None))
    });
    std::thread::scope(|scope| scope.spawn(|| runtime.block_on(make).unwrap()).join().unwrap())
});

/// A writer whose tasks all end with the caller's tokio runtime.
pub fn writer() -> Arc<Engine> {
    let (volume, real) = &*FIXTURE;
    let runtime = Arc::new(Borrowed(real.runtime.clone(), tokio::runtime::Handle::current()));
    let volume = volume.copy_on(Host { runtime, ..real.clone() });
    let engine = volume.replica_with(Config::with_cache(CACHE_BYTES));
    volume.promote(&engine);
    engine
}

pub async fn log_in(engine: Arc<Engine>) -> Session {
    let mut session = Session::new(&SharedState::new(engine, 1), None);
    session.verifier(USER).await.unwrap();
    session.log_in(USER, DATABASE, &[]).await.unwrap();
    session
}

/// The real clocks, with every task on one tokio runtime.
struct Borrowed(Arc<dyn Runtime>, tokio::runtime::Handle);

impl Runtime for Borrowed {
    fn now(&self) -> Instant {
        self.0.now()
    }

    fn wall_micros(&self) -> i64 {
        self.0.wall_micros()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        match deadline.since(self.now()) {
            // Tokio would round the engine's pacing up to a millisecond or two.
            wait if wait < Duration::from_millis(1) => Box::pin(tokio::task::yield_now()),
            wait => Box::pin(async move { tokio::time::sleep(wait).await }),
        }
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.1.spawn(task);
    }

    fn spawn_dedicated(&self, _: &str, _: Priority, task: BoxFuture<'static, ()>) {
        self.1.spawn(task);
    }

    fn random(&self) -> u64 {
        self.0.random()
    }

    fn cores(&self) -> usize {
        1
    }

    fn halt(&self, reason: &str) {
        panic!("the node halted: {reason}");
    }
}

/// Renders every value and throws it away. Has nothing to copy in.
pub struct Nobody;

impl Output for Nobody {
    fn row(&mut self, env: &Context, _: &[ResultColumn], _: &Formats, row: &[Value]) -> Result<()> {
        row.iter().filter(|value| !value.is_null()).for_each(|value| _ = wire::to_text(env, value));
        Ok(())
    }

    fn is_full(&self) -> bool {
        false
    }

    async fn release(&mut self, _: Clearance) -> Result<()> {
        Ok(())
    }

    async fn copy_in(&mut self, _: &mut Vec<u8>) -> Result<bool> {
        Ok(false)
    }

    fn describe(&mut self, _: &[ResultColumn], _: &Formats) {}
    fn complete(&mut self, _: &Tag) {}
    fn notice(&mut self, _: &Notice) {}
    fn notification(&mut self, _: i32, _: &str, _: &str) {}
    fn start_copy(&mut self, _: bool, _: bool, _: usize) {}
    fn copy_out(&mut self, _: &[u8]) -> Result<()> {
        Ok(())
    }
    fn end_copy_out(&mut self) {}
}
