//! The lab as its users meet it, and Cobble under its faults. Only limits that no speed can break are asserted.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use cobble_lab::cluster::wait_for;
use cobble_lab::desktop::{Counts, Reading};
use cobble_lab::sandbox::pid_of;
use nix::sys::signal::{Signal, kill};

const LAB: &str = env!("CARGO_BIN_EXE_cobble-lab");

fn lab(arguments: &str) -> Command {
    let mut lab = Command::new(LAB);
    lab.args(arguments.split(' '));
    lab
}

/// Whether this machine allows a WAN. Any other failure is a failure.
fn has_wan() -> bool {
    let output = lab("wan -- true").output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() || complaint.contains("does not allow"), "{complaint}");
    if !output.status.success() {
        eprintln!("SKIPPED: {complaint}");
    }
    output.status.success()
}

/// What a script printed beside a WAN of two sites, followed by what the lab did.
fn beside_wan(links: &str, script: &str) -> String {
    all_that_it_prints(lab(&format!("wan {links} -- sh -ec")).arg(script))
}

/// The command must succeed.
fn all_that_it_prints(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{printed}");
    printed
}

fn number_after(text: &str, label: &str) -> f64 {
    let rest = text.split_once(label).unwrap_or_else(|| panic!("no {label} in {text}")).1.trim_start();
    rest.split(|c: char| !c.is_ascii_digit() && c != '.').next().unwrap().parse().unwrap()
}

#[test]
fn ping_meets_the_round_trip_and_every_byte_is_counted() {
    if has_wan() {
        let printed =
            beside_wan("--round-trip-ms 80 --loss-percent 0", "nsenter --net=$SITE0 ping -c 3 -w 60 -s 972 10.2.0.1");
        assert!(number_after(&printed, "min/avg/max/mdev =") >= 80.0, "{printed}");
        let packets = number_after(&printed, "WAN:");
        assert!(packets >= 6.0 && number_after(&printed, "packets,") == packets * 1000.0, "{printed}");
    }
}

#[test]
fn iperf_gets_no_more_than_the_rate_of_a_pair_or_a_line() {
    let script = "nsenter --net=$SITE1 iperf3 -s -D
        until nsenter --net=$SITE0 iperf3 -c 10.2.0.1 -t 2 -J | grep -A 6 sum_received; do :; done";
    for limit in ["pairs", "lines"].into_iter().filter(|_| has_wan()) {
        let rate = number_after(
            &beside_wan(&format!("--limit {limit} --mbit 8 --round-trip-ms 20"), script),
            "bits_per_second\":",
        );
        assert!(rate > 0.0 && rate <= 8e6, "{rate} bit/s through {limit}");
    }
}

#[test]
fn a_cut_stops_packets_until_it_is_healed() {
    if has_wan() {
        let script = "reaches() { nsenter --net=$SITE0 ping -c 1 -W 1 10.2.0.1; }
            echo 'cut montreal' > $FAULTS; while reaches; do :; done
            if reaches; then exit 1; fi
            echo 'heal montreal' > $FAULTS; until reaches; do :; done";
        beside_wan("--round-trip-ms 10 --loss-percent 0", script);
    }
}

#[test]
fn a_pair_cut_in_one_direction_still_carries_the_other() {
    if has_wan() {
        // The echo requests that a site has received, by its kernel's count.
        let script =
            "heard() { nsenter --net=$1 awk '/^Icmp: [0-9]/ { print $n } /^Icmp: I/ { while ($++n != \"InEchos\"); }' \
                /proc/net/snmp; }
            echo 'cut-pair lyon montreal' > $FAULTS; while nsenter --net=$SITE0 ping -c 1 -W 1 10.2.0.1; do :; done
            before=$(heard $SITE1)
            until [ $(heard $SITE0) -gt 0 ]; do ! nsenter --net=$SITE1 ping -c 1 -W 1 10.1.0.1 || exit 1; done
            ! nsenter --net=$SITE0 ping -c 1 -W 1 10.2.0.1 || exit 1
            [ $(heard $SITE1) = $before ]
            echo 'heal-pair lyon montreal' > $FAULTS; until nsenter --net=$SITE0 ping -c 1 -W 1 10.2.0.1; do :; done";
        beside_wan("--round-trip-ms 10 --loss-percent 0", script);
    }
}

#[test]
fn a_choked_line_takes_its_time() {
    if has_wan() {
        // A full packet needs 120 ms at 0.1 Mbit/s, each way. The second line returns once the first has been obeyed.
        let script = "reaches() { nsenter --net=$SITE0 ping -c 1 -W 1 10.3.0.1 > /dev/null; }
            printf 'choke montreal 0.1 0\ncut gdansk\n' > $FAULTS; while reaches; do :; done
            nsenter --net=$SITE0 ping -c 2 -w 60 -s 1472 10.2.0.1";
        let printed = beside_wan("--sites 3 --round-trip-ms 10 --loss-percent 0", script);
        assert!(number_after(&printed, "min/avg/max/mdev =") >= 250.0, "{printed}");
    }
}

