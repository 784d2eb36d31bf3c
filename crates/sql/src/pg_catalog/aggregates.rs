//! `pg_aggregate`, which lists the aggregates that users have made.

use ledgerline_catalog::built_in_oids::NAMED_FUNCTIONS;
use ledgerline_catalog::{Oid, SupportFunction};
use ledgerline_value::{ObjectNames, Type, Value};

use crate::Context;
use crate::system_object::relation::Row;
use crate::system_object::{SystemRelation, row};

pub(super) fn relations() -> Vec<SystemRelation> {
    let columns = "aggfnoid regproc, aggkind char=n, aggnumdirectargs int2=0, aggtransfn regproc, \
        aggfinalfn regproc, aggcombinefn regproc, aggserialfn regproc=-, aggdeserialfn regproc=-, \
        aggmtransfn regproc=-, aggminvtransfn regproc=-, aggmfinalfn regproc=-, \
        aggfinalextra bool, aggmfinalextra bool=f, aggfinalmodify char, aggmfinalmodify char=r, \
        aggsortop oid=0, aggtranstype oid, aggtransspace int4, aggmtranstype oid=0, \
        aggmtransspace int4=0, agginitval text, aggminitval text=null";
    vec![SystemRelation::new(2600, "pg_aggregate", columns, aggregates)]
}

/// Of a built-in function's overloads this gives the first, since a `regproc` shows only the name.
fn oid_of(function: Option<&SupportFunction>) -> Oid {
    match function {
        Some(SupportFunction::Routine(oid)) => *oid,
        Some(SupportFunction::BuiltIn(name)) => {
            NAMED_FUNCTIONS.iter().find(|(_, it)| it.name == name).map_or(0, |(oid, _)| *oid)
        }
        None => 0,
    }
}

fn aggregates(cx: &Context) -> Vec<Row> {
    let namer = cx.namer();
    let named =
        |oid| Value::Reg(oid, namer.name_of(&Type::RegProc, oid).unwrap_or("-".into()).into());
    let rows = cx.catalog.functions().filter_map(|function| {
        let it = function.aggregate.as_ref()?;
        Some(row![
            named(function.oid),
            named(oid_of(Some(&it.transition))),
            named(oid_of(it.finish.as_ref())),
            named(oid_of(it.combine.as_ref())),
            it.finish_takes_nulls,
            &*it.finish_modifies,
            it.state.oid(),
            it.state_bytes,
            it.initial.as_deref(),
        ])
    });
    rows.collect()
}
