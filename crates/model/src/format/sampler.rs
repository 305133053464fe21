//! Makes sample values of any type by answering its `Deserialize`, so that nobody writes fixtures by hand.
//!
//! The first sample takes the first variant of every enum, and each other variant gets a sample of its own. A value
//! depends only on its **path**, the names that lead to it. So a new last variant adds samples and changes none.
//!
//! Committed fixtures depend on every choice made here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{
    Serialize,
    de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor, value::Error},
};

pub struct Sample {
    /// The names and types of its fields. Two fields of one type that change places change this, and no byte.
    pub shape: String,
    pub bytes: Vec<u8>,
}

/// # Panics
/// If the type takes no sample, or does not read back what it wrote.
pub fn samples_of<T: Serialize + DeserializeOwned>() -> Vec<Sample> {
    let name = std::any::type_name::<T>();
    let (mut samples, mut known_enums, mut strict) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    let mut wanted = VecDeque::from([(BTreeMap::new(), None)]);
    while let Some((variants, focus)) = wanted.pop_front() {
        let mut sampler = Sampler { variants: variants.clone(), strict: strict.clone(), ..Sampler::default() };
        let value = match T::deserialize(&mut sampler) {
            Ok(value) => value,
            Err(error) => {
                let path = sampler.refused_at.unwrap_or_default();
                assert!(strict.insert(path.clone()), "{name} takes no sample at `{path}`: {error}");
                wanted.push_front((variants, focus));
                continue;
            }
        };
        let bytes = postcard::to_stdvec(&value).expect("a sample encodes");
        let again = postcard::from_bytes::<T>(&bytes).and_then(|value| postcard::to_stdvec(&value));
        assert_eq!(again.as_ref(), Ok(&bytes), "{name} does not read back what it wrote");
        let shape = focus.map_or(sampler.shape, |path: String| format!("{path} = {}", sampler.enums[&path].1));
        samples.push(Sample { shape, bytes });
        for (path, (count, _)) in sampler.enums.into_iter().filter(|(path, _)| known_enums.insert(path.clone())) {
            let choosing = |index| variants.clone().into_iter().chain([(path.clone(), index)]).collect();
            wanted.extend((1..count).map(|index| (choosing(index), Some(path.clone()))));
        }
    }
    samples
}

#[derive(Default)]
struct Sampler {
    /// Which variant the enum at each path takes, if not its first.
    variants: BTreeMap<String, usize>,
    /// Paths of values that check their parts. There a list has three items, and every number is an index into it.
    strict: BTreeSet<String>,
    path: String,
    /// The sum of the present value's places in all the lists and tuples around it.
    place: u64,
    shape: String,
    /// The enums that were met, by path: how many variants each has, and the shape of the one that it took.
    enums: BTreeMap<String, (usize, String)>,
    /// The innermost value that did not take its sample.
    refused_at: Option<String>,
}

impl Sampler {
    fn is_strict(&self) -> bool {
        self.strict.iter().any(|path| self.path.starts_with(path))
    }

    fn number(&mut self, kind: &str) -> u64 {
        self.shape += kind;
        let hash = blake3::hash(self.path.as_bytes()).as_bytes()[0];
        if self.is_strict() { self.place % 3 } else { (u64::from(hash) + self.place) % 100 + 1 }
    }

    fn within<T>(&mut self, step: &str, sample: impl FnOnce(&mut Self) -> Result<T, Error>) -> Result<T, Error> {
        let outer = self.path.len();
        self.path += step;
        let value = sample(self);
        if value.is_err() {
            self.refused_at.get_or_insert_with(|| self.path.clone());
        }
        self.path.truncate(outer);
        value
    }

    fn parts(&mut self, kind: Kind, count: usize) -> Parts<'_> {
        Parts { sampler: self, kind, count, shapes: Vec::new() }
    }

    fn list(&mut self, kind: Kind, parts_per_item: usize) -> Parts<'_> {
        let items = if self.is_strict() { 3 } else { 1 };
        self.parts(kind, items * parts_per_item)
    }
}

#[derive(Clone, Copy)]
enum Kind {
    Struct(&'static [&'static str]),
    Tuple,
    List,
    Map,
}

/// The fields or items of one value. Dropping it writes their shape.
struct Parts<'a> {
    sampler: &'a mut Sampler,
    kind: Kind,
    count: usize,
    shapes: Vec<String>,
}

impl Parts<'_> {
    fn next<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let index = self.shapes.len();
        if index == self.count {
            return Ok(None);
        }
        let (step, place) = match self.kind {
            Kind::Struct(names) => (format!(".{}", names[index]), 0),
            Kind::Tuple => (format!(".{index}"), index),
            Kind::List => ("[]".into(), index),
            Kind::Map => ([".key", ".value"][index % 2].into(), index / 2),
        };
        let outer = std::mem::take(&mut self.sampler.shape);
        self.sampler.place += place as u64;
        let value = self.sampler.within(&step, |sampler| seed.deserialize(sampler));
        self.sampler.place -= place as u64;
        self.shapes.push(std::mem::replace(&mut self.sampler.shape, outer));
        value.map(Some)
    }
}

