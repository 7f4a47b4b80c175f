//! What a line of the access log says, and what it must not.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::sync::LazyLock;

use http::StatusCode;
use regex::Regex;
use serde::{Serialize, Serializer};
use serde_json::Value;
use serde_json::ser::Formatter;

/// Each text of a client is cut to this, but for a query's.
const MAX_TEXT_BYTES: usize = 2000;
const HIDDEN: &str = "[hidden]";

/// A scoped token, or a signed one.
static TOKENS: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"wl_[0-9a-f]{16,}|eyJ[[:word:]-]{8,}\.e[wy][[:word:].-]{8,}").expect("it is well formed")
});

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Activity {
    SignIn,
    #[default]
    Read,
    Write,
    Change,
    Backup,
    /// The log's own lines.
    Log,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    Ok,
    /// For its token.
    Refused,
    Failed,
    /// It may have taken effect. A request whose client has gone ends so too.
    #[default]
    Unknown,
}

/// One line. Empty texts are left out, but for `who` and `address`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Entry {
    #[serde(serialize_with = "time")]
    pub time: Option<i64>,
    /// The token's name.
    pub who: String,
    #[serde(serialize_with = "address")]
    pub address: Option<IpAddr>,
    pub kind: Activity,
    pub action: String,
    pub outcome: Outcome,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub status: Option<u16>,
    #[serde(skip_serializing_if = "String::is_empty")]
    pub database: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    pub table: String,
    /// The name of the token that a change is about.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub token: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    pub detail: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    pub query: String,
    /// InfluxQL, which is noted only once it is parsed, or a feed's condition. Neither holds a password, and SQL's tokenizer
    /// could misread them.
    #[serde(skip)]
    pub is_not_sql: bool,
    /// Whether it is a change unless it succeeds. One that is made has a line of its own.
    #[serde(skip)]
    pub asks_for_change: bool,
    #[serde(skip_serializing_if = "str::is_empty")]
    pub protocol: &'static str,
    /// A method and a path, without its parameters.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub request: String,
    #[serde(flatten)]
    pub figures: BTreeMap<&'static str, Value>,
}

/// Always as long, so that texts sort as their times do.
pub(super) fn moment(nanos: i64) -> impl std::fmt::Display {
    humantime::format_rfc3339_micros(
        std::time::UNIX_EPOCH + std::time::Duration::from_nanos(nanos.max(0) as u64),
    )
}

fn time<S: Serializer>(nanos: &Option<i64>, to: S) -> Result<S::Ok, S::Error> {
    to.collect_str(&moment(nanos.unwrap_or_default()))
}

fn address<S: Serializer>(address: &Option<IpAddr>, to: S) -> Result<S::Ok, S::Error> {
    match address {
        Some(address) => to.collect_str(address),
        None => to.serialize_str(""),
    }
}

impl Entry {
    pub fn new(kind: Activity, action: &str, protocol: &'static str) -> Self {
        Self { kind, action: action.into(), protocol, ..Self::default() }
    }

    pub(super) fn of_log(action: &str) -> Self {
        Self { outcome: Outcome::Ok, ..Self::new(Activity::Log, action, "") }
    }

    /// A client's text as an entry keeps it.
    pub fn text(text: &str) -> String {
        cut(text, MAX_TEXT_BYTES)
    }

    /// All of any query that can run, since padding would otherwise hide it.
    pub fn query(text: &str) -> String {
        cut(text, windlass_sql::MAX_SQL_BYTES)
    }

    /// Leaves the start of a long query, and its length.
    pub(super) fn shorten(&mut self) {
        if self.query.len() > MAX_TEXT_BYTES {
            self.figures.entry("query_bytes").or_insert(self.query.len().into());
            self.query = Self::text(&self.query);
        }
    }

    /// The first outcome stands.
    pub fn end(&mut self, status: StatusCode) {
        if self.status.is_none() {
            self.status = Some(status.as_u16());
            self.outcome = match status.as_u16() {
                ..=399 => Outcome::Ok,
                401 | 403 => Outcome::Refused,
                504 => Outcome::Unknown,
                _ => Outcome::Failed,
            };
        }
    }

    /// As [`Self::end`]. Only a refusal's words are kept, since other errors quote data.
    pub fn fail(&mut self, status: StatusCode, message: &str) {
        self.end(status);
        if self.outcome == Outcome::Refused && self.detail.is_empty() {
            self.detail = Self::text(message);
        }
    }

    /// Whether something may have changed, or been copied. A failure may have done a part.
    pub(super) fn is_precious(&self) -> bool {
        self.outcome != Outcome::Refused && !matches!(self.kind, Activity::Read | Activity::SignIn)
    }

    fn texts(&mut self) -> [&mut String; 7] {
        let Self { who, database, table, token, detail, query, request, .. } = self;
        [who, database, table, token, detail, query, request]
    }

    pub(super) fn bytes(&mut self) -> usize {
        const PER_FIGURE: usize = 128;
        let texts: usize = self.texts().iter().map(|it| it.len()).sum();
        size_of::<Self>() + texts + self.figures.len() * PER_FIGURE
    }
}

/// A long text ends with a whole word, since half a secret would not be recognised.
fn cut(text: &str, bytes: usize) -> String {
    if text.len() <= bytes {
        return text.into();
    }
    format!("{}…", text[..text.floor_char_boundary(bytes)].trim_end_matches(|it: char| it.is_ascii_graphic()))
}

