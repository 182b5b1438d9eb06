"use strict";
// Numbers as people read them, and elements. Text only ever enters the page as text nodes.

const DAY_S = 86400;
const byId = (id) => document.getElementById(id);
const sum = (items, value = (x) => x) => items.reduce((total, item) => total + value(item), 0);
const count = (number) => Math.round(number).toLocaleString("en-US");
const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
const rounded = (number) => String(Number(number.toPrecision(3)));
// A campaign may be called "constructor".
const own = (table, key) => (Object.hasOwn(table, key) ? table[key] : null);

function size(bytes) {
  let power = 0;
  for (; bytes >= 999.5 && power < 6; power++) bytes /= 1000;
  return `${rounded(bytes)} ${["", ..."kMGTPE"][power]}B`;
}

const speed = (bytesPerS) => `${size(bytesPerS)}/s`;

// Rounds down, so that 100% means finished.
const percent = (share) => `${Math.floor((share || 0) * 1000 + 1e-9) / 10}%`;

function duration(seconds) {
  for (const [unit, length] of [
    ["days", DAY_S],
    ["h", 3600],
    ["min", 60],
  ]) {
    if (seconds >= 2 * length) return `${Number((seconds / length).toFixed(1))} ${unit}`;
  }
  return `${Math.max(0, Math.round(seconds))} s`;
}

function utc(at, parts) {
  const date = new Date(at * 1000);
  if (Number.isNaN(date.getTime())) return "never";
  return date.toLocaleString("en-GB", { timeZone: "UTC", ...parts });
}

const DATE = { day: "numeric", month: "short" };
const MINUTE = { hour: "2-digit", minute: "2-digit" };
const SECOND = { ...MINUTE, second: "2-digit" };

function moment(at, now) {
  const away = Math.abs(at - now);
  if (away > 300 * DAY_S) return utc(at, { ...DATE, year: "numeric" });
  return utc(at, away < 3600 ? SECOND : { ...DATE, ...MINUTE });
}

// el("td.number", "12") is <td class="number">12</td>.
function el(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  if (classes.some(Boolean)) element.className = classes.join(" ");
  element.append(...children.flat().filter((child) => child !== null && child !== false));
  return element;
}

// Replaces only what changed, so that a command stays selected while it is being copied.
function fill(parent, ...children) {
  patch(parent, el("div", ...children));
}

function patch(parent, wanted) {
  const [before, after] = [[...parent.childNodes], [...wanted.childNodes]];
  after.forEach((node, index) => {
    const old = before[index];
    if (old?.open) node.open = true; // what the reader has unfolded stays so
    if (!old) parent.append(node);
    else if (!old.cloneNode().isEqualNode(node.cloneNode())) old.replaceWith(node);
    else if (!old.isEqualNode(node)) patch(old, node);
  });
  before.slice(after.length).forEach((node) => node.remove());
}

// Colours are the names of variables in style.css.
function painted(element, colour) {
  element.style.background = `var(--${colour})`;
  return element;
}

const swatch = (colour, style = "area") => painted(el(`i.swatch.${style}`), colour);
const pill = (text, tone) => el(`span.pill.${tone}`, text);
const legend = (entries) => entries.map(([name, ...look]) => el("span", swatch(...look), name));

function bar(total, ...parts) {
  const pieces = parts
    .filter(([amount]) => amount > 0 && total > 0)
    .map(([amount, colour]) => {
      const piece = painted(el("i"), colour);
      piece.style.width = `max(2px, ${((100 * amount) / total).toFixed(2)}%)`;
      return piece;
    });
  return el("div.bar", pieces);
}

function tile(name, figure, note = null, tone = "quiet") {
  return el("div.tile", el("span.quiet", name), el("b", figure), note && el(`span.${tone}`, note));
}
