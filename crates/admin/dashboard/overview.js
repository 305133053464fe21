// The overview, with one function for each part. They judge nothing: the verdict and the findings come from the node.

import { get } from "./api.js";
import { bar, byId, bytes, chart, compact, count, duration, facts, fill, legend, make, milliseconds, prose, sum, traffic } from "./draw.js";
import { lastSeen, nameOf } from "./nodes.js";

/** For each `safety`: the tone and answer to "Is the data safe?", then to "If another site fails". */
const ANSWERS = {
  no_layout: [["idle", "No data yet"], ["idle", "Nothing to lose"]],
  safe: [["good", "Yes"], ["good", "Nothing would stop"]],
  exposed: [["good", "Yes"], ["warn", "Requests would fail"]],
  degraded: [["warn", "Some requests fail"], ["bad", "More would fail"]],
  endangered: [["bad", "At risk"], ["bad", "Data could be lost"]],
  unavailable: [["bad", "Not all in reach"], ["bad", "More would be out of reach"]],
  cut_off: [["bad", "Cannot tell"], ["bad", "Cannot tell"]],
};
/** A day of counts crosses every site's line, so they are fetched less often than the rest. */
const TRENDS_EVERY_MS = 60000;
const YEAR = 365 * 86400;
/** Above this many sites, the table of links drops its units and traffic into tooltips. */
const ROOMY_SITES = 6;

let chosenNode = null;
let trends = null;
let trendsAsked = -Infinity;

export async function showOverview({ isAsked }) {
  const overview = await get("overview");
  return () => {
    for (const show of [verdict, figures, findings, work, map, links, nodes]) show(overview);
    charts("waits", "rates", overview.history);
    if (trends) showTrends(trends, overview.status);
    const isBehind = trends?.day.length === 0 && overview.history.length > 0;
    if (isAsked || isBehind || performance.now() - trendsAsked >= TRENDS_EVERY_MS) {
      trendsAsked = performance.now();
      // A slow site must not hold up the verdict.
      get("trends").then((fetched) => showTrends((trends = fetched), overview.status), console.warn);
    }
  };
}

function showTrends({ nodes_heard, day, room }, { nodes }) {
  if (byId("overview-view").hidden) return;
  const heard = nodes_heard < nodes.length ? `${count(nodes_heard)} of ${count(nodes.length)} nodes answered.` : `All ${count(nodes_heard)} nodes.`;
  fill("heard", `${heard} Each point is a quarter of an hour.`);
  charts("day-waits", "day-rates", day, 900);
  fill("room", room ? describeRoom(room) : make("p.muted", "There is none until a layout is applied."));
}

function describeRoom({ usable, stored, left, growth_per_day, watched_seconds, seconds_until_full: seconds }) {
  // Less than a day says nothing of nightly backups, nor of how long an upload will go on.
  const isEarly = growth_per_day == null || watched_seconds < 86400;
  const outlook = left === 0 ? "It is full."
    : isEarly ? "It is too early to say when it will run out."
    : seconds == null ? "It is not filling up."
    : seconds > 10 * YEAR ? "It will not run out within ten years." : `It runs out in about ${duration(seconds)}.`;
  const pace = growth_per_day > 0 && `That is at ${bytes(growth_per_day)} a day, the pace of the last ${duration(watched_seconds)}.`;
  const tone = left === 0 || !isEarly && seconds != null && seconds < YEAR / 12 ? "warn" : "blue";
  const lacking = usable - stored - left;
  return make("div.stack",
    make("p", make("b.large", `${bytes(left)} left`), ` of ${bytes(usable)}. `, make("b", outlook), " ", make("span.muted", pace)),
    make("div",
      bar([[tone, stored / usable], ["gap", left / usable], ["idle.hatched", lacking / usable]]),
      legend([[tone, `${bytes(stored)} stored, counting one of its three copies`], ...(lacking > 0 ? [["idle", `${bytes(lacking)} that the disks do not have free`]] : [])])));
}

function verdict({ status: { safety, summary, partitions, late_copies } }) {
  ["safe", "spare"].forEach((id, at) => {
    const [tone, answer] = ANSWERS[safety][at];
    byId(id).className = `answer ${tone}`;
    fill(id, answer);
  });
  byId("verdict").className = `card wide ${ANSWERS[safety][1][0]}`;
  document.title = safety === "safe" ? "Cobble" : "⚠ Cobble";
  fill("summary", prose(late_copies ? `${summary} ${describeLateCopies(late_copies)}` : summary));
  const parts = [
    ["good", partitions.whole, "with all three replicas"],
    ["warn", partitions.exposed, "with no site to spare"],
    ["bad", partitions.unavailable, "without a quorum"],
  ].filter(([, number]) => number > 0);
  const total = sum(parts, ([, number]) => number);
  fill("partitions", total > 0 && [
    bar(parts.map(([tone, number]) => [tone, number / total])),
    legend(parts.map(([tone, number, text]) => [tone, `${count(number)} partitions ${text}${safety === "cut_off" ? " from here" : ""}`])),
  ]);
}

