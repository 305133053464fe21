//! Fuzz targets. Whatever a file says, the permits that come of it reach a node as they are, and fit there.

use cobble_objects::Permits;

use crate::{Form, Members, minio};

fn check(members: Members) {
    for account in members.accounts.into_iter().map(|it| it.account) {
        for permits in account.keys.iter().filter_map(|key| key.scope.permits()).chain([&account.claims]) {
            assert_eq!(Permits::from_lines(&permits.lines()).ok().as_ref(), Some(permits));
            assert_eq!(permits.clone().fit(), []);
        }
    }
}

pub fn key_list(bytes: &[u8]) {
    let form = Form { encoding: encoding_rs::UTF_8, delimiter: None, heading: None };
    crate::key_list::read(bytes, form).into_iter().for_each(check);
}

/// The bytes are a zip, and also the lines that its files would be, which no checksum guards.
pub fn minio_export(bytes: &[u8]) {
    minio::read(bytes, Some("root")).into_iter().for_each(check);
    let files = minio::FILES.into_iter().zip(bytes.split(|&byte| byte == b'\n').map(<[u8]>::to_vec));
    minio::read_files(&files.collect(), Some("root")).into_iter().for_each(check);
}
