//! Finding ports that no other test cluster will take, even while one of ours is down.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Result, bail};
use rand::seq::SliceRandom;
use windlass_local::{Layout, MAX_NODES, PORTS, is_taken};

/// Below the range from which Linux gives out the ports of outgoing connections.
const THOUSANDS: std::ops::Range<u16> = 20..32;
/// Small clusters share a thousand ports, each in a lane of its own.
const LANES: u16 = 5;
const LANE_WIDTH: u16 = 18;
const SPARE_NODES: u16 = 6;

/// A range of ports, reserved among harnesses by listening on ports that no cluster uses.
pub(crate) struct Ports {
    pub first: u16,
    _guards: Vec<TcpListener>,
}

impl Ports {
    /// Room for `processes` of each role, and a few nodes added later.
    pub fn reserve(processes: u16) -> Result<Self> {
        let (lanes, width) =
            if processes + SPARE_NODES <= LANE_WIDTH { (1, LANE_WIDTH) } else { (LANES, MAX_NODES) };
        let mut starts: Vec<_> = THOUSANDS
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

fn listen(port: u16) -> Option<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()
}
