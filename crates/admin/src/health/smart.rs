//! What a disk says of its own health, from the output of `smartctl --json`.

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{
    api::{Finding, NodeStatus, Severity},
    words::{counted, listed, short},
};

/// The ATA attributes that count bad sectors, by their names: some makers give their numbers other meanings.
const BAD_SECTORS: [(&str, &str); 5] = [
    ("Reallocated_Sector_Ct", "reallocated sector"),
    ("Reallocate_NAND_Blk_Cnt", "reallocated block"),
    ("Retired_Block_Count", "retired block"),
    ("Current_Pending_Sector", "pending sector"),
    ("Offline_Uncorrectable", "uncorrectable sector"),
];
const FAILED_CHECK: &str = "a failed check of its health";
const MAX_NAME: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AilingDisk {
    /// It stays when devices are numbered anew, and is printed on the disk.
    serial: String,
    model: String,
    signs: Vec<String>,
}

impl AilingDisk {
    /// `None` if the disk is well, or the report says nothing.
    pub fn from_report(json: &[u8]) -> Option<Self> {
        let report: Value = serde_json::from_slice(json).ok()?;
        let count = |value: Option<u64>, what| value.filter(|&count| count > 0).map(|count| counted(count, what));
        let mut signs = Vec::from_iter((report["smart_status"]["passed"] == false).then(|| FAILED_CHECK.into()));
        for attribute in report["ata_smart_attributes"]["table"].as_array().into_iter().flatten() {
            let sectors = BAD_SECTORS.iter().find(|(name, _)| attribute["name"] == *name);
            // The raw value may pack several numbers, which only its text tells apart.
            let raw = attribute["raw"]["string"].as_str().and_then(|text| text.split(' ').next()?.parse().ok());
            let failing = || {
                Some(format!("a failing {}", name(&attribute["name"])?)).filter(|_| attribute["when_failed"] == "now")
            };
            signs.extend(sectors.and_then(|(_, what)| count(raw, *what)).or_else(failing));
        }
        let nvme = &report["nvme_smart_health_information_log"];
        signs.extend((nvme["critical_warning"].as_u64() > Some(0)).then(|| "a critical warning".into()));
        signs.extend(count(nvme["media_errors"].as_u64(), "media error"));
        let serial = name(&report["serial_number"]).or_else(|| name(&report["device"]["name"]))?;
        let model = name(&report["model_name"]).unwrap_or("of an unknown model".into());
        (!signs.is_empty()).then_some(Self { serial, model, signs })
    }

    pub(super) fn finding(&self, node: &NodeStatus) -> Finding {
        let (Self { serial, model, signs }, id) = (self, short(&node.id));
        // Contacts are told of each name once, and must hear of this too.
        let verdict = if signs.iter().any(|sign| sign == FAILED_CHECK) { ":failed" } else { "" };
        Finding {
            name: format!("smart:{id}:{serial}{verdict}"),
            severity: Severity::Warning,
            problem: format!("The disk {serial} ({model}) of node {id} in {} reports {}.", node.site, listed(signs)),
            advice: "It may fail soon. Give the node another with `cobble disk add`, and empty this one with \
                     `cobble disk drain`."
                .into(),
        }
    }
}

/// Names are printed on other people's terminals.
fn name(value: &Value) -> Option<String> {
    Some(value.as_str()?.chars().filter(|letter| !letter.is_control()).take(MAX_NAME).collect())
}

#[test]
fn only_signs_of_failure_count() {
    use serde_json::json;
    let signs = |mut report: Value| {
        report["serial_number"] = "Z1".into();
        AilingDisk::from_report(report.to_string().as_bytes()).map(|disk| disk.signs.join(", "))
    };
    let ata = |(name, raw, when_failed): (&str, &str, &str)| {
        let raw = json!({"value": 1u64 << 40, "string": raw});
        let table = [json!({"id": 198, "name": name, "when_failed": when_failed, "raw": raw})];
        signs(json!({"smart_status": {"passed": true}, "ata_smart_attributes": {"table": table}}))
    };
    let well = [("Reallocated_Sector_Ct", "0 (2000 0)", ""), ("Host_Reads_GiB", "5120", ""), ("Airflow", "45", "past")];
    assert_eq!(well.map(ata), [None, None, None]);
    assert_eq!(
        [("Current_Pending_Sector", "8", ""), ("Spin_Up_Time", "0", "now")].map(ata).map(Option::unwrap),
        ["8 pending sectors", "a failing Spin_Up_Time"]
    );
    let nvme = json!({"critical_warning": 4, "media_errors": 1});
    assert_eq!(
        signs(json!({"smart_status": {"passed": false}, "nvme_smart_health_information_log": nvme})).unwrap(),
        "a failed check of its health, a critical warning, 1 media error"
    );
    assert_eq!([&b""[..], b"[]", b"{\"smart_status\":"].map(AilingDisk::from_report), [None, None, None]);
}
