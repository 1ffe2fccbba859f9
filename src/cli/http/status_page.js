// Polls status.json and draws it. The history exists only in the browser.
"use strict";

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 5000;
const STALE_AFTER_MS = 4000; // A report takes up to 3 s if nodes hang.
const HISTORY_SECONDS = 120;
const MAX_PROBLEM_COUNT = 8;
const FULL_VOLUME_RATIO = 0.9;

// Each series maps one interval between two reports to a value, or to null if it is unknown.
const computeRate = (names, divisor = 1) => (point) =>
  names.reduce((sum, name) => sum + (point.increases[name] ?? 0), 0) / point.seconds / divisor;
const computeMeanMs = (sumName, countName) => (point) =>
  point.increases[countName] ? (1000 * point.increases[sumName]) / point.increases[countName] : null;
const computeMaxMs = (name) => (point) => (name in point.maxima ? 1000 * point.maxima[name] : null);
const PLOTS = {
  "Operations per second": {
    mutations: computeRate(["mutations_total"]),
    reads: computeRate(["queries_total"]),
    errors: computeRate(["mutation_errors_total", "query_errors_total"]),
  },
  "Mean latency, ms": {
    mutations: computeMeanMs("mutation_seconds_total", "mutations_total"),
    reads: computeMeanMs("query_seconds_total", "queries_total"),
  },
  "p99 of the slowest node, ms": {
    mutations: computeMaxMs("mutation_p99_seconds"),
    reads: computeMaxMs("query_p99_seconds"),
  },
  "File data, MiB per second": {
    written: computeRate(["written_bytes_total"], 2 ** 20),
    read: computeRate(["chunk_read_bytes_total"], 2 ** 20),
  },
  "Lag, transactions": { "slowest node": (point) => point.maxLag },
};

const compareNames = new Intl.Collator("en", { numeric: true }).compare;

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// Touches only the nodes that differ, so that selected text stays selected.
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) {
      parent.append(child);
    } else if (current.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(current, [...child.childNodes]);
    } else {
      current.replaceWith(child);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

// `children` are elements or strings.
function renderChildren(id, children) {
  updateChildren(document.getElementById(id),
    children.map((child) => (child instanceof Node ? child : document.createTextNode(child))));
}

function formatNumber(value) {
  return value?.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 }) ?? "–";
}

function formatSize(size) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const index = Math.floor(Math.log2(Math.max(size, 1)) / 10);
  return `${Number((size / 1024 ** index).toFixed(1))} ${units[index]}`;
}

function renderHealth(level, summary, problems) {
  document.getElementById("health").className = `card ${level}`;
  renderChildren("summary", [summary]);
  const lines = problems.slice(0, MAX_PROBLEM_COUNT);
  if (problems.length > lines.length) {
    lines.push(`and ${problems.length - lines.length} more, which the nodes below show`);
  }
  renderChildren("problems", lines.map((line) => createElement("li", {}, line)));
}

function createNodeView(node) {
  const details = [node.is_sequencer ? "master, sequencer" : node.role];
  if (node.state !== "unreachable") {
    details.push(`txid ${node.applied_txid.toLocaleString("en")}`, `lag ${node.lag ?? "unknown"}`);
  }
  const state = node.state === "serving" && node.problems.length > 0 ? "degraded" : node.state;
  const view = createElement(
    "div", { className: `node ${state}`, title: node.address },
    createElement("span", { className: "state" }, state.replace("_", " ")),
    createElement("strong", {}, node.name),
    ...[details.join(" · "), ...node.problems].map((line) => createElement("small", {}, line)));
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
  const racks = [...new Set(nodes.map((node) => node.rack))].sort(compareNames);
  nodes = [...nodes].sort((first, second) => compareNames(first.name, second.name));
  renderChildren("racks", racks.map((rack) => createElement(
    "div", { className: "card" },
    createElement("h3", {}, rack || "No rack"),
    ...nodes.filter((node) => node.rack === rack).map(createNodeView))));
}

function renderSpace(usage) {
  if (!usage) return renderChildren("space", ["Unknown: no node is serving."]);
  const usedBytes = usage.live_bytes + usage.snapshot_bytes + usage.reclaimable_bytes;
  const isFull = usedBytes > FULL_VOLUME_RATIO * usage.capacity_bytes && usage.capacity_bytes > 0;
  renderChildren("space", [
    `${formatSize(usedBytes)} of ${formatSize(usage.capacity_bytes)}`,
    createElement("progress",
      { className: isFull ? "unavailable" : "healthy", max: usage.capacity_bytes, value: usedBytes }),
    createElement("small", {},
      `${formatSize(usage.live_bytes)} live in ${usage.inode_count.toLocaleString("en")} inodes · ` +
      `${formatSize(usage.snapshot_bytes)} only in snapshots · ` +
      `${formatSize(usage.reclaimable_bytes)} waiting to be freed`),
  ]);
}

