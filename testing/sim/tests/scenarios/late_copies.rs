//! Third copies that a full line has left for later.

use std::time::Duration;

use cobble_sim::{Calls, Setup, World, fake::Trap, needs_rule};
use futures::future::join_all;
use tokio::time::sleep;

use crate::lines::{LONG_QUEUE, press_first_site, write};

fn key(number: u32) -> String {
    format!("late{number}")
}

/// Writes so many keys in half a minute, which the first site does not get until the trap is released. It gets others
/// in between. Returns when each was acknowledged.
async fn leave_first_site_behind(w: &World, keys: u32) -> (Vec<Duration>, Trap) {
    let (no_repair, mut written) = (w.net().lose(Calls::named("Open")), Vec::new());
    let write_all = async |names: Vec<String>| {
        let writes = join_all(names.iter().map(|name| write(w, w.site(1)[0], name)));
        tokio::join!(writes, sleep(Duration::from_secs(1)));
    };
    for batch in Vec::from_iter(0..keys).chunks(keys as usize / 15) {
        let no_copies = w.net().lose(Calls::named("Store").to(w.site(0)[0]));
        write_all(batch.iter().copied().map(key).collect()).await;
        written.extend(batch.iter().map(|_| w.elapsed()));
        no_copies.release();
        write_all(batch.iter().map(|number| format!("prompt{number}")).collect()).await;
    }
    (written, no_repair)
}

#[test]
fn late_copies_are_counted_with_their_age_and_the_oldest_are_made_first() {
    const KEYS: u32 = 1800;
    needs_rule("oldest_copy_comes_first", || {
        Setup { partitions: 2, ..Setup::default() }.run(async |w| {
            w.converge().await;
            let (behind, _no_shortcut) = (w.site(0)[0], w.net().lose(Calls::named("Fill")));
            let (written, no_repair) = leave_first_site_behind(w, KEYS).await;
            w.net().choke(&w.site_name(0), Some(50_000));
            no_repair.release();
            w.until("a third is done", async || w.cluster(behind).entry_backlog().pulled >= u64::from(KEYS / 3)).await;

            let ((entries, _, age), now) = (w.cluster(behind).late_copies(), w.elapsed());
            let held = join_all((0..KEYS).map(async |number| w.held(behind, &key(number)).await.is_some())).await;
            let lacking: Vec<u32> = (0..KEYS).filter(|&number| !held[number as usize]).collect();
            assert!(entries.abs_diff(lacking.len() as u64) < 20, "{entries} shown, {} lacking", lacking.len());
            let oldest = now - written[lacking[0] as usize];
            assert!(age >= oldest && age <= now, "{age:?} shown, and {oldest:?} is true");
            // The first pages leave before the older spans have been compared.
            let made = |half: &[bool]| half.iter().filter(|&&is_held| is_held).count();
            let [older, newer] = <[_; 2]>::from(held.split_at(held.len() / 2)).map(made);
            assert!(older > 2 * newer, "{older} of the older half were made, and {newer} of the newer");

            w.converge().await;
            // The pull from the second source has yet to find that nothing is left.
            w.wait(15).await;
            assert_eq!(w.cluster(behind).late_copies(), Default::default());
        })
    });
}

#[test]
fn a_line_that_stays_full_gives_late_copies_a_tenth() {
    const PER_SECOND: u32 = 400;
    needs_rule("repair_has_its_share", || {
        Setup::default().run(async |w| {
            let (behind, _no_shortcut) = (w.site(0)[0], w.net().lose(Calls::named("Fill")));
            let (_, no_repair) = leave_first_site_behind(w, 900).await;
            let members = async |seconds: u32| {
                let (prefix, before) = (w.elapsed().as_secs(), w.cluster(behind).entry_backlog().pulled);
                let write_in_turn = async |number| {
                    sleep(Duration::from_secs(1) * number / PER_SECOND).await;
                    write(w, w.site(1 + number as usize % 2)[0], &format!("new{prefix}/{number}")).await
                };
                join_all((0..seconds * PER_SECOND).map(write_in_turn)).await;
                (w.cluster(behind).entry_backlog().pulled - before) as f64 / f64::from(seconds * PER_SECOND)
            };
            let door = w.net().hold(Calls::named("Open"));
            no_repair.release();
            press_first_site(w, LONG_QUEUE).await;
            door.release();
            members(4).await;
            let share = members(6).await;
            assert!((0.08..0.25).contains(&share), "repair got {share} of what members did");
        })
    });
}
