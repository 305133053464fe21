use tokio::time::advance;

use super::*;
use crate::TICK;

const START: Date = Date::from_seconds(1_800_000_000);
const HOUR: Duration = Duration::from_secs(3600);

struct ThreeSites([(Site, StampClock); 3]);

impl ThreeSites {
    async fn new() -> Self {
        let sites = Self(["lyon", "gent", "porto"].map(|site| (site.into(), StampClock::default())));
        sites.run(30, |_| true).await;
        sites
    }

    fn clock(&self, index: usize) -> &StampClock {
        &self.0[index].1
    }

    async fn run(&self, ticks: u32, hears: impl Fn(usize) -> bool) {
        let voters = Voters::Known(self.0.iter().map(|(site, _)| site.clone()).collect());
        for _ in 0..ticks {
            advance(TICK).await;
            for (index, (home, clock)) in self.0.iter().enumerate() {
                for (site, other) in self.0.iter().filter(|(site, _)| site != home && hears(index)) {
                    clock.hear(site.clone(), other.show(), Instant::now());
                }
                clock.tick((home, &voters), None, START);
                clock.next_reservation().into_iter().for_each(|time| clock.mark_reserved(time));
            }
        }
    }

    /// How long the first site holds back the outcome of a write that it stamps now.
    async fn hold(&self, outcome: Result<(), ()>) -> Duration {
        let (began, clock) = (Instant::now(), self.clock(0));
        let write = async {
            clock.note_sent(clock.now().unwrap(), Duration::ZERO);
            outcome
        };
        assert_eq!(outlasting_its_stamps(write).await, outcome);
        began.elapsed()
    }
}

#[tokio::test(start_paused = true)]
async fn an_error_is_held_for_a_moment_and_a_success_not_at_all() {
    let sites = ThreeSites::new().await;
    assert_eq!(sites.hold(Ok(())).await, Duration::ZERO);
    assert!(sites.hold(Err(())).await.abs_diff(MARGIN) < Duration::from_millis(10));
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_dropped_holds_the_answer_of_its_request_and_one_that_has_succeeded_does_not() {
    let sites = ThreeSites::new().await;
    let clock = sites.clock(0);
    let moment = MARGIN / 10;
    // It is dropped before its outcome, amid the hold of its error, and not at all.
    for (takes, outcome, is_held) in
        [(moment * 2, Ok(()), true), (moment / 2, Err(()), true), (moment / 2, Ok(()), false)]
    {
        sites.run(1, |_| true).await;
        let write = outlasting_its_stamps(async {
            clock.note_sent(clock.now().unwrap(), Duration::ZERO);
            tokio::time::sleep(takes).await;
            outcome
        });
        let began = Instant::now();
        let nested = outlasting_dropped_writes(outlasting_its_stamps(write));
        let _ = outlasting_dropped_writes(tokio::time::timeout(moment, nested)).await;
        let expected = if is_held { MARGIN } else { takes };
        assert!(began.elapsed().abs_diff(expected) < Duration::from_millis(10), "{:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_jump_an_error_is_held_until_a_node_that_has_missed_it_has_no_lease() {
    let sites = ThreeSites::new().await;
    let ahead = sites.clock(0).advance_to(START + HOUR).unwrap();
    assert!(!sites.clock(0).covers(ahead));
    sites.run(3, |index| index != 2).await;
    assert!(
        sites.clock(0).covers(ahead) && sites.clock(2).has_lease(Duration::ZERO) && sites.clock(2).now() < Some(ahead)
    );
    tokio::join!(sites.run(13, |index| index != 2), async {
        sites.hold(Err(())).await;
        assert!(!sites.clock(2).has_lease(Duration::ZERO));
    });
}

#[tokio::test(start_paused = true)]
async fn no_stamp_is_covered_beyond_what_most_sites_have_reserved() {
    let sites = ThreeSites::new().await;
    let (home, clock) = &sites.0[0];
    clock.hear("gent".into(), Some(StampReading { time: START + HOUR, reserved: START }), Instant::now());
    clock.mark_reserved(START + 2 * HOUR);
    clock.tick((home, &Voters::Known(sites.0.iter().map(|(site, _)| site.clone()).collect())), None, START);
    assert!(clock.now() >= Some(START + HOUR) && !clock.covers(START + HOUR));
}

#[tokio::test(start_paused = true)]
async fn a_forged_time_leaves_the_clock_room_to_go_on() {
    let sites = ThreeSites::new().await;
    sites.clock(0).hear("gent".into(), Some(StampReading { time: Date::MAX, reserved: Date::MAX }), Instant::now());
    sites.run(30, |_| true).await;
    let now = sites.clock(2).now().unwrap();
    assert!(FARTHEST < now && now < FARTHEST + HOUR && sites.clock(2).covers(now));
}

#[tokio::test(start_paused = true)]
async fn a_jump_is_recent_for_one_term() {
    let (clock, [home, other]) = (StampClock::default(), ["lyon", "gent"].map(Site::from));
    let (sites, mut jumps) = (Voters::Known(vec![home.clone(), other.clone()]), Vec::new());
    for second in 0..20 {
        if second == 10 {
            clock.advance_to(clock.now().unwrap() + RESERVATION);
        }
        clock.hear(other.clone(), clock.show(), Instant::now());
        clock.tick((&home, &sites), None, Date::from_seconds(1000));
        clock.mark_reserved(FARTHEST);
        jumps.push(clock.recent_jump() > RESERVATION / 2);
        tokio::time::advance(Duration::from_secs(1)).await;
    }
    assert_eq!(jumps, Vec::from_iter((0..20).map(|second| (10..16).contains(&second))));
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_was_suspended_has_no_lease_until_it_hears_from_the_others() {
    let sites = ThreeSites::new().await;
    assert!(sites.clock(0).has_lease(Duration::ZERO));
    advance(TICK).await;
    assert!(!sites.clock(0).has_lease(HOUR));
    sites.run(2, |index| index != 0).await;
    assert!(!sites.clock(0).has_lease(HOUR));
    sites.run(1, |_| true).await;
    assert!(sites.clock(0).has_lease(HOUR));
}

#[tokio::test(start_paused = true)]
async fn slow_answers_keep_a_lease_only_if_they_prove_that_the_clock_is_not_behind() {
    let delay = Duration::from_secs(1);
    for (behind_own, has_lease) in [(delay, true), (Duration::ZERO, false)] {
        let sites = ThreeSites::new().await;
        let clock = sites.clock(0);
        for _ in 0..20 {
            let reading = clock.show().map(|own| StampReading { time: own.time - behind_own, ..own });
            clock.hear("gent".into(), reading, Instant::now() - delay);
            sites.run(1, |index| index != 0).await;
        }
        assert_eq!(clock.has_lease(Duration::ZERO), has_lease);
        assert!(clock.covers(clock.now().unwrap()));
    }
}
