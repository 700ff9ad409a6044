//! The encoding of shuffle locations in a message. A long list is compressed.
//!
//! Every worker that reads a shuffle is told of every holder, by the owner or by another reader.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use crate::{ShuffleLocations, codec};

const FASTEST_LEVEL: i32 = 1;

#[derive(Serialize, Deserialize)]
enum Encoded {
    Plain(Arc<ShuffleLocations>),
    Compressed(Bytes),
}

impl ShuffleLocations {
    /// Whether it is compressed. If so, it is worth encoding once for all the workers that get it.
    pub fn is_long(&self) -> bool {
        self.outputs.len() >= 128
    }

    /// Returns the bytes with which a message of these locations ends.
    pub fn encode(self: &Arc<Self>) -> Bytes {
        #[derive(Serialize)]
        struct Field(#[serde(serialize_with = "serialize")] Arc<ShuffleLocations>);
        codec::encode(&Field(self.clone()))
    }

    /// Returns the list compressed and with a checksum, as one worker passes it to another.
    pub fn pack(&self) -> io::Result<Bytes> {
        let mut compressor = zstd::bulk::Compressor::new(FASTEST_LEVEL)?;
        compressor.include_checksum(true)?;
        Ok(compressor.compress(&codec::encode(self))?.into())
    }

    pub fn unpack(bytes: &[u8]) -> io::Result<Arc<Self>> {
        codec::decode(&zstd::decode_all(bytes)?).map_err(io::Error::other)
    }
}

pub(crate) fn serialize<S: Serializer>(locations: &Arc<ShuffleLocations>, serializer: S) -> Result<S::Ok, S::Error> {
    if !locations.is_long() {
        return Encoded::Plain(locations.clone()).serialize(serializer);
    }
    Encoded::Compressed(locations.pack().map_err(ser::Error::custom)?).serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<ShuffleLocations>, D::Error> {
    match Encoded::deserialize(deserializer)? {
        Encoded::Plain(locations) => Ok(locations),
        Encoded::Compressed(bytes) => ShuffleLocations::unpack(&bytes).map_err(de::Error::custom),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Attempt, Epoch, Generation, Holder, ListVersion, NodeId, OutputLocation, Role, StageId, ToWorker};

    /// Each task has a holder of its own, with a random id and address.
    fn locations(tasks: u32) -> Arc<ShuffleLocations> {
        let random = |task: u32| {
            (u64::from(task) + 1)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                .rotate_left(29)
                .wrapping_mul(0xbf58_476d_1ce4_e5b9)
        };
        let holder = |task| {
            let [.., a, b, c] = random(task).to_le_bytes();
            let (url, zone) = (format!("http://10.{}.{b}.{c}:7070", a % 3), format!("us-east-1{}", a % 3));
            Holder { id: NodeId::new(Role::Worker, random(task + tasks)), url: url.into(), zone: zone.into() }
        };
        let output = |task| {
            let attempt = Attempt { epoch: Epoch::FIRST, number: task };
            (task, Some(OutputLocation { attempt, holder: Some(task), saved: false, bundled: None }))
        };
        let (holders, outputs) = ((0..tasks).map(holder).collect(), (0..tasks).map(output).collect());
        let (stage, history, version, pieces) = (StageId(1), Generation(2), ListVersion::FIRST, Vec::new());
        Arc::new(ShuffleLocations {
            stage,
            history,
            version,
            is_whole: true,
            holders,
            outputs,
            pieces,
            store_window: 4,
        })
    }

    #[test]
    fn locations_come_back_as_they_were_and_a_long_list_takes_under_half_of_its_bytes() {
        for locations in [0, 5, 2500].map(locations) {
            let (plain, tail) = (codec::encode(&locations), locations.encode());
            assert!(!locations.is_long() || tail.len() < plain.len() / 2, "{} of {}", tail.len(), plain.len());
            let message = ToWorker::Locations { query: "q".parse().unwrap(), epoch: Epoch::FIRST, locations };
            let encoded = codec::encode(&message);
            assert!(encoded.ends_with(&tail));
            assert_eq!(codec::decode::<ToWorker>(&encoded).unwrap(), message);
            assert!(codec::decode::<ToWorker>(&encoded[..encoded.len() - 1]).is_err());
        }
    }

    #[test]
    fn a_damaged_list_is_never_taken_for_another() {
        let list = locations(20);
        let encoded = list.pack().unwrap();
        assert_eq!(ShuffleLocations::unpack(&encoded).unwrap(), list);
        for at in 0..encoded.len() {
            let mut damaged = encoded.to_vec();
            damaged[at] ^= 4;
            assert!(ShuffleLocations::unpack(&damaged).ok().is_none_or(|it| it == list), "byte {at}");
        }
    }
}
