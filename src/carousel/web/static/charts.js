"use strict";
// Charts over time, on canvases.

const MARGIN = { left: 62, right: 12, top: 10, bottom: 20 };
const FONT = "Inter, system-ui, sans-serif";
const TIME_STEPS_S = [1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600, 43200];
const TICK_SPACING_PX = 80;

function ink(colour) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${colour}`);
}

// A cleared context that draws in CSS pixels.
function surface(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `11px ${FONT}`;
  pen.textBaseline = "middle";
  pen.lineJoin = "round";
  return { pen, width, height };
}

function trace(pen, points) {
  pen.beginPath();
  for (const [x, y] of points) pen.lineTo(x, y);
}

function stroke(pen, points, colour, width = 1, dashes = []) {
  trace(pen, points);
  pen.strokeStyle = ink(colour);
  pen.lineWidth = width;
  pen.setLineDash(dashes);
  pen.stroke();
  pen.setLineDash([]);
}

function label(pen, text, x, y, align, colour = "quiet") {
  pen.fillStyle = ink(colour);
  pen.textAlign = align;
  pen.fillText(text, x, y);
}

// `describe(x, y)` gives the lines to show at the pointer, or null.
function explainOnHover(canvas, describe) {
  const tip = byId("tip") ?? Object.assign(el("div"), { id: "tip", hidden: true });
  document.body.append(tip);
  canvas.onpointerleave = () => (tip.hidden = true);
  canvas.onpointermove = (event) => {
    const lines = describe(event.offsetX, event.offsetY);
    tip.hidden = !lines;
    if (!lines) return;
    fill(
      tip,
      lines.map((line) => el("div", line)),
    );
    tip.style.left = `${Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 20)}px`;
    tip.style.top = `${Math.min(event.clientY + 14, innerHeight - tip.offsetHeight - 6)}px`;
  };
}

function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => step >= least);
}

// A clock names a tick and a moment: in UTC when live, and from the start in a report.
const WALL_CLOCK = {
  zone: "UTC",
  tick(at, step) {
    return utc(at, step < 60 ? SECOND : at % DAY_S ? MINUTE : DATE);
  },
  moment: (at) => `${utc(at, { ...DATE, ...SECOND })} UTC`,
};
const RUN_CLOCK = {
  zone: "",
  tick(at, step) {
    if (step >= DAY_S) return `day ${at / DAY_S}`;
    return step >= 3600 ? `${at / 3600} h` : step >= 60 ? `${at / 60} min` : `${at} s`;
  },
  moment: (at) => `after ${duration(at)}`,
};

// The legend and the time axis. Returns a surface, with `x` from time to pixels and `at` back.
function frame(holder, { from, to, clock }, name, entries) {
  if (!holder.firstChild) holder.append(el("div.plot", el("canvas")), el("div.legend"));
  fill(holder.lastChild, legend(entries));
  const canvas = holder.querySelector("canvas");
  Object.assign(canvas, { role: "img", ariaLabel: name });
  const { pen, width, height } = surface(canvas);
  const [right, bottom, span] = [width - MARGIN.right, height - MARGIN.bottom, to - from || 1];
  const inner = Math.max(1, right - MARGIN.left);
  const x = (at) => MARGIN.left + ((at - from) / span) * inner;
  const least = (span * TICK_SPACING_PX) / inner;
  const step = TIME_STEPS_S.find((s) => s >= least) ?? DAY_S * Math.ceil(roundStep(least / DAY_S));
  for (let at = Math.ceil(from / step) * step; at <= to; at += step) {
    stroke(
      pen,
      [
        [x(at), bottom],
        [x(at), bottom + 4],
      ],
      "other",
    );
    if (x(at) < width - 22) label(pen, clock.tick(at, step), x(at), bottom + 13, "center");
  }
  label(pen, clock.zone, MARGIN.left - 30, bottom + 13, "right");
  return { canvas, pen, right, bottom, x, at: (px) => from + ((px - MARGIN.left) / inner) * span };
}

// Each of `series` has a name, a colour, a value for each of `times`, and is drawn as an `area`
// (stacked on the areas before it), a `line` or `dashes`. A null value is a gap.
// `rules` are named levels, and `guides` are dashed lines between two [time, value] points.
// The scale reaches at least `least`, and at most `most`. A rule at over `headroom` times the data
// would flatten them, so it is left to the legend. Nothing is drawn across the axis's `gaps`.
function timeChart(holder, axis, chart) {
  const {
    name,
    times,
    series,
    format,
    rules = [],
    guides = [],
    least = 4,
    most = Infinity,
    headroom = Infinity,
  } = chart;
  const plot = frame(holder, axis, name, [
    ...series.map((one) => [one.name, one.colour, one.style]),
    ...rules.map((rule) => [`${rule.name} ${format(rule.value)}`, rule.colour, "dashes"]),
  ]);
  const { pen, x, right, bottom } = plot;
  let floor = times.map(() => 0);
  const layers = series.map((one) => {
    if (one.style !== "area") return { ...one, top: one.values };
    const under = floor;
    floor = one.values.map((value, index) => under[index] + value);
    return { ...one, under, top: floor };
  });
  const peak = Math.max(0, ...layers.map((layer) => Math.max(...layer.top)));
  const levels = rules.map((rule) => rule.value).filter((at) => !peak || at <= headroom * peak);
  const ceiling = Math.min(most, Math.max(least, peak, ...levels) * 1.12);
  const y = (value) => bottom - (value / ceiling) * (bottom - MARGIN.top);
  const step = roundStep(ceiling / 5);
  for (let tick = 0; tick * step <= ceiling; tick++) {
    const level = Math.round(y(tick * step)) + 0.5;
    stroke(
      pen,
      [
        [MARGIN.left, level],
        [right, level],
      ],
      "line",
    );
    label(pen, format(tick * step), MARGIN.left - 7, level, "right");
  }
  pen.beginPath();
  pen.rect(MARGIN.left, 0, right - MARGIN.left, bottom + 1);
  pen.clip();
  const points = (values) => values.flatMap((v, i) => (v === null ? [] : [[x(times[i]), y(v)]]));
  const gaps = axis.gaps ?? [];
  const edges = [-Infinity, ...gaps.flat(), Infinity].map((at) => Math.max(0, Math.min(right, x(at))));
  pen.save();
  pen.beginPath();
  for (let n = 0; n < edges.length; n += 2) pen.rect(edges[n], 0, edges[n + 1] - edges[n], bottom + 1);
  pen.clip();
  for (const layer of layers) drawLayer(pen, layer, points);
  pen.restore();
  for (const { from, to, colour } of guides) {
    stroke(
      pen,
      [from, to].map(([at, value]) => [x(at), y(value)]),
      colour,
      1,
      [4, 4],
    );
  }
  for (const { value, colour } of rules) {
    stroke(
      pen,
      [
        [MARGIN.left, y(value)],
        [right, y(value)],
      ],
      colour,
      1.25,
      [6, 4],
    );
  }
  if (times.length < 2) {
    label(pen, "No history yet", (MARGIN.left + right) / 2, bottom / 2, "center");
  }
  explainOnHover(plot.canvas, (px) => {
    const index = times.findIndex((time) => time >= plot.at(px));
    if (index < 0 || px < MARGIN.left) return null;
    if (gaps.some(([from, to]) => from < plot.at(px) && plot.at(px) < to)) return ["no leader"];
    const lines = series
      .filter((one) => one.values[index] !== null)
      .map((one) => [swatch(one.colour), `${one.name}: ${format(one.values[index])}`]);
    return [el("b", axis.clock.moment(times[index])), ...lines];
  });
}

function drawLayer(pen, { style, colour, top, under, opacity = 0.8 }, points) {
  if (style === "area") {
    trace(pen, [...points(top), ...points(under).reverse()]);
    pen.fillStyle = ink(colour);
    pen.globalAlpha = opacity;
    pen.fill();
    pen.globalAlpha = 1;
  }
  if (style === "dashes") stroke(pen, points(top), colour, 1.25, [6, 4]);
  else if (style === "line" || opacity < 0.5) stroke(pen, points(top), colour, 1.75);
}
