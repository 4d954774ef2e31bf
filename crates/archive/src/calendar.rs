//! Block times as people write them.

use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use protocol::Time;
use std::ops::Range;
use std::time::SystemTime;

pub fn now() -> Time {
    Time::from(SystemTime::now())
}

/// RFC 3339 in UTC, always with six decimals, so that times sort as text.
pub fn show(time: Time) -> String {
    let stamp = i64::try_from(time.0).ok().and_then(|micros| Timestamp::from_microsecond(micros).ok());
    format!("{:.6}", stamp.unwrap_or(Timestamp::MAX))
}

/// RFC 3339. A time before 1970 counts as 1970.
pub fn parse(text: &str) -> Result<Time, String> {
    text.parse().map(from_stamp).map_err(|_| "expected a time such as 2027-01-31T08:00:00Z".into())
}

/// From midnight to midnight in `zone`: `UTC`, or a name from the machine's time zone database.
pub fn day(date: &str, zone: &str) -> Result<Range<Time>, String> {
    let zone = match zone {
        "UTC" => TimeZone::UTC,
        name => TimeZone::get(name).map_err(|_| "expected a time zone such as UTC or Europe/Oslo")?,
    };
    let midnight = |date: Date| date.to_zoned_datetime(zone.clone()).map(|zoned| from_stamp(zoned.timestamp()));
    // The parser would take 27-01-08 for a day of the year 27.
    let has_whole_year = date.split('-').next().is_some_and(|year| year.len() == 4);
    let span = Date::strptime("%Y-%m-%d", date).and_then(|date| Ok(midnight(date)?..midnight(date.tomorrow()?)?));
    span.ok().filter(|_| has_whole_year).ok_or_else(|| "expected a day as YYYY-MM-DD, such as 2027-01-31".into())
}

fn from_stamp(stamp: Timestamp) -> Time {
    Time(stamp.as_microsecond().try_into().unwrap_or(0))
}
