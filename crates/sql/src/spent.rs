//! The values that a handle holds are for one run, at whichever node.
//!
//! Drivers bind before each run. But one that is given no row binds nothing, and sends the handle of its last run again. So the
//! node that binds notes an ID, which a run must take from it. If that has gone, the run is refused.

use parking_lot::Mutex;
use windlass_base::HashSet;
use windlass_gather::Reader;

use crate::{Ask, Engine, Error, Report, Result, Source};

/// At least so many of the latest are remembered.
const REMEMBERED: usize = 50_000;
const HEIRS_TRIED: usize = 3;

/// The IDs that have not been spent: the newer and the older.
#[derive(Default)]
pub(crate) struct Spent(Mutex<[HashSet<u64>; 2]>);

impl Spent {
    pub fn allow(&self, binding: u64) {
        let [newer, older] = &mut *self.0.lock();
        if newer.len() >= REMEMBERED {
            *older = std::mem::take(newer);
        }
        newer.insert(binding);
    }

    pub fn take(&self, binding: u64) -> bool {
        let [newer, older] = &mut *self.0.lock();
        newer.remove(&binding) | older.remove(&binding)
    }
}

impl Engine {
    /// An ID for [`Self::spend`].
    pub async fn allow_one_run(&self, source: &dyn Source, database: &str) -> u64 {
        let binding = self.env().random();
        self.shared.spent.allow(binding);
        // At a standby, nobody asks a node that is stopping.
        if self.shared.bindings.is_leaving()
            && let Ok(view) = source.enter(database).await
            && let Some(reader) = view.reader()
        {
            self.hand_over_runs(reader).await;
        }
        binding
    }

    /// Passes only the first time. A client that stays on one node has nobody asked.
    pub async fn spend(&self, source: &dyn Source, database: &str, binding: u64) -> Result<()> {
        if self.shared.spent.take(binding) {
            return Ok(());
        }
        let view = source.enter(database).await?;
        let ask = async || Report::of_all(view.ask_every_node(Ask::Run { binding }.encode()).await);
        let mut report = ask().await;
        // One may have left meanwhile, and handed it to a node that had replied.
        if !report.had_run {
            report = ask().await;
        }
        match report.silent_nodes.keys().next() {
            _ if report.had_run => Ok(()),
            Some(node) => Err(Error::Unavailable(format!(
                "{node} does not say whether these values have had their run: bind one row of parameters before each"
            ))),
            None => Err(Error::Invalid(
                "these values have had their run, or their node was lost: bind one row of parameters before each".into(),
            )),
        }
    }

    /// Lets the handles that this node has given out outlast it.
    pub async fn hand_over_runs(&self, reader: &Reader) {
        // The last to have joined is the least likely to leave next.
        for node in reader.other_nodes().into_iter().rev().take(HEIRS_TRIED) {
            let bindings = Vec::from_iter(self.shared.spent.0.lock().iter().flatten().copied());
            if bindings.is_empty() {
                return;
            }
            let ask = Ask::KeepRuns { bindings: bindings.clone() }.encode();
            if Report::of_all(reader.ask_members(vec![node], ask).await).silent_nodes.is_empty() {
                return bindings.into_iter().for_each(|it| _ = self.shared.spent.take(it));
            }
        }
    }
}
