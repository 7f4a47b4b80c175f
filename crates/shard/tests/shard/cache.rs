//! What a new owner fetches before it is asked.

use windlass_base::ColumnId;
use windlass_catalog::Change;
use windlass_scan::{Column, Comparison, Literal, Predicate, Scan, Test};
use windlass_shard::Config;

use crate::harness::{Cluster, Table, fleet, pass, points, scan};

#[tokio::test(start_paused = true)]
async fn a_lent_shard_has_its_newest_segments_fetched_and_one_that_stays_the_rest() {
    let folder = tempfile::tempdir().unwrap();
    let cluster =
        Cluster::with_config(Config { cache_dir: Some(folder.path().into()), ..Config::default() }).await;
    let (a, b, c) = (cluster.node("a").await, cluster.node("b").await, cluster.node("c").await);
    let fetched_by_all = c.env.metrics().counter("segment_fetched_bytes", "");
    let table = cluster.table("db", &a).await;
    let old: Vec<_> = (0..700_000).map(|n| (n % 1000, i64::from(n) + 2, a.env.random() as i64)).collect();
    for points in [&old, &fleet(1, 1)] {
        cluster.write(table, points).await;
        a.shards.flush_all().await;
    }
    // The nodes share the folder.
    std::fs::read_dir(&folder).unwrap().for_each(|file| std::fs::remove_file(file.unwrap().path()).unwrap());
    cluster.hand(table, &b).await;
    pass(2).await;
    assert!((1..1 << 20).contains(&fetched_by_all.get()), "{}", fetched_by_all.get());
    cluster.hand(table, &c).await;
    pass(8).await;
    let unasked = fetched_by_all.get();
    assert!(unasked > 4 << 20, "{unasked}");
    assert_eq!(cluster.read(table).await.len(), old.len() + fleet(1, 1).len());
    assert_eq!(fetched_by_all.get(), unasked);
}

#[tokio::test(start_paused = true)]
async fn readers_that_lack_the_same_blocks_fetch_them_once() {
    let cluster = Cluster::new().await;
    let (a, b) = (cluster.node("a").await, cluster.node("b").await);
    let table = cluster.table("db", &a).await;
    let points: Vec<_> = (0..200_000).map(|n| (n % 1000, i64::from(n), a.env.random() as i64)).collect();
    cluster.write(table, &points).await;
    a.shards.flush_all().await;
    cluster.hand(table, &b).await;
    for read in [(); 4].map(|()| cluster.try_read(table)) {
        assert_eq!(read.await.unwrap().unwrap().len(), points.len());
    }
    let fetched = b.env.metrics().counter("segment_fetched_bytes", "").get();
    assert_eq!(fetched, b.shards.segment_infos().iter().map(|segment| segment.bytes).sum::<u64>());
}

#[tokio::test(start_paused = true)]
async fn the_disk_keeps_only_segments_that_are_listed_or_read() {
    let folder = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::new().await;
    cluster.config.cache_dir = Some(folder.path().into());
    let a = cluster.node("a").await;
    let mut tables = Vec::new();
    for name in ["kept", "moved", "dropped"] {
        tables.push(cluster.table(name, &a).await);
        cluster.write(tables[tables.len() - 1], &fleet(1, 1)).await;
    }
    a.shards.flush_all().await;
    cluster.hand(tables[1], &cluster.client).await;
    cluster.commit(Change::DropDatabase { database: tables[2].database }).await;
    for (seconds, files) in [(5, 2), (1800, 1)] {
        pass(seconds).await;
        assert_eq!(folder.path().read_dir().unwrap().count(), 2 * files, "each has a label");
    }
}

/// The readings of one device.
async fn look_up(cluster: &Cluster, table: Table, device: u32) -> Vec<i64> {
    let test = Test::Compare(Comparison::Equal, Literal::Text(device.to_string()));
    let scan = Scan { filters: vec![Predicate::Test(Column::tag(ColumnId(0)), test)], ..scan(table) };
    let frames = cluster.reader().read(async |query| query.scan(table.database, scan.clone()).await).await;
    points(frames.unwrap().unwrap()).await.unwrap().into_iter().map(|point| point.2).collect()
}

#[tokio::test(start_paused = true)]
async fn a_segment_is_fetched_whole_once_lookups_have_missed_it_often() {
    const DEVICES: u32 = 200_000;
    let (mut cluster, folder) = (Cluster::new().await, tempfile::tempdir().unwrap());
    let a = cluster.node("a").await;
    // Too small to be filled at a takeover.
    (cluster.config.cache_dir, cluster.config.disk_cache_bytes) = (Some(folder.path().into()), 128 << 20);
    let b = cluster.node("b").await;
    let table = cluster.table("db", &a).await;
    let readings: Vec<_> = (0..DEVICES).map(|device| (device, 1, a.env.random() as i64)).collect();
    cluster.write(table, &readings).await;
    a.shards.flush_all().await;
    cluster.hand(table, &b).await;
    pass(10).await;
    let [size] = b.shards.segment_infos().iter().map(|it| it.bytes).collect::<Vec<_>>()[..] else { panic!() };
    let fetched = b.env.metrics().counter("segment_fetched_bytes", "");
    let gets_for = async |devices: std::ops::Range<u32>, pause| {
        let before = b.link.count("get shard/");
        for device in devices {
            assert_eq!(look_up(&cluster, table, device).await, [readings[device as usize].2]);
            pass(pause).await;
        }
        b.link.count("get shard/") - before
    };

    let seldom = gets_for(0..20, 30).await;
    assert!(seldom >= 40 && fetched.get() < size / 2, "{seldom} gets, {} of {size} bytes", fetched.get());
    let often = gets_for(20..520, 0).await;
    assert!(often < 100, "{often} gets for a segment of {size} bytes");
    pass(1).await;
    assert_eq!(gets_for(520..1000, 0).await, 0);
}
