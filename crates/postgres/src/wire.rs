//! Messages in and out. A message's length is checked before its body is read.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage, ProtocolVersion};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use windlass_door::slots::{CONNECTION_BUFFER_BYTES, Wait};

use crate::error::{Error, Result};
use crate::presence::Presence;
use crate::room::Room;
use crate::socket::Socket;

/// For each direction.
pub(crate) const BUFFER_BYTES: usize = CONNECTION_BUFFER_BYTES / 2;
const READ_BYTES: usize = 4 << 10;
const COPY_READ_BYTES: usize = 64 << 10;
const CLOSE_PATIENCE: std::time::Duration = std::time::Duration::from_millis(200);
/// A tag and a length.
const HEAD_BYTES: usize = 5;
/// It has room for the longest query, or for all its values.
pub(crate) const MAX_MESSAGE_BYTES: usize = windlass_sql::MAX_SQL_BYTES + (64 << 10);

pub(crate) struct Inbox {
    stream: Box<dyn AsyncRead + Send + Unpin>,
    /// What `stream` reads from.
    socket: Socket,
    buffer: BytesMut,
    /// From the start of a `COPY` until its last message: how much of a `CopyData` is yet to be taken.
    left_of_copy: Option<usize>,
    /// Set once its client has signed in.
    pub passes_over_copy: bool,
}

impl Inbox {
    pub fn new(stream: impl AsyncRead + Send + Unpin + 'static, socket: Socket, read: &[u8]) -> Self {
        Self {
            stream: Box::new(stream),
            socket,
            buffer: read.into(),
            left_of_copy: None,
            passes_over_copy: false,
        }
    }

    /// The next message's bytes. A connection's first has no tag before its length.
    pub async fn frame(&mut self, is_tagged: bool, max_bytes: usize, room: &Room) -> Result<BytesMut> {
        let tag = usize::from(is_tagged);
        loop {
            // The client of a `COPY` that has failed sends the rest all the same, and some do not wait for it to start.
            while self.left_of_copy.is_some() && self.part_of_copy().await?.is_some() {}
            while self.buffer.len() < tag + 4 {
                self.read(READ_BYTES).await?;
            }
            if !(self.passes_over_copy && matches!(self.buffer[0], b'd' | b'c' | b'f')) {
                break;
            }
            match (self.buffer[0], (&self.buffer[1..]).get_u32() as usize) {
                (b'd', 4..) | (_, 4..BUFFER_BYTES) => self.left_of_copy = Some(0),
                _ => return Err(Error::violation("a message of COPY has a wrong length")),
            }
        }
        let length = (&self.buffer[tag..]).get_u32() as usize;
        if !(4..=max_bytes).contains(&length) {
            return Err(Error::violation(format!("a message has {length} bytes; the limit is {max_bytes}")));
        }
        let mut held = Vec::new();
        while let Some(lacking @ 1..) = (tag + length).checked_sub(self.buffer.len()) {
            let more = lacking.min(self.buffer.len()).max(READ_BYTES);
            while held.len() * BUFFER_BYTES + BUFFER_BYTES < self.buffer.len() + more {
                held.push(room.take(BUFFER_BYTES)?);
            }
            self.read(more).await?;
        }
        let frame = self.buffer.split_to(tag + length);
        if length > BUFFER_BYTES {
            self.buffer = self.buffer[..].into();
        }
        Ok(frame)
    }

    /// The next bytes of a `COPY`, or `None` at their end. A message of any length is taken as it arrives.
    pub async fn copy_data(&mut self) -> Result<Option<Bytes>> {
        loop {
            self.left_of_copy.get_or_insert(0);
            match self.part_of_copy().await? {
                Some((b'd', data)) => return Ok(Some(data)),
                Some((b'c', _)) => return Ok(None),
                Some((_, why)) => {
                    let why = String::from_utf8_lossy(why.strip_suffix(&[0]).unwrap_or(&why));
                    return Err(Error::new("57014", format!("COPY from stdin failed: {why}")));
                }
                // A driver may have sent these before it knew that the statement is a `COPY`.
                None if matches!(self.buffer[..HEAD_BYTES], [b'S' | b'H', 0, 0, 0, 4]) => {
                    self.buffer.advance(HEAD_BYTES)
                }
                None => return Err(Error::violation("another message has come during COPY")),
            }
        }
    }

