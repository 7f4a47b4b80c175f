//! Names for safety rules, so that the simulation can show that it would notice each one's absence.

/// Marks the place where a safety rule is applied: `if obeys("Put, then check") { ... }`.
///
/// It is `true`, and compiles to nothing, unless the `removable-rules` feature is on. Only
/// `tools/sim/remove_rules.py` builds with that. It finds the names in the source, so each must be a literal.
#[cfg(not(feature = "removable-rules"))]
#[inline(always)]
pub const fn obeys(_rule: &'static str) -> bool {
    true
}

/// Whether `rule` is any but the one that `WINDLASS_SIM_WITHOUT` names.
#[cfg(feature = "removable-rules")]
pub fn obeys(rule: &'static str) -> bool {
    use std::sync::LazyLock;
    static REMOVED: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("WINDLASS_SIM_WITHOUT").ok());
    REMOVED.as_deref() != Some(rule)
}
