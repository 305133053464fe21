// Elements, units and charts. Text from the cluster only ever becomes text nodes, never markup.

const SVG_TAGS = new Set(["svg", "g", "line", "circle", "path", "text"]);

/** `make("p.muted", {title: "…"}, children…)`, where the attributes are optional. */
export function make(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  element.classList.add(...classes);
  const { style = {}, onclick, ...attributes } = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  element.onclick = onclick;
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export const byId = (id) => document.getElementById(id);

export function fill(id, ...children) {
  byId(id).replaceChildren(...children.flat().filter(Boolean));
}

/** Sets `commands` in the text as code. */
export const prose = (text) => text.split("`").map((piece, at) => (at % 2 ? make("code", piece) : piece));
/** A name in another script or direction must not turn the words around it. */
export const link = (href, name) => make("a", { href }, make("bdi", name));
export const badge = (tone, text) => make(`span.badge.${tone}`, text);
export const standing = (state) => badge({ active: "good", suspended: "warn" }[state] ?? "bad", state);
export const facts = (pairs) => make("dl", pairs.map(([name, value]) => [make("dt", name), make("dd", value)]));

export const short = (id) => id.slice(0, 8);
export const day = (time) => make("time", time.slice(0, 10));
export const ago = (time) => `${duration((Date.now() - Date.parse(time)) / 1000)} ago`;
export const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const count = (number) => number.toLocaleString("en");
export const compact = (number) => number.toLocaleString("en", { notation: "compact" });
export const sum = (items, of) => items.reduce((total, item) => total + (of(item) ?? 0), 0);
const rounded = (number) => (number >= 10 ? count(Math.round(number)) : `${Number(number.toPrecision(2))}`);
export const milliseconds = (ms) => (ms >= 1000 ? `${rounded(ms / 1000)} s` : `${rounded(ms)} ms`);

function scaled(number, units) {
  const power = Math.min(units.length - 1, Math.max(0, Math.floor(Math.log10(number || 1) / 3)));
  return `${rounded(number / 1000 ** power)} ${units[power]}`;
}
export const bytes = (number) => scaled(number, ["B", "kB", "MB", "GB", "TB", "PB"]);
export const traffic = (bytesPerSecond) => scaled(bytesPerSecond * 8, ["bit/s", "kbit/s", "Mbit/s", "Gbit/s"]);

export function duration(seconds) {
  const units = [[31557600, "year"], [2629800, "month"], [86400, "day"], [3600, "hour"], [60, "minute"]];
  const [size, unit] = units.find(([size]) => seconds >= 2 * size) ?? [1, "second"];
  return counted(Math.max(1, Math.round(seconds / size)), unit);
}

/** `parts` are [tone, fraction of the whole]. */
export function bar(parts) {
  const shown = parts.filter(([, fraction]) => fraction > 0);
  return make("div.bar", shown.map(([tone, fraction]) => make(`div.${tone}`, { style: { width: `${100 * fraction}%` } })));
}

export const legend = (items) => make("div.legend", items.map(([tone, text]) => make(`span.${tone}`, text)));

/** On a narrow screen each row becomes a block, and its cells are labelled with the headings. */
export function table(headings, rows, whenEmpty) {
  if (rows.length === 0) return make("p.muted", whenEmpty);
  const line = (cells) => make("tr", cells.map((cell, at) => make("td", { "data-heading": headings[at] }, make("div", cell))));
  return make("table.rows", make("tr.headings", headings.map((heading) => make("th", heading))), rows.map(line));
}

/** Lines over time. Each of `series` is {tone, name, of: sample => number or null}; a null leaves a gap. */
export function chart(samples, series, format, width, leastSpan = 1) {
  const values = series.flatMap(({ of }) => samples.map(of)).filter((value) => value != null);
  if (!values.some((value) => value > 0)) return make("p.muted", "No requests have been counted yet.");
  const [height, left, top, bottom] = [170, 60, 8, 22];
  const highest = Math.max(...values);
  const ceiling = [1, 2, 4, 10].map((step) => step * 10 ** Math.floor(Math.log10(highest))).find((step) => step >= highest);
  const last = samples.at(-1).time;
  const first = Math.min(samples[0].time, last - leastSpan);
  const x = (time) => left + ((width - left - 4) * (time - first)) / (last - first);
  const y = (value) => top + (height - top - bottom) * (1 - value / ceiling);
  const grid = [0, ceiling / 2, ceiling].flatMap((value) => [
    make("line", { x1: left, x2: width, y1: y(value), y2: y(value) }),
    make("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, format(value)),
  ]);
  const path = ({ tone, of }) => {
    const step = (sample, at) => `${at && of(samples[at - 1]) != null ? "L" : "M"}${x(sample.time)} ${y(of(sample))}h0`;
    const isAlone = (at) => [samples[at - 1], samples[at + 1]].every((other) => !other || of(other) == null);
    return make(`g.${tone}`,
      make("path", { d: samples.map((sample, at) => (of(sample) == null ? "" : step(sample, at))).join("") }),
      samples.map((sample, at) => of(sample) != null && isAlone(at) && make("circle", { cx: x(sample.time), cy: y(of(sample)), r: 3 })));
  };
  const axis = [
    make("text", { x: left, y: height - 3 }, `${duration(last - first)} ago`),
    make("text", { x: width, y: height - 3, "text-anchor": "end" }, "now"),
  ];
  return [
    make("svg.chart", { viewBox: `0 0 ${width} ${height}`, role: "img" }, grid, axis, series.map(path)),
    legend(series.map(({ tone, name }) => [tone, name])),
  ];
}
