//! `COPY`: a load from the client's messages, or a query's rows in them.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;

use bytes::{Buf, BufMut, Bytes};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use pgwire::messages::copy::{CopyDone, CopyInResponse, CopyOutResponse};
use tokio::sync::{mpsc, oneshot};
use windlass_door::slots::Wait;
use windlass_door::{Activity, Kind, Load, Loaded, StatusCode};
use windlass_frame::copy::{self, BINARY_HEADER, BINARY_TRAILER, Format, Header};
use windlass_frame::{Naming, Precision};

use super::{Session, cancelled, too_late};
use crate::command::{Copy, Way};
use crate::encode::with_length;
use crate::error::{Error, Result};
use crate::params::Bound;
use crate::types::Formats;
use crate::wire::Inbox;

const TIME: &str = "time";

/// A statement's request for the next of its client's data, which is `None` at the end.
pub(super) type Ask = oneshot::Sender<Result<Option<Bytes>>>;

/// Answers the requests of the statement that is running. Resolves once the client has gone.
pub(super) async fn serve(inbox: &mut Inbox, asks: &mut mpsc::Receiver<Ask>) -> Error {
    loop {
        tokio::select! {
            biased;
            Some(mut ask) = asks.recv() => tokio::select! {
                biased;
                () = ask.closed() => {}
                data = inbox.copy_data() => drop(ask.send(data)),
            },
            why = inbox.closed() => return why,
        }
    }
}

fn put_data(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    out.push(b'd');
    with_length(out, size_of::<u32>(), write);
}

/// Of the body of a `DataRow`.
fn cells(mut row: &[u8]) -> impl Iterator<Item = Option<&[u8]>> {
    (0..row.get_u16())
        .map(move |_| usize::try_from(row.get_i32()).ok().and_then(|length| row.split_off(..length)))
}

