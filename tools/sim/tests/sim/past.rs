//! Cuts, and restores to past times.

use std::time::Duration;

use tokio::time::sleep;
use windlass_blob::Backend;
use windlass_catalog::checkpoint::Root;
use windlass_catalog::{Change, Hint, RollupChange, RollupTerms, RowFilter};
use windlass_ingest::Author;
use windlass_sim::{FIRST_REWOUND_SEED, NEW_LEVEL, OLD_LEVEL, run_seed};

use crate::feed::times_after;
use crate::{ADMIN, B, RECEIVER, Stage, TABLE, play};

#[test]
fn random_runs_with_restores_keep_every_promise() {
    let seeds = std::env::var("WINDLASS_TEST_SEEDS").map_or(8, |count| count.parse().unwrap());
    let (mut restored, mut failures) = (0, Vec::new());
    for seed in (FIRST_REWOUND_SEED..).take(seeds) {
        let report = run_seed(seed);
        failures.extend(report.violations.first().map(|it| format!("seed {seed}: {it}")));
        restored += report.restored;
    }
    assert!(failures.is_empty() && restored >= seeds, "{restored} tables were restored: {failures:#?}");
}

/// The older release would delete its packs, and a restore to its time would fail for good.
#[test]
fn a_lowering_leaves_no_anchor_above_its_level() {
    play(async |sim| {
        sim.config.lock().cluster.undo_window = Duration::from_mins(15);
        let stage = Stage::new(sim, NEW_LEVEL).await;
        for number in 0..4400 {
            let (database, table) = ("other".into(), format!("t{number}"));
            stage.commit(ADMIN, Change::EnsureTable { database, table, columns: Vec::new() }).await.unwrap();
        }
        let levels = async || {
            let (store, mut levels) = (&stage.world.store, Vec::new());
            for key in store.keys("past/catalog/root/").await {
                let root = Root::decode(&store.objects.get(&key, None).await.unwrap().body, NEW_LEVEL);
                levels.push(root.unwrap().catalog.committed_level());
            }
            levels
        };
        sleep(Duration::from_mins(2)).await;
        assert_eq!(levels().await, [NEW_LEVEL]);
        stage.lower(ADMIN).await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(levels().await, [OLD_LEVEL]);
    });
}

/// The past keeps each on record while a reel may have its rows, and an undo window is far longer than a script may take.
#[test]
fn a_lowering_does_not_wait_an_undo_window_for_final_deletes_and_keeps_young_cursors() {
    for has_seam in [false, true] {
        play(async |sim| {
            let stage = Stage::new(sim, NEW_LEVEL).await;
            let (database, now) = (
                stage.catalog().database_named(TABLE.database).unwrap().id,
                stage.on(ADMIN, async |it| it.shards.settled_time().await.unwrap()).await.unwrap(),
            );
            stage.write_as(Author::default(), "late,msg=a kw=1").await;
            let table = stage.on(ADMIN, async move |it| it.log.table(database, "late").await).await;
            let table = table.unwrap().unwrap().unwrap();
            let mut rows = RowFilter { first: now + 1, last: i64::MAX, tags: Vec::new() };
            let mut changes = Vec::new();
            if has_seam {
                let every = Duration::from_secs(20);
                let terms = RollupTerms { name: "r".into(), every, tables: vec![table.id], retention: None };
                changes.push(Change::Rollup { database, change: RollupChange::Create { terms, now } });
            } else {
                rows.tags.push((table.column("msg").unwrap().id, RowFilter::ANY_VALUE.into()));
            }
            changes.extend([
                Change::DeleteRows { database, table: table.id, rows, nonce: 1 },
                Hint::Final.on(database),
            ]);
            stage.commit(ADMIN, changes).await.unwrap();
            if has_seam {
                let (retention, now) = (Some(Duration::from_secs(60)), now + 60_000_000_002);
                sleep(Duration::from_secs(61)).await;
                let shorten = Change::SetRetention { database, table: Some(table.id), retention, now };
                stage.commit(ADMIN, shorten).await.unwrap();
                assert!(!stage.catalog().obstacles(OLD_LEVEL).is_empty());
                stage.until(|| stage.catalog().obstacles(OLD_LEVEL).is_empty()).await;
            }
            let cursor =
                stage.follow(B, TABLE.database, None, Duration::ZERO).await.unwrap().cursor().to_owned();
            stage.save(RECEIVER, 1).await;
            let follow = async {
                sleep(Duration::from_secs(290)).await;
                assert_eq!(times_after(&stage, &cursor).await, Ok(vec![1]));
            };
            tokio::join!(stage.lower(ADMIN), follow);
        });
    }
}
