//! The trigger functions that PostgreSQL has built in.

use ledgerline_catalog::built_in_oids::{
    SUPPRESS_REDUNDANT_UPDATES_NAME, TSVECTOR_UPDATE_BY_COLUMN,
};
use ledgerline_catalog::{Relation, Trigger};
use ledgerline_planner::Command;
use ledgerline_planner::expr::identical;
use ledgerline_value::interrupt::interruptible;
use ledgerline_value::text_search::{Config, VectorBuilder};
use ledgerline_value::{Result, Type, Value, bail};

/// Returns the new row, or `None` to skip an update that would store the same values again.
pub(super) fn suppress_redundant_update(
    table: &Relation,
    trigger: &Trigger,
    event: Command,
    rows: [Option<&[Value]>; 2],
) -> Result<Option<Vec<Value>>> {
    let ([Some(old), Some(new)], Command::Update, true) = (rows, event, trigger.before) else {
        bail!(
            TRIGGER_PROTOCOL_VIOLATED,
            "{SUPPRESS_REDUNDANT_UPDATES_NAME}: must be called before update, for each row"
        );
    };
    let is_redundant = table.live_columns().all(|(id, _)| identical(&old[id], &new[id]));
    Ok((!is_redundant).then(|| new.to_vec()))
}

/// Returns the new row with its `tsvector` set. The trigger's arguments are that column, a configuration or
/// the column that has one, and the columns of text.
pub(super) fn update_tsvector(
    table: &Relation,
    trigger: &Trigger,
    new: Option<&[Value]>,
) -> Result<Vec<Value>> {
    let Some(new) = new.filter(|_| trigger.before) else {
        bail!(
            TRIGGER_PROTOCOL_VIOLATED,
            "tsvector_update_trigger: must be called before insert or update, for each row"
        );
    };
    let [target, config, sources @ ..] = &trigger.arguments[..] else {
        bail!(
            TRIGGER_PROTOCOL_VIOLATED,
            "tsvector_update_trigger: arguments must be tsvector_field, ts_config, text_field1, ..."
        );
    };
    let column = |name: &str, types: &[Type]| match table.column_id(name) {
        Some(id) if types.contains(table.columns[id].ty.base()) => Ok(id),
        Some(_) => bail!(DATATYPE_MISMATCH, "column \"{name}\" is not of {} type", types[0]),
        None => bail!(UNDEFINED_COLUMN, "column \"{name}\" does not exist"),
    };
    let target = column(target, &[Type::TsVector])?;
    let config = if trigger.function == TSVECTOR_UPDATE_BY_COLUMN {
        match &new[column(config, &[Type::RegConfig])?] {
            Value::Null => {
                bail!(NULL_VALUE_NOT_ALLOWED, "configuration column \"{config}\" must not be null")
            }
            value => Config::of(value)?,
        }
    } else if config.contains('.') {
        Config::named(config)?
    } else {
        bail!(
            INVALID_PARAMETER_VALUE,
            "text search configuration name \"{config}\" must be schema-qualified"
        );
    };
    let sources = sources.iter().map(|name| column(name, &[Type::Text, Type::Varchar]));
    let sources = sources.collect::<Result<Vec<_>>>()?;
    let mut row = new.to_vec();
    row[target] = interruptible(|| {
        let mut builder = VectorBuilder::new(config);
        for text in sources.iter().filter_map(|&id| new[id].as_str()) {
            builder.add(text);
        }
        builder.finish()
    })?;
    Ok(row)
}
