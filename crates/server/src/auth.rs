//! Finding the token in a request, however the client sends it.

use std::borrow::Cow;

use axum::http::request::Parts;
use axum::http::{HeaderMap, Uri, header};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::Deserialize;
use windlass_door::{Caller, Confirm, Door};

pub(crate) async fn identify(door: &Door, head: &Parts, confirm: Confirm) -> windlass_door::Result<Caller> {
    door.identify(presented(&head.headers, &head.uri).as_deref(), confirm).await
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
    use windlass_door::Tokens;

    use super::*;

    const TOKEN: &str = "0123456789:abcdef";

    fn accepts(authorization: &str, uri: &str) -> bool {
        let mut headers = HeaderMap::new();
        if !authorization.is_empty() {
            headers.insert(header::AUTHORIZATION, authorization.parse().unwrap());
        }
        let tokens = Tokens::new(vec!["the-token-being-retired".into(), TOKEN.into()]).unwrap();
        presented(&headers, &uri.parse().unwrap()).is_some_and(|token| tokens.contains(&token))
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
