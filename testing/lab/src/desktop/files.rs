//! Which kind of file each operation of a disk was for.
//!
//! A drive sees only offsets. So the lab asks the file system, every second, where each file lies. It knows nothing of
//! the store's files: a kind is a path with its numbers left out, such as `meta/rows/values/*.log`.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fiemap::FiemapExtentFlags;

use super::Counts;
use super::arm::Operation;

const JOURNAL: &str = "(journal)";
/// Inodes, bitmaps and folders, and files that came and went within a second.
const UNKNOWN: &str = "(file system)";

/// The end and the kind of each extent, by its start.
type Extents = BTreeMap<u64, (u64, Arc<str>)>;

pub struct FileMap {
    root: PathBuf,
    journal: Range<u64>,
    /// As of the last look, for files that have been deleted since.
    earlier: Extents,
}

impl FileMap {
    pub fn new(root: &Path, journal: Range<u64>) -> Self {
        Self { root: root.into(), journal, earlier: Extents::new() }
    }

    /// Sums the operations of the last second or so by their kind of file.
    pub fn sort(&mut self, operations: Vec<(Operation, Counts)>) -> BTreeMap<String, Counts> {
        let mut now = Extents::from([(self.journal.start, (self.journal.end, JOURNAL.into()))]);
        for path in files_in(&self.root) {
            // The first folder is the node's.
            let kind: Arc<str> =
                kind_of(path.strip_prefix(&self.root).unwrap_or(&path).iter().skip(1).collect()).into();
            let extents = fiemap::fiemap(&path).into_iter().flatten().map_while(Result::ok);
            for extent in extents.filter(|extent| !extent.fe_flags.contains(FiemapExtentFlags::UNKNOWN)) {
                now.insert(extent.fe_physical, (extent.fe_physical + extent.fe_length, kind.clone()));
            }
        }
        let mut sums = BTreeMap::<&str, Counts>::new();
        for (Operation { offset, .. }, counts) in operations {
            let find = |extents| Extents::range(extents, ..=offset).next_back().filter(|(_, (end, _))| offset < *end);
            let kind = find(&now).or_else(|| find(&self.earlier)).map_or(UNKNOWN, |(_, (_, kind))| kind);
            *sums.entry(kind).or_default() += counts;
        }
        let sums = sums.into_iter().map(|(kind, counts)| (kind.to_owned(), counts)).collect();
        self.earlier = now;
        sums
    }
}

/// In order of name, so that a file with two names is always known by the later. Whatever vanishes meanwhile is left out.
pub fn files_in(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect();
    paths.sort();
    let (folders, mut files): (Vec<_>, Vec<_>) = paths.into_iter().partition(|path| path.is_dir());
    files.retain(|path| path.is_file());
    files.extend(folders.iter().flat_map(|folder| files_in(folder)));
    files
}

fn kind_of(path: PathBuf) -> String {
    let path = path.to_string_lossy();
    let is_number = |word: &str| word.bytes().all(|it| it.is_ascii_hexdigit()) && word.contains(char::is_numeric);
    let mask = |piece: &str| {
        let word = piece.trim_end_matches(['/', '.', '-']);
        if is_number(word) { piece.replace(word, "*") } else { piece.to_owned() }
    };
    path.split_inclusive(['/', '.', '-']).map(mask).collect()
}

#[test]
fn a_kind_of_file_is_its_path_without_numbers() {
    let kinds = ["values/00000012.log", "index/MANIFEST-000007", "blocks/00a3.pack", "rows/mark-odd"];
    assert_eq!(
        kinds.map(|path| kind_of(path.into())),
        ["values/*.log", "index/MANIFEST-*", "blocks/*.pack", "rows/mark-odd"]
    );
}
