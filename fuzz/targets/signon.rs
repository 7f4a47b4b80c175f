//! Signed tokens. Only the issuer's own pass, and whatever header and claims it signs are read or refused.
#![no_main]

#[path = "../../crates/signon/src/keys.rs"]
mod keys;
#[path = "../../crates/signon/src/signatures.rs"]
mod signatures;

mod discovery {
    pub struct Published {
        pub issuer: String,
        pub keys: Vec<serde_json::Value>,
    }
}

use std::sync::LazyLock;

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use keys::{Keys, check};
use serde_json::{Value, json};

const SEED: &str = r#"{"alg": "ES256", "kid": "k"}
{"iss": "i", "aud": ["b", "a"], "sub": "7", "exp": 2.5, "nbf": 1, "groups": ["g"], "email": "e"}"#;

static ISSUER: LazyLock<(EcdsaKeyPair, Keys)> = LazyLock::new(|| {
    let pair = EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING).unwrap();
    let (x, y) = pair.public_key().as_ref()[1..].split_at(32);
    let key = json!({"kty": "EC", "kid": "k", "x": BASE64.encode(x), "y": BASE64.encode(y)});
    (pair, Keys::new(discovery::Published { issuer: "i".into(), keys: vec![key] }, "a", None))
});

libfuzzer_sys::fuzz_target!(init: windlass_fuzz::seed([SEED]), |input: &[u8]| {
    let (pair, keys) = &*ISSUER;
    assert!(check(Some(keys), input).is_err());
    let mut parts = input.splitn(2, |&it| it == b'\n');
    let (header, claims) = (parts.next().unwrap(), parts.next().unwrap_or_default());
    let message = [header, claims].map(|it| BASE64.encode(it)).join(".");
    let signed = |text: &str| {
        let signature = pair.sign(&SystemRandom::new(), text.as_bytes()).unwrap();
        check(Some(keys), format!("{message}.{}", BASE64.encode(signature)).as_bytes())
    };
    assert!(signed("another message").is_err());
    if let (Ok(person), Ok(claims)) = (signed(&message), serde_json::from_slice::<Value>(claims)) {
        let is_meant = claims["aud"] == "a" || claims["aud"].as_array().is_some_and(|it| it.contains(&"a".into()));
        assert!(is_meant && claims["iss"] == "i" && claims["exp"].is_number(), "{claims}");
        assert!(person.name.starts_with("sso:") && !person.name.contains(char::is_control));
    }
});
