//! Block times as people write them.

use jiff::Timestamp;
use jiff::civil::{self, Date};
use jiff::fmt::temporal::DateTimePrinter;
use jiff::tz::TimeZone;
use protocol::Time;
use std::ops::Range;
use std::time::SystemTime;

/// Ten years.
const MAX_DAYS: i32 = 3660;
const WITHIN_BOUNDS: &str = "the start of the first day and the end of the last are times, and so are all between";
const NOT_A_DAY: &str = "expected a day as YYYY-MM-DD, such as 2027-01-31";

pub fn now() -> Time {
    Time::from(SystemTime::now())
}

/// RFC 3339 in UTC, always with six decimals, so that times sort as text.
pub fn show(time: Time) -> String {
    let mut text = String::new();
    write(time, &mut text);
    text
}

/// Appends what [`show`] gives.
pub(crate) fn write(time: Time, text: impl jiff::fmt::Write) {
    const PRINTER: DateTimePrinter = DateTimePrinter::new().precision(Some(6));
    let stamp = i64::try_from(time.0).ok().and_then(|micros| Timestamp::from_microsecond(micros).ok());
    PRINTER.print_timestamp(&stamp.unwrap_or(Timestamp::MAX), text).expect("memory takes any time");
}

/// RFC 3339. A time before 1970 counts as 1970.
pub fn parse(text: &str) -> Result<Time, String> {
    text.parse().map(from_stamp).map_err(|_| "expected a time such as 2027-01-31T08:00:00Z".into())
}

/// From midnight to midnight in `zone`.
pub fn day(date: &str, zone: &str) -> Result<Range<Time>, String> {
    days(date, None, zone, "00:00").map(|days| span_of(&days))
}

/// A business day, which is named by the date on which it starts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Day {
    pub date: String,
    pub span: Range<Time>,
}

/// Days in a row. Each is made when it is due, so a request that waits holds no more for ten years than for one day.
#[derive(Clone, Debug)]
pub struct Days {
    zone: TimeZone,
    starts: civil::Time,
    next: Date,
    last: Date,
}

impl Days {
    /// From `first` up to and with `last`. Each starts at the time `starts` in `zone`, which is `UTC` or a name from the machine's
    /// time zone database. If the clocks skip that time, it starts as much later. If they repeat it, it starts at the first.
    pub fn new(first: &str, last: Option<&str>, zone: &str, starts: &str) -> Result<Self, String> {
        let zone = match zone {
            "UTC" => TimeZone::UTC,
            name => TimeZone::get(name).map_err(|_| "expected a time zone such as UTC or Europe/Oslo")?,
        };
        let starts = civil::Time::strptime("%H:%M", starts);
        let starts = starts.map_err(|_| "expected the start of the day as HH:MM, from 00:00 to 23:59")?;
        let (first, last) = (parse_date(first)?, parse_date(last.unwrap_or(first))?);
        if last < first {
            return Err(format!("the last day, {last}, is before the first, {first}"));
        }
        if (last - first).get_days() >= MAX_DAYS {
            return Err(format!("ask for at most {MAX_DAYS} days at a time"));
        }
        let days = Self { zone, starts, next: first, last };
        days.span_between(first, last).map_err(|_| NOT_A_DAY)?;
        Ok(days)
    }

    /// Of those that are left.
    pub fn span(&self) -> Range<Time> {
        self.span_between(self.next, self.last).expect(WITHIN_BOUNDS)
    }

    fn span_between(&self, first: Date, last: Date) -> Result<Range<Time>, jiff::Error> {
        let start = |date: Date| self.zone.to_timestamp(date.to_datetime(self.starts)).map(from_stamp);
        Ok(start(first)?..start(last.tomorrow()?)?)
    }
}

impl Iterator for Days {
    type Item = Day;

    fn next(&mut self) -> Option<Day> {
        let date = Some(self.next).filter(|&it| it <= self.last)?;
        self.next = date.tomorrow().expect(WITHIN_BOUNDS);
        Some(Day { date: date.to_string(), span: self.span_between(date, date).expect(WITHIN_BOUNDS) })
    }
}

/// All of [`Days::new`] at once.
pub fn days(first: &str, last: Option<&str>, zone: &str, starts: &str) -> Result<Vec<Day>, String> {
    Days::new(first, last, zone, starts).map(Vec::from_iter)
}

/// Of what [`days`] has given.
pub fn span_of(days: &[Day]) -> Range<Time> {
    days[0].span.start..days[days.len() - 1].span.end
}

fn parse_date(text: &str) -> Result<Date, String> {
    // The parser would take 27-01-08 for a day of the year 27.
    let has_whole_year = text.split('-').next().is_some_and(|year| year.len() == 4);
    Date::strptime("%Y-%m-%d", text).ok().filter(|_| has_whole_year).ok_or_else(|| NOT_A_DAY.into())
}

fn from_stamp(stamp: Timestamp) -> Time {
    Time(stamp.as_microsecond().try_into().unwrap_or(0))
}
