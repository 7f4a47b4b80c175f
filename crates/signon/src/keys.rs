//! Checking a token against the keys that an issuer has published.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, Validation, decode, decode_header};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::Deserialize;
use serde_json::Value;
use sha2::{Digest, Sha256};

use crate::discovery::Published;

/// Of the tokens that have been checked, so that a signature is verified once.
const CHECKED_BYTES: u64 = 8 << 20;
const USUAL_BYTES: u64 = 512;
/// As OpenID bounds a subject.
const MAX_NAME_BYTES: usize = 255;

/// The bearer of a signed token.
#[derive(Debug)]
pub struct Person {
    /// `sso:SUBJECT`, and after it the user's name or address, if the token has one.
    pub name: String,
    /// The same in all of a person's tokens, and in nobody else's.
    pub id: [u8; 32],
    pub groups: Arc<[String]>,
    /// In nanoseconds since 1970.
    pub not_before: i64,
    pub expires_at: i64,
    /// Is set, for good, once the issuer no longer publishes the key that signed the token.
    pub is_withdrawn: Arc<AtomicBool>,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Mismatch {
    /// No keys would make it pass.
    Invalid(&'static str),
    /// None of these keys has signed it. A new one may have, with any ID or none.
    Unsigned,
}

pub(crate) struct Keys {
    pub published: Published,
    keys: Vec<Key>,
    validation: Validation,
    checked: Cache<[u8; 32], Arc<Person>, ByBytes>,
}

struct Key {
    id: Option<String>,
    /// The only one that it is for, if it says.
    algorithm: Option<Algorithm>,
    key: DecodingKey,
    /// Its two numbers, by which it is known again in a later set.
    numbers: [String; 2],
    is_withdrawn: Arc<AtomicBool>,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<[u8; 32], Arc<Person>> for ByBytes {
    fn weight(&self, _: &[u8; 32], person: &Arc<Person>) -> u64 {
        USUAL_BYTES + person.groups.iter().map(|it| (size_of::<String>() + it.len()) as u64).sum::<u64>()
    }
}

#[derive(Deserialize)]
struct Claims {
    iss: String,
    sub: String,
    exp: f64,
    nbf: Option<f64>,
    #[serde(default)]
    groups: Value,
    #[serde(default)]
    preferred_username: Value,
    #[serde(default)]
    email: Value,
}

impl Key {
    /// `None` for one of another kind or use, which a set may also hold.
    fn read(key: &Value) -> Option<Self> {
        let text = |name: &str| key[name].as_str();
        let (decoding, numbers) = match (text("kty")?, text("use").unwrap_or("sig")) {
            ("RSA", "sig") => {
                (DecodingKey::from_rsa_components as fn(&str, &str) -> Result<_, _>, [text("n")?, text("e")?])
            }
            ("EC", "sig") => (DecodingKey::from_ec_components as _, [text("x")?, text("y")?]),
            _ => return None,
        };
        let (algorithm, key) =
            (text("alg").map(str::parse).transpose().ok()?, decoding(numbers[0], numbers[1]).ok()?);
        let (id, numbers) = (text("kid").map(Into::into), numbers.map(Into::into));
        Some(Self { id, algorithm, key, numbers, is_withdrawn: Arc::default() })
    }
}

impl Keys {
    /// Those of `earlier` that are not among them are withdrawn, even if none of the new ones can be used.
    pub fn new(published: Published, audience: &str, earlier: Option<&Self>) -> Self {
        crate::signatures::install();
        let mut keys = Vec::from_iter(published.keys.iter().filter_map(Key::read));
        if keys.is_empty() && !published.keys.is_empty() {
            tracing::warn!("none of the issuer's keys is of RSA or an elliptic curve, and for signing");
        }
        let earlier = earlier.map_or(&[][..], |it| &it.keys);
        for old in earlier.iter().filter(|old| keys.iter().all(|it| it.numbers != old.numbers)) {
            old.is_withdrawn.store(true, Relaxed);
        }
        // A set may have one key under several IDs.
        for at in 0..keys.len() {
            let first = earlier.iter().chain(&keys).find(|it| it.numbers == keys[at].numbers);
            keys[at].is_withdrawn = first.expect("it is among them").is_withdrawn.clone();
        }
        let mut validation = Validation::default();
        validation.set_issuer(&[&published.issuer]);
        validation.set_audience(&[audience]);
        validation.set_required_spec_claims(&["iss", "aud", "sub", "exp"]);
        // It would go by this machine's clock, and not by the cluster's.
        validation.validate_exp = false;
        let checked = Cache::with_weighter((CHECKED_BYTES / USUAL_BYTES) as usize, CHECKED_BYTES, ByBytes);
        Self { published, keys, validation, checked }
    }

    pub fn recall(&self, token: &[u8]) -> Option<Arc<Person>> {
        self.checked.get(&<[u8; 32]>::from(Sha256::digest(token)))
    }
}

/// There are no `keys` until the issuer has first answered.
pub(crate) fn check(keys: Option<&Keys>, token: &[u8]) -> Result<Arc<Person>, Mismatch> {
    if let Some(person) = keys.and_then(|it| it.recall(token)) {
        return Ok(person);
    }
    let header = decode_header(token).ok().filter(|it| it.crit.is_none());
    let is_taken = |it: Algorithm| {
        [AlgorithmFamily::Rsa, AlgorithmFamily::Ec].iter().any(|family| family.algorithms().contains(&it))
    };
    let header = header
        .filter(|it| is_taken(it.alg))
        .ok_or(Mismatch::Invalid("it is not signed with RSA or an elliptic curve"))?;
    let keys = keys.ok_or(Mismatch::Unsigned)?;
    let mut validation = keys.validation.clone();
    validation.algorithms = vec![header.alg];
    for key in keys.keys.iter().filter(|it| header.kid.is_none() || it.id == header.kid) {
        if key.algorithm.is_some_and(|it| it != header.alg) {
            continue;
        }
        let why = match decode::<Claims>(token, &key.key, &validation).map_err(|it| it.into_kind()) {
            Ok(signed) if (1..=MAX_NAME_BYTES).contains(&signed.claims.sub.len()) => {
                let person = Arc::new(Person::new(signed.claims, key));
                keys.checked.insert(Sha256::digest(token).into(), person.clone());
                return Ok(person);
            }
            Err(ErrorKind::InvalidSignature) => continue,
            Err(ErrorKind::InvalidAudience) => "it is meant for another audience",
            Err(ErrorKind::InvalidIssuer) => "it is of another issuer",
            _ => "it is malformed, or lacks one of the claims iss, aud, sub and exp",
        };
        return Err(Mismatch::Invalid(why));
    }
    Err(Mismatch::Unsigned)
}

impl Person {
    fn new(Claims { iss, sub, exp, nbf, groups, preferred_username, email }: Claims, key: &Key) -> Self {
        let known_as = preferred_username
            .as_str()
            .or(email.as_str())
            .filter(|it| *it != sub && it.len() <= MAX_NAME_BYTES);
        let name = format!("sso:{sub}{}", known_as.map(|it| format!(" ({it})")).unwrap_or_default());
        // Some issuers give a single group as its name.
        let groups = groups.as_array().map_or(std::slice::from_ref(&groups), Vec::as_slice);
        let nanos = |seconds: f64| (seconds * 1e9) as i64;
        Self {
            name: name.replace(char::is_control, " "),
            id: Sha256::new().chain_update(&iss).chain_update([0]).chain_update(&sub).finalize().into(),
            groups: groups.iter().filter_map(|it| Some(it.as_str()?.into())).collect(),
            not_before: nbf.map_or(i64::MIN, nanos),
            expires_at: nanos(exp),
            is_withdrawn: key.is_withdrawn.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::rand::SystemRandom;
    use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair};
    use base64::Engine;
    use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
    use serde_json::json;

    use super::*;

    fn signed(claims: &Value) -> (Keys, Vec<u8>) {
        let pair = EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING).unwrap();
        let (x, y) = pair.public_key().as_ref()[1..].split_at(32);
        let key = json!({"kty": "EC", "crv": "P-256", "x": BASE64.encode(x), "y": BASE64.encode(y)});
        let keys = vec![json!({"kty": "oct", "k": "AAAA"}), json!(7), key];
        let message =
            [json!({"alg": "ES256"}).to_string(), claims.to_string()].map(|it| BASE64.encode(it)).join(".");
        let signature = BASE64.encode(pair.sign(&SystemRandom::new(), message.as_bytes()).unwrap());
        (
            Keys::new(Published { issuer: "i".into(), keys }, "a", None),
            format!("{message}.{signature}").into(),
        )
    }

    #[test]
    fn claims_are_read_as_issuers_write_them_and_none_that_is_needed_may_be_lacking() {
        let whole =
            json!({"iss": "i", "aud": ["b", "a"], "sub": "7", "exp": 2.5, "groups": "g", "email": "e\n"});
        let (keys, token) = signed(&whole);
        let person = check(Some(&keys), &token).unwrap();
        assert_eq!(
            (&*person.name, &*person.groups, person.expires_at),
            ("sso:7 (e )", &["g".to_owned()][..], 2_500_000_000)
        );
        for claim in ["iss", "aud", "sub", "exp"] {
            for wrong in [None, Some(json!(null)), Some(json!("")), Some(json!([])), Some(json!({}))] {
                let mut claims = whole.clone();
                match wrong {
                    Some(value) => claims[claim] = value,
                    None => _ = claims.as_object_mut().unwrap().remove(claim),
                }
                let (keys, token) = signed(&claims);
                assert!(matches!(check(Some(&keys), &token), Err(Mismatch::Invalid(_))), "{claims}");
            }
        }
    }

    #[test]
    fn a_key_is_withdrawn_by_the_first_set_that_lacks_it() {
        let (first, token) = signed(&json!({"iss": "i", "aud": "a", "sub": "7", "exp": 2}));
        let person = check(Some(&first), &token).unwrap();
        let after =
            |earlier: &Keys, keys| Keys::new(Published { issuer: "i".into(), keys }, "a", Some(earlier));
        let mut renamed = first.published.keys[2].clone();
        renamed["kid"] = "new".into();
        let second = after(&first, vec![renamed.clone(), first.published.keys[2].clone()]);
        assert!(!person.is_withdrawn.load(Relaxed) && check(Some(&second), &token).is_ok());
        renamed["use"] = "enc".into();
        let third = after(&second, vec![renamed]);
        assert!(person.is_withdrawn.load(Relaxed) && check(Some(&third), &token).is_err());
    }

    #[test]
    fn no_damaged_token_passes_or_panics() {
        let (keys, token) = signed(&json!({"iss": "i", "aud": "a", "sub": "7", "exp": 2}));
        assert!(check(Some(&keys), &token).is_ok());
        for at in 0..token.len() {
            assert!(check(Some(&keys), &token[..at]).is_err());
            for byte in [0, b'.', b'=', b'A', token[at] ^ 1, 0xff].into_iter().filter(|&it| it != token[at]) {
                assert!(
                    check(Some(&keys), &[&token[..at], &[byte], &token[at + 1..]].concat()).is_err(),
                    "{at}"
                );
            }
        }
    }
}
