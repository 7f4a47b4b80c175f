//! Identifiers, the byte codec and the injected environment.
