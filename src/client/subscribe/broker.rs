//! A lasting session at an MQTT 5 broker.
//!
//! A connection's reading waits for room, and its writing for nothing but the broker. So every acknowledgement and every
//! ping goes out, however long the cluster is away.

use std::convert::Infallible;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use bytes::BytesMut;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use rumqttc::v5::mqttbytes::QoS;
use rumqttc::v5::mqttbytes::v5::{
    self, ConnAck, ConnectReturnCode, Disconnect, DisconnectReasonCode, Packet, PingReq, PubAck, SubAck,
    SubscribeReasonCode,
};
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use super::dial::{Dialer, KEEP_ALIVE_SECONDS, Options, Stream};
use super::filters::{Fate, Filters};
use super::ledger::{Arrival, Ledger};
use super::message::{Link, Message};
use super::wire::{self, Incoming, Publish};

/// Reading stops while the messages whose acknowledgements are not yet written take this much.
const WAITING_BYTES: usize = 64 << 20;
const BYTES_PER_MESSAGE: usize = 512;
const CONNECT_PATIENCE: Duration = Duration::from_secs(5);
const RECONNECT_PAUSE: Duration = Duration::from_millis(250);
/// How long a stop waits for the other copies of the last message, if filters overlap.
const COPY_PATIENCE: Duration = Duration::from_secs(1);
const PACKETS_PER_WRITE: usize = 4096;

type Inbox = wire::Inbox<ReadHalf<Box<dyn Stream>>>;
type Outbox = mpsc::UnboundedSender<Outgoing>;

enum Outgoing {
    /// Of the message that had this number and this room.
    Acknowledgement(u16, OwnedSemaphorePermit),
    Other(Box<Packet>),
}

pub struct Delivery {
    pub message: Message,
    pub fate: Fate,
    pub receipt: Receipt,
}

/// It is good for its own connection only, since the broker may give its number to another message.
pub struct Receipt {
    outbox: Outbox,
    id: Option<u16>,
    room: OwnedSemaphorePermit,
}

impl Receipt {
    /// Call it for each message, in their order.
    pub fn acknowledge(self) {
        if let Some(id) = self.id {
            _ = self.outbox.send(Outgoing::Acknowledgement(id, self.room));
        }
    }
}

/// The connection that is open.
#[derive(Clone)]
pub struct Open {
    pub link: Link,
    outbox: Outbox,
}

impl Open {
    /// At most once.
    pub fn publish(&self, topic: String, payload: Vec<u8>) {
        let publish = Packet::Publish(v5::Publish::new(topic, QoS::AtMostOnce, payload, None));
        _ = self.outbox.send(Outgoing::Other(publish.into()));
    }
}

pub struct Broker {
    deliveries: mpsc::UnboundedReceiver<Delivery>,
    open: watch::Receiver<Option<Open>>,
    stop: watch::Sender<bool>,
    session: JoinHandle<Result<()>>,
    copy_patience: Duration,
}

impl Broker {
    pub fn connect(options: &Options) -> Result<Self> {
        let ((sender, deliveries), (stop, stopped)) = (mpsc::unbounded_channel(), watch::channel(false));
        let (opened, open) = watch::channel(None);
        let session = Session {
            dialer: options.dialer()?,
            filters: Filters::new(&options.topic)?,
            deliveries: sender,
            room: Arc::new(Semaphore::new(WAITING_BYTES)),
            stopped,
            opened,
            link: Link::default(),
            ledger: Arc::default(),
        };
        let copy_patience = session.filters.overlaps().next().map_or(Duration::ZERO, |_| COPY_PATIENCE);
        Ok(Self { deliveries, open, stop, copy_patience, session: tokio::spawn(session.keep()) })
    }

    /// Fails if the broker refuses for good.
    pub async fn next(&mut self) -> Result<Delivery> {
        match self.deliveries.recv().await {
            Some(delivery) => Ok(delivery),
            None => Err((&mut self.session).await?.err().unwrap_or_else(|| anyhow!("the session has ended"))),
        }
    }

    pub fn try_next(&mut self) -> Option<Delivery> {
        self.deliveries.try_recv().ok()
    }

    pub fn open(&self) -> Option<Open> {
        self.open.borrow().clone()
    }

