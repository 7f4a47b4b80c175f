//! The line-protocol and SQL cases, each step on the next of three nodes, with no waiting and no retries.

use serde::Deserialize;
use serde_json::Value;

use crate::support::Fixture;

#[derive(Deserialize)]
struct Case {
    name: String,
    steps: Vec<Step>,
}

/// A write or a query, and the status or rows that it must give.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Step {
    write: Option<String>,
    endpoint: Option<String>,
    precision: Option<String>,
    sql: Option<String>,
    status: Option<u16>,
    rows: Option<Value>,
}

impl Step {
    async fn check(&self, cluster: &Fixture, node: usize, database: &str) -> Result<(), String> {
        let answer = if let Some(lines) = &self.write {
            let path = match self.endpoint.as_deref() {
                Some("v1") => "/write?db",
                Some("v2") => "/api/v2/write?bucket",
                _ => "/api/v3/write_lp?db",
            };
            let precision =
                self.precision.as_ref().map(|unit| format!("&precision={unit}")).unwrap_or_default();
            cluster.post(node, &format!("{path}={database}{precision}"), lines.clone()).await
        } else {
            cluster.sql(node, database, self.sql.as_ref().unwrap()).await
        };
        // JSON values compare as the cases require: keys in any order, and 1 unequal to 1.0.
        if answer.status == self.status.unwrap_or(200)
            && self.rows.as_ref().is_none_or(|rows| *rows == answer.json())
        {
            return Ok(());
        }
        let sent = self.write.as_ref().or(self.sql.as_ref()).unwrap();
        let expected = self.rows.clone().unwrap_or(self.status.into());
        Err(format!("sent {sent:?}\n  expected {expected}\n  got {} {}", answer.status, answer.text))
    }
}

#[tokio::test]
async fn every_case_passes_with_its_steps_spread_over_three_nodes() {
    let files = [
        include_str!("cases/line-protocol-and-sql.json"),
        include_str!("cases/time-and-numbers.json"),
        include_str!("cases/sql-answers.json"),
        include_str!("cases/sql-forms.json"),
    ];
    let cases: Vec<_> =
        files.iter().flat_map(|file| serde_json::from_str::<Vec<Case>>(file).unwrap()).collect();
    let cluster = Fixture::start(3, &[]).await;
    let (mut nodes, mut failures) = (0.., Vec::new());
    for case in &cases {
        for (step, node) in case.steps.iter().zip(&mut nodes) {
            if let Err(failure) = step.check(&cluster, node, &case.name).await {
                failures.push(format!("{}: {failure}", case.name));
                break;
            }
        }
    }
    assert!(
        failures.is_empty(),
        "{} of {} cases failed:\n{}",
        failures.len(),
        cases.len(),
        failures.join("\n")
    );
}
