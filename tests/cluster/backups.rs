//! Bringing one database of a backup into a running cluster, and moving a cluster to another store.

use crate::repairing::windlass;
use crate::support::Fixture;

#[tokio::test]
async fn one_database_comes_back_under_another_name_as_it_was_at_the_backup() {
    let cluster = Fixture::start(2, &["--grace", "0s"]).await;
    let odd = r#"a\ "b"\,c,t\=1=x\\\ y\,z f=-1.5e300,g=5e-324,i=-9223372036854775808i,u=18446744073709551615u,b=true,s="q\"\\
n" -5"#;
    let wide = |from: usize| (from..from + 1500).map(|n| format!("f{n}={n}i")).collect::<Vec<_>>().join(",");
    cluster.write(0, "plant", format!("{odd}\nt,id=a v=1 1\nt v=2 1\nwide {} 1", wide(0))).await.expect(204);
    cluster.write(0, "other", "t v=9 1").await.expect(204);
    for node in 0..2 {
        cluster.post(node, "/api/node/flush", "").await.expect(200);
    }
    cluster
        .write(1, "plant", format!("t,id=a w=3i 1\nt,id=b v=4 2\nwide {} 1", wide(1500)))
        .await
        .expect(204);
    cluster.typed("database retain plant 100y").await.ok();
    cluster.typed("rollup create --db plant ten --every 10min --table t --retention 200y").await.ok();
    let contents = async |database: &str| {
        let mut all = Vec::new();
        for sql in [r#"SELECT * FROM "a ""b"",c""#, "SELECT * FROM t ORDER BY time, id", "SELECT * FROM wide"]
        {
            all.push(cluster.sql(0, database, sql).await.expect(200).text);
        }
        all
    };
    let before = contents("plant").await;
    let dir = cluster.dir().display().to_string();
    let saved = format!("{dir}/saved");
    cluster.command(&["backup", &saved, "--dir", &dir], b"").await.ok();
    cluster.write(0, "plant", "t,id=a v=100 1").await.expect(204);

    let restore = async |flags: &[&str]| cluster.command(&[&["restore", &saved], flags].concat(), b"").await;
    assert!(restore(&["--db", "plant"]).await.failed().contains("--as"));
    assert!(restore(&["--db", "absent"]).await.failed().contains("no database absent"));
    restore(&["--db", "plant", "--as", "copy"]).await.ok();
    assert_eq!(contents("copy").await, before);
    let rollups = async |db: &str| cluster.typed(&format!("rollup list --db {db}")).await.ok();
    assert_eq!(rollups("copy").await, rollups("plant").await);
    let listed = cluster.get(0, "/api/v3/configure/database").await.json();
    let periods: Vec<_> = listed.as_array().unwrap().iter().map(|row| &row["retention_period"]).collect();
    assert!(periods[0] == periods[2] && periods[0] != periods[1], "{listed}");
}

#[tokio::test]
async fn a_copy_has_the_policies_and_every_column_of_a_table_too_wide_for_one_request() {
    let cluster = Fixture::start(1, &["--grace", "0s"]).await;
    let influxql = async |statement: &str| {
        cluster.post(0, &format!("/query?q={}", statement.replace(' ', "+")), "").await.expect(200).text
    };
    influxql("CREATE DATABASE plant WITH NAME long").await;
    influxql("CREATE RETENTION POLICY short ON plant DURATION 9000w REPLICATION 1").await;
    cluster.write(0, "plant/long", "t v=1 1").await.expect(204);
    let name = |n: usize| format!("{n:0>1000}");
    for n in 0..12 {
        let fields = Vec::from_iter((n * 100..n * 100 + 100).map(|n| format!("{}=1i", name(n))));
        cluster.write(0, "plant/short", format!("wide,tag{n}=a {} {n}", fields.join(","))).await.expect(204);
    }
    cluster.typed("delete --db plant/short wide --start 1970-01-01T00:00:00.000000011Z").await.ok();
    let dir = cluster.dir().display().to_string();
    let saved = format!("{dir}/saved");
    cluster.command(&["backup", &saved, "--dir", &dir], b"").await.ok();
    cluster.command(&["restore", &saved, "--db", "plant", "--as", "copy"], b"").await.ok();

    let contents = async |database: &str| {
        let sql =
            async |policy, sql| cluster.sql(0, &format!("{database}/{policy}"), sql).await.expect(200).text;
        let columns = "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = 'wide' ORDER BY 1";
        [
            influxql(&format!("SHOW RETENTION POLICIES ON {database}")).await,
            sql("long", "SELECT * FROM t").await,
            sql("short", "SELECT * FROM wide ORDER BY time").await,
            sql("short", columns).await,
        ]
    };
    let original = contents("plant").await;
    assert!(original[3].contains(&name(1199)) && original == contents("copy").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_is_refused_while_a_node_runs_and_goes_through_after_a_crash() {
    let (old, mut new) = tokio::join!(Fixture::start(1, &[]), Fixture::start(1, &[]));
    for process in new.processes().iter().rev() {
        new.kill(&process.name).await.unwrap();
    }
    new.start_empty_store().await;
    let place = old.dir().join("move").display().to_string();
    old.write(0, "plant", "t v=1 1").await.expect(204);
    windlass(&old, &["backup", &place]).await.ok();
    windlass(&new, &["restore", &place, "--prepare"]).await.ok();
    old.write(0, "plant", "t v=1 2").await.expect(204);
    windlass(&old, &["backup", &place]).await.ok();
    old.write(0, "plant", "t v=1 3").await.expect(204);
    old.kill("node1").await.unwrap();
    assert!(windlass(&new, &["restore", &place]).await.failed().contains("still running"));

    windlass(&old, &["backup", &place]).await.ok();
    windlass(&new, &["restore", &place]).await.ok();
    new.wipe("node1").unwrap();
    new.edit("node1", |node| _ = node.env.remove("WINDLASS_CLUSTER_ID")).unwrap();
    new.launch("node1").await.unwrap();
    assert_eq!(new.count(0, "plant", "t").await, 3);

    assert!(old.launch("node1").await.is_err(), "the old bucket is closed");
    windlass(&old, &["backup", &place, "--reopen", "--give-up-move"]).await.ok();
    windlass(&old, &["backup", &place]).await.ok();
    old.launch("node1").await.unwrap();
    assert_eq!(old.count(0, "plant", "t").await, 3);
}

#[tokio::test]
async fn the_backup_of_another_cluster_is_neither_replaced_nor_repaired_from() {
    let (own, other) = tokio::join!(Fixture::start(1, &[]), Fixture::start(1, &[]));
    let place = own.dir().join("saved").display().to_string();
    own.write(0, "plant", "t v=1 1").await.expect(204);
    other.write(0, "plant", "t v=2 1").await.expect(204);
    windlass(&own, &["backup", &place]).await.ok();
    for command in [&["backup", &place][..], &["repair", "--backup", &place]] {
        let refusal = windlass(&other, command).await.failed();
        assert!(refusal.contains("another cluster") && !refusal.contains("history"), "{refusal}");
    }
    own.command(&["restore", &place, "--db", "plant", "--as", "copy"], b"").await.ok();
    assert_eq!(own.sql(0, "copy", "SELECT v FROM t").await.json(), serde_json::json!([{"v": 1.0}]));
}