// `now` is in seconds, on the clock of the points. A line breaks wherever a value is unknown.
function createPlotView(title, series, points, now) {
  const lines = Object.entries(series).map(([name, compute]) =>
    [name, points.map((point) => (point.increases ? compute(point) : null))]);
  const maxValue = Math.max(0, ...lines.flatMap(([, values]) => values)) || 1;
  const magnitude = 10 ** Math.floor(Math.log10(maxValue));
  const axisMax = Math.ceil(maxValue / magnitude) * magnitude;
  const toX = (time) => 238 - (200 * (now - time)) / HISTORY_SECONDS;
  const toY = (value) => 106 - (100 * value) / axisMax;
  const legend = lines.map(([name, values], index) =>
    `<span class="series-${index}">${name} ${formatNumber(values.at(-1))}</span>`);
  const gridLines = [0, axisMax / 2, axisMax].map((value) =>
    `<line x1="38" x2="238" y1="${toY(value)}" y2="${toY(value)}"/>
     <text x="33" y="${toY(value) + 3}" text-anchor="end">${formatNumber(value)}</text>`);
  const paths = lines.map(([, values], index) => {
    const commands = values.map((value, pointIndex) => {
      if (value === null) return "";
      const command = (values[pointIndex - 1] ?? null) === null ? "M" : "L";
      return `${command}${toX(points[pointIndex].time)},${toY(value)}`;
    });
    return `<path class="series-${index}" d="${commands.join("")}"/>`;
  });
  // The markup contains only constants and numbers.
  return createElement("div", {
    className: "card",
    innerHTML: `<h3>${title}</h3><small>${legend.join("")}</small>
      <svg viewBox="0 0 240 122" role="img" aria-label="${title}">
        ${gridLines.join("")}${paths.join("")}
        <text x="38" y="120">${HISTORY_SECONDS} s ago</text>
        <text x="238" y="120" text-anchor="end">now</text>
      </svg>`,
  });
}

// Sums over the nodes. A node that restarted or did not answer contributes nothing.
function subtractSamples(current, previous) {
  const increases = {};
  const maxima = {};
  for (const node of current.nodes) {
    const previousMetrics = previous.nodes.find(({ name }) => name === node.name)?.metrics ?? {};
    for (const [name, value] of Object.entries(node.metrics)) {
      maxima[name] = Math.max(maxima[name] ?? 0, value);
      if (value >= previousMetrics[name]) {
        increases[name] = (increases[name] ?? 0) + value - previousMetrics[name];
      }
    }
  }
  const lags = current.nodes.map((node) => node.lag).filter((lag) => lag !== null);
  const maxLag = lags.length > 0 ? Math.max(...lags) : null;
  return { seconds: current.time - previous.time, increases, maxima, maxLag };
}

// The last report, unless it is stale. The points carry the browser's time.
let previousReport = null;
let points = [];
let reportTime = null;
let staleTimer = null;

function addPoint(point) {
  const now = performance.now() / 1000;
  points = [...points, { ...point, time: now }].filter(({ time }) => time >= now - HISTORY_SECONDS);
  renderChildren("plots",
    Object.entries(PLOTS).map(([title, series]) => createPlotView(title, series, points, now)));
}

function renderStale(reason) {
  document.body.className = "stale";
  renderHealth("unavailable", "This node does not answer, so the state of the cluster is unknown.",
    [reason, ...(reportTime ? [`The data below is from ${reportTime.toLocaleString()}.`] : [])]);
  previousReport = null;
  addPoint({});
}

function renderReport(report) {
  clearTimeout(staleTimer);
  staleTimer = setTimeout(() => renderStale("The request is still waiting."),
    POLL_INTERVAL_MS + STALE_AFTER_MS);
  document.body.className = "";
  document.title = `${report.node}: QuorumFS status`;
  renderChildren("origin", [`as ${report.node} sees it`]);
  renderHealth(report.health, report.summary, report.problems);
  renderRacks(report.nodes);
  renderSpace(report.usage);
  // A hidden tab polls rarely, and a mean over its pause would look like a measurement.
  const interval = 1000 * (report.time - previousReport?.time);
  const isContinuous = interval > 0 && interval <= POLL_INTERVAL_MS + STALE_AFTER_MS;
  addPoint(isContinuous ? subtractSamples(report, previousReport) : {});
  previousReport = report;
  reportTime = new Date();
}

async function pollStatus() {
  for (;;) {
    try {
      const response = await fetch("status.json", { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
      if (!response.ok) throw new Error(`HTTP status ${response.status}`);
      renderReport(await response.json());
    } catch (error) {
      clearTimeout(staleTimer);
      renderStale(error.message);
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

pollStatus();
