//! Any message, made of choices, whose ids and positions are near those of a real cluster. Free
//! bytes would seldom decode, and would never name the right node, epoch and previous slice at once.
//!
//! This is a `serde` format, so it follows the messages' definitions as they change.

use ledgerline_log::page::sample_change;
use ledgerline_log::{Epoch, GroupId, Lsn, PageId, Record, Slice};
use ledgerline_protocol::message::{Reply, Request};
use ledgerline_protocol::{NodeId, codec};
use serde::de::value::Error;
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess,
    SeqAccess, VariantAccess, Visitor,
};

use crate::draw::Draw;

/// Of frames within frames.
const MAX_DEPTH: u32 = 6;

pub struct Plausible<'a> {
    pub draw: Draw<'a>,
    nodes: Vec<NodeId>,
    /// Positions are mostly drawn around this one.
    head: Lsn,
    last_drawn: [Lsn; 2],
    depth: u32,
}

impl<'a> Plausible<'a> {
    pub fn new(input: &'a [u8], nodes: Vec<NodeId>, head: Lsn) -> Self {
        Self { draw: Draw(input), nodes, head, last_drawn: [head; 2], depth: 0 }
    }

    /// `None` if the value's own check refuses it.
    pub fn make<T: DeserializeOwned>(&mut self) -> Option<T> {
        T::deserialize(self).ok()
    }

    fn lsn(&mut self) -> Lsn {
        let draw = &mut self.draw;
        let lsn = match draw.byte() {
            step @ ..128 => self.head.0.wrapping_add_signed(i64::from(step % 16) - 4),
            128..160 => self.last_drawn[1].0.wrapping_add(draw.number(3)),
            160..180 => 0,
            180..240 => Lsn::first(Epoch(draw.below(4) as u32)).0.wrapping_add(draw.number(128)),
            _ => draw.number(4),
        };
        self.last_drawn = [self.last_drawn[1], Lsn(lsn)];
        Lsn(lsn)
    }

    fn bytes(&mut self) -> Vec<u8> {
        self.depth += 1;
        let bytes = match self.draw.byte() {
            _ if self.depth > MAX_DEPTH => None,
            ..128 => Some(self.slices()),
            128..160 => self.make().map(|it: Request| codec::encode(&it).into()),
            160..192 => self.make().map(|it: Reply| codec::encode(&it).into()),
            _ => Some(self.peer_message()),
        };
        self.depth -= 1;
        bytes.unwrap_or_default()
    }

    /// They follow their batch's header, so its two positions are the last that were drawn.
    fn slices(&mut self) -> Vec<u8> {
        let ([lsn, before], mut slices) = (self.last_drawn, Vec::new());
        for _ in 0..=self.draw.below(3) {
            let mut records = Vec::new();
            for _ in 0..=self.draw.below(3) {
                let change = match self.draw.byte() {
                    ..64 => self.draw.bytes(24).to_vec(),
                    size => sample_change(size % 2 == 0, &vec![size; usize::from(size - 64) * 8]),
                };
                Record { page: PageId(self.draw.number(32)), change: &change }.encode(&mut records);
            }
            let previous = if self.draw.byte() < 128 { before } else { self.lsn() }.min(lsn);
            let group = GroupId(self.draw.number(3) as u32);
            Slice { group, previous, records: &records }.encode(lsn, &mut slices);
        }
        slices
    }

    /// Storage nodes keep these types to themselves. Each is a series of numbers.
    fn peer_message(&mut self) -> Vec<u8> {
        let mut bytes = vec![codec::Encoding::Positional as u8];
        for _ in 0..self.draw.below(12) {
            let number = if self.draw.byte() < 64 { self.lsn().0 } else { self.draw.number(4) };
            ledgerline_log::varint::put(&mut bytes, number);
        }
        bytes
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $type:ty),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.draw.number(8) as $type)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Plausible<'_> {
    type Error = Error;

    numbers!(deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_i64 visit_i64 i64, deserialize_f64 visit_f64 f64);

    serde::forward_to_deserialize_any!(i8 i16 i32 f32 char unit unit_struct identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        unimplemented!("a message has a kind of field that none had before")
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.draw.byte() % 2 == 1)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_str(self.draw.among(&["a1", "a2", "b1", "a", "db1", ""]))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(self.bytes())
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.draw.byte() % 4 == 0 { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let number = match name {
            "Lsn" => self.lsn().0,
            "NodeId" if self.draw.byte() < 240 => self.draw.among(&self.nodes).0,
            "PageId" => self.draw.number(32),
            "SegmentId" => self.draw.number(16) & u64::from(u32::MAX),
            "GroupId" | "Epoch" => self.draw.number(4) & u64::from(u32::MAX),
            _ => return visitor.visit_newtype_struct(self),
        };
        visitor.visit_newtype_struct(number.into_deserializer())
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = self.draw.below(4);
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Items { left: self.draw.below(4), source: self })
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        left: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items { left, source: self })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_enum(Variant { index: self.draw.below(variants.len()) as u32, source: self })
    }
}

struct Items<'s, 'a> {
    left: usize,
    source: &'s mut Plausible<'a>,
}

impl<'de> SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.source).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        seed.deserialize(&mut *self.source)
    }
}

struct Variant<'s, 'a> {
    index: u32,
    source: &'s mut Plausible<'a>,
}

impl<'de> EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(self.index.into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.source)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.source.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.source.deserialize_tuple(fields.len(), visitor)
    }
}
