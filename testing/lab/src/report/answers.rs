//! Puts the load's records to the judge.

use std::collections::{HashMap, HashSet};

use cobble_judge::{Action, History, List, Op, Verdict, VersionAction, VersionOp};

use crate::load::{Answer, Key, Micros, Plan, Record, Request, body};

/// Each request's interval is widened by `clock_error`, so that records from separate machines raise no false alarm.
pub fn judge(plan: &Plan, records: &[Record], clock_error: Micros) -> Verdict {
    let prefilled = prefilled(plan, records);
    let puts = records.iter().chain(&prefilled).filter_map(|record| match record.request {
        Request::Put { version, etag } | Request::Swap { version, etag, .. } => Some((etag, version)),
        _ => None,
    });
    let versions: HashMap<u64, u64> = puts.collect();
    let mut history = History::default();
    for record in prefilled.iter().chain(records) {
        // In explanations, client 302 is node 2 of site 3.
        let client = (record.site * 100 + record.node) as u32;
        let (start, end) = (record.start, record.end + clock_error);
        if let Some(action) = version_action(record) {
            history.record_version(&plan.path_of(record.key), VersionOp { client, start, end, action });
            continue;
        }
        let action = match (record.request, &record.answer) {
            (Request::Put { version, .. }, Answer::Failed(_)) => Action::FailedPut(version),
            (Request::Put { version, .. }, _) => Action::Put(version),
            (Request::Swap { from, version, .. }, Answer::Failed(_)) => Action::FailedSwap { from, to: Some(version) },
            (Request::Swap { from, version, .. }, Answer::Done) => Action::Swap { from, to: Some(version) },
            (Request::Swap { from, .. }, Answer::Mismatch) => Action::Mismatch(from),
            (Request::Delete, Answer::Failed(_)) => Action::FailedDelete,
            (Request::Delete, _) => Action::Delete,
            (_, Answer::Found { version }) => Action::Read(Some(*version)),
            (_, Answer::Absent) => Action::Read(None),
            (_, Answer::Torn) => Action::Torn,
            (_, Answer::Listed { found, truncated }) => {
                let bucket = plan.bucket_of(record.key);
                let path = |name: &str| format!("/{bucket}/{name}");
                // An ETag that no PUT had stands for itself, and the judge finds that nobody wrote it.
                let found: Vec<_> =
                    found.iter().map(|(name, etag)| (path(name), *versions.get(etag).unwrap_or(etag))).collect();
                let prefix = path(&record.key.folder());
                let through = truncated.then(|| found.last().map_or(&prefix, |(last, _)| last).clone());
                history.record_list(List { client, start, end, prefix, after: None, through, found });
                continue;
            }
            (_, Answer::Done | Answer::Mismatch | Answer::Failed(_) | Answer::Versions(_)) => continue,
        };
        history.record(&plan.path_of(record.key), Op { client, start, end, action });
    }
    history.check()
}

fn version_action(record: &Record) -> Option<VersionAction> {
    match (record.request, &record.answer) {
        (_, Answer::Versions(action)) => Some(action.clone()),
        (Request::MakeVersion(value), _) => Some(VersionAction::FailedToMake(value)),
        (Request::DeleteVersion(id), _) => Some(VersionAction::FailedToDelete(format!("{id:032x}"))),
        _ => None,
    }
}

/// The writes that filled the store before the start, as far as the records touch their keys.
fn prefilled(plan: &Plan, records: &[Record]) -> Vec<Record> {
    if !plan.scenario.load.prefilled {
        return Vec::new();
    }
    let lists = records.iter().filter(|record| record.request == Request::List);
    let listed: HashSet<Key> = lists.flat_map(|record| record.key.neighbours()).collect();
    let touched: HashSet<Key> = records.iter().map(|record| record.key).chain(listed.iter().copied()).collect();
    let write = |key: Key| {
        let first = plan.first_version(key);
        let etag = if listed.contains(&key) { body::etag(&first.whole()) } else { 0 };
        let request = Request::Put { version: first.version, etag };
        Record { site: 0, node: 0, due: 0, start: 0, end: 0, key, size: first.size, request, answer: Answer::Done }
    };
    plan.shared_keys().into_iter().filter(|key| touched.contains(key)).map(write).collect()
}

