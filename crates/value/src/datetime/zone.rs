//! Time zones: the offset from UTC at any instant.

use std::fmt;
use std::sync::LazyLock;

use jiff::tz;

use super::calendar::DAYS_PER_CYCLE;
use super::{MICROS_PER_DAY, MICROS_PER_SECOND, Offset, UNIX_EPOCH, check_timestamp, is_finite};
use crate::{Result, SqlError, Text, error, wire};

/// The rules that are built into the program. `jiff`'s global database prefers the machine's files whenever
/// any crate turns that feature on, and nodes with different rules would disagree about an index's entries.
static ZONES: LazyLock<tz::TimeZoneDatabase> = LazyLock::new(tz::TimeZoneDatabase::bundled);

/// Abbreviations that mean one offset all year, with minutes east of UTC.
const ABBREVIATIONS: [(&str, i32); 26] = [
    ("z", 0),
    ("zulu", 0),
    ("utc", 0),
    ("gmt", 0),
    ("wet", 0),
    ("bst", 60),
    ("cet", 60),
    ("cest", 120),
    ("eet", 120),
    ("eest", 180),
    ("hkt", 480),
    ("jst", 540),
    ("kst", 540),
    ("aest", 600),
    ("aedt", 660),
    ("nzst", 720),
    ("nzdt", 780),
    ("est", -300),
    ("edt", -240),
    ("cst", -360),
    ("cdt", -300),
    ("mst", -420),
    ("mdt", -360),
    ("pst", -480),
    ("pdt", -420),
    ("hst", -600),
];

/// The others that PostgreSQL knows. Some are also the names of zones, which mean something else.
const REFUSED_ABBREVIATIONS: &str = "\
    acdt acsst acst act acwst adt aesst aft akdt akst almst almt amst amt anast anat arst art \
    ast awsst awst azost azot azst azt bdst bdt bnt bort bot bra brst brt btt cadt cast cct \
    cetdst chadt chast chut ckt clst clt cot cxt davt ddut easst east eat eetdst egst egt fet \
    fjst fjt fkst fkt fnst fnt galt gamt gest get gft gilt gyt ict idt iot irkst irkt irt ist \
    jayt kdt kgst kgt kost krast krat lhdt lhst ligt lint lkt magst magt mart mawt mest mesz met \
    metdst mez mht mmt mpt msd msk must mut mvt myt ndt nft novst novt npt nst nut nzt omsst \
    omst pet petst pett pgt pht pkst pkt pmdt pmst pont pwt pyst pyt ret sadt sast sct sgt taht \
    tft tjt tkt tmt tot trut tvt uct ulast ulat ut uyst uyt uzst uzt vet vlast vlat volt vut \
    wadt wakt wast wat wdt wetdst wft wgst wgt xjt yakst yakt yapt yekst yekt";

#[derive(Clone, Debug)]
pub struct TimeZone {
    name: Text,
    rules: Rules,
}

#[derive(Clone, Debug)]
enum Rules {
    /// Seconds east of UTC, and how `to_char` names the zone.
    Fixed(i32, Text),
    Changing(tz::TimeZone),
}

impl TimeZone {
    pub const UTC: TimeZone =
        TimeZone { name: Text::new_inline("UTC"), rules: Rules::Fixed(0, Text::new_inline("UTC")) };

    /// Parses a zone as `SET TIME ZONE` does. The result displays as `SHOW` should give it.
    pub fn parse(name: &str) -> Result<TimeZone> {
        match name.parse::<f64>() {
            Ok(hours) if hours.is_finite() => {
                TimeZone::east_of_utc((hours * 3600.0).round() as i64)
            }
            _ => TimeZone::named(name),
        }
        .ok_or_else(|| {
            error!(INVALID_PARAMETER_VALUE, "invalid value for parameter \"TimeZone\": \"{name}\"")
        })
    }

