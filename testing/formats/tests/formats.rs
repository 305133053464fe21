//! Compares the bytes of every call and record with the committed fixtures. `README.md` says what to do when this
//! fails.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use cobble_model::{Format, format::fixtures};
use data_encoding::HEXLOWER;
// A crate's fixtures are listed only if it is linked. These depend on all the others.
use {cobble_admin as _, cobble_disk as _, cobble_net as _};

/// Each is a name, a shape and the bytes in hexadecimal, with ` | ` between them.
type Lines = BTreeSet<String>;

fn lines_of_the_code() -> Lines {
    let (mut lines, mut names) = (Lines::new(), BTreeSet::new());
    let declared = fixtures::declared().map(|fixture| (fixture.name.to_owned(), (fixture.samples)()));
    for (name, samples) in declared.chain(cobble_cluster::fixtures_of_calls()) {
        lines.extend(samples.iter().map(|it| format!("{name} | {} | {}", it.shape, HEXLOWER.encode(&it.bytes))));
        assert!(names.insert(name.clone()), "two fixtures have the name `{name}`");
    }
    lines
}

/// A line of `releases.txt`.
struct Release {
    version: String,
    newest: Format,
    /// Of its file, which holds the fixtures that it added.
    checksum: String,
}

struct Folder(PathBuf);

impl Folder {
    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.0.join(file)).unwrap_or_default()
    }

    fn write(&self, file: &str, lines: impl IntoIterator<Item = String>) {
        let path = self.0.join(file);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, lines.into_iter().map(|line| line + "\n").collect::<String>()).unwrap();
    }

    fn releases(&self) -> Vec<Release> {
        let parse = |line: &str| match line.split(' ').collect::<Vec<_>>()[..] {
            [version, "format", newest, checksum, "commit", _] => {
                Release { version: version.into(), newest: Format(newest.parse().unwrap()), checksum: checksum.into() }
            }
            _ => panic!("releases.txt has a malformed line: {line}"),
        };
        self.read("releases.txt").lines().map(parse).collect()
    }

    /// The lines that no release has, or why the code may not have them.
    fn unreleased(&self, code: &Lines, oldest: Format, newest: Format) -> Result<Lines, String> {
        let (mut unreleased, releases) = (code.clone(), self.releases());
        for Release { version, checksum, .. } in &releases {
            let text = self.read(&format!("released/{version}.txt"));
            if blake3::hash(text.as_bytes()).to_hex().as_str() != checksum {
                return Err(format!("released/{version}.txt was changed. Restore it: clusters hold those bytes"));
            }
            let retired = self.read("retired.txt");
            let is_retired = |line: &str| retired.lines().any(|retired| names_an_unused_call(retired, line, oldest));
            let lost: Vec<_> = text.lines().filter(|&line| !code.contains(line) && !is_retired(line)).collect();
            if !lost.is_empty() {
                return Err(format!("the code no longer has these bytes of release {version}:\n{}", lost.join("\n")));
            }
            text.lines().for_each(|line| _ = unreleased.remove(line));
        }
        match releases.last() {
            Some(last) if oldest > last.newest => Err(format!("no format is left in common with {}", last.version)),
            Some(last) if newest <= last.newest && !unreleased.is_empty() => {
                Err(format!("format {newest} is released, so raise Format::NEWEST for these:\n{}", listed(&unreleased)))
            }
            _ => Ok(unreleased),
        }
    }

    fn check(&self, code: &Lines, oldest: Format, newest: Format) -> Result<(), String> {
        let (wanted, held) = (self.unreleased(code, oldest, newest)?, self.read("unreleased.txt"));
        let differences: Lines =
            wanted.symmetric_difference(&held.lines().map(Into::into).collect()).cloned().collect();
        match differences.is_empty() {
            true => Ok(()),
            false => Err(format!("run `./run formats`, since these fixtures differ:\n{}", listed(&differences))),
        }
    }

    fn release(&self, version: &str, commit: &str, unreleased: Lines, newest: Format) {
        assert!(self.releases().iter().all(|release| release.version != version), "{version} is released already");
        let file = format!("released/{version}.txt");
        self.write(&file, unreleased);
        let line = format!("{version} format {newest} {} commit {commit}", blake3::hash(self.read(&file).as_bytes()));
        self.write("releases.txt", self.read("releases.txt").lines().map(Into::into).chain([line]));
        self.write("unreleased.txt", []);
    }
}

