//! Refusals, each with the SQLSTATE by which drivers sort it.

use std::fmt::Display;

use pgwire::messages::response::ErrorResponse;
use windlass_door::StatusCode;

const MAX_MESSAGE_BYTES: usize = 8 << 10;
/// As after a failure to serialise: nothing took effect, and the same may be sent again.
const SEND_AGAIN: &str = "40001";
const UNKNOWN_OUTCOME: &str = "40003";
const CHANGED_RESULT: &str = "cached plan must not change result type";

/// The engine has one kind of error for all that is wrong with a statement. These words, in their order, tell the commonest
/// apart. The first rule that fits counts, and `^` is the start, where no name or value can stand.
const STATES: [(&[&str], &str); 19] = [
    (&["^table '", "' would have two rows with the primary key"], "23505"),
    (&["^table '", "' has no column '"], "42703"),
    (&["^column '", "' takes ", " characters, and '"], "22001"),
    (&["^column '", "' of table '", "' cannot be NULL"], "23502"),
    (&["^column '", "' is named twice"], "42701"),
    (&["^the ", "' already exists"], "42P07"),
    (&["^cannot ", "' was not found"], "42P01"),
    (&["SQL syntax error"], "42601"),
    (&["SQL only reads"], "0A000"),
    (&["No field named"], "42703"),
    (&["Invalid function"], "42883"),
    (&["column '", "' not found"], "42703"),
    (&["table '", "' not found"], "42P01"),
    (&["^column '", "' is ", ": "], "22P02"),
    (&["Divide by zero"], "22012"),
    (&["Cast error"], "22P02"),
    (&["ran for longer than its limit"], "57014"),
    (&["MiB of memory"], "53200"),
    (&["not supported"], "0A000"),
];

fn state_of(message: &str) -> &'static str {
    let fits = |words: &[&str]| {
        words.iter().try_fold(message, |rest, word| match word.strip_prefix('^') {
            Some(start) => rest.strip_prefix(start),
            None => Some(rest.split_once(word)?.1),
        })
    };
    STATES.iter().find(|(words, _)| fits(words).is_some()).map_or("42000", |it| it.1)
}

#[derive(Clone, Debug)]
pub(crate) struct Error {
    pub state: &'static str,
    pub message: String,
    /// What the node's counts of requests take it for.
    pub status: StatusCode,
}

pub(crate) type Result<T = (), E = Error> = std::result::Result<T, E>;

impl Error {
    pub fn new(state: &'static str, message: impl Display) -> Self {
        Self { state, message: message.to_string(), status: StatusCode::BAD_REQUEST }
    }

    pub fn unsupported(what: impl Display) -> Self {
        Self::new("0A000", format!("{what} is not supported"))
    }

    /// The client does not keep to the protocol.
    pub fn violation(message: impl Display) -> Self {
        Self::new("08P01", message)
    }

    pub fn cancelled() -> Self {
        Self::new("57014", "canceling statement due to user request")
    }

    pub fn changed_result() -> Self {
        Self::new("0A000", CHANGED_RESULT)
    }

    /// As it is told in a transaction that has made so many changes, which in PostgreSQL it would undo.
    pub fn after(mut self, changes: usize) -> Self {
        if changes > 0 && self.state != UNKNOWN_OUTCOME {
            self.message.truncate(self.message.floor_char_boundary(MAX_MESSAGE_BYTES / 2));
            self.message += &format!(" (each change commits by itself, and {changes} did before this)");
            self.state = if self.state == SEND_AGAIN { UNKNOWN_OUTCOME } else { self.state };
        }
        self
    }

    pub fn for_log(&self) -> (StatusCode, &str) {
        (self.status, &self.message)
    }

    /// Whether it ends the connection.
    pub fn is_fatal(&self) -> bool {
        ["08", "28", "57P"].iter().any(|class| self.state.starts_with(class))
    }

    pub fn response(&self, severity: &str) -> ErrorResponse {
        let message =
            self.message[..self.message.floor_char_boundary(MAX_MESSAGE_BYTES)].replace('\0', "\\0");
        let mut fields = vec![(b'S', severity), (b'V', severity), (b'C', self.state), (b'M', &message)];
        // By this, asyncpg and JDBC know to prepare the statement again.
        fields.extend(message.starts_with(CHANGED_RESULT).then_some((b'R', "RevalidateCachedQuery")));
        ErrorResponse::new(fields.into_iter().map(|(key, value)| (key, value.into())).collect())
    }
}

impl From<windlass_door::Error> for Error {
    fn from(windlass_door::Error { status, message, .. }: windlass_door::Error) -> Self {
        let state = match status.as_u16() {
            401 => "28P01",
            403 => "42501",
            404 => "3D000",
            503 => SEND_AGAIN,
            504 => UNKNOWN_OUTCOME,
            500.. => "XX000",
            _ => state_of(&message),
        };
        Self { state, message, status }
    }
}

impl From<windlass_sql::Error> for Error {
    fn from(error: windlass_sql::Error) -> Self {
        windlass_door::Error::from(error).into()
    }
}

impl From<arrow::error::ArrowError> for Error {
    fn from(error: arrow::error::ArrowError) -> Self {
        Self::new("22000", error)
    }
}

impl From<pgwire::error::PgWireError> for Error {
    fn from(error: pgwire::error::PgWireError) -> Self {
        Self::violation(error)
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::new("08006", error)
    }
}
