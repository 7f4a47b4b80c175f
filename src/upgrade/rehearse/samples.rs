//! Writes and orders that both forks are sent, in a database of their own. Each round adds rows and replaces earlier ones.

use std::fmt::Write;
use std::time::Duration;

use anyhow::{Result, bail};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::probes::{Probe, queries_of, schema_query};
use super::rows::Floats;
use crate::client::Client;

/// In seconds: the start of 2024, and the step of `readings`.
const START: i64 = 1_704_067_200;
const STEP: i64 = 10;
const DEVICES: i64 = 7;
const STEPS_PER_ROUND: i64 = 400;
const PATIENCE: Duration = Duration::from_secs(60);
const BUSY_PAUSE: Duration = Duration::from_millis(200);

/// Each is written with a time of its own. The last few can never succeed.
const ODD_LINES: &str = r#"floats,id=a v=0,w=-0.0,x=1e-300,y=1.7976931348623157e308,z=5e-324
floats,id=b v=0.1,w=-273.15,x=1.5E+3,y=-2.5e-7,z=0.30000000000000004
floats,id=c v=123456789.123456789,w=9007199254740993,x=.5,y=1.,z=00012.50
integers,id=a v=0i,w=-1i,x=9223372036854775807i,y=-9223372036854775808i
integers,id=b v=1234567890123i,w=-42i,u=18446744073709551615u,x=007i
integers,id=c u=0u
flags a=t,b=T,c=true,d=True,e=TRUE,f=f,g=F,h=false,i=False,j=FALSE
texts,id=a v="",w="a \"quoted\" word",x="back\\slash",y="comma, space and = sign",z="Grüße, 風車 🌬"
names,a\ tag=a\ value,b\,tag=b\,value,c\=tag=c\=value a\ field=1,b\,field=2,c\=field=3
names,Case=upper,case=lower,ü=ö Field=1,field=2
names,b=2,a=1 order=1
names,a=1,b=2 order=2
floats,id=a v=1i
floats,id=a v=NaN
integers,id=a v=9223372036854775808i
integers,id=a u=-1u
texts,id=a v=unquoted
names,a= order=1
names"#;
const ODD_TABLES: [&str; 6] = ["floats", "integers", "flags", "texts", "names", "times"];

pub struct Samples {
    pub database: String,
}

/// What a fork has said to one request, without the wording.
#[derive(Debug, PartialEq)]
pub struct Reply {
    pub request: String,
    pub status: u16,
    pub refused_lines: Vec<u64>,
}

impl Samples {
    pub fn new() -> Self {
        Self { database: format!("rehearsal_{:08x}", rand::random::<u32>()) }
    }

    pub fn probes(&self) -> Vec<Probe> {
        let probe = |table: &str, (sql, floats)| Probe {
            floats,
            ..Probe::new("sample", &format!("sample {table}"), &self.database, sql)
        };
        let whole = ODD_TABLES.into_iter().chain(["readings", "edited"]).flat_map(|table| {
            [format!("SELECT * FROM {table}"), schema_query(table)]
                .map(|sql| probe(table, (sql, Floats::Exact)))
        });
        let figures = queries_of(&["id", "site"], &["kw", "count", "rare"], "readings")
            .into_iter()
            .map(|it| probe("aggregates", it));
        let rolled_up = "SELECT id, date_bin(interval '10 minutes', time) AS t, min(kw) AS least, max(kw) AS most, avg(kw) AS mean, \
            increase(count) AS rise FROM ten.readings GROUP BY 1, 2";
        whole.chain(figures).chain([probe("rollup", (rolled_up.into(), Floats::Figures))]).collect()
    }

    /// Only rows, for a flush of their own.
    pub async fn send_readings(&self, client: &Client, round: i64) -> Result<Reply> {
        self.write(client, "readings", "s", readings(round)).await
    }

