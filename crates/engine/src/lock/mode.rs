//! Lock modes and names, as PostgreSQL has them.

/// The modes of a named lock. On tables the first three are nearly free. Advisory locks use `Share`
/// and `Exclusive`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockMode {
    AccessShare,
    RowShare,
    RowExclusive,
    ShareUpdateExclusive,
    Share,
    ShareRowExclusive,
    Exclusive,
    AccessExclusive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowLock {
    KeyShare,
    /// Shuts out whoever needs the row's exact value, and not other increments.
    Increment,
    Share,
    NoKeyUpdate,
    Update,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LockName {
    /// A table, or anything else that the catalog numbers.
    Object(u64),
    /// What the catalog says of an object, or a name in it. Only DDL takes these.
    Definition(u64),
    /// `space` tells the one-argument form from the two-argument form.
    Advisory { space: u8, key: u64 },
    /// As `Definition`, but the same in every scope. No other name means the same to clients in
    /// different scopes.
    Shared(u64),
    /// Another client's transaction, which is being outwaited. It appears only in listings.
    Transaction(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    Block,
    /// Fails with `LockNotAvailable`, which harms nothing: SKIP LOCKED just goes on.
    No,
}

/// A set of modes: the low byte for the transaction, the high byte for the session. On a row,
/// the high byte is for reservations.
pub(super) type Modes = u16;
pub(super) const TRANSACTION_MODES: Modes = 0x00ff;

impl LockMode {
    #[inline]
    pub(super) fn bit(self, session: bool) -> Modes {
        1 << (self as u16 + if session { 8 } else { 0 })
    }

    #[inline]
    pub(super) fn conflicts_with(self, held: Modes) -> bool {
        // One bit for each mode, `AccessShare` on the right.
        const CONFLICTS: [u8; 8] = [
            0b1000_0000,
            0b1100_0000,
            0b1111_0000,
            0b1111_1000,
            0b1110_1100,
            0b1111_1100,
            0b1111_1110,
            0b1111_1111,
        ];
        super::count_step();
        CONFLICTS[self as usize] & (held | held >> 8) as u8 != 0
    }

    /// The strongest of the modes that a transaction has in this set.
    pub(super) fn strongest(held: Modes) -> Option<Self> {
        use LockMode::*;
        [
            AccessExclusive,
            Exclusive,
            ShareRowExclusive,
            Share,
            ShareUpdateExclusive,
            RowExclusive,
            RowShare,
            AccessShare,
        ]
        .into_iter()
        .find(|mode| held & mode.bit(false) != 0)
    }

    /// Weak modes do not conflict with one another.
    #[inline]
    pub(super) fn is_weak(self) -> bool {
        self <= Self::RowExclusive
    }

    /// Strong modes conflict with some weak one.
    #[inline]
    pub(super) fn is_strong(self) -> bool {
        self >= Self::Share
    }
}

impl RowLock {
    /// Whether a holder of this lock has no need of `other`.
    #[inline]
    pub(crate) fn covers(self, other: RowLock) -> bool {
        self >= other && (self, other) != (Self::Share, Self::Increment)
    }

    /// The table mode with the same conflicts.
    #[inline]
    pub(super) fn mode(self) -> LockMode {
        match self {
            Self::KeyShare => LockMode::AccessShare,
            Self::Increment => LockMode::RowExclusive,
            Self::Share => LockMode::Share,
            Self::NoKeyUpdate => LockMode::Exclusive,
            Self::Update => LockMode::AccessExclusive,
        }
    }
}

impl LockName {
    /// Objects numbered from here on are seldom locked by more than one client.
    pub const FIRST_PRIVATE_OBJECT: u64 = 1 << 30;

    /// Whether weak locks on it may stay out of the table. That spares many readers a shared entry,
    /// but makes each strong lock search every client's notes, which a private object would not repay.
    #[inline]
    pub(super) fn can_be_noted(self) -> bool {
        matches!(self, Self::Object(key) if key < Self::FIRST_PRIVATE_OBJECT)
    }

    /// Hashes the name into its key in the lock table. Locks on objects, like those on rows, belong
    /// to one term: a transaction left over from an earlier one is in nobody's way.
    #[inline]
    pub(super) fn key(self, term: u64, scope: u32) -> u64 {
        let (space, key, term) = match self {
            Self::Object(key) => (0, key, term),
            Self::Definition(key) => (u64::from(u16::MAX), key, term),
            Self::Shared(key) => (u64::from(u16::MAX - 1), key, term),
            Self::Transaction(key) => (u64::from(u16::MAX - 2), key, term),
            Self::Advisory { space, key } => (u64::from(space) + 1, key, 0),
        };
        let scope = if matches!(self, Self::Shared(_)) { 0 } else { scope.into() };
        let words = [space << 48 | term, key, scope];
        xxhash_rust::xxh3::xxh3_64(words.map(u64::to_le_bytes).as_flattened())
    }
}
