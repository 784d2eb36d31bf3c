#[derive(Clone, Copy, Debug, Default)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}
impl Interval {
    pub fn span(self) -> i128 {
        todo!()
    }
}
#[derive(Clone, Debug)]
pub struct TimeZone;
impl TimeZone {
    pub const UTC: TimeZone = TimeZone;
    /// What `SET TIME ZONE` accepts. Displays as `SHOW` should give it.
    pub fn parse(_name: &str) -> crate::Result<TimeZone> {
        todo!()
    }
}
impl std::fmt::Display for TimeZone {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("UTC")
    }
}
/// The system's time, as in [`crate::Value::TimestampTz`].
pub fn now() -> i64 {
    0
}
pub fn from_unix_micros(micros: i64) -> i64 {
    micros - 946_684_800_000_000
}
