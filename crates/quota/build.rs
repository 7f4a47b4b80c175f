//! Refusing an allocation needs one unstable function, which `.cargo/config.toml` unlocks for this crate. A build
//! that does not read that file still works, and checks quotas only between steps.

fn main() {
    println!("cargo::rustc-check-cfg=cfg(can_refuse)");
    println!("cargo::rerun-if-env-changed=RUSTC_BOOTSTRAP");
    let unlocked = std::env::var("RUSTC_BOOTSTRAP").unwrap_or_default();
    if unlocked == "1" || unlocked.split(',').any(|name| name == "windlass_quota") {
        println!("cargo::rustc-cfg=can_refuse");
    } else {
        println!(
            "cargo::warning=without RUSTC_BOOTSTRAP=windlass_quota, one step of a query can pass its memory limit"
        );
    }
}
