//! Keeps a run apart from the machine, and makes sure that nothing outlives it.
//!
//! Nothing here relies on the lab getting a chance to clean up. Namespaces have no names, so they go with their last
//! user. Every child lives in one PID namespace, whose first process only waits for a pipe from the lab to close; the
//! kernel then kills the rest. A janitor outside waits on another such pipe, and removes the folders.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, setns, unshare};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::waitpid;
use nix::unistd::{Pid, getgid, getuid};
use parking_lot::Mutex;

/// Collects paths until the lab is gone, then removes them. It tries for a while, because nodes take a moment to die.
const JANITOR: &str = r#"
trap '' INT TERM HUP
while IFS= read -r path; do set -- "$path" "$@"; done
for path; do
  umount -l "$path"
  for try in $(seq 100); do rmdir "$path" || rm -rf "$path"; [ -e "$path" ] || break; sleep 0.1; done
done 2>/dev/null
"#;

/// This machine does not let us create namespaces or TUN devices.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "this machine does not allow {0}, which the emulated WAN needs: run as root, or allow unprivileged user \
     namespaces and /dev/net/tun (in a container: --privileged)"
)]
pub struct NotAllowed(pub String);

/// The parts of the lab that stand for other machines, and so must not wait for a core that a node has.
#[derive(Clone, Copy)]
pub enum Urgency {
    Load = 1,
    Wan = 2,
}

impl Urgency {
    /// Puts the calling thread ahead of all nodes, if that is allowed. Otherwise it gets the best ordinary priority.
    pub fn claim(self) {
        use thread_priority::*;
        let priority = (self as u8).try_into().map_or(ThreadPriority::Min, ThreadPriority::Crossplatform);
        let real_time = ThreadSchedulePolicy::Realtime(RealtimeThreadSchedulePolicy::Fifo);
        let _ = set_thread_priority_and_policy(thread_native_id(), priority, real_time)
            .or_else(|_| set_current_thread_priority(ThreadPriority::Max));
    }
}

/// Lets this process open as many files as its hard limit allows. Children inherit that.
pub fn allow_many_sockets() -> Result<u64> {
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard, hard)?;
    Ok(hard)
}

/// Gives the process mounts of its own and, unless it is root, a user namespace in which it is.
/// Call it before any thread starts.
pub fn isolate() -> Result<(), NotAllowed> {
    let attempt = || -> Result<()> {
        let (user, group) = (getuid(), getgid());
        if !user.is_root() {
            unshare(CloneFlags::CLONE_NEWUSER)?;
            fs::write("/proc/self/setgroups", "deny")?;
            fs::write("/proc/self/uid_map", format!("0 {user} 1"))?;
            fs::write("/proc/self/gid_map", format!("0 {group} 1"))?;
        }
        unshare(CloneFlags::CLONE_NEWNS)?;
        mount(None::<&str>, "/", None::<&str>, MsFlags::MS_REC | MsFlags::MS_PRIVATE, None::<&str>)?;
        Ok(())
    };
    attempt().map_err(|error| NotAllowed(format!("namespaces ({error})")))
}

/// Namespaces belong to threads, so whatever changes one runs on a thread that ends with it.
fn on_own_thread<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    std::thread::scope(|scope| scope.spawn(work).join()).map_err(|_| anyhow!("a thread of the lab panicked"))?
}

/// A network namespace.
pub struct Network(File);

impl Network {
    pub fn new() -> Result<Self> {
        on_own_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET).map_err(|error| NotAllowed(format!("network namespaces ({error})")))?;
            Ok(Self(File::open("/proc/thread-self/ns/net")?))
        })
    }

    /// One that another process has made, by its [`path`](Self::path).
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self(File::open(path)?))
    }

    /// Runs `work` inside. The sockets that it opens and the processes that it starts stay there.
    pub fn enter<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        on_own_thread(|| {
            setns(&self.0, CloneFlags::CLONE_NEWNET)?;
            work()
        })
    }

    /// What `nsenter --net=` takes.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }
}

