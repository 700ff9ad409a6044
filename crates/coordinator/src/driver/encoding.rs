//! Encodes a long list of shuffle locations once, for all the workers that get it.
//!
//! That of 80,000 tasks is a megabyte, and goes to 2,000 readers in the same moment. A copy for each link would be
//! most of the owner's memory.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use holdfast_protocol::{Envelope, Frame, ShuffleLocations, ToWorker, codec};

#[expect(clippy::large_enum_variant, reason = "most frames are messages")]
pub(super) enum Outgoing {
    /// With the encoding of its shuffle locations, if they are shared.
    Message(Envelope<ToWorker>, Option<Bytes>),
    Encoded(Bytes),
}

impl Outgoing {
    /// Together the parts are the frame's encoding, since the shuffle locations come last in it.
    pub fn encode(self) -> [Bytes; 2] {
        let (mut envelope, shared) = match self {
            Self::Message(envelope, shared) => (envelope, shared),
            Self::Encoded(frame) => return [frame, Bytes::new()],
        };
        let (Some(shared), ToWorker::Locations { locations, .. }) = (shared, &mut envelope.message) else {
            return [codec::encode(&Frame::Message(envelope)), Bytes::new()];
        };
        *locations =
            Arc::new(ShuffleLocations { holders: Vec::new(), outputs: Vec::new(), pieces: Vec::new(), ..**locations });
        let stand_in_bytes = locations.encode().len();
        let whole = codec::encode(&Frame::Message(envelope));
        [whole.slice(..whole.len() - stand_in_bytes), shared]
    }
}

#[derive(Default)]
pub(super) struct SharedEncodings(Vec<(Weak<ShuffleLocations>, Bytes)>);

impl SharedEncodings {
    pub fn prepare(&mut self, envelope: Envelope<ToWorker>) -> Outgoing {
        let locations = match &envelope.message {
            ToWorker::Locations { locations, .. } if locations.is_long() => Some(self.of(locations)),
            _ => None,
        };
        Outgoing::Message(envelope, locations)
    }

    fn of(&mut self, locations: &Arc<ShuffleLocations>) -> Bytes {
        self.0.retain(|(known, _)| known.strong_count() > 0);
        if let Some((_, bytes)) = self.0.iter().find(|(known, _)| known.as_ptr() == Arc::as_ptr(locations)) {
            return bytes.clone();
        }
        let bytes = locations.encode();
        self.0.push((Arc::downgrade(locations), bytes.clone()));
        bytes
    }
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::{Epoch, Generation, StageId};

    use super::*;

    #[test]
    fn readers_get_the_same_message_from_one_copy_of_a_large_directory() {
        let outputs = (0..80_000).map(|task| (task, None)).collect();
        let locations = Arc::new(ShuffleLocations {
            store_window: 64,
            version: holdfast_protocol::ListVersion::FIRST,
            is_whole: false,
            stage: StageId(300),
            history: Generation(7),
            holders: vec![],
            outputs,
            pieces: vec![],
        });
        let mut encodings = SharedEncodings::default();
        let [first, second] = [1, 1000].map(|sequence| {
            let message =
                ToWorker::Locations { query: "q".parse().unwrap(), epoch: Epoch::FIRST, locations: locations.clone() };
            let envelope = Envelope { session: 1, sequence, message };
            let parts = encodings.prepare(envelope.clone()).encode();
            assert_eq!(parts.concat(), codec::encode(&Frame::Message(envelope)));
            assert!(parts[0].len() < 32);
            parts
        });
        assert_eq!(first[1].as_ptr(), second[1].as_ptr());
    }
}
