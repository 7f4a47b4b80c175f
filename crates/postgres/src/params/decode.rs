//! One bound value, from its text or its binary form. Whatever is malformed gives `None`.

use bytes::Buf;
use chrono::{DateTime, NaiveDate, NaiveTime, SecondsFormat};
use windlass_sql::{Param, ParamType, array_items, endless, finite};

use crate::types::{EPOCH_DAYS, EPOCH_MICROS, Scalar, Type};

/// Of the engine's widest decimal.
const MAX_DIGITS: usize = 76;

pub(super) fn value(bytes: &[u8], kind: Type, is_binary: bool, max_items: usize) -> Option<Param> {
    let text = || str::from_utf8(bytes).ok();
    match (kind.is_array, is_binary) {
        (false, true) => from_binary(bytes, kind.scalar),
        (false, false) => from_text(text()?, kind.scalar),
        (true, true) => binary_items(bytes, kind.scalar, max_items).map(Param::List),
        (true, false) => text_items(text()?, max_items, |item| from_text(item, kind.scalar)),
    }
}

/// Text whose client has neither named nor been told the type that its place calls for. What does not suit that type stays
/// text, for the engine to read or refuse.
pub(super) fn untyped(bytes: &[u8], kind: Type, max_items: usize) -> Option<Param> {
    let read = |text: &str| {
        let typed = match kind.scalar {
            // Its offset counts, since the client has not been told otherwise.
            Scalar::Timestamp => Some(time(instant(text.trim()), kind.scalar)),
            // The engine reads it by the zone of what it meets.
            Scalar::Timestamptz => Some(Param::Text(instant(text.trim()))),
            Scalar::Float4 | Scalar::Float8 if is_lost_as_float(text.trim()) => None,
            Scalar::Date if has_more_than_a_time(text.trim()) => None,
            scalar => from_text(text, scalar),
        };
        typed.or_else(|| Some(Param::Text(text.into())))
    };
    let text = str::from_utf8(bytes).ok()?;
    if kind.is_array { text_items(text, max_items, read) } else { read(text) }
}

/// Whether it is a whole number that no float holds, or one beyond all floats.
fn is_lost_as_float(text: &str) -> bool {
    text.parse::<f64>().is_ok_and(|float| {
        text.parse::<i128>().is_ok_and(|whole| whole != float as i128)
            || float.is_infinite() && text.contains(char::is_numeric)
    })
}

/// Whether something follows its date that is no time of day or offset.
fn has_more_than_a_time(text: &str) -> bool {
    let rest = &text[day_of(text).len()..];
    let is_of_clock = |it: char| it.is_ascii_digit() || " TtZz:.+-".contains(it);
    !rest.trim_end_matches("UTC").chars().all(is_of_clock) || rest.matches('-').count() > 1
}

/// Whether no other type has a value with this text.
pub(super) fn is_only_text(bytes: &[u8]) -> bool {
    str::from_utf8(bytes).is_ok_and(|text| {
        text.starts_with(char::is_alphabetic)
            && [Scalar::Bool, Scalar::Float8].iter().all(|&scalar| from_text(text, scalar).is_none())
    })
}

/// Without any time of day or zone after it, which PostgreSQL passes over.
fn day_of(text: &str) -> &str {
    text.split([' ', 'T', 't']).next().unwrap_or(text)
}

/// A time as the engine reads it. JDBC writes a day's start as `2025-03-01 +01`.
fn instant(text: &str) -> String {
    match text.split_once(' ') {
        Some((day, offset)) if offset.starts_with(['+', '-']) => format!("{day} 00:00:00{offset}"),
        _ => finite(text).into(),
    }
}

pub(super) fn float(value: f64) -> Param {
    let text = format!("{value:?}");
    // What is not finite is no number to JSON.
    text.parse().map_or_else(|_| Param::Typed(text, ParamType::Float), Param::Number)
}

pub(super) fn time(text: String, scalar: Scalar) -> Param {
    Param::Typed(text, ParamType::Time { zone: (scalar == Scalar::Timestamptz).then(|| "UTC".into()) })
}

/// As in SQL, a fraction that a float gives back digit for digit is one. A whole number stays a decimal, since an integer
/// would cut its quotients.
fn decimal(text: &str) -> Option<Param> {
    let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
    if let Some((number, exponent)) = unsigned.split_once(['e', 'E']) {
        let sign = &text[..text.len() - unsigned.len()];
        return decimal(&format!("{sign}{}", shifted(number, exponent.parse().ok()?)?));
    }
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let digits = whole.trim_start_matches('0').len() + fraction.len();
    if let Ok(integer) = text.parse::<i64>() {
        Some(Param::Typed(integer.to_string(), ParamType::Decimal { digits: digits.max(1) as u8, places: 0 }))
    } else if digits <= f64::DIGITS as usize
        || !whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit())
    {
        text.parse().ok().map(float)
    } else {
        let kind = ParamType::Decimal { digits: digits as u8, places: fraction.len() as u8 };
        (digits <= MAX_DIGITS).then(|| Param::Typed(text.into(), kind))
    }
}

