//! Finding ports that no other test cluster will take, even while one of ours is down.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Context, Result, bail};
use rand::seq::SliceRandom;
use windlass_local::{Layout, MAX_NODES, PORTS, is_taken};

/// Holds the first and last port that Linux gives to outgoing connections.
const OUTGOING_PORTS: &str = "/proc/sys/net/ipv4/ip_local_port_range";
/// How many runs of a thousand ports the clusters choose from.
const THOUSANDS: usize = 12;
/// Small clusters share a thousand ports, each in a lane of its own.
const LANES: u16 = 5;
const LANE_WIDTH: u16 = 18;
const SPARE_NODES: u16 = 6;

/// A range of ports, reserved among harnesses by listening on ports that no cluster uses.
pub struct Ports {
    pub first: u16,
    _guards: Vec<TcpListener>,
}

impl Ports {
    /// Room for `processes` of each role, and a few nodes added later.
    pub fn reserve(processes: u16) -> Result<Self> {
        let (lanes, width) =
            if processes + SPARE_NODES <= LANE_WIDTH { (1, LANE_WIDTH) } else { (LANES, MAX_NODES) };
        let mut starts: Vec<_> = thousands_outside(outgoing_ports()?)
            .flat_map(|thousand| (0..=LANES - lanes).map(move |lane| (thousand * PORTS, lane)))
            .collect();
        starts.shuffle(&mut rand::rng());
        for (base, lane) in starts {
            let first = base + lane * LANE_WIDTH;
            let guards = (lane..lane + lanes).map(|lane| listen(base + PORTS - 1 - lane)).collect();
            if let Some(_guards) = guards
                && Layout::ports(first, width).all(|port| !is_taken((Ipv4Addr::LOCALHOST, port).into()))
            {
                return Ok(Self { first, _guards });
            }
        }
        bail!("no free range of ports for another cluster")
    }
}

fn outgoing_ports() -> Result<[u16; 2]> {
    let text = std::fs::read_to_string(OUTGOING_PORTS).context(OUTGOING_PORTS)?;
    let ports: Vec<u16> = text.split_whitespace().filter_map(|port| port.parse().ok()).collect();
    ports.try_into().ok().with_context(|| format!("{OUTGOING_PORTS} holds {text:?}"))
}

/// Those just below the outgoing ports, and then those above. Under load, connections take ports all over their
/// range, and keep each for a minute after they close.
fn thousands_outside([first, last]: [u16; 2]) -> impl Iterator<Item = u16> {
    (2..first / PORTS).rev().chain(last / PORTS + 1..u16::MAX / PORTS).take(THOUSANDS)
}

fn listen(port: u16) -> Option<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_cluster_gets_a_port_of_outgoing_connections() {
        assert!(thousands_outside([32768, 60999]).eq((20..32).rev()));
        assert!(thousands_outside([16384, 32767]).eq((4..16).rev()));
        assert!(thousands_outside([1024, 60999]).eq(61..65));
    }
}
