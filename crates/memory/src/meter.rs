//! Measuring what one computation allocates, and charging it to the session that the thread serves.
//!
//! Compiling a statement or calling a built-in function allocates in too many places to estimate.
//! But each runs on one thread without yielding, so the change in that thread's count of allocated
//! bytes is exactly what it holds. The allocator only counts. The computation pays, and may fail, at
//! its checkpoints (`interrupt.rs` in `ledgerline-value`).

use std::alloc::{GlobalAlloc, Layout};
use std::cell::{Cell, RefCell};
use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Account, Charge, Exhausted};

/// A computation pays each time that it has grown by this much, so most never do.
pub const STEP_BYTES: usize = 256 << 10;
/// A short statement compiles to less than this.
const SMALL_FOOTPRINT_BYTES: usize = 64 << 10;
const NEVER: isize = isize::MAX;

thread_local! {
    /// What this thread has allocated, less what it has freed. Only differences mean anything.
    static ALLOCATED: Cell<isize> = const { Cell::new(0) };
    /// `ALLOCATED` when the present computation started.
    static AT_START: Cell<isize> = const { Cell::new(0) };
    /// The value of `ALLOCATED` at which it must pay again, or `NEVER` if there is no computation.
    static DUE_AT: Cell<isize> = const { Cell::new(NEVER) };
    /// Whether `PAID` is set, which is cheaper to ask than `PAID` itself.
    static HAS_PAID: Cell<bool> = const { Cell::new(false) };
    static PAID: RefCell<Option<Charge>> = const { RefCell::new(None) };
    static ACCOUNT: RefCell<Option<Arc<Account>>> = const { RefCell::new(None) };
}

/// Wraps the process's allocator. Without it every computation seems to take nothing.
pub struct Metered<A>(pub A);

#[allow(unsafe_code)]
// SAFETY: each call goes unchanged to the inner allocator. The counter has no destructor and a
// constant initialiser, so using it neither allocates nor panics.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Metered<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: the caller's contract is the inner allocator's.
        unsafe { self.0.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: as above.
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count(new_size as isize - layout.size() as isize);
        // SAFETY: as above.
        unsafe { self.0.realloc(block, layout, new_size) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: as above.
        unsafe { self.0.dealloc(block, layout) }
    }
}

/// Counts bytes as this thread's. Also for a result that another thread allocated on its behalf.
#[inline]
pub fn count(bytes: isize) {
    ALLOCATED.set(ALLOCATED.get().wrapping_add(bytes));
}

/// Also gives how much more memory is in use afterwards, which is the size of the result.
pub fn measure<T>(compute: impl FnOnce() -> T) -> (T, usize) {
    let before = ALLOCATED.get();
    let result = compute();
    (result, grown_since(before))
}

fn grown_since(before: isize) -> usize {
    ALLOCATED.get().wrapping_sub(before).max(0) as usize
}

/// Call before and after each poll of a session, to say whose account the thread's work goes on.
#[inline]
pub fn swap_account(account: &mut Option<Arc<Account>>) {
    ACCOUNT.with_borrow_mut(|current| std::mem::swap(current, account));
}

/// That account, for another thread that is to work on the session's behalf.
pub fn account() -> Option<Arc<Account>> {
    ACCOUNT.with_borrow(Clone::clone)
}

/// A charge of no bytes yet on that account; `None` outside any session.
pub fn charge() -> Option<Charge> {
    ACCOUNT.with_borrow(|account| account.as_ref().map(Account::charge))
}

/// Starts a computation. They do not nest.
#[inline]
pub fn start() {
    AT_START.set(ALLOCATED.get());
    DUE_AT.set(ALLOCATED.get().wrapping_add(STEP_BYTES as isize));
}

/// Whether the computation has grown enough that it should [`pay`].
#[inline]
pub fn is_due() -> bool {
    ALLOCATED.get() > DUE_AT.get()
}

/// Charges for what the computation holds, or for `least_bytes` if it is about to hold more.
#[cold]
pub fn pay(least_bytes: usize) -> Result<(), Exhausted> {
    if DUE_AT.get() == NEVER {
        return Ok(());
    }
    DUE_AT.set(ALLOCATED.get().wrapping_add(STEP_BYTES as isize));
    HAS_PAID.set(true);
    let bytes = grown_since(AT_START.get()).max(least_bytes);
    PAID.with_borrow_mut(|paid| {
        *paid = paid.take().or_else(charge);
        paid.as_mut().map_or(Ok(()), |paid| paid.cover(bytes))
    })
}

/// Ends the computation, and gives back what it paid. Whoever keeps its result charges for that.
#[inline]
pub fn stop() {
    DUE_AT.set(NEVER);
    if HAS_PAID.get() {
        HAS_PAID.set(false);
        PAID.take();
    }
}

/// Pays for a buffer while it is being filled, so that it fails before it has taken its full size.
#[derive(Default)]
pub struct Filling(Option<Charge>);

impl Filling {
    #[inline]
    pub fn cover(&mut self, bytes: usize) -> Result<(), Exhausted> {
        if bytes < STEP_BYTES {
            return Ok(());
        }
        self.0 = self.0.take().or_else(charge);
        self.0.as_mut().map_or(Ok(()), |charge| charge.cover(bytes))
    }
}

/// The measured size of something compiled, which is charged to the session that compiled it.
#[derive(Default)]
pub struct Footprint {
    bytes: usize,
    /// `None` once it is released.
    charge: Mutex<Option<Charge>>,
}

impl fmt::Debug for Footprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.bytes)
    }
}

impl Footprint {
    /// A small one may overdraw the budget, or whoever had spent that could not say `ROLLBACK`.
    pub fn new(bytes: usize) -> Result<Footprint, Exhausted> {
        let mut charge = charge();
        match &mut charge {
            Some(charge) if bytes <= SMALL_FOOTPRINT_BYTES => charge.set_with_overdraft(bytes)?,
            Some(charge) => charge.set(bytes)?,
            None => {}
        }
        Ok(Footprint { bytes, charge: Mutex::new(charge) })
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Ends the charge, for what enters a cache that sessions share. Such a cache has a fixed size,
    /// and its entries outlive the sessions that made them.
    pub fn release(&self) {
        self.charge.lock().take();
    }

    /// What a session must charge for itself if it keeps the thing, since the cache may drop it.
    pub fn released_bytes(&self) -> usize {
        if self.charge.lock().is_none() { self.bytes } else { 0 }
    }
}
