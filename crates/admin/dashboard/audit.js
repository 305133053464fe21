// The audit log: what operators and the cluster itself have done.

import { Pages } from "./controls.js";
import { badge, bytes, count, duration, fill, make, table } from "./draw.js";

const pages = new Pages("audit");
const OUTCOMES = { done: "good", refused: "idle", unknown: "warn" };

const FIELD = /(?<=^| )([\w.-]+)=("(?:[^"\\]|\\.)*"|\S+)/g;

/** The log has a request's fields as `name=JSON`, which it may have cut short. */
function inWords(subject) {
  return subject.replace(FIELD, (field, name, json) => {
    try {
      return `(${describe(name, JSON.parse(json))})`;
    } catch {
      return field;
    }
  });
}

function describe(name, value) {
  const label = name.replace(/_?(seconds|bytes)$/, "").replaceAll("_", " ") || (name === "bytes" ? "size" : "time");
  if (typeof value === "number") return `${label}: ${(name.endsWith("bytes") ? bytes : name.endsWith("seconds") ? duration : count)(value)}`;
  if (typeof value === "boolean") return `${label}: ${value ? "yes" : "no"}`;
  if (value === null || value.length === 0) return `${label}: none`;
  if (typeof value === "string" || Array.isArray(value)) return `${label}: ${[value].flat().join(", ")}`;
  return `${label}: ${Object.entries(value).map(([inner, it]) => describe(inner, it)).join("; ")}`;
}

export async function showAudit() {
  const [acts, pager, { gaps }] = await pages.fetch();
  const row = ({ action, subject, time, operator, node, reason, outcome }) => [
    [`${action} `, make("b", make("bdi", inWords(subject)))],
    make("time", `${time.slice(0, 19).replace("T", " ")} UTC`),
    make("bdi", operator || "unnamed"),
    node,
    badge(OUTCOMES[outcome], outcome),
    make("bdi", reason),
  ];
  return () => fill("act-list", gaps.map((gap) => make("p.warn", gap)), table(["Act", "When", "Who", "On node", "Outcome", "Why"], acts.map(row), "Nothing has been recorded yet."), pager);
}
