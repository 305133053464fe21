//! The file that this process was started from, and whatever has been installed in its place since.

use std::{
    env, fs, io,
    os::unix::{fs::MetadataExt, process::CommandExt},
    path::PathBuf,
    process::{self, Command},
    sync::{
        Arc, LazyLock, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use cobble_cluster::Program;
use cobble_model::Format;
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    flag,
};
use tokio::{sync::Mutex, time::timeout};

const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// A cold start of 100 MB from a busy spinning disk.
const ANSWER_LIMIT: Duration = Duration::from_secs(30);

/// Each release reads this line of the next, so its form must stay.
pub static VERSION: LazyLock<String> =
    LazyLock::new(|| format!("{RELEASE} (formats {} to {})", Format::OLDEST, Format::NEWEST));

static IS_TOLD_TO_STOP: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
static IS_STARTING_AGAIN: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// As this program would name itself to the one before.
pub fn release() -> &'static str {
    VERSION.split(' ').next().unwrap_or(&VERSION)
}

/// As at the first call. Linux names the running file by another path once that has been replaced.
fn path() -> io::Result<&'static PathBuf> {
    static PATH: OnceLock<PathBuf> = OnceLock::new();
    env::current_exe().map(|found| PATH.get_or_init(|| found))
}

/// The command that started this process. It runs whichever program is installed by then.
pub fn this_command() -> io::Result<Command> {
    let mut command = Command::new(path()?);
    command.args(env::args_os().skip(1));
    Ok(command)
}

/// Makes SIGTERM and Ctrl-C count for [`start_again`], when no runtime may be left to hear of them.
pub fn note_stops() -> io::Result<()> {
    [SIGTERM, SIGINT].into_iter().try_for_each(|signal| {
        flag::register(signal, IS_TOLD_TO_STOP.clone())?;
        flag::register_conditional_shutdown(signal, 0, IS_STARTING_AGAIN.clone()).map(drop)
    })
}

/// Replaces this process with a new one, or ends it if it has been told to stop. The handler and this each set their own
/// flag before they read the other's, so one of them ends it, whenever the signal comes.
pub fn start_again() -> io::Error {
    IS_STARTING_AGAIN.store(true, SeqCst);
    if IS_TOLD_TO_STOP.load(SeqCst) {
        process::exit(0);
    }
    this_command().map_or_else(|error| error, |mut command| command.exec())
}

/// The program in this one's place, if it is of another release. Each new file is asked once, unless it cannot be run.
pub async fn installed() -> Option<Program> {
    /// Its inode and time of change.
    type File = (u64, i64, i64);
    static LAST: Mutex<Option<(File, Program)>> = Mutex::const_new(None);
    let path = path().ok().filter(|&path| env::current_exe().is_ok_and(|running| running != *path))?;
    let file = tokio::task::spawn_blocking(move || fs::metadata(path)).await.ok()?.ok()?;
    let (file, mut last) = ((file.ino(), file.ctime(), file.ctime_nsec()), LAST.lock().await);
    if last.as_ref().is_none_or(|(asked, found)| *asked != file || found.formats.is_none()) {
        let output =
            timeout(ANSWER_LIMIT, tokio::process::Command::new(path).arg("--version").kill_on_drop(true).output());
        let found = output.await.ok().and_then(|output| parse(str::from_utf8(&output.ok()?.stdout).ok()?));
        *last = Some((file, found.unwrap_or(Program { release: String::new(), formats: None })));
    }
    last.as_ref().map(|(_, found)| found.clone()).filter(|found| found.release != release())
}

fn parse(version: &str) -> Option<Program> {
    let (release, formats) = version.lines().next()?.strip_prefix("cobble ")?.split_once(" (formats ")?;
    let (oldest, newest) = formats.strip_suffix(')')?.split_once(" to ")?;
    let formats = Some((Format(oldest.parse().ok()?), Format(newest.parse().ok()?)));
    Some(Program { release: release.into(), formats })
}

#[test]
fn a_release_reads_its_own_version_and_no_other_programs() {
    let own = Program { release: RELEASE.into(), formats: Some((Format::OLDEST, Format::NEWEST)) };
    assert_eq!(parse(&format!("cobble {}\n", *VERSION)), Some(own));
    assert_eq!(["", "cobble 0.1.0", "bash 5 (formats 9 to 10)"].map(parse), [None, None, None]);
}
