//! An input read as a series of choices. Past its end every choice is the first.

pub struct Draw<'a>(pub &'a [u8]);

impl<'a> Draw<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        let high = if bound > 256 { self.byte() } else { 0 };
        usize::from(u16::from_be_bytes([high, self.byte()])) % bound
    }

    pub fn among<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    pub fn bytes(&mut self, most: usize) -> &'a [u8] {
        let length = self.below(most + 1).min(self.0.len());
        self.0.split_off(..length).unwrap()
    }

    /// Mostly below `usual`, and otherwise at or beside a power of two.
    pub fn number(&mut self, usual: u8) -> u64 {
        match self.byte() {
            byte @ ..232 => (byte % usual).into(),
            byte @ ..248 => (1_u64 << (self.byte() % 64)) - u64::from(byte % 2),
            byte => u64::MAX - u64::from(byte % 2),
        }
    }
}