    /// Returns once the broker has read all acknowledgements.
    pub async fn disconnect(mut self) {
        // The next run could not know these for copies of what is saved.
        while let Ok(Some(Delivery { fate: Fate::PassedOver, receipt, .. })) =
            timeout(self.copy_patience, self.deliveries.recv()).await
        {
            receipt.acknowledge();
        }
        self.stop.send_replace(true);
        drop(self.deliveries);
        _ = self.session.await;
    }
}

struct Session {
    dialer: Dialer,
    filters: Filters,
    deliveries: mpsc::UnboundedSender<Delivery>,
    room: Arc<Semaphore>,
    stopped: watch::Receiver<bool>,
    opened: watch::Sender<Option<Open>>,
    link: Link,
    ledger: Arc<Mutex<Ledger>>,
}

/// Why a connection has ended.
enum End {
    Lost(Error),
    /// No other would fare better.
    Refused(Error),
}

impl From<Error> for End {
    fn from(cause: Error) -> Self {
        Self::Lost(cause)
    }
}

impl Session {
    async fn keep(mut self) -> Result<()> {
        loop {
            let cause = match self.connection().await {
                Err(End::Lost(cause)) => cause,
                Err(End::Refused(cause)) => return Err(cause),
            };
            // A broker that was never there is a wrong address or password, not a restart.
            ensure!(
                self.link.connection > 0,
                "no session at the MQTT 5 broker {}: {cause:#}",
                self.dialer.address
            );
            if *self.stopped.borrow() {
                return Ok(());
            }
            if self.opened.send_replace(None).is_some() {
                eprintln!("lost the broker: {cause:#}; trying again");
            }
            sleep(RECONNECT_PAUSE).await;
        }
    }

    async fn greet(&self) -> Result<(Inbox, WriteHalf<Box<dyn Stream>>, ConnAck)> {
        let ((reading, mut writing), mut greeting) =
            (tokio::io::split(self.dialer.dial().await?), BytesMut::new());
        self.dialer.greeting.write(&mut greeting, None)?;
        writing.write_all(&greeting).await?;
        writing.flush().await?;
        let mut inbox = Inbox::new(reading);
        let Incoming::Other(packet) = inbox.next(CONNECT_PATIENCE).await? else {
            bail!("it sends a message first")
        };
        let Packet::ConnAck(answer) = *packet else { bail!("it answers {packet:?}") };
        ensure!(answer.code == ConnectReturnCode::Success, "it refuses the connection: {:?}", answer.code);
        Ok((inbox, writing, answer))
    }

    async fn connection(&mut self) -> Result<Infallible, End> {
        let (inbox, writing, answer) =
            timeout(CONNECT_PATIENCE, self.greet()).await.context("it does not answer")??;
        if answer.session_present {
            self.ledger.lock().resume();
        } else {
            if self.link.connection > 0 {
                eprintln!("the broker has forgotten this subscriber, and kept no messages for it");
            }
            (self.ledger, self.link.losses) = (Arc::default(), self.link.losses + 1);
        }
        self.link.connection += 1;
        let ((outbox, outgoing), told) = (mpsc::unbounded_channel(), answer.properties.as_ref());
        let has_identifiers = told.and_then(|it| it.subscription_identifiers_available) != Some(0);
        for subscribe in self.filters.subscriptions(has_identifiers).map_err(End::Refused)? {
            _ = outbox.send(Outgoing::Other(Packet::Subscribe(subscribe).into()));
        }
        self.opened.send_replace(Some(Open { link: self.link, outbox: outbox.clone() }));
        let seconds =
            told.and_then(|it| it.server_keep_alive).filter(|it| *it > 0).unwrap_or(KEEP_ALIVE_SECONDS);
        let keep_alive = Duration::from_secs(seconds.into());
        let write = write(writing, outgoing, keep_alive, self.ledger.clone(), self.stopped.clone());
        tokio::select! {
            biased;
            ended = write => Ok(ended?),
            ended = self.read(inbox, &outbox, keep_alive) => ended,
        }
    }

