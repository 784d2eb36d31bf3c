//! The SQLSTATE and message that a client sees for each of the engine's errors.

use ledgerline_engine::Error;
use ledgerline_value::{Result, SqlError, error, state};

/// `.sql()?` turns the engine's error into the one that a client sees.
pub trait EngineResult<T> {
    fn sql(self) -> Result<T>;
}

impl<T> EngineResult<T> for Result<T, Error> {
    #[inline]
    fn sql(self) -> Result<T> {
        self.map_err(engine_error)
    }
}

#[cold]
pub fn engine_error(cause: Error) -> SqlError {
    let code = match cause {
        Error::ReadOnly => state::READ_ONLY_SQL_TRANSACTION,
        Error::Stale { lag: Some(lag) } => {
            let seconds = lag.as_secs_f64();
            return error!(
                CANNOT_CONNECT_NOW,
                "this replica is {seconds:.1} s behind the writer, and the limit is 1 s"
            )
            .with_hint(
                "Retry, or connect to another replica. `ledgerline status` shows each one's lag.",
            );
        }
        Error::Stale { lag: None } | Error::Unconfirmed => state::CANNOT_CONNECT_NOW,
        Error::Deposed => {
            // Nothing that the transaction tries can succeed now, so a handler that retries would never end.
            let mut error = error!(SERIALIZATION_FAILURE, "{cause}");
            error.escapes_handlers = true;
            return error;
        }
        Error::ConcurrentUpdate | Error::Serialization => state::SERIALIZATION_FAILURE,
        Error::OutcomeUnknown => state::TRANSACTION_RESOLUTION_UNKNOWN,
        Error::Deadlock => state::DEADLOCK_DETECTED,
        Error::OutOfMemory(exhausted) => return exhausted.into(),
        Error::Overloaded => state::INSUFFICIENT_RESOURCES,
        Error::CannotGrow => {
            return error!(INSUFFICIENT_RESOURCES, "{cause}")
                .with_hint("Retry once the store is back. Reads and DELETE still work.");
        }
        Error::VolumeFull => {
            return error!(PROGRAM_LIMIT_EXCEEDED, "{cause}").with_hint(
                "Reads, DELETE, TRUNCATE and DROP still work, and freed pages are used again.",
            );
        }
        Error::TemporaryFile(std::io::ErrorKind::StorageFull) => state::DISK_FULL,
        Error::TemporaryFile(_) => state::IO_ERROR,
        Error::DiskFull => {
            return error!(DISK_FULL, "{cause}").with_hint(
                "TRUNCATE and DROP still work, and a smaller DELETE may. Free some data, or add \
                 storage nodes.",
            );
        }
        Error::SnapshotTooOld => state::SNAPSHOT_TOO_OLD,
        Error::Unavailable { .. } => state::IO_ERROR,
        Error::LockNotAvailable | Error::LockTimeout => state::LOCK_NOT_AVAILABLE,
        Error::Cancelled => state::QUERY_CANCELED,
        Error::TooLarge { .. } => state::PROGRAM_LIMIT_EXCEEDED,
        Error::Corrupt(_) | Error::BadArchive { .. } => state::DATA_CORRUPTED,
    };
    SqlError::new(code, cause.to_string())
}
