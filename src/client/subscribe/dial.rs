//! Where the broker is, and the start of a connection to it.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use reqwest::Url;
use rumqttc::TlsConfiguration;
use rumqttc::tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use rumqttc::tokio_rustls::rustls::pki_types::pem::PemObject;
use rumqttc::tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rumqttc::tokio_rustls::rustls::{ClientConfig, RootCertStore};
use rumqttc::v5::mqttbytes::v5::{Connect, ConnectProperties, Login, Packet};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use super::filters::unshared;
use super::ledger::WINDOW;

/// The most that MQTT allows. A broker would drop what is larger than a client's limit, and tell nobody.
const PACKET_BYTES: u32 = 268_435_455;
/// Unless the broker names another.
pub const KEEP_ALIVE_SECONDS: u16 = 60;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Broker")]
#[group(id = "broker_options")]
pub struct Options {
    /// The broker, as mqtt://HOST[:PORT] or, with TLS, mqtts://HOST[:PORT]
    #[arg(long, value_name = "URL", env = "WINDLASS_MQTT", hide_env_values = true)]
    mqtt: String,

    /// A topic filter, which may be repeated. Several subscribers share one as $share/GROUP/FILTER
    #[arg(long, value_name = "FILTER", required = true)]
    pub topic: Vec<String>,

    /// The name under which the broker keeps this subscriber's messages while it is away. Each subscriber needs its own
    #[arg(long, value_name = "ID")]
    pub client_id: String,

    /// The user's name at the broker
    #[arg(long, value_name = "NAME", env = "WINDLASS_MQTT_USER")]
    mqtt_user: Option<String>,

    /// That user's password
    #[arg(long, env = "WINDLASS_MQTT_PASSWORD", hide_env_values = true, requires = "mqtt_user")]
    mqtt_password: Option<String>,

    /// PEM certificates to trust for the broker, in place of the system's
    #[arg(long, value_name = "FILE")]
    mqtt_ca: Option<PathBuf>,

    /// A PEM certificate to show to the broker
    #[arg(long, value_name = "FILE", requires_all = ["mqtt_key", "mqtt_ca"])]
    mqtt_cert: Option<PathBuf>,

    /// Its private key
    #[arg(long, value_name = "FILE", requires = "mqtt_cert")]
    mqtt_key: Option<PathBuf>,
}

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

pub struct Dialer {
    /// As HOST:PORT.
    pub address: String,
    tls: Option<Arc<ClientConfig>>,
    /// The first packet of each connection.
    pub greeting: Packet,
}

impl Options {
    pub fn is_shared(&self) -> bool {
        self.topic.iter().any(|filter| unshared(filter) != filter)
    }

    pub fn dialer(&self) -> Result<Dialer> {
        const FORM: &str = "--mqtt must be like mqtt://HOST:1883 or mqtts://HOST:8883";
        let url = Url::parse(self.mqtt.trim()).context(FORM)?;
        let has_user = !url.username().is_empty() || url.password().is_some();
        ensure!(!has_user, "pass the user as --mqtt-user, and the password in WINDLASS_MQTT_PASSWORD");
        ensure!(!self.client_id.is_empty(), "--client-id is empty");
        let (tls, port) = match url.scheme() {
            "mqtt" | "tcp" if self.mqtt_ca.is_some() => bail!("--mqtt-ca needs a broker at mqtts://"),
            "mqtt" | "tcp" => (None, 1883),
            "mqtts" | "ssl" => (Some(self.tls()?), 8883),
            _ => bail!(FORM),
        };
        let properties = ConnectProperties {
            session_expiry_interval: Some(u32::MAX),
            receive_maximum: Some(WINDOW),
            max_packet_size: Some(PACKET_BYTES),
            ..ConnectProperties::new()
        };
        let connect = Connect {
            keep_alive: KEEP_ALIVE_SECONDS,
            client_id: self.client_id.clone(),
            clean_start: false,
            properties: Some(properties),
        };
        let password = self.mqtt_password.as_deref().unwrap_or_default();
        let login = self.mqtt_user.as_ref().map(|user| Login::new(user, password));
        let address = format!("{}:{}", url.host_str().context(FORM)?, url.port().unwrap_or(port));
        Ok(Dialer { address, tls, greeting: Packet::Connect(connect, None, login) })
    }

    fn tls(&self) -> Result<Arc<ClientConfig>> {
        let unread = |path: &PathBuf| format!("cannot read {}", path.display());
        let certificates = |path: &PathBuf| {
            let read = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
            read.with_context(|| unread(path))
        };
        let Some(ca) = &self.mqtt_ca else {
            let TlsConfiguration::Rustls(system) = TlsConfiguration::default() else {
                bail!("the system's certificates cannot be read: name others with --mqtt-ca")
            };
            return Ok(system);
        };
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates(ca)?);
        ensure!(!roots.is_empty(), "{} holds no certificate", ca.display());
        let config = ClientConfig::builder_with_provider(default_provider().into());
        let config = config.with_safe_default_protocol_versions()?.with_root_certificates(roots);
        Ok(Arc::new(match self.mqtt_cert.as_ref().zip(self.mqtt_key.as_ref()) {
            Some((cert, key)) => {
                let key = PrivateKeyDer::from_pem_file(key).with_context(|| unread(key))?;
                config.with_client_auth_cert(certificates(cert)?, key)?
            }
            None => config.with_no_client_auth(),
        }))
    }
}

impl Dialer {
    pub async fn dial(&self) -> Result<Box<dyn Stream>> {
        let tcp = TcpStream::connect(&self.address).await?;
        tcp.set_nodelay(true)?;
        let Some(tls) = &self.tls else { return Ok(Box::new(tcp)) };
        let host = self.address.rsplit_once(':').map_or("", |it| it.0).trim_matches(['[', ']']);
        let connector = rumqttc::tokio_rustls::TlsConnector::from(tls.clone());
        Ok(Box::new(connector.connect(host.to_owned().try_into()?, tcp).await?))
    }
}