    /// All the data that has arrived, or else the message that ends it. `None` before any other message.
    async fn part_of_copy(&mut self) -> Result<Option<(u8, Bytes)>> {
        let mut data = BytesMut::new();
        loop {
            let left = self.left_of_copy.unwrap_or(0);
            let taken = left.min(self.buffer.len());
            data.extend_from_slice(&self.buffer[..taken]);
            self.buffer.advance(taken);
            self.left_of_copy = Some(left - taken);
            let head = self.buffer.get(..HEAD_BYTES).map(|mut head| (head.get_u8(), head.get_u32() as usize));
            match head {
                Some((b'd', length @ 4..)) => {
                    self.buffer.advance(HEAD_BYTES);
                    self.left_of_copy = Some(length - 4);
                }
                _ if !data.is_empty() => return Ok(Some((b'd', data.freeze()))),
                Some((tag @ (b'c' | b'f'), length @ 4..BUFFER_BYTES)) if length < self.buffer.len() => {
                    self.left_of_copy = None;
                    let message = Bytes::copy_from_slice(&self.buffer.split_to(length + 1)[HEAD_BYTES..]);
                    self.buffer = self.buffer[..].into();
                    return Ok(Some((tag, message)));
                }
                None | Some((b'c' | b'f', 4..BUFFER_BYTES)) => self.read(COPY_READ_BYTES).await?,
                Some(_) => {
                    self.left_of_copy = None;
                    return Ok(None);
                }
            }
        }
    }

    async fn read(&mut self, bytes: usize) -> Result {
        self.buffer.reserve(bytes);
        match self.stream.read_buf(&mut (&mut self.buffer).limit(bytes)).await? {
            0 => Err(gone()),
            _ => Ok(()),
        }
    }

    /// Resolves once the client has gone.
    pub async fn closed(&mut self) -> Error {
        while self.buffer.len() < BUFFER_BYTES {
            if let Err(error) = self.read(READ_BYTES).await {
                return error;
            }
        }
        self.socket.closed().await;
        gone()
    }
}

fn gone() -> Error {
    Error::new("08006", "the client has closed the connection")
}

pub(crate) fn decode(mut frame: BytesMut, is_first: bool) -> Result<PgWireFrontendMessage> {
    let (start, texts) = match frame[0] {
        _ if is_first => (8, if frame[4..].starts_with(&[0, 3]) { usize::MAX } else { 0 }),
        b'Q' => (5, 1),
        b'P' => (5, 2),
        _ => (5, 0),
    };
    // The decoder would put one mark in the place of any bytes that are not UTF-8, and so make one name of several.
    let body = frame.get(start..).unwrap_or_default();
    if body.split(|byte| *byte == 0).take(texts).any(|text| str::from_utf8(text).is_err()) {
        return Err(Error::new("22021", "the message is not text in UTF-8"));
    }
    let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
    (context.awaiting_frontend_ssl, context.awaiting_frontend_startup) = (false, is_first);
    PgWireFrontendMessage::decode(&mut frame, &context)?
        .ok_or_else(|| Error::violation("a message is cut short"))
}

/// Whatever is dropped while it waits here, only whole messages go out.
pub(crate) struct Outbox {
    stream: Box<dyn AsyncWrite + Send + Sync + Unpin>,
    /// What goes before `buffer`.
    earlier: Vec<Bytes>,
    buffer: BytesMut,
}

impl Outbox {
    pub fn new(stream: impl AsyncWrite + Send + Sync + Unpin + 'static) -> Self {
        Self { stream: Box::new(stream), earlier: Vec::new(), buffer: BytesMut::new() }
    }

    pub fn put(&mut self, message: impl Message) -> Result {
        let length = self.buffer.len();
        Ok(message.encode(&mut self.buffer).inspect_err(|_| self.buffer.truncate(length))?)
    }

    pub fn put_encoded(&mut self, messages: Bytes) {
        match messages.len() < BUFFER_BYTES {
            true => self.buffer.extend_from_slice(&messages),
            false => self.earlier.extend([self.buffer.split().freeze(), messages]),
        }
    }

    pub fn is_full(&self) -> bool {
        !self.earlier.is_empty() || self.buffer.len() >= BUFFER_BYTES
    }

    pub async fn flush(&mut self, presence: &Presence) -> Result {
        let (_waiting, was_full) = (presence.waits(Wait::Slow), self.is_full());
        for part in &mut self.earlier {
            self.stream.write_all_buf(part).await?;
        }
        self.earlier.clear();
        self.stream.write_all_buf(&mut self.buffer).await?;
        if was_full {
            self.buffer = BytesMut::new();
        }
        Ok(self.stream.flush().await?)
    }

    pub async fn end(&mut self) -> Result {
        Ok(tokio::time::timeout(CLOSE_PATIENCE, self.stream.shutdown()).await.unwrap_or(Ok(()))?)
    }

    /// Says why the connection ends, if the client will take that at once.
    pub async fn close(mut self, presence: &Presence, why: &Error) -> Result {
        self.put(why.response("FATAL"))?;
        let said = async { self.flush(presence).await.and(Ok(self.stream.shutdown().await?)) };
        tokio::time::timeout(CLOSE_PATIENCE, said).await.unwrap_or(Ok(()))
    }
}
