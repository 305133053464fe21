//! Where a listing of versions goes on within a key: with the versions whose numbers are below its marker.
//!
//! No two versions of a key share a time, so a marker's random half is free. Zero there says that the listing still owes the
//! key's null version.

use cobble_model::{mutation::rule, versions::Number};

/// For a page that ends with `last`, in a key that has this null version.
pub(super) fn after(last: Number, null: Option<Number>) -> Number {
    let is_owed = null.is_some_and(|null| null < last) && rule("marker_remembers_the_null_version");
    if is_owed { Number { random: 0, ..last } } else { last }
}

/// Whether the listing owes a null version, and has passed this one.
pub(super) fn has_missed(marker: Number, null: Number) -> bool {
    // An object from before versioning has the number zero, and is the last of its key.
    marker.random == 0 && marker.time > 0 && null > marker
}

/// The same place, for a listing that has shown the null version.
pub(super) fn without_debt(marker: Number) -> Number {
    Number { random: 1, ..marker }
}

/// The place from which this version is the next.
pub(super) fn before(version: Number) -> Number {
    Number { time: version.time.saturating_add(1), random: 0 }
}
