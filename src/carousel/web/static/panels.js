"use strict";
// The parts of the live page that are made of elements. Each takes the status, and returns them.

const STATE_TONES = { running: "good", done: "quiet", cancelled: "quiet", held: "bad" };
const NODE_TONES = { up: "good", leader: "good", follower: "quiet", drained: "quiet" };
const BROKEN = ["written_off", "unreachable"];
const LIMITS = {
  drives: "Tape",
  slots: "Slots",
  buffer: "Buffer",
  campaign: "Another campaign",
  held: "Held tasks",
  cartridge: "A cartridge",
  breaker: "Failures",
  approval: "Approval",
  outputs: "Output area",
  delivery: "Delivery",
  task: "A task",
  owner: "A decision",
  parent: "Its parent",
};
const ATTENTION_TONES = { none: "quiet", warning: "warn", alarm: "bad" };
const STOPPED = ["paused", "suspended", "held"];
const MOST_ENDED_CAMPAIGNS = 50;
const MOST_ALARMS = 3;
const SETTLING = "The leader is new, and has yet to hear from every node: some figures are too low.";

const isOpen = ({ state, pending }) => Boolean(pending) || !["done", "cancelled"].includes(state);
const isLate = ({ state, deadline, forecast_at }, now) =>
  isOpen({ state }) && deadline !== null && (forecast_at ?? now) > deadline;
const toneOf = (state) => own(NODE_TONES, state) ?? (BROKEN.includes(state) ? "bad" : "warn");
const usableDrives = (tape) =>
  Math.min(tape.drive_limit ?? Infinity, tape.drives.filter((d) => d.state !== "down").length);

// A redo's figures are part of those of the campaign that it redoes.
const counts = (campaign) => !campaign.redoes;

// The open ones, largest first, and then the latest to end. An alarm keeps an old one in sight.
function shownCampaigns(status, mostEnded) {
  const endOf = (campaign) => campaign.finished_at ?? campaign.submitted_at;
  const ended = status.campaigns.filter((campaign) => !isOpen(campaign)).reverse();
  ended.sort((a, b) => endOf(b) - endOf(a));
  const open = status.campaigns.filter(isOpen).sort((a, b) => b.tasks - a.tasks);
  const kept = (campaign, age) => age < mostEnded || campaign.attention !== "none";
  return [...open, ...ended.filter(kept)];
}

// The status has one page of campaigns, and counts them all.
const allCampaigns = (status) => sum(Object.values(status.campaign_counts ?? {}));
const allOpen = ({ campaign_counts = {} }) =>
  sum(Object.entries(campaign_counts), ([state, number]) => (isOpen({ state }) ? number : 0));

function campaignsNote(status, shown) {
  if (allCampaigns(status) > status.campaigns.length) {
    const [open, listed] = [allOpen(status), count(shown.length)];
    return `${count(open)} open, ${count(allCampaigns(status) - open)} ended; ${listed} listed`;
  }
  const counted = status.campaigns.filter(counts);
  const open = counted.filter(isOpen).length;
  const hidden = status.campaigns.length - shown.length;
  return (
    `${count(open)} open, ${count(counted.length - open)} ended` +
    (hidden ? `; the ${count(hidden)} that ended first are not listed` : "")
  );
}

// Among those with an alarm, one that holds others up comes before them. The late lead their kind.
function mostUrgentFirst(campaigns, now) {
  const troubled = campaigns.filter((campaign) => campaign.attention === "alarm");
  const blockers = new Set(troubled.flatMap((campaign) => campaign.why.blockers));
  const rank = ({ name, attention }) =>
    attention === "alarm" ? Number(!blockers.has(name)) : attention === "warning" ? 2 : 3;
  return campaigns.toSorted((a, b) => rank(a) - rank(b) || isLate(b, now) - isLate(a, now));
}

function verdict({ alarms, settling, pools, campaigns, tape }) {
  const troubled = campaigns.filter((campaign) => campaign.attention !== "none").length;
  if (alarms.length) return pill(plural(alarms.length, "alarm"), "bad");
  if (settling) return pill("new leader", "warn");
  if (!pools.some((pool) => pool.workers)) return pill("no workers", "warn");
  if (!tape.connected) return pill("no tape service", "warn");
  if (troubled) return pill(`${plural(troubled, "campaign")} to look at`, "warn");
  return pill("no alarms", "good");
}

