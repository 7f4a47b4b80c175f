//! What is gone for good from the past, and what is not.

mod figures;

use windlass_catalog::{RollupChange, RollupTerms, Scope};

use super::*;

/// A table under its database's period, with what each past moment must still show.
#[derive(Default)]
struct Ages {
    rows: Rows,
    period: Option<i64>,
    /// Nothing before this time is written, since a rollup may have closed it.
    floor: i64,
    moments: Vec<(i64, Rows)>,
}

impl Ages {
    fn expire(&mut self, now: i64) {
        let bound = self.period.map_or(i64::MIN, |it| now - it * SECOND);
        self.rows.retain(|at, _| at.1 >= bound);
        self.floor = self.floor.max(bound);
    }

    fn erase(&mut self, goes: impl Fn(&(u32, i64)) -> bool) {
        let all = self.moments.iter_mut().map(|it| &mut it.1).chain([&mut self.rows]);
        all.for_each(|rows| rows.retain(|at, _| !goes(at)));
    }
}

async fn story_of_periods(seed: u64) {
    let (cluster, nodes, table) =
        scene(Config { undo_window: Duration::from_secs(8 * WINDOW), ..config() }).await;
    let (dice, database, mut ages) = (Env::seeded(seed), table.database, Ages::default());
    let other = Some(cluster.add_table("db", "before").await.id);
    let pick = |bound: u64| (dice.random() % bound) as i64;
    for step in 0..120 {
        let now = cluster.env.wall_nanos();
        ages.expire(now);
        match pick(16) {
            0..4 => {
                let time = || (now - pick(3000) * SECOND).max(ages.floor + 100 * SECOND);
                let points = Rows::from_iter((0..30).map(|_| ((pick(8) as u32, time()), step)));
                cluster.write(table, &listed(&points)).await;
                ages.rows.extend(points);
            }
            4 => nodes[0].shards.flush_all().await,
            5 | 6 => pass(pick(400) as u64).await,
            7 | 8 => {
                let period = (pick(2) == 0).then(|| 300 + pick(2500));
                cluster.commit(retain(table, period.map(|it| it as u64), now)).await;
                if let Some(shorter) = period.filter(|&it| it < ages.period.unwrap_or(i64::MAX)) {
                    ages.erase(|at| at.1 < now - shorter * SECOND);
                }
                ages.period = period;
            }
            9 => {
                let retention = Some(Duration::from_secs(1000 - step as u64));
                cluster.commit(Change::SetRetention { database, table: other, retention, now }).await;
            }
            10 => {
                let found = cluster.client.log.current().database(database).unwrap().clone();
                let (name, tables) = (format!("r{step}").into(), vec![table.id; pick(2) as usize]);
                let terms = RollupTerms { name, every: Duration::from_secs(100), tables, retention: None };
                let change = match found.rollups().get(pick(2) as usize) {
                    Some(rollup) => RollupChange::Destroy { id: rollup.id, until: None },
                    None => RollupChange::Create { terms, now },
                };
                cluster.commit(change.of(&found)).await;
            }
            11 => {
                let device = pick(8) as u32;
                let Change::DeleteRows { rows, .. } = delete_device(table, device) else { unreachable!() };
                let delete = Change::DeleteRows { database, table: table.id, rows, nonce: step as u64 };
                cluster.commit_all(vec![delete, Hint::Final.on(database)]).await;
                ages.erase(|at| at.0 == device);
            }
            12 | 13 if !ages.moments.is_empty() => {
                let (at, rows) = &ages.moments[pick(ages.moments.len() as u64) as usize];
                let copy = cluster.restore("db", Some("t").filter(|_| pick(2) == 0), *at, "copy").await;
                assert_eq!(cluster.read(copy).await, listed(rows), "seed {seed}, step {step}");
                cluster.commit(Change::DropDatabase { database: copy.database }).await;
            }
            _ => {
                let at = cluster.moment().await;
                ages.expire(at);
                ages.moments.push((at, ages.rows.clone()));
            }
        }
    }
    cluster.env.cancel();
}

