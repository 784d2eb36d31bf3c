//! Stands in for `crc32c` while fuzzing. All bytes have the same checksum, so whatever the fuzzer
//! does to a file or a layer in transit, the checksums in it are right, however they are nested.

/// Not zero, so that unwritten space is still told from data.
const CHECKSUM: u32 = 0x5eed_c0de;

pub fn crc32c(_: &[u8]) -> u32 {
    CHECKSUM
}

pub fn crc32c_append(_: u32, _: &[u8]) -> u32 {
    CHECKSUM
}
