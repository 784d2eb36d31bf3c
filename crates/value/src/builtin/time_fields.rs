//! `extract`, `date_part` and `date_trunc`.

use super::{Args, Registry, ScalarFn};
use crate::datetime::{
    Civil, Clock, FIRST_DAY, MICROS_PER_DAY, MICROS_PER_SECOND, UNIX_EPOCH, Unit, is_finite,
    is_finite_date, midnight, timestamp_at,
};
use crate::{Interval, Numeric, Result, SqlError, TimeZone, Value, error};

pub(super) fn register(r: &mut Registry) {
    for ty in ["date", "time", "timestamp", "timestamptz", "interval"] {
        let forms: [(String, ScalarFn); 2] = [
            (format!("extract(text, {ty}) numeric"), |cx, a| {
                Ok(extract(&cx.time_zone, a.str(0)?, &a[1])?.into())
            }),
            (format!("date_part(text, {ty}) float8"), |cx, a| {
                Ok(date_part(&cx.time_zone, a.str(0)?, &a[1])?.into())
            }),
        ];
        for (declaration, body) in forms {
            let declared = r.scalar(declaration, body);
            if ty == "timestamptz" {
                declared.stable();
            }
        }
    }
    r.scalar("date_trunc(text, timestamp) timestamp", |_, a| {
        truncate(a, &TimeZone::UTC).map(Value::Timestamp)
    });
    r.scalar("date_trunc(text, timestamptz, text?) timestamptz", |cx, a| {
        let finite = is_finite(a.micros(1)?);
        let zone = a.optional_str(2).filter(|_| finite).map(TimeZone::lookup).transpose()?;
        truncate(a, zone.as_ref().unwrap_or(&cx.time_zone)).map(Value::TimestampTz)
    })
    .stable();
    r.scalar("date_trunc(text, interval) interval", |_, a| match truncation_unit(a.str(0)?)? {
        Unit::Week => Err(refused("week")),
        unit => Ok(a.interval(1)?.truncate(unit).into()),
    });
}

fn unknown(name: &str) -> SqlError {
    error!(INVALID_PARAMETER_VALUE, "unit \"{name}\" not recognized")
}

fn refused(name: &str) -> SqlError {
    error!(FEATURE_NOT_SUPPORTED, "unit \"{name}\" not supported for this type")
}

/// Extracts the named field of a date, time or interval. The result is null for a field of infinity
/// that does not itself grow without bound.
fn extract(zone: &TimeZone, name: &str, value: &Value) -> Result<Option<Numeric>> {
    use Unit::*;
    let unit = Unit::parse(name).ok_or_else(|| unknown(name))?;
    let of_infinity = |negative| {
        matches!(unit, Year | Decade | Century | Millennium | Julian | IsoYear | Epoch)
            .then(|| Numeric::infinity(negative))
    };
    // The field is `None` here if the value's type has no such unit, which is an error.
    let field = match (value, unit) {
        (Value::Date(_), _)
            if unit < Day || matches!(unit, TimeZone | TimeZoneHour | TimeZoneMinute) =>
        {
            None
        }
        (&Value::Date(days), _) if !is_finite_date(days) => return Ok(of_infinity(days < 0)),
        (&Value::Date(days), Epoch) => {
            Some((i64::from(days) * 86_400 - UNIX_EPOCH / MICROS_PER_SECOND).into())
        }
        (&Value::Date(days), _) => of_date(unit, Civil::from_days(days.into())).map(Numeric::from),
        (&Value::Time(micros), Epoch) => Some(Numeric::scaled(micros.into(), 6)),
        (Value::Time(_), DayOfWeek | IsoDayOfWeek | DayOfYear | IsoYear | Julian) => None,
        (&Value::Time(micros), _) => of_clock(unit, Clock::new(micros)),
        (&Value::Interval(interval), _) => of_interval(unit, interval),
        (&(Value::Timestamp(at) | Value::TimestampTz(at)), _) if !is_finite(at) => {
            return Ok(of_infinity(at < 0));
        }
        (&(Value::Timestamp(at) | Value::TimestampTz(at)), Epoch) => {
            Some(Numeric::scaled(i128::from(at) - i128::from(UNIX_EPOCH), 6))
        }
        (&Value::TimestampTz(utc), TimeZone) => Some(i64::from(zone.offset_at(utc)).into()),
        (&Value::TimestampTz(utc), TimeZoneHour) => {
            Some(i64::from(zone.offset_at(utc) / 3600).into())
        }
        (&Value::TimestampTz(utc), TimeZoneMinute) => {
            Some(i64::from(zone.offset_at(utc) / 60 % 60).into())
        }
        (&Value::TimestampTz(utc), _) => of_timestamp(unit, zone.wall_clock(utc))?,
        (&Value::Timestamp(local), _) => of_timestamp(unit, local)?,
        _ => return Err(value.mistyped()),
    };
    field.map(Some).ok_or_else(|| refused(name))
}

