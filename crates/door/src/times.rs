//! Times and periods as operators read and write them.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use serde::Deserialize;

const FOREVER: &str = "forever";
const DAY_SECONDS: u64 = 24 * 3600;

/// A length of time such as `30d`, or `forever`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Period(pub Duration);

/// Whoever writes `6m` for six months would lose all but six minutes.
pub fn refuse_ambiguous(period: &str) -> Result<(), String> {
    match period
        .split(|character: char| !character.is_alphabetic())
        .any(|unit| unit.eq_ignore_ascii_case("m"))
    {
        true => Err(format!("the retention period {period} is ambiguous: write min or months")),
        false => Ok(()),
    }
}

impl TryFrom<String> for Period {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        refuse_ambiguous(&text)?;
        match humantime::parse_duration(&text) {
            _ if text == FOREVER => Ok(Self(Duration::MAX)),
            Ok(period) if !period.is_zero() => Ok(Self(period)),
            _ => Err(format!(
                "{text:?} is not a retention period: write one such as 12h, 30d, 2y or {FOREVER}"
            )),
        }
    }
}

impl fmt::Display for Period {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0.as_secs() {
            u64::MAX => f.write_str(FOREVER),
            seconds @ 1.. if seconds % DAY_SECONDS == 0 => write!(f, "{}d", seconds / DAY_SECONDS),
            seconds @ 1.. if seconds % 3600 == 0 => write!(f, "{}h", seconds / 3600),
            _ => write!(f, "{}s", self.0.as_secs_f64()),
        }
    }
}

pub fn timestamp(nanos: i64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_nanos(nanos.max(0) as u64)).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_reads_back_as_it_is_printed() {
        for (text, printed) in
            [("30d", "30d"), ("2w", "14d"), ("1y", "8766h"), ("90min", "5400s"), ("forever", "forever")]
        {
            let period = Period::try_from(text.to_owned()).unwrap();
            assert_eq!(
                (period.to_string(), Period::try_from(printed.to_owned())),
                (printed.into(), Ok(period))
            );
        }
        for text in ["6m", "6M", "1h 30m", "0s", "30", ""] {
            assert!(Period::try_from(text.to_owned()).is_err(), "{text}");
        }
    }
}
