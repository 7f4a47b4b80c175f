//! Each minute's writes, by token, database and protocol.

use std::hash::BuildHasher;
use std::net::{IpAddr, SocketAddr};

use parking_lot::Mutex;
use thread_local::ThreadLocal;
use windlass_base::HashMap;

use super::entry::moment;
use super::{Activity, Entry, Outcome, note};

/// Past so many pairs in one minute and thread, further databases are added up without their names.
const MAX_TALLIES: usize = 20_000;

/// How a write came.
#[derive(Clone, Copy)]
pub(crate) struct Way {
    address: Option<IpAddr>,
    protocol: &'static str,
}

impl Way {
    pub fn of_lines(client: SocketAddr) -> Self {
        Self { address: Some(client.ip().to_canonical()), protocol: "http" }
    }

    /// That of the request that this task is running. Its own line comes only when it ends, which a crash may forestall.
    pub fn of_request() -> Option<Self> {
        let mut way = None;
        note(|entry| way = Some(Self { address: entry.address, protocol: entry.protocol }));
        way
    }
}

/// What became of one write.
pub(crate) struct Written<'a> {
    pub who: &'a str,
    pub way: Way,
    pub database: &'a str,
    pub points: u64,
    pub bytes: u64,
    pub outcome: Outcome,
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
    protocol: &'static str,
    has_other_addresses: bool,
    /// Whether one of those that got an error, or no answer, may have been saved.
    is_in_doubt: bool,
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
    pub fn add(&self, Written { who, way, mut database, points, bytes, outcome }: Written<'_>) {
        let Way { address, protocol } = way;
        let mut tallies = self.threads.get_or_default().lock();
        if tallies.len() >= MAX_TALLIES
            && !tallies.contains_key(&self.keys.hash_one((who, database, protocol)))
        {
            database = "";
        }
        let new = || Tally {
            who: who.into(),
            database: database.into(),
            address,
            protocol,
            has_other_addresses: false,
            is_in_doubt: false,
            counts: [0; 4],
        };
        let tally = tallies.entry(self.keys.hash_one((who, database, protocol))).or_insert_with(new);
        tally.is_in_doubt |= outcome == Outcome::Unknown;
        tally.add(address, [1, (outcome != Outcome::Ok).into(), points, bytes]);
    }

    /// An entry for each pair that has had a write since the last call, which was at `since`.
    pub fn take(&self, since: i64) -> impl Iterator<Item = Entry> {
        let mut all = HashMap::<u64, Tally>::default();
        for (key, tally) in self.threads.iter().flat_map(|it| std::mem::take(&mut *it.lock())) {
            if let Some(sum) = all.get_mut(&key) {
                sum.has_other_addresses |= tally.has_other_addresses;
                sum.is_in_doubt |= tally.is_in_doubt;
                sum.add(tally.address, tally.counts);
            } else {
                all.insert(key, tally);
            }
        }
        all.into_values().map(
            move |Tally { who, database, address, protocol, has_other_addresses, is_in_doubt, counts }| {
                let figures =
                    ["writes", "failed_writes", "points", "bytes"].into_iter().zip(counts.map(Into::into));
                let more = [
                    ("since", moment(since).to_string().into()),
                    ("other_addresses", has_other_addresses.into()),
                ];
                let outcome = match counts {
                    [writes, failed, ..] if failed < writes => Outcome::Ok,
                    _ if is_in_doubt => Outcome::Unknown,
                    _ => Outcome::Failed,
                };
                let figures = figures.chain(more).collect();
                Entry {
                    who,
                    database,
                    address,
                    outcome,
                    figures,
                    ..Entry::new(Activity::Write, "write", protocol)
                }
            },
        )
    }
}
