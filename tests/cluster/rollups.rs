//! The commands for rollups. `tests/clients/test_rollups.py` checks what they answer.

use crate::support::Fixture;

#[tokio::test]
async fn a_rollup_is_created_listed_dropped_and_brought_back() {
    let cluster = Fixture::start(2, &[]).await;
    cluster.write(0, "plant", "t v=1 1\nt v=2 2\nu v=1 1").await.expect(204);
    let run = async |command: &str| cluster.typed(&format!("rollup {command} --db plant")).await;
    run("create ten --every 10min").await.ok();
    run("create ten --every 10min").await.ok();
    run("create ten --every 1h").await.failed();
    run("create tiny --every 1ms").await.failed();
    run("create day --every 1d --table u --retention 100y").await.ok();
    let listed = run("list").await.ok();
    assert!(listed.contains("ten") && listed.contains("day") && !listed.contains("tiny"), "{listed}");

    assert_eq!(cluster.count(1, "plant", "ten.t").await, 2);
    cluster.sql(1, "plant", "SELECT count(*) FROM day.t").await.expect(400);
    cluster.sql(1, "plant", "SELECT v FROM ten.t").await.expect(400);

    assert!(run("drop ten").await.ok().contains("rollup undrop"));
    cluster.sql(1, "plant", "SELECT count(*) FROM ten.t").await.expect(400);
    cluster.write(0, "plant", "t v=3 3").await.expect(204);
    run("undrop ten --as back").await.ok();
    assert_eq!(cluster.count(1, "plant", "back.t").await, 3);
    run("drop back --now").await.ok();
    run("undrop back").await.failed();
}
