use std::sync::{
    Barrier,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use super::{pace::LONGEST_SYNC_INTERVAL, *};

/// Takes every thread for members' seeks until the barrier is waited on, on a disk whose seeks take 100 ms.
fn occupied() -> (Arc<Scheduler>, Arc<Barrier>, Vec<DiskFuture<()>>) {
    let (scheduler, threads) = (Arc::<Scheduler>::default(), Lane::Seek.threads() as usize);
    scheduler.queues[Lane::Seek as usize].lock().waiting.note_work(threads, Duration::from_millis(100));
    let barrier = Arc::new(Barrier::new(threads + 1));
    let hold = |barrier: Arc<Barrier>| {
        scheduler.run(Lane::Seek, 0, move || {
            (0..2).for_each(|_| _ = barrier.wait());
            Ok(())
        })
    };
    let holders = (0..threads).map(|_| hold(barrier.clone())).collect();
    barrier.wait();
    (scheduler, barrier, holders)
}

#[tokio::test]
async fn a_read_whose_caller_has_gone_never_reaches_the_disk() {
    let (scheduler, barrier, _holders) = occupied();
    let reads = Arc::new(AtomicU32::new(0));
    let read = |reads: Arc<AtomicU32>| scheduler.run(Lane::Seek, 0, move || Ok(reads.fetch_add(1, Relaxed)));
    (0..10).for_each(|_| drop(read(reads.clone())));
    let kept = read(reads.clone());
    barrier.wait();
    kept.await.unwrap();
    assert_eq!(reads.load(Relaxed), 1);
}

#[tokio::test]
async fn a_long_queue_turns_seeks_away_but_neither_lookups_nor_background_work() {
    let (scheduler, barrier, _holders) = occupied();
    let seeks: Vec<_> = (0..100).map(|_| scheduler.run(Lane::Seek, 0, || Ok(()))).collect();
    for lane in [Lane::Lookup, Lane::BackgroundLookup, Lane::BackgroundSeek] {
        scheduler.run(lane, 0, || Ok(())).await.unwrap();
    }
    barrier.wait();
    let outcomes = futures::future::join_all(seeks).await;
    assert!(outcomes[..10].iter().all(Result::is_ok));
    assert!(matches!(outcomes[99], Err(DiskError::Busy)));
    scheduler.run(Lane::Seek, 0, || Ok(())).await.unwrap();
}

#[tokio::test]
async fn a_background_read_rests_only_while_members_want_the_disk() {
    let (scheduler, barrier, _holders) = occupied();
    let resting = scheduler.clone();
    let rest = thread::spawn(move || resting.rest_until_idle(Duration::from_secs(3600)));
    thread::sleep(Duration::from_millis(50));
    assert!(!rest.is_finished());
    barrier.wait();
    rest.join().unwrap();
}

/// A sync has just begun, and the next is due after `interval`.
fn space_syncs(scheduler: &Scheduler, interval: Duration) {
    let mut pace = scheduler.pace.lock();
    (pace.next_sync, pace.sync_interval) = (Some(Instant::now() + interval), interval);
}

#[tokio::test]
async fn a_sync_waits_only_while_the_disk_has_other_work() {
    let (scheduler, barrier, _holders) = occupied();
    space_syncs(&scheduler, Duration::from_secs(3600));
    let mut rest = scheduler.rest_before_sync().unwrap();
    let has_waited = (&mut rest).now_or_never().is_none();
    barrier.wait();
    assert!(has_waited && timeout(Duration::from_secs(60), rest).await.is_ok());
    let is_due = || scheduler.rest_before_sync().unwrap().now_or_never().is_some();
    assert!(is_due() && !scheduler.beside_syncs(is_due));
}

#[tokio::test]
async fn on_a_strained_disk_only_a_pressing_sync_begins_when_the_last_read_has_ended() {
    let (scheduler, barrier, _holders) = occupied();
    scheduler.pretend_strain(true);
    space_syncs(&scheduler, Duration::from_secs(3600));
    scheduler.pace.lock().last_seek = Some(Instant::now() + Duration::from_secs(3600));
    let [mut usual, mut pressing] =
        [scheduler.rest_before_sync(), scheduler.rest_while_members_read()].map(Option::unwrap);
    let has_waited = (&mut pressing).now_or_never().is_none();
    barrier.wait();
    assert!(has_waited && timeout(Duration::from_secs(60), pressing).await.is_ok());
    assert!((&mut usual).now_or_never().is_none());
}

#[tokio::test]
async fn reads_that_never_end_hold_up_a_sync_for_one_interval() {
    let (scheduler, barrier, _holders) = occupied();
    space_syncs(&scheduler, LONGEST_SYNC_INTERVAL);
    let rest = futures::future::OptionFuture::from(scheduler.rest_before_sync());
    let has_ended = timeout(Duration::from_secs(60), rest).await.is_ok();
    barrier.wait();
    assert!(has_ended);
}

#[test]
fn syncs_are_spaced_out_only_where_many_are_slow() {
    let interval_after = |one_slow_in: u32| {
        let mut pace = Pace::default();
        (0..10_000).for_each(|n| pace.learn(4096, SEEK * if n % one_slow_in == 0 { 10 } else { 0 }));
        pace.sync_interval
    };
    assert_eq!(interval_after(1), LONGEST_SYNC_INTERVAL);
    assert!(interval_after(50) > LONGEST_SYNC_INTERVAL * 3 / 4);
    assert!(interval_after(2000) < Duration::from_millis(1));
}

#[test]
fn a_slow_disk_sweeps_the_oldest_seeks_in_the_order_of_their_positions() {
    let mut reads = Reads { waiting: Queue::new(Bounds::READS), sweep: Vec::new(), running: 0 };
    let (order, urgency) = (Arc::new(Mutex::new(Vec::new())), Urgency::current());
    for position in [7, 3, 9, 5, 2, 1] {
        let order = order.clone();
        let read: QueuedRead = Box::new(move |_| {
            order.lock().push(position);
            true
        });
        assert!(reads.waiting.push(urgency, (position, read)).is_none());
    }
    while reads.next(4).is_some_and(|read| read(Ok(()))) {}
    assert_eq!(*order.lock(), [3, 5, 7, 9, 1, 2]);
}

/// After syncs of 13 ms that began this far apart, with the time of the last.
fn after_syncs(count: u32, gap: Duration) -> (Pace, Instant) {
    let (mut pace, mut now) = (Pace::default(), Instant::now());
    for _ in 0..count {
        now += gap;
        pace.begin_sync(now, Duration::ZERO);
        pace.learn(4096, Duration::from_millis(13));
    }
    (pace, now)
}

#[test]
fn only_a_lasting_load_strains_a_disk_and_a_pause_ends_that() {
    let is_strained = |count, gap, pause| {
        let (pace, now) = after_syncs(count, Duration::from_millis(gap));
        pace.is_strained(now + Duration::from_secs(pause))
    };
    assert!(is_strained(200, 60, 0) && is_strained(200, 60, 1));
    assert!(!is_strained(40, 60, 0) && !is_strained(200, 500, 0) && !is_strained(200, 60, 3));
}

#[test]
fn a_second_sync_or_a_backlog_of_reads_doubles_the_wait_for_the_next() {
    let wait = |syncs, backlog| {
        let (mut pace, last) = after_syncs(200, Duration::from_secs(1));
        let now = last + Duration::from_secs(1);
        (0..syncs).for_each(|_| pace.begin_sync(now, Duration::from_secs(backlog)));
        (pace.next_sync.unwrap() - now).div_duration_f32(LONGEST_SYNC_INTERVAL).round() as u32
    };
    assert_eq!([wait(1, 0), wait(2, 0), wait(9, 0), wait(1, 5)], [1, 2, 2, 2]);
}