#[tokio::test(start_paused = true)]
async fn restores_match_a_model_through_periods_rollups_and_erasures() {
    for seed in 0..std::env::var("WINDLASS_TEST_SEEDS").map_or(4, |count| count.parse().unwrap()) {
        Box::pin(story_of_periods(seed)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_just_after_an_erasure_keeps_none_of_it_in_the_store() {
    for kind in ["rows", "table", "period"] {
        let (cluster, _nodes, table) = scene(config()).await;
        let (other, now) = (cluster.add_table("db", "before").await, cluster.env.wall_nanos());
        cluster.write(other, &[(7, now - 900 * SECOND, 1)]).await;
        cluster.write(table, &[(1, now, 1), (2, now, 1)]).await;
        pass(100).await;
        let at = cluster.moment().await;
        match kind {
            "rows" => cluster.erase_device(other, 7).await,
            "table" => cluster.commit(Change::DropTable { database: other.database, table: other.id }).await,
            _ => cluster.commit(retain(table, Some(800), cluster.env.wall_nanos())).await,
        }
        let copy = cluster.restore("db", Some("t"), at, "copy").await;
        cluster.commit(Change::DropDatabase { database: table.database }).await;
        pass(WINDOW / 4).await;
        assert_eq!(
            (cluster.read(copy).await.len(), cluster.points_in_segments().await),
            (2, vec![2]),
            "{kind}"
        );
        cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn a_shortening_without_its_record_is_read_from_the_log() {
    let (cluster, _nodes, table) = scene(config()).await;
    let now = cluster.env.wall_nanos();
    let points = [(1, now - 2000 * SECOND, 1), (1, now - 900 * SECOND, 2)];
    cluster.write(table, &points).await;
    let at = cluster.moment().await;
    cluster.commit(retain(table, Some(1000), cluster.env.wall_nanos())).await;
    let record = cluster.client.log.current().database(table.database).unwrap().final_expiries().next();
    cluster.commit(record.unwrap().forget(table.database)).await;
    for (seconds, name) in [(0, "soon"), (600, "late")] {
        pass(seconds).await;
        assert_eq!(cluster.read(cluster.restore("db", None, at, name).await).await, points[1..]);
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_were_unflushed_at_a_final_shortening_leave_the_past_once_their_rollup_has_them() {
    let (cluster, _nodes, table) =
        scene(Config { undo_window: Duration::from_secs(8 * WINDOW), ..config() }).await;
    let (every, now) = (Duration::from_secs(100), cluster.env.wall_nanos());
    let terms = RollupTerms { name: "r".into(), every, tables: Vec::new(), retention: None };
    cluster
        .commit(Change::Rollup { database: table.database, change: RollupChange::Create { terms, now } })
        .await;
    cluster.write(table, &Vec::from_iter((0..500).map(|it| (7, now - 5000 * SECOND + it, 1)))).await;
    cluster.commit(retain(table, Some(1000), now)).await;
    pass(WINDOW).await;
    let points = cluster.points_in_segments().await;
    assert!(
        !cluster.reels_have(7).await && !points.is_empty() && points.iter().all(|&it| it < 500),
        "{points:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn the_newest_minute_of_a_final_shortening_leaves_the_past_though_it_is_flushed_afterwards() {
    for is_lengthened in [false, true] {
        let (cluster, nodes, table) =
            scene(Config { undo_window: Duration::from_secs(8 * WINDOW), ..config() }).await;
        let now = cluster.env.wall_nanos();
        let old = |count| Vec::from_iter((0..count).map(|it| (7, now - 100_001 * SECOND + it, 1)));
        cluster.write(table, &[old(500), vec![(1, now, 1)]].concat()).await;
        cluster.commit(retain(table, Some(100_000), now)).await;
        cluster.read(table).await;
        nodes[0].shards.flush_all().await;
        assert_eq!(cluster.points_in_segments().await, [501]);
        let mut kept = vec![(1, now, 1)];
        if is_lengthened {
            cluster.commit(retain(table, None, cluster.env.wall_nanos())).await;
            cluster.write(table, &old(3)).await;
            kept.extend(old(3));
        }
        pass(100).await;
        let at = cluster.moment().await;
        cluster.commit(delete_device(table, 7)).await;
        pass(WINDOW / 2).await;
        let points = cluster.points_in_segments().await;
        assert!(points.iter().all(|&it| it < 500), "{points:?}");
        assert_eq!(cluster.read(cluster.restore("db", None, at, "copy").await).await, kept);
        cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn the_final_drop_of_a_field_reaches_a_dropped_table_of_the_same_name() {
    let (cluster, _nodes, Table { database, id }) = scene(config()).await;
    let scope = Scope::Table(database, id);
    cluster.commit(Change::Hide { scope, until: i64::MAX, keep_tokens: true }).await;
    let table = cluster.add_table("db", "t").await.id;
    cluster.commit(Change::DropField { database, table, column: ColumnId(1) }).await;
    assert!(cluster.client.log.current().database(database).unwrap().rules(id).is_field_dropped(ColumnId(1)));
}

#[tokio::test(start_paused = true)]
async fn what_is_final_reaches_a_restore_of_a_namesake_and_a_period_spares_its_undrop() {
    for case in 0..6 {
        let (cluster, _nodes, old) = scene(config()).await;
        let now = cluster.env.wall_nanos();
        let points = [(1, now - 2000 * SECOND, 1), (2, now, 2)];
        cluster.write(old, &points).await;
        let (at, kind) = (cluster.moment().await, ["rows", "table's period", "period"][case / 2]);
        let scope = [Scope::Database(old.database), Scope::Table(old.database, old.id)][case % 2];
        cluster.commit(Change::Hide { scope, until: i64::MAX, keep_tokens: true }).await;
        let new @ Table { database, id } = cluster.add_table("db", "t").await;
        let (table, retention) = ((kind != "period").then_some(id), Some(Duration::from_secs(1000)));
        match kind {
            "rows" => cluster.erase_device(new, 1).await,
            _ => cluster.commit(Change::SetRetention { database, table, retention, now }).await,
        }
        for (seconds, name) in [(0, "soon"), (600, "late")] {
            pass(seconds).await;
            assert_eq!(
                cluster.read(cluster.restore("db", None, at, name).await).await,
                points[1..],
                "{case}"
            );
        }
        assert_eq!(cluster.client.log.current().database(old.database).unwrap().delete_count(), 0);
        cluster.commit(Change::Unhide { scope, name: "back".into() }).await;
        // A database's period holds for its own dropped tables.
        let is_destroyed = kind == "rows" || kind == "period" && database == old.database;
        assert_eq!(cluster.read(old).await, points[usize::from(is_destroyed)..], "{case}");
        assert_eq!(cluster.reels_have(1).await, !is_destroyed);
        cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_needs_no_segment_of_a_volume_that_only_another_heir_of_a_split_had_rows_in() {
    let binding = Binding { settled_bytes: 0, segments: 2, volumes: 2 };
    let (cluster, [a, b], table) = scene(Config { binding, ..config() }).await;
    let mut points = Vec::from_iter((0..12).map(|device| (device, i64::from(device) * SECOND, 1)));
    for &point in &points {
        cluster.write(table, &[point]).await;
        a.shards.flush_all().await;
        pass(10).await;
    }
    let slow = cluster.node("slow").await;
    cluster.reshard(table, &[&slow, &b]).await;
    pass(1).await;
    // One heir takes its segments out of the volumes, while the other still lists those volumes.
    slow.link.hold("put shard/");
    let upper = cluster.shards(table).pop().unwrap();
    for point in points.extract_if(.., |it| !cluster.batch(table, &upper, &[*it]).rows.is_empty()) {
        cluster.erase_device(table, point.0).await;
    }
    pass(100).await;
    // Only a write makes a cut that has those manifests.
    let later = Vec::from_iter((12..40).map(|device| (device, 12 * SECOND, 1)));
    cluster.write(table, &later).await;
    points.extend(later);
    let at = cluster.moment().await;
    slow.link.release("put shard/");
    pass(100).await;
    for node in [&a, &b] {
        cluster.assign_all(node).await;
        pass(1200).await;
    }
    assert_eq!(cluster.read(cluster.restore("db", None, at, "copy").await).await, points);
}
