//! Operators and functions on bit strings.

use std::iter::repeat_n;
use std::ops::Range;

use super::text::{overlaid_range, wanted_range};
use super::{Args, Registry};
use crate::bits::{collect, combine, each, from_int, padded};
use crate::value::check_size;
use crate::{Result, Value, bail};

pub(super) fn register(r: &mut Registry) {
    r.scalar("&(bit, bit) bit", |_, a| combine(a.str(0)?, a.str(1)?, |a, b| a & b));
    r.scalar("|(bit, bit) bit", |_, a| combine(a.str(0)?, a.str(1)?, |a, b| a | b));
    r.scalar("#(bit, bit) bit", |_, a| combine(a.str(0)?, a.str(1)?, |a, b| a ^ b));
    r.scalar("~(bit) bit", |_, a| Ok(collect(each(a.str(0)?).map(|bit| !bit))));
    r.scalar("<<(bit, int4) bit", |_, a| Ok(shift_left(a.str(0)?, a.int(1)?)));
    r.scalar(">>(bit, int4) bit", |_, a| Ok(shift_left(a.str(0)?, -a.int(1)?)));
    r.scalar("||(varbit, varbit) varbit", |_, a| concat(&[a.str(0)?, a.str(1)?]));

    r.scalar("length,bit_length(bit) int4", |_, a| Ok((a.str(0)?.len() as i64).into()));
    r.scalar("octet_length(bit) int4", |_, a| Ok((a.str(0)?.len().div_ceil(8) as i64).into()));
    r.scalar("bit_count(bit) int8", |_, a| Ok(each(a.str(0)?).map(i64::from).sum::<i64>().into()));
    r.scalar("substring(bit, int4, int4?) bit", |_, a| {
        Ok(slice(a.str(0)?, wanted_range(a)?).into())
    });
    r.scalar("overlay(bit, bit, int4, int4?) bit", |_, a| {
        let (bits, new) = (a.str(0)?, a.str(1)?);
        let replaced = overlaid_range(a, new.len() as i64)?;
        concat(&[slice(bits, 0..replaced.start), new, slice(bits, replaced.end..i64::MAX)])
    });
    r.scalar("position(bit, bit) int4", |_, a| {
        let bits = a.str(0)?;
        let found = bits.find(a.str(1)?).filter(|_| !bits.is_empty());
        Ok(found.map_or(0, |at| at as i64 + 1).into())
    });
    r.scalar("get_bit(bit, int4) int4", |_, a| {
        Ok(i64::from(a.str(0)?[index(a)?..].starts_with('1')).into())
    })
    .constant_time();
    r.scalar("set_bit(bit, int4, int4) bit", |_, a| {
        let (bits, at) = (a.str(0)?, index(a)?);
        match a.int(2)? {
            bit @ (0 | 1) => concat(&[&bits[..at], &bit.to_string(), &bits[at + 1..]]),
            _ => bail!(INVALID_PARAMETER_VALUE, "new bit must be 0 or 1"),
        }
    });
    // These are the casts from integers, which need the length to know which bits to keep.
    for ty in ["int4", "int8"] {
        r.scalar(format!("bit({ty}, int4) bit"), |_, a| {
            from_int(a.int(0)?, a.int(1)?.max(1) as usize)
        })
        .working_through(|a| a[1].as_int().map_or(0, |length| length.max(0) as usize));
    }
}

fn shift_left(bits: &str, by: i64) -> Value {
    let zeros = repeat_n(false, (-by).max(0) as usize);
    padded(zeros.chain(each(slice(bits, by..i64::MAX))), bits.len())
}

fn concat(parts: &[&str]) -> Result<Value> {
    check_size(parts.iter().map(|part| part.len()).sum())?;
    Ok(parts.concat().into())
}

fn slice(bits: &str, range: Range<i64>) -> &str {
    let clamp = |at: i64| at.clamp(0, bits.len() as i64) as usize;
    &bits[clamp(range.start)..clamp(range.end)]
}

fn index(args: &[Value]) -> Result<usize> {
    let (last, index) = (args.str(0)?.len() as i64 - 1, args.int(1)?);
    if !(0..=last).contains(&index) {
        bail!(ARRAY_SUBSCRIPT_ERROR, "bit index {index} out of valid range (0..{last})");
    }
    Ok(index as usize)
}
