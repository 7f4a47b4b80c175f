//! A load: rows of one table that arrive as columns, in a stream of any length.
//!
//! The stream is cut into frames, and each is one [`Door::write`]. The next is read while one is saved, and none is sent
//! before the last is saved. So memory is bounded, and what a failed load has saved is its first rows.

mod damage;
mod overwrites;
mod reader;
mod running;
mod waiting;

use std::pin::pin;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{FutureExt, Stream};
use tokio::time::sleep;
use windlass_base::{Backoff, ColumnKind, HashMap, step_aside};
use windlass_frame::{Cutter, Decoder, Frame, Naming};
use windlass_ingest::{MAX_REFUSALS_LISTED, Presence, RefusedLine, WriteOptions};

use self::overwrites::Overwrites;
use self::reader::Reader;
pub use self::running::{Loads, LoadsView};
use crate::body::{Limits, Share, Unread};
use crate::{
    Activity, Caller, Content, Door, Entry, Error, Meter, Policy, Refused, Result, Sender, StatusCode, Write,
    note, patiently, write_target,
};

/// About the size of a frame, if memory allows. It is as much as one write has in flight.
const FRAME_BYTES: usize = 8 << 20;
const FRAMES_PER_BODY: usize = 4;
/// A load that has saved rows cannot be sent again at little cost, so it waits this long for a frame to be let in.
const PATIENCE: Duration = Duration::from_secs(60);
const PAUSES: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
/// How old a read of the log's tail may be and still vouch for the token of a load's next frame.
const CONFIRMED_FOR: Duration = Duration::from_millis(250);

/// All that is known of a load before its body is read.
pub struct Load<'a> {
    pub caller: &'a Caller,
    pub database: &'a str,
    /// Its known columns are those of [`Door::columns_to_load`].
    pub naming: Naming,
    pub decoder: Box<dyn Decoder>,
    /// Whether it goes on past a row that is refused. Otherwise nothing of that row's frame is saved.
    pub accept_partial: bool,
    /// Whether a row may overwrite an earlier one of the same load.
    pub may_overwrite: bool,
    /// Whether its client learns of rows that are passed over for want of a field. If not, each must have a named tag, or the
    /// series of a row that is saved. Its text may be its reading.
    pub tells_count: bool,
}

/// The connection that a load comes by. The defaults are for one whose load is dropped when it closes.
pub trait Client: Sync {
    /// As [`Sender::can_wait`].
    fn can_wait(&self) -> Option<usize> {
        None
    }

    fn presence(&self) -> Presence {
        Presence::default()
    }

    /// As [`Sender::is_abandoned`].
    fn is_abandoned(&self, _has_turn: bool) -> impl Future<Output = bool> + Send {
        async { false }
    }
}

impl Client for () {}

/// How a load has ended.
#[derive(Default)]
pub struct Loaded {
    /// So many of its first rows are saved, but for those that are refused.
    pub rows: u64,
    /// So many of those had no field, and so nothing to save.
    empty: u64,
    /// Each by its number in the whole load.
    pub refused: Option<Refused>,
    /// Why it stopped before its end. Its message says how much was saved.
    pub failure: Option<Error>,
}

impl Door {
    /// Checks the caller's grant. Gives the table's columns, if there is one.
    pub async fn columns_to_load(
        &self,
        caller: &Caller,
        database: &str,
        table: &str,
    ) -> Result<Option<HashMap<String, ColumnKind>>> {
        note(|entry| {
            (entry.kind, entry.action) = (Activity::Write, "load".into());
            (entry.database, entry.table) = (Entry::text(database), Entry::text(table));
        });
        let (name, _) = write_target(self, caller, database, Policy::InName).await?;
        let (session, catalog) = self.fresh().await?;
        caller.confirm(&session, &catalog)?.check_write(&name)?;
        let Some(database) = catalog.database_named(&name) else { return Ok(None) };
        let schema = patiently(session.log.table(database.id, table)).await?;
        Ok(schema.map(|schema| schema.columns().map(|it| (it.name.to_owned(), it.kind)).collect()))
    }

    /// Reads `body` and saves its rows.
    pub async fn load(
        &self,
        load: Load<'_>,
        body: impl Stream<Item = Result<Bytes>> + Send,
        client: &impl Client,
    ) -> Loaded {
        let (mut loaded, _running) = (Loaded::default(), self.loads.begin());
        let ended = async {
            let mut ticket = self.admission.enter(load.database, client.can_wait()).await?;
            ticket
                .read(async |share| self.save_frames(load, pin!(body), client, share, &mut loaded).await)
                .await
        };
        if let Err(error) = ended.await {
            loaded.fail(error);
        }
        note(|entry| _ = entry.figures.insert("rows", loaded.saved().into()));
        loaded
    }

