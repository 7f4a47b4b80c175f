//! What `SET` and `SHOW` work on. A value that would change an answer in PostgreSQL, and does not here, is refused.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::error::{Error, Result};

pub(crate) const READ_ONLY: &str = "transaction_read_only";
const READ_ONLY_BY_DEFAULT: &str = "default_transaction_read_only";
const MAX_VALUE_BYTES: usize = 256;
const UTC: &[&str] = &["UTC", "Etc/UTC", "GMT", "Etc/GMT", "Z", "UTC0", "0", "+00", "+00:00"];
const ISOLATION: &[&str] = &["read committed", "read uncommitted"];
const ON: &[&str] = &["on", "true", "yes", "1"];
const OFF: &[&str] = &["off", "false", "no", "0"];

enum Takes {
    /// Spellings of the one value that it has.
    Only(&'static [&'static str]),
    /// It makes no difference here, or is only a label.
    Any,
    Flag,
    Period,
    SearchPath,
}

/// A name, the first value, the others that it takes, and whether clients are told of it unasked.
const KNOWN: [(&str, &str, Takes, bool); 29] = [
    ("application_name", "", Takes::Any, true),
    ("bytea_output", "hex", Takes::Only(&[]), false),
    ("client_encoding", "UTF8", Takes::Only(&["UTF-8", "UNICODE", "SQL_ASCII"]), true),
    ("client_min_messages", "notice", Takes::Any, false),
    ("DateStyle", "ISO, MDY", Takes::Only(&["ISO", "ISO,MDY", "ISO, YMD"]), true),
    ("default_table_access_method", "heap", Takes::Only(&[]), false),
    ("default_transaction_isolation", "read committed", Takes::Only(ISOLATION), false),
    (READ_ONLY_BY_DEFAULT, "off", Takes::Flag, true),
    ("extra_float_digits", "1", Takes::Only(&["2", "3"]), false),
    ("idle_in_transaction_session_timeout", "0", Takes::Any, false),
    ("in_hot_standby", "off", Takes::Only(&[]), true),
    ("integer_datetimes", "on", Takes::Only(&[]), true),
    ("IntervalStyle", "postgres", Takes::Only(&[]), true),
    ("is_superuser", "off", Takes::Only(&[]), true),
    ("jit", "off", Takes::Any, false),
    ("lc_collate", "C", Takes::Only(&[]), false),
    ("lock_timeout", "0", Takes::Any, false),
    ("max_identifier_length", "255", Takes::Only(&[]), false),
    ("max_index_keys", "32", Takes::Only(&[]), false),
    ("search_path", "public", Takes::SearchPath, false),
    ("server_encoding", "UTF8", Takes::Only(&[]), true),
    ("server_version", "15.0", Takes::Only(&[]), true),
    ("server_version_num", "150000", Takes::Only(&[]), false),
    ("session_authorization", "windlass", Takes::Only(&[]), false),
    ("standard_conforming_strings", "on", Takes::Only(ON), true),
    ("statement_timeout", "0", Takes::Period, false),
    ("TimeZone", "UTC", Takes::Only(UTC), true),
    ("transaction_isolation", "read committed", Takes::Only(ISOLATION), false),
    (READ_ONLY, "off", Takes::Flag, false),
];

/// Those that differ from their first value.
pub(crate) type Values = BTreeMap<&'static str, String>;

#[derive(Clone, Default)]
pub(crate) struct Settings {
    pub user: String,
    pub database: String,
    /// What stands for the ID of a server's process.
    pub process: i32,
    pub values: Values,
    /// What `RESET` goes back to.
    pub initial: Values,
}

impl Settings {
    pub fn at_startup(mut given: BTreeMap<String, String>) -> Result<Self> {
        let user = given.remove("user").unwrap_or_default();
        let database = given.remove("database").filter(|it| !it.is_empty()).unwrap_or_else(|| user.clone());
        // JDBC sends its machine's zone unasked, beside this, and goes by the one that it is told.
        if given.contains_key("DateStyle") {
            given.remove("TimeZone");
        }
        let options = given.remove("options").unwrap_or_default();
        for option in options.split_whitespace().filter(|it| *it != "-c") {
            let pair = option.trim_start_matches("--").trim_start_matches("-c").split_once('=');
            let (name, value) = pair.ok_or_else(|| Error::unsupported(format!("the option {option}")))?;
            given.insert(name.replace('-', "_"), value.into());
        }
        let mut settings = Self { user, database, ..Self::default() };
        for (name, value) in &given {
            let (name, value) = settings.checked(name, Some(value.trim_matches('\'')))?;
            // There is no transaction yet.
            settings.values.insert(if name == READ_ONLY { READ_ONLY_BY_DEFAULT } else { name }, value);
        }
        settings.initial = settings.values.clone();
        Ok(settings)
    }

    /// Its name as PostgreSQL spells it, and its value.
    pub fn get(&self, name: &str) -> Result<(&'static str, &str)> {
        self.all().find(|it| it.0.eq_ignore_ascii_case(name)).ok_or_else(|| unknown(name))
    }

    pub fn all(&self) -> impl Iterator<Item = (&'static str, &str)> {
        KNOWN.iter().map(|&(name, first, ..)| (name, self.changed(name).unwrap_or(first)))
    }

    fn changed(&self, name: &str) -> Option<&str> {
        let inherited = || self.values.get(READ_ONLY_BY_DEFAULT).filter(|_| name == READ_ONLY);
        self.values.get(name).or_else(inherited).map(String::as_str)
    }

    pub fn reported(&self) -> impl Iterator<Item = (&'static str, &str)> {
        self.all().zip(&KNOWN).filter(|(_, known)| known.3).map(|it| it.0)
    }

    /// What to keep for a setting that is given this value. `None` resets it.
    pub fn checked(&self, name: &str, value: Option<&str>) -> Result<(&'static str, String)> {
        let (name, first, takes, _) =
            KNOWN.iter().find(|it| it.0.eq_ignore_ascii_case(name)).ok_or_else(|| unknown(name))?;
        if *name == READ_ONLY && value.is_none() {
            return Err(Error::unsupported(format!("resetting {name}")));
        }
        let value = value.unwrap_or(self.initial.get(name).map_or(first, String::as_str));
        let is_among = |spellings: &[&str]| spellings.iter().any(|it| it.eq_ignore_ascii_case(value));
        let schemas = || value.split(',').map(|it| it.trim().trim_matches('"'));
        let kept = match takes {
            Takes::Only(spellings) if is_among(&[first]) || is_among(spellings) => first,
            Takes::Any => &value[..value.floor_char_boundary(MAX_VALUE_BYTES)],
            Takes::Flag if is_among(ON) => "on",
            Takes::Flag if is_among(OFF) => "off",
            Takes::Period if value.len() <= MAX_VALUE_BYTES && period(value).is_some() => value,
            Takes::SearchPath if schemas().all(|it| ["public", "$user", "pg_catalog", ""].contains(&it)) => {
                first
            }
            _ => return Err(Error::unsupported(format!("setting {name} to {value:?}"))),
        };
        Ok((name, kept.into()))
    }

    pub fn is_read_only(&self) -> bool {
        self.changed(READ_ONLY) == Some("on")
    }

    pub fn statement_timeout(&self) -> Option<Duration> {
        period(self.values.get("statement_timeout")?).filter(|it| !it.is_zero())
    }
}

fn period(text: &str) -> Option<Duration> {
    text.parse().map(Duration::from_millis).ok().or_else(|| humantime::parse_duration(text).ok())
}

fn unknown(name: &str) -> Error {
    Error::new("42704", format!("the setting {name} is not supported"))
}
