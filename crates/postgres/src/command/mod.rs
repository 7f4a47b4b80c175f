//! The statements that are not queries, and those of PostgreSQL's that are refused by name.

mod copy;

use std::iter::Peekable;

pub(crate) use self::copy::{Copy, Way};
use crate::error::{Error, Result};
use crate::lexer::{Lexeme, lexemes};

const REFUSED: [&str; 20] = [
    "ALTER",
    "ANALYZE",
    "CALL",
    "CHECKPOINT",
    "CLUSTER",
    "COMMENT",
    "DO",
    "EXECUTE",
    "GRANT",
    "IMPORT",
    "LISTEN",
    "LOCK",
    "MERGE",
    "MOVE",
    "NOTIFY",
    "PREPARE",
    "REFRESH",
    "REINDEX",
    "REVOKE",
    "VACUUM",
];
/// Of a command, but for a cursor's query.
const MAX_COMMAND_BYTES: usize = 2 << 10;

/// Where a name is optional, `None` stands for `ALL`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Command {
    Empty,
    /// One of the engine's that change something.
    Change,
    Copy(Box<Copy>),
    Begin {
        is_read_only: Option<bool>,
    },
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    Set {
        name: String,
        value: Option<String>,
        is_local: bool,
    },
    Reset(Option<String>),
    Show(Option<String>),
    Declare {
        name: String,
        query: String,
        is_binary: bool,
        is_held: bool,
    },
    Fetch {
        name: String,
        rows: usize,
    },
    Close(Option<String>),
    Deallocate(Option<String>),
    DiscardAll,
    /// It undoes what cannot have been done here. This is its tag.
    Needless(&'static str),
}

impl Command {
    /// `None` for a query.
    pub fn of(sql: &str) -> Result<Option<Self>> {
        let mut words = Words(lexemes(sql).peekable());
        let Some(first) = words.0.next() else { return Ok(Some(Self::Empty)) };
        if first.is("SELECT") {
            return Ok(None);
        }
        let verb = first.text.to_ascii_uppercase();
        let command = match &*verb {
            "BEGIN" | "START" => {
                words.skip(&["TRANSACTION", "WORK"]);
                Some(Self::Begin { is_read_only: words.modes()? })
            }
            "COMMIT" | "END" | "ROLLBACK" | "ABORT" => words.ending(&verb),
            "SAVEPOINT" => words.name().map(Self::Savepoint),
            "RELEASE" => words.skip(&["SAVEPOINT"]).name().map(Self::Release),
            "SET" => words.set()?,
            "RESET" => words.setting().map(Self::Reset),
            "SHOW" if words.take("TABLES") || words.take("COLUMNS") => return Ok(None),
            "SHOW" => words.setting().map(Self::Show),
            "DECLARE" if let Some(declared) = words.declare(sql) => return Ok(Some(declared)),
            "COPY" => return Ok(Some(Self::Copy(Box::new(words.copy(sql)?)))),
            "FETCH" => words.fetch(),
            "CLOSE" => words.name_or_all().map(Self::Close),
            "DEALLOCATE" => words.skip(&["PREPARE"]).name_or_all().map(Self::Deallocate),
            "DISCARD" if words.take("ALL") => Some(Self::DiscardAll),
            "DISCARD" => words.name().map(|_| Self::Needless("DISCARD")),
            "UNLISTEN" => words.name().map(|_| Self::Needless("UNLISTEN")),
            "DECLARE" => None,
            _ if REFUSED.contains(&&*verb) => return Err(Error::unsupported(verb)),
            _ => return Ok(windlass_sql::is_change(&sql[first.start..]).then_some(Self::Change)),
        };
        match command.filter(|_| words.0.next().is_none() && sql.len() - first.start <= MAX_COMMAND_BYTES) {
            None => Err(Error::unsupported(format!("this form of {verb}"))),
            whole => Ok(whole),
        }
    }

    /// Whether it is taken in a transaction that has failed.
    pub fn ends_failure(&self) -> bool {
        matches!(self, Self::Commit | Self::Rollback | Self::RollbackTo(_) | Self::Empty)
    }
}

struct Words<I: Iterator>(Peekable<I>);

impl<'a, I: Iterator<Item = Lexeme<'a>> + Clone> Words<I> {
    /// Passes these words, if all of them come next.
    fn take(&mut self, phrase: &str) -> bool {
        let mut ahead = self.0.clone();
        let is_next = phrase.split(' ').all(|word| ahead.next().is_some_and(|it| it.is(word)));
        if is_next {
            self.0 = ahead;
        }
        is_next
    }

    fn skip(&mut self, phrases: &[&str]) -> &mut Self {
        while phrases.iter().any(|phrase| self.take(phrase)) {}
        self
    }

    fn name(&mut self) -> Option<String> {
        self.0.next().map(|it| it.value())
    }

