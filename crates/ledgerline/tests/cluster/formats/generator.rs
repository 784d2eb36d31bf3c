//! Makes values of any deserializable type, so that no sample is written by hand or forgotten.
//!
//! Every option is present, every list has one item and no field has its default, so each field
//! appears in the encoding. Successive values take each enum's variants in turn.

use std::collections::HashMap;

use serde::de::value::Error;
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer,
    MapAccess, SeqAccess, VariantAccess, Visitor,
};

/// Starts every string, which tells strings from the names of variants.
pub const TEXT: &str = "text";

#[derive(Default)]
pub struct Generator {
    /// The last number used in this value. No two are equal, so a mix-up of two fields shows.
    number: u8,
    /// The fields and variants that lead to what is being made.
    path: Vec<&'static str>,
    /// How many times the enum at each path has been made.
    visits: HashMap<Vec<&'static str>, usize>,
}

impl Generator {
    pub fn make<T: DeserializeOwned>(&mut self) -> T {
        self.number = 0;
        self.path.clear();
        T::deserialize(&mut *self)
            .unwrap_or_else(|error| panic!("cannot make {}: {error}", std::any::type_name::<T>()))
    }

    fn next_number(&mut self) -> u8 {
        self.number = self.number % u8::MAX + 1;
        self.number
    }

    fn items(&mut self, count: usize, names: &'static [&'static str]) -> Items<'_> {
        Items { generator: self, remaining: 0..count, names }
    }
}

/// Wide types get wide values, so that the samples hold integers of several lengths.
macro_rules! numbers {
    ($($method:ident $visit:ident $scale:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit($scale(self.next_number()))
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Generator {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8::from;
        deserialize_u16 visit_u16 u16::from;
        deserialize_u32 visit_u32 |n| u32::from(n) + 300;
        deserialize_u64 visit_u64 |n| u64::from(n) + 70_000;
        deserialize_i16 visit_i16 |n| -i16::from(n);
        deserialize_i32 visit_i32 |n| -i32::from(n);
        deserialize_i64 visit_i64 |n| -i64::from(n) - 70_000;
        deserialize_f32 visit_f32 |n| f32::from(n) + 0.5;
        deserialize_f64 visit_f64 |n| f64::from(n) + 0.5;
        deserialize_str visit_string |n| format!("{TEXT} {n}");
        deserialize_string visit_string |n| format!("{TEXT} {n}");
        deserialize_bytes visit_byte_buf |n| vec![n, 0, 255];
        deserialize_byte_buf visit_byte_buf |n| vec![n, 0, 255];
    }

    serde::forward_to_deserialize_any!(i8 char unit unit_struct identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format!("teach the generator the type of {}", self.path.join("."))))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(true)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        // A layout decodes only if it lists the nodes of its segments, and a volume only if no cut
        // is later than its epoch. One node and one epoch satisfy both.
        let constant: u64 = match name {
            "NodeId" => 0xfedc_ba98_7654_3210,
            "Epoch" => 7,
            _ => return visitor.visit_newtype_struct(self),
        };
        visitor.visit_newtype_struct(constant.into_deserializer())
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.items(1, &[]))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.items(1, &[]))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.items(count, &[]))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.items(fields.len(), fields))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        type_name: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        // SQL's types nest without end, and only some numbers name one. This is `bigint`.
        if type_name == "StoredType" {
            let built_in =
                serde::de::value::MapDeserializer::new([("Builtin", 20_u32)].into_iter());
            return visitor.visit_enum(serde::de::value::MapAccessDeserializer::new(built_in));
        }
        let visits = self.visits.entry(self.path.clone()).or_default();
        let name = variants[*visits % variants.len()];
        *visits += 1;
        self.path.push(name);
        let value = visitor.visit_enum(Variant { generator: &mut *self, name });
        self.path.pop();
        value
    }
}

/// The fields of a struct, or the items of a list, a tuple or a map, which have no `names`.
struct Items<'a> {
    generator: &'a mut Generator,
    remaining: std::ops::Range<usize>,
    names: &'static [&'static str],
}

impl<'de> SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        let Some(index) = self.remaining.next() else { return Ok(None) };
        self.generator.path.push(self.names.get(index).unwrap_or(&"[]"));
        let value = seed.deserialize(&mut *self.generator);
        self.generator.path.pop();
        value.map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        seed.deserialize(&mut *self.generator)
    }
}

struct Variant<'a> {
    generator: &'a mut Generator,
    name: &'static str,
}

impl<'de> EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(self.name.into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.generator)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.generator.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.generator.deserialize_struct("", fields, visitor)
    }
}