/// `number` times ten to the power of `exponent`.
fn shifted(number: &str, exponent: i8) -> Option<String> {
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let places = fraction.len() as isize - isize::from(exponent);
    let zeros = "0".repeat(places.unsigned_abs());
    if places <= 0 {
        return Some([whole, fraction, &zeros].concat());
    }
    let digits = [&zeros, whole, fraction].concat();
    let (whole, fraction) = digits.split_at_checked(digits.len() - zeros.len())?;
    Some(format!("0{}.{fraction}", whole.trim_start_matches('0')))
}

fn from_text(text: &str, scalar: Scalar) -> Option<Param> {
    let trimmed = text.trim();
    Some(match scalar {
        Scalar::Bool => match &*trimmed.to_ascii_lowercase() {
            "t" | "true" | "y" | "yes" | "on" | "1" => Param::Boolean(true),
            "f" | "false" | "n" | "no" | "off" | "0" => Param::Boolean(false),
            _ => return None,
        },
        Scalar::Int2 | Scalar::Int4 | Scalar::Int8 | Scalar::Oid => {
            Param::Number(trimmed.parse::<i64>().ok()?.into())
        }
        Scalar::Float4 | Scalar::Float8 => float(trimmed.parse().ok()?),
        Scalar::Numeric => decimal(trimmed)?,
        Scalar::Bytea => from_binary(&hex::decode(text.strip_prefix("\\x")?).ok()?, scalar)?,
        Scalar::Date | Scalar::Timestamp if trimmed.contains("BC") => return None,
        Scalar::Date => Param::Typed(day_of(finite(trimmed)).into(), ParamType::Date),
        // JDBC adds its zone, which PostgreSQL passes over.
        Scalar::Time => Param::Typed(trimmed.split(['+', '-']).next()?.into(), ParamType::TimeOfDay),
        // JDBC adds its zone to a `LocalDateTime` too, knowing that PostgreSQL passes over it.
        Scalar::Timestamp => {
            let trimmed = &instant(trimmed);
            let offset = trimmed.find(':').and_then(|at| Some(at + trimmed[at..].find(['+', '-'])?));
            time(trimmed[..offset.unwrap_or(trimmed.len())].trim_end().into(), scalar)
        }
        Scalar::Timestamptz => time(instant(trimmed), scalar),
        // It is subtracted from a time, as a time can be.
        Scalar::Interval if day_of(trimmed).parse::<NaiveDate>().is_ok() => Param::Text(instant(trimmed)),
        Scalar::Interval => Param::Typed(
            trimmed.split(' ').map(clock_in_units).collect::<Vec<_>>().join(" "),
            ParamType::Interval,
        ),
        Scalar::Text | Scalar::Varchar | Scalar::Bpchar | Scalar::Name | Scalar::Char | Scalar::Uuid => {
            Param::Text(text.into())
        }
    })
}

/// `-1:30:00` as the engine reads it. Any other word stays.
fn clock_in_units(word: &str) -> String {
    if !word.contains(':') {
        return word.into();
    }
    let (sign, clock) = word.strip_prefix('-').map_or(("", word.trim_start_matches('+')), |rest| ("-", rest));
    let parts = clock.splitn(3, ':').zip(["hours", "minutes", "seconds"]);
    parts.map(|(count, unit)| format!("{sign}{count} {unit}")).collect::<Vec<_>>().join(" ")
}