    /// Finds a zone as `AT TIME ZONE` and literals do, trying abbreviations first.
    pub(crate) fn lookup(name: &str) -> Result<TimeZone> {
        let is_refused =
            || REFUSED_ABBREVIATIONS.split(' ').any(|it| it.eq_ignore_ascii_case(name));
        match ABBREVIATIONS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name)) {
            Some((_, minutes)) => Some(TimeZone::fixed(minutes * 60)),
            None if is_refused() => {
                return Err(SqlError::unsupported(format_args!(
                    "the zone abbreviation \"{name}\""
                )));
            }
            None => TimeZone::named(name),
        }
        .ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "time zone \"{name}\" not recognized"))
    }

    /// Makes a zone with a fixed offset. The offset must be within a week of UTC, so that no local
    /// time overflows.
    pub(crate) fn east_of_utc(seconds: i64) -> Option<TimeZone> {
        (seconds.unsigned_abs() < 7 * 86_400).then(|| TimeZone::fixed(seconds as i32))
    }

    pub(crate) fn fixed(east: i32) -> TimeZone {
        let shown = Offset(east);
        let west = Offset(east.saturating_neg());
        TimeZone {
            name: format!("<{shown}>{west}").into(),
            rules: Rules::Fixed(east, shown.to_string().into()),
        }
    }

    fn named(name: &str) -> Option<TimeZone> {
        if name.eq_ignore_ascii_case("utc") {
            return Some(TimeZone::UTC);
        }
        if let Some(zone) = ZONES.get(name).ok().filter(|zone| !zone.is_unknown()) {
            return Some(TimeZone {
                name: zone.iana_name().unwrap_or(name).into(),
                rules: Rules::Changing(zone),
            });
        }
        let name = name.to_ascii_uppercase();
        let rules = Rules::posix_fixed(&name).or_else(|| Rules::posix_changing(&name))?;
        Some(TimeZone { name: name.into(), rules })
    }

    /// Returns the zone's offset at an instant, in seconds east of UTC.
    pub(crate) fn offset_at(&self, utc: i64) -> i32 {
        match &self.rules {
            Rules::Fixed(east, _) => *east,
            Rules::Changing(zone) => zone.to_offset(instant(utc)).seconds(),
        }
    }

    pub(crate) fn abbreviation_at(&self, utc: i64) -> String {
        match &self.rules {
            Rules::Fixed(_, label) => label.to_string(),
            Rules::Changing(zone) => zone.to_offset_info(instant(utc)).abbreviation().into(),
        }
    }

    /// Returns the local time at a finite instant, which may lie just outside the range of
    /// timestamps.
    pub(crate) fn wall_clock(&self, utc: i64) -> i64 {
        utc + i64::from(self.offset_at(utc)) * MICROS_PER_SECOND
    }

    pub(crate) fn to_local(&self, utc: i64) -> Result<i64> {
        if is_finite(utc) { check_timestamp(self.wall_clock(utc).into()) } else { Ok(utc) }
    }

    /// Converts a local time to UTC. A time that was skipped takes the offset from before the
    /// change; one that happened twice takes the offset from after it.
    pub(crate) fn to_utc(&self, local: i64) -> Result<i64> {
        if !is_finite(local) {
            return Ok(local);
        }
        let east = match &self.rules {
            Rules::Fixed(east, _) => *east,
            Rules::Changing(zone) => {
                match zone
                    .to_ambiguous_timestamp(tz::Offset::UTC.to_datetime(instant(local)))
                    .offset()
                {
                    tz::AmbiguousOffset::Unambiguous { offset }
                    | tz::AmbiguousOffset::Gap { before: offset, .. }
                    | tz::AmbiguousOffset::Fold { after: offset, .. } => offset.seconds(),
                }
            }
        };
        check_timestamp(i128::from(local) - i128::from(east) * i128::from(MICROS_PER_SECOND))
    }
}

impl Rules {
    /// Parses a POSIX zone such as `UTC+3`, which is a label and then hours west.
    fn posix_fixed(name: &str) -> Option<Rules> {
        let (label, offset) = match name.strip_prefix('<') {
            Some(quoted) => quoted.split_once('>')?,
            None => name.split_at(name.bytes().take_while(u8::is_ascii_alphabetic).count()),
        };
        let (is_east, offset) = wire::split_sign(offset);
        let mut seconds = 0;
        for (part, (unit, limit)) in offset.splitn(3, ':').zip([(3600, 168), (60, 60), (1, 60)]) {
            seconds += unit * i32::from(part.parse::<u8>().ok().filter(|&part| part < limit)?);
        }
        Some(Rules::Fixed(if is_east { seconds } else { -seconds }, label.into()))
    }

    /// Parses a POSIX zone such as `CST7CDT,M4.1.0,M10.5.0`. Without its two dates, a zone changes
    /// when the USA does.
    fn posix_changing(name: &str) -> Option<Rules> {
        let dates = if name.contains(',') { "" } else { ",M3.2.0,M11.1.0" };
        tz::TimeZone::posix(&format!("{name}{dates}")).ok().map(Rules::Changing)
    }
}

/// Converts a timestamp for the time zone library. Far-off times are moved back by whole calendar
/// cycles, which leaves them under the same rules.
fn instant(timestamp: i64) -> jiff::Timestamp {
    const CYCLE: i64 = DAYS_PER_CYCLE * MICROS_PER_DAY;
    let near = if timestamp > 2 * CYCLE { CYCLE + timestamp % CYCLE } else { timestamp };
    let seconds = (near - UNIX_EPOCH).div_euclid(MICROS_PER_SECOND);
    jiff::Timestamp::from_second(seconds).unwrap_or(jiff::Timestamp::MIN)
}

impl fmt::Display for TimeZone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}