    fn name_or_all(&mut self) -> Option<Option<String>> {
        if self.take("ALL") { Some(None) } else { self.name().map(Some) }
    }

    fn setting(&mut self) -> Option<Option<String>> {
        let phrases = [
            ("TIME ZONE", "TimeZone"),
            ("TRANSACTION ISOLATION LEVEL", "transaction_isolation"),
            ("AUTHORIZATION", "session_authorization"),
            ("NAMES", "client_encoding"),
            ("SCHEMA", "search_path"),
        ];
        let named = phrases.into_iter().find(|(phrase, _)| self.take(phrase));
        named.map(|(_, name)| Some(name.into())).or_else(|| self.name_or_all())
    }

    fn ending(&mut self, verb: &str) -> Option<Command> {
        self.skip(&["TRANSACTION", "WORK", "AND NO CHAIN"]);
        match verb {
            "COMMIT" | "END" => Some(Command::Commit),
            _ if self.take("TO") => self.skip(&["SAVEPOINT"]).name().map(Command::RollbackTo),
            _ => Some(Command::Rollback),
        }
    }

    /// A transaction's. Gives whether it only reads, if that is said.
    fn modes(&mut self) -> Result<Option<bool>> {
        let mut is_read_only = None;
        loop {
            self.skip(&[
                ",",
                "ISOLATION LEVEL",
                "READ COMMITTED",
                "READ UNCOMMITTED",
                "NOT DEFERRABLE",
                "DEFERRABLE",
            ]);
            match ["READ ONLY", "READ WRITE", "REPEATABLE READ", "SERIALIZABLE"]
                .into_iter()
                .find(|it| self.take(it))
            {
                None => return Ok(is_read_only),
                Some(mode @ ("READ ONLY" | "READ WRITE")) => is_read_only = Some(mode == "READ ONLY"),
                Some(level) => {
                    return Err(Error::unsupported(format!(
                        "each statement sees the newest data, so {level}"
                    )));
                }
            }
        }
    }

    fn set(&mut self) -> Result<Option<Command>> {
        let is_default = self.take("SESSION CHARACTERISTICS AS TRANSACTION");
        if is_default || self.take("TRANSACTION") {
            let name = if is_default { "default_transaction_read_only" } else { "transaction_read_only" };
            let set = |flag: bool| Command::Set {
                name: name.into(),
                value: Some(flag.to_string()),
                is_local: !is_default,
            };
            return Ok(Some(self.modes()?.map_or(Command::Needless("SET"), set)));
        }
        let is_local = self.skip(&["SESSION"]).take("LOCAL");
        let Some(Some(name)) = self.setting() else { return Ok(None) };
        let is_reset = self.skip(&["TO", "="]).take("DEFAULT") || self.take("LOCAL");
        let value = (!is_reset).then(|| self.0.by_ref().map(|it| it.value()).collect());
        Ok(Some(Command::Set { name, value, is_local }))
    }

    fn declare(&mut self, sql: &str) -> Option<Command> {
        let (name, is_binary) = (self.name()?, self.take("BINARY"));
        self.skip(&["INSENSITIVE", "ASENSITIVE", "NO SCROLL"]).take("CURSOR").then_some(())?;
        let is_held = self.skip(&["WITHOUT HOLD"]).take("WITH HOLD");
        self.take("FOR").then_some(())?;
        Some(Command::Declare { name, query: sql[self.0.next()?.start..].into(), is_binary, is_held })
    }

    fn fetch(&mut self) -> Option<Command> {
        let rows = match self.skip(&["FORWARD", "NEXT"]).take("ALL") {
            true => usize::MAX,
            false => match self.0.next_if(|it| it.text.as_bytes()[0].is_ascii_digit()) {
                Some(count) => count.text.parse().ok().filter(|rows| *rows > 0)?,
                None => 1,
            },
        };
        Some(Command::Fetch { name: self.skip(&["FROM", "IN"]).name()?, rows })
    }
}

#[test]
fn commands_are_read_whole_or_refused() {
    let set = Command::Set { name: "search_path".into(), value: Some("$user,public".into()), is_local: true };
    assert_eq!(Command::of("set local search_path TO \"$user\", PUBLIC").unwrap(), Some(set));
    assert_eq!(
        Command::of("FETCH FORWARD 5 FROM \"C\"").unwrap(),
        Some(Command::Fetch { name: "C".into(), rows: 5 })
    );
    assert_eq!(Command::of("SHOW TABLES").unwrap(), None);
    for refused in [
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        "FETCH BACKWARD 1 FROM c",
        "COMMIT AND CHAIN",
        "COPY t TO '/tmp/file'",
        "COPY t FROM PROGRAM 'ls'",
        "COPY t FROM STDIN WHERE v > 1",
        "DECLARE c SCROLL CURSOR FOR SELECT 1",
    ] {
        assert_eq!(Command::of(refused).unwrap_err().state, "0A000", "{refused}");
    }
}
