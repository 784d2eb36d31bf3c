//! Sharing this machine between tests, and between test runs.

use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::LazyLock;

use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Below every kernel's range for outgoing connections, which could otherwise take the port of a
/// node while it is down.
const PORTS: std::ops::Range<u16> = 9200..16_200;
const PORTS_PER_SITE: u16 = 200;
const CORES_PER_CLUSTER: usize = 4;

static TURNS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(
        std::thread::available_parallelism().map_or(1, usize::from).div_ceil(CORES_PER_CLUSTER),
    )
});

/// A folder, a run of free ports, and a share of the cores. A test takes only one.
pub struct Site {
    pub first_port: u16,
    folder: TempDir,
    /// Listening on the port before the run is what claims it.
    _claim: Option<TcpListener>,
    _turn: Option<SemaphorePermit<'static>>,
}

impl Site {
    pub async fn reserve() -> Self {
        let turn = TURNS.acquire().await.unwrap();
        let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        let claim = |port| {
            let claim = bind(port)?;
            // A probe that listened would live on in any child that another test is starting just then.
            (port + 1..port + PORTS_PER_SITE)
                .all(|port| std::net::TcpStream::connect(("127.0.0.1", port)).is_err())
                .then_some((port + 1, claim))
        };
        let (first_port, claim) =
            PORTS.step_by(PORTS_PER_SITE.into()).find_map(claim).expect("no free ports");
        Self { _claim: Some(claim), _turn: Some(turn), ..Self::at(first_port) }
    }

    /// For a measurement, which has the machine to itself and chooses its own ports.
    pub(crate) fn at(first_port: u16) -> Self {
        let mut folder = TempDir::with_prefix("ledgerline-test-").unwrap();
        folder.disable_cleanup(std::env::var_os("KEEP_CLUSTER").is_some());
        Self { first_port, folder, _claim: None, _turn: None }
    }

    /// Another folder, and a part of this site's ports, for a further cluster of the same test.
    pub(crate) fn annex(&self, place: u16) -> Self {
        const PORTS_PER_PLACE: u16 = 45;
        assert!((1..PORTS_PER_SITE / PORTS_PER_PLACE).contains(&place));
        Self::at(self.first_port + place * PORTS_PER_PLACE)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Counts down from the end of the run, as `up` counts up from its start.
    pub fn spare_port(&self, number: u16) -> u16 {
        self.first_port + PORTS_PER_SITE - 2 - number
    }
}