/// Owns a run's processes and its scratch folder.
pub struct Sandbox {
    scratch: PathBuf,
    /// The PID namespace and its first process. Without namespaces, each child dies by a parent-death signal.
    processes: Option<(File, Child)>,
    janitor: Mutex<Child>,
    children: Mutex<Vec<Pid>>,
}

impl Sandbox {
    /// Makes a scratch folder under `parent`. `isolated` says whether [`isolate`] succeeded.
    pub fn new(parent: &Path, isolated: bool) -> Result<Self> {
        allow_many_sockets()?;
        let janitor = Command::new("sh")
            .args(["-c", JANITOR])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        let scratch = tempfile::Builder::new()
            .prefix("cobble-lab-")
            .tempdir_in(parent)
            .with_context(|| format!("cannot make a folder in {}", parent.display()))?
            .keep();
        let mut sandbox = Self { scratch, processes: None, janitor: Mutex::new(janitor), children: Mutex::default() };
        sandbox.remove_afterwards(&sandbox.scratch)?;
        if isolated {
            sandbox.processes = Some(on_own_thread(|| {
                unshare(CloneFlags::CLONE_NEWPID).map_err(|error| NotAllowed(format!("PID namespaces ({error})")))?;
                // With SIGCHLD ignored, orphans that it adopts leave no zombies.
                let mut first = Command::new("env");
                let first = first.args(["--ignore-signal=CHLD", "cat"]).stdin(Stdio::piped()).spawn()?;
                Ok((File::open(format!("/proc/{}/ns/pid", first.id()))?, first))
            })?);
        }
        Ok(sandbox)
    }

    pub fn scratch(&self) -> &Path {
        &self.scratch
    }

    /// Has the janitor remove `path`, however the lab ends.
    pub fn remove_afterwards(&self, path: &Path) -> Result<()> {
        let mut janitor = self.janitor.lock();
        Ok(writeln!(janitor.stdin.as_mut().context("the janitor has gone")?, "{}", path.display())?)
    }

    /// A command whose process cannot outlive the lab, if it is started with [`Sandbox::spawn`].
    pub fn command(&self, program: impl AsRef<std::ffi::OsStr>) -> Command {
        if self.processes.is_some() {
            return Command::new(program);
        }
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL"]).arg(program);
        command
    }

    /// Starts `command`, inside `network` if there is one.
    pub fn spawn(&self, network: Option<&Network>, command: &mut Command) -> Result<Child> {
        let child = match &self.processes {
            Some((processes, _)) => on_own_thread(|| {
                if let Some(network) = network {
                    setns(&network.0, CloneFlags::CLONE_NEWNET)?;
                }
                setns(processes, CloneFlags::CLONE_NEWPID)?;
                Ok(command.spawn()?)
            }),
            // The parent-death signal comes when the calling thread ends, so nodes are started from the main one.
            None => command.spawn().map_err(Into::into),
        };
        let child = child.with_context(|| format!("cannot start {}", command.get_program().display()))?;
        self.children.lock().push(pid_of(&child));
        Ok(child)
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        // `waitpid` fails for a child that was reaped before, so a process id that has been reused gets no signal.
        for child in self.children.get_mut().drain(..) {
            if waitpid(child, Some(nix::sys::wait::WaitPidFlag::WNOHANG)).is_ok_and(|status| status.pid().is_none()) {
                let _ = kill(child, Signal::SIGKILL);
                let _ = waitpid(child, None);
            }
        }
        // `wait` closes the child's standard input first.
        if let Some((_, first)) = &mut self.processes {
            let _ = first.wait();
        }
        let _ = self.janitor.get_mut().wait();
    }
}

/// By the date, so that separate machines act together.
pub fn sleep_until_next_second() -> Result<()> {
    std::thread::sleep(Duration::from_secs(1) - Duration::new(0, UNIX_EPOCH.elapsed()?.subsec_nanos()));
    Ok(())
}

pub fn pid_of(child: &Child) -> Pid {
    Pid::from_raw(child.id().cast_signed())
}

/// Runs a short command and returns what it printed.
pub fn output_of(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot start {}", command.get_program().display()))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8(output.stdout)?)
}
