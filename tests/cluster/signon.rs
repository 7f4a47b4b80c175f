//! Single sign-on, against an issuer of the test's own. `access` takes its tokens through every way in.

use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::rsa::KeySize;
use aws_lc_rs::signature::{KeyPair, RSA_PKCS1_SHA256, RsaKeyPair};
use axum::extract::State;
use axum::http::{StatusCode, Uri};
use axum::{Json, Router};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use parking_lot::Mutex;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use windlass_harness::Options;

use crate::repairing::windlass;
use crate::sites::caught_up;
use crate::support::{Answer, BINARY, Fixture, send};

pub const AUDIENCE: &str = "--oidc-audience=windlass";

#[derive(Clone)]
pub struct Issuer {
    url: String,
    /// Its one key, that key's ID, and whether it answers.
    state: Arc<Mutex<(RsaKeyPair, u32, bool)>>,
}

fn new_key() -> RsaKeyPair {
    RsaKeyPair::generate(KeySize::Rsa2048).unwrap()
}

/// The modulus in the DER of a public key of 2,048 bits.
fn modulus(key: &RsaKeyPair) -> &[u8] {
    &key.public_key().as_ref()[9..265]
}

fn unsigned(header: &Value, claims: &Value) -> String {
    [header, claims].map(|it| BASE64.encode(it.to_string())).join(".")
}

fn sign(key: &RsaKeyPair, header: &Value, claims: &Value) -> String {
    let (message, mut signature) = (unsigned(header, claims), [0; 256]);
    key.sign(&RSA_PKCS1_SHA256, &SystemRandom::new(), message.as_bytes(), &mut signature).unwrap();
    format!("{message}.{}", BASE64.encode(signature))
}

impl Issuer {
    pub async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/realm", listener.local_addr().unwrap());
        let issuer = Self { url, state: Arc::new(Mutex::new((new_key(), 1, true))) };
        let answer = async |State(Self { url, state }), uri: Uri| match (uri.path(), &*state.lock()) {
            ("/realm/.well-known/openid-configuration", (.., true)) => {
                Ok(Json(json!({"issuer": url, "jwks_uri": format!("{url}/keys")})))
            }
            ("/realm/keys", (key, id, true)) => {
                let n = BASE64.encode(modulus(key));
                Ok(Json(json!({"keys": [{"kty": "RSA", "kid": id.to_string(), "n": n, "e": "AQAB"}]})))
            }
            _ => Err(StatusCode::BAD_GATEWAY),
        };
        tokio::spawn(
            axum::serve(listener, Router::new().fallback(answer).with_state(issuer.clone())).into_future(),
        );
        issuer
    }

    pub fn flag(&self) -> String {
        format!("--oidc-issuer={}", self.url)
    }

    /// The usual ones, but for those that are `given`.
    fn claims(&self, given: Value) -> Value {
        let exp = chrono::Utc::now().timestamp() + 3600;
        let mut claims =
            json!({"iss": self.url, "aud": "windlass", "sub": "ada", "exp": exp, "groups": ["staff"]});
        given.as_object().unwrap().iter().for_each(|(name, value)| claims[name] = value.clone());
        claims
    }

    pub fn token(&self, given: Value) -> String {
        let (key, id, _) = &*self.state.lock();
        sign(key, &json!({"alg": "RS256", "kid": id.to_string()}), &self.claims(given))
    }

    fn rotate(&self) {
        let state = &mut *self.state.lock();
        (state.0, state.1) = (new_key(), state.1 + 1);
    }

    fn options(&self, nodes: u16) -> Options {
        let serve_flags = vec!["--grace=0s".into(), self.flag(), AUDIENCE.into()];
        Options { nodes, store_nodes: 1, serve_flags, ..Options::new(BINARY) }
    }
}

/// A database, and a group that may read and write it.
async fn cluster_of(issuer: &Issuer, nodes: u16) -> Fixture {
    let cluster = Fixture::with(issuer.options(nodes)).await;
    cluster.write(0, "db", "t v=1 1").await.expect(204);
    cluster.typed("group set staff --read db --write db").await.ok();
    cluster
}

async fn query(cluster: &Fixture, node: usize, token: &str, sql: &str) -> Answer {
    let request = cluster.anonymous(node, Method::POST, "/api/v3/query_sql").bearer_auth(token);
    send(request.json(&json!({"db": "db", "q": sql}))).await
}

