// The nodes and the layout: inviting, removing and expelling, and reviewing a change before it is applied.

import { get, path, post } from "./api.js";
import { ask, button, choice, field, refresh, secret } from "./controls.js";
import { ago, badge, byId, bytes, count, counted, duration, fill, make, prose, short, sum, table } from "./draw.js";

/** How many of the busiest links a review names. */
const LINKS_SHOWN = 6;
const DAY = 86400;

/** Planning takes seconds in a large cluster, so the plan is fetched again only each minute, or when the nodes have changed. */
let planned = { of: null, layout: null };

export async function showNodes({ isAsked }) {
  const status = await get("status");
  const of = JSON.stringify([new Date().getMinutes(), status.layout_version, status.nodes.map(({ id, zone, capacity }) => [id, zone, capacity])]);
  if (isAsked || of !== planned.of) planned = { of, layout: await get("layout") };
  const { layout } = planned;
  return () => {
    redraw("layout", describe(layout, status));
    redraw("node-list", list(status, layout));
  };
}

/** Leaves alone what has not changed, so that a button keeps the focus. */
function redraw(id, element) {
  if (!element.isEqualNode(byId(id).firstChild)) fill(id, element);
}

export const nameOf = (node) => node.host_name ?? short(node.id);
const label = (node) => [make("b", node.host_name), " ", make("code.muted", { title: node.id }, short(node.id))];
export const lastSeen = (node) => (node.up ? "now" : node.last_seen ? ago(node.last_seen) : "not by this node");

function list(status, { nodes, left_out }) {
  const isIn = (nodes, { id }) => nodes?.some((node) => node.id === id);
  const row = (node) => {
    const isWanted = !left_out.includes(node.id);
    const [isLeaving, isJoining] = [!isWanted && isIn(nodes, node), isWanted && !isIn(nodes, node)];
    const state = !node.up ? ["bad", "out of reach"]
      : node.safe_to_stop ? ["idle", "safe to stop"]
      : !node.in_layout ? ["idle", "not in the layout"]
      : node.behind ? ["blue", "catching up"] : ["good", "up"];
    const stage = (action) => () => askToStage(node, action);
    return [
      label(node),
      node.zone,
      [badge(...state), isLeaving && badge("warn", "to be removed"), isJoining && badge("blue", "to be added")],
      node.release ?? "unknown",
      lastSeen(node),
      bytes(node.capacity),
      make("span.buttons",
        isWanted && button("Remove", stage("remove"), "small"),
        !isWanted && button("Take back", stage("restore"), "small"),
        node.id !== status.node_id && button("Expel", () => askToExpel(node), "small.grave")),
    ];
  };
  return table(["Node", "Site", "State", "Release", "Last seen", "Capacity", ""], status.nodes.map(row));
}

function askToStage(node, action) {
  const [verb, effect] = action === "remove"
    ? ["Remove", "The next layout leaves it out. Keep it running until it is safe to stop."]
    : ["Take back", "The next layout has it."];
  ask({
    title: `${verb} ${nameOf(node)} in ${node.zone}?`,
    body: make("p", effect, " Nothing moves until you apply that layout."),
    verb,
    act: async () => void (await post(path`nodes/${node.id}/${action}`)),
  });
}

function askToExpel(node) {
  ask({
    title: `Expel ${nameOf(node)} in ${node.zone}?`,
    body: make("p", "This is for a node that was stolen or lost. The others stop talking to it at once. Then follow “A stolen node” in the operators' guide."),
    verb: "Expel",
    isGrave: true,
    typed: short(node.id),
    act: async () => void (await post(path`nodes/${node.id}/expel`)),
  });
}

function describe({ version, usable_capacity, nodes, change, refusal }, { moving_partitions }) {
  const moving = moving_partitions > 0 ? ` ${counted(moving_partitions, "partition")} still to move.` : "";
  const present = version === 0 ? "There is no layout yet."
    : `Version ${version} is in force, with ${counted(nodes.length, "node")} and room for ${bytes(usable_capacity)} of members' data.${moving}`;
  const kinds = change && [[change.added, "add"], [change.removed, "remove"], [change.resized, "change"]].filter(([nodes]) => nodes.length);
  const next = change
    ? make("div.toolbar",
      make("p", badge("blue", "waiting"), ` The next one would ${kinds.map(([nodes, verb]) => `${verb} ${counted(nodes.length, "node")}`).join(" and ") || "regroup the sites"}.`),
      button("Review and apply", review, "primary"))
    : make(refusal ? "p.warn" : "p.muted", refusal ? prose(`Applying would be refused: ${refusal}.`) : "There is nothing to apply.");
  return make("div.stack", make("p", present), next);
}

async function review() {
  const [{ change, partitions }, status] = await Promise.all([get("layout"), get("status")]).catch(() => [{}]);
  if (!change) return refresh();
  const known = (node) => status.nodes.find(({ id }) => id === node.id) ?? node;
  const rows = [["good", "add", change.added], ["bad", "remove", change.removed], ["warn", "change", change.resized]].flatMap(([tone, verb, nodes]) =>
    nodes.map((node) => [[badge(tone, verb), " ", label(known(node))], node.zone, bytes(node.capacity)]));
  const replicas = (transfers) => sum(transfers, (transfer) => transfer.replicas);
  const between = change.transfers.filter((it) => it.crosses_lines).sort((a, b) => b.replicas - a.replicas);
  const together = change.fail_together;
  ask({
    title: `Apply layout version ${change.version}?`,
    body: [
      rows.length > 0 && table(["Node", "Site", "Capacity"], rows),
      make("p", `There will be room for ${bytes(change.usable_capacity)} of members' data.`),
      together && make("p", `Likely to fail together: ${together.pairs.map((pair) => pair.join(" with ")).join(", ") || "none"}. `,
        `${counted(together.exposed_partitions, "partition")} will be in both sites of a pair.`),
      change.transfers.length > 0 && make("p",
        `That moves ${((100 * replicas(change.transfers)) / (3 * partitions)).toFixed(1)}% of the replicas, about ${bytes(sum(change.transfers, (it) => it.bytes))}. `,
        `It takes about ${duration(change.seconds)} if each site's line carries ${change.line_mbit} Mbit/s. Members are served throughout.`),
      between.length > 0 && table(["Between sites", "Replicas", "Size"],
        between.slice(0, LINKS_SHOWN).map(({ from, to, replicas, bytes: size }) => [`into ${to}, ${from === to ? "from other sites" : `in place of ${from}`}`, count(replicas), bytes(size)])),
    ],
    verb: "Apply",
    act: async () => void (await post(`layout/apply?shown=${change.id}`)),
  });
}

byId("invite").onclick = () => ask({
  title: "Invite nodes",
  body: [
    make("p", "Whoever has the token can add a node, and every node is trusted with everything. It works while this node runs."),
    field("How many nodes may join with it", "uses", { type: "number", min: 1, value: 1, required: "" }),
    choice("How long it works", "seconds", [[DAY, "a day"], [3600, "an hour"], [7 * DAY, "a week"]]),
  ],
  verb: "Make a token",
  act: async ({ uses, seconds }) => {
    const { token } = await post("invitations", { uses: Number(uses), valid_seconds: Number(seconds) });
    return [
      make("p", "On each new machine, put in its site, its size and its public address, and run:"),
      secret(`sudo cobble init --zone SITE --capacity 4TB --advertise HOST:9002 --join ${token}\nsudo systemctl enable --now cobble`),
    ];
  },
});
