//! A primary and its standby, as their operator meets them.

use std::time::{Duration, Instant};

use serde_json::{Value, json};
use windlass_harness::{Options, Role};

use crate::support::{BINARY, Fixture, send};

const PATIENCE: Duration = Duration::from_secs(120);

async fn two_sites(nodes: u16) -> [Fixture; 2] {
    let options =
        || Options { nodes, store_nodes: 1, serve_flags: vec!["--grace=0s".into()], ..Options::new(BINARY) };
    let east = Fixture::with(options()).await;
    east.write(0, "plant", "t,id=a v=1 1\nundropped v=1 1\ndropped v=1 1").await.expect(204);
    let west = Fixture::with(Options { standby_of: Some(east.dir().into()), ..options() }).await;
    [east, west]
}

pub async fn caught_up(standby: &Fixture) {
    let began = Instant::now();
    loop {
        let (waited, answer) = (began.elapsed(), standby.get(0, "/api/standby").await);
        let view = if answer.status == 200 { answer.json() } else { Value::Null };
        let has_all = view["lag_seconds"].as_f64().is_some_and(|lag| lag < waited.as_secs_f64());
        if view["role"] == "standby" && has_all && standby.get(0, "/ready").await.status == 200 {
            return;
        }
        assert!(waited < PATIENCE, "{}", answer.text);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

async fn rows(site: &Fixture, sql: &str) -> Value {
    site.sql(0, "plant", sql).await.expect(200).json()
}

/// The `id` of each row after a cursor, which is moved on.
async fn follow(site: &Fixture, cursor: &mut String) -> Vec<Value> {
    let printed =
        site.command(&["follow", "--db=plant", "--once", &format!("--cursor={cursor}")], b"").await.ok();
    let mut lines: Vec<Value> = printed.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    *cursor = lines.pop().unwrap()["cursor"].as_str().unwrap().into();
    lines.iter().filter(|line| line["event"].is_null()).map(|row| row["tags"]["id"].clone()).collect()
}

#[tokio::test]
async fn stranded_rows_go_beneath_what_the_new_primary_has_written_or_still_has_erased() {
    let [east, west] = &two_sites(1).await;
    let mut shared = String::new();
    follow(east, &mut shared).await;
    caught_up(west).await;
    west.kill("node1").await.unwrap();
    let stranded = "t,id=a v=2 1\nt,id=b v=2 1\nt,id=c v=2 1\nt,id=d v=2 1\nt,id=e v=2,odd=2 1\nundropped v=2 1\ndropped v=2 1";
    east.write(0, "plant", stranded).await.expect(204);
    east.typed("token create late --read plant").await.ok();
    let mut beyond = shared.clone();
    assert_eq!(follow(east, &mut beyond).await.len(), 7);
    east.kill("node1").await.unwrap();

    west.launch("node1").await.unwrap();
    west.typed("standby promote").await.ok();
    west.write(0, "plant", "t,id=b v=3,odd=true 1").await.expect(204);
    assert_eq!(follow(west, &mut shared).await, ["b"]);
    west.get(0, &format!("/api/feed?db=plant&cursor={beyond}")).await.expect(410);
    for order in [
        "delete --db plant t --tag id=c",
        "delete --db plant t --tag id=d",
        "undelete --db plant t",
        "table drop --db plant dropped",
        "table drop --db plant undropped",
        "table undrop --db plant undropped",
        "field drop --db plant t v",
        "field undrop --db plant t v",
    ] {
        west.typed(order).await.ok();
    }

    east.spawn("node1").unwrap();
    let printed = east.typed(&format!("standby rejoin --of {}", west.urls()[0])).await.ok();
    assert!(printed.contains("late"), "{printed}");
    let unplaced = printed.split([' ', ',']).find(|word| word.ends_with("-unplaced.lp")).expect(&printed);
    for site in [east, west] {
        let expected =
            [("a", 2.0), ("b", 3.0), ("d", 2.0), ("e", 2.0)].map(|(id, v)| json!({"id": id, "v": v}));
        assert_eq!(rows(site, "SELECT id, v FROM t ORDER BY id").await, json!(expected));
        assert_eq!(rows(site, "SELECT v FROM undropped").await, json!([{"v": 2.0}]));
        site.sql(0, "plant", "SELECT v FROM dropped").await.expect(400);
    }
    west.typed("field rename --db plant t odd flag").await.ok();
    east.typed(&format!("write --url {} {unplaced}", west.urls()[0])).await.ok();
    assert_eq!(rows(west, "SELECT id FROM t WHERE odd = 2").await, json!([{"id": "e"}]));
}

#[tokio::test]
async fn a_standby_sends_on_every_change_also_where_it_would_find_nothing_to_do() {
    let [_east, west] = &two_sites(1).await;
    caught_up(west).await;
    let configure = [
        "POST database",
        "PUT database",
        "DELETE database?db=new",
        "DELETE database/retention_period?db=plant",
        "PUT database/limits",
        "PUT database/partition",
        "POST table",
        "PUT table",
        "DELETE table?db=plant&table=new",
        "PUT field",
        "DELETE field",
        "PUT description",
        "POST rollup",
        "DELETE rollup",
        "POST undrop",
        "POST token",
        "DELETE token?token_name=new",
    ];
    let others = [
        "POST /api/v3/delete",
        "POST /api/v3/undelete",
        "POST /api/v3/restore",
        "POST /api/upgrade/resume",
        "DELETE /api/upgrade/holds?name=new",
        "DELETE /api/cordon?name=node1",
        "POST /write?db=plant",
    ];
    for request in
        configure.map(|it| it.replace(' ', " /api/v3/configure/")).into_iter().chain(others.map(String::from))
    {
        let (method, path) = request.split_once(' ').unwrap();
        let with_new_token = west.anonymous(0, method.parse().unwrap(), path).bearer_auth("wl_new");
        for sent in [west.request(0, method.parse().unwrap(), path), with_new_token] {
            assert_eq!(send(sent).await.status, 503, "{request}");
        }
    }
    for statement in [
        "CREATE DATABASE plant",
        "DROP DATABASE new",
        "DROP MEASUREMENT new",
        "DROP SERIES FROM new",
        "DELETE FROM new",
        "DROP RETENTION POLICY new ON plant",
        "ALTER RETENTION POLICY autogen ON plant DURATION INF",
        "SELECT v INTO copy FROM new",
    ] {
        west.post(0, &format!("/query?db=plant&q={statement}"), "").await.expect(503);
    }
    let drop = json!({"db": "plant", "q": "DROP VIEW IF EXISTS new"});
    send(west.request(0, reqwest::Method::POST, "/api/v3/query_sql").json(&drop)).await.expect(503);
    west.get(0, "/api/v3/configure/token").await.expect(200);
}

#[tokio::test]
async fn a_standby_has_views_and_assets_and_is_rolled_and_takes_over_cursors_but_no_cordon() {
    let [east, west] = &two_sites(2).await;
    for sql in [
        "CREATE TABLE places (id TEXT PRIMARY KEY, place TEXT)",
        "INSERT INTO places VALUES ('a', 'hill')",
        "CREATE VIEW placed AS SELECT place, v FROM t JOIN places USING (id)",
    ] {
        east.command(&["query", "--db=plant", sql], b"").await.ok();
    }
    east.typed("cordon node2").await.ok();
    caught_up(west).await;
    assert_eq!(rows(west, "SELECT * FROM placed").await, json!([{"place": "hill", "v": 1.0}]));
    west.write(0, "plant", "t v=1 1").await.expect(503);

    let (dir, pids) = (west.dir().display(), || west.processes().into_iter().map(|it| it.pid));
    if !west.names(Role::Store).is_empty() {
        for command in ["verify", "repair", "backup copy"] {
            assert!(west.typed(&format!("{command} --dir {dir}")).await.failed().contains("a standby site"));
        }
    }
    let before: Vec<_> = pids().collect();
    west.typed(&format!("upgrade roll --no-judge --dir {dir}")).await.ok();
    let after = windlass_local::Cluster::read(west.dir()).unwrap();
    assert!(after.with_role(Role::Node).all(|node| !before.contains(&node.pid)));

    let mut cursor = String::new();
    follow(east, &mut cursor).await;
    east.write(0, "plant", "t,id=before v=1 1").await.expect(204);
    west.typed("standby switch").await.ok();
    west.write(0, "plant", "t,id=after v=1 1").await.expect(204);
    assert_eq!(follow(west, &mut cursor).await, ["before", "after"]);
    assert_eq!(west.get(0, "/api/cluster").await.json()["cordons"], json!([]));
    west.command(&["query", "--db=plant", "UPDATE places SET place = 'dale'"], b"").await.ok();
    caught_up(east).await;
    assert_eq!(rows(east, "SELECT * FROM placed").await, json!([{"place": "dale", "v": 1.0}]));
}
