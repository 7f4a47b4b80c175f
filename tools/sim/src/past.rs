//! A client that restores a database to past times, amid the scenario and after it.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};
use windlass_base::Sequence;
use windlass_blob::Backend;
use windlass_catalog::{Cut, Entry, PastChange};
use windlass_node::Session;
use windlass_shard::Unrestored;

use crate::history::{Contents, Read, Span, Table, Tick};
use crate::{Sim, select};

/// Nothing is ever erased from these. Their database has others too.
const TABLES: [Table; 2] =
    [Table { database: "grid", name: "turbine" }, Table { database: "grid", name: "meter" }];
const AMID: [&str; 3] = ["amid1", "amid2", "amid3"];
const AFTER: [&str; 3] = ["after1", "after2", "after3"];
const PATIENCE: Duration = Duration::from_secs(90);
/// The client sees an entry within so many nanoseconds.
const SEEN_WITHIN: i64 = 100_000_000;

/// What the client has seen and done.
#[derive(Default)]
pub(crate) struct Restores {
    /// When each entry of the catalog was stored.
    entries: Vec<Span>,
    /// The cuts among them, each with the true time by which it was.
    cuts: Vec<(Cut, i64)>,
    /// The restored databases, with their cuts.
    copies: Vec<(&'static str, Sequence)>,
}

pub(crate) struct Restorer {
    stop: oneshot::Sender<()>,
    done: JoinHandle<Restores>,
}

impl Restorer {
    pub fn start(sim: Sim) -> Self {
        sim.config.lock().cluster.undo_window = Duration::from_secs(sim.world.pick(&[8, 86_400, 86_400]));
        let (stop, stopped) = oneshot::channel();
        Self { stop, done: tokio::spawn(watch(sim, stopped)) }
    }

