//! A referred query and its reply, as they are sent.

use windlass_catalog::{TokenHash, wire_enum, wire_struct};

/// Sent from the level of `PEER_V3`.
#[derive(Debug, PartialEq)]
pub(super) struct Referral<'a> {
    /// `None` for the operator's token from the command line, which the sender has checked.
    pub token: Option<TokenHash>,
    pub address: Option<String>,
    pub database: &'a str,
    pub sql: &'a str,
    pub format: &'a str,
}

#[derive(Debug, PartialEq)]
pub(super) enum Reply<'a> {
    Answer(&'a [u8]),
    /// It failed, and would soon do so anywhere.
    Failed,
    /// It takes too long, or its result is too large.
    TooMuch,
}

wire_struct!(Referral<'a> { token, address, database, sql, format });
wire_enum!(Reply<'a> { 1 => Answer(body), 2 => Failed, 3 => TooMuch });
