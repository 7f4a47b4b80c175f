//! A lasting session at an MQTT 5 broker.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use reqwest::Url;
use rumqttc::v5::mqttbytes::v5::{Filter, Packet, Publish, RetainForwardRule, SubscribeReasonCode};
use rumqttc::v5::mqttbytes::{QoS, matches, valid_filter};
use rumqttc::v5::{AsyncClient, Event, MqttOptions};
use rumqttc::{NetworkOptions, Transport};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::JoinHandle;

/// The messages that the broker may send ahead of their acknowledgements. It keeps few more for a client that is behind.
const UNACKNOWLEDGED: u16 = u16::MAX;
/// Reading stops while the messages that wait take this much.
const WAITING_BYTES: usize = 64 << 20;
const BYTES_PER_MESSAGE: usize = 512;
/// The most that MQTT allows. A broker would drop what is larger than a client's limit, and tell nobody.
const PACKET_BYTES: u32 = 268_435_455;
const RECONNECT_PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Broker")]
#[group(id = "broker_options")]
pub struct Options {
    /// The broker, as mqtt://HOST[:PORT] or, with TLS, mqtts://HOST[:PORT]
    #[arg(long, value_name = "URL", env = "WINDLASS_MQTT", hide_env_values = true)]
    mqtt: String,

    /// A topic filter, which may be repeated. Several subscribers share one as $share/GROUP/FILTER
    #[arg(long, value_name = "FILTER", required = true)]
    topic: Vec<String>,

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

impl Options {
    pub fn is_shared(&self) -> bool {
        self.topic.iter().any(|filter| unshared(filter) != filter)
    }

    /// The broker also keeps the subscriptions of earlier runs, whose messages were meant for another table.
    pub fn check_topic(&self, topic: &str) -> Result<()> {
        // Without a first level, the library would pass over topics with `$`, and panic on some that are not ASCII.
        let is_asked = |filter: &String| matches(&format!("/{topic}"), &format!("/{}", unshared(filter)));
        ensure!(
            self.topic.iter().any(is_asked),
            "an earlier run with this --client-id subscribed to its topic: take another ID"
        );
        Ok(())
    }

    fn settings(&self) -> Result<MqttOptions> {
        const FORM: &str = "--mqtt must be like mqtt://HOST:1883 or mqtts://HOST:8883";
        let url = Url::parse(self.mqtt.trim()).context(FORM)?;
        let has_user = !url.username().is_empty() || url.password().is_some();
        ensure!(!has_user, "pass the user as --mqtt-user, and the password in WINDLASS_MQTT_PASSWORD");
        ensure!(!self.client_id.is_empty(), "--client-id is empty");
        if let Some(filter) = self.topic.iter().find(|filter| !valid_filter(filter)) {
            bail!("{filter:?} is no topic filter: + stands for one whole level, and # for the last ones");
        }
        let read =
            |path: &PathBuf| std::fs::read(path).with_context(|| format!("cannot read {}", path.display()));
        let [ca, cert, key] =
            [&self.mqtt_ca, &self.mqtt_cert, &self.mqtt_key].map(|it| it.as_ref().map(read).transpose());
        let (transport, port) = match (url.scheme(), ca?) {
            ("mqtt" | "tcp", None) => (Transport::tcp(), 1883),
            ("mqtt" | "tcp", Some(_)) => bail!("--mqtt-ca needs a broker at mqtts://"),
            ("mqtts" | "ssl", None) => (Transport::tls_with_default_config(), 8883),
            ("mqtts" | "ssl", Some(ca)) => (Transport::tls(ca, cert?.zip(key?), None), 8883),
            _ => bail!(FORM),
        };
        let mut settings =
            MqttOptions::new(&self.client_id, url.host_str().context(FORM)?, url.port().unwrap_or(port));
        let mut network = NetworkOptions::new();
        network.set_tcp_nodelay(true);
        settings
            .set_transport(transport)
            .set_network_options(network)
            .set_clean_start(false)
            .set_session_expiry_interval(Some(u32::MAX))
            .set_manual_acks(true)
            .set_receive_maximum(Some(UNACKNOWLEDGED))
            .set_max_packet_size(Some(PACKET_BYTES));
        if let Some(user) = &self.mqtt_user {
            settings.set_credentials(user, self.mqtt_password.as_deref().unwrap_or_default());
        }
        Ok(settings)
    }
}

fn unshared(filter: &str) -> &str {
    filter.strip_prefix("$share/").and_then(|rest| rest.split_once('/')).map_or(filter, |(_, filter)| filter)
}

#[derive(Default)]
pub struct Message {
    pub topic: String,
    pub payload: Bytes,
    /// In nanoseconds since 1970.
    pub arrived: i64,
    /// Which connection it came by, from 1. Messages of QoS 0 are lost between two.
    pub connection: u64,
    /// It has QoS 1, so the broker keeps such messages between two connections.
    pub is_queued: bool,
    /// The broker had kept the session when this connection began.
    pub is_resumed: bool,
    pub source: Option<Source>,
}

/// Once that connection has ended, what is sent here goes nowhere, and the broker sends the message again.
pub struct Source {
    client: AsyncClient,
    publish: Publish,
    _room: OwnedSemaphorePermit,
}

impl Message {
    pub fn acknowledge(&self) {
        self.source.iter().for_each(|it| _ = it.client.try_ack(&it.publish));
    }