    pub async fn send(&self, client: &Client, round: i64) -> Result<Vec<Reply>> {
        let (db, time) = (&self.database, START + round);
        let odd =
            ODD_LINES.lines().enumerate().map(|(at, line)| format!("{line} {}\n", time * 1000 + at as i64));
        let edited =
            format!("edited,id=a kept=1,old{round}=2,gone{round}=3 {time}\nedited,id=b kept=4 {time}");
        let mut replies = vec![
            self.send_readings(client, round).await?,
            self.write(client, "odd lines", "ms", odd.collect()).await?,
            self.write(client, "times", "ns", format!("times v=1 {}\ntimes v=2 {time}123456789", -1 - round))
                .await?,
            self.write(client, "microseconds", "us", format!("times v=3 {time}123457")).await?,
            self.write(client, "edited", "s", edited).await?,
        ];
        let renaming = json!({"db": db, "table": "edited", "field": format!("old{round}"), "new_name": format!("new{round}")});
        let orders = [
            (Method::PUT, "configure/field".into(), renaming),
            (
                Method::DELETE,
                format!("configure/field?db={db}&table=edited&field=gone{round}&now=true"),
                Value::Null,
            ),
            (Method::POST, "delete".into(), json!({"db": db, "table": "edited", "tags": {"id": "b"}})),
            (
                Method::PUT,
                "configure/description".into(),
                json!({"db": db, "table": "edited", "column": "kept", "unit": format!("u{round}")}),
            ),
            (
                Method::POST,
                "configure/rollup".into(),
                json!({"db": db, "name": "ten", "every": "10min", "tables": ["readings"]}),
            ),
        ];
        for (method, path, body) in orders {
            let request = || {
                let request =
                    client.request(method.clone(), &format!("/api/v3/{path}")).header("prefer", "wait=30");
                if body.is_null() { request } else { request.json(&body) }
            };
            replies.push(
                reply(format!("{method} {}", path.split('?').next().unwrap_or_default()), request).await?,
            );
        }
        Ok(replies)
    }

    async fn write(&self, client: &Client, name: &str, precision: &str, lines: String) -> Result<Reply> {
        let keys = [("db", &*self.database), ("precision", precision)];
        reply(format!("the write of {name}"), || {
            client.request(Method::POST, "/api/v3/write_lp").query(&keys).body(lines.clone())
        })
        .await
    }
}

async fn reply(request: String, build: impl Fn() -> RequestBuilder) -> Result<Reply> {
    let began = Instant::now();
    loop {
        let response = build().timeout(PATIENCE).send().await?;
        let (status, body) = (response.status().as_u16(), response.json::<Value>().await.unwrap_or_default());
        match status {
            503 if began.elapsed() < PATIENCE => sleep(BUSY_PAUSE).await,
            503 | 504 => bail!("{request} got {status}: {}", body["error"]),
            _ => {
                let lines = body["data"].as_array().into_iter().flatten();
                return Ok(Reply {
                    request,
                    status,
                    refused_lines: lines.filter_map(|it| it["line_number"].as_u64()).collect(),
                });
            }
        }
    }
}

/// Series of each kind that an encoding is made for. A tenth of them replace some fields of the round before.
fn readings(round: i64) -> String {
    let mut lines = String::new();
    for step in (round * STEPS_PER_ROUND - STEPS_PER_ROUND / 10)..(round + 1) * STEPS_PER_ROUND {
        for device in 0..DEVICES {
            let noise =
                ((step * 7919 + device * 104_729 + round) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 11;
            let (kw, state) = (
                (noise % 300_000) as f64 / 100.0 - 500.0,
                ["run", "idle", "fault"][(step / 50 % 3) as usize],
            );
            _ = write!(
                lines,
                "readings,site=s{},id=d{device} kw={kw},count={}i",
                device % 2,
                step * (device + 1) % 5000
            );
            if step >= round * STEPS_PER_ROUND {
                _ = write!(
                    lines,
                    ",noise={:e},flat=50,on={},state=\"{state}\",big={noise}u",
                    noise as f64 / 3e9,
                    step % 97 < 60
                );
            }
            if noise.is_multiple_of(13) {
                _ = write!(lines, ",rare={}i,note=\"n{noise:x}\"", (noise % 2001) as i64 - 1000);
            }
            // One device is late by a few seconds.
            _ = writeln!(lines, " {}", START + step * STEP + if device == 0 { step % 7 } else { 0 });
        }
    }
    lines
}
