//! What members, judges and witnesses say to each other.

use std::time::Duration;

use windlass_base::Incarnation;
use windlass_catalog::wire_enum;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Request {
    /// This member does not answer the sender. The finding is sound if the judge would pass calls on to it.
    Appeal(Incarnation),
    /// This member answered late, as when a packet is lost.
    Examine(Incarnation),
    /// A witness is to try these members for so long.
    Try {
        members: Vec<Incarnation>,
        patience: Duration,
    },
    /// A witness is to see whether it loses packets to these.
    TryForLoss(Vec<Incarnation>),
    TryStore,
    /// The store fails the sender, which is this member.
    Recuse(Incarnation),
    /// The sender is this sidelined member, and wants its work back.
    Plead(Incarnation),
    /// A zone seems lost, and the receiver would get its work. Some of the store's processes may have gone with it.
    Prepare,
}

/// A reply has one for each member that its request names, or one for the store. It has none if its sender cannot say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Finding {
    Sound,
    /// It has not answered, but has earned more time.
    Late,
    Faulty,
}

wire_enum!(Request {
    1 => Appeal(member),
    2 => Examine(member),
    3 => Try { members, patience },
    4 => TryForLoss(members),
    5 => TryStore,
    6 => Recuse(member),
    7 => Plead(member),
    8 => Prepare,
});
wire_enum!(Finding { 0 => Sound, 1 => Late, 2 => Faulty });

impl Finding {
    pub fn sound_if(is_sound: bool) -> Self {
        if is_sound { Self::Sound } else { Self::Faulty }
    }
}

#[cfg(test)]
mod tests {
    use windlass_catalog::wire::Wire;

    use super::*;

    #[test]
    fn the_messages_are_pinned_and_no_change_of_a_byte_makes_the_decoder_panic() {
        let (member, patience) = (Incarnation(9), Duration::from_secs(2));
        let requests = vec![
            Request::Appeal(member),
            Request::Examine(member),
            Request::Try { members: vec![member], patience },
            Request::TryForLoss(vec![member]),
            Request::TryStore,
            Request::Recuse(member),
            Request::Plead(member),
            Request::Prepare,
        ];
        let bytes = requests.encode();
        assert_eq!(bytes, [8, 1, 9, 2, 9, 3, 1, 9, 2, 0, 4, 1, 9, 5, 6, 9, 7, 9, 8]);
        assert_eq!(vec![Finding::Sound, Finding::Late, Finding::Faulty].encode(), [3, 0, 1, 2]);
        for (at, byte) in (0..bytes.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
            let changed = [&bytes[..at], &[byte], &bytes[at + 1..]].concat();
            assert_eq!(Vec::<Request>::decode(&changed).as_ref() == Ok(&requests), changed == bytes);
        }
    }
}
