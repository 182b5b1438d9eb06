"use strict";
// Draws the report of a simulated run from the data in its own file.

const ACTIVITY_COLOURS = {
  reading: "good",
  mounting: "tape",
  locating: "c2",
  waiting: "window",
  idle: "other",
  down: "bad",
};
const DRIVE_ROW_PX = 11;

function driveTime(seconds) {
  const total = sum(Object.values(seconds));
  const parts = Object.entries(seconds)
    .filter(([, s]) => s >= 1)
    .map(([name, s]) => [s, own(ACTIVITY_COLOURS, name) ?? "other", name]);
  const entries = parts.map(([s, colour, name]) => [
    `${name} ${((100 * s) / total).toFixed(1)}%`,
    colour,
  ]);
  return [bar(total, ...parts), el("div.legend", legend(entries))];
}

function timeline(holder, axis, drives, bars) {
  holder.style.minHeight = `${Math.min(700, Math.max(190, 60 + drives * DRIVE_ROW_PX))}px`;
  const entries = [
    ["one mount", "tape"],
    ["the next", "waiting"],
    ["several short mounts", "window"],
  ];
  const { canvas, pen, x, at, bottom } = frame(holder, axis, "Mounts of each drive", entries);
  const row = (bottom - MARGIN.top) / drives;
  const inks = entries.map(([, colour]) => ink(colour));
  bars.forEach(([drive, start, end, mounts], index) => {
    pen.fillStyle = inks[mounts > 1 ? 2 : index % 2];
    pen.fillRect(x(start), MARGIN.top + drive * row, x(end) - x(start), row * 0.84);
  });
  for (let drive = 0; drive < drives; drive += Math.ceil(14 / row)) {
    label(pen, `drive ${drive}`, MARGIN.left - 7, MARGIN.top + (drive + 0.42) * row, "right");
  }
  explainOnHover(canvas, (px, py) => {
    const [pointed, time] = [Math.floor((py - MARGIN.top) / row), at(px)];
    const found = bars.find(
      ([drive, start, end]) => drive === pointed && start <= time && time <= end,
    );
    if (!found) return null;
    const [drive, start, end, mounts, cartridge] = found;
    const name = mounts > 1 ? `${cartridge} and ${count(mounts - 1)} more` : cartridge;
    return [
      el("b", name),
      `drive ${drive}, ${axis.clock.moment(start)}, for ${duration(end - start)}`,
    ];
  });
}

function reportRows(run, campaigns, colours) {
  return campaigns.map(({ name, tasks }) => {
    const finished = own(run.finished_s, name);
    const cells = [
      count(tasks),
      count(own(run.samples.at(-1)?.committed ?? {}, name)),
      size(Math.max(0, ...run.samples.map((sample) => own(sample.buffer_by_campaign, name)))),
      finished === null ? "not finished" : duration(finished),
    ];
    const first = el("td", swatch(colours.get(name) ?? "other"), el("b", name));
    return el(
      "tr",
      first,
      cells.map((cell) => el("td.number", cell)),
    );
  });
}

function drawReport({ run, bars }) {
  const { samples } = run;
  const campaigns = Object.entries(run.tasks)
    .map(([name, tasks]) => ({
      name,
      tasks,
      submitted_at: samples.find((sample) => own(sample.committed, name) !== null)?.at ?? 0,
    }))
    .sort((a, b) => b.tasks - a.tasks);
  const colours = assignColours(campaigns.map((campaign) => campaign.name));
  const axis = { from: 0, to: run.end_s, clock: RUN_CLOCK };
  document.title = `${run.title} – Tape Carousel`;
  fill(byId("title"), run.title);
  fill(
    byId("tiles"),
    Object.entries(run.facts).map(([name, figure]) => tile(name, figure)),
  );
  fill(
    byId("problems"),
    Object.entries(run.problems).map(([name, why]) => el("div.banner.bad", `${name}: ${why}`)),
  );
  fill(byId("drive-time"), driveTime(run.drive_time));
  fill(byId("campaigns"), reportRows(run, campaigns, colours));
  timeline(byId("timeline"), axis, run.drives, bars);
  const shares = samples.map((sample) => ({
    ...sample,
    tasks: Object.fromEntries(Object.keys(sample.committed).map((n) => [n, own(run.tasks, n)])),
  }));
  progressChart(byId("progress"), axis, shares, colours, campaigns);
  bufferChart(byId("buffer"), axis, samples, colours, { cap: run.cap_bytes });
  throughputChart(byId("throughput"), axis, samples, {
    fullSpeed: run.drives * run.drive_bytes_per_s,
  });
  slotsChart(byId("slots"), axis, samples);
}

const report = JSON.parse(byId("data").textContent);
addEventListener("resize", () => drawReport(report));
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => drawReport(report));
drawReport(report);