/// Extracts a field as `extract` does, but as a float. Fractions of seconds are summed in
/// PostgreSQL's order, to round alike.
fn date_part(zone: &TimeZone, name: &str, value: &Value) -> Result<Option<f64>> {
    Ok(match (Unit::parse(name), value) {
        (_, Value::Date(days)) => {
            return date_part(zone, name, &Value::Timestamp(midnight(*days)?));
        }
        (Some(Unit::Epoch), Value::Interval(Interval { months, days, micros })) => {
            let parts = [(months / 12, 365.25), (months % 12, 30.0), (*days, 1.0)];
            Some(parts.iter().fold(*micros as f64 / 1e6, |sum, (count, days)| {
                sum + f64::from(*count) * days * 86_400.0
            }))
        }
        (Some(unit @ (Unit::Second | Unit::Millisecond)), _) => {
            let length = if unit == Unit::Second { 1e6 } else { 1e3 };
            let micros = extract(zone, "microseconds", value)?.map(|micros| micros.to_f64());
            micros.map(|micros| (micros - micros % 1e6) / length + micros % 1e6 / length)
        }
        _ => extract(zone, name, value)?.map(|number| number.to_f64()),
    })
}

fn of_timestamp(unit: Unit, local: i64) -> Result<Option<Numeric>> {
    let (date, clock) = Civil::split(local);
    match of_date(unit, date).map(Numeric::from) {
        Some(day) if unit == Unit::Julian => Numeric::from(local.rem_euclid(MICROS_PER_DAY))
            .div(&MICROS_PER_DAY.into())?
            .add(&day)
            .map(Some),
        field => Ok(field.or_else(|| of_clock(unit, clock))),
    }
}

fn of_date(unit: Unit, date: Civil) -> Option<i64> {
    // There is no year 0, nor a century or a millennium 0.
    let skip_zero = |count: i64| count - i64::from(count <= 0);
    Some(match unit {
        Unit::Day => date.day,
        Unit::Month => date.month,
        Unit::Quarter => (date.month + 2) / 3,
        Unit::Week => date.iso_week().1,
        Unit::Year => skip_zero(date.year),
        Unit::IsoYear => skip_zero(date.iso_week().0),
        Unit::Decade => date.year.div_euclid(10),
        Unit::Century => skip_zero((date.year + 99).div_euclid(100)),
        Unit::Millennium => skip_zero((date.year + 999).div_euclid(1000)),
        Unit::DayOfWeek => date.weekday(),
        Unit::IsoDayOfWeek => date.iso_weekday(),
        Unit::DayOfYear => date.day_of_year(),
        Unit::Julian => date.days() - FIRST_DAY,
        _ => return None,
    })
}

fn of_clock(unit: Unit, clock: Clock) -> Option<Numeric> {
    Some(match unit {
        Unit::Microsecond => clock.micros.into(),
        Unit::Millisecond => Numeric::scaled(clock.micros.into(), 3),
        Unit::Second => Numeric::scaled(clock.micros.into(), 6),
        Unit::Minute => clock.minute.into(),
        Unit::Hour => clock.hour.into(),
        _ => return None,
    })
}

fn of_interval(unit: Unit, interval: Interval) -> Option<Numeric> {
    let months = i64::from(interval.months);
    Some(match (unit, unit.months()) {
        (Unit::Day, _) => i64::from(interval.days).into(),
        (Unit::Month, _) => (months % 12).into(),
        (Unit::Quarter, _) => (months % 12 / 3 + 1).into(),
        (_, Some(length)) => (months / length).into(),
        (Unit::Epoch, _) => {
            // A year is 365.25 days here, which is 5.25 more than its twelve months.
            let extra = i128::from(months / 12) * i128::from(MICROS_PER_DAY * 21 / 4);
            Numeric::scaled(interval.span() + extra, 6)
        }
        _ => return of_clock(unit, Clock::new(interval.micros)),
    })
}

fn truncation_unit(name: &str) -> Result<Unit> {
    match Unit::parse(name) {
        Some(unit) if unit <= Unit::Millennium => Ok(unit),
        Some(unit) if unit < Unit::DayOfWeek => Err(refused(name)),
        _ => Err(unknown(name)),
    }
}

fn truncate(args: &[Value], zone: &TimeZone) -> Result<i64> {
    let at = args.micros(1)?;
    if !is_finite(at) {
        return Ok(at);
    }
    let unit = truncation_unit(args.str(0)?)?;
    let local = zone.wall_clock(at);
    if let Some(length) = unit.micros() {
        return Ok(at - local.rem_euclid(length));
    }
    let date = Civil::split(local).0;
    let first_year = |length: i64, first: i64| {
        Civil::new_year(date.year - (date.year - first).rem_euclid(length))
    };
    let start = match unit {
        Unit::Week => Civil::from_days(date.days() + 1 - date.iso_weekday()),
        Unit::Month => Civil { day: 1, ..date },
        Unit::Quarter => Civil { month: date.month - (date.month - 1) % 3, day: 1, ..date },
        Unit::Year => first_year(1, 0),
        Unit::Decade => first_year(10, 0),
        Unit::Century => first_year(100, 1),
        Unit::Millennium => first_year(1000, 1),
        _ => date,
    };
    zone.to_utc(timestamp_at(start.days(), 0)?)
}
