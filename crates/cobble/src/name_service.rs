//! Looking up host names in a program that is linked statically.
//!
//! `/etc/nsswitch.conf` may name shared libraries, such as that for mDNS. They belong to the system's C library, and can
//! crash a program that carries another. `/etc/hosts` and DNS need none.

use std::ffi::{c_char, c_int};

/// Call this before the first thread starts.
#[allow(unsafe_code)]
pub fn use_only_what_is_built_in() {
    unsafe extern "C" {
        fn __nss_configure_lookup(database: *const c_char, services: *const c_char) -> c_int;
    }
    // SAFETY: both strings end in NUL and are static, and no lookup is under way.
    unsafe { __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr()) };
}
