//! Each minute's writes, by token and database.

use std::hash::BuildHasher;
use std::net::{IpAddr, SocketAddr};

use parking_lot::Mutex;
use thread_local::ThreadLocal;
use windlass_base::HashMap;

use super::entry::moment;
use super::{Activity, Entry, Outcome};

/// Past so many pairs in one minute and thread, further databases are added up without their names.
const MAX_TALLIES: usize = 20_000;

/// What became of one write.
pub(crate) struct Written<'a> {
    pub who: &'a str,
    pub address: SocketAddr,
    pub database: &'a str,
    pub points: u64,
    pub bytes: u64,
    pub is_saved: bool,
}

/// Each thread adds to its own, so a lock is contended once a minute.
#[derive(Default)]
pub(super) struct Writes {
    threads: ThreadLocal<Mutex<HashMap<u64, Tally>>>,
    /// Its seed is secret, so that no sender can choose a name that is counted as another's.
    keys: std::hash::RandomState,
}

struct Tally {
    who: String,
    database: String,
    address: Option<IpAddr>,
    has_other_addresses: bool,
    /// Writes, those of them that got an error, points and bytes.
    counts: [u64; 4],
}

impl Tally {
    fn add(&mut self, address: Option<IpAddr>, counts: [u64; 4]) {
        self.has_other_addresses |= address != self.address;
        self.counts = [0, 1, 2, 3].map(|at| self.counts[at] + counts[at]);
    }
}

impl Writes {
    pub fn add(&self, Written { who, address, mut database, points, bytes, is_saved }: Written<'_>) {
        let mut tallies = self.threads.get_or_default().lock();
        if tallies.len() >= MAX_TALLIES && !tallies.contains_key(&self.keys.hash_one((who, database))) {
            database = "";
        }
        let address = Some(address.ip().to_canonical());
        let new = || Tally {
            who: who.into(),
            database: database.into(),
            address,
            has_other_addresses: false,
            counts: [0; 4],
        };
        let tally = tallies.entry(self.keys.hash_one((who, database))).or_insert_with(new);
        tally.add(address, [1, (!is_saved).into(), points, bytes]);
    }

    /// An entry for each pair that has had a write since the last call, which was at `since`.
    pub fn take(&self, since: i64) -> impl Iterator<Item = Entry> {
        let mut all = HashMap::<u64, Tally>::default();
        for (key, tally) in self.threads.iter().flat_map(|it| std::mem::take(&mut *it.lock())) {
            if let Some(sum) = all.get_mut(&key) {
                sum.has_other_addresses |= tally.has_other_addresses;
                sum.add(tally.address, tally.counts);
            } else {
                all.insert(key, tally);
            }
        }
        all.into_values().map(move |Tally { who, database, address, has_other_addresses, counts }| {
            let figures =
                ["writes", "failed_writes", "points", "bytes"].into_iter().zip(counts.map(Into::into));
            let more = [
                ("since", moment(since).to_string().into()),
                ("other_addresses", has_other_addresses.into()),
            ];
            let outcome = match counts {
                [writes, failed, ..] if failed < writes => Outcome::Ok,
                _ => Outcome::Failed,
            };
            let figures = figures.chain(more).collect();
            Entry { who, database, address, outcome, figures, ..Entry::new(Activity::Write, "write", "http") }
        })
    }
}
