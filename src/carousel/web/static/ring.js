"use strict";
// The carousel: a cell for each cartridge, filling the ring spoke by spoke from twelve o'clock.
// The drives sit inside it, each tied to its cartridge, and an arc outside marks the window.

const TURN = 2 * Math.PI;
const RING = { outer: 0.93, inner: 0.62, drives: 0.46 }; // shares of the radius
const CARTRIDGE_STATES = {
  waiting: ["to read", "waiting"],
  mounted: ["in a drive", "good"],
  staged: ["has files on disk", "window"],
  held: ["on hold", "bad"],
  clear: ["nothing to read", "swept"],
};

function cartridgeStates(map, tape) {
  const mounted = new Set(tape.drives.map((drive) => drive.cartridge));
  for (const visit of tape.queue) if (visit.mounted) mounted.add(visit.cartridge);
  return map.names.map((name, index) => {
    if (own(tape.held_cartridges, name) !== null) return "held";
    if (mounted.has(name)) return "mounted";
    if (map.staged_bytes[index]) return "staged";
    return map.to_read_bytes[index] ? "waiting" : "clear";
  });
}

// As many tracks as make the cells about square.
function ringLayout(cartridges, radius) {
  const [outer, inner] = [RING.outer * radius, RING.inner * radius];
  const shape = (outer - inner) / (Math.PI * (outer + inner));
  const tracks = Math.max(1, Math.round(Math.sqrt(cartridges * shape)));
  const spokes = Math.max(1, Math.ceil(cartridges / tracks));
  const depth = (outer - inner) / tracks;
  return {
    tracks,
    depth,
    arc: TURN / spokes,
    angle: (index) => (Math.floor(index / tracks) / spokes - 0.25) * TURN,
    rim: (index) => outer - (index % tracks) * depth,
    indexAt(x, y) {
      const track = Math.floor((outer - Math.hypot(x, y)) / depth);
      const spoke = Math.floor(((Math.atan2(y, x) / TURN + 1.25) % 1) * spokes);
      return track >= 0 && track < tracks ? spoke * tracks + track : -1;
    },
  };
}

const polar = (distance, angle) => [distance * Math.cos(angle), distance * Math.sin(angle)];

function drawCells(pen, layout, states) {
  const gap = Math.min(2, layout.depth / 7);
  pen.lineWidth = layout.depth - gap;
  const inks = new Map(Object.entries(CARTRIDGE_STATES).map(([key, [, c]]) => [key, ink(c)]));
  states.forEach((state, index) => {
    const [angle, middle] = [layout.angle(index), layout.rim(index) - layout.depth / 2];
    pen.strokeStyle = inks.get(state);
    pen.beginPath();
    pen.arc(0, 0, middle, angle, angle + layout.arc - Math.min(gap / middle, layout.arc / 4));
    pen.stroke();
  });
}

function drawWindow(pen, layout, states, radius) {
  pen.strokeStyle = ink("window");
  pen.lineWidth = 4;
  pen.lineCap = "round";
  for (let first = 0; first < states.length; first += layout.tracks) {
    const spoke = states.slice(first, first + layout.tracks);
    if (!spoke.includes("staged") && !spoke.includes("mounted")) continue;
    pen.beginPath();
    pen.arc(0, 0, RING.outer * radius + 8, layout.angle(first), layout.angle(first) + layout.arc);
    pen.stroke();
  }
}

const DRIVE_COLOURS = {
  reading: "good",
  mounting: "tape",
  unmounting: "tape",
  waiting: "warn",
  down: "bad",
};
const driveColour = (drive) => own(DRIVE_COLOURS, drive.state) ?? "other";

function drawDrives(pen, layout, map, drives, radius) {
  const orbit = RING.drives * radius;
  const dot = Math.min(9, (0.4 * TURN * orbit) / drives.length);
  const angleOf = (place) => (place / drives.length - 0.25) * TURN;
  pen.globalAlpha = 0.45;
  drives.forEach((drive, place) => {
    const index = map.names.indexOf(drive.cartridge);
    if (index < 0) return;
    // Round the hub by the shorter way, so that no tie crosses the figures in the middle.
    const from = angleOf(place);
    const swing = ((layout.angle(index) + layout.arc / 2 - from + 1.5 * TURN) % TURN) - TURN / 2;
    const tie = Array.from({ length: 41 }, (_, step) => {
      const along = step / 40;
      const out = orbit + (RING.inner * radius - orbit) * along;
      return polar(out, from + swing * along * along * (3 - 2 * along));
    });
    stroke(pen, tie, driveColour(drive));
  });
  pen.globalAlpha = 1;
  pen.font = `600 9px ${FONT}`;
  drives.forEach((drive, place) => {
    const [x, y] = polar(orbit, angleOf(place));
    pen.fillStyle = ink(driveColour(drive));
    pen.beginPath();
    pen.arc(x, y, dot, 0, TURN);
    pen.fill();
    if (dot >= 7) label(pen, drive.drive, x, y + 0.5, "center", "card");
  });
}

function describeCartridge(map, tape, index, state) {
  const name = map.names[index];
  return [
    el("b", name),
    [swatch(CARTRIDGE_STATES[state][1]), CARTRIDGE_STATES[state][0]],
    ...(own(tape.held_cartridges, name) ? [tape.held_cartridges[name]] : []),
    `${size(map.to_read_bytes[index])} to read of ${size(map.total_bytes[index])}`,
    `${size(map.staged_bytes[index])} on disk`,
  ];
}

function drawRing(canvas, legendHolder, map, tape) {
  const states = cartridgeStates(map, tape);
  const tally = Object.entries(CARTRIDGE_STATES)
    .map(([key, [name, colour]]) => [states.filter((state) => state === key).length, name, colour])
    .filter(([number]) => number)
    .map(([number, name, colour]) => [`${name}: ${count(number)}`, colour]);
  fill(legendHolder, legend(tally));
  canvas.ariaLabel = `Cartridges. ${tally.map(([text]) => text).join("; ")}`;

  const { pen, width } = surface(canvas);
  const radius = width / 2;
  const layout = ringLayout(states.length, radius);
  pen.translate(radius, radius);
  drawCells(pen, layout, states);
  drawWindow(pen, layout, states, radius);
  drawDrives(pen, layout, map, tape.drives, radius);
  pen.font = `600 ${radius / 8}px ${FONT}`;
  label(pen, size(tape.bytes_to_read), 0, -radius / 20, "center", "text");
  pen.font = `12px ${FONT}`;
  label(pen, "left to read", 0, radius / 16, "center");
  label(
    pen,
    `on ${plural(map.to_read_bytes.filter(Boolean).length, "cartridge")}`,
    0,
    radius / 16 + 16,
    "center",
  );
  explainOnHover(canvas, (x, y) => {
    const index = layout.indexAt(x - radius, y - radius);
    return states[index] ? describeCartridge(map, tape, index, states[index]) : null;
  });
}
