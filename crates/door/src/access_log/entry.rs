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

/// Each text of a client is cut to this.
const MAX_TEXT_BYTES: usize = 2000;
const HIDDEN: &str = "[hidden]";

/// A scoped token, a signed one, and the password in a statement that is meant for another database.
static SECRETS: LazyLock<Regex> = LazyLock::new(|| {
    const PASSWORD: &str = r"(?i-u:\bpassword\s+(?:for\s+[[:graph:]]+\s*=\s*)?)'(?:[^'\\]|\\.|''){0,128}'?";
    Regex::new(&format!(r"wl_[0-9a-f]{{16,}}|eyJ[[:word:]-]{{8,}}\.[[:word:].-]*|{PASSWORD}"))
        .expect("it is well formed")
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

    /// A client's text as an entry keeps it. A long one ends with a whole word, since half a secret would not be recognised.
    pub fn text(text: &str) -> String {
        if text.len() <= MAX_TEXT_BYTES {
            return text.into();
        }
        let start = &text[..text.floor_char_boundary(MAX_TEXT_BYTES)];
        format!("{}…", start.trim_end_matches(|it: char| it.is_ascii_graphic()))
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
        for text in entry.texts().into_iter().filter(|it| !it.is_empty()) {
            for secret in &self.secrets {
                if text.contains(secret) {
                    *text = text.replace(secret, HIDDEN);
                }
            }
            if SECRETS.is_match(text) {
                *text = SECRETS.replace_all(text, HIDDEN).into();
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

    fn line(query: &str) -> String {
        let (entry, mut out) = (Entry { query: Entry::text(query), ..Entry::default() }, Vec::new());
        Wording::new("n", &[OWN.into()]).put(entry, &mut out);
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn any_text_is_one_line_and_reads_back_as_it_was() {
        let text = "é\"}\n{\"who\":\"x\"\r\0\u{1b}[2J\u{85}\u{2028}\u{202e}\\";
        let line = line(text);
        assert!(line.trim_end().replace('é', "").bytes().all(|it| (b' '..=b'~').contains(&it)), "{line}");
        assert_eq!(serde_json::from_str::<Value>(&line).unwrap()["query"], text);
    }

    #[test]
    fn no_part_of_a_secret_is_kept_wherever_the_text_is_cut() {
        let scoped = crate::mint().0;
        for secret in [OWN, &scoped, "eyJhbGciOiJSUzI1NiJ9.eyJzdWIiOiJhIn0.c2ln", "WITH PASSWORD 'pass word'"]
        {
            for before in [0].into_iter().chain(MAX_TEXT_BYTES - 60..MAX_TEXT_BYTES) {
                let line = line(&format!("{}'{secret}'", " ".repeat(before)));
                let kept = serde_json::from_str::<Value>(&line).unwrap()["query"].take();
                let kept =
                    kept.as_str().unwrap().replace(HIDDEN, "").replace("WITH", "").replace("PASSWORD", "");
                assert!(!kept.contains(char::is_alphanumeric), "{line}");
            }
        }
    }
}
