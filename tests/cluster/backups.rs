//! Bringing one database of a backup into a running cluster.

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