    /// The cluster must be well again, and so must restore to any time that it keeps.
    pub async fn stop(self, sim: &Sim) -> Restores {
        let (_, end) = (self.stop.send(()), sim.world.true_time());
        let mut restores = self.done.await.expect("it does not panic");
        let horizon = sim.catalog().horizon().map(|it| it.time);
        let first =
            horizon.zip(first_saved(sim)).map_or(end, |(kept, saved)| kept.max(saved) + 2_000_000_000);
        let is_kept = sim.config.lock().cluster.undo_window > PATIENCE && !sim.world.clocks.were_ever_wrong();
        for name in AFTER.into_iter().filter(|_| first < end) {
            match restore(sim.clone(), name, sim.world.range(first..end), restores.cuts.clone()).await {
                Ok(copy) => restores.copies.push(copy),
                Err(why) if is_kept => sim.world.violate(format_args!("P8: a restore failed: {why}")),
                Err(_) => {}
            }
        }
        restores
    }
}

fn first_saved(sim: &Sim) -> Option<i64> {
    let history = sim.history.lock();
    let shows_rows = |read: &&Read| TABLES.contains(&read.table) && !read.contents.rows.is_empty();
    history.reads.iter().find(shows_rows).map(|read| history.times[read.span.end as usize - 1])
}

async fn watch(sim: Sim, mut stopped: oneshot::Receiver<()>) -> Restores {
    let (mut entries, mut requests, mut names, mut start) = (Vec::new(), JoinSet::new(), AMID.iter(), 0);
    let mut cuts = Vec::new();
    while stopped.try_recv().is_err() {
        sleep(Duration::from_millis(20)).await;
        let (world, end) = (&sim.world, sim.tick());
        while let Ok(it) =
            world.store.objects.get(&format!("catalog/log/{:020}", entries.len() + 1), None).await
        {
            cuts.extend(
                Entry::decode(it.body)
                    .ok()
                    .and_then(|it| Cut::in_entry(&it))
                    .map(|it| (it, world.true_time())),
            );
            entries.push(Span { start, end });
        }
        start = end;
        if let Some(name) = world.chance(0.004).then(|| names.next()).flatten() {
            let time = world.true_time() - world.any_scale(6_000).as_nanos() as i64;
            requests.spawn(restore(sim.clone(), name, time, cuts.clone()));
        }
    }
    Restores { entries, cuts, copies: requests.join_all().await.into_iter().flatten().collect() }
}

/// As the server does it.
async fn restore(
    sim: Sim,
    name: &'static str,
    time: i64,
    cuts: Vec<(Cut, i64)>,
) -> Result<(&'static str, Sequence), String> {
    // Only a fault keeps a change out of every cut for a second, or a cut on its way for as long and until after `time`.
    // The store's dates are whole seconds, so nobody can tell how long after.
    let next_cut = cuts.iter().map(|it| it.1).find(|&stored| stored > time);
    let was_held_up = move |before: i64| {
        let owed = before - 1_000_000_000 + SEEN_WITHIN..time - SEEN_WITHIN;
        let was_on_its_way = |&(cut, stored): &(Cut, i64)| {
            cut.time - 1 == before && stored > time.max(cut.time + 1_000_000_000)
        };
        !cuts.iter().any(|it| owed.contains(&it.1)) || cuts.iter().any(was_on_its_way)
    };
    let ask = async move |session: Arc<Session>| {
        let prepare = |time| session.shards.past().prepare_restore(TABLES[0].database, None, time, name);
        let first = prepare(time).await;
        if let Err(Unrestored::Uncut(offered)) = &first {
            tracing::info!(target: "sim", "restore of {name} to {time} is offered {offered:?}");
        }
        let prepared = match first {
            // The time that such a refusal offers must be granted.
            Err(Unrestored::Uncut([before, after]))
                if before < time && time < after && was_held_up(before) =>
            {
                prepare(after).await
            }
            // So must the end of a lull in which a writer has died, if that went on for over a second.
            Err(why) if why.to_string().contains("a writer had just died") => {
                match next_cut.filter(|&stored| stored > time + 1_000_000_000) {
                    Some(stored) => prepare(stored).await,
                    None => Err(why),
                }
            }
            prepared => prepared,
        };
        let prepared = prepared.map_err(|why| why.to_string())?;
        let graft = PastChange::Graft { database: prepared.database, graft: prepared.graft.clone() };
        session.log.commit(graft).await.map_err(|why| why.to_string())?;
        let catalog = session.shards.past().see_through(prepared.database, &prepared.graft).await?;
        catalog.database_named(name).map(|_| (name, prepared.cut.sequence)).ok_or("called off".to_owned())
    };
    let answer = sim.on(sim.world.pick(&sim.nodes()), async move |it| timeout(PATIENCE, ask(it)).await).await;
    tracing::info!(target: "sim", "restore of {name} to {time}: {answer:?}");
    answer.and_then(Result::ok).unwrap_or_else(|| Err("no answer".into()))
}

impl Restores {
    /// Records each copy as the answer to a query of its source, asked while its cut was stored.
    pub async fn read(self, sim: &Sim) {
        for (database, cut) in self.copies {
            let Some(&Span { start, end }) = self.entries.get(cut.0 as usize - 1) else { continue };
            let mut answers = Vec::new();
            for table in TABLES {
                match timeout(PATIENCE, read(sim, Table { database, ..table })).await {
                    Ok(contents) => answers.push((table, contents)),
                    Err(_) => sim.world.violate(format_args!("P8: {database} cannot be read")),
                }
            }
            // A value is its line's ID, a tick from before that was sent. All that was acknowledged by then is due.
            let values = answers.iter().flat_map(|it| &it.1.rows).flat_map(|row| row.1.values().copied());
            let span = Span { start: values.fold(start, Tick::max), end };
            let reads = answers.into_iter().map(|(table, contents)| Read { span, table, contents });
            sim.history.lock().restored.extend(reads);
        }
    }
}

async fn read(sim: &Sim, table: Table) -> Contents {
    loop {
        let ask = async move |it: Arc<Session>| select(it.reader.begin().await?, table, false).await;
        match sim.on(sim.world.pick(&sim.nodes()), ask).await {
            Some(Ok(contents)) => return contents,
            failure => tracing::info!(target: "sim", "query of {table}: {failure:?}"),
        }
        sleep(Duration::from_secs(1)).await;
    }
}
