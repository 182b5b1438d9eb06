"use strict";
// Signs in, polls the coordinator and draws.

const POLL_MS = 2000;
const TIMEOUT_MS = 10000;
// A coordinator that takes longer is no longer the only one asked, and the figures count as old.
const SLOW_MS = 1500;
const TOKEN_KEY = "carousel-token";
const WRONG_TOKEN = "That is not this cluster's token.";
// The history is asked for again once it is stale by this share of its span: a few pixels.
const HISTORY_STALE_FRACTION = 0.005;
// The map of the cartridges stands for longer as it grows: 15 s for 60,000.
const MAP_MS_PER_CARTRIDGE = 0.25;
// Failures and a file's story are read from the ledger, so they are asked for less often.
const LEDGER_EVERY_MS = 5000;
const CLUSTER_DOWN = [
  " Nothing is committed without a leader, and nothing is lost. See that most coordinators and storage nodes run: ",
  "`carousel status` and the coordinators' logs say what they wait for.",
].join("");

const view = {
  status: null,
  map: null,
  history: [],
  colours: new Map(),
  source: ".", // the coordinator that last answered
  old: false,
  allAlarms: false,
  query: EVERYTHING, // which campaigns to list
  found: null, // the status with the chosen campaigns, if there is a choice. Only the list uses it
  answered: EVERYTHING, // the query of `found`
  opened: null, // the campaign whose failures are shown
  unanswered: false, // the request for those has failed
  counted: null, // that campaign's figures, and the time, when they were asked for
  detailed: null, // the campaign or file whose details are shown
  guides: null, // the table of alarms
};
const elsewhere = new Map(); // the other coordinators' URLs, by name

class Refusal extends Error {
  constructor(response, message) {
    super(message);
    this.status = response.status;
  }
}

const isForbidden = (error) => error.status === 403;

async function get(source, path, token) {
  const response = await fetch(`${source}/v1/${path}`, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(TIMEOUT_MS),
    cache: "no-store",
  });
  if (response.ok) return response.json();
  const body = await response.json().catch(() => ({}));
  throw new Refusal(response, body.message ?? `the answer was ${response.status}`);
}

async function fetchFrom(source, token) {
  const answered = view.query;
  const [status, found, map, history] = await Promise.all([
    get(source, "status", token),
    isChosen(answered) ? get(source, statusPath(answered), token) : null,
    mapIsStale(view) ? get(source, "cartridges", token).then(dated) : view.map,
    historyIsStale(view) ? get(source, "history", token) : view.history,
  ]);
  return { status, found, map, history, source, answered };
}

const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

// Asks the coordinator that last answered and, if that fails or is slow, all the others too.
async function fetchFromAny(token) {
  const first = fetchFrom(view.source, token);
  const answer = await Promise.race([first.catch(() => null), pause(SLOW_MS)]);
  if (answer) return answer;
  if (view.status) markOld();
  const others = new Set([".", ...elsewhere.values()]);
  others.delete(view.source);
  const asked = [first, ...[...others].map((source) => fetchFrom(source, token))];
  const refusals = [];
  const refused = new Promise((resolve) => {
    for (const one of asked) one.catch((error) => error instanceof Refusal && resolve(refusals.push(error)));
  });
  const any = Promise.any(asked).catch(() => null);
  // Once one has said why it has no figures, a frozen one is not worth waiting for.
  const later = await Promise.race([any, Promise.all([refused, pause(SLOW_MS)]).then(() => null)]);
  if (later) return later;
  // Only the leader can tell that a named token is wrong. A follower says that it does not know.
  throw refusals.find(isForbidden) ?? refusals[0] ?? new Error("no coordinator answers");
}

const dated = (answer) => ({ ...answer, cameAt: performance.now() });
const mapIsStale = ({ map }) =>
  !map || performance.now() - map.cameAt > map.names.length * MAP_MS_PER_CARTRIDGE;

function historyIsStale({ status, history }) {
  if (history.length < 2) return true;
  const last = history.at(-1).at;
  return status.at - last > HISTORY_STALE_FRACTION * (last - history[0].at);
}

