// The audit log: what operators have done.

import { Pages } from "./controls.js";
import { badge, fill, make, table } from "./draw.js";

const pages = new Pages("audit");
const OUTCOMES = { done: "good", refused: "idle", unknown: "warn" };

export async function showAudit() {
  const [acts, pager, { gaps }] = await pages.fetch();
  const row = ({ action, subject, time, operator, node, reason, outcome }) => [
    [`${action} `, make("b", make("bdi", subject))],
    make("time", `${time.slice(0, 19).replace("T", " ")} UTC`),
    make("bdi", operator || "unnamed"),
    node,
    badge(OUTCOMES[outcome], outcome),
    make("bdi", reason),
  ];
  return () => fill("act-list", gaps.map((gap) => make("p.warn", gap)), table(["Act", "When", "Who", "On node", "Outcome", "Why"], acts.map(row), "Nothing has been recorded yet."), pager);
}