/// The statuses of a read and of a write.
async fn statuses(cluster: &Fixture, node: usize, token: &str) -> [u16; 2] {
    let write =
        cluster.anonymous(node, Method::POST, "/api/v3/write_lp?db=db").bearer_auth(token).body("t v=2 1");
    [query(cluster, node, token, "SELECT v FROM t").await.status, send(write).await.status]
}

#[tokio::test]
async fn no_token_passes_that_the_issuer_has_not_signed_for_this_cluster_and_this_time() {
    let issuer = Issuer::start().await;
    let (cluster, good, claims) =
        (cluster_of(&issuer, 1).await, issuer.token(json!({})), issuer.claims(json!({})));
    let (other, now) = (new_key(), chrono::Utc::now().timestamp());
    let by_public_key = {
        let message = unsigned(&json!({"alg": "HS256", "kid": "1"}), &claims);
        let key = aws_lc_rs::hmac::Key::new(aws_lc_rs::hmac::HMAC_SHA256, modulus(&issuer.state.lock().0));
        format!("{message}.{}", BASE64.encode(aws_lc_rs::hmac::sign(&key, message.as_bytes())))
    };
    let own_key = json!({"kty": "RSA", "n": BASE64.encode(modulus(&other)), "e": "AQAB"});
    let altered = unsigned(&json!({"alg": "RS256", "kid": "1"}), &issuer.claims(json!({"sub": "eve"})));
    let critical = sign(&issuer.state.lock().0, &json!({"alg": "RS256", "crit": ["x"], "x": "y"}), &claims);
    let bad = [
        issuer.token(json!({"exp": now - 1})),
        issuer.token(json!({"exp": null})),
        issuer.token(json!({"nbf": now + 3000})),
        issuer.token(json!({"aud": ["grafana", "windlass2"]})),
        issuer.token(json!({"iss": format!("{}2", issuer.url)})),
        sign(&other, &json!({"alg": "RS256", "kid": "1"}), &claims),
        sign(&other, &json!({"alg": "RS256", "kid": "9"}), &claims),
        sign(&other, &json!({"alg": "RS256", "jwk": own_key}), &claims),
        format!("{}.", unsigned(&json!({"alg": "none"}), &claims)),
        format!("{altered}.{}", good.rsplit('.').next().unwrap()),
        by_public_key,
        critical,
        "..".into(),
    ];
    assert_eq!(statuses(&cluster, 0, &good).await, [200, 204]);
    let refused = futures::future::join_all(bad.iter().map(|token| statuses(&cluster, 0, token))).await;
    assert_eq!(refused, [[401; 2]; 13]);
}

#[tokio::test]
async fn keys_rotate_without_a_restart_and_an_issuer_that_is_away_stops_nobody_who_was_in() {
    let issuer = Issuer::start().await;
    let (cluster, first) = (cluster_of(&issuer, 1).await, issuer.token(json!({})));
    assert_eq!(statuses(&cluster, 0, &first).await, [200, 204]);
    issuer.rotate();
    assert_eq!(statuses(&cluster, 0, &issuer.token(json!({}))).await, [200, 204]);
    assert_eq!(statuses(&cluster, 0, &first).await, [401; 2]);

    issuer.state.lock().2 = false;
    let second = issuer.token(json!({"sub": "bo"}));
    issuer.rotate();
    let third = issuer.token(json!({}));
    assert_eq!(statuses(&cluster, 0, &third).await, [503; 2]);
    assert_eq!(statuses(&cluster, 0, &second).await, [200, 204]);
    let device = cluster.typed("token create device --read db --write db").await.ok();
    cluster.restart("node1").await.unwrap();
    assert_eq!(statuses(&cluster, 0, device.trim()).await, [200, 204]);
    issuer.state.lock().2 = true;
    assert_eq!(statuses(&cluster, 0, &third).await, [200, 204]);
}

