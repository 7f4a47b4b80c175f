//! Finding the token in a request, however the client sends it, and the operator's tokens.

use std::borrow::Cow;

use axum::http::{HeaderMap, Uri, header};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::Deserialize;
use subtle::ConstantTimeEq;

/// Long enough that it cannot be guessed over a network, if it is random.
const MIN_TOKEN_BYTES: usize = 16;

/// The operator's tokens. They come from the node's settings and never from the catalog, so they are valid
/// from a node's first request, and during a store outage. Two are set while one replaces the other.
pub struct Tokens(Vec<String>);

impl Tokens {
    pub fn new(tokens: Vec<String>) -> anyhow::Result<Self> {
        let usable = |token: &String| {
            token.len() >= MIN_TOKEN_BYTES && token.bytes().all(|byte| byte.is_ascii_graphic())
        };
        anyhow::ensure!(
            !tokens.is_empty() && tokens.iter().all(usable),
            "a token needs at least {MIN_TOKEN_BYTES} ASCII characters and no spaces; make one with `openssl rand -hex 24`"
        );
        Ok(Self(tokens))
    }

    pub(crate) fn contains(&self, presented: &[u8]) -> bool {
        self.0.iter().any(|token| token.as_bytes().ct_eq(presented).into())
    }
}

/// What may be the token in `presented`. Clients of InfluxDB 2 that are set up for 1.8 send `USER:PASSWORD`.
pub(crate) fn readings(presented: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::once(presented).chain(presented.splitn(2, |byte| *byte == b':').skip(1))
}

pub(crate) fn presented<'a>(headers: &'a HeaderMap, uri: &Uri) -> Option<Cow<'a, [u8]>> {
    // The parameter wins, because the v1 Python client adds `root:root` to every request.
    from_v1_parameter(uri).map(Cow::Owned).or_else(|| from_header(headers))
}

fn from_header(headers: &HeaderMap) -> Option<Cow<'_, [u8]>> {
    let (scheme, value) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") || scheme.eq_ignore_ascii_case("token") {
        Some(value.trim().as_bytes().into())
    } else if scheme.eq_ignore_ascii_case("basic") {
        let pair = BASE64_STANDARD.decode(value.trim()).ok()?;
        Some(pair.splitn(2, |byte| *byte == b':').nth(1)?.to_vec().into())
    } else {
        None
    }
}

fn from_v1_parameter(uri: &Uri) -> Option<Vec<u8>> {
    #[derive(Deserialize)]
    struct Password {
        p: String,
    }
    let query = uri.query().filter(|_| matches!(uri.path(), "/write" | "/query"))?;
    let password = serde_urlencoded::from_str::<Password>(query).ok()?.p;
    (!password.is_empty()).then(|| password.into_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOKEN: &str = "0123456789:abcdef";

    fn accepts(authorization: &str, uri: &str) -> bool {
        let mut headers = HeaderMap::new();
        if !authorization.is_empty() {
            headers.insert(header::AUTHORIZATION, authorization.parse().unwrap());
        }
        let tokens = Tokens::new(vec!["the-token-being-retired".into(), TOKEN.into()]).unwrap();
        presented(&headers, &uri.parse().unwrap())
            .is_some_and(|token| readings(&token).any(|it| tokens.contains(it)))
    }

    #[test]
    fn takes_the_token_as_each_client_sends_it() {
        let basic = |pair: &str| format!("Basic {}", BASE64_STANDARD.encode(pair));
        assert!(accepts(&format!("Bearer {TOKEN}"), "/api/v3/write_lp"));
        assert!(accepts(&format!("token {TOKEN}"), "/api/v2/write"));
        assert!(accepts(&format!("Token anyone:{TOKEN}"), "/api/v2/write"));
        assert!(accepts(&basic(&format!("anyone:{TOKEN}")), "/write?db=x"));
        assert!(accepts(&basic("root:root"), "/write?db=x&u=me&p=0123456789%3Aabcdef"));
    }

    #[test]
    fn refuses_everything_else() {
        for header in ["", "Bearer", "Bearer ", "Bearer 0123456789", "Basic !", "Token me:", TOKEN] {
            assert!(!accepts(header, "/write?p="), "{header}");
        }
        assert!(!accepts("", &format!("/api/v3/query_sql?p={TOKEN}")));
        assert!(Tokens::new(vec![]).is_err() && Tokens::new(vec!["short".into()]).is_err());
    }
}