/// `retired` is a line of `retired.txt`: the last format in which a call was made, and the call's name.
fn names_an_unused_call(retired: &str, line: &str, oldest: Format) -> bool {
    let (last, name) = retired.split_once(' ').expect("a format and a name");
    Format(last.parse().unwrap()) < oldest && name.starts_with("call ") && line.starts_with(&format!("{name} "))
}

fn last_commit() -> String {
    let git = |args: &[&str]| String::from_utf8(Command::new("git").args(args).output().unwrap().stdout).unwrap();
    assert_eq!(git(&["status", "--porcelain"]), "", "commit everything first: the last commit becomes the release");
    git(&["rev-parse", "HEAD"]).trim().into()
}

fn listed(lines: &Lines) -> String {
    lines.iter().map(|line| line.chars().take(200).chain(['\n']).collect::<String>()).collect()
}

#[test]
fn every_call_and_record_has_the_bytes_of_its_fixture() {
    let (folder, code) = (Folder(env!("CARGO_MANIFEST_DIR").into()), lines_of_the_code());
    let unreleased = folder.unreleased(&code, Format::OLDEST, Format::NEWEST).unwrap_or_else(|why| panic!("{why}"));
    match std::env::var("COBBLE_FORMATS").as_deref() {
        Ok("update") => folder.write("unreleased.txt", unreleased),
        Ok("release") => folder.release(env!("CARGO_PKG_VERSION"), &last_commit(), unreleased, Format::NEWEST),
        _ => {}
    }
    folder.check(&code, Format::OLDEST, Format::NEWEST).unwrap_or_else(|why| panic!("{why}"));
}

#[test]
fn what_is_released_can_only_be_added_to_and_only_in_a_new_format() {
    let scratch = tempfile::tempdir().unwrap();
    let (folder, [five, six, seven]) = (Folder(scratch.path().into()), [5, 6, 7].map(Format));
    let lines = |lines: &[&str]| -> Lines { lines.iter().map(|&line| line.into()).collect() };
    let fails = |code: &[&str], oldest, newest, why: &str| {
        assert!(folder.check(&lines(code), oldest, newest).is_err_and(|said| said.contains(why)), "{why}");
    };
    let (call, record, changed) = ("call 1 | u8 | 01", "record a | V1 u8 | 0001", "record a | V1 u16 | 0001");
    fails(&[call, record], five, five, "./run formats");
    folder.release("0.2.0", "a", lines(&[call, record]), five);
    assert_eq!(folder.check(&lines(&[call, record]), five, five), Ok(()));

    fails(&[call, changed], five, six, "no longer has");
    fails(&[record], five, six, "no longer has");
    fails(&[call, record, "record a | V2 | 01"], five, five, "raise Format::NEWEST");
    fails(&[call, record], six, seven, "no format is left in common");
    assert_eq!(folder.unreleased(&lines(&[call, record, changed]), five, six), Ok(lines(&[changed])));

    folder.release("0.3.0", "b", Lines::new(), six);
    folder.write("retired.txt", ["5 call 1".into(), "5 record a".into()]);
    assert_eq!(folder.check(&lines(&[record]), six, seven), Ok(()));
    fails(&[record], five, six, "no longer has");
    fails(&[call], six, seven, "no longer has");

    folder.write("released/0.2.0.txt", [call.into(), changed.into()]);
    fails(&[call, changed], five, six, "was changed");
}

/// Whatever else encodes by itself would have no fixture.
#[test]
fn only_records_calls_and_the_lowest_layers_use_postcard() {
    const ALLOWED: [&str; 5] = ["model/", "net/", "disk/src/rows/", "peers/src/rpc.rs", "peers/src/fuzz.rs"];
    fn sources(folder: &Path) -> Vec<PathBuf> {
        let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        paths.flat_map(|path| if path.is_dir() { sources(&path) } else { vec![path] }).collect()
    }
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates");
    let mut strays = sources(&crates);
    strays.retain(|path| {
        let (name, text) = (path.strip_prefix(&crates).unwrap().to_string_lossy(), fs::read_to_string(path));
        let uses_it = text.is_ok_and(|text| text.replace("postcard::fixint", "").contains("postcard::"));
        uses_it && !ALLOWED.iter().any(|allowed| name.starts_with(allowed))
    });
    assert!(strays.is_empty(), "declare what these files encode with `record!`: {strays:#?}");
}
