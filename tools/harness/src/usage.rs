//! CPU time and memory, as the kernel reports them.

use std::collections::BTreeMap;
use std::iter::Sum;
use std::time::Duration;

/// `/proc` counts CPU time in hundredths of a second on every architecture.
const TICK: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time of every run so far.
    pub cpu: Duration,
    /// Resident bytes now; zero while stopped.
    pub memory: u64,
    /// The part of `memory` that is not pages of files, such as the program, which processes share.
    pub own_memory: u64,
    /// The most resident bytes that any run has had.
    pub peak_memory: u64,
}

impl Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            cpu: sum.cpu + part.cpu,
            memory: sum.memory + part.memory,
            own_memory: sum.own_memory + part.own_memory,
            peak_memory: sum.peak_memory + part.peak_memory,
        })
    }
}

impl Usage {
    /// The usage of any running process.
    pub fn of(pid: u32) -> Option<Self> {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        // The command's name may hold spaces; utime and stime are the 12th and 13th fields after it.
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let ticks = times.map(|ticks| ticks.parse::<u32>().ok()).sum::<Option<u32>>()?;
        let bytes = |key| {
            let line = status.lines().find_map(|line| line.strip_prefix(key));
            line.and_then(|line| line.split_whitespace().next()?.parse::<u64>().ok()).unwrap_or(0) * 1024
        };
        Some(Self {
            cpu: TICK * ticks,
            memory: bytes("VmRSS:"),
            own_memory: bytes("RssAnon:"),
            peak_memory: bytes("VmHWM:"),
        })
    }
}

/// The last reading of each run of one process, so that runs that have ended still count.
#[derive(Default)]
pub(crate) struct Meter {
    runs: BTreeMap<u32, Usage>,
}

impl Meter {
    /// Reads the current run, if there is one, and returns the total over all runs.
    pub fn read(&mut self, running: Option<u32>) -> Usage {
        let (mut memory, mut own_memory) = (0, 0);
        if let Some((pid, now)) = running.and_then(|pid| Some((pid, Usage::of(pid)?))) {
            let run = self.runs.entry(pid).or_default();
            // An exiting process has given its memory back and reports no peak.
            *run = Usage { peak_memory: run.peak_memory.max(now.peak_memory), ..now };
            (memory, own_memory) = (now.memory, now.own_memory);
        }
        let peak_memory = self.runs.values().map(|run| run.peak_memory).max().unwrap_or(0);
        Usage { cpu: self.runs.values().map(|run| run.cpu).sum(), memory, own_memory, peak_memory }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ended_run_keeps_its_cpu_time_and_peak() {
        let mut meter = Meter::default();
        let mut running = meter.read(Some(std::process::id()));
        while running.cpu.is_zero() {
            running = meter.read(Some(std::process::id()));
        }
        let ended = meter.read(None);
        assert!(running.memory > running.own_memory && running.own_memory > 0);
        assert_eq!((ended.cpu, ended.memory, ended.peak_memory), (running.cpu, 0, running.peak_memory));
    }
}