// The highest rate from tape that any one campaign needs from now on to meet its deadline.
function neededRate(status) {
  const needs = status.campaigns
    .filter((campaign) => isOpen(campaign) && counts(campaign) && campaign.deadline > status.at)
    .map((campaign) => {
      const left = campaign.input_bytes - campaign.committed_input_bytes - campaign.buffer_bytes;
      const bytes = Math.min(left, status.tape.bytes_to_read);
      return { name: campaign.name, rate: bytes / (campaign.deadline - status.at) };
    });
  return needs.filter((need) => need.rate > 0).sort((a, b) => b.rate - a.rate)[0];
}

function withCommands(text, alarm) {
  if (!alarm) return text;
  const commands = alarm.commands.flatMap((one, n) => [n ? " or " : ". Try ", el("code", one)]);
  return [...withCode(alarm.message), ...commands];
}

function alarmBanner(text, alarm, guides) {
  const tone = alarm?.severity === "info" ? "warn" : "bad";
  return el(`div.banner.${tone}`, withCommands(text, alarm), alarm ? alarmGuide(alarm, guides) : null);
}

// The most severe come first.
function alarmBanners({ alarms, alarm_details, settling }, all, guides) {
  const rank = (n) => Object.keys(guides.urgency).indexOf(alarm_details[n]?.severity);
  const ranked = [...alarms.keys()].sort((a, b) => rank(a) - rank(b));
  const shown = all ? ranked : ranked.slice(0, MOST_ALARMS);
  const toggle = all ? "Show fewer" : `Show all ${count(alarms.length)} alarms`;
  return [
    settling && el("div.banner.warn", SETTLING),
    ...shown.map((n) => alarmBanner(alarms[n], alarm_details[n], guides)),
    alarms.length > MOST_ALARMS && el("button", toggle),
  ];
}

function finishTile(status) {
  const open = status.campaigns.filter(isOpen);
  const late = open.filter((campaign) => isLate(campaign, status.at));
  const atRisk = [`${plural(late.length, "deadline")} at risk`, "bad"];
  if (allOpen(status) > open.length)
    return tile("Finish", "–", ...(late.length ? atRisk : ["not every open campaign is listed"]));
  if (!open.length) return tile("Finish", "–", "no campaign is open");
  const dated = open.filter((campaign) => campaign.forecast_at !== null);
  const states = [...new Set(open.map((campaign) => campaign.state))];
  if (states.every((state) => STOPPED.includes(state)))
    return tile("Finish", "–", `every open campaign is ${states.join(" or ")}`, "warn");
  if (!dated.length) return tile("Finish", "–", "no forecast yet");
  const last = Math.max(...dated.map((campaign) => campaign.forecast_at));
  const undated = open.length - dated.length;
  const figure = undated ? "unknown" : `in ${duration(last - status.at)}`;
  if (late.length) return tile("Finish", figure, ...atRisk);
  if (undated) return tile("Finish", figure, `${count(undated)} with no forecast`, "warn");
  return tile("Finish", figure, `${moment(last, status.at)} UTC`);
}

// The history's counters go on through a change of leader, and those of the status do not.
function mountTile(history, { at: now, tranches }) {
  if (tranches) return tile("Each mount", "–", "only the site knows its mounts");
  const { read_bytes = 0, mounts = 0 } = history.at(-1) ?? {};
  if (!mounts) return tile("Each mount", "–", "no mount yet");
  const note = `${plural(mounts, "mount")} by ${moment(history.at(-1).at, now)} UTC`;
  return tile("Each mount", size(read_bytes / mounts), note);
}

function committedTile(status) {
  const open = status.campaigns.filter(isOpen);
  if (allOpen(status) > open.length) {
    const left = sum(status.groups, (group) => group.tasks_left);
    return tile("Not yet committed", count(left), `tasks of ${plural(allOpen(status), "open campaign")}`);
  }
  const finished = status.campaigns.filter((campaign) => campaign.state === "done");
  const counted = (open.length ? open : finished).filter(counts);
  const whose = plural(counted.length, `${open.length ? "open" : "finished"} campaign`);
  const [done, tasks] = [sum(counted, (c) => c.committed), sum(counted, (c) => c.tasks)];
  if (counted.some((campaign) => campaign.forming))
    return tile("Committed", count(done), `of ${plural(tasks, "task")} so far in ${whose}`);
  return tile("Committed", tasks ? percent(done / tasks) : "–", `of ${plural(tasks, "task")} in ${whose}`);
}

