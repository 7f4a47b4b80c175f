//! A client's keys, and how it proves itself with them on a channel, where there is no S3 signature.

use bytes::Bytes;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use windlass_base::Writer;
use windlass_tls::Secrets;

/// In the response that opens a channel: random text, which the client must show that it can sign.
pub const CHALLENGE_HEADER: &str = "x-windlass-challenge";

/// An access key and its secret.
#[derive(Clone)]
pub struct KeyPair {
    pub access: String,
    pub secret: String,
}

impl KeyPair {
    /// The pairs that two settings stand for, the preferred first. Either or both may be `NEW,OLD`.
    pub fn all(access: &str, secret: &str) -> Vec<Self> {
        let pair = |(access, secret): (&str, &String)| Self { access: access.into(), secret: secret.clone() };
        let secrets = Secrets::of_store(secret);
        match access.split_once(',') {
            Some((new, old)) => [new, old].into_iter().zip(secrets.all().iter().cycle()).map(pair).collect(),
            None => std::iter::repeat(access).zip(secrets.all()).map(pair).collect(),
        }
    }
}

/// What shows that a client may use a bucket by one protocol.
#[derive(Clone)]
pub struct Identity(Hmac<Sha256>);

impl Identity {
    pub fn new(protocol: &str, access_key: &str, secret_key: &str, bucket: &str) -> Self {
        let mut names = Vec::new();
        [protocol, access_key, bucket].into_iter().for_each(|name| names.put_str(name));
        Self(
            Hmac::<Sha256>::new_from_slice(secret_key.as_bytes())
                .expect("HMAC takes any key")
                .chain_update(names),
        )
    }

    pub fn all(protocol: &str, pairs: &[KeyPair], bucket: &str) -> Vec<Self> {
        pairs.iter().map(|pair| Self::new(protocol, &pair.access, &pair.secret, bucket)).collect()
    }

    pub fn proof(&self, challenge: &[u8]) -> Bytes {
        Bytes::copy_from_slice(&self.0.clone().chain_update(challenge).finalize().into_bytes())
    }

    pub fn is_proved(&self, challenge: &[u8], proof: &[u8]) -> bool {
        self.0.clone().chain_update(challenge).verify_slice(proof).is_ok()
    }
}