function draw() {
  const { status, found, map, history, answered } = view;
  if (!status) return;
  const isWhole = allCampaigns(status) <= status.campaigns.length;
  const campaigns = shownCampaigns(status, isWhole ? MOST_ENDED_CAMPAIGNS : Infinity);
  const listed = found ? shownCampaigns(found, Infinity) : campaigns;
  const rows = answered.sort ? found.campaigns : mostUrgentFirst(listed, status.at);
  const needed = neededRate(status);
  view.colours = assignColours(
    [...new Set([...campaigns, ...listed].map((campaign) => campaign.name))],
    view.colours,
  );
  const parts = {
    archive: `${status.cluster && `Cluster ${status.cluster}: `}${plural(status.files, "file")}, ${size(status.archive_bytes)} on ${status.tranches ? "cartridges that are not all known" : plural(status.cartridges, "cartridge")}`,
    updated: `${utc(status.at, { ...DATE, ...SECOND })} UTC`,
    verdict: view.old ? pill("out of date", "bad") : verdict(status),
    alarms: alarmBanners(status, view.allAlarms, view.guides),
    stops: stopRows(status),
    tiles: tiles(status, history),
    "drives-note": drivesNote(status),
    drives: driveCards(status, map),
    "throughput-note": needed ? `${needed.name} needs ${speed(needed.rate)} from now on` : "",
    "campaigns-note": campaignsNote(found ?? status, listed),
    campaigns: campaignRows(rows, view.colours, status.at, answered),
    "chosen-group": answered.group && action("button", `group ${answered.group} ×`, { group: "" }),
    pager: pager(found ?? status, answered),
    groups: groupRows(status),
    epoch: `epoch ${status.epoch}`,
    coordinators: coordinatorRows(status),
    pools: poolRows(status),
    storage: storageCards(status),
  };
  for (const [id, content] of Object.entries(parts)) fill(byId(id), content);
  byId("stops-card").hidden = !status.stops.length;
  byId("groups-card").hidden = status.groups.every((group) => group.name === null);

  const { tape, buffer } = status;
  const axis = {
    from: history[0]?.at ?? status.at,
    to: history.at(-1)?.at ?? status.at,
    clock: WALL_CLOCK,
    gaps: gapsOf(history),
  };
  const fullSpeed = usableDrives(tape) * tape.drive_bytes_per_s;
  drawRing(byId("ring"), byId("ring-legend"), map, tape);
  throughputChart(byId("throughput"), axis, history, { fullSpeed, needed });
  bufferChart(byId("buffer"), axis, history, view.colours, {
    cap: buffer.cap_bytes,
    usable: buffer.usable_bytes,
  });
  progressChart(byId("progress"), axis, history, view.colours, campaigns);
  slotsChart(byId("slots"), axis, history);
}

// Shows the form or the cluster, and what is wrong if anything is.
function show(...trouble) {
  const signedIn = TOKEN_KEY in sessionStorage;
  byId("sign-in").hidden = signedIn;
  byId("sign-out").hidden = !signedIn;
  byId("main").hidden = !view.status;
  byId("main").classList.toggle("stale", trouble.length > 0);
  byId("trouble").hidden = !trouble.length;
  fill(byId("trouble"), trouble);
}

function signOut(...trouble) {
  sessionStorage.removeItem(TOKEN_KEY);
  Object.assign(view, { status: null, map: null, history: [] });
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  for (const id of ["archive", "updated", "verdict"]) fill(byId(id));
  show(...trouble);
  byId("token").focus();
}

function markOld() {
  view.old = true;
  byId("main").classList.add("stale");
  fill(byId("verdict"), pill("out of date", "bad"));
}

function showFailure(error) {
  if (isForbidden(error)) return signOut(error.message.includes("expired") ? "Your sign-in has expired." : WRONG_TOKEN);
  markOld();
  // A browser that was told to trust this coordinator's certificate alone cannot ask the others.
  const links = [...elsewhere].flatMap(([name, url]) => {
    const href = `${url}/#token=${sessionStorage.getItem(TOKEN_KEY)}`;
    return [" ", Object.assign(el("a", name), { href })];
  });
  const mayDistrust = location.protocol === "https:" && links.length;
  const offer = mayDistrust ? [" If this browser trusts only one coordinator, another may be up:", ...links] : [];
  show(`No fresh figures: ${error.message}. Trying again.`, ...withCode(CLUSTER_DOWN), ...offer);
}

let polling = false;

async function poll() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (!token || polling || document.hidden) return;
  polling = true;
  const [answer] = await Promise.allSettled([fetchFromAny(token)]);
  polling = false;
  if (token !== sessionStorage.getItem(TOKEN_KEY)) return;
  if (answer.status === "rejected") return showFailure(answer.reason);
  Object.assign(view, answer.value, { old: false });
  show();
  draw();
  if (byId("failures-dialog").open) followFailures(view.opened);
  if (byId("details-dialog").open) loadDetails(view.detailed);
  const { offset } = view.answered;
  if (view.query !== view.answered) poll();
  else if (offset && offset >= view.found.campaigns_matching) choose({}); // that page has gone
}

function choose(changes) {
  view.query = { ...view.query, offset: 0, ...changes };
  byId("campaigns").closest(".scroll").scrollTop = 0;
  poll();
}

