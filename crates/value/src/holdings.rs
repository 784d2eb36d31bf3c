//! The bound on the large values that one session has at a time.
//!
//! Each is bounded by itself, but a row, a call's arguments or a routine's variables can hold any
//! number. So large values are noted as they are made, by weak references that show which remain.

use std::any::Any;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use ledgerline_memory::Charge;

use crate::interrupt::interruptible;
use crate::{MAX_VALUE_BYTES, Result, Value, error};

/// A statement has too few expressions for smaller values to matter.
pub const LARGE_BYTES: usize = 1 << 10;
/// What remains is counted each time that this much more has been made.
const RECOUNT_BYTES: usize = 1 << 20;
const SESSION_BYTES: usize = 3 * MAX_VALUE_BYTES + (32 << 20);
/// A session that has less than this is not charged for it, and so never fails.
const FREE_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct Holdings {
    any: AtomicBool,
    account: Mutex<Account>,
}

#[derive(Default)]
struct Account {
    values: Vec<(Reference, usize)>,
    uncounted: usize,
    /// The memory charged for the values. It is `None` outside any session.
    charge: Option<Charge>,
}

enum Reference {
    Text(Weak<str>),
    Bytes(Weak<[u8]>),
    Other(Weak<dyn Any + Send + Sync>),
}

impl Holdings {
    pub fn charged_to(charge: Charge) -> Holdings {
        let account = Account { charge: Some(charge), ..Account::default() };
        Holdings { any: AtomicBool::new(false), account: Mutex::new(account) }
    }

    /// Gives the value back, or fails with 53200 if it is one too many.
    #[inline]
    pub fn admit(&self, value: Value) -> Result<Value> {
        match &value {
            Value::Int(_) | Value::Bool(_) | Value::Null => Ok(value),
            _ => self.admit_other(value),
        }
    }

    fn admit_other(&self, value: Value) -> Result<Value> {
        // Weighing a value of millions of parts takes long enough to delay a cancel.
        let bytes = match value {
            Value::Array(_) | Value::Jsonb(_) => interruptible(|| Ok(value.heap_bytes()))?,
            _ => value.heap_bytes(),
        };
        if bytes >= LARGE_BYTES
            && let Some(reference) = Reference::to(&value)
        {
            self.any.store(true, Relaxed);
            self.account.lock().unwrap_or_else(PoisonError::into_inner).add(reference, bytes)?;
        }
        Ok(value)
    }

    /// Call between transactions, since a weak reference keeps a text's memory.
    #[inline]
    pub fn forget(&self) {
        if self.any.load(Relaxed) {
            self.any.store(false, Relaxed);
            let mut account = self.account.lock().unwrap_or_else(PoisonError::into_inner);
            *account = Account { charge: account.charge.clone(), ..Account::default() };
        }
    }
}

impl Account {
    fn add(&mut self, reference: Reference, bytes: usize) -> Result<()> {
        self.values.push((reference, bytes));
        self.uncounted += bytes;
        // The second term keeps the counting in proportion to the making.
        if self.uncounted < RECOUNT_BYTES + self.values.len() * (LARGE_BYTES / 8) {
            return Ok(());
        }
        self.uncounted = 0;
        self.values.retain(|(reference, _)| reference.address().is_some());
        self.values.sort_by_cached_key(|(reference, _)| reference.address());
        self.values.dedup_by_key(|(reference, _)| reference.address());
        let held: usize = self.values.iter().map(|(_, bytes)| bytes).sum();
        if held > SESSION_BYTES {
            return Err(error!(OUT_OF_MEMORY, "out of memory").with_detail(format!(
                "This statement holds {} MB of values at once.",
                held >> 20
            )));
        }
        if let Some(charge) = &mut self.charge {
            charge.shrink_to(held.saturating_sub(FREE_BYTES));
            charge.cover(held.saturating_sub(FREE_BYTES))?;
        }
        Ok(())
    }
}

impl Reference {
    fn to(value: &Value) -> Option<Reference> {
        Some(match value {
            Value::Text(text) => Reference::Text(Arc::downgrade(&text.clone().into())),
            Value::BpChar(text) | Value::Json(text) => Reference::Text(Arc::downgrade(text)),
            Value::Bytea(bytes) => Reference::Bytes(Arc::downgrade(bytes)),
            Value::Jsonb(json) => Reference::Other(Arc::downgrade(json) as _),
            Value::Array(array) => Reference::Other(Arc::downgrade(array) as _),
            Value::Record(record) => Reference::Other(Arc::downgrade(record) as _),
            _ => return None,
        })
    }

    /// Returns the value's address, or `None` once the value is gone.
    fn address(&self) -> Option<usize> {
        let (holders, address) = match self {
            Reference::Text(it) => (it.strong_count(), it.as_ptr().addr()),
            Reference::Bytes(it) => (it.strong_count(), it.as_ptr().addr()),
            Reference::Other(it) => (it.strong_count(), it.as_ptr().addr()),
        };
        (holders > 0).then_some(address)
    }
}