/// With more than eight nodes, queries and writes are referred to a node that has not seen the token.
#[tokio::test]
async fn a_group_has_its_grants_on_every_node_at_once_and_loses_them_with_the_database() {
    let issuer = Issuer::start().await;
    let (cluster, token) =
        (cluster_of(&issuer, 9).await, issuer.token(json!({"groups": ["staff", "night shift"]})));
    for (order, wanted) in [
        (&["group", "set", "staff", "--read", "db"][..], [200, 403]),
        (&["group", "set", "night shift", "--write", "*"], [200, 204]),
        (&["group", "remove", "night shift"], [200, 403]),
        (&["database", "drop", "db"], [403, 403]),
        (&["database", "undrop", "db"], [200, 403]),
        (&["group", "remove", "staff"], [403, 403]),
    ] {
        cluster.command(order, b"").await.ok();
        for node in (0..9).rev() {
            assert_eq!(statuses(&cluster, node, &token).await, wanted, "after {order:?}");
        }
    }
    assert_eq!(cluster.typed("group list").await.ok() + &cluster.typed("token list").await.ok(), "");
}

#[tokio::test]
async fn a_query_ends_with_its_grant_and_a_connection_with_its_token() {
    let issuer = Issuer::start().await;
    let (cluster, token) = (cluster_of(&issuer, 1).await, issuer.token(json!({})));
    let narrow = async {
        while cluster.get(0, "/api/queries").await.json()["queries"][0]["token"] != "sso:ada" {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        cluster.typed("group set staff --write db").await.ok();
    };
    let endless = query(&cluster, 0, &token, "SELECT sum(value) FROM generate_series(1, 1000000000000)");
    tokio::join!(endless, narrow).0.expect(403);

    // A slow machine may sign in too late, and then gets a longer life.
    for life in (2..).step_by(4) {
        let token = issuer.token(json!({"exp": chrono::Utc::now().timestamp() + life}));
        let address = cluster.processes().into_iter().find_map(|it| it.pg_address).unwrap();
        let (mut socket, mut heard) = (TcpStream::connect(address).await.unwrap(), Vec::new());
        let framed = |kind: &[u8], body: &[u8]| [kind, &(body.len() as u32 + 4).to_be_bytes(), body].concat();
        let greeting = framed(b"", b"\0\x03\0\0user\0u\0database\0db\0\0");
        socket.write_all(&[greeting, framed(b"p", format!("{token}\0").as_bytes())].concat()).await.unwrap();
        tokio::time::timeout(Duration::from_secs(60), socket.read_to_end(&mut heard)).await.unwrap().unwrap();
        let heard = String::from_utf8_lossy(&heard);
        assert!(heard.contains("has expired"), "{heard}");
        if heard.contains("server_version") {
            break;
        }
    }
}

#[tokio::test]
async fn a_standby_has_the_groups_and_keeps_them_after_a_switch() {
    let issuer = Issuer::start().await;
    let (east, token) = (cluster_of(&issuer, 1).await, issuer.token(json!({})));
    let west = Fixture::with(Options { standby_of: Some(east.dir().into()), ..issuer.options(1) }).await;
    caught_up(&west).await;
    assert_eq!(statuses(&west, 0, &token).await, [200, 503]);
    east.typed("group remove staff").await.ok();
    while query(&west, 0, &token, "SELECT v FROM t").await.status != 403 {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    east.typed("group set staff --write db").await.ok();
    west.typed("standby switch").await.ok();
    assert_eq!(statuses(&west, 0, &token).await, [403, 204]);
}

#[tokio::test]
async fn a_backup_keeps_groups_and_a_lowering_names_each() {
    let issuer = Issuer::start().await;
    let (mut cluster, token) = (cluster_of(&issuer, 1).await, issuer.token(json!({})));
    let place = cluster.dir().join("backup").display().to_string();
    windlass(&cluster, &["backup", &place]).await.ok();
    cluster.stop().await.unwrap();
    cluster.start_empty_store().await;
    windlass(&cluster, &["restore", &place]).await.ok();
    cluster.wipe("node1").unwrap();
    cluster.launch("node1").await.unwrap();
    assert_eq!(statuses(&cluster, 0, &token).await, [200, 204]);

    assert!(cluster.typed("upgrade lower --to 0.8.1").await.failed().contains("a group 'staff'"));
    cluster.typed("group remove staff").await.ok();
    cluster.typed("upgrade lower --to 0.8.1").await.ok();
    assert!(cluster.typed("group set staff --read db").await.failed().contains("level"));
    assert_eq!(statuses(&cluster, 0, &token).await, [403; 2]);
}
