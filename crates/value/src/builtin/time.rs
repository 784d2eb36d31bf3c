//! Arithmetic on dates and times, the clock, and time zones.

use super::{Args, Registry, ScalarFn, division_by_zero};
use crate::datetime::{
    self, Civil, MICROS_PER_DAY, MICROS_PER_HOUR, MICROS_PER_MINUTE, MICROS_PER_SECOND, UNIX_EPOCH,
    check_date, check_timestamp, is_finite, is_finite_date, midnight, timestamp_at,
};
use crate::{Context, Interval, Result, TimeZone, Value, bail};

pub(super) fn register(r: &mut Registry) {
    arithmetic(r);
    constructors(r);

    // Register the functions that read the clock.
    r.scalar("now,transaction_timestamp() timestamptz", |cx, _| {
        Ok(Value::TimestampTz(cx.transaction_time))
    })
    .stable();
    r.scalar("statement_timestamp() timestamptz", |cx, _| {
        Ok(Value::TimestampTz(cx.statement_time))
    })
    .stable();
    r.scalar("clock_timestamp() timestamptz", |cx, _| Ok(Value::TimestampTz((cx.clock)())))
        .volatile();

    // Register `AT TIME ZONE`, in both directions.
    for zone in ["text", "interval"] {
        r.scalar(format!("timezone({zone}, timestamptz) timestamp"), |_, a| {
            named_zone(a)?.to_local(a.micros(1)?).map(Value::Timestamp)
        });
        r.scalar(format!("timezone({zone}, timestamp) timestamptz"), |_, a| {
            named_zone(a)?.to_utc(a.micros(1)?).map(Value::TimestampTz)
        });
    }

    // Register the functions that test, compare and normalise times and intervals.
    r.scalar("isfinite(date) bool", |_, a| Ok(is_finite_date(a.date(0)?).into()));
    r.scalar("isfinite(interval) bool", |_, _| Ok(true.into()));
    for ty in ["timestamp", "timestamptz"] {
        r.scalar(format!("isfinite({ty}) bool"), |_, a| Ok(is_finite(a.micros(0)?).into()));
        r.scalar(format!("age({ty}) interval"), age).stable();
        r.scalar(format!("age({ty}, {ty}) interval"), age).stable_if(ty == "timestamptz");
        r.scalar(format!("date_bin(interval, {ty}, {ty}) {ty}"), |_, a| date_bin(a));
        r.scalar(format!("overlaps({ty}, {ty}, {ty}, {ty}) bool"), |_, a| Ok(overlaps(a)))
            .takes_nulls();
    }
    for ty in ["time", "timestamp", "timestamptz"] {
        for ends in [["interval", "interval"], ["interval", ty], [ty, "interval"]] {
            r.scalar(format!("overlaps({ty}, {}, {ty}, {}) bool", ends[0], ends[1]), |cx, a| {
                let end = |start: &Value, end: &Value| match end {
                    Value::Interval(_) if start.is_null() => Ok(Value::Null),
                    Value::Interval(length) => shift(&cx.time_zone, start, *length),
                    _ => Ok(end.clone()),
                };
                Ok(overlaps(&[a[0].clone(), end(&a[0], &a[1])?, a[2].clone(), end(&a[2], &a[3])?]))
            })
            .takes_nulls()
            .stable_if(ty == "timestamptz");
        }
    }
    r.scalar("overlaps(time, time, time, time) bool", |_, a| Ok(overlaps(a))).takes_nulls();
    r.scalar("justify_hours(interval) interval", |_, a| {
        a.interval(0)?.justify_hours().map(Value::from)
    });
    r.scalar("justify_days(interval) interval", |_, a| {
        a.interval(0)?.justify_days().map(Value::from)
    });
    r.scalar("justify_interval(interval) interval", |_, a| {
        a.interval(0)?.justify().map(Value::from)
    });
}

