use super::*;

const START: Date = Date::UNIX_EPOCH;
const HOUR: Duration = Duration::from_secs(3600);

#[tokio::test(start_paused = true)]
async fn clocks_that_have_jumped_are_believed_after_a_day() {
    let nodes = ["lyon", "gent", "porto"].map(|site| (Site(site.into()), ClusterClock::new(START)));
    for hour in 0..30 {
        let wall = START + (hour + if hour < 3 { 0 } else { 100 }) * HOUR;
        for (own, clock) in &nodes {
            for (site, other) in nodes.iter().filter(|(site, _)| site != own) {
                clock.observe(NodeId([0; 32]), site.clone(), other.show(wall), Duration::ZERO);
            }
            clock.adjust(wall, Duration::ZERO, nodes.len());
            let steady = clock.show(wall).steady.map(|steady| steady.time);
            assert_eq!(steady, Some(if hour < 2 + 24 { START + hour * HOUR } else { wall }), "in hour {hour}");
        }
        tokio::time::advance(HOUR).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_wrong_clock_of_a_lost_site_expires_no_object_early_and_is_forgotten_after_a_day() {
    const MINUTE: Duration = Duration::from_secs(60);
    let nodes = ["right", "wrong", "lost"].map(|site| (Site(site.into()), ClusterClock::new(START)));
    for minute in 0..30 * 60 {
        let (truth, jump) = (START + minute * MINUTE, if minute < 5 { Duration::ZERO } else { 365 * STEADY_LIFE });
        let wall = |site: &Site| if *site == nodes[0].0 { truth } else { truth + jump };
        let present = &nodes[..if minute < 10 { 3 } else { 2 }];
        for (own, clock) in present {
            for (site, other) in present.iter().filter(|(site, _)| site != own) {
                clock.observe(NodeId([0; 32]), site.clone(), other.show(wall(site)), Duration::ZERO);
            }
            clock.adjust(wall(own), Duration::ZERO, nodes.len());
            assert_eq!(clock.times().earliest(), truth, "in minute {minute}");
        }
        let later = if minute < 9 + 24 * 60 { truth + jump } else { truth };
        assert_eq!(nodes[0].1.times().later(), later, "in minute {minute}");
        tokio::time::advance(MINUTE).await;
    }
}

#[test]
fn a_node_that_was_suspended_takes_the_others_steady_time_and_gives_them_none() {
    let at = |hours: u32| {
        let time = START + hours * HOUR;
        Clocks { wall: time, steady: Some(Steady { time, confirmed: time }) }
    };
    let (asleep, awake) = (at(1), at(5));
    for readings in [&[asleep, awake, awake][..], &[asleep, awake], &[awake, asleep]] {
        assert_eq!(carried(readings, awake.wall).map(|steady| steady.time), Some(awake.wall));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_does_not_give_one_wrong_steady_time_a_second_vote() {
    let (now, z) = (START + 100 * HOUR, |name: &str| Site(name.into()));
    let wrong = Clocks { wall: now, steady: Some(Steady { time: START + 95 * HOUR, confirmed: START + 95 * HOUR }) };
    let (right, restarted) = (ClusterClock::new(now), ClusterClock::new(now));
    right.observe(NodeId([0; 32]), z("restarted"), restarted.show(now), Duration::ZERO);
    tokio::time::advance(LAST_ANSWER * 2).await;
    let now = now + 2 * LAST_ANSWER;
    right.adjust(now, Duration::ZERO, 3);
    assert_eq!(right.show(now).steady.unwrap().time, now);
    restarted.observe(NodeId([0; 32]), z("wrong"), wrong, Duration::ZERO);
    restarted.adjust(now, Duration::ZERO, 3);
    for _ in 0..5 {
        restarted.observe(NodeId([0; 32]), z("right"), right.show(now), Duration::ZERO);
        restarted.adjust(now, Duration::ZERO, 3);
        right.observe(NodeId([0; 32]), z("wrong"), wrong, Duration::ZERO);
        right.observe(NodeId([0; 32]), z("restarted"), restarted.show(now), Duration::ZERO);
        right.adjust(now, Duration::ZERO, 3);
    }
    assert_eq!([&right, &restarted].map(|it| it.show(now).steady.unwrap().time.seconds() / 3600), [100, 100]);
}

#[tokio::test(start_paused = true)]
async fn restarts_together_or_in_turn_keep_the_steady_time() {
    let (truth, jumped) = (START + STEADY_LIFE, START + 9 * STEADY_LIFE);
    let survivor = Clocks { wall: jumped, steady: Some(Steady { time: truth, confirmed: truth }) };
    let hear = |clock: &ClusterClock, site: &str, clocks| {
        clock.observe(NodeId([0; 32]), Site(site.into()), clocks, Duration::ZERO);
        clock.adjust(jumped, Duration::ZERO, 3);
        clock.has_heard().then(|| clock.show(jumped).steady.map(|steady| steady.time))
    };
    let [first, second] = [jumped; 2].map(ClusterClock::new);
    assert_eq!(hear(&first, "second", second.show(jumped)), None);
    assert_eq!(hear(&first, "survivor", survivor), Some(Some(truth)));
    assert_eq!(hear(&second, "first", first.show(jumped)), None);
    tokio::time::advance(LAST_ANSWER * 2).await;
    second.adjust(jumped, Duration::ZERO, 3);
    assert!(
        second.has_heard() && second.show(jumped).steady.is_some_and(|it| (truth..truth + JUMP).contains(&it.time))
    );
}

#[tokio::test(start_paused = true)]
async fn one_other_site_is_enough_to_go_by_once_the_rest_have_had_their_time() {
    let clock = ClusterClock::new(START);
    clock.adjust(START, Duration::ZERO, 1);
    clock.observe(NodeId([0; 32]), Site("other".into()), Clocks { wall: START, steady: None }, Duration::ZERO);
    clock.adjust(START, Duration::ZERO, 4);
    assert!(!clock.has_heard());
    tokio::time::advance(LAST_ANSWER * 2).await;
    clock.adjust(START, Duration::ZERO, 4);
    assert!(clock.has_heard());
}

#[tokio::test(start_paused = true)]
async fn a_clock_is_compared_with_the_other_half_where_the_sites_are_split() {
    for (own, others, expected) in [
        (25, [25, 0, 0], 0),
        (0, [0, 25, 25], 25),
        (25, [25, 25, 0], 25),
        (0, [25, 25, 25], 25),
        (900, [900, 0, 0], 900),
    ] {
        let clock = ClusterClock::new(Date::from_seconds(own));
        for (site, seconds) in ["a", "b", "c"].into_iter().zip(others) {
            clock.observe(
                NodeId([0; 32]),
                site.into(),
                Clocks { wall: Date::from_seconds(seconds), steady: None },
                Duration::ZERO,
            );
        }
        clock.adjust(Date::from_seconds(own), Duration::ZERO, 4);
        assert_eq!(clock.times().of_other_clocks(Date::from_seconds(own)).seconds(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_that_is_slower_one_way_puts_no_stamp_ahead_of_right_clocks() {
    let (own, sites) = (Date::from_seconds(1000), ["a", "b", "c"].map(Site::from));
    for way_back in [3, 120].map(Duration::from_millis) {
        let clock = ClusterClock::new(own);
        for site in &sites[1..] {
            clock.observe(
                NodeId([0; 32]),
                site.clone(),
                Clocks { wall: own - way_back, steady: None },
                Duration::from_millis(123),
            );
        }
        clock.adjust(own, Duration::ZERO, 3);
        clock.adjust_stamps((&sites[0], own), sites.to_vec());
        assert_eq!(clock.stamps().now(), Some(own));
    }
}
