//! What builds that disagree about a struct make of each other's bytes.

use ledgerline_protocol::codec::{
    Message, decode, decode_metadata, encode, encode_metadata, is_default,
};
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct OlderMessage {
    first: bool,
    second: bool,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct OlderValue {
    first: bool,
    second: bool,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Newer {
    #[serde(default, skip_serializing_if = "is_default")]
    added: Vec<u32>,
    second: bool,
    first: bool,
}

impl Message for OlderMessage {}
impl Message for Newer {}

fn newer(added: &[u32]) -> Newer {
    Newer { added: added.to_vec(), second: false, first: true }
}

#[test]
fn the_fields_of_a_tagged_message_may_be_reordered_and_added_to() {
    let older = OlderMessage { first: true, second: false };
    assert_eq!(decode(&encode(&older)), Ok(newer(&[])));
    assert_eq!(decode(&encode(&newer(&[7]))), Ok(older));
}

#[test]
fn an_older_build_reads_a_stored_value_until_a_new_field_is_used_and_then_names_the_field() {
    let older = OlderValue { first: true, second: false };
    assert_eq!(decode_metadata(&encode_metadata(&older)), Ok(newer(&[])));
    assert_eq!(decode_metadata(&encode_metadata(&newer(&[]))), Ok(older));
    let refusal = decode_metadata::<OlderValue>(&encode_metadata(&newer(&[7]))).unwrap_err();
    assert!(refusal.to_string().contains("unknown field `added`"), "{refusal}");
}

#[test]
fn bytes_that_are_cut_short_or_run_on_do_not_decode() {
    let (message, value) = (encode(&newer(&[7])), encode_metadata(&newer(&[7])));
    assert!((0..message.len()).all(|end| decode::<Newer>(&message[..end]).is_err()));
    assert!((0..value.len()).all(|end| decode_metadata::<Newer>(&value[..end]).is_err()));
    for extra in 0..=u8::MAX {
        assert!(decode::<Newer>(&[&message[..], &[extra]].concat()).is_err(), "{extra}");
    }
}

#[test]
fn an_unknown_field_of_great_depth_is_an_error_and_not_a_stack_overflow() {
    const MAP_OF_ONE: u8 = 0x81;
    const ARRAY_OF_ONE: u8 = 0x91;
    const KEY: [u8; 2] = [0xa1, b'x'];
    let start = [encode(&newer(&[]))[0], MAP_OF_ONE];
    assert!(decode::<Newer>(&[&start[..], &KEY, &vec![ARRAY_OF_ONE; 1 << 20]].concat()).is_err());
}
