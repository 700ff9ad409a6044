//! Serde for the Arrow and DataFusion values inside a spec or a split, by way of DataFusion's protobuf encoding.

use std::fmt::Display;

use arrow::datatypes::Field;
use datafusion::scalar::ScalarValue;
use datafusion_proto::protobuf;
use prost::Message;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

pub trait Wire: Sized {
    type Proto: Message + Default + for<'a> TryFrom<&'a Self, Error: Display>;
}

impl Wire for Field {
    type Proto = protobuf::Field;
}

impl Wire for ScalarValue {
    type Proto = protobuf::ScalarValue;
}

pub fn serialize<T: Wire, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    T::Proto::try_from(value).map_err(ser::Error::custom)?.encode_to_vec().serialize(serializer)
}

pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
where
    T: Wire + for<'a> TryFrom<&'a T::Proto, Error: Display>,
    D: Deserializer<'de>,
{
    let proto = T::Proto::decode(Vec::<u8>::deserialize(deserializer)?.as_slice()).map_err(de::Error::custom)?;
    T::try_from(&proto).map_err(de::Error::custom)
}
