//! Every way in, with each kind of identity, has its outcome and its line in the access log. A route that has no row here fails the test.
//!
//! An order's row is one that is refused once it is let in, or changes nothing, so the rows do not depend on each other.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use arrow_flight::error::FlightError;
use arrow_flight::{Action, Criteria, FlightClient, FlightData, FlightDescriptor, Ticket};
use futures::{TryStreamExt, stream};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::Code;
use tonic::transport::Endpoint;

use self::Way::{Flight, Http, Postgres};
use self::Who::{Anybody, Members, Operators, Readers, Tokens, Writers};
use crate::access_log::Logged;
use crate::signon::{AUDIENCE, Issuer};
use crate::support::{Fixture, send};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Identity {
    Nobody,
    Wrong,
    /// It has the form of a scoped token.
    Forged,
    Revoked,
    Expired,
    /// It may read and write another database.
    Stranger,
    Reader,
    Writer,
    NamedOperator,
    Operator,
    /// These are an issuer's. The first two are in a group that may read, and in one that may write.
    SignedReader,
    SignedWriter,
    SignedStranger,
    SignedExpired,
    SignedForAnother,
}

impl Identity {
    /// As the access log has it.
    fn name(self) -> &'static str {
        match self {
            Self::Nobody | Self::Wrong | Self::Forged | Self::Revoked | Self::SignedForAnother => "",
            Self::SignedReader => "sso:readers",
            Self::SignedWriter => "sso:writers",
            Self::SignedStranger => "sso:strangers",
            Self::SignedExpired => "sso:expired",
            Self::Expired => "expired",
            Self::Stranger => "stranger",
            Self::Reader => "reader",
            Self::Writer => "writer",
            Self::NamedOperator => "named",
            Self::Operator => "(operator)",
        }
    }
}

/// It comes through a proxy, which says where it is `from`.
#[derive(Clone, Copy)]
struct Client<'a> {
    cluster: &'a Fixture,
    token: Option<&'a str>,
    from: &'a str,
}

/// Those who are let in. Other holders of a valid token get 403, and the rest 401.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Who {
    Anybody,
    Tokens,
    /// Those with any grant on the database.
    Members,
    Readers,
    Writers,
    Operators,
}