/// Turns entries into lines.
pub(super) struct Wording {
    node: String,
    secrets: Vec<String>,
}

impl Wording {
    pub fn new(node: &str, secrets: &[String]) -> Self {
        Self { node: node.into(), secrets: secrets.into() }
    }

    pub fn put(&self, mut entry: Entry, out: &mut Vec<u8>) {
        #[derive(Serialize)]
        struct Line<'a> {
            #[serde(flatten)]
            entry: Entry,
            node: &'a str,
        }
        if !entry.is_not_sql
            && let Some(start) = windlass_sql::start_of_password(&entry.query)
        {
            entry.query.replace_range(start.., &format!(" {HIDDEN}"));
        }
        for text in entry.texts().into_iter().filter(|it| !it.is_empty()) {
            for secret in &self.secrets {
                if text.contains(secret) {
                    *text = text.replace(secret, HIDDEN);
                }
            }
            if TOKENS.is_match(text) {
                *text = TOKENS.replace_all(text, HIDDEN).into();
            }
        }
        let mut serializer = serde_json::Serializer::with_formatter(&mut *out, OneLine);
        Line { entry, node: &self.node }.serialize(&mut serializer).expect("it is plain data");
        out.push(b'\n');
    }
}

/// Also escapes what JSON allows, but some readers take for the end of a line, and terminals for an order.
struct OneLine;

impl Formatter for OneLine {
    fn write_string_fragment<W: ?Sized + io::Write>(
        &mut self,
        out: &mut W,
        mut text: &str,
    ) -> io::Result<()> {
        let is_special =
            |it| matches!(it, '\u{7f}'..='\u{9f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        while let Some((at, special)) = text.char_indices().find(|it| is_special(it.1)) {
            write!(out, "{}\\u{:04x}", &text[..at], u32::from(special))?;
            text = &text[at + special.len_utf8()..];
        }
        out.write_all(text.as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN: &str = "the-operator's-own-token";

    fn line(query: String) -> String {
        let (entry, mut out) = (Entry { query, ..Entry::default() }, Vec::new());
        Wording::new("n", &[OWN.into()]).put(entry, &mut out);
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn any_text_is_one_line_and_reads_back_as_it_was() {
        let text = "é\"}\n{\"who\":\"x\"\r\0\u{1b}[2J\u{85}\u{2028}\u{202e}\\";
        let line = line(text.into());
        assert!(line.trim_end().replace('é', "").bytes().all(|it| (b' '..=b'~').contains(&it)), "{line}");
        assert_eq!(serde_json::from_str::<Value>(&line).unwrap()["query"], text);
    }

    fn kept(query: String) -> String {
        serde_json::from_str::<Value>(&line(query)).unwrap()["query"].as_str().unwrap().into()
    }

    #[test]
    fn no_part_of_a_secret_is_kept_wherever_the_text_is_cut() {
        let tokens =
            [OWN, &crate::mint().0, "eyJhbGciOiJSUzI1NiJ9.eyJzdWIiOiJhIn0.c2ln"].map(|it| format!("'{it}'"));
        for secret in tokens.iter().map(String::as_str).chain(["CREATE USER WITH PASSWORD 'pass word'"]) {
            for before in [0].into_iter().chain(MAX_TEXT_BYTES - 60..MAX_TEXT_BYTES) {
                let kept = kept(Entry::text(&format!("{}{secret}", " ".repeat(before))));
                let words = [HIDDEN, "CREATE", "USER", "WITH", "PASSWORD"];
                let rest = words.iter().fold(kept.clone(), |rest, word| rest.replace(word, ""));
                assert!(!rest.contains(char::is_alphanumeric), "{kept}");
            }
        }
    }

    #[test]
    fn a_password_is_hidden_and_no_query_hides_behind_one() {
        for start in [
            "/* app */ -- new\r\n alter role r\nencrypted password",
            "CREATE DATABASE d; SET PASSWORD",
            "--\r CREATE USER u PASSWORD",
            "\u{feff}/** app=a/b **/ CREATE USER u PASSWORD",
        ] {
            assert_eq!(kept(format!("{start} $$it's */$$")), format!("{start} {HIDDEN}"));
        }
        let padding = " ".repeat(500_000);
        for cover in [
            "/* PASSWORD ' */",
            "/* ; CREATE USER u PASSWORD ' */",
            "/* /*/ CREATE USER u PASSWORD ' */ */",
            "-- CREATE USER u PASSWORD '\n",
            "CREATE DATABASE password;",
            &padding,
        ] {
            let query = format!("{cover} SELECT 'password ', eyJaaaaaaaa.pay, '' FROM staff eyJaaaaaaaa");
            assert_eq!(kept(Entry::query(&query)), query);
        }
        for query in
            ["--\r CREATE USER u PASSWORD '\n SELECT * FROM staff", "SELECT /;set password/ FROM staff"]
        {
            let (entry, mut out) =
                (Entry { query: query.into(), is_not_sql: true, ..Entry::default() }, Vec::new());
            Wording::new("n", &[]).put(entry, &mut out);
            assert_eq!(serde_json::from_slice::<Value>(&out).unwrap()["query"], query);
        }
    }
}
