//! Partitions made of real dropped packets, between processes that all listen on loopback.
//!
//! The checker runs in a network namespace of its own, so its firewall rules touch nothing else. Each process
//! is started under its own group ID, by which nftables tells whose connection a packet belongs to.

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Set in the process that [`enter_namespace`] starts.
const INSIDE: &str = "WINDLASS_CHECK_NAMESPACE";
const FIRST_GROUP: usize = 60_001;

/// What is lost on the connections that one process opens to another.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Loss {
    /// Nothing arrives.
    Everything,
    /// Requests arrive and are carried out, but the replies do not come back.
    Replies,
    /// This percentage of the packets, each way.
    Percent(u8),
}

/// Proof that this process has a network to itself, and mounts that end with it.
#[derive(Clone, Copy)]
pub struct Network(());

/// Runs this program again in new network and mount namespaces. In that run it returns the network; if the
/// system does not allow them, it returns why.
pub fn enter_namespace() -> Result<Network> {
    if std::env::var_os(INSIDE).is_some() {
        run(Command::new("ip").args(["link", "set", "lo", "up"]), "")?;
        return Ok(Network(()));
    }
    let trial =
        ["--net", "--mount", "setpriv", "--regid", "60000", "--clear-groups", "nft", "list", "ruleset"];
    run(Command::new("unshare").args(trial), "").context("partitions need root, nftables and util-linux")?;
    let mut again = Command::new("unshare");
    Err(again
        .args(["--net", "--mount"])
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .env(INSIDE, "1")
        .exec()
        .into())
}

impl Network {
    /// The words to put before the command line of process number `process`.
    pub fn prefix(self, process: usize) -> Vec<String> {
        let group = (FIRST_GROUP + process).to_string();
        ["setpriv", "--regid", &group, "--clear-groups", "--pdeathsig", "keep"].map(String::from).into()
    }

    /// Replaces all cuts. Each is the number of the process that connects, the port that it connects to, and
    /// what is lost.
    pub fn set(self, processes: usize, cuts: &[(usize, u16, Loss)]) -> Result<()> {
        let mut script = String::from(
            "flush ruleset\ntable ip check {\nchain out {\ntype filter hook output priority 0\n",
        );
        // The kernel remembers for two minutes a connection that was given up in a cut. A client that is given the
        // same port would inherit its mark, and be cut off in that process's place.
        let last = FIRST_GROUP + processes - 1;
        script += &format!("meta skgid != {FIRST_GROUP}-{last} ct direction original ct mark set 0\n");
        for group in FIRST_GROUP..=last {
            script += &format!("meta skgid {group} ct direction original ct mark set {group}\n");
        }
        // Dropped on the way in, as a drop on the way out would tell the sender.
        script += "}\nchain in {\ntype filter hook input priority 0\n";
        for &(process, port, loss) in cuts {
            let of = format!("ct mark {}", FIRST_GROUP + process);
            let both_ways =
                |fate: &str| format!("{of} tcp dport {port} {fate}\n{of} tcp sport {port} {fate}\n");
            script += &match loss {
                Loss::Everything => both_ways("drop"),
                Loss::Percent(percent) => both_ways(&format!("numgen random mod 100 < {percent} drop")),
                Loss::Replies => format!("{of} tcp sport {port} tcp flags & psh == psh drop\n"),
            };
        }
        run(Command::new("nft").args(["-f", "-"]), &(script + "}\n}\n"))
    }
}

fn run(command: &mut Command, input: &str) -> Result<()> {
    let child = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn();
    let mut child = child.with_context(|| format!("cannot run {command:?}"))?;
    child.stdin.take().expect("it is piped").write_all(input.as_bytes())?;
    let output = child.wait_with_output()?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Read;
    use std::net::{TcpListener, TcpStream};
    use std::time::Duration;

    use nix::libc;

    use super::*;

    const PORT: u16 = 8000;
    const PATIENCE: Duration = Duration::from_secs(10);
    const SILENCE: Duration = Duration::from_millis(100);

    /// Gives this thread, and what it starts, a network of their own.
    fn own_network() -> Result<Network> {
        // SAFETY: it takes no pointer, and this flag changes nothing that Rust relies on.
        ensure!(unsafe { libc::unshare(libc::CLONE_NEWNET) } == 0, "namespaces need root");
        run(Command::new("ip").args(["link", "set", "lo", "up"]), "")?;
        Network(()).set(1, &[])?;
        Ok(Network(()))
    }

    fn connect(group: usize, from_port: u16, patience: Duration) -> std::io::Result<TcpStream> {
        std::fs::write("/proc/sys/net/ipv4/ip_local_port_range", format!("{from_port} {from_port}"))?;
        // SAFETY: it takes no pointer, and concerns only this thread.
        unsafe { libc::setfsgid(group as libc::gid_t) };
        TcpStream::connect_timeout(&([127, 0, 0, 1], PORT).into(), patience)
    }

    #[test]
    fn a_cut_spares_a_client_that_gets_the_port_of_an_abandoned_connection() {
        let network = match own_network() {
            Ok(network) => network,
            Err(error) => return assert!(std::env::var_os("WINDLASS_NO_SKIPS").is_none(), "{error:#}"),
        };
        let server = TcpListener::bind(("127.0.0.1", PORT)).unwrap();
        let is_answered = |mut client: TcpStream, patience| {
            let (mut served, _) = server.accept().unwrap();
            served.write_all(b"!").unwrap();
            client.set_read_timeout(Some(patience)).unwrap();
            client.read_exact(&mut [0]).is_ok()
        };
        network.set(1, &[(0, PORT, Loss::Everything)]).unwrap();
        let abandoned = connect(FIRST_GROUP, 40_000, SILENCE).unwrap_err();
        assert_eq!(abandoned.kind(), std::io::ErrorKind::TimedOut);

        network.set(1, &[(0, PORT, Loss::Replies)]).unwrap();
        assert!(is_answered(connect(0, 40_000, PATIENCE).unwrap(), PATIENCE));
        assert!(!is_answered(connect(FIRST_GROUP, 40_002, PATIENCE).unwrap(), SILENCE));
    }
}
