//! What a client asks for, and what it is told.

use windlass_line::Precision;

/// The most refused lines that an answer lists. The rest are only counted.
pub const MAX_REFUSALS_LISTED: usize = 100;
/// How much of a refused line an answer quotes.
pub const MAX_QUOTED_BYTES: usize = 256;

#[derive(Clone, Copy, Debug)]
pub struct WriteOptions {
    pub precision: Precision,
    /// Whether to save the good lines of a body that has bad ones.
    pub accept_partial: bool,
}

/// The answer to a write. No text in a retryable outcome quotes the request, because some clients
/// drop a batch whose error holds certain words.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// 204: every line is saved.
    Saved,
    /// 400: these lines can never succeed and left nothing behind. The others are saved if
    /// `accept_partial` was set; otherwise nothing is.
    Refused {
        /// The first [`MAX_REFUSALS_LISTED`], in order. Never empty.
        lines: Vec<RefusedLine>,
        /// How many were found. Without `accept_partial`, the search may have stopped early.
        count: usize,
    },
    /// 400: the request as a whole can never succeed, such as one with no points. Nothing is saved.
    Invalid(String),
    /// 503: no point of this request was saved, or ever will be.
    Unavailable(String),
    /// 504: whole lines may be saved, now or later.
    Unknown(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RefusedLine {
    /// Counted from 1, with blank lines and comments, as an editor would show it.
    pub number: usize,
    /// The line, cut to [`MAX_QUOTED_BYTES`].
    pub text: String,
    pub reason: String,
}