fn from_binary(bytes: &[u8], scalar: Scalar) -> Option<Param> {
    let long = || Some(i64::from_be_bytes(bytes.try_into().ok()?));
    let word = || Some(i32::from_be_bytes(bytes.try_into().ok()?));
    Some(match scalar {
        Scalar::Bool => Param::Boolean(<[u8; 1]>::try_from(bytes).ok()? != [0]),
        Scalar::Int2 => Param::Number(i16::from_be_bytes(bytes.try_into().ok()?).into()),
        Scalar::Int4 => Param::Number(word()?.into()),
        Scalar::Oid => Param::Number((word()? as u32).into()),
        Scalar::Int8 => Param::Number(long()?.into()),
        Scalar::Float4 => from_text(&f32::from_bits(word()? as u32).to_string(), scalar)?,
        Scalar::Float8 => float(f64::from_bits(long()? as u64)),
        Scalar::Numeric => decimal(&numeric_text(bytes)?)?,
        Scalar::Bytea => Param::Typed(hex::encode(bytes), ParamType::Bytes),
        Scalar::Date if [i32::MIN, i32::MAX].contains(&word()?) => from_text(endless(word()? < 0), scalar)?,
        Scalar::Timestamp | Scalar::Timestamptz if [i64::MIN, i64::MAX].contains(&long()?) => {
            from_text(endless(long()? < 0), scalar)?
        }
        Scalar::Date => Param::Typed(
            NaiveDate::from_epoch_days(word()?.checked_add(EPOCH_DAYS)?)?.to_string(),
            ParamType::Date,
        ),
        Scalar::Time => {
            let (seconds, micros) =
                (u32::try_from(long()? / 1_000_000).ok()?, u32::try_from(long()? % 1_000_000).ok()?);
            let time = NaiveTime::from_num_seconds_from_midnight_opt(seconds, micros * 1000)?;
            Param::Typed(time.to_string(), ParamType::TimeOfDay)
        }
        Scalar::Timestamp | Scalar::Timestamptz => {
            let instant = DateTime::from_timestamp_micros(long()?.checked_add(EPOCH_MICROS)?)?;
            time(instant.to_rfc3339_opts(SecondsFormat::AutoSi, true), scalar)
        }
        Scalar::Interval => {
            let mut parts = Some(bytes).filter(|it| it.len() == 16)?;
            let (micros, days, months) = (parts.get_i64(), parts.get_i32(), parts.get_i32());
            Param::Typed(format!("{months} months {days} days {micros} microseconds"), ParamType::Interval)
        }
        Scalar::Uuid => {
            let bytes = Some(bytes).filter(|it| it.len() == 16)?;
            Param::Text([0..4, 4..6, 6..8, 8..10, 10..16].map(|part| hex::encode(&bytes[part])).join("-"))
        }
        Scalar::Text | Scalar::Varchar | Scalar::Bpchar | Scalar::Name | Scalar::Char => {
            from_text(str::from_utf8(bytes).ok()?, scalar)?
        }
    })
}

/// From groups of four digits, of which the first counts 10,000 to the power of `weight`.
fn numeric_text(mut bytes: &[u8]) -> Option<String> {
    let (count, weight) = (bytes.try_get_u16().ok()?, isize::from(bytes.try_get_i16().ok()?));
    let (sign, places) = (bytes.try_get_u16().ok()?, usize::from(bytes.try_get_u16().ok()?));
    let sign = match sign {
        0 => "",
        0x4000 => "-",
        0xc000 => return Some("NaN".into()),
        0xd000 => return Some("inf".into()),
        0xf000 => return Some("-inf".into()),
        _ => return None,
    };
    (bytes.len() == 2 * usize::from(count) && weight < MAX_DIGITS as isize && places <= MAX_DIGITS)
        .then_some(())?;
    let group = |at: isize| {
        let found = usize::try_from(at).ok().and_then(|at| bytes.get(2 * at..)?.try_get_u16().ok());
        Some(format!("{:04}", found.unwrap_or(0))).filter(|digits| digits.len() == 4)
    };
    let whole: String = (0..=weight).map(group).collect::<Option<_>>()?;
    let fraction: String = (weight + 1..).take(places.div_ceil(4)).map(group).collect::<Option<_>>()?;
    Some(format!("{sign}0{whole}{}{}", if places > 0 { "." } else { "" }, &fraction[..places]))
}

fn binary_items(mut bytes: &[u8], scalar: Scalar, max_items: usize) -> Option<Vec<Param>> {
    let mut word = || bytes.try_get_u32().ok();
    let count = match [word()?, word()?, word()?] {
        [0, ..] => 0,
        [1, ..] => [word()?, word()?][0] as usize,
        _ => return None,
    };
    let item = |_| match usize::try_from(bytes.try_get_i32().ok()?) {
        Ok(length) => from_binary(bytes.split_off(..length)?, scalar),
        Err(_) => Some(Param::Null),
    };
    (0..Some(count).filter(|it| *it <= max_items)?).map(item).collect()
}

fn text_items(text: &str, max_items: usize, read: impl Fn(&str) -> Option<Param>) -> Option<Param> {
    let items = array_items(text, max_items)?;
    items
        .iter()
        .map(|item| item.as_deref().map_or(Some(Param::Null), &read))
        .collect::<Option<_>>()
        .map(Param::List)
}
