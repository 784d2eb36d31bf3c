//! The options of `EXPLAIN`.

use ledgerline_planner::ResultColumn;
use ledgerline_value::{NO_TYPMOD, Result, Type, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::ExplainStmt;

use super::document::Format;
use crate::session::option_text;

#[derive(Default)]
pub(crate) struct Options {
    pub(super) analyze: bool,
    pub(super) verbose: bool,
    pub(super) costs: bool,
    pub(super) settings: bool,
    pub(super) buffers: bool,
    pub(super) wal: bool,
    pub(super) timing: bool,
    pub(super) summary: bool,
    /// `None` for text.
    pub(super) format: Option<Format>,
}

impl Options {
    pub fn of(statement: &ExplainStmt) -> Result<Options> {
        let mut options = Options { costs: true, ..Options::default() };
        let (mut timing, mut summary) = (None, None);
        for option in &statement.options {
            let Some(NodeEnum::DefElem(option)) = &option.node else { continue };
            let name = option.defname.as_str();
            let value = option.arg.as_ref().map(|_| option_text(option).unwrap_or_default());
            let value = value.map(|value| value.to_lowercase());
            let flag = || match value.as_deref() {
                None | Some("true" | "on" | "1") => Ok(true),
                Some("false" | "off" | "0") => Ok(false),
                _ => bail!(SYNTAX_ERROR, "{name} requires a Boolean value"),
            };
            match name {
                "analyze" => options.analyze = flag()?,
                "verbose" => options.verbose = flag()?,
                "costs" => options.costs = flag()?,
                "settings" => options.settings = flag()?,
                "buffers" => options.buffers = flag()?,
                "wal" => options.wal = flag()?,
                "timing" => timing = Some(flag()?),
                "summary" => summary = Some(flag()?),
                "format" => options.format = format(value.as_deref())?,
                _ => bail!(SYNTAX_ERROR, "unrecognized EXPLAIN option \"{name}\""),
            }
        }
        for (name, is_on) in [("WAL", options.wal), ("TIMING", timing == Some(true))] {
            if is_on && !options.analyze {
                bail!(INVALID_PARAMETER_VALUE, "EXPLAIN option {name} requires ANALYZE");
            }
        }
        options.timing = timing.unwrap_or(options.analyze);
        options.summary = summary.unwrap_or(options.analyze);
        Ok(options)
    }

    /// There is no type `xml`, so that format comes as text.
    pub fn column(&self) -> ResultColumn {
        let ty = if self.format == Some(Format::Json) { Type::Json } else { Type::Text };
        ResultColumn {
            name: "QUERY PLAN".into(),
            ty,
            typmod: NO_TYPMOD,
            origin: (0, 0),
            collation: None,
        }
    }
}

fn format(name: Option<&str>) -> Result<Option<Format>> {
    Ok(match name {
        Some("text") => None,
        Some("json") => Some(Format::Json),
        Some("xml") => Some(Format::Xml),
        Some("yaml") => Some(Format::Yaml),
        Some(name) => bail!(
            INVALID_PARAMETER_VALUE,
            "unrecognized value for EXPLAIN option \"format\": \"{name}\""
        ),
        None => bail!(SYNTAX_ERROR, "format requires a parameter"),
    })
}
