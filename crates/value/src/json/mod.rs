#[derive(Clone, Debug, Hash)]
pub struct Jsonb;
impl Jsonb {
    pub(crate) fn heap_bytes(&self) -> usize {
        0
    }
    pub(crate) fn cmp_document(&self, _: &Jsonb) -> std::cmp::Ordering {
        todo!()
    }
}