#[cfg(test)]
mod tests {
    use cobble_judge::Kind;

    use super::*;
    use crate::load::{Credentials, Family};
    use crate::scenario::Scenario;

    const KEY: Key = Key { family: Family::Shared, number: 7 };

    /// What the judge makes of requests that follow one another.
    fn faults_in(story: &[(Request, Answer)]) -> Vec<Kind> {
        let credentials = Credentials { access_key_id: String::new(), secret_access_key: String::new() };
        let plan = Plan::new(Scenario::named("peak").unwrap(), credentials).unwrap();
        let records = story.iter().cloned().zip((0..).step_by(10)).map(|((request, answer), start)| Record {
            site: 0,
            node: 0,
            due: start,
            start,
            end: start + 5,
            key: KEY,
            size: 16,
            request,
            answer,
        });
        judge(&plan, &records.collect::<Vec<_>>(), 0).violations.iter().map(|violation| violation.kind).collect()
    }

    fn put(version: u64) -> (Request, Answer) {
        (Request::Put { version, etag: version + 100 }, Answer::Done)
    }

    fn get(version: u64) -> (Request, Answer) {
        (Request::Get, Answer::Found { version })
    }

    fn list(versions: &[u64]) -> (Request, Answer) {
        let found = versions.iter().map(|version| (KEY.name(), version + 100)).collect();
        (Request::List, Answer::Listed { found, truncated: false })
    }

    #[test]
    fn right_answers_pass_and_a_failed_write_may_land_later() {
        let failed = (put(2).0, Answer::Failed("503".into()));
        assert_eq!(faults_in(&[list(&[]), put(1), failed, get(1), list(&[1]), get(2), list(&[2])]), []);
    }

    #[test]
    fn a_prefilled_key_is_known_to_have_been_written() {
        let credentials = Credentials { access_key_id: String::new(), secret_access_key: String::new() };
        let plan = Plan::new(Scenario::named("old-desktops").unwrap(), credentials).unwrap();
        let faults = |answer| {
            let read = Record {
                site: 0,
                node: 0,
                due: 5,
                start: 5,
                end: 9,
                key: KEY,
                size: 16,
                request: Request::Get,
                answer,
            };
            judge(&plan, &[read], 0).violations.iter().map(|violation| violation.kind).collect::<Vec<_>>()
        };
        assert_eq!(faults(Answer::Found { version: plan.first_version(KEY).version }), []);
        assert_eq!(faults(Answer::Absent), [Kind::LostWrite]);
    }

    #[test]
    fn each_kind_of_wrong_answer_is_caught() {
        let delete = (Request::Delete, Answer::Done);
        assert_eq!(faults_in(&[put(1), put(2), get(1)]), [Kind::StaleRead]);
        assert_eq!(faults_in(&[put(1), put(2), list(&[1])]), [Kind::StaleRead]);
        assert_eq!(faults_in(&[put(1), (Request::Get, Answer::Absent)]), [Kind::LostWrite]);
        assert_eq!(faults_in(&[put(1), list(&[])]), [Kind::LostWrite]);
        assert_eq!(faults_in(&[put(1), delete, get(1)]), [Kind::Resurrection]);
        assert_eq!(faults_in(&[put(1), (Request::Get, Answer::Torn)]), [Kind::TornBody]);
        assert_eq!(faults_in(&[put(1), list(&[9])]), [Kind::Phantom]);
        let swap = |version, answer| (Request::Swap { from: Some(1), version, etag: version + 100 }, answer);
        assert_eq!(faults_in(&[put(1), swap(2, Answer::Done), swap(3, Answer::Mismatch), list(&[2])]), []);
        assert_eq!(faults_in(&[put(1), swap(2, Answer::Done), swap(3, Answer::Done)]), [Kind::StaleRead]);
        assert_eq!(faults_in(&[put(1), swap(2, Answer::Mismatch)]), [Kind::BrokenCondition]);
    }
}
