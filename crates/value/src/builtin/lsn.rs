//! Arithmetic on `pg_lsn`.

use super::{Args, Registry};
use crate::{Numeric, PgLsn, Result, Value, bail, error};

pub(super) fn register(r: &mut Registry) {
    r.scalar("-,pg_wal_lsn_diff(pg_lsn, pg_lsn) numeric", |_, a| {
        Ok(number(a.lsn(0)?).sub(&number(a.lsn(1)?))?.into())
    });
    r.scalar("+(pg_lsn, numeric) pg_lsn", |_, a| add(a.lsn(0)?, a.numeric(1)?));
    r.scalar("+(numeric, pg_lsn) pg_lsn", |_, a| add(a.lsn(1)?, a.numeric(0)?));
    r.scalar("-(pg_lsn, numeric) pg_lsn", |_, a| add(a.lsn(0)?, &a.numeric(1)?.negate()));
}

fn number(position: PgLsn) -> Numeric {
    Numeric::scaled(position.0.into(), 0)
}

fn add(position: PgLsn, bytes: &Numeric) -> Result<Value> {
    if !bytes.is_finite() {
        bail!(FEATURE_NOT_SUPPORTED, "cannot add {bytes} to pg_lsn");
    }
    let sum = number(position).add(bytes)?.round(0)?.floor_in_units(0);
    let sum = sum.and_then(|(units, _)| u64::try_from(units).ok());
    Ok(PgLsn(sum.ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "pg_lsn out of range"))?).into())
}