function tiles(status, history) {
  const { tape, buffer, pools } = status;
  const open = status.campaigns.filter(isOpen);
  const full = usableDrives(tape) * tape.drive_bytes_per_s;
  const [busy, slots] = [sum(pools, (pool) => pool.busy), sum(pools, (pool) => pool.slots)];
  const ready = sum(allOpen(status) > open.length ? status.groups : open.filter(counts), (x) => x.ready);
  return [
    committedTile(status),
    finishTile(status),
    tape.connected
      ? tile("From tape", speed(tape.bytes_per_s), `the drives can do ${speed(full)}`)
      : tile("From tape", "–", "not connected", "bad"),
    mountTile(history, status),
    tile(
      "Buffer",
      size(buffer.staged_bytes),
      `of ${size(buffer.cap_bytes)}; ${size(buffer.shared_bytes)} shared, ` +
        `${size(buffer.arriving_bytes)} more on the way`,
    ),
    tile("Busy slots", count(busy), `of ${count(slots)}; ${plural(ready, "task")} ready`),
  ];
}

function drivesNote({ tape }) {
  const reading = tape.drives.filter((drive) => drive.state === "reading").length;
  const waiting = tape.queue.filter((visit) => !visit.mounted).length;
  const limit = tape.drive_limit === null ? "" : `; limited to ${tape.drive_limit}`;
  if (!tape.connected) return "not known: the tape service is not connected";
  return `${reading} of ${tape.drives.length} reading; ${plural(waiting, "cartridge")} queued${limit}`;
}

function driveCards({ tape, at }, map) {
  if (tape.libraries.length < 2) return cardsOf(tape.drives, at, map);
  return tape.libraries.flatMap(({ name, problem, bytes_to_read }) => [
    el(
      "div.library",
      el("b", `${name} `),
      el("span.quiet", `${size(bytes_to_read)} to read `),
      problem ? pill(problem, "warn") : "",
    ),
    ...cardsOf(tape.drives.filter((drive) => drive.library === name), at, map),
  ]);
}

function cardsOf(drives, at, map) {
  return drives.map((drive) => {
    const left = map.to_read_bytes[map.names.indexOf(drive.cartridge)] ?? 0;
    const colour = driveColour(drive);
    return el(
      "div.unit",
      el("div.pair", el("b", drive.cartridge || "empty"), el("span.quiet", `#${drive.drive}`)),
      el(
        "div.pair.quiet",
        el("span", drive.state),
        el("span", drive.bytes ? size(drive.bytes) : duration(at - drive.since)),
      ),
      drive.state === "down" ? bar(1, [1, colour]) : bar(drive.bytes + left, [drive.bytes, colour]),
    );
  });
}

function progressCell(campaign, colour) {
  const { tasks, committed, running, ready, deferred, abandoned } = campaign;
  // A cancelled campaign's tasks keep their last state, but none waits for its owner.
  const { held, unreadable } = campaign.state === "cancelled" ? { held: 0, unreadable: 0 } : campaign;
  const others = {
    running,
    ready,
    held,
    unreadable,
    deferred,
    abandoned,
    undelivered: campaign.undelivered,
    "outputs out of reach": campaign.outputs_out_of_reach,
    "outputs in one rack": campaign.outputs_unspread,
    "outputs lost": campaign.outputs_lost,
  };
  const notes = Object.entries(others).filter(([, number]) => number);
  return el(
    "td",
    bar(
      campaign.forming ? 0 : tasks, // an empty bar, until it is known how many there will be
      [committed, colour],
      [running + ready, "waiting"],
      [held + unreadable, "bad"],
      [deferred + abandoned + campaign.superseded, "other"],
    ),
    el(
      "small.quiet",
      el("b", campaign.forming || !tasks ? count(committed) : percent(committed / tasks)),
      ` of ${count(tasks)}${campaign.forming ? " so far" : ""}`,
      notes.map(([name, number]) => `, ${count(number)}\u00a0${name}`),
    ),
    failuresLink({ ...campaign, held, unreadable }),
  );
}

function failuresLink({ name, failures, committed, held, unreadable }) {
  if (!(failures || held || unreadable)) return null;
  const rate = `${plural(failures, "failed attempt")}, ${percent(failures / (failures + committed))}`;
  return el("small.warn", action("button.link", failures ? rate : "Why held?", { failures: name }));
}

function finishCell(campaign, now) {
  const deadline = campaign.state === "cancelled" ? null : campaign.deadline;
  const end = isOpen(campaign) ? campaign.forecast_at : campaign.finished_at;
  let note = null;
  if (deadline !== null && end === null)
    note = el(deadline < now ? "small.bad" : "small.quiet", `due ${moment(deadline, now)}`);
  else if (deadline !== null && end > deadline)
    note = el("small.bad", `${duration(end - deadline)} late`);
  else if (deadline !== null) note = el("small.good", `${duration(deadline - end)} to spare`);
  if (end === null && campaign.no_forecast) {
    const told = campaign.no_forecast === campaign.why.message;
    return el("td", "unknown", !told && el("small.quiet", withCode(campaign.no_forecast)), note);
  }
  return el("td.tight", end === null ? "–" : moment(end, now), note);
}

