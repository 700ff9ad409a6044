//! `uuid` and `ipaddress`, which are both 16 bytes. An address of version 4 is held as its mapping into version 6.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use arrow::array::ArrayRef;
use data_encoding::{HEXLOWER, HEXLOWER_PERMISSIVE};
use datafusion::common::{Result, internal_err};

use super::binary::exactly;
use crate::cast::text::with_ascii_digits;
use crate::error::{invalid_value, quoted};
use crate::kernel::map_array;
use crate::{Context, Registry, Type};

const UUID_GROUPS: [usize; 5] = [8, 4, 4, 4, 12];

pub fn register(registry: &mut Registry) {
    (registry.scalar("uuid", "A random UUID, of version 4."))
        .kernel("-> uuid", |call| call.collect(|_| Ok(Some(random_uuid()))))
        .volatile();
    registry.scalar("contains", "").kernel("varchar, ipaddress -> boolean", |call| {
        call.map2(|network: &str, address: [u8; 16]| {
            let invalid = || invalid_value(format!("{} is not a network such as '10.0.0.0/8'", quoted(network)));
            let (base, host_bits) = read_network(network).ok_or_else(invalid)?;
            Ok((base ^ u128::from_be_bytes(address)).checked_shr(host_bits).unwrap_or(0) == 0)
        })
    });
}

fn random_uuid() -> [u8; 16] {
    let mut bytes: [u8; 16] = rand::random();
    (bytes[6], bytes[8]) = (bytes[6] & 0x0f | 0x40, bytes[8] & 0x3f | 0x80);
    bytes
}

pub fn can_cast(from: &Type, to: &Type) -> bool {
    matches!(
        (from, to),
        (Type::Varchar(_) | Type::Varbinary, Type::Uuid | Type::IpAddress)
            | (Type::Uuid | Type::IpAddress, Type::Varchar(None) | Type::Varbinary)
    )
}

pub fn cast(array: &ArrayRef, from: &Type, to: &Type, _: &Context) -> Result<ArrayRef> {
    let cannot_read = |text: &str| invalid_value(format!("{} cannot be cast to {to}", quoted(text)));
    match (from, to) {
        (Type::Varchar(_), Type::Uuid) => {
            map_array(array, from, to, |t: &str| read_uuid(t).ok_or_else(|| cannot_read(t)))
        }
        (Type::Varchar(_), _) => {
            map_array(array, from, to, |text: &str| read_address(text).ok_or_else(|| cannot_read(text)))
        }
        (Type::Varbinary, _) => map_array(array, from, to, |bytes: &[u8]| match <[u8; 4]>::try_from(bytes) {
            Ok(octets) if *to == Type::IpAddress => Ok(mapped(Ipv4Addr::from(octets).into())),
            _ => exactly::<16>(bytes),
        }),
        (_, Type::Varbinary) => map_array(array, from, to, |bytes: [u8; 16]| Ok(bytes.to_vec())),
        (Type::Uuid, _) => map_array(array, from, to, |bytes| Ok(write_uuid(bytes))),
        (Type::IpAddress, _) => {
            map_array(array, from, to, |bytes: [u8; 16]| Ok(Ipv6Addr::from(bytes).to_canonical().to_string()))
        }
        _ => internal_err!("there is no cast from {from} to {to}"),
    }
}

fn read_uuid(text: &str) -> Option<[u8; 16]> {
    text.split('-').map(str::len).eq(UUID_GROUPS).then_some(())?;
    HEXLOWER_PERMISSIVE.decode(text.replace('-', "").as_bytes()).ok()?.try_into().ok()
}

fn write_uuid(bytes: [u8; 16]) -> String {
    let mut text = HEXLOWER.encode(&bytes);
    [20, 16, 12, 8].into_iter().for_each(|at| text.insert(at, '-'));
    text
}

/// The scope of an address of version 6, as in `fe80::1%eth0`, is dropped.
fn read_address(text: &str) -> Option<[u8; 16]> {
    let unscoped = text.split_once('%').filter(|(address, _)| address.contains(':'));
    with_ascii_digits(unscoped.map_or(text, |(address, _)| address), 16).parse().ok().map(mapped)
}

fn mapped(address: IpAddr) -> [u8; 16] {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped().octets(),
        IpAddr::V6(address) => address.octets(),
    }
}

/// Its first address, and how many bits are left for hosts.
fn read_network(text: &str) -> Option<(u128, u32)> {
    let (base, prefix) = text.split_once('/')?;
    let (base, prefix): (IpAddr, u32) = (base.parse().ok()?, prefix.parse().ok()?);
    let host_bits = if base.is_ipv4() { 32_u32 } else { 128 }.checked_sub(prefix)?;
    let bits = u128::from_be_bytes(mapped(base));
    (base.is_ipv6() || bits.trailing_zeros() >= host_bits).then_some((bits, host_bits))
}
