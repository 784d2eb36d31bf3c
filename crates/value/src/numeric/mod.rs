#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Numeric(i64);
impl Numeric {
    pub fn parse(_text: &str) -> crate::Result<Numeric> {
        todo!()
    }
    pub(crate) fn heap_bytes(&self) -> usize {
        0
    }
}
impl From<i64> for Numeric {
    fn from(value: i64) -> Numeric {
        Numeric(value)
    }
}