function describeLateCopies({ entries, blocks, seconds }) {
  const late = [[entries, "change"], [blocks, "block"]].filter(([number]) => number > 0);
  const what = late.map(([number, noun]) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`).join(" and ");
  return `There are at most two copies of ${what}. The oldest has waited about ${duration(seconds)} for its third.`;
}

function figures({ status, vitals, links }) {
  const figure = (name, value, note = "") => make("div.card", make("p.muted", name), make("b", value), make("span.muted", note));
  const copies = status.nodes.every((node) => vitals[node.id]) ? ", all copies" : " in reach";
  const releases = [...new Set(status.nodes.map((node) => node.release).filter(Boolean))].sort();
  fill("figures",
    figure("Sites in reach", count(status.zones.filter((zone) => zone.nodes_up).length), `of ${status.zones.length}`),
    figure("Nodes up", count(status.nodes.filter((node) => node.up).length), `of ${count(status.nodes.length)}`),
    figure(`Entries${copies}`, compact(sum(Object.values(vitals), (node) => node.entries))),
    figure(releases.length > 1 ? "Releases" : "Release", releases.join(", ")),
    figure("Between sites", traffic(sum(links, (link) => link.bytes_per_second))),
    figure("Layout version", status.layout_version ? count(status.layout_version) : "None", status.moving_partitions ? "moving" : ""));
}

function findings({ findings }) {
  byId("attention").hidden = findings.length === 0;
  const item = ({ severity, problem, advice }) => make(severity === "critical" ? "li.bad" : "li.warn", prose(problem), make("p.muted", prose(advice)));
  fill("findings", findings.map(item));
}

function work({ work }) {
  byId("progress").hidden = work.length === 0;
  fill("work", work.map(({ title, left, done, seconds_left }) => {
    const time = seconds_left == null ? "" : ` · about ${duration(seconds_left)}`;
    return make("div", make("p", title, make("span.muted", `${left} left${time}`)), bar([["blue", done]]));
  }));
}

/** Looks a link up by its ends. There is none from a site that this node cannot hear. */
function linkFinder(links) {
  const found = new Map(links.map((link) => [`${link.from} ${link.to}`, link]));
  return (from, to) => found.get(`${from.zone} ${to.zone}`);
}

function map({ status: { zones, zone: here }, links }) {
  const [width, height, radius] = zones.length > ROOMY_SITES ? [520, 420, 165] : [520, 300, 105];
  const size = Math.min(22, (2.4 * radius) / zones.length);
  const place = (at, distance = radius) => {
    const angle = (2 * Math.PI * at) / zones.length;
    return [width / 2 + distance * Math.sin(angle), height / 2 + (zones.length === 3 ? 20 : 0) - distance * Math.cos(angle)];
  };
  const find = linkFinder(links);
  const busiest = Math.max(1e6, ...links.map((link) => 2 * link.bytes_per_second));
  const lines = zones.flatMap((from, a) => zones.slice(0, a).map((to, b) => {
    const ends = [find(from, to), find(to, from)].filter(Boolean);
    const tone = ends.length === 0 ? "idle" : ends.some((end) => end.round_trip_ms != null) ? "blue" : "bad";
    const [[x1, y1], [x2, y2]] = [place(a), place(b)];
    const thickness = 1.2 + (4 * sum(ends, (end) => end.bytes_per_second)) / busiest;
    return make(`line.${tone}`, { x1, y1, x2, y2, "stroke-width": thickness, opacity: { idle: 0.12, blue: 0.3, bad: 0.7 }[tone] });
  }));
  const sites = zones.map(({ zone, nodes, nodes_up }, at) => {
    const [[cx, cy], [x, y]] = [place(at), place(at, radius + size + 12)];
    const anchor = Math.abs(x - cx) < size / 2 ? "middle" : x > cx ? "start" : "end";
    return make(`g.${nodes_up === nodes ? "good" : nodes_up ? "warn" : "bad"}`,
      make(zone === here ? "circle.here" : "circle", { cx, cy, r: size }),
      make("text.count", { x: cx, y: cy, "text-anchor": "middle" }, `${nodes_up}/${nodes}`),
      make("text.name", { x, y, "text-anchor": anchor }, zone));
  });
  fill("map", make("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Sites and the links between them" }, lines, sites),
    make("p.legend", `Nodes up in each site. The bold ring is this one, ${here}.`));
}

function links({ status: { zones }, links }) {
  const [find, dense] = [linkFinder(links), zones.length > ROOMY_SITES];
  const cell = (from, to) => {
    const link = find(from, to);
    if (from === to) return make("td");
    if (!link) return make("td.idle", { title: `This node cannot hear from ${from.zone}` }, dense ? "?" : "cannot see");
    if (link.round_trip_ms == null) return make("td.bad", { title: `${from.zone} cannot reach ${to.zone}` }, "cut");
    const [trip, sent] = [milliseconds(link.round_trip_ms), traffic(link.bytes_per_second)];
    const look = { title: `${from.zone} to ${to.zone}: ${trip}, ${sent}`, style: { "--depth": `${8 + Math.min(42, link.round_trip_ms / 8)}%` } };
    return make("td.blue", look, dense ? count(Math.round(link.round_trip_ms)) : trip, make("small", sent));
  };
  const heading = ({ zone }) => make("th", { title: zone }, zone);
  const rows = zones.map((from) => make("tr", heading(from), zones.map((to) => cell(from, to))));
  const key = dense ? "Round trips in ms, from each row's site. Point at one for its traffic." : "Round trip and traffic, from each row's site.";
  fill("links", make(dense ? "table.matrix.dense" : "table.matrix", make("tr", make("th"), zones.map(heading)), rows), make("p.legend", key));
}

function condition(node, vitals) {
  if (!node.up) return ["bad", node.removed ? "removed and out of reach: keep its disks" : "out of reach"];
  if (node.safe_to_stop) return ["idle", "removed, and safe to stop"];
  if (!node.in_layout) return ["idle", "not in the layout"];
  if (!vitals) return ["warn", "did not answer in time"];
  if (vitals.disks.some((disk) => disk.problem)) return ["warn", "a disk is set aside"];
  if (vitals.disk_is_the_limit) return ["warn", "its disk is the limit"];
  if (vitals.recovering_partitions || vitals.blocks_missing) return ["blue", "catching up"];
  return ["good", "well"];
}

function nodes(overview) {
  const { status, vitals } = overview;
  const stone = (node) => {
    const [tone, state] = condition(node, vitals[node.id]);
    const onclick = () => { chosenNode = chosenNode === node.id ? null : node.id; nodes(overview); };
    const full = `${Math.min(100, (100 * (vitals[node.id]?.used ?? 0)) / node.capacity)}%`;
    return make(`button.stone.${tone}`, { title: `${nameOf(node)}: ${state}`, "aria-pressed": chosenNode === node.id, style: { "--full": full }, onclick });
  };
  fill("stones", status.zones.map(({ zone }) => {
    const inSite = status.nodes.filter((node) => node.zone === zone);
    const used = inSite.some((node) => vitals[node.id]) ? bytes(sum(inSite, (node) => vitals[node.id]?.used)) : "?";
    const room = make("span.muted", `${used} of ${bytes(sum(inSite, (node) => node.capacity))}`);
    return make("div.site", make("p", make("b", zone), room), make("div.stones", inSite.map(stone)));
  }));
  const chosen = status.nodes.find((node) => node.id === chosenNode);
  fill("node", chosen ? details(chosen, vitals[chosen.id]) :
    legend([["good", "well"], ["blue", "catching up"], ["warn", "needs a look"], ["bad", "out of reach"], ["idle", "not in the layout"]]));
}

function details(node, vitals) {
  const known = [
    ["Node", [make("b", nameOf(node)), " ", make("code", node.id)]],
    ["State", condition(node, vitals)[1]],
    ["Last seen", lastSeen(node)],
    ["Release", node.release ?? "unknown"],
    ["Holds", `${count(node.partitions)} partitions, in a capacity of ${bytes(node.capacity)}`],
    ["Addresses", node.addresses.join(", ")],
  ];
  if (vitals) {
    known.push(["Entries", count(vitals.entries)], ["A synced write takes", milliseconds(vitals.sync_ms)]);
    known.push(["A read from the disk takes", milliseconds(vitals.read_ms)]);
    for (const { path, used, free, problem } of vitals.disks) {
      known.push(["Disk", [make("code", path), ` has ${bytes(free)} free`, used > 0 && ` and ${bytes(used)} in use`, problem && `; set aside: ${problem}`]]);
    }
  }
  return facts(known);
}

function charts(waitsId, ratesId, samples, leastSpan) {
  const draw = (id, format, series) => fill(id, chart(samples, series, format, byId(id).clientWidth, leastSpan));
  draw(waitsId, milliseconds, [
    { tone: "blue", name: "reads, slowest 1%", of: (sample) => sample.reads.p99_ms },
    { tone: "blue.faint", name: "median", of: (sample) => sample.reads.p50_ms },
    { tone: "violet", name: "writes, slowest 1%", of: (sample) => sample.writes.p99_ms },
    { tone: "violet.faint", name: "median", of: (sample) => sample.writes.p50_ms },
  ]);
  draw(ratesId, (rate) => `${count(rate)}/s`, [
    { tone: "blue", name: "reads", of: (sample) => sample.reads.per_second },
    { tone: "violet", name: "writes", of: (sample) => sample.writes.per_second },
    { tone: "bad", name: "failures", of: (sample) => sample.failures_per_second || null },
  ]);
}