impl Drop for Parts<'_> {
    fn drop(&mut self) {
        let mut shapes = std::mem::take(&mut self.shapes);
        self.sampler.shape += &match self.kind {
            Kind::Struct(names) => {
                let fields: Vec<_> = names.iter().zip(shapes).map(|(name, shape)| format!("{name}: {shape}")).collect();
                format!("{{{}}}", fields.join(", "))
            }
            Kind::Tuple if shapes.len() > 2 && shapes.iter().all(|shape| *shape == shapes[0]) => {
                format!("[{}; {}]", shapes[0], shapes.len())
            }
            Kind::Tuple => format!("({})", shapes.join(", ")),
            Kind::List | Kind::Map => {
                shapes.truncate(if matches!(self.kind, Kind::Map) { 2 } else { 1 });
                format!("[{}]", shapes.join(" => "))
            }
        };
    }
}

impl<'de> de::SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next(seed)
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.next(seed)?.ok_or_else(|| de::Error::custom("a value without a key"))
    }
}

struct Variant<'a>(&'a mut Sampler, usize);

impl<'de, 'a> de::EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = &'a mut Sampler;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), Error> {
        Ok((seed.deserialize((self.1 as u32).into_deserializer())?, self.0))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Sampler {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.shape += " ";
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.shape += " ";
        visitor.visit_seq(self.parts(Kind::Tuple, count))
    }

    fn struct_variant<V: Visitor<'de>>(self, names: &'static [&'static str], visitor: V) -> Result<V::Value, Error> {
        self.shape += " ";
        visitor.visit_seq(self.parts(Kind::Struct(names), names.len()))
    }
}

macro_rules! numbers {
    ($($deserialize:ident $visit:ident $type:ty),*) => {$(
        fn $deserialize<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.number(stringify!($type)) as $type)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Sampler {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_u128 visit_u128 u128, deserialize_i8 visit_i8 i8,
        deserialize_i16 visit_i16 i16, deserialize_i32 visit_i32 i32, deserialize_i64 visit_i64 i64,
        deserialize_f32 visit_f32 f32, deserialize_f64 visit_f64 f64
    }

    serde::forward_to_deserialize_any! { i128 char identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom("records do not use this kind of value"))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.number("bool").is_multiple_of(2))
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(self.number("text").to_string())
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(vec![self.number("bytes") as u8])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.shape += "?";
        visitor.visit_some(self)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.shape += "()";
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.list(Kind::List, 1))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.list(Kind::Map, 2))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(Kind::Tuple, count))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(Kind::Struct(names), names.len()))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (index, start) = (self.variants.get(&self.path).copied().unwrap_or(0), self.shape.len());
        self.shape += names[index];
        let value =
            self.within(&format!("::{}", names[index]), |sampler| visitor.visit_enum(Variant(sampler, index)))?;
        self.enums.insert(self.path.clone(), (names.len(), self.shape[start..].into()));
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;
    use crate::Layout;

    fn lines<T: Serialize + DeserializeOwned>() -> BTreeSet<(String, Vec<u8>)> {
        samples_of::<T>().into_iter().map(|sample| (sample.shape, sample.bytes)).collect()
    }

    /// Whether the samples of the first definition are still among those of the second.
    macro_rules! survives {
        ($kind:tt $before:tt => $after:tt) => {{
            #[derive(Serialize, Deserialize)]
            $kind Before $before
            #[derive(Serialize, Deserialize)]
            $kind After $after
            lines::<(u8, Vec<Option<Before>>)>().is_subset(&lines::<(u8, Vec<Option<After>>)>())
        }};
    }

    #[test]
    fn a_new_last_variant_keeps_the_samples_and_any_other_change_does_not() {
        assert!(survives!(enum { A, B(u8) } => { A, B(u8), C }));
        assert!(!survives!(enum { A, B(u8) } => { A, C, B(u8) }));
        assert!(!survives!(enum { A, B, C } => { A, C, B }));
        assert!(!survives!(enum { A, B(Result<u8, u8>) } => { A, B(Result<u8, u16>) }));
        assert!(!survives!(struct { a: u64 } => { a: u64, b: Option<u8> }));
        assert!(!survives!(struct { a: u64, b: u64 } => { b: u64, a: u64 }));
        assert!(!survives!(struct { a: u64 } => { a: u32 }));
        assert!(!survives!(struct { a: u64 } => { #[serde(with = "postcard::fixint::le")] a: u64 }));
    }

    #[test]
    fn a_type_that_checks_its_parts_gets_a_sample() {
        let [sample] = &samples_of::<Layout>()[..] else { panic!("a layout has no enum") };
        assert_eq!(postcard::from_bytes::<Layout>(&sample.bytes).unwrap().placements.len(), 3);
    }
}
