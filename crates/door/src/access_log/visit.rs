//! One request's entry. Its protocol's adapter begins and ends it, and the code that it passes through fills it in.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use http::StatusCode;
use parking_lot::Mutex;

use super::{AccessLog, Activity, Entry, Outcome, Shared};

tokio::task_local! {
    static VISIT: Visit;
}

/// Its line is written when the last clone is dropped, so a request that is broken off has one too.
#[derive(Clone, Default)]
pub struct Visit(Option<Arc<Open>>);

struct Open {
    log: Arc<Shared>,
    entry: Mutex<Entry>,
    /// If it succeeds, it needs no line.
    is_told: AtomicBool,
    has_steps: AtomicBool,
}

/// Fills in the entry of the request that this task is running, if that has one.
pub fn note(fill: impl FnOnce(&mut Entry)) {
    _ = VISIT.try_with(|visit| visit.note(fill));
}

impl Visit {
    pub(super) fn new(log: Arc<Shared>, entry: Entry) -> Self {
        Self(Some(Arc::new(Open {
            log,
            entry: Mutex::new(entry),
            is_told: false.into(),
            has_steps: false.into(),
        })))
    }

    /// Runs `work` as this request.
    pub fn during<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        VISIT.scope(self.clone(), work)
    }

    pub fn note(&self, fill: impl FnOnce(&mut Entry)) {
        if let Some(open) = &self.0 {
            fill(&mut open.entry.lock());
        }
    }

    pub fn end(&self, status: StatusCode) {
        self.note(|entry| entry.end(status));
    }

    /// Runs `work` as this request, and ends with its outcome.
    pub async fn around<T, E>(
        &self,
        work: impl Future<Output = Result<T, E>>,
        failure: impl FnOnce(&E) -> (StatusCode, &str),
    ) -> Result<T, E> {
        let outcome = self.during(work).await;
        let (status, message) = outcome.as_ref().err().map_or((StatusCode::OK, ""), failure);
        self.note(|entry| entry.fail(status, message));
        outcome
    }

    /// It is to have a line only if it does not succeed.
    pub fn only_if_amiss(&self) {
        self.0.iter().for_each(|it| it.is_told.store(true, Relaxed));
    }
}

impl AccessLog {
    /// A step of this task's request that has a line of its own. That stands for the request's, if the request succeeds and
    /// has run no text on another database.
    pub(crate) fn step(&self, from_request: impl FnOnce(Entry) -> Entry) -> Visit {
        let Some(log) = &self.0 else { return Visit::default() };
        let Some(request) = VISIT.try_with(|it| it.0.clone()).ok().flatten() else {
            return Visit::new(log.clone(), from_request(Entry::default()));
        };
        let mut entry = request.entry.lock().clone();
        // One text can have thousands of steps, so only the first has all of it.
        if request.has_steps.swap(true, Relaxed) {
            entry.shorten();
        }
        let (read, is_not_sql) =
            ((!entry.query.is_empty()).then(|| entry.database.clone()), entry.is_not_sql);
        let step = Entry { is_not_sql, ..from_request(entry) };
        request.is_told.fetch_or(read.is_none_or(|it| it.is_empty() || it == step.database), Relaxed);
        Visit::new(log.clone(), step)
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        let mut entry = std::mem::take(self.entry.get_mut());
        match entry.outcome {
            Outcome::Ok if *self.has_steps.get_mut() => entry.kind = Activity::Read,
            Outcome::Ok => {}
            _ if entry.asks_for_change => entry.kind = Activity::Change,
            _ => {}
        }
        let needs_line = match entry.outcome {
            Outcome::Refused => true,
            // It needed no token, or never got as far.
            _ if entry.who.is_empty() => false,
            outcome => outcome != Outcome::Ok || !*self.is_told.get_mut(),
        };
        if needs_line {
            self.log.record(entry);
        }
    }
}
