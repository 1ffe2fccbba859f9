// Polls status.json and draws it. The history exists only in the browser.
"use strict";

const POLL_INTERVAL_MS = 1000;
const HISTORY_SECONDS = 120;

// Each series maps the increases of the counters over one interval to a value.
const computeRate = (name, divisor = 1) => (point) =>
  (point.increases[name] ?? 0) / point.seconds / divisor;
const computeMeanMs = (sumName, countName) => (point) =>
  (1000 * (point.increases[sumName] ?? 0)) / (point.increases[countName] || 1);
const PLOTS = {
  "Operations per second": {
    mutations: computeRate("mutations_total"),
    reads: computeRate("queries_total"),
  },
  "Mean latency, ms": {
    mutations: computeMeanMs("mutation_seconds_total", "mutations_total"),
    reads: computeMeanMs("query_seconds_total", "queries_total"),
  },
  "File data, MiB per second": { written: computeRate("written_bytes_total", 2 ** 20) },
  "Lag, transactions": { "slowest node": (point) => point.maxLag },
};

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function replaceChildren(id, children) {
  document.getElementById(id).replaceChildren(...children);
}

function formatNumber(value) {
  return value.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
}

function formatSize(size) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const index = Math.floor(Math.log2(Math.max(size, 1)) / 10);
  return `${Number((size / 1024 ** index).toFixed(1))} ${units[index]}`;
}

function renderHealth(level, summary, problems) {
  document.getElementById("health").className = `card ${level}`;
  replaceChildren("summary", [summary]);
  replaceChildren("problems", problems.map((problem) => createElement("li", {}, problem)));
}

function createNodeView(node) {
  const details = [node.is_sequencer ? "master, sequencer" : node.role];
  if (node.state !== "unreachable") {
    details.push(`txid ${node.applied_txid.toLocaleString("en")}`, `lag ${node.lag}`);
  }
  const view = createElement(
    "div", { className: `node ${node.state}`, title: node.address },
    createElement("strong", {}, node.name),
    createElement("span", { className: "state" }, node.state.replace("_", " ")),
    createElement("small", {}, details.join(" · ")));
  const { resync_progress_ratio: ratio, resync_remaining_seconds: seconds } = node.metrics;
  if (ratio < 1) {
    view.append(
      createElement("progress", { value: ratio }),
      createElement("small", {},
        `resync ${Math.floor(ratio * 100)}%, ${Math.ceil(seconds ?? 0)} s remaining`));
  }
  return view;
}

function renderRacks(nodes) {
  const racks = [...new Set(nodes.map((node) => node.rack))].sort();
  replaceChildren("racks", racks.map((rack) => createElement(
    "div", { className: "card" },
    createElement("h3", {}, rack || "No rack"),
    ...nodes.filter((node) => node.rack === rack).map(createNodeView))));
}

function renderSpace(usage) {
  if (!usage) return replaceChildren("space", ["Unknown: no node is serving."]);
  const usedBytes = usage.live_bytes + usage.snapshot_bytes + usage.reclaimable_bytes;
  replaceChildren("space", [
    `${formatSize(usedBytes)} of ${formatSize(usage.capacity_bytes)}`,
    createElement("meter", { max: usage.capacity_bytes, value: usedBytes }),
    createElement("small", {},
      `${formatSize(usage.live_bytes)} live in ${usage.inode_count.toLocaleString("en")} inodes · ` +
      `${formatSize(usage.snapshot_bytes)} only in snapshots · ` +
      `${formatSize(usage.reclaimable_bytes)} waiting to be freed`),
  ]);
}

function createPlotView(title, series, points) {
  const lines = Object.entries(series).map(([name, compute]) => [name, points.map(compute)]);
  const maxValue = Math.max(0, ...lines.flatMap(([, values]) => values)) || 1;
  const magnitude = 10 ** Math.floor(Math.log10(maxValue));
  const axisMax = Math.ceil(maxValue / magnitude) * magnitude;
  const toX = (time) => 238 - (200 * (points.at(-1).time - time)) / HISTORY_SECONDS;
  const toY = (value) => 106 - (100 * value) / axisMax;
  const legend = lines.map(([name, values], index) =>
    `<span class="series-${index}">${name} ${formatNumber(values.at(-1) ?? 0)}</span>`);
  const gridLines = [0, axisMax / 2, axisMax].map((value) =>
    `<line x1="38" x2="238" y1="${toY(value)}" y2="${toY(value)}"/>
     <text x="33" y="${toY(value) + 3}" text-anchor="end">${formatNumber(value)}</text>`);
  const polylines = lines.map(([, values], index) => {
    const coordinates = values.map((value, pointIndex) => [toX(points[pointIndex].time), toY(value)]);
    return `<polyline class="series-${index}" points="${coordinates.join(" ")}"/>`;
  });
  // The markup contains only constants and numbers.
  return createElement("div", {
    className: "card",
    innerHTML: `<h3>${title}</h3><small>${legend.join("")}</small>
      <svg viewBox="0 0 240 122" role="img" aria-label="${title}">
        ${gridLines.join("")}${polylines.join("")}
        <text x="38" y="120">${HISTORY_SECONDS} s ago</text>
        <text x="238" y="120" text-anchor="end">now</text>
      </svg>`,
  });
}

// Sums over the nodes. A node that restarted or did not answer contributes nothing.
function subtractSamples(current, previous) {
  const increases = {};
  for (const node of current.nodes) {
    const previousMetrics = previous.nodes.find(({ name }) => name === node.name)?.metrics ?? {};
    for (const [name, value] of Object.entries(node.metrics)) {
      if (value >= previousMetrics[name]) {
        increases[name] = (increases[name] ?? 0) + value - previousMetrics[name];
      }
    }
  }
  const maxLag = Math.max(...current.nodes.map((node) => node.lag));
  return { time: current.time, seconds: current.time - previous.time, increases, maxLag };
}

async function pollStatus() {
  let previous = null;
  let points = [];
  for (;;) {
    try {
      const response = await fetch("status.json", { signal: AbortSignal.timeout(10000) });
      if (!response.ok) throw new Error(`HTTP status ${response.status}`);
      const current = await response.json();
      if (current.time > previous?.time) points.push(subtractSamples(current, previous));
      points = points.filter((point) => point.time >= current.time - HISTORY_SECONDS);
      previous = current;
      renderHealth(current.health, current.summary, current.problems);
      renderRacks(current.nodes);
      renderSpace(current.usage);
      replaceChildren("plots",
        Object.entries(PLOTS).map(([title, series]) => createPlotView(title, series, points)));
    } catch (error) {
      renderHealth("unavailable", "This node does not answer. The data below is stale.",
        [error.message]);
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

pollStatus();