impl Session<'_> {
    pub(super) async fn copy(&mut self, Copy { way, format, header }: &Copy) -> Result {
        let rows = match way {
            Way::Out(query) => self.copy_out(query, format, *header).await?,
            Way::In { database, table, columns } => {
                let database = database.as_ref().unwrap_or(&self.settings.database).clone();
                let visit = self.visit(Activity::Write, "");
                visit
                    .around(self.copy_in(&database, table, columns.clone(), format, *header), Error::for_log)
                    .await?
            }
        };
        self.complete(format!("COPY {rows}"))
    }

    async fn copy_out(&mut self, query: &str, format: &Format, header: Header) -> Result<u64> {
        let formats = Formats(vec![(*format == Format::Binary).into()]);
        let mut rows = self.query(Bound::plain(query), None, None, true, &formats).await?;
        let (fields, mut out, mut sent) = (rows.columns.description(&formats).fields, Vec::new(), 0);
        let code = formats.0[0];
        self.outbox.put(CopyOutResponse::new(code as i8, fields.len() as i16, vec![code; fields.len()]))?;
        if let (Format::Lines(dialect), true) = (format, header != Header::None) {
            put_data(&mut out, |out| dialect.write(fields.iter().map(|it| Some(it.name.as_bytes())), out));
        }
        // Drivers expect it in one message with what follows.
        let mut start = BINARY_HEADER;
        while let Some((messages, count)) = rows.take(usize::MAX, &formats).await? {
            rows.confirm(false).await?;
            let mut rest = &messages[..];
            while rest.try_get_u8().is_ok() {
                let length = rest.get_u32() as usize - size_of::<u32>();
                let row = rest.split_off(..length).expect("the messages are whole");
                put_data(&mut out, |out| match format {
                    Format::Binary => {
                        [std::mem::take(&mut start), row].into_iter().for_each(|it| out.put_slice(it))
                    }
                    Format::Lines(dialect) => dialect.write(cells(row), out),
                });
            }
            sent += count as u64;
            self.outbox.put_encoded(std::mem::take(&mut out).into());
            self.flush_if_full().await?;
        }
        if *format == Format::Binary {
            put_data(&mut out, |out| out.extend([start, BINARY_TRAILER].concat()));
        }
        self.outbox.put_encoded(out.into());
        self.outbox.put(CopyDone::new()).map(|()| sent)
    }

    async fn copy_in(
        &mut self,
        database: &str,
        table: &str,
        mut names: Vec<String>,
        format: &Format,
        mut header: Header,
    ) -> Result<u64> {
        let began = self.begin_change().await?;
        let (door, caller) = (self.reading.door.clone(), self.reading.caller.clone());
        let known = door.columns_to_load(&caller, database, table).await?.ok_or_else(|| {
            let advice = "COPY adds rows to a table of time series, which CREATE TABLE or a write makes";
            Error::new("42P01", format!("table '{table}' not found: {advice}"))
        })?;
        if let Some(name) = names.iter().find(|it| *it != TIME && !known.contains_key(*it)) {
            return Err(Error::new("42703", format!("table '{table}' has no column '{name}'")));
        } else if names.is_empty() {
            names = known.keys().cloned().chain([TIME.into()]).collect();
            names.sort_unstable();
            // The table's order is by name, which a file is unlikely to have.
            header = if header == Header::PassedOver { Header::Names } else { header };
            if header == Header::None {
                let advice = "list the data's columns after the table, or send a HEADER";
                let columns =
                    format!("a table keeps no order of its columns, which are {:.500}", names.join(", "));
                return Err(Error::new("42601", format!("{advice}: {columns}")));
            }
        }
        let (code, width) = (i16::from(*format == Format::Binary), names.len().min(i16::MAX as usize));
        let declared = self.declared_kinds(table, &names, &known).filter(|_| *format == Format::Binary);
        let decoder = copy::Copy::new(format.clone(), header, names, known.clone());
        let load = Load {
            caller: &caller,
            database,
            decoder: Box::new(if let Some(kinds) = declared { decoder.declared(kinds) } else { decoder }),
            naming: Naming {
                table: table.into(),
                time: TIME.into(),
                precision: Precision::Nanoseconds,
                tags: None,
                known,
            },
            accept_partial: false,
            may_overwrite: false,
            tells_count: !self.is_adbc,
        };
        let start = CopyInResponse::new(code as i8, width as i16, vec![code; width]);
        let (loaded, own_failure) = self.receive(load, start).await;
        let is_unknown = loaded.failure.as_ref().is_some_and(|it| it.status == StatusCode::GATEWAY_TIMEOUT);
        let state = own_failure.filter(|_| !is_unknown);
        self.transaction().changes += usize::from(loaded.rows > 0 || is_unknown);
        let saved = loaded.saved();
        match loaded.failure.map(Error::from) {
            Some(failure) if failure.state == "42000" => {
                Err(Error { state: state.unwrap_or("22P04"), ..failure })
            }
            Some(failure)
                if failure.status == StatusCode::SERVICE_UNAVAILABLE && self.presence.is_cancelled() =>
            {
                Err(Error::cancelled())
            }
            Some(failure) => Err(failure),
            None => {
                door.traffic.answered(Kind::Write, StatusCode::NO_CONTENT, began.elapsed());
                Ok(saved)
            }
        }
    }

    /// Sends `start` once the load is let in. Also gives the state of a failure that is this connection's, and not the load's.
    async fn receive(&mut self, load: Load<'_>, start: CopyInResponse) -> (Loaded, Option<&'static str>) {
        let (presence, asks, limit) = (self.presence, &self.asks, self.settings.statement_timeout());
        // It is broken off only between frames, so that the count of what was saved is right.
        let interruption = pin!(async {
            tokio::select! {
                why = cancelled(presence) => why,
                why = too_late(limit) => why,
            }
        });
        let (own_failure, first) = (&Mutex::new(None), (Some(start), &mut *self.outbox, interruption));
        let body = stream::try_unfold(first, |(start, outbox, mut interruption)| async move {
            let next = async {
                if let Some(start) = start {
                    outbox.put(start)?;
                    outbox.flush(presence).await?;
                }
                let (_waiting, (ask, answer)) = (presence.waits(Wait::Slow), oneshot::channel());
                _ = asks.send(ask).await;
                answer.await.expect("the session answers for as long as its statement runs")
            };
            let next = tokio::select! { biased; why = &mut interruption => Err(why), next = next => next };
            let next = next.map_err(|why: Error| {
                *own_failure.lock() = Some(why.state);
                windlass_door::Error::invalid(why.message)
            })?;
            Ok(next.map(|data| (data, (None, outbox, interruption))))
        });
        presence.is_changing.store(true, Relaxed);
        let loaded = self.reading.door.load(load, body.boxed(), presence).await;
        presence.is_changing.store(false, Relaxed);
        (loaded, *own_failure.lock())
    }
}
