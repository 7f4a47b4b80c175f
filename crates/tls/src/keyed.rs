//! TLS 1.3 with no certificates. The listener's key is derived from a shared secret, so the caller knows which
//! public key to expect, and nobody without the secret can stand in between.
//!
//! A public key would let any stranger test guesses at the secret. So the listener shows it only to a caller
//! whose hello holds a token that is derived from the same secret. That also picks one of several in a rotation.

use std::sync::Arc;

use hmac::{Hmac, KeyInit, Mac};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, Error, ServerConfig, SignatureScheme};
use sha2::Sha256;
use subtle::ConstantTimeEq;

use crate::provider;

/// What comes before the 32 bytes of an Ed25519 key in PKCS #8 (RFC 8410).
const ED25519_PREFIX: [u8; 16] = *b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Which kind of link a secret is for. One secret gives unrelated keys for each.
#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    Peers = 1,
    StoreReplicas = 2,
    StoreClients = 3,
}

/// What one secret comes to.
#[derive(Clone, Debug)]
pub struct Key {
    /// Offered as an application protocol, which the listener then leaves unchosen.
    token: Vec<u8>,
    signer: Arc<CertifiedKey>,
}

pub fn keys<'a>(purpose: Purpose, secrets: impl IntoIterator<Item = &'a String>) -> Vec<Key> {
    let key = |secret: &String| {
        let derive = |what: &str| {
            let mac = Hmac::<Sha256>::new_from_slice(secret.as_bytes()).expect("HMAC takes any key");
            mac.chain_update("windlass-keyed/1")
                .chain_update([purpose as u8])
                .chain_update(what)
                .finalize()
                .into_bytes()
        };
        let private = PrivatePkcs8KeyDer::from([&ED25519_PREFIX[..], &derive("key")].concat());
        let signer =
            provider().key_provider.load_private_key(private.into()).expect("any 32 bytes are a key");
        let public = signer.public_key().expect("an Ed25519 key has a public half").to_vec();
        Key {
            token: derive("token")[..16].to_vec(),
            signer: Arc::new(CertifiedKey::new(vec![public.into()], signer)),
        }
    };
    secrets.into_iter().map(key).collect()
}

pub fn server(keys: Vec<Key>) -> ServerConfig {
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3")
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(Keys::new(keys)));
    config.send_tls13_tickets = 0;
    config
}

pub fn client(keys: Vec<Key>) -> ClientConfig {
    let tokens = keys.iter().map(|key| key.token.clone()).collect();
    let mut config = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Keys::new(keys)))
        .with_no_client_auth();
    (config.alpn_protocols, config.resumption) = (tokens, Resumption::disabled());
    config
}

#[derive(Debug)]
struct Keys {
    all: Vec<Key>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Keys {
    fn new(all: Vec<Key>) -> Self {
        Self { all, algorithms: provider().signature_verification_algorithms }
    }
}

impl ResolvesServerCert for Keys {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let key =
            hello.alpn()?.find_map(|token| self.all.iter().find(|key| key.token.ct_eq(token).into()))?;
        Some(key.signer.clone())
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

impl ServerCertVerifier for Keys {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let is_ours = self.all.iter().any(|key| key.signer.cert[0] == *shown);
        is_ours.then(ServerCertVerified::assertion).ok_or(CertificateError::UnknownIssuer.into())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(CertificateError::BadSignature.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature_with_raw_key(message, &shown.as_ref().into(), signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_secret_comes_to_is_as_released() {
        let [key] = keys(Purpose::Peers, [&"secret".to_owned()]).try_into().unwrap();
        let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
        assert_eq!(hex(&key.token), "4fadc3de4992f104a969f8765181dd50");
        assert_eq!(
            hex(&key.signer.cert[0][12..]),
            "45be35a5db418e41e67d614dc856db58b0e3c9f653bd034c327af065f453d2fe"
        );
    }
}
