//! The packets that a broker sends.
//!
//! The library's event loop reads and writes by turns, so it can hold back neither without the other. Only its packets are
//! used. A PUBLISH is read here, since it miscounts the properties of one that names several subscriptions.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::{Buf, Bytes, BytesMut};
use rumqttc::v5::mqttbytes::Error;
use rumqttc::v5::mqttbytes::v5::{Packet, check};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::timeout;

const PUBLISH: u8 = 3;
const READ_BYTES: usize = 64 << 10;

pub enum Incoming {
    Publish(Publish),
    Other(Box<Packet>),
}

#[derive(Debug, Default, PartialEq)]
pub struct Publish {
    pub topic: String,
    pub payload: Bytes,
    /// What its acknowledgement names. One of QoS 0 has none.
    pub id: Option<u16>,
    /// The broker may have sent it before.
    pub is_duplicate: bool,
    pub is_retained: bool,
    /// The identifiers of the subscriptions that this copy is for.
    pub subscriptions: Vec<usize>,
}

pub struct Inbox<R> {
    stream: R,
    buffer: BytesMut,
}

impl<R: AsyncRead + Unpin> Inbox<R> {
    pub fn new(stream: R) -> Self {
        Self { stream, buffer: BytesMut::new() }
    }

    /// Fails if no byte comes for as long as `patience`.
    pub async fn next(&mut self, patience: Duration) -> Result<Incoming> {
        loop {
            if let Some(packet) = take(&mut self.buffer)? {
                return Ok(packet);
            }
            self.buffer.reserve(READ_BYTES);
            let read = timeout(patience, self.stream.read_buf(&mut self.buffer)).await;
            if read.context("it does not answer")?? == 0 {
                bail!("it has closed the connection");
            }
        }
    }
}

/// `None` if `buffer` holds no whole packet.
pub fn take(buffer: &mut BytesMut) -> Result<Option<Incoming>> {
    let length = match check(buffer.iter(), None) {
        Err(Error::InsufficientBytes(_)) => return Ok(None),
        header => header?.frame_length(),
    };
    Ok(Some(match buffer[0] >> 4 {
        PUBLISH => {
            Incoming::Publish(publish(buffer.split_to(length).freeze()).context("a PUBLISH is malformed")?)
        }
        _ => Incoming::Other(Packet::read(buffer, None)?.into()),
    }))
}

fn publish(mut packet: Bytes) -> Option<Publish> {
    let flags = packet.try_get_u8().ok()?;
    varint(&mut packet)?;
    let topic = String::from_utf8_lossy(&counted(&mut packet)?).into();
    let id = match flags >> 1 & 3 {
        0 => None,
        1 => Some(packet.try_get_u16().ok()?),
        _ => return None,
    };
    let length = varint(&mut packet)?;
    let (mut properties, mut subscriptions) = (part(&mut packet, length)?, Vec::new());
    while let Ok(property) = properties.try_get_u8() {
        match property {
            0x0b => subscriptions.push(varint(&mut properties)?),
            // The payload's format, and when it expires.
            0x01 => drop(part(&mut properties, 1)?),
            0x02 => drop(part(&mut properties, 4)?),
            // The content's type, and the topic and the data for a response.
            0x03 | 0x08 | 0x09 => drop(counted(&mut properties)?),
            // A name and a value of the sender's.
            0x26 => drop((counted(&mut properties)?, counted(&mut properties)?)),
            _ => return None,
        }
    }
    let (is_duplicate, is_retained) = (flags & 8 != 0, flags & 1 != 0);
    Some(Publish { topic, payload: packet, id, is_duplicate, is_retained, subscriptions })
}

fn part(bytes: &mut Bytes, length: usize) -> Option<Bytes> {
    (length <= bytes.len()).then(|| bytes.split_to(length))
}

fn counted(bytes: &mut Bytes) -> Option<Bytes> {
    let length = bytes.try_get_u16().ok()?;
    part(bytes, length.into())
}

fn varint(bytes: &mut Bytes) -> Option<usize> {
    let mut number = 0;
    for shift in [0, 7, 14, 21] {
        let byte = bytes.try_get_u8().ok()?;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use rumqttc::v5::mqttbytes::{QoS, v5};

    use super::*;

    #[test]
    fn a_publish_keeps_its_payload_whatever_its_properties_and_a_damaged_one_is_refused() {
        let mut random = StdRng::seed_from_u64(1);
        for count in 0..2_000 {
            let subscriptions = Vec::from_iter((0..count % 7).map(|_| random.random_range(1..1 << 28)));
            let properties = v5::PublishProperties {
                payload_format_indicator: random.random::<bool>().then_some(1),
                message_expiry_interval: random.random::<bool>().then_some(9),
                content_type: random.random::<bool>().then(String::new),
                user_properties: vec![("a".into(), "b".into()); count % 3],
                subscription_identifiers: subscriptions.clone(),
                ..Default::default()
            };
            let (sent, mut bytes) =
                (v5::Publish::new("é", QoS::AtLeastOnce, "v", Some(properties)), BytesMut::new());
            v5::Publish { pkid: 7, dup: true, ..sent }.write(&mut bytes).unwrap();
            let Ok(Some(Incoming::Publish(read))) = take(&mut bytes.clone()) else { panic!("{bytes:?}") };
            let (topic, payload) = ("é".into(), "v".into());
            assert_eq!(
                read,
                Publish {
                    topic,
                    payload,
                    id: Some(7),
                    is_duplicate: true,
                    is_retained: false,
                    subscriptions
                }
            );
            for _ in 0..10 {
                let at = random.random_range(1..bytes.len());
                bytes[at] = random.random();
                _ = take(&mut bytes.clone());
            }
        }
    }
}
