//! Times in text that end with the name of a zone.

use std::borrow::Cow;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::error::ArrowError;
use chrono::{TimeZone, Utc};

/// These are also the names of regions, which Arrow would move by an hour in summer. Each has its hours east of UTC.
const ABBREVIATIONS: [(&str, u8); 4] = [("WET", 0), ("CET", 1), ("MET", 1), ("EET", 2)];

/// The same times in a form that has one reading, or `None` if they have it already.
pub(crate) fn with_certain_zones(texts: &ArrayRef) -> Result<Option<StringArray>, ArrowError> {
    let texts = texts.as_string::<i32>();
    let has_name = texts.iter().flatten().any(|text| split(text).is_some());
    has_name.then(|| texts.iter().map(|text| text.map(certain).transpose()).collect()).transpose()
}

/// A local time, and its zone's name.
fn split(text: &str) -> Option<(&str, &str)> {
    let after_date = "2025-03-01T".len();
    let (local, name) =
        text.split_at(after_date + text.get(after_date..)?.find(|it: char| it.is_ascii_uppercase())?);
    (name != "Z").then(|| (local.trim_end(), name))
}

/// The same time with an offset, if it ends with an abbreviation that Arrow would misread.
pub fn with_fixed_offset(text: &str) -> Option<String> {
    abbreviated(text).map(|(local, hours)| format!("{local}+{hours:02}:00"))
}

/// The same with the name of a zone that has this offset all year, for a pattern's `%Z`. Such names count westward.
pub fn with_fixed_zone(text: &str) -> Option<String> {
    abbreviated(text).map(|(local, hours)| format!("{local} Etc/GMT-{hours}"))
}

fn abbreviated(text: &str) -> Option<(&str, u8)> {
    let (local, name) = split(text)?;
    ABBREVIATIONS.iter().find(|it| it.0 == name).map(|&(_, hours)| (local, hours))
}

fn certain(text: &str) -> Result<Cow<'_, str>, ArrowError> {
    let Some((local, name)) = split(text) else { return Ok(text.into()) };
    if let Some(fixed) = with_fixed_offset(text) {
        return Ok(fixed.into());
    }
    match (name.parse::<Tz>(), string_to_datetime(&Utc, local)) {
        (Ok(zone), Ok(time)) if zone.offset_from_local_datetime(&time.naive_utc()).single().is_none() => {
            Err(ArrowError::CastError(format!("the clocks repeat or skip {text}: give its offset from UTC")))
        }
        _ => Ok(text.into()),
    }
}

#[test]
fn an_abbreviation_has_one_offset_all_year_and_a_time_with_two_readings_is_refused() {
    assert_eq!(certain("2025-07-01 10:00:00 CET").unwrap(), "2025-07-01 10:00:00+01:00");
    assert_eq!(certain("2025-07-01T10:00:00.5EET").unwrap(), "2025-07-01T10:00:00.5+02:00");
    for kept in
        ["2025-07-01T10:00:00Z", "2025-07-01", "2025-07-01 10:00:00 Europe/Oslo", "2025-07-01éT", "CET"]
    {
        assert_eq!(certain(kept).unwrap(), kept);
    }
    for refused in ["2025-10-26 02:30:00 Europe/Oslo", "2025-03-30 02:30:00 Europe/Oslo"] {
        assert!(certain(refused).is_err());
    }
}
