//! The list of all that has a fixture. `testing/formats` compares it with the committed files.

pub use inventory::submit;

pub use super::sampler::{Sample, samples_of};

/// A call, a record, or other bytes that must not change within a format.
#[derive(Clone, Copy)]
pub struct Fixture {
    pub name: &'static str,
    pub samples: fn() -> Vec<Sample>,
}

inventory::collect!(Fixture);

/// Those of every crate that is linked in.
pub fn declared() -> impl Iterator<Item = Fixture> {
    inventory::iter::<Fixture>.into_iter().copied()
}

/// Pins bytes that are neither a call nor a [`record!`](crate::record): those of a `type`, or the `bytes` of an
/// expression. It adds nothing to the product.
#[macro_export]
macro_rules! fixture {
    ($name:expr, type $type:ty) => {
        $crate::format::fixtures::submit! {
            $crate::format::fixtures::Fixture { name: $name, samples: $crate::format::fixtures::samples_of::<$type> }
        }
    };
    ($name:expr, bytes $bytes:expr) => {
        $crate::format::fixtures::submit! {
            $crate::format::fixtures::Fixture {
                name: $name,
                samples: || vec![$crate::format::fixtures::Sample { shape: "bytes".into(), bytes: $bytes.to_vec() }],
            }
        }
    };
}
