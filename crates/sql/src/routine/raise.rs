//! `RAISE`, `ASSERT` and `GET DIAGNOSTICS`.

use ledgerline_value::panics::pure;
use ledgerline_value::{Reason, Result, SqlError, SqlState, Type, Value, bail, error, state, wire};

use super::fragment::Fragment;
use super::interpreter::Frame;
use super::program::{Diagnostic, Raise};
use crate::Context;
use crate::exec::Budget;
use crate::session::Severity;

impl Frame<'_> {
    /// `budget` is for all the texts of one message.
    async fn text_of(
        &mut self,
        cx: &mut Context,
        fragment: &Fragment,
        budget: &mut Budget,
    ) -> Result<Option<String>> {
        let (value, _) = self.evaluate(cx, fragment).await?;
        let text = pure(|| Ok((!value.is_null()).then(|| wire::to_text(&cx.env, &value))))?;
        budget.require(text.as_ref().map_or(0, String::len)).map(|()| text)
    }

    pub async fn raise(&mut self, cx: &mut Context, raise: &Raise) -> Result<()> {
        let budget = &mut Budget::new(cx);
        let mut message = match &raise.format {
            Some(format) => Some(self.format(cx, format, &raise.arguments, budget).await?),
            None => None,
        };
        let mut condition = raise.condition.clone();
        let mut fields = SqlError::new(state::SUCCESSFUL_COMPLETION, "");
        for (option, value) in &raise.options {
            let Some(text) = self.text_of(cx, value, budget).await? else {
                bail!(NULL_VALUE_NOT_ALLOWED, "RAISE statement option cannot be null");
            };
            let repeated = match option {
                Diagnostic::State => {
                    let Some(state) =
                        SqlState::parse(&text).or(SqlState::from_condition_name(&text))
                    else {
                        bail!(UNDEFINED_OBJECT, "unrecognized exception condition \"{text}\"");
                    };
                    condition.replace((state, text)).is_some()
                }
                Diagnostic::Message => message.replace(text).is_some(),
                other => optional_field(&mut fields, *other).replace(text).is_some(),
            };
            if repeated {
                bail!(SYNTAX_ERROR, "RAISE option already specified");
            }
        }
        fields.state = match (&condition, raise.severity) {
            // To PostgreSQL, 00000 is no code at all.
            (Some((code, _)), _) if *code != state::SUCCESSFUL_COMPLETION => *code,
            (_, None) => state::RAISE_EXCEPTION,
            (_, Some(Severity::Warning)) => state::WARNING,
            (_, Some(_)) => state::SUCCESSFUL_COMPLETION,
        };
        let named = condition.map(|(_, name)| name);
        fields.message = message.or(named).unwrap_or_else(|| fields.state.to_string());
        match raise.severity {
            Some(severity) => cx.session.notice(severity, fields),
            None => return Err(fields.with_reason(Reason::Raised)),
        }
        Ok(())
    }

    async fn format(
        &mut self,
        cx: &mut Context,
        format: &str,
        arguments: &[Fragment],
        budget: &mut Budget,
    ) -> Result<String> {
        let mut text = String::new();
        let mut arguments = arguments.iter();
        let mut rest = format;
        while let Some((before, after)) = rest.split_once('%') {
            text.push_str(before);
            rest = after;
            if let Some(after) = after.strip_prefix('%') {
                text.push('%');
                rest = after;
            } else if let Some(argument) = arguments.next() {
                text.push_str(
                    self.text_of(cx, argument, budget).await?.as_deref().unwrap_or("<NULL>"),
                );
            }
        }
        Ok(text + rest)
    }

    pub fn reraise(&self) -> SqlError {
        self.handling.last().map(|(error, _)| error.clone()).unwrap_or_else(|| {
            let message = "RAISE without parameters cannot be used outside an exception handler";
            SqlError::new(outside_handler(), message)
        })
    }

    pub async fn assert(
        &mut self,
        cx: &mut Context,
        condition: &Fragment,
        message: Option<&Fragment>,
    ) -> Result<()> {
        if !cx.session.settings.is_on("plpgsql.check_asserts")
            || self.evaluate_as(cx, condition, &Type::Bool).await?.is_true()
        {
            return Ok(());
        }
        let message = match message {
            Some(message) => self.text_of(cx, message, &mut Budget::new(cx)).await?,
            None => None,
        };
        let message = message.as_deref().unwrap_or("assertion failed");
        Err(error!(ASSERT_FAILURE, "{message}").with_reason(Reason::Raised))
    }

    pub fn diagnostic(&mut self, item: Diagnostic) -> (Value, Type) {
        let text = match (item, self.handling.last_mut().map(|(error, _)| error)) {
            (Diagnostic::RowCount, _) | (_, None) => {
                return (Value::Int(self.row_count as i64), Type::Int8);
            }
            (Diagnostic::State, Some(error)) => Value::text(error.state.as_str()),
            (Diagnostic::Message, Some(error)) => Value::text(&error.message),
            (other, Some(error)) => {
                Value::text(optional_field(error, other).as_deref().unwrap_or(""))
            }
        };
        (text, Type::Text)
    }
}

/// `stacked_diagnostics_accessed_without_active_handler`
pub fn outside_handler() -> SqlState {
    SqlState::parse("0Z002").expect("a well-formed code")
}

fn optional_field(error: &mut SqlError, item: Diagnostic) -> &mut Option<String> {
    match item {
        Diagnostic::Detail => &mut error.detail,
        Diagnostic::Hint => &mut error.hint,
        Diagnostic::Schema => &mut error.schema,
        Diagnostic::Table => &mut error.table,
        Diagnostic::Column => &mut error.column,
        Diagnostic::Constraint => &mut error.constraint,
        _ => &mut error.context,
    }
}