// Commands are shown only where something is wrong, so that they stand out.
function whyCell({ why: { limit, message, commands }, attention }) {
  const [name, tone] = [own(LIMITS, limit), ATTENTION_TONES[attention]];
  return el(
    "td",
    name ? [pill(name, tone), " "] : null,
    withCode(message),
    el(
      "div",
      attention === "none" ? [] : commands.map((command) => el("code", command)),
    ),
  );
}

function taskRate(perS) {
  if (!perS) return "–";
  return perS >= 0.1 ? `${rounded(perS)}/s` : `${rounded(perS * 3600)}/h`;
}

function statePill({ state, stalled_s, attention }) {
  if (state === "running" && stalled_s !== null) return pill("stalled", "bad");
  if (state === "running" && attention !== "none") return pill(state, ATTENTION_TONES[attention]);
  return pill(state, own(STATE_TONES, state) ?? "warn");
}

function campaignRows(campaigns, colours, now, query) {
  if (!campaigns.length && isChosen(query)) {
    const file = query.search && [" ", action("button.link", `Look for the file ${query.search}`, { file: query.search })];
    return el("tr", Object.assign(el("td.quiet", "No campaign matches.", file), { colSpan: 7 }));
  }
  if (!campaigns.length) {
    const cell = el(
      "td.quiet",
      "None yet. Start one with ",
      el("code", "carousel submit campaign.toml"),
    );
    return el("tr", Object.assign(cell, { colSpan: 7 }));
  }
  return campaigns.map((campaign) => {
    const colour = colours.get(campaign.name) ?? "other";
    return el(
      `tr.${campaign.attention}`,
      el(
        "td",
        swatch(colour),
        el("b", campaignLink(campaign.name)),
        (campaign.owner || campaign.group) &&
          el("small.quiet", [campaign.owner, campaign.group].filter(Boolean).join(", ")),
        campaign.priority !== 0 && el("small.quiet", `priority ${campaign.priority}`),
        campaign.redoes && el("small.quiet", `redoes ${campaign.redoes}`),
      ),
      el("td", statePill(campaign)),
      progressCell(campaign, colours.get(campaign.name) ?? "good"), // grey is for what is given up
      el("td.number", taskRate(campaign.tasks_per_s)),
      el("td.number.whole", size(campaign.buffer_bytes)),
      finishCell(campaign, now),
      whyCell(campaign),
    );
  });
}

function coordinatorRows({ coordinators }) {
  return coordinators.map(({ name, role, sequence, detail }) => {
    const note = detail || (role === "unreachable" ? "" : `at entry ${count(sequence)}`);
    return el(
      "div.pair",
      el("span", el("b", name), " ", el("span.quiet", note)),
      pill(role, toneOf(role)),
    );
  });
}

function poolRows({ pools }) {
  return pools.map(({ name, workers, slots, busy, wanted_slots, quarantined, drained }) => {
    const note = workers
      ? `${count(busy)} of ${count(slots)} busy, ${plural(workers, "worker")}`
      : "no workers";
    const wish = wanted_slots > slots ? `; wants ${plural(wanted_slots, "slot")}` : "";
    const hosts = (list, what) =>
      list.length > 0 && el("div.warn", `${plural(list.length, "host")} ${what}`);
    return el(
      "div",
      el("div.pair", el("b", name), el("span.quiet", note + wish)),
      bar(slots, [busy, "good"]),
      hosts(quarantined, "quarantined"),
      hosts(drained, "drained"),
    );
  });
}

function storageCards({ storage }) {
  const byName = (a, b) => a.name.localeCompare(b.name, "en", { numeric: true });
  return storage.toSorted(byName).map((node) => {
    const filling = node.output_bytes > 0.8 * node.output_limit_bytes;
    return el(
      "div.unit",
      el(
        "div.pair",
        el("span", el("b", node.name), " ", el("span.quiet", node.rack)),
        el(`span.${toneOf(node.state)}`, node.state.replace("_", " ") + (node.checking ? ", checking" : "")),
      ),
      el(
        "div.pair.quiet",
        el("span.whole", size(node.buffer_bytes)),
        el("span.whole", `out ${size(node.output_bytes)}`),
      ),
      bar(node.share_bytes, [node.buffer_bytes, "window"]),
      bar(node.output_limit_bytes, [node.output_bytes, filling ? "bad" : "tape"]),
    );
  });
}