fn arithmetic(r: &mut Registry) {
    // Register shifts by an interval. Only those of a `timestamptz` depend on the time zone.
    for (ty, result) in [
        ("date", "timestamp"),
        ("time", "time"),
        ("timestamp", "timestamp"),
        ("timestamptz", "timestamptz"),
    ] {
        let forms: [(String, ScalarFn); 3] = [
            (format!("+({ty}, interval)"), |cx, a| shift(&cx.time_zone, &a[0], a.interval(1)?)),
            (format!("+(interval, {ty})"), |cx, a| shift(&cx.time_zone, &a[1], a.interval(0)?)),
            (format!("-({ty}, interval)"), |cx, a| {
                shift(&cx.time_zone, &a[0], a.interval(1)?.negate()?)
            }),
        ];
        for (form, body) in forms {
            let declared = r.scalar(format!("{form} {result}"), body);
            if ty == "timestamptz" {
                declared.stable();
            }
        }
    }
    // Register the other sums and differences of dates and times.
    r.scalar("+(date, int4) date", |_, a| add_days(a.date(0)?, a.int(1)?));
    r.scalar("+(int4, date) date", |_, a| add_days(a.date(1)?, a.int(0)?));
    r.scalar("-(date, int4) date", |_, a| add_days(a.date(0)?, -a.int(1)?));
    r.scalar("+(date, time) timestamp", |_, a| {
        shift(&TimeZone::UTC, &a[0], Interval::from_micros(a.micros(1)?))
    });
    r.scalar("+(time, date) timestamp", |_, a| {
        shift(&TimeZone::UTC, &a[1], Interval::from_micros(a.micros(0)?))
    });
    r.scalar("-(date, date) int4", |_, a| match (a.date(0)?, a.date(1)?) {
        (x, y) if is_finite_date(x) && is_finite_date(y) => Ok((x - y).into()),
        _ => bail!(DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates"),
    });
    r.scalar("-(time, time) interval", |_, a| {
        Ok(Interval::from_micros(a.micros(0)? - a.micros(1)?).into())
    });
    for ty in ["timestamp", "timestamptz"] {
        r.scalar(format!("-({ty}, {ty}) interval"), |_, a| {
            let (x, y) = finite_pair(a.micros(0)?, a.micros(1)?)?;
            Interval::checked(0, 0, i128::from(x) - i128::from(y))?.justify_hours().map(Value::from)
        });
    }

    // Register the arithmetic of intervals.
    r.scalar("-(interval) interval", |_, a| a.interval(0)?.negate().map(Value::from));
    r.scalar("+(interval, interval) interval", |_, a| {
        a.interval(0)?.plus(a.interval(1)?).map(Value::from)
    });
    r.scalar("-(interval, interval) interval", |_, a| {
        a.interval(0)?.plus(a.interval(1)?.negate()?).map(Value::from)
    });
    r.scalar("*(interval, float8) interval", |_, a| multiply(a.interval(0)?, a.float(1)?));
    r.scalar("*(float8, interval) interval", |_, a| multiply(a.interval(1)?, a.float(0)?));
    r.scalar("/(interval, float8) interval", |_, a| match a.float(1)? {
        0.0 => Err(division_by_zero()),
        divisor => a.interval(0)?.scale(|part| part / divisor).map(Value::from),
    });
}

fn constructors(r: &mut Registry) {
    const FIELDS: &str = "int4, int4, int4, int4, int4, float8";
    r.scalar("make_date(int4, int4, int4) date", |_, a| check_date(make_days(a)?).map(Value::Date));
    r.scalar("make_time(int4, int4, float8) time", |_, a| make_time(a).map(Value::Time));
    r.scalar(format!("make_timestamp({FIELDS}) timestamp"), |_, a| {
        make_timestamp(a).map(Value::Timestamp)
    });
    r.scalar(format!("make_timestamptz({FIELDS}, text?) timestamptz"), |cx, a| {
        let local = make_timestamp(a)?;
        let zone = match a.optional_str(6) {
            Some(zone) => datetime::offset_or_zone(zone)?,
            None => cx.time_zone.clone(),
        };
        zone.to_utc(local).map(Value::TimestampTz)
    })
    .stable();
    r.scalar(
        "make_interval(int4?, int4?, int4?, int4?, int4?, int4?, float8?) interval",
        |_, a| {
            let int = |index: usize| a.get(index).and_then(Value::as_int).unwrap_or(0);
            let seconds = a.get(6).and_then(Value::as_float).unwrap_or(0.0);
            let micros = whole_micros(seconds).ok_or_else(datetime::interval_overflow)?;
            let micros = micros + i128::from(int(4) * MICROS_PER_HOUR + int(5) * MICROS_PER_MINUTE);
            Interval::checked(int(0) * 12 + int(1), int(2) * 7 + int(3), micros).map(Value::from)
        },
    );
    r.scalar("to_timestamp(float8) timestamptz", |_, a| {
        Ok(Value::TimestampTz(match a.float(0)? {
            infinite if infinite.is_infinite() => infinite as i64,
            seconds => {
                let micros = whole_micros(seconds + (UNIX_EPOCH / MICROS_PER_SECOND) as f64);
                check_timestamp(micros.ok_or_else(datetime::timestamp_overflow)?)?
            }
        }))
    });
}

/// Adds an interval to a date, a time or a timestamp.
pub(super) fn shift(zone: &TimeZone, value: &Value, by: Interval) -> Result<Value> {
    match *value {
        Value::Date(days) => by.add_to(midnight(days)?, &TimeZone::UTC).map(Value::Timestamp),
        Value::Time(micros) => {
            Ok(Value::Time((micros + by.micros % MICROS_PER_DAY).rem_euclid(MICROS_PER_DAY)))
        }
        Value::Timestamp(local) => by.add_to(local, &TimeZone::UTC).map(Value::Timestamp),
        Value::TimestampTz(utc) => by.add_to(utc, zone).map(Value::TimestampTz),
        _ => Err(value.mistyped()),
    }
}

fn add_days(date: i32, days: i64) -> Result<Value> {
    if is_finite_date(date) { check_date(i64::from(date) + days) } else { Ok(date) }
        .map(Value::Date)
}

fn multiply(interval: Interval, factor: f64) -> Result<Value> {
    interval.scale(|part| part * factor).map(Value::from)
}

fn finite_pair(a: i64, b: i64) -> Result<(i64, i64)> {
    if !is_finite(a) || !is_finite(b) {
        bail!(DATETIME_FIELD_OVERFLOW, "cannot subtract infinite timestamps");
    }
    Ok((a, b))
}

fn named_zone(args: &[Value]) -> Result<TimeZone> {
    match args[0] {
        _ if !is_finite(args.micros(1)?) => Ok(TimeZone::UTC),
        Value::Interval(Interval { months: 0, days: 0, micros }) => {
            TimeZone::east_of_utc(micros / MICROS_PER_SECOND)
                .ok_or_else(|| crate::SqlError::unsupported("a time zone a week or more from UTC"))
        }
        Value::Interval(_) => {
            bail!(INVALID_PARAMETER_VALUE, "an interval time zone must not include months or days")
        }
        _ => TimeZone::lookup(args.str(0)?),
    }
}

/// Computes the interval between two timestamps. With one argument, it computes that one's age at
/// the start of today.
fn age(context: &Context, args: &[Value]) -> Result<Value> {
    let zone = &context.time_zone;
    let local = |index| match args[index] {
        Value::TimestampTz(utc) => zone.to_local(utc),
        _ => args.micros(index),
    };
    let (later, earlier) = match args.len() {
        1 => finite_pair(
            midnight(datetime::date_of(zone.to_local(context.transaction_time)?))?,
            local(0)?,
        )?,
        _ => finite_pair(local(0)?, local(1)?)?,
    };
    Interval::age(later, earlier).map(Value::from)
}

fn date_bin(args: &[Value]) -> Result<Value> {
    let stride = args.interval(0)?;
    let at = args.micros(1)?;
    let origin = args.micros(2)?;
    if !is_finite(at) {
        return Ok(args[1].clone());
    } else if is_finite(origin) && stride.months != 0 {
        bail!(
            FEATURE_NOT_SUPPORTED,
            "timestamps cannot be binned into intervals containing months or years"
        );
    } else if !is_finite(origin) || stride.span() <= 0 {
        bail!(
            DATETIME_FIELD_OVERFLOW,
            "date_bin needs a finite origin and a stride greater than zero"
        );
    }
    let start = check_timestamp(
        i128::from(at) - (i128::from(at) - i128::from(origin)).rem_euclid(stride.span()),
    )?;
    Ok(if matches!(args[1], Value::Timestamp(_)) {
        Value::Timestamp(start)
    } else {
        Value::TimestampTz(start)
    })
}

/// Tells whether two periods overlap. Each period runs from its earlier end up to, but not
/// including, its later. Nulls sort last, so a period with one unknown end is taken to start at the
/// other.
fn overlaps(ends: &[Value]) -> Value {
    let mut periods = [[&ends[0], &ends[1]], [&ends[2], &ends[3]]];
    for period in periods.iter_mut() {
        period.sort();
    }
    periods.sort();
    let [[first, first_end], [second, second_end]] = periods;
    if !second.is_null() && !first_end.is_null() && first < second && second < first_end {
        Value::Bool(true)
    } else if first_end.is_null() || second_end.is_null() {
        Value::Null
    } else {
        Value::Bool(first == second)
    }
}

fn whole_micros(seconds: f64) -> Option<i128> {
    (seconds.abs() < 1e15).then(|| (seconds * 1e6).round_ties_even() as i128)
}

fn make_days(args: &[Value]) -> Result<i64> {
    let year = args.int(0)?;
    let month = args.int(1)?;
    let day = args.int(2)?;
    let date = Civil { year: year + i64::from(year < 0), month, day };
    if year == 0 || !date.is_valid() {
        bail!(DATETIME_FIELD_OVERFLOW, "date field value out of range: {year}-{month:02}-{day:02}");
    }
    Ok(date.days())
}

fn make_time(args: &[Value]) -> Result<i64> {
    let hour = args.int(0)?;
    let minute = args.int(1)?;
    let seconds = args.float(2)?;
    if let (0..=24, 0..60, Some(micros @ 0..=60_000_000)) = (hour, minute, whole_micros(seconds))
        && let time @ ..=MICROS_PER_DAY =
            hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + micros as i64
    {
        return Ok(time);
    }
    bail!(DATETIME_FIELD_OVERFLOW, "time field value out of range: {hour}:{minute:02}:{seconds:02}")
}

fn make_timestamp(args: &[Value]) -> Result<i64> {
    timestamp_at(make_days(args)?, make_time(&args[3..])?)
}
