//! What the access log says of a request over HTTP, before the door has filled in more.

use std::net::SocketAddr;

use axum::http::StatusCode;
use axum::http::request::Parts;
use windlass_door::{Activity, Door, Entry, Visit};

use super::{console, flight, legacy, links, query, write_table};
use crate::auth::presented;
use crate::error::ApiError;

/// For any request but a write of lines.
pub(super) fn begin(door: &Door, head: &Parts, client: SocketAddr) -> Visit {
    door.log.visit(Some(client), || match head.uri.path() {
        query::PATH | query::INFLUXQL_PATH | legacy::PATH | console::QUERY_PATH => {
            Entry { is_not_sql: head.uri.path() == legacy::PATH, ..entry(head, Activity::Read, "query") }
        }
        write_table::PATH => entry(head, Activity::Write, "load"),
        links::SIGN_IN_PATH => entry(head, Activity::SignIn, "sign in"),
        path if flight::is_for(path) => Entry { protocol: "flight", ..entry(head, Activity::Read, "read") },
        _ if head.method.is_safe() => entry(head, Activity::Read, "read"),
        _ => entry(head, Activity::Change, "order"),
    })
}

/// A write of lines has a line of its own only if its token is refused.
pub(super) fn note_failed_write(door: &Door, head: &Parts, client: SocketAddr, error: &ApiError) {
    if matches!(error.status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) {
        let who = || presented(&head.headers, &head.uri).and_then(|it| door.name_of(&it)).unwrap_or_default();
        let visit =
            door.log.visit(Some(client), || Entry { who: who(), ..entry(head, Activity::Write, "write") });
        visit.note(|entry| entry.fail(error.status, &error.message));
    }
}

fn entry(head: &Parts, kind: Activity, action: &str) -> Entry {
    let mut entry = Entry::new(kind, action, "http");
    entry.request = Entry::text(&format!("{} {}", head.method, head.uri.path()));
    // The others may hold a token.
    for (name, value) in form_urlencoded::parse(head.uri.query().unwrap_or_default().as_bytes()) {
        match &*name {
            "db" | "bucket" => entry.database = Entry::text(&value),
            "table" => entry.table = Entry::text(&value),
            "token_name" => entry.token = Entry::text(&value),
            _ => {}
        }
    }
    entry
}
