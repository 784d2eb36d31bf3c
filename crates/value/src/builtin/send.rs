//! The `…send` functions, which give a value's binary form in the client protocol.

use super::{Registry, ScalarFn};
use crate::value::check_size;
use crate::{Result, Type, Value, wire};

pub(super) fn register(r: &mut Registry) {
    // The form of these depends on a type that the value alone does not tell.
    r.scalar("int2send(int2) bytea", |_, a| send(&Type::Int2, &a[0]));
    r.scalar("int4send(int4) bytea", |_, a| send(&Type::Int4, &a[0]));
    r.scalar("int8send(int8) bytea", |_, a| send(&Type::Int8, &a[0]));
    r.scalar("oidsend(oid) bytea", |_, a| send(&Type::Oid, &a[0]));
    r.scalar("xidsend(xid) bytea", |_, a| send(&Type::Xid, &a[0]));
    r.scalar("bit_send(bit) bytea", |_, a| send(&Type::Bit, &a[0]));
    r.scalar("varbit_send(varbit) bytea", |_, a| send(&Type::VarBit, &a[0]));
    r.scalar("charsend(char) bytea", |_, a| send(&Type::Char, &a[0]));
    r.scalar("int2vectorsend(int2vector) bytea", |_, a| send(&Type::Int2Vector, &a[0]));
    r.scalar("oidvectorsend(oidvector) bytea", |_, a| send(&Type::OidVector, &a[0]));
    r.scalar("tsvectorsend(tsvector) bytea", |_, a| send(&Type::TsVector, &a[0]));
    r.scalar("tsquerysend(tsquery) bytea", |_, a| send(&Type::TsQuery, &a[0]));

    let by_value: ScalarFn = |_, a| send(&Type::Unknown, &a[0]);
    let plain =
        "bool bytea float4 float8 regclass regnamespace regproc regprocedure regrole regtype";
    for ty in plain.split(' ') {
        r.scalar(format!("{ty}send({ty}) bytea"), by_value);
    }
    for ty in
        "date inet interval json jsonb numeric pg_lsn time timestamp timestamptz uuid".split(' ')
    {
        r.scalar(format!("{ty}_send({ty}) bytea"), by_value);
    }
    // In PostgreSQL these depend on the client's encoding.
    for ty in "bpchar name text varchar".split(' ') {
        r.scalar(format!("{ty}send({ty}) bytea"), by_value).stable();
    }
    r.scalar("enum_send(anyenum) bytea", by_value).stable();
    r.scalar("record_send(record) bytea", by_value).stable();
}

/// Returns the binary form of a value of this type.
pub fn send(ty: &Type, value: &Value) -> Result<Value> {
    let mut bytes = Vec::new();
    wire::write_binary(ty, value, &mut bytes)?;
    check_size(bytes.len())?;
    Ok(Value::Bytea(bytes.into()))
}
