//! A process's certificate and the authorities that it trusts, which follow their files.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::RwLock;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, ServerConfig,
    SignatureScheme,
};
use windlass_base::metrics::Gauge;

use crate::{host_of, provider};

/// How often the files are read again.
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Certificates {
    /// The chain, its key, and the authorities.
    paths: [PathBuf; 3],
    /// The HOST:PORT at which other processes that trust the same authorities call this one.
    called_at: Option<String>,
    loaded: RwLock<Loaded>,
}

#[derive(Debug)]
struct Loaded {
    texts: [Vec<u8>; 3],
    own: Arc<CertifiedKey>,
    trust: Arc<WebPkiServerVerifier>,
    /// When the certificate becomes valid and when it expires, in seconds since 1970.
    validity: (i64, i64),
}

fn read(paths: &[PathBuf; 3]) -> Result<[Vec<u8>; 3]> {
    let [chain, key, ca] =
        paths.each_ref().map(|it| fs::read(it).with_context(|| format!("cannot read {}", it.display())));
    Ok([chain?, key?, ca?])
}

fn parse(text: &[u8], path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text).collect();
    let all = all.with_context(|| format!("cannot read certificates from {}", path.display()))?;
    ensure!(!all.is_empty(), "{} holds no PEM certificate", path.display());
    Ok(all)
}

impl Loaded {
    fn new(texts: [Vec<u8>; 3], [chain, key, ca]: &[PathBuf; 3]) -> Result<Self> {
        let private = PrivateKeyDer::from_pem_slice(&texts[1]);
        let private = private.with_context(|| format!("cannot read a key from {}", key.display()))?;
        let own = CertifiedKey::from_der(parse(&texts[0], chain)?, private, &provider())
            .with_context(|| format!("the key in {} does not fit {}", key.display(), chain.display()))?;
        let (_, parsed) = x509_parser::parse_x509_certificate(&own.cert[0])
            .with_context(|| format!("the certificate in {} is malformed", chain.display()))?;
        let validity = (parsed.validity().not_before.timestamp(), parsed.validity().not_after.timestamp());
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(parse(&texts[2], ca)?);
        let trust = WebPkiServerVerifier::builder_with_provider(roots.into(), provider()).build();
        let trust = trust.with_context(|| format!("no certificate in {} can be trusted", ca.display()))?;
        Ok(Self { texts, own: own.into(), trust, validity })
    }
}

impl Certificates {
    /// Loads PEM files, and logs what is wrong with the certificate. Connections that are made trust `ca` alone or,
    /// without it, `chain` itself. `called_at` is given if others will call this process with that same trust.
    pub fn load(chain: &Path, key: &Path, ca: Option<&Path>, called_at: Option<&str>) -> Result<Arc<Self>> {
        let paths = [chain, key, ca.unwrap_or(chain)].map(Path::to_owned);
        let loaded = RwLock::new(Loaded::new(read(&paths)?, &paths)?);
        let certificates = Self { paths, called_at: called_at.map(String::from), loaded };
        certificates.log_fault();
        Ok(Arc::new(certificates))
    }

    /// Why others will refuse our certificate, as far as can be told here.
    pub fn fault(&self) -> Option<String> {
        let (Loaded { own, trust, validity: (from, until), .. }, now) =
            (&*self.loaded.read(), UnixTime::now());
        let fault = match now.as_secs() as i64 {
            now if now > *until => CertificateError::Expired,
            now if now < *from => CertificateError::NotValidYet,
            _ => {
                let host = host_of(self.called_at.as_ref()?).ok()?;
                match trust.verify_server_cert(&own.cert[0], &own.cert[1..], &host, &[], now) {
                    Err(Error::InvalidCertificate(fault)) => fault,
                    _ => return None,
                }
            }
        };
        Some(format!("the certificate in {} {}", self.paths[0].display(), describe(&fault)))
    }

    fn log_fault(&self) {
        if let Some(fault) = self.fault() {
            tracing::error!("{fault}; other processes will refuse to connect");
        }
    }

    /// Takes up the files if they have changed, and returns whether they had. After an error the old ones stay.
    pub fn reload(&self) -> Result<bool> {
        let texts = read(&self.paths)?;
        if texts == self.loaded.read().texts {
            return Ok(false);
        }
        *self.loaded.write() = Loaded::new(texts, &self.paths)?;
        tracing::info!("reloaded {}", self.paths[0].display());
        self.log_fault();
        Ok(true)
    }

    /// Follows the files, and keeps `expiry` at the time when the certificate expires, in seconds since 1970.
    pub async fn follow(self: Arc<Self>, expiry: Gauge) {
        let mut failures = 0_u64;
        loop {
            expiry.set(self.loaded.read().validity.1);
            tokio::time::sleep(LOOK_EVERY).await;
            let certificates = self.clone();
            let Ok(reloaded) = tokio::task::spawn_blocking(move || certificates.reload()).await else {
                return;
            };
            failures = if reloaded.is_ok() { 0 } else { failures + 1 };
            // The first may be a look between the new certificate and its key.
            if let (Err(error), 2) = (reloaded, failures) {
                tracing::error!("going on with the certificate that we have: {error:#}");
            }
        }
    }

    pub fn server(self: &Arc<Self>) -> ServerConfig {
        let builder = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
        builder.expect("the provider has them").with_no_client_auth().with_cert_resolver(self.clone())
    }

    pub fn client(self: &Arc<Self>) -> ClientConfig {
        let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
        let builder = builder.expect("the provider has them").dangerous();
        let mut config = builder.with_custom_certificate_verifier(self.clone()).with_no_client_auth();
        // A resumed session would skip the check against the authorities of today.
        config.resumption = Resumption::disabled();
        config
    }

    fn trust(&self) -> Arc<WebPkiServerVerifier> {
        self.loaded.read().trust.clone()
    }
}

/// Completes "the certificate ...".
pub(crate) fn describe(fault: &CertificateError) -> String {
    use CertificateError::*;
    match fault {
        Expired | ExpiredContext { .. } => "has expired".into(),
        NotValidYet | NotValidYetContext { .. } => "is not valid yet".into(),
        NotValidForNameContext { expected, .. } => format!("does not name the host {}", expected.to_str()),
        UnknownIssuer | BadSignature => {
            "has an unknown issuer: give its CA in --peer-ca for nodes, or in --tls-ca for the store".into()
        }
        other => format!("cannot be used: {other}"),
    }
}

impl ResolvesServerCert for Certificates {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.loaded.read().own.clone())
    }
}

/// Leaves every check to rustls's own verifier for the authorities that were last loaded.
impl ServerCertVerifier for Certificates {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        host: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.trust().verify_server_cert(shown, intermediates, host, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.trust().verify_tls12_signature(message, shown, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.trust().verify_tls13_signature(message, shown, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.trust().supported_verify_schemes()
    }
}
