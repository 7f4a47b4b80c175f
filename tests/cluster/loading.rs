//! Files and pipes on their way in and out.

use tokio::process::Command;

use crate::support::{BINARY, Fixture, Ran, run};

impl Fixture {
    async fn csv(&self, database: &str, sql: &str) -> String {
        self.command(&["query", "--db", database, "--format", "csv", sql], b"").await.ok()
    }

    /// Runs a line of shell, in which `$0` is the binary.
    async fn shell(&self, line: &str) -> Ran {
        let mut shell = Command::new("sh");
        shell.env("WINDLASS_URL", &self.urls()[0]).env("WINDLASS_TOKEN", self.token());
        run(shell.args(["-c", line, BINARY]).current_dir(self.dir()), b"").await
    }
}

#[tokio::test]
async fn a_load_neither_merges_nor_misdates_readings() {
    let cluster = Fixture::start(1, &[]).await;
    cluster.command(&["write", "-d", "db"], b"probe v=1\nprobe v=2\nprobe v=3\n").await.ok();
    assert_eq!(cluster.csv("db", "SELECT v FROM probe ORDER BY time").await, "v\n1.0\n2.0\n3.0\n");

    let mixed = format!("{}old v=1 1800000000\n", "old v=1 1790000000000000000\n".repeat(200_000));
    std::fs::write(cluster.dir().join("mixed.lp"), mixed).unwrap();
    let refusal = cluster.typed("write -d db mixed.lp").await.failed();
    assert!(refusal.contains("line 200001") && refusal.contains("--precision"), "{refusal}");
    assert_eq!(cluster.typed("table list -d db").await.ok(), "probe\n");

    let changed = b"meter kw=1i 1\nmeter kw=2.5 2\n";
    assert!(cluster.command(&["write", "-d", "first"], changed).await.failed().contains("--floats"));
    cluster.command(&["write", "-d", "second", "--floats", "kw"], changed).await.ok();
    assert_eq!(cluster.csv("second", "SELECT sum(kw) AS kw FROM meter").await, "kw\n3.5\n");
}

#[tokio::test]
async fn an_import_file_without_a_policy_goes_to_the_default_one_whatever_the_token() {
    let cluster = Fixture::start(1, &[]).await;
    let file = |second: u32| format!("# DML\n# CONTEXT-DATABASE: db\nt v=1 179000000{second}000000000\n");
    let first = format!("# DDL\nCREATE DATABASE db WITH NAME year\n{}", file(1));
    cluster.command(&["write"], first.as_bytes()).await.ok();
    let token = cluster.typed("token create writer --write db").await.ok();
    cluster.command(&["write", "--token", token.trim()], file(2).as_bytes()).await.ok();
    assert_eq!(cluster.csv("db/year", "SELECT count(*) AS n FROM t").await, "n\n2\n");

    let bad = format!("{}t v=true\nt v=false\n", file(3));
    let errors = cluster.command(&["write", "-d", "new"], bad.as_bytes()).await.failed();
    assert!(errors.contains("stdin:4: ") && errors.contains("stdin:5: "), "{errors}");
}

#[tokio::test]
async fn a_failed_query_keeps_the_earlier_file_and_failed_output_is_no_panic() {
    let cluster = Fixture::start(1, &[]).await;
    let lines: String = (1..=200_000).map(|second| format!("t n={second}i {second}\n")).collect();
    cluster.command(&["write", "-d", "db"], lines.as_bytes()).await.ok();
    let save = async |sql| cluster.command(&["query", "-d", "db", "-o", "out.csv", sql], b"").await;
    save("SELECT count(*) AS n FROM t").await.ok();
    save("SELECT n, 1 / (n - 200000) FROM t").await.failed();
    assert_eq!(std::fs::read_to_string(cluster.dir().join("out.csv")).unwrap(), "n\n200000\n");

    let full = cluster.shell("\"$0\" database list > /dev/full").await.failed();
    assert!(full.starts_with("error: ") && full.contains("No space left"), "{full}");
    std::fs::write(cluster.dir().join("bad.lp"), format!("{}good v=1 1\n", "bad\n".repeat(2_000_000)))
        .unwrap();
    let cut = cluster.shell("\"$0\" write -d db bad.lp 2>&1 | head -1").await.ok();
    assert!(cut.starts_with("bad.lp:1: "), "{cut}");
    assert_eq!(cluster.count(0, "db", "good").await, 1);
}

#[tokio::test]
async fn a_table_goes_out_and_comes_in_again_in_every_format() {
    let cluster = Fixture::start(1, &[]).await;
    let lines = "my\\ table,id=a\\,b f=1.0,i=-9007199254740993i,ok=true,s=\"x \\\"y\\\",\nz\" 1740787200000000001\n\
                 my\\ table f=1e300 1740787201000000000\n";
    cluster.command(&["write", "-d", "first"], lines.as_bytes()).await.ok();
    let all = "SELECT * FROM \"my table\" ORDER BY time";
    let table = ["--table", "my table", "--tags", "id", "--integers", "i"];
    for (format, flags) in [("lp", &[][..]), ("csv", &table), ("parquet", &table)] {
        let file = format!("out.{format}");
        cluster.command(&["query", "-d", "first", "-o", &file, all], b"").await.ok();
        cluster.command(&[&["write", "-d", format, &file], flags].concat(), b"").await.ok();
        assert_eq!(
            cluster.command(&["query", "-d", format, "-f", "lp", all], b"").await.ok(),
            format!("# WINDLASS EXPORT\n{lines}")
        );
    }
    // The table now says which columns are tags and integers.
    let more = b"time;id;i\n2025-03-02;c;7\n2025-03-03;c;seven\n";
    let errors = cluster.command(&["write", "-d", "csv", "-t", "my table"], more).await.failed();
    assert!(errors.starts_with("stdin:3: "), "{errors}");
    assert_eq!(cluster.csv("csv", "SELECT i FROM \"my table\" WHERE id = 'c'").await, "i\n7\n");
}
