//! A simulated wind farm for `up --demo`: two sites of turbines, each with a mast and a substation.
//!
//! The wind is a function of the clock plus a little noise, so a restarted demo carries on where it would
//! have been.

use std::f64::consts::TAU;
use std::fmt::Write;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use reqwest::Method;
use tokio::time::{MissedTickBehavior, interval};
use windlass_local::{Cluster, Role};

use crate::client::Client;

pub const DATABASE: &str = "windfarm";
const SITES: [&str; 2] = ["Ridge", "Harbour"];
const TURBINES_PER_SITE: usize = 12;
const RATED_KW: f64 = 3600.0;
const CUT_IN_WIND: f64 = 3.0;
const RATED_WIND: f64 = 12.5;
const HISTORY_SECONDS: u64 = 3600;
const HISTORY_STEP_SECONDS: usize = 10;
/// Each site reports five times a second.
const TICK: Duration = Duration::from_millis(100);

pub struct Farm {
    nodes: Vec<Client>,
}

impl Farm {
    /// Writes the past hour, so that the first chart is not empty.
    pub async fn with_history(cluster: &Cluster) -> Result<Self> {
        let nodes = cluster.with_role(Role::Node).map(|node| Client::local(&node.url, &cluster.token));
        let farm = Self { nodes: nodes.collect() };
        let (now, mut lines) = (now().as_secs(), String::new());
        let start = (now - HISTORY_SECONDS).next_multiple_of(HISTORY_STEP_SECONDS as u64);
        for second in (start..now).step_by(HISTORY_STEP_SECONDS) {
            (0..SITES.len()).for_each(|site| report(&mut lines, site, Duration::from_secs(second)));
        }
        farm.nodes[0].write_all(DATABASE, lines.into()).await?;
        Ok(farm)
    }

    /// Sends readings and queries to the nodes in turn, passing over any that is down as a load balancer would.
    pub async fn run(self) {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        for turn in 0.. {
            ticks.tick().await;
            let mut lines = String::new();
            report(&mut lines, turn % SITES.len(), now());
            let lines = bytes::Bytes::from(lines);
            for node in self.nodes.iter().cycle().skip(turn % self.nodes.len()).take(self.nodes.len()) {
                if node.write_all(DATABASE, lines.clone()).await.is_ok() {
                    // Whether it worked shows in the console, which is what it is for.
                    let _ = glance(node, turn).await;
                    break;
                }
            }
        }
    }
}

/// Asks what a control room's screen would.
async fn glance(node: &Client, turn: usize) -> Result<serde_json::Value> {
    let number = turn % (SITES.len() * TURBINES_PER_SITE) + 1;
    let latest = format!("SELECT * FROM turbine WHERE id = 'WT{number:02}' ORDER BY time DESC LIMIT 1");
    node.json(node.request(Method::GET, "/api/v3/query_sql").query(&[("db", DATABASE), ("q", &latest)])).await
}

fn now() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

/// A swing between -1 and 1 with the given period.
fn wave(seconds: f64, period: f64) -> f64 {
    (seconds / period * TAU).sin()
}

fn noise(size: f64) -> f64 {
    rand::random_range(-size..size)
}

/// Fronts, lulls and gusts. They reach the second site some minutes after the first.
fn wind(site: usize, seconds: f64) -> f64 {
    let at = seconds - site as f64 * 420.0;
    8.6 - site as f64 * 0.9
        + 1.7 * wave(at, 2900.0)
        + 0.9 * wave(at, 830.0)
        + 0.5 * wave(at, 310.0)
        + 0.3 * wave(at, 47.0)
}

/// Appends one line for each device of a site. Field names follow IEC 61400-25.
fn report(lines: &mut String, site: usize, time: Duration) {
    let (name, seconds, nanos) = (SITES[site], time.as_secs_f64(), time.as_nanos());
    let air = 11.0 + 4.0 * wave(seconds, 86_400.0);
    let mut site_kw = 0.0;
    let mut line =
        |text: std::fmt::Arguments| writeln!(lines, "{text} {nanos}").expect("a String takes anything");
    for position in 0..TURBINES_PER_SITE {
        let number = site * TURBINES_PER_SITE + position + 1;
        // Turbines further back get the same wind later, and in the wake of the others.
        let speed =
            wind(site, seconds - position as f64 * 9.0) * (1.0 - 0.008 * position as f64) + noise(0.3);
        let running = wave(seconds + number as f64 * 1700.0, 21_000.0) < 0.995;
        let share = ((speed - CUT_IN_WIND) / (RATED_WIND - CUT_IN_WIND)).clamp(0.0, 1.0).powf(2.2);
        let load = if running { share } else { 0.0 };
        let (kw, rpm) = (load * RATED_KW, if running { 6.0 + 8.0 * load.sqrt() } else { 0.0 });
        let (oil, state) =
            (air + 35.0 + 22.0 * load + noise(0.2), if running { "producing" } else { "service" });
        site_kw += kw;
        line(format_args!(
            "turbine,site={name},id=WT{number:02} WMET_HorWdSpd={speed:.2},WTUR_W={kw:.1},WROT_RotSpd={rpm:.2},\
             WTRM_TmpGbxOil={oil:.1},WTUR_TurSt=\"{state}\",WTRM_Brake={}",
            !running
        ));
    }
    let (speed, direction) =
        (wind(site, seconds) + noise(0.2), 240.0 + 25.0 * wave(seconds, 5000.0) + noise(3.0));
    line(format_args!(
        "mast,site={name} wind_speed={speed:.2},wind_direction={direction:.0}i,air_temperature={air:.1}"
    ));
    let (hertz, kilovolts) = (50.0 + 0.03 * wave(seconds, 190.0) + noise(0.005), 33.0 + noise(0.08));
    line(format_args!(
        "substation,site={name} megawatts={:.3},hertz={hertz:.3},kilovolts={kilovolts:.2}",
        site_kw / 1000.0
    ));
}
