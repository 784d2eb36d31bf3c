//! A session's settings between transactions, in the form in which they move to another node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_catalog::Oid;
use ledgerline_memory::Charge;
use ledgerline_value::Result;
use serde::{Deserialize, Serialize};

use super::{Mark, Settings, Values};

#[derive(Serialize, Deserialize)]
pub(crate) struct MovedSettings {
    at_login: MovedValues,
    now: MovedValues,
    custom: BTreeSet<String>,
}

/// Every other field of [`Values`] is parsed from `text`, or matters only within a statement.
#[derive(Serialize, Deserialize)]
struct MovedValues {
    text: BTreeMap<String, String>,
    session_role: Oid,
    role: Option<Oid>,
}

/// Tells cheaply whether the settings have changed for longer than a transaction.
pub(crate) struct SettingsStamp {
    lasting: Arc<Values>,
    custom: usize,
}

impl MovedValues {
    fn of(values: &Values) -> Self {
        Self { text: values.text.clone(), session_role: values.session_role, role: values.role }
    }

    fn restore(&self, memory: Charge) -> Result<Arc<Values>> {
        let mut values = Arc::unwrap_or_clone(Settings::new(memory).at_login);
        for (name, value) in &self.text {
            values.store(name, value)?;
        }
        (values.session_role, values.role) = (self.session_role, self.role);
        values.recharge()?;
        Ok(Arc::new(values))
    }
}

impl MovedSettings {
    /// Gives `session_user`, and the role that `SET ROLE` has chosen.
    pub fn roles(&self) -> (Oid, Option<Oid>) {
        (self.now.session_role, self.now.role)
    }
}

impl Settings {
    pub(crate) fn stamp(&self) -> SettingsStamp {
        SettingsStamp { lasting: self.now.lasting.clone(), custom: self.custom.len() }
    }

    #[inline]
    pub(crate) fn has_stamp(&self, stamp: &SettingsStamp) -> bool {
        Arc::ptr_eq(&self.now.lasting, &stamp.lasting) && self.custom.len() == stamp.custom
    }

    pub(crate) fn to_moved(&self) -> MovedSettings {
        let Settings { now, before: _, at_login, version: _, custom } = self;
        let (at_login, now) = (MovedValues::of(at_login), MovedValues::of(&now.lasting));
        MovedSettings { at_login, now, custom: custom.clone() }
    }

    /// Replaces every setting. They are not checked, so they must come from a node.
    pub(crate) fn take_moved(
        &mut self,
        moved: MovedSettings,
        memory: impl Fn() -> Charge,
    ) -> Result<()> {
        let (at_login, now) = (moved.at_login.restore(memory())?, moved.now.restore(memory())?);
        let now = Mark { current: now.clone(), lasting: now };
        let version = self.version + 1;
        *self = Settings { now, before: None, at_login, version, custom: moved.custom };
        Ok(())
    }
}
