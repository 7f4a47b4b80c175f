//! A schema storm: new columns on Zipf tables, with several writers racing to add each one.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use super::{Class, Run};
use crate::answer::{compare, row};
use crate::client::{Body, WRITE_TIMEOUT, rows};
use crate::data::{Rng, Zipf};

/// A table that has gained this many columns passes its turn. Unbounded, the busiest would gain 250,000.
const COLUMNS_PER_TABLE: usize = 2000;
/// How many writers add the same columns at the same instant.
const RACERS: [usize; 8] = [1, 1, 1, 1, 2, 2, 3, 5];
/// The share of races that one more writer enters with integers in place of floats.
const WRONG_TYPE_SHARE: f64 = 0.05;
const READ_BACK_SHARE: f64 = 0.02;
/// Further races wait for one of these to end.
const MAX_OPEN_RACES: usize = 1024;

struct Race {
    number: usize,
    table: usize,
    /// For each writer, whether it sends integers.
    writers: Vec<bool>,
    read_back: bool,
}

impl Run {
    pub(super) async fn storm_on_schedule(self: Arc<Self>, start: Instant, end: Instant) {
        let (tables, columns) = (self.fleet.tables.len(), self.args.storm_columns);
        if self.args.storm <= 0.0 || columns == 0 {
            return;
        }
        let (zipf, mut rng, mut gained) =
            (Zipf::new(tables), Rng::new(self.fleet.shape.seed, 2), vec![0; tables]);
        let due =
            |number: usize| start + Duration::from_secs_f64((number * columns) as f64 / self.args.storm);
        let turns = Arc::new(Semaphore::new(MAX_OPEN_RACES));
        for number in (0..).take_while(|&number| due(number) < end) {
            let drawn = zipf.draw(&mut rng);
            let Some(table) =
                (drawn..tables).chain(0..drawn).find(|&table| gained[table] < COLUMNS_PER_TABLE)
            else {
                return self.recorder.wrong("the storm has filled every table: raise --tables");
            };
            gained[table] += columns;
            let mut writers = vec![false; *rng.pick(&RACERS)];
            writers.extend(rng.chance(WRONG_TYPE_SHARE).then_some(true));
            rng.shuffle(&mut writers);
            let race = Race { number, table, writers, read_back: rng.chance(READ_BACK_SHARE) };
            if number % self.args.parts == self.args.part {
                sleep_until(due(number)).await;
                if self.is_storm_paused.load(Relaxed) {
                    gained[table] -= columns;
                    continue;
                }
                let turn = turns.clone().acquire_owned().await;
                let (run, due) = (self.clone(), due(number));
                self.tasks.spawn(async move {
                    if let Err(error) = run.race(&race, due).await {
                        run.recorder.wrong(format!("storm race {number}: {error:#}"));
                    }
                    drop(turn);
                });
            }
        }
    }

    /// One type must win: its writers all get 204 and the others 400.
    async fn race(&self, race: &Race, due: Instant) -> Result<()> {
        let (table, number) = (&self.fleet.tables[race.table], race.number);
        let database = &self.fleet.databases[table.database];
        let write = async |(writer, &integers): (usize, &bool)| {
            let suffix = if integers { "i" } else { ".5" };
            let fields: Vec<_> = (0..self.args.storm_columns)
                .map(|column| format!("WSTM_{number}_{column}={number}{suffix}"))
                .collect();
            let series = self.fleet.visitor(race.table, &format!("storm-{writer}"));
            let time = self.fleet.time_before_all() - number as i64 * 1_000_000;
            let body = Body::plain(format!("{series} {} {time}", fields.join(",")));
            let attempt = |node| self.nodes.write(node, database, &body, WRITE_TIMEOUT);
            match self.request(Class::StormWrite, database, due, attempt).await {
                Err(failure) if failure.status != Some(400) => Err(failure),
                outcome => Ok((integers, outcome.is_ok())),
            }
        };
        let outcomes = join_all(race.writers.iter().enumerate().map(write)).await;
        let outcomes = outcomes.into_iter().collect::<Result<Vec<_>, _>>()?;
        let winners = outcomes.iter().filter(|(_, saved)| *saved).count();
        let integers_won = outcomes.contains(&(true, true));
        let consistent = outcomes.iter().all(|&(integers, saved)| saved == (integers == integers_won));
        ensure!(consistent && winners > 0, "no one type won; (integers, saved) were {outcomes:?}");
        self.recorder.saved((winners * self.args.storm_columns) as u64, self.args.storm_columns as u64);
        if race.read_back {
            let sql = format!("SELECT count(\"WSTM_{number}_0\") AS n FROM \"{}\"", table.name);
            let ask = |node| self.nodes.query(node, database, &sql);
            let result = self.request(Class::StormQuery, database, Instant::now(), ask).await?;
            compare(&rows(&result)?, &[row([("n", winners.into())])])?;
        }
        Ok(())
    }
}
