//! Whether a folder lies on an encrypted disk, by what Linux shows of its mounts and block devices.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

/// `None` if it cannot tell, as on ZFS or in a file that is mounted as a disk. It blocks its thread.
pub fn is_encrypted(folder: &Path) -> Option<bool> {
    let status = statx(CWD, folder, AtFlags::empty(), StatxFlags::empty()).ok()?;
    if status.stx_attributes.contains(StatxAttributes::ENCRYPTED) {
        return Some(true);
    }
    let mounts = String::from_utf8_lossy(&fs::read("/proc/self/mountinfo").ok()?).into_owned();
    is_device_encrypted(&device_of(&fs::canonicalize(folder).ok()?, &mounts, Path::new("/sys"))?)
}

/// The folder in `sys` of the block device that `folder` lies on.
fn device_of(folder: &Path, mounts: &str, sys: &Path) -> Option<PathBuf> {
    let parse = |line: &str| {
        let (mount, file_system) = line.split_once(" - ")?;
        let [_, _, number, _, point, ..] = mount.split(' ').collect::<Vec<_>>()[..] else { return None };
        let point = PathBuf::from(point.replace("\\040", " "));
        let source = file_system.split(' ').nth(1)?;
        folder.starts_with(&point).then(|| (point.components().count(), number.to_owned(), source.to_owned()))
    };
    // Of two mounts at one place, the later hides the earlier.
    let (_, number, source) = mounts.lines().filter_map(parse).max_by_key(|(depth, ..)| *depth)?;
    if !number.starts_with("0:") {
        return Some(sys.join("dev/block").join(number));
    }
    // Btrfs gives its mounts numbers of their own, and the service sees no /dev/mapper.
    let name = source.strip_prefix("/dev/mapper/").or(source.strip_prefix("/dev/"))?;
    let mut devices = fs::read_dir(sys.join("class/block")).ok()?.flatten().map(|device| device.path());
    devices.find(|it| it.ends_with(name) || fs::read_to_string(it.join("dm/name")).is_ok_and(|it| it.trim() == name))
}

/// One that is made of others, as by LVM or RAID, is encrypted if all those are.
fn is_device_encrypted(device: &Path) -> Option<bool> {
    let uuid = fs::read_to_string(device.join("dm/uuid")).unwrap_or_default();
    if uuid.strip_prefix("CRYPT-").is_some_and(|kind| !kind.starts_with("INTEGRITY") && !kind.starts_with("VERITY")) {
        return Some(true);
    } else if device.join("partition").try_exists().ok()? {
        return is_device_encrypted(&device.join(".."));
    } else if device.join("loop").try_exists().ok()? {
        return None;
    }
    let parts = fs::read_dir(device.join("slaves")).ok()?.flatten().map(|part| is_device_encrypted(&part.path()));
    let parts: Vec<_> = parts.collect();
    if parts.is_empty() || parts.contains(&Some(false)) { Some(false) } else { parts.into_iter().min().flatten() }
}

#[test]
fn encryption_is_found_through_volumes_and_under_btrfs_and_never_guessed() {
    let sys = tempfile::tempdir().unwrap();
    let files = [
        ("dev/block/8:0/slaves/", ""),
        ("dev/block/7:0/loop/backing_file", "/image"),
        ("dev/block/253:1/dm/uuid", "LVM-a"),
        ("dev/block/253:1/slaves/dm-0/dm/uuid", "CRYPT-LUKS2-b"),
        ("dev/block/9:0/slaves/dm-0/dm/uuid", "CRYPT-LUKS2-b"),
        ("dev/block/9:0/slaves/sdb/slaves/", ""),
        ("class/block/dm-2/dm/uuid", "CRYPT-LUKS2-c"),
        ("class/block/dm-2/dm/name", "cobble\n"),
    ];
    for (name, text) in files {
        let (folder, file) = name.rsplit_once('/').unwrap();
        fs::create_dir_all(sys.path().join(folder)).unwrap();
        (!file.is_empty()).then(|| fs::write(sys.path().join(name), text).unwrap());
    }
    let mounts = "1 0 8:0 / / rw - ext4 /dev/sda rw\n\
                  2 1 253:1 / /on\\040lvm rw shared:1 - ext4 /dev/mapper/volume rw\n\
                  3 1 9:0 / /half rw - ext4 /dev/md0 rw\n\
                  4 1 0:40 /sub /btrfs rw - btrfs /dev/mapper/cobble rw\n\
                  5 1 0:41 / /zfs rw - zfs tank/cobble rw\n\
                  6 1 7:0 / /image rw - ext4 /dev/loop0 rw\n";
    let judge = |folder| is_device_encrypted(&device_of(Path::new(folder), mounts, sys.path())?);
    assert_eq!(
        ["/btrfs2/meta", "/on lvm/meta", "/half/meta", "/btrfs/meta", "/zfs/meta", "/image/meta"].map(judge),
        [Some(false), Some(true), Some(false), Some(true), None, None]
    );
}
