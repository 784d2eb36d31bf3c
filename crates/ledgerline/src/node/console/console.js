// Draws /api/status, which is `ledgerline status --json` with history, once a second.
"use strict";

const POLL_MS = 1000;
// A chart is the narrowest of these that holds its samples, so the first minute is readable too.
const CHART_SECONDS = [30, 60, 120];
// A zone with more storage nodes than this shows them as dots.
const MAX_LISTED_NODES = 8;

const byId = (id) => document.getElementById(id);
const whole = (number) => Math.round(number).toLocaleString("en");
const millis = (ms) => (ms < 10 ? ms.toFixed(1) : whole(ms)) + " ms";

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${(bytes / 1000 ** power).toFixed(power > 1 ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

// Text only ever goes in as text: names, statements and log lines come from clients and other machines.
function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.textContent = text;
  return made;
}

function linearScale(highest) {
  const power = 10 ** Math.floor(Math.log10(highest));
  const ceiling = [1, 2, 3, 4, 6, 8, 10].map((step) => step * power).find((step) => step >= highest);
  return { ticks: [0, ceiling / 2, ceiling], share: (value) => value / ceiling };
}

// A failover's wait is a thousand times the usual one, and both must be readable.
function logScale(highest) {
  const decades = 1 + Math.max(1, Math.ceil(Math.log10(highest)));
  const ticks = Array.from({ length: decades + 1 }, (_, at) => 10 ** (at - 1));
  return { ticks, share: (value) => Math.max(0, Math.log10(value) + 1) / decades };
}

function drawChart(svg, samples, scale, lines) {
  const { width, height } = svg.getBoundingClientRect();
  const [left, top, bottom] = [52, 8, height - 18];
  const now = samples.at(-1)?.unix ?? 0;
  const span = CHART_SECONDS.find((seconds) => samples[0]?.unix > now - seconds) ?? CHART_SECONDS.at(-1);
  const shown = samples.filter((sample) => sample.unix > now - span);
  const highest = Math.max(1, ...shown.flatMap((sample) => lines.map(({ key }) => sample[key] ?? 0)));
  const { ticks, share } = scale(highest);
  const x = (unix) => width - ((now - unix) / span) * (width - left);
  const y = (value) => bottom - share(value) * (bottom - top);

  svg.replaceChildren();
  for (const value of ticks) {
    svg.append(
      shape("line", { x1: left, x2: width, y1: y(value), y2: y(value) }),
      shape("text", { x: left - 6, y: y(value) + 4, "text-anchor": "end" }, value.toLocaleString("en")),
    );
  }
  for (const [ago, anchor] of [[span, "start"], [span / 2, "middle"], [0, "end"]]) {
    svg.append(shape("text", { x: x(now - ago), y: height - 2, "text-anchor": anchor }, ago ? `${ago} s ago` : "now"));
  }
  for (const { key, colour } of lines) {
    // A second in which nothing finished has no wait, and leaves a gap.
    const step = (sample, at) =>
      sample[key] == null ? "" : `${shown[at - 1]?.[key] == null ? "M" : "L"}${x(sample.unix)},${y(sample[key])}`;
    svg.append(shape("path", { class: colour, d: shown.map(step).join("") }));
  }
}

function drawTraffic({ traffic, demo }) {
  const samples = demo ? demo.traffic : traffic;
  const last = samples.at(-1);
  byId("rate-title").textContent = demo ? "Payments a second" : "Commits a second";
  byId("wait-title").textContent = demo ? "Wait at the client, ms" : "Wait for durability, ms";
  byId("rate").textContent = last ? whole(last.commits) : "";
  byId("wait").replaceChildren(
    ...(last?.p50_ms == null
      ? ["–"]
      : [element("span", "first", `p50 ${millis(last.p50_ms)}`), " · ", element("span", "second", `p99 ${millis(last.p99_ms)}`)]),
  );
  drawChart(byId("rate-chart"), samples, linearScale, [{ key: "commits", colour: "first" }]);
  drawChart(byId("wait-chart"), samples, logScale, [{ key: "p99_ms", colour: "second" }, { key: "p50_ms", colour: "first" }]);
}

function drawStages({ stages }) {
  const longest = Math.max(...stages.map(({ mean_ms }) => mean_ms), 0.001);
  const drawStage = ({ stage, mean_ms, p99_ms }) =>
    element("div", "", element("span", "dim", stage.replace("_", " ")),
      Object.assign(element("progress", ""), { max: longest, value: mean_ms }),
      element("span", "first", millis(mean_ms)), " · ", element("span", "second", millis(p99_ms)));
  byId("stages").replaceChildren(...(stages.length ? stages.map(drawStage) : ["Nothing was committed."]));
}

// `columns` gives each heading its cells' class. A row is its own class, followed by its cells.
function drawTable(id, columns, rows) {
  const classes = Object.values(columns);
  const cell = (tag) => (text, at) => Object.assign(element(tag, classes[at], text), { title: text });
  const heading = element("tr", "", ...Object.keys(columns).map(cell("th")));
  replaceUnlessSelected(id, [heading, ...rows.map(([kind, ...cells]) => element("tr", kind, ...cells.map(cell("td"))))]);
}

// What the reader has selected stays as it is, so that a command or a statement can be copied.
function replaceUnlessSelected(id, children) {
  const selection = getSelection();
  if (selection.isCollapsed || !byId(id).contains(selection.anchorNode)) byId(id).replaceChildren(...children);
}

function drawBlockers({ blockers }) {
  const rowsOf = ({ node, pid, user, database, state, statement, transaction_seconds: age, waiting, waiters }) => [
    ["blocker", node, pid, `${user} in ${database}, ${state}`, age === null ? "" : `${age} s`, statement],
    ...waiters.map((it) => ["", "", it.pid, `waits behind ${it.behind} for ${it.lock}`, `${it.seconds} s`, it.statement]),
    ...(waiting > waiters.length ? [["dim", "", "", `and ${whole(waiting - waiters.length)} more`, "", ""]] : []),
  ];
  byId("blocking").hidden = blockers.length === 0;
  drawTable("blockers", { Node: "", Process: "number", State: "", For: "number", Statement: "long" }, blockers.flatMap(rowsOf));
}

function drawWork({ statements = [], tables = [] }) {
  drawTable("statements", { Statement: "long", Database: "", Node: "", Calls: "number", Mean: "number", Total: "number" },
    statements.map(({ statement, database, node, calls, total_ms }) =>
      ["", statement, database, node, whole(calls), `${(total_ms / calls).toFixed(2)} ms`, `${(total_ms / 1000).toFixed(1)} s`]));
  drawTable("tables", { Table: "long", Database: "", Rows: "number", Size: "number", Indexes: "number" },
    tables.map((it) => ["", it.name, it.database, whole(it.rows), size(it.table_bytes), size(it.index_bytes)]));
}

function drawNode(node, isDemo) {
  const state = !node.up ? "down" : node.trouble ? "unwell" : "";
  const made = element("button", `node ${node.role} ${state}`, element("i", ""), element("span", "", node.name), element("span", "", node.summary));
  made.title = `${node.name}: ${node.summary}`;
  made.dataset[node.pid ? "kill" : "start"] = node.name;
  made.disabled = !isDemo;
  return made;
}

function drawZones({ nodes, demo }) {
  const zones = [...new Set(nodes.map((node) => node.zone).filter(Boolean))].sort();
  const drawZone = (zone) => {
    const members = nodes.filter((node) => node.zone === zone);
    const draw = (isStorage) => members.filter((node) => (node.role === "storage") === isStorage).map((node) => drawNode(node, !!demo));
    const storage = draw(true);
    const up = `${members.filter((node) => node.up).length} of ${members.length} up`;
    return element("div", "card", element("h2", "", element("span", "", `Zone ${zone}`), up), ...draw(false),
      element("div", storage.length > MAX_LISTED_NODES ? "crowd" : "", ...storage));
  };
  byId("zones").replaceChildren(...zones.map(drawZone));
}

function drawGroups({ groups, repair, archive }) {
  const cell = (copies, group) => Object.assign(element("i", `copies-${copies}`), { title: `group ${group}: ${copies} copies` });
  byId("groups").replaceChildren(...groups.copies.map(cell));
  const counts = Object.entries(groups.by_copies).reverse();
  byId("legend").replaceChildren(...counts.flatMap(([copies, count]) => [element("i", `copies-${copies}`), `${count} with ${copies}`]));
  byId("repair").replaceChildren(repair ? `Repair: ${repair.summary}` : "No repair is under way.");
  if (repair) byId("repair").append(Object.assign(element("progress", ""), { max: repair.done + repair.left, value: repair.done }));
  byId("backup").replaceChildren(archive ? `Backup: ${archive.summary}` : "No backup is being made.");
}

function drawEvents({ events }) {
  const line = ({ unix_ms, node, warning, text }) =>
    element("li", "", element("span", "dim", new Date(unix_ms).toLocaleTimeString("en-GB")), element("span", "dim", node), element("span", warning ? "bad" : "", text));
  byId("events").replaceChildren(...events.map(line).reverse());
}

function setBadge(id, state, text) {
  Object.assign(byId(id), { className: `badge ${state}`, textContent: text, hidden: false });
}

function draw(status) {
  const { problems, demo } = status;
  setBadge("health", status.health, status.health);
  byId("headline").textContent = status.headline;
  byId("problems").hidden = problems.length === 0;
  replaceUnlessSelected("problems", problems.map(({ what, remedy }) => element("p", "", `${what} `, element("span", "dim", remedy))));
  byId("controls").hidden = !demo;
  if (demo) {
    const age = demo.checked_seconds_ago === null ? "" : `, as of ${demo.checked_seconds_ago} s ago`;
    setBadge("ledger", { true: "healthy", false: "unavailable" }[demo.ledger_is_true] ?? "", demo.ledger + age);
  }
  for (const part of [drawBlockers, drawTraffic, drawStages, drawWork, drawZones, drawGroups, drawEvents]) part(status);
}

function request(path, method = "GET") {
  const headers = sessionStorage.token ? { Authorization: `Bearer ${encodeURIComponent(sessionStorage.token)}` } : {};
  return fetch(path, { method, headers, signal: AbortSignal.timeout(5 * POLL_MS) });
}

async function refresh() {
  const token = sessionStorage.token;
  const response = await request("api/status").catch(() => null);
  byId("main").classList.toggle("stale", !response?.ok);
  if (response?.status === 401) {
    [byId("login").hidden, byId("main").hidden] = [false, true];
    // The node logs each wrong token, so it is not sent again at every poll.
    if (token && token === sessionStorage.token) {
      delete sessionStorage.token;
      byId("login-error").textContent = "That is not this cluster's token.";
    }
    setBadge("health", "", "locked");
  } else if (response?.ok) {
    [byId("login").hidden, byId("main").hidden] = [true, false];
    draw(await response.json());
  } else {
    setBadge("health", "unavailable", "no answer from this console's server");
  }
}

function poll() {
  refresh().finally(() => setTimeout(poll, POLL_MS));
}

// The token comes in the fragment, which browsers send to no server, and leaves the address bar.
const given = new URLSearchParams(location.hash.slice(1)).get("token");
if (given) {
  sessionStorage.token = given;
  history.replaceState(null, "", location.pathname);
}
byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = byId("token").value.trim();
  refresh();
});
byId("main").addEventListener("click", ({ target }) => {
  const { kill, start } = target.closest("button")?.dataset ?? {};
  if (kill || start) request(`api/${kill ? "kill" : "start"}/${encodeURIComponent(kill ?? start)}`, "POST").then(refresh);
});
poll();