#[test]
fn a_wan_that_falls_behind_says_that_the_run_is_void() {
    if has_wan() {
        let script = "echo started; nsenter --net=$SITE0 ping -q -c 20 -i 0.1 10.2.0.1 > /dev/null; read -r go";
        let mut lab = lab("wan -- sh -c");
        let mut lab =
            lab.arg(script).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        BufReader::new(lab.stdout.take().unwrap()).lines().next();
        kill(pid_of(&lab), Signal::SIGSTOP).unwrap();
        std::thread::sleep(Duration::from_secs(1));
        kill(pid_of(&lab), Signal::SIGCONT).unwrap();
        let complaint = String::from_utf8(lab.wait_with_output().unwrap().stderr).unwrap();
        assert!(complaint.contains("VOID: the WAN could not keep up"), "{complaint}");
    }
}

#[test]
fn nothing_is_left_after_kill_9_or_ctrl_c() {
    for signal in [Signal::SIGKILL, Signal::SIGINT].into_iter().filter(|_| has_wan()) {
        // The subshell is a grandchild of the lab. It tells its process id as this test sees it.
        let script = "(read -r id _ < /proc/self/stat; echo /proc/$id $SCRATCH $SITE0; exec sleep 1000) & wait";
        // A shell starts its background jobs deaf to Ctrl-C, and this test may be one.
        let mut lab = Command::new("env");
        lab.args(["--default-signal=INT", LAB, "wan", "--", "sh", "-c", script]).stdout(Stdio::piped());
        let mut lab = lab.spawn().unwrap();
        let line = BufReader::new(lab.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let left = || line.split(' ').filter(|path| Path::new(path).exists()).count();
        assert_eq!(left(), 3);
        kill(pid_of(&lab), signal).unwrap();
        lab.wait().unwrap();
        wait_for("the process, the folder and the namespace to go", || Ok((left() == 0).then_some(()))).unwrap();
    }
}

/// Three nodes, and a few seconds of requests.
const TINY: &str = "run peak --sites 3 --nodes 3 --scale 0.002 --until healthy --seconds 2 --set load.buckets=1";

#[test]
fn without_namespaces_the_lab_says_so_and_still_checks_answers() {
    // In a user namespace that maps nobody, no further namespace is allowed.
    let can_forbid = Command::new("unshare").args(["--user", "true"]).status().is_ok_and(|status| status.success());
    if can_forbid || !has_wan() {
        let (mut lab, out) = (Command::new(if can_forbid { "unshare" } else { "env" }), tempfile::tempdir().unwrap());
        lab.args(can_forbid.then_some("--user")).arg(LAB).args(TINY.split(' ')).arg("--out").arg(out.path());
        let printed = all_that_it_prints(&mut lab);
        assert!(printed.contains("NO WAN: this machine does not allow namespaces"), "{printed}");
        assert!(printed.contains("passed, but its waits are VOID: 0 wrong answers"), "{printed}");
    }
}

/// The commands for a cluster that somebody runs on separate machines, here with two processes for each site.
#[test]
fn separate_loads_are_judged_together_and_a_missing_replica_shows() {
    if has_wan() {
        let choice = TINY.strip_prefix("run ").unwrap();
        let script = format!(
            "cd $SCRATCH; {LAB} plan {choice} --start $(($(date +%s) + 3)) > mine.json
            stage() {{
              for site in 0 1 2; do for part in 0 1; do
                nsenter --net=$(printenv SITE$site) {LAB} load $1 --plan mine.json --site $site --part $part --parts 2 \
                  $(printenv S3_$site | cut -d/ -f3) >> $site-$part.record &
              done; done; wait
            }}
            inspect() {{
              for site in 0 1 2; do
                nsenter --net=$(printenv SITE$site) $(dirname {LAB})/cobble inspect entries --dir $(printenv DIR_$site) > $site
              done
            }}
            judge() {{ {LAB} judge --plan mine.json --out judged --entries 0=0 --entries 1=1 --entries 2=2 *.record; }}
            stage buckets; stage traffic; stage sweep
            for try in $(seq 120); do inspect; judge > /dev/null && break; sleep 1; done; judge
            grep -v -m 1 deleted.:true 2 > gone; grep -v -F -f gone 2 > rest; mv rest 2; ! judge"
        );
        let out = tempfile::tempdir().unwrap();
        let mut lab = lab(&format!("up {choice} --out"));
        let printed = all_that_it_prints(lab.arg(out.path()).args(["--", "sh", "-ec", &script]));
        assert!(number_after(&printed, "0 wrong answers in") > 400.0, "{printed}");
        assert!(printed.contains("; 0 keys whose replicas differ") && printed.contains("; 1 keys whose"), "{printed}");
    }
}

/// A cut, a crash and a pause under contention. Without a WAN the lab says so, and the cut is left out.
#[test]
fn cobble_gives_right_answers_and_converges_under_faults() {
    let out = tempfile::tempdir().unwrap();
    let output = lab("run short-faults --out").arg(out.path()).output().unwrap();
    eprintln!("{}{}", String::from_utf8_lossy(&output.stderr), String::from_utf8_lossy(&output.stdout));
    assert!(output.status.success(), "see the report above; this test needs target/release/cobble, from ./run build");

    let report = std::fs::read(out.path().join("short-faults/report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    assert!(report["requests"].as_u64() > Some(2_000), "the load did not run");
    assert!(report["convergence"]["keys"].as_u64() > Some(100), "the replicas were not inspected");
    let cut_off = &report["phases"][0]["apart"];
    let noticed = cut_off["failed"].as_u64() > Some(0) || cut_off["longest_ms"].as_f64() > Some(3_000.0);
    assert!(noticed || !has_wan(), "the cut had no effect");
    let page = std::fs::read_to_string(out.path().join("short-faults/report.html")).unwrap();
    assert!(page.contains("<svg") && page.contains("kill lyon/0"), "the page has no plot with the faults on it");
    assert!(page.contains("MB sent on each link") || !has_wan());
}

#[test]
fn cobble_keeps_versions_under_faults() {
    let out = tempfile::tempdir().unwrap();
    let printed = all_that_it_prints(lab("run versions --out").arg(out.path()));
    assert!(number_after(&printed, "0 wrong answers in") > 2_000.0, "{printed}");
}

/// Whether requests fail, and how many nodes get their turn to restart, depends on the machine, and is not asserted.
#[test]
fn cobble_gives_right_answers_and_converges_in_a_small_cobblenet() {
    if !nix::unistd::geteuid().is_root() || !has_wan() {
        return eprintln!("SKIPPED: old desktops need root");
    }
    let (out, phases) =
        (tempfile::tempdir().unwrap(), "half:1,warm-up:1,cut:2,healed:3,restarting:4,joining:4,growing:4");
    let small = "--sites 8 --nodes 8 --scale 0.01 --set partitions=32 --set load.buckets=8 --set desktops.disk_gb=1 \
                 --set tuning.least_file_size=0MiB --set run.disks=7200rpm";
    let output =
        lab(&format!("run cobblenet {small} --set run.phases={phases} --out")).arg(out.path()).output().unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    eprintln!("{}{printed}", String::from_utf8_lossy(&output.stderr));
    let summary = printed.rsplit_once("\n\n").unwrap().1;
    assert!(summary.len() < 2_000 && summary.contains(" small_p99_ms="));
    assert!(
        number_after(summary, ": 0 wrong answers in") > 2_000.0 && summary.contains("; 0 keys whose replicas differ")
    );
    assert_eq!(output.status.success(), !summary.contains("cobblenet FAILED"));

    let report = std::fs::read(out.path().join("cobblenet/report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    let phases = || report["phases"].as_array().unwrap().iter().map(|phase| &phase["disks"]);
    assert!(phases().any(|disks| disks["files"]["meta/rows/values/*.log"]["writes"].as_f64() > Some(0.0)));
    for disk in phases().filter_map(|disks| disks["each"].as_array()).flatten() {
        assert!(disk["writes"] == 0.0 || disk["busy_percent"] != 0.0, "an added node's disk is slow too: {disk}");
    }
}

#[test]
fn an_old_desktop_has_one_budget_for_reads_writes_and_flushes() {
    if !nix::unistd::geteuid().is_root() {
        return eprintln!("SKIPPED: an old desktop needs root");
    }
    let (folder, now) = (tempfile::tempdir().unwrap(), std::time::UNIX_EPOCH.elapsed().unwrap().as_secs());
    let mut plan =
        lab("plan old-desktops --access-key-id a --secret-access-key b --set desktops.operations=20 --start");
    std::fs::write(folder.path().join("plan"), all_that_it_prints(plan.arg(now.to_string()))).unwrap();
    let work = "sleep 1; dd if=/dev/zero of=disk/file bs=4k count=10 oflag=direct,dsync
                dd if=disk/file of=/dev/null bs=4k iflag=direct; sleep 2";
    let printed =
        all_that_it_prints(lab("desktop --plan plan --site 0 --disk disk -- sh -ec").arg(work).current_dir(&folder));
    let readings: Vec<Reading> = printed.lines().flat_map(serde_json::from_str).collect();
    let [first, .., last] = readings[..] else { panic!("{printed}") };
    let done = |count: fn(Counts) -> u64| count(last.counts) - count(first.counts);
    let each = [done(|counts| counts.reads), done(|counts| counts.writes), done(|counts| counts.flushes)];
    assert!(each.iter().all(|&count| count >= 10), "{printed}");
    let seconds = last.at.duration_since(first.at).unwrap().as_secs_f64();
    assert!(each.iter().sum::<u64>() as f64 <= 20.0 * seconds, "{printed}");
    assert!(!folder.path().join("disk.platter").exists());
}
