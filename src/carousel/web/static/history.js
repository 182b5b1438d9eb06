"use strict";
// The four charts that the live page and the report both draw from a list of samples.

const PALETTE = ["c0", "c1", "c2", "c3", "c4", "c5", "c6", "c7"];
// Bytes count when a whole file arrives, so a rate over a shorter step would be noise.
const MOST_RATE_POINTS = 120;
// A sample with no leader for more of the time since the one before is not joined to it.
const GAP_FRACTION = 0.5;

// The first campaigns get colours of their own, and keep those that they had in `before`.
function assignColours(names, before = new Map()) {
  const chosen = names.slice(0, PALETTE.length);
  const free = PALETTE.filter((colour) => !chosen.some((name) => before.get(name) === colour));
  return new Map(chosen.map((name) => [name, before.get(name) ?? free.shift()]));
}

const timesOf = (samples) => samples.map((sample) => sample.at);

// The spans of time about which nothing is known, as [from, to].
function gapsOf(samples) {
  return samples.flatMap(({ at, leaderless_s }, index) => {
    const from = samples[index - 1]?.at;
    return leaderless_s > GAP_FRACTION * (at - from) ? [[from, at]] : [];
  });
}

function throughputChart(holder, axis, samples, { fullSpeed, needed }) {
  const stride = Math.ceil(samples.length / MOST_RATE_POINTS);
  const kept = samples.filter((_, index) => (samples.length - 1 - index) % stride === 0);
  const values = kept.map((sample, index) => {
    const [a, b] = index ? [kept[index - 1], sample] : [sample, kept[1] ?? sample];
    return b.at > a.at ? Math.max(0, b.read_bytes - a.read_bytes) / (b.at - a.at) : 0;
  });
  const rules = [{ name: "all drives streaming", value: fullSpeed, colour: "quiet" }];
  if (needed) {
    rules.push({ name: `${needed.name}'s deadline needs`, value: needed.rate, colour: "warn" });
  }
  timeChart(holder, axis, {
    name: "Bytes read from tape each second",
    times: timesOf(kept),
    series: [{ name: "read from tape", colour: "tape", style: "area", opacity: 0.16, values }],
    rules: rules.filter((rule) => rule.value > 0),
    format: speed,
    headroom: 2,
  });
}

function bufferChart(holder, axis, samples, colours, { cap, usable = cap }) {
  const claims = samples.map((sample) => sum(Object.values(sample.buffer_by_campaign)));
  // A shared file counts for each of its campaigns, and the stack must add up to the disk in use.
  const scales = samples.map((sample, index) =>
    Math.min(1, sample.buffer_bytes / claims[index] || 0),
  );
  const series = [...colours].map(([name, colour]) => ({
    name,
    colour,
    values: samples.map((sample, index) => own(sample.buffer_by_campaign, name) * scales[index]),
  }));
  const rest = samples.map((sample, index) =>
    Math.max(0, Math.round(sample.buffer_bytes - sum(series, (one) => one.values[index]))),
  );
  if (rest.some(Boolean)) series.push({ name: "on the way, or others", colour: "other", values: rest });
  const rules = [{ name: "cap", value: cap, colour: "bad" }];
  if (usable < 0.99 * cap) rules.push({ name: "usable now", value: usable, colour: "warn" });
  timeChart(holder, axis, {
    name: "Buffer in use by campaign, under the cap",
    times: timesOf(samples),
    series: series
      .filter((one) => one.values.some(Boolean))
      .map((one) => ({ ...one, style: "area" })),
    rules,
    format: size,
  });
}

// A sample is a share of the tasks that there were then. Each campaign has a name, and may have
// `submitted_at` and a `deadline`.
function progressChart(holder, axis, samples, colours, campaigns) {
  const shown = campaigns.filter(({ name }) => colours.has(name));
  timeChart(holder, axis, {
    name: "Share of each campaign's tasks that are committed",
    times: timesOf(samples),
    series: shown.map(({ name }) => ({
      name,
      colour: colours.get(name),
      style: "line",
      values: samples.map(({ committed, tasks }) =>
        own(tasks, name) ? Math.min(1, own(committed, name) / tasks[name]) : null,
      ),
    })),
    guides: shown
      .filter((campaign) => campaign.deadline && !campaign.finished_at)
      .map((campaign) => ({
        from: [campaign.submitted_at, 0],
        to: [campaign.deadline, 1],
        colour: colours.get(campaign.name),
      })),
    format: percent,
    least: 0.05,
    most: 1,
  });
}

function slotsChart(holder, axis, samples) {
  const values = (field) => samples.map((sample) => sample[field]);
  timeChart(holder, axis, {
    name: "Busy slots, and all slots",
    times: timesOf(samples),
    series: [
      { name: "busy", colour: "good", style: "area", opacity: 0.16, values: values("slots_busy") },
      { name: "connected", colour: "quiet", style: "dashes", values: values("slots") },
    ],
    format: count,
  });
}