function openFailures(name) {
  view.opened = name;
  fill(byId("failures-title"), `Failures of ${name}`);
  fill(byId("failures"), failureReport(name, null));
  byId("failures-dialog").showModal();
  loadFailures(name);
}

const ask = (path) => get(view.source, path, sessionStorage.getItem(TOKEN_KEY));

// The figures of a campaign on which its failures depend.
function failureFigures(name) {
  const row = [...(view.found?.campaigns ?? []), ...view.status.campaigns].find((it) => it.name === name);
  return row ? [row.state, row.failures, row.held, row.unreadable, row.deferred, row.open > 0].join() : "";
}

function followFailures(name) {
  const { figures, at } = view.counted;
  const isDue = figures !== failureFigures(name) && performance.now() > at + LEDGER_EVERY_MS;
  if (view.unanswered || isDue) loadFailures(name);
}

function openDetails(subject) {
  view.detailed = { ...subject, askedAt: -Infinity };
  fill(byId("details-title"), subject.file ? `File ${subject.file}` : `Campaign ${subject.campaign}`);
  fill(byId("details"), el("p.quiet", "Asking…"));
  byId("failures-dialog").close();
  if (!byId("details-dialog").open) byId("details-dialog").showModal();
  loadDetails(view.detailed);
}

async function detailsOf({ campaign, file }) {
  if (file) return storyDetails(await ask(`story?file=${encodeURIComponent(file)}`));
  const name = encodeURIComponent(campaign);
  const [[row], detail] = await Promise.all([ask(`campaigns?names=${name}`), ask(`campaigns/${name}`)]);
  return campaignDetails(row, detail, view.status.at);
}

async function loadDetails(subject) {
  if (subject.asking || (subject.file && performance.now() < subject.askedAt + LEDGER_EVERY_MS)) return;
  subject.asking = true;
  const content = await detailsOf(subject).catch((error) => el("p.bad", withCode(error.message)));
  Object.assign(subject, { asking: false, askedAt: performance.now() });
  if (view.detailed === subject) fill(byId("details"), content);
}

async function loadFailures(name) {
  view.unanswered = false;
  view.counted = { figures: failureFigures(name), at: performance.now() };
  const failures = await ask(`campaigns/${encodeURIComponent(name)}/failures`).catch((error) => `No answer: ${error.message}. Trying again.`);
  if (view.opened !== name) return;
  view.unanswered = !Array.isArray(failures);
  fill(byId("failures"), failureReport(name, failures, view.status?.at));
  for (const log of byId("failures").querySelectorAll("pre")) log.scrollTop = log.scrollHeight;
}

function signIn(token) {
  // Anything else cannot go in a header.
  if (!/^[!-~]{1,1000}$/.test(token)) return signOut(WRONG_TOKEN);
  sessionStorage.setItem(TOKEN_KEY, token);
  show();
  poll();
}

// A fragment is never sent to a server. It is wiped so that a copied address holds no token.
function signInFromLink() {
  const token = location.hash.match(/^#token=(.+)$/)?.[1];
  if (!token) return;
  window.history.replaceState(null, "", location.pathname);
  signIn(token);
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = byId("token").value.trim();
  event.target.reset();
  signIn(token);
});
byId("sign-out").addEventListener("click", () => signOut());
byId("alarms").addEventListener("click", (event) => {
  if (event.target.tagName !== "BUTTON") return;
  view.allAlarms = !view.allAlarms;
  draw();
});
byId("search").addEventListener("input", ({ target }) => choose({ search: target.value.trim() }));
for (const id of ["state", "sort"])
  byId(id).addEventListener("change", ({ target }) => choose({ [id]: target.value }));
byId("search").addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || !event.target.value.includes("/")) return;
  event.preventDefault(); // or the same key press would close the dialog
  openDetails({ file: event.target.value.trim() });
});
document.body.addEventListener("click", ({ target: { dataset } }) => {
  if ("campaign" in dataset || "file" in dataset) openDetails(dataset);
  if ("offset" in dataset) choose({ offset: Number(dataset.offset) });
  if ("group" in dataset) choose({ group: dataset.group });
  if ("failures" in dataset) openFailures(dataset.failures);
});
for (const name of ["failures", "details"])
  byId(`${name}-close`).addEventListener("click", () => byId(`${name}-dialog`).close());
addEventListener("hashchange", signInFromLink);
addEventListener("resize", draw);
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", draw);
document.addEventListener("visibilitychange", poll);

// The coordinator that serves this file adds the call.
function start(coordinators, guides, hasIssuer) {
  byId("issuer").hidden = !hasIssuer;
  view.guides = guides;
  for (const [name, url] of Object.entries(coordinators)) {
    if (url !== location.origin) elsewhere.set(name, url);
  }
  setInterval(poll, POLL_MS);
  show();
  signInFromLink();
  poll();
}