    async fn save_frames(
        &self,
        Load { caller, database, naming, decoder, accept_partial, may_overwrite, tells_count }: Load<'_>,
        body: impl Stream<Item = Result<Bytes>> + Unpin,
        client: &impl Client,
        share: &Share,
        loaded: &mut Loaded,
    ) -> Result<()> {
        let _aside = step_aside().await;
        let write = Write {
            caller,
            address: None,
            database,
            policy: Policy::InName,
            options: WriteOptions { precision: naming.precision, accept_partial },
            has_influx1_escapes: false,
            may_be_empty: true,
            arrived: Instant::now(),
        };
        let needs_field_in_series = !tells_count && naming.tags.is_none();
        let cutter = Cutter::new(decoder, naming, FRAME_BYTES.min(self.bodies.max_bytes / FRAMES_PER_BODY));
        let overwrites = (!may_overwrite).then(|| Overwrites::new(&self.engine, needs_field_in_series));
        let mut reader = Reader::new(self, share, body, cutter, overwrites);
        let mut next = reader.next().await?;
        while let Some(frame) = next {
            let patience = if loaded.rows > 0 { PATIENCE } else { Duration::ZERO };
            let mut saving = pin!(async {
                let refused = self.save_frame(write, &frame, client, patience).await?;
                if let Some(refused) = &refused {
                    self.check_plan(write, &frame, refused).await?;
                }
                loaded.add(&frame, refused, accept_partial)
            });
            let mut reading = pin!(reader.next());
            // A failure to save does not wait for a client that is slow to send the next frame.
            next = tokio::select! {
                biased;
                saved = &mut saving => saved.map(|()| reading)?.await?,
                read = &mut reading => saving.await.and(read)?,
            };
        }
        Ok(())
    }

    /// A frame's values were converted for the columns that its table had when the load began. Its rows are not to blame if
    /// those have changed.
    async fn check_plan(&self, write: Write<'_>, frame: &Frame, refused: &Refused) -> Result<()> {
        let again = |why: String| match write.options.accept_partial && refused.count < frame.rows().count() {
            true => {
                Error::unknown_outcome(format!("{why}; some rows are saved, and sending them again is safe"))
            }
            false => Error::unavailable(format!("{why}; nothing was saved, so send it again")),
        };
        let now = self.columns_to_load(write.caller, write.database, frame.table()).await;
        let now = now.map_err(|it| if it.status.is_server_error() { again(it.message) } else { it })?;
        let is_changed = |(name, kind): &(&str, ColumnKind)| now.as_ref()?.get(*name).map(|it| it != kind);
        match frame.columns().find(|it| is_changed(it) == Some(true)) {
            Some((name, _)) => Err(again(format!("column '{name}' was made or changed during the load"))),
            None => Ok(()),
        }
    }

    async fn save_frame(
        &self,
        write: Write<'_>,
        frame: &Frame,
        client: &impl Client,
        patience: Duration,
    ) -> Result<Option<Refused>> {
        let (mut began, mut pauses) = (Instant::now(), PAUSES);
        while frame.rows().next().is_some() {
            let (meter, write) = (Meter::default(), Write { arrived: Instant::now(), ..write });
            let attempt = async {
                self.confirm(write.caller, CONFIRMED_FOR).await?;
                self.write(write, Part { frame, client }, &meter).await
            };
            let outcome = meter.run(attempt.boxed()).await;
            // The token's rate only delays a load that has begun.
            if outcome.is_err() && self.is_paying_off(write.caller) {
                began = Instant::now();
            }
            match outcome {
                Err(error)
                    if error.status == StatusCode::SERVICE_UNAVAILABLE
                        && began.elapsed() < patience
                        && !self.loads.must_end()
                        && !client.is_abandoned(false).await =>
                {
                    sleep(pauses.next_pause(&self.env)).await
                }
                outcome => return outcome,
            }
        }
        Ok(None)
    }
}

/// One frame of a load, as the body of a write.
struct Part<'a, C> {
    frame: &'a Frame,
    client: &'a C,
}

impl<C: Client> Sender for Part<'_, C> {
    fn can_wait(&self) -> Option<usize> {
        None
    }

    async fn receive(&mut self, _: &Limits, _: &Share) -> Result<Content, Unread> {
        Ok(Content::Frame(self.frame.clone()))
    }

    fn presence(&self) -> Presence {
        self.client.presence()
    }

    fn is_abandoned(&self, has_turn: bool) -> impl Future<Output = bool> + Send {
        self.client.is_abandoned(has_turn)
    }
}

impl Loaded {
    /// How many rows are known to be saved.
    pub fn saved(&self) -> u64 {
        self.rows - self.empty - self.refused.as_ref().map_or(0, |it| it.count as u64)
    }

    /// Notes the answer to the next frame. Without `accept_partial`, a refusal ends the load.
    fn add(&mut self, frame: &Frame, refused: Option<Refused>, accept_partial: bool) -> Result<()> {
        if let Some(Refused { lines, count }) = refused {
            let before = self.rows as usize;
            let lines = lines.into_iter().map(|line| RefusedLine { number: before + line.number, ..line });
            if !accept_partial {
                let first = lines.take(1).map(|it| format!("row {}: {}: {}", it.number, it.reason, it.text));
                return Err(Error::invalid(String::from_iter(first)));
            }
            let all = self.refused.get_or_insert(Refused { lines: Vec::new(), count: 0 });
            all.lines.extend(lines.take(MAX_REFUSALS_LISTED - all.lines.len()));
            all.count += count;
        }
        self.rows += frame.len() as u64;
        self.empty += (frame.len() - frame.rows().count()) as u64;
        Ok(())
    }

    fn fail(&mut self, mut error: Error) {
        if self.rows > 0 {
            let cause = error.message.split("; nothing was saved").next().unwrap_or_default();
            let refused = self.refused.as_ref().map(|it| format!(", but for {} that were refused", it.count));
            let empty = (self.empty > 0).then(|| format!(", but for {} without a field", self.empty));
            let others = String::from_iter(refused.into_iter().chain(empty));
            error.message = format!("{cause}; the first {} rows were saved{others}", self.rows);
            if error.status == StatusCode::SERVICE_UNAVAILABLE {
                error.status = StatusCode::GATEWAY_TIMEOUT;
            }
        } else if error.status.is_client_error() {
            error.message += "; nothing was saved";
        }
        self.failure = Some(error);
    }
}
