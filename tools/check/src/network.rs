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
        for group in FIRST_GROUP..FIRST_GROUP + processes {
            script += &format!("meta skgid {group} ct direction original ct mark set {group}\n");
        }
        // Dropped on the way in, as a drop on the way out would tell the sender.
        script += "}\nchain in {\ntype filter hook input priority 0\n";
        for &(process, port, loss) in cuts {
            script += &format!("ct mark {} ", FIRST_GROUP + process);
            if loss == Loss::Everything {
                script += &format!(
                    "tcp dport {port} drop\nct mark {} tcp sport {port} drop\n",
                    FIRST_GROUP + process
                );
            } else {
                script += &format!("tcp sport {port} tcp flags & psh == psh drop\n");
            }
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