    async fn read(
        &mut self,
        mut inbox: Inbox,
        outbox: &Outbox,
        keep_alive: Duration,
    ) -> Result<Infallible, End> {
        let mut granted = 0;
        loop {
            // Several pings have gone unanswered by then.
            match inbox.next(2 * keep_alive).await? {
                Incoming::Publish(publish) => self.deliver(publish, outbox).await.map_err(End::Refused)?,
                Incoming::Other(packet) => match *packet {
                    Packet::SubAck(answer) => {
                        self.check(&answer).map_err(End::Refused)?;
                        granted += 1;
                        if granted == self.filters.paths.len() {
                            println!("subscribed to {}", self.filters.paths.join(", "));
                        }
                    }
                    Packet::Disconnect(it) => {
                        Err(anyhow!("it has ended the connection: {:?}", it.reason_code))?
                    }
                    _ => {}
                },
            }
        }
    }

    fn check(&self, SubAck { pkid, return_codes, .. }: &SubAck) -> Result<()> {
        let filter = self.filters.paths.get(usize::from(*pkid).wrapping_sub(1));
        let filter = filter.context("the broker answers a subscription that was not asked for")?;
        let is_kept =
            matches!(return_codes[..], [SubscribeReasonCode::Success(qos)] if qos != QoS::AtMostOnce);
        ensure!(is_kept, "the broker does not grant {filter} with QoS 1: {return_codes:?}");
        Ok(())
    }

    async fn deliver(&mut self, publish: Publish, outbox: &Outbox) -> Result<()> {
        let Publish { topic, payload, id, is_duplicate, is_retained, subscriptions } = publish;
        let arrived =
            chrono::Utc::now().timestamp_nanos_opt().context("this machine's clock is out of range")?;
        let bytes = WAITING_BYTES.min(payload.len() + topic.len() + BYTES_PER_MESSAGE);
        let room = self.room.clone().acquire_many_owned(bytes as u32).await?;
        // Nothing is awaited from here on, so each message that the ledger has is delivered.
        let hash = FixedState::default().hash_one((&topic, &payload, is_retained));
        let arrival = id.map(|id| self.ledger.lock().enter(id, hash, is_duplicate));
        if arrival == Some(Arrival::AfterLoss) {
            self.link.losses += 1;
            self.opened.send_replace(Some(Open { link: self.link, outbox: outbox.clone() }));
        }
        let fate = match arrival {
            Some(Arrival::Again) => Fate::PassedOver,
            _ => self.filters.judge(&topic, hash, subscriptions),
        };
        let message =
            Message { topic, payload, arrived, link: self.link, is_queued: id.is_some(), is_retained };
        _ = self.deliveries.send(Delivery {
            message,
            fate,
            receipt: Receipt { outbox: outbox.clone(), id, room },
        });
        Ok(())
    }
}

/// At a stop, it writes all that waits and takes its leave. The broker then ends the connection.
async fn write(
    mut stream: WriteHalf<Box<dyn Stream>>,
    mut outgoing: mpsc::UnboundedReceiver<Outgoing>,
    keep_alive: Duration,
    ledger: Arc<Mutex<Ledger>>,
    mut stopped: watch::Receiver<bool>,
) -> Result<Infallible> {
    let (mut pings, mut taken, mut bytes) = (interval(keep_alive / 2), Vec::new(), BytesMut::new());
    pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let own = tokio::select! {
            biased;
            _ = pings.tick() => Some(Packet::PingReq(PingReq)),
            1.. = outgoing.recv_many(&mut taken, PACKETS_PER_WRITE) => None,
            _ = stopped.wait_for(|it| *it) => {
                Some(Packet::Disconnect(Disconnect::new(DisconnectReasonCode::NormalDisconnection)))
            }
        };
        for each in taken.drain(..) {
            match each {
                Outgoing::Acknowledgement(id, _room) => {
                    ledger.lock().acknowledge();
                    PubAck::new(id, None).write(&mut bytes)?
                }
                Outgoing::Other(packet) => packet.write(&mut bytes, None)?,
            };
        }
        own.iter().try_for_each(|packet| packet.write(&mut bytes, None).map(drop))?;
        stream.write_all_buf(&mut bytes).await?;
        stream.flush().await?;
        if let Some(Packet::Disconnect(_)) = own {
            stream.shutdown().await?;
            return std::future::pending().await;
        }
    }
}