#[derive(Clone, Copy, Debug)]
enum Way {
    /// A method and a target, and a body.
    Http(&'static str, &'static str),
    /// A method, and the statement that it carries.
    Flight(&'static str, &'static str),
    Postgres(&'static str),
}

const LINE: &str = "t v=1 1";
const SELECT: &str = "SELECT v FROM t";
const INSERT: &str = "INSERT INTO t (time, v) VALUES ('2025-01-01T00:00:00Z', 2)";
const QUERY: &str = r#"{"db": "db", "q": "SELECT v FROM t"}"#;

/// The last column is the outcome for those who are let in. The other protocols' are given as HTTP's.
const ROWS: &[(Way, Who, u16)] = &[
    (Http("GET /", ""), Anybody, 200),
    (Http("GET /console/app.js", ""), Anybody, 200),
    (Http("GET /health", ""), Anybody, 200),
    (Http("GET /ready", ""), Anybody, 200),
    (Http("GET /ping", ""), Anybody, 200),
    (Http("POST /ping", ""), Anybody, 200),
    (Http("GET /api/standby/contact", ""), Anybody, 200),
    (Http("POST /api/console/sign-in", r#"{"code": "guessed"}"#), Anybody, 401),
    (Http("POST /api/v2/query", ""), Anybody, 404),
    (Http("GET /metrics", ""), Tokens, 200),
    (Http("GET /api/traffic", ""), Tokens, 200),
    (Http("GET /api/cluster", ""), Tokens, 200),
    (Http("GET /api/standby", ""), Tokens, 200),
    (Http("GET /api/v3/configure/database", ""), Tokens, 200),
    (Http("POST /write?db=db", LINE), Writers, 204),
    (Http("POST /api/v2/write?bucket=db", LINE), Writers, 204),
    (Http("POST /api/v3/write_lp?db=db", LINE), Writers, 204),
    (Http("POST /api/v3/write_table?db=db&table=t", LINE), Writers, 400),
    (Http("GET /api/v3/rows?db=db&table=t", ""), Writers, 404),
    (Http("POST /api/v3/rows?db=db&table=none", ""), Writers, 400),
    (Http("GET /api/v3/query_sql?db=db&q=SELECT+v+FROM+t", ""), Readers, 200),
    (Http("POST /api/v3/query_sql", QUERY), Readers, 200),
    (Http("GET /api/v3/query_sql?db=db&q=SELECT+*+FROM+system.audit", ""), Operators, 200),
    (Http("GET /api/v3/query_influxql?db=db&q=SELECT+v+FROM+t", ""), Readers, 200),
    (Http("POST /api/v3/query_influxql", QUERY), Readers, 200),
    (Http("GET /query?db=db&q=SELECT+v+FROM+t", ""), Readers, 200),
    (Http("POST /query?db=db&q=DROP+MEASUREMENT+none", ""), Operators, 200),
    (Http("POST /api/console/query", QUERY), Readers, 200),
    (Http("GET /api/feed?db=db", ""), Readers, 200),
    (Http("GET /api/v3/configure/table?db=db&table=t", ""), Readers, 200),
    (Http("GET /api/v3/configure/rollup?db=db", ""), Readers, 200),
    (Http("POST /api/v3/configure/database", ""), Operators, 400),
    (Http("PUT /api/v3/configure/database", ""), Operators, 400),
    (Http("DELETE /api/v3/configure/database", ""), Operators, 400),
    (Http("DELETE /api/v3/configure/database/retention_period", ""), Operators, 400),
    (Http("PUT /api/v3/configure/database/limits", ""), Operators, 400),
    (Http("PUT /api/v3/configure/database/partition", ""), Operators, 400),
    (Http("POST /api/v3/configure/table", ""), Operators, 400),
    (Http("PUT /api/v3/configure/table", ""), Operators, 400),
    (Http("DELETE /api/v3/configure/table", ""), Operators, 400),
    (Http("DELETE /api/v3/configure/table/retention_period", ""), Operators, 400),
    (Http("PUT /api/v3/configure/field", ""), Operators, 400),
    (Http("DELETE /api/v3/configure/field", ""), Operators, 400),
    (Http("PUT /api/v3/configure/description", ""), Operators, 400),
    (Http("POST /api/v3/configure/rollup", ""), Operators, 400),
    (Http("DELETE /api/v3/configure/rollup", ""), Operators, 400),
    (Http("GET /api/v3/configure/undrop", ""), Operators, 200),
    (Http("POST /api/v3/configure/undrop", ""), Operators, 400),
    (Http("GET /api/v3/configure/token", ""), Operators, 200),
    (Http("POST /api/v3/configure/token", ""), Operators, 400),
    (Http("DELETE /api/v3/configure/token", ""), Operators, 400),
    (Http("PUT /api/v3/configure/token/limits", ""), Operators, 400),
    (Http("POST /api/v3/enterprise/configure/token", ""), Operators, 400),
    (Http("GET /api/v3/configure/group", ""), Operators, 200),
    (Http("PUT /api/v3/configure/group", ""), Operators, 400),
    (Http("DELETE /api/v3/configure/group", ""), Operators, 400),
    (Http("POST /api/v3/delete", ""), Operators, 400),
    (Http("POST /api/v3/undelete", ""), Operators, 400),
    (Http("POST /api/v3/restore", ""), Operators, 400),
    (Http("POST /api/upgrade/resume", ""), Operators, 200),
    (Http("PUT /api/upgrade/holds", ""), Operators, 400),
    (Http("DELETE /api/upgrade/holds", ""), Operators, 400),
    (Http("GET /api/upgrade/roll", ""), Operators, 200),
    (Http("PUT /api/upgrade/roll", ""), Operators, 400),
    (Http("PUT /api/cordon", ""), Operators, 400),
    (Http("DELETE /api/cordon", ""), Operators, 400),
    (Http("POST /api/standby/promote", ""), Operators, 409),
    (Http("POST /api/standby/switch", ""), Operators, 409),
    (Http("POST /api/standby/forget", ""), Operators, 409),
    (Http("POST /api/standby/meet", ""), Operators, 400),
    (Http("GET /api/standby/stranded", ""), Operators, 400),
    (Http("POST /api/standby/withdraw", ""), Operators, 400),
    (Http("POST /api/standby/merge", ""), Operators, 400),
    (Http("POST /api/standby/rejoin", ""), Operators, 400),
    (Http("GET /api/console/activity", ""), Operators, 200),
    (Http("GET /api/console/senders", ""), Operators, 200),
    (Http("POST /api/console/link", ""), Operators, 200),
    (Http("GET /api/console/store", ""), Operators, 200),
    (Http("GET /api/queries", ""), Operators, 200),
    (Http("GET /api/queries/sample", ""), Operators, 200),
    (Http("DELETE /api/queries/1", ""), Operators, 404),
    (Http("POST /api/clock/confirm", ""), Operators, 200),
    (Http("POST /api/node/flush", ""), Operators, 200),
    (Http("POST /api/node/compact", ""), Operators, 200),
    (Flight("DoGet", SELECT), Readers, 200),
    // It only wraps the statement in a ticket.
    (Flight("GetFlightInfo", SELECT), Tokens, 200),
    (Flight("GetSchema", SELECT), Readers, 200),
    (Flight("DoPut", INSERT), Writers, 200),
    (Flight("DoAction", ""), Tokens, 400),
    (Flight("ListActions", ""), Tokens, 200),
    (Flight("Handshake", ""), Tokens, 200),
    (Flight("ListFlights", ""), Tokens, 200),
    (Flight("PollFlightInfo", ""), Tokens, 400),
    (Flight("DoExchange", ""), Tokens, 400),
    (Postgres("SELECT 1"), Members, 200),
    (Postgres(SELECT), Readers, 200),
    (Postgres("COPY t TO STDOUT"), Readers, 200),
    (Postgres(INSERT), Writers, 200),
    (Postgres("SELECT * FROM system.audit"), Operators, 200),
    (Postgres("SELECT * FROM system.tokens"), Operators, 200),
    (Postgres("SELECT * FROM system.series"), Readers, 200),
    (Postgres("SELECT * FROM system.growth"), Readers, 200),
];

const FLIGHT: &str = "/arrow.flight.protocol.FlightService/{method}";

fn expected(identity: Identity, who: Who, if_let_in: u16) -> u16 {
    use Identity::*;
    match (identity, who) {
        (_, Anybody) | (NamedOperator | Operator, _) => if_let_in,
        (Nobody | Wrong | Forged | Revoked | Expired | SignedExpired | SignedForAnother, _) => 401,
        (_, Tokens)
        | (Reader | SignedReader, Readers | Members)
        | (Writer | SignedWriter, Writers | Members) => if_let_in,
        (Stranger | Reader | Writer | SignedStranger | SignedReader | SignedWriter, _) => 403,
    }
}

async fn identities(cluster: &Fixture, issuer: &Issuer) -> [(Identity, Option<String>); 15] {
    let signed = |group: &str| Some(issuer.token(json!({"sub": group, "groups": ["all", group]})));
    let made =
        async |terms: &str| Some(cluster.typed(&format!("token create {terms}")).await.ok().trim().into());
    let all = [
        (Identity::Expired, made("expired --operator --expires 1s").await),
        (Identity::Revoked, made("revoked --operator").await),
        (Identity::Nobody, None),
        (Identity::Wrong, Some("not-this-cluster's-token".into())),
        (Identity::Forged, Some(format!("wl_{}", "0".repeat(48)))),
        (Identity::Stranger, made("stranger --read other --write other").await),
        (Identity::Reader, made("reader --read db").await),
        (Identity::Writer, made("writer --write db").await),
        (Identity::NamedOperator, made("named --operator").await),
        (Identity::Operator, Some(cluster.token().into())),
        (Identity::SignedReader, signed("readers")),
        (Identity::SignedWriter, signed("writers")),
        (Identity::SignedStranger, signed("strangers")),
        (
            Identity::SignedExpired,
            Some(issuer.token(json!({"sub": "expired", "groups": ["readers"], "exp": 1}))),
        ),
        (Identity::SignedForAnother, Some(issuer.token(json!({"groups": ["readers"], "aud": "another"})))),
    ];
    cluster.typed("group set readers --read db").await.ok();
    cluster.typed("group set writers --write db").await.ok();
    cluster.typed("token revoke revoked").await.ok();
    tokio::time::sleep(Duration::from_millis(1100)).await;
    all
}

#[tokio::test]
async fn every_way_in_has_its_outcome_for_each_identity() {
    let issuer = Issuer::start().await;
    let Logged { cluster, log } =
        Logged::start(1, &["--trusted-proxy=127.0.0.1", &issuer.flag(), AUDIENCE]).await;
    cluster.write(0, "db", LINE).await.expect(204);
    let (mut wrong, mut asked, identities) = (Vec::new(), Vec::new(), identities(&cluster, &issuer).await);
    for (&(identity, ref token), block) in identities.iter().zip(0..) {
        for (&(way, who, if_let_in), number) in ROWS.iter().zip(0..) {
            // By this its lines are known. It is on loopback, where PostgreSQL's clients need no TLS.
            let from = format!("127.1.{block}.{number}");
            let client = Client { cluster: &cluster, token: token.as_deref(), from: &from };
            let (status, words) = match way {
                Http(request, body) => http(client, request, body).await,
                Flight(method, sql) => flight(client, method, sql).await,
                Postgres(sql) => postgres(client, sql).await,
            };
            let expected = expected(identity, who, if_let_in);
            if status != expected {
                wrong.push(format!("{way:?} by {identity:?}: {status}, not {expected}: {words:.120}"));
            }
            asked.push((way, who, identity, expected, from));
        }
    }
    cluster.drain("node1").await.unwrap();
    let lines = log.lines();
    for (way, who, identity, status, from) in asked {
        let own = Vec::from_iter(lines.iter().filter(|it| it["address"] == from));
        if !is_logged(way, who, identity, status, &own) {
            wrong.push(format!("{way:?} by {identity:?}, with {status}, is logged as {own:?}"));
        }
    }
    for (identity, writes) in [
        (Identity::Writer, 3),
        (Identity::SignedWriter, 3),
        (Identity::NamedOperator, 3),
        (Identity::Operator, 4),
    ] {
        let own = lines.iter().filter(|it| it["who"] == identity.name() && it["database"] == "db");
        assert_eq!(own.filter_map(|it| it["writes"].as_u64()).sum::<u64>(), writes, "{identity:?}");
    }
    let text = log.text();
    assert!(identities.iter().filter_map(|it| it.1.as_ref()).all(|token| !text.contains(token)));
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

/// Whether `lines` are what the log should say of one request.
fn is_logged(way: Way, who: Who, identity: Identity, status: u16, lines: &[&Value]) -> bool {
    let lines = Vec::from_iter(lines.iter().filter(|it| it["writes"].is_null()));
    let (protocol, is_about_db) = match way {
        Http(request, body) => ("http", request.contains("=db") || body == QUERY && status == 200),
        Flight(_, sql) => ("flight", !sql.is_empty() && who != Tokens && status != 401),
        Postgres(_) => ("postgres", true),
    };
    let outcome = match status {
        // It is added up with the minute's others.
        204 => return lines.is_empty(),
        401 | 403 => "refused",
        _ if who == Anybody => return lines.is_empty(),
        ..=399 => "ok",
        _ => "failed",
    };
    let name = if who == Anybody { "" } else { identity.name() };
    let is_right = |line: &Value| {
        (line["who"] == name && line["outcome"] == outcome && line["protocol"] == protocol)
            && (line["database"] == "db" || !is_about_db)
            && ["time", "action"].iter().all(|&key| line[key].as_str().is_some_and(|it| !it.is_empty()))
    };
    // PostgreSQL's clients sign in first.
    let most = if let Postgres(_) = way { 2 } else { 1 };
    lines.len() <= most
        && lines.last().is_some_and(|it| is_right(it) && (status != 200 || it["kind"] != "sign-in"))
}

/// The paths come from the server's source, and each one's methods from a running node.
#[tokio::test]
async fn every_route_has_a_row() {
    let cluster = Fixture::start(1, &[]).await;
    let requests =
        ROWS.iter().filter_map(|it| if let Http(request, _) = it.0 { request.split_once(' ') } else { None });
    let listed =
        BTreeSet::from_iter(requests.map(|(method, target)| (method, target.split('?').next().unwrap())));
    let (mut paths, mut lacking) = (BTreeSet::new(), Vec::new());
    paths_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("crates/server/src/routes"), &mut paths);
    assert!(paths.remove(FLIGHT) && paths.len() > 40, "{paths:?}");
    for path in paths {
        let fits = |it: &&str| path.split_once('{').map_or(*it == path, |(start, _)| it.starts_with(start));
        let path = listed
            .iter()
            .map(|it| it.1)
            .filter(fits)
            .max_by_key(|it| it.ends_with("resume") || it.ends_with('1'))
            .unwrap_or(&path);
        for method in
            ["GET", "POST", "PUT", "PATCH", "DELETE"].into_iter().filter(|it| !listed.contains(&(*it, path)))
        {
            let (_, words) = http(
                Client { cluster: &cluster, token: Some(cluster.token()), from: "::1" },
                &format!("{method} {path}"),
                "",
            )
            .await;
            if !words.contains("has no endpoint") && !words.contains("Flux is not supported") {
                lacking.push(format!("{method} {path}"));
            }
        }
    }
    assert!(lacking.is_empty(), "these have no row in tests/cluster/access.rs: {lacking:?}");
}

/// Every string that begins like a path.
fn paths_in(folder: &Path, paths: &mut BTreeSet<String>) {
    for entry in folder.read_dir().unwrap().map(|it| it.unwrap().path()) {
        if entry.is_dir() {
            paths_in(&entry, paths);
            continue;
        }
        let source = std::fs::read_to_string(entry).unwrap();
        let strings =
            source.split("\"/").skip(1).filter_map(|it| Some(format!("/{}", it.split_once('"')?.0)));
        paths.extend(strings.filter(|it| !it.contains(char::is_whitespace)));
    }
}

async fn http(
    Client { cluster, token, from }: Client<'_>,
    request: &str,
    body: &'static str,
) -> (u16, String) {
    let (method, target) = request.split_once(' ').unwrap();
    let request = cluster
        .anonymous(0, method.parse::<Method>().unwrap(), target)
        .header("x-forwarded-for", from)
        .body(body);
    let answer = send(token.into_iter().fold(request, |request, token| request.bearer_auth(token))).await;
    // InfluxDB 1's clients look for a statement's error in the body.
    let is_denied = target.starts_with("/query") && answer.text.contains("may not");
    (if is_denied { 403 } else { answer.status }, answer.text)
}

async fn flight(Client { cluster, token, from }: Client<'_>, method: &str, sql: &str) -> (u16, String) {
    use arrow_flight::sql::{CommandStatementQuery, CommandStatementUpdate, ProstMessageExt};

    let endpoint = Endpoint::from_shared(cluster.urls()[0].clone()).unwrap();
    let mut client = FlightClient::new(endpoint.connect().await.unwrap());
    client.add_header("database", "db").unwrap();
    client.add_header("x-forwarded-for", from).unwrap();
    token.inspect(|token| client.add_header("authorization", &format!("Bearer {token}")).unwrap());
    let command = |it: arrow_flight::sql::Any| FlightDescriptor::new_cmd(prost::Message::encode_to_vec(&it));
    let query = command(CommandStatementQuery { query: sql.into(), transaction_id: None }.as_any());
    let update = command(CommandStatementUpdate { query: sql.into(), transaction_id: None }.as_any());
    let update = stream::iter([Ok(FlightData::new().with_descriptor(update))]);
    let ticket = Ticket::new(json!({"database": "db", "sql_query": sql}).to_string());
    let call = async {
        match method {
            "DoGet" => client.do_get(ticket).await?.try_collect::<Vec<_>>().await.map(drop),
            "GetFlightInfo" => client.get_flight_info(query).await.map(drop),
            "GetSchema" => client.get_schema(query).await.map(drop),
            "DoPut" => client.do_put(update).await?.try_collect::<Vec<_>>().await.map(drop),
            "DoAction" => client.do_action(Action::new("none", "")).await.map(drop),
            "ListActions" => client.list_actions().await.map(drop),
            "Handshake" => client.handshake("").await.map(drop),
            "ListFlights" => client.list_flights(Criteria::default().expression).await.map(drop),
            "PollFlightInfo" => client.poll_flight_info(query).await.map(drop),
            "DoExchange" => client.do_exchange(update).await.map(drop),
            _ => unreachable!("{method}"),
        }
    };
    match call.await {
        Ok(()) => (200, String::new()),
        Err(FlightError::Tonic(status)) => match status.code() {
            Code::Unauthenticated => (401, status.to_string()),
            Code::PermissionDenied => (403, status.to_string()),
            Code::InvalidArgument | Code::Unimplemented => (400, status.to_string()),
            _ => (500, status.to_string()),
        },
        Err(other) => panic!("{other}"),
    }
}

/// Signs in with the token as the password, and sends one simple query.
async fn postgres(Client { cluster, token, from }: Client<'_>, sql: &str) -> (u16, String) {
    let address = cluster.processes().into_iter().find_map(|it| it.pg_address).unwrap();
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(format!("PROXY TCP4 {from} 127.0.0.1 1 2\r\n").as_bytes()).await.unwrap();
    let framed = |kind: &[u8], body: &[u8]| [kind, &(body.len() as u32 + 4).to_be_bytes(), body].concat();
    socket.write_all(&framed(b"", b"\0\x03\0\0user\0u\0database\0db\0\0")).await.unwrap();
    let mut has_asked = false;
    loop {
        let kind = socket.read_u8().await.unwrap();
        let mut body = vec![0; socket.read_u32().await.unwrap() as usize - 4];
        socket.read_exact(&mut body).await.unwrap();
        let words = String::from_utf8_lossy(&body).into_owned();
        let reply = match kind {
            b'R' if body == [0, 0, 0, 3] => {
                framed(b"p", format!("{}\0", token.unwrap_or_default()).as_bytes())
            }
            b'Z' if has_asked => return (200, String::new()),
            b'Z' => framed(b"Q", format!("{sql}\0").as_bytes()),
            b'E' if words.contains("\0C28P01\0") => return (401, words),
            b'E' if words.contains("\0C42501\0") => return (403, words),
            b'E' => return (500, words),
            _ => continue,
        };
        has_asked = kind == b'Z';
        socket.write_all(&reply).await.unwrap();
    }
}
