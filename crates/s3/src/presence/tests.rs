use tokio::time::advance;

use super::*;

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn is_overdue(presence: &Presence, unchanged_for: u64) -> bool {
    let commit = Commit { unchanged_for: seconds(unchanged_for), is_plain: true, node_was_away: false };
    presence.is_overtaken_in_buffers(&commit) || presence.is_overdue(&commit)
}

const DIRECT: Sender = Sender { manner: Manner::Spaces, is_batch: false, is_proxy: false, is_secure: false };
const PROXY: Sender = Sender { is_proxy: true, ..DIRECT };

fn line() -> Arc<Line> {
    Line::of_age(Duration::ZERO, None).into()
}

#[tokio::test(start_paused = true)]
async fn a_request_that_stood_still_replaces_only_what_is_older() {
    let presence = line().presence(Some(0), DIRECT);
    advance(seconds(35)).await;
    presence.note_piece(MOST_BUFFERED + 1);
    assert!(is_overdue(&presence, 20));
    assert!(!is_overdue(&presence, 60));
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_only_slow_replaces_anything() {
    let presence = line().presence(Some(0), DIRECT);
    for _ in 0..10 {
        advance(seconds(20)).await;
        presence.note_progress();
    }
    assert!(presence.is_doubted() && !is_overdue(&presence, 0));
}

#[tokio::test(start_paused = true)]
async fn a_long_upload_gets_over_a_wait_once_more_has_come_than_buffers_hold() {
    let presence = line().presence(Some(0), DIRECT);
    advance(seconds(35)).await;
    for _ in 0..2 {
        assert!(is_overdue(&presence, 0));
        presence.note_piece(MOST_BUFFERED + 1);
    }
    assert!(!is_overdue(&presence, 0));
}

#[tokio::test(start_paused = true)]
async fn a_late_arrival_is_told_from_a_wrong_clock() {
    for clock in [-900, 0, 900] {
        let line = line();
        assert!(!is_overdue(&line.presence(Some(clock), DIRECT), 0));
        advance(seconds(40)).await;
        assert!(line.presence(Some(clock + 1), DIRECT).needs_only_a_probe());
        assert!(is_overdue(&line.presence(Some(clock + 35), DIRECT), 0));
        let undated = line.presence(None, DIRECT);
        assert!(undated.is_doubted() && !is_overdue(&undated, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_body_that_trickles_out_of_buffers_dispels_no_doubt() {
    let presence = line().presence(Some(0), DIRECT);
    for _ in 0..4 {
        advance(seconds(5)).await;
        presence.note_piece(1000);
    }
    assert!(presence.is_doubted());
}

#[tokio::test(start_paused = true)]
async fn neither_a_clock_that_is_ahead_nor_an_earlier_delay_hides_a_delay() {
    for lag in [0, 20] {
        let line = line();
        for _ in 0..2 {
            advance(seconds(20)).await;
            assert!(line.presence(Some(lag), DIRECT).is_doubted());
            line.note_answer();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_date_takes_away_the_doubt_of_an_idle_connection() {
    for lag in [None, Some(-900), Some(0), Some(7)] {
        let line = line();
        line.presence(lag, DIRECT);
        line.note_answer();
        assert!(!line.presence(lag, DIRECT).is_doubted());
        advance(seconds(1)).await;
        assert!(line.presence(lag, DIRECT).needs_only_a_probe());
    }
}

#[tokio::test(start_paused = true)]
async fn behind_a_tcp_proxy_a_late_request_replaces_nothing_even_if_the_first_was_late_too() {
    let line = line();
    line.is_from_a_proxy.store(true, Relaxed);
    assert!(!is_overdue(&line.presence(Some(7), DIRECT), 3600));
    advance(seconds(5)).await;
    assert!(is_overdue(&line.presence(Some(5), DIRECT), 3600));
    assert!(!is_overdue(&line.presence(Some(1), DIRECT), 0));
}

#[tokio::test(start_paused = true)]
async fn on_a_new_or_busy_connection_of_a_proxy_a_request_replaces_only_what_is_older_than_its_date() {
    for (sender, lag) in [(PROXY, 5), (PROXY, 60), (DIRECT, 15)] {
        let line = line();
        line.is_from_a_proxy.store(!sender.is_proxy, Relaxed);
        for _ in 0..2 {
            let presence = line.presence(Some(lag), sender);
            presence.note_piece(MOST_BUFFERED + 1);
            assert!(presence.is_doubted() && !presence.needs_only_a_probe());
            assert!(is_overdue(&presence, 0) && is_overdue(&presence, lag.unsigned_abs()));
            assert!(!is_overdue(&presence, 3600));
            line.note_answer();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_a_proxy_has_buffered_is_served_on_a_connection_that_was_idle_meanwhile() {
    let line = line();
    for took in [6, 6, 40] {
        advance(seconds(took)).await;
        assert!(!is_overdue(&line.presence(took.try_into().ok(), PROXY), 3600));
        line.note_answer();
    }
}

#[tokio::test(start_paused = true)]
async fn behind_a_proxy_a_slow_upload_replaces_only_what_was_written_while_its_client_was_surely_there() {
    let [direct, small, large] = [DIRECT, PROXY, PROXY].map(|sender| line().presence(Some(0), sender));
    for _ in 0..30 {
        advance(seconds(2)).await;
        direct.note_piece(1000);
        small.note_piece(1000);
        large.note_piece(MOST_BUFFERED + 1);
    }
    assert!(!is_overdue(&direct, 0) && !is_overdue(&large, 0));
    assert!(is_overdue(&small, 0) && is_overdue(&small, 55) && !is_overdue(&small, 60));
    for _ in 0..10 {
        advance(seconds(2)).await;
        large.note_progress();
    }
    assert!(is_overdue(&large, 15) && !is_overdue(&large, 25));
    let slowest = line().presence(Some(0), PROXY);
    for _ in 0..3600 {
        advance(seconds(1)).await;
        slowest.note_piece(1);
    }
    assert!(is_overdue(&slowest, 800) && !is_overdue(&slowest, 1800));
}

#[tokio::test(start_paused = true)]
async fn behind_a_proxy_each_key_of_a_batch_is_held_against_its_date() {
    let presence = line().presence(Some(15), Sender { is_batch: true, ..PROXY });
    presence.note_passed();
    let swap = |age| Commit { unchanged_for: seconds(age), is_plain: false, node_was_away: false };
    assert!(presence.is_overdue(&swap(5)) && !presence.is_overdue(&swap(60)));
}

#[tokio::test(start_paused = true)]
async fn behind_a_proxy_a_link_replaces_only_what_is_older_than_its_connections_last_answer() {
    let line = line();
    advance(seconds(6)).await;
    let presence = line.presence(None, PROXY);
    advance(seconds(20)).await;
    assert!(is_overdue(&presence, 25) && !is_overdue(&presence, 27));
}

#[tokio::test(start_paused = true)]
async fn behind_a_proxy_an_own_step_excuses_no_write_that_came_long_after_it() {
    let presence = line().presence(Some(0), PROXY);
    let meets =
        |age| presence.is_overdue(&Commit { unchanged_for: seconds(age), is_plain: false, node_was_away: false });
    presence.note_passed();
    for _ in 0..35 {
        advance(seconds(1)).await;
        presence.note_progress();
    }
    presence.note_passed();
    assert!(meets(25));
    assert!(![0, 35, 3600].into_iter().any(meets));
}

#[tokio::test(start_paused = true)]
async fn behind_a_tcp_proxy_a_clock_that_is_ahead_hides_no_delay() {
    for (earlier, lead) in [(true, 60), (true, 15), (false, 60), (false, 15)] {
        let line = line();
        line.is_from_a_proxy.store(true, Relaxed);
        line.note_read(|| earlier.then_some(-lead));
        advance(seconds(15)).await;
        assert!(is_overdue(&line.presence(Some(15 - lead), DIRECT), 1));
    }
    let line = line();
    line.is_from_a_proxy.store(true, Relaxed);
    line.note_read(|| Some(-60));
    advance(seconds(15)).await;
    assert!(!is_overdue(&line.presence(Some(-60), DIRECT), 1));
}

#[tokio::test(start_paused = true)]
async fn behind_a_tcp_proxy_a_first_date_from_the_future_bounds_no_age_without_tls() {
    let proxied = || {
        let line = line();
        line.is_from_a_proxy.store(true, Relaxed);
        line
    };
    let retried = proxied();
    let first = retried.presence(Some(-45), DIRECT);
    assert!(first.is_doubted() && !first.needs_only_a_probe());
    assert!(is_overdue(&first, 60) && !is_overdue(&first, 70));
    retried.note_answer();
    assert!(!is_overdue(&retried.presence(Some(-45), DIRECT), 0));

    assert!(!is_overdue(&proxied().presence(Some(-3), DIRECT), 0));
    assert!(!is_overdue(&proxied().presence(Some(-45), Sender { is_secure: true, ..DIRECT }), 0));
    assert!(!is_overdue(&line().presence(Some(-45), DIRECT), 0));
}