    /// Publishes at most once.
    pub fn answer(&self, topic: String, payload: Vec<u8>) {
        if let Some(source) = &self.source {
            _ = source.client.try_publish(topic, QoS::AtMostOnce, false, payload);
        }
    }
}

pub struct Broker {
    messages: mpsc::UnboundedReceiver<Message>,
    stop: watch::Sender<bool>,
    session: JoinHandle<Result<()>>,
}

impl Broker {
    pub fn connect(options: &Options) -> Result<Self> {
        let ((sender, messages), (stop, stopped)) = (mpsc::unbounded_channel(), watch::channel(false));
        let session = Session {
            settings: options.settings()?,
            filters: options.topic.clone(),
            messages: sender,
            room: Arc::new(Semaphore::new(WAITING_BYTES)),
            stopped,
            connections: 0,
            is_away: false,
            is_resumed: false,
        };
        Ok(Self { messages, stop, session: tokio::spawn(session.keep()) })
    }

    /// Fails if the broker refuses for good.
    pub async fn next(&mut self) -> Result<Message> {
        match self.messages.recv().await {
            Some(message) => Ok(message),
            None => Err((&mut self.session).await?.err().unwrap_or_else(|| anyhow!("the session has ended"))),
        }
    }

    pub fn try_next(&mut self) -> Option<Message> {
        self.messages.try_recv().ok()
    }

    /// Returns once the broker has read all acknowledgements.
    pub async fn disconnect(self) {
        self.stop.send_replace(true);
        drop(self.messages);
        _ = self.session.await;
    }
}

struct Session {
    settings: MqttOptions,
    filters: Vec<String>,
    messages: mpsc::UnboundedSender<Message>,
    room: Arc<Semaphore>,
    stopped: watch::Receiver<bool>,
    /// How many have been made.
    connections: u64,
    is_away: bool,
    is_resumed: bool,
}

impl Session {
    async fn keep(mut self) -> Result<()> {
        let (host, port) = self.settings.broker_address();
        while !*self.stopped.borrow() {
            let cause = self.connection().await?;
            // A broker that was never there is a wrong address or password, not a restart.
            ensure!(self.connections > 0, "no session at the MQTT 5 broker {host}:{port}: {cause}");
            if !*self.stopped.borrow() {
                if !std::mem::replace(&mut self.is_away, true) {
                    eprintln!("lost the broker: {cause}; trying again");
                }
                tokio::time::sleep(RECONNECT_PAUSE).await;
            }
        }
        Ok(())
    }

    /// Returns why it ended. Each has a client of its own, since an acknowledgement that outlived its connection could name another message.
    async fn connection(&mut self) -> Result<String> {
        let (client, mut events) = AsyncClient::new(self.settings.clone(), 2 * usize::from(UNACKNOWLEDGED));
        let (mut stopped, leaving) = (self.stopped.clone(), client.clone());
        let leave = async move {
            _ = stopped.wait_for(|it| *it).await;
            _ = leaving.disconnect().await;
            std::future::pending().await
        };
        let read = async {
            loop {
                match events.poll().await {
                    Ok(Event::Incoming(packet)) => self.take(packet, &client).await?,
                    Ok(Event::Outgoing(_)) => {}
                    Err(error) => return Ok(error.to_string()),
                }
            }
        };
        tokio::select! {
            ended = read => ended,
            never = leave => never,
        }
    }

    async fn take(&mut self, packet: Packet, client: &AsyncClient) -> Result<()> {
        match packet {
            Packet::ConnAck(answer) => {
                if self.connections > 0 && !answer.session_present {
                    eprintln!("the broker has forgotten this subscriber, and kept no messages for it");
                }
                (self.connections, self.is_away) = (self.connections + 1, false);
                self.is_resumed = answer.session_present;
                let filter = |path| Filter {
                    retain_forward_rule: RetainForwardRule::OnNewSubscribe,
                    ..Filter::new(path, QoS::AtLeastOnce)
                };
                client.try_subscribe_many(self.filters.iter().map(filter))?;
            }
            Packet::SubAck(answer) => {
                for (filter, code) in self.filters.iter().zip(answer.return_codes) {
                    let is_kept = matches!(code, SubscribeReasonCode::Success(qos) if qos != QoS::AtMostOnce);
                    ensure!(is_kept, "the broker does not grant {filter} with QoS 1: {code:?}");
                }
                println!("subscribed to {}", self.filters.join(", "));
            }
            Packet::Publish(mut publish) => {
                let (payload, arrived) = (std::mem::take(&mut publish.payload), chrono::Utc::now());
                let bytes = WAITING_BYTES.min(payload.len() + publish.topic.len() + BYTES_PER_MESSAGE);
                let _room = self.room.clone().acquire_many_owned(bytes as u32).await?;
                _ = self.messages.send(Message {
                    topic: String::from_utf8_lossy(&publish.topic).into(),
                    payload,
                    arrived: arrived.timestamp_nanos_opt().context("this machine's clock is out of range")?,
                    connection: self.connections,
                    is_queued: publish.qos != QoS::AtMostOnce,
                    is_resumed: self.is_resumed,
                    source: Some(Source { client: client.clone(), publish, _room }),
                });
            }
            _ => {}
        }
        Ok(())
    }
}
