"use strict";
// Finding one campaign among thousands: the choice of rows, the groups, and a campaign's failures.

const PAGE_ROWS = 200;
const EVERYTHING = { search: "", state: "", group: "", sort: "", offset: 0 };
const FAILURE_HEADINGS = {
  cause: "By cause",
  host: "By host",
  cartridge: "By cartridge",
  input: "Inputs that cannot be read",
};
// What a program writes to colour a terminal or move its cursor.
const TERMINAL_CODES = /\x1b(\[[0-?]*[ -/]*[@-~]|\(B)/g;

const isChosen = (query) => Object.values(query).some(Boolean);

function statusPath(query) {
  const given = Object.entries(query).filter(([, value]) => value);
  return `status?${new URLSearchParams(given)}`;
}

// A button whose click sets these fields of the view's query, or opens a campaign.
function action(selector, text, data) {
  const button = el(selector, text);
  Object.assign(button.dataset, data);
  return button;
}

function pager({ campaigns_matching: matching }, { offset }) {
  if (matching <= PAGE_ROWS) return [];
  const last = Math.min(offset + PAGE_ROWS, matching);
  const turn = (text, to) =>
    Object.assign(action("button", text, { offset: to }), { disabled: to < 0 || to >= matching });
  return [
    el("span.quiet", `${count(offset + 1)} to ${count(last)} of ${count(matching)}`),
    turn("Previous", offset - PAGE_ROWS),
    turn("Next", offset + PAGE_ROWS),
  ];
}

// A group's part of what is in use, with a tick at its share.
function useCell(used, total, share, figure) {
  const gauge = el("div.gauge", bar(total, [used, "tape"]));
  if (share !== null) gauge.appendChild(el("i.tick")).style.left = `${100 * share}%`;
  return el("td", gauge, el("small.quiet", el("b", percent(used / total)), `, ${figure}`));
}

function groupRows({ groups }) {
  const all = (field) => sum(groups, (group) => group[field]);
  const [drives, slots, buffer] = ["drives", "slots", "buffer_bytes"].map(all);
  const busiestFirst = (a, b) => Math.sign(b.campaigns) - Math.sign(a.campaigns) || b.share - a.share;
  return groups.toSorted(busiestFirst).map(({ name, share, ...it }) => {
    const most = it.may_keep_bytes;
    return el(
      "tr",
      el("td", name === null ? "no group" : action("button.link", name, { group: name })),
      el("td.number", share === null ? "of the rest" : percent(share)),
      el("td", count(it.campaigns), el("small.quiet", `${plural(it.tasks_left, "task")} left`)),
      useCell(it.drives, drives, share, plural(it.drives, "drive")),
      useCell(it.slots, slots, share, plural(it.slots, "slot")),
      useCell(it.buffer_bytes, buffer, share, size(it.buffer_bytes)),
      el(
        "td",
        bar(Math.max(most, it.kept_bytes), [it.kept_bytes, it.kept_bytes < most ? "tape" : "bad"]),
        el("small.quiet", size(it.kept_bytes), most !== null && ` of ${size(most)}`),
      ),
    );
  });
}

function someTasks(number, names, noun) {
  const more = number > names.length && ` and ${count(number - names.length)} more`;
  return number > 0 && el("div.bad", `${plural(number, noun)}: ${names.join(", ")}`, more);
}

function failureBlock(failure, now) {
  const { by, key, task, input, host, cause, log_tail, failure_rate, held, unfinished } = failure;
  const rate = failure_rate === null ? "" : `, ${percent(failure_rate)} of its attempts`;
  const when = `${host && ` on ${host}`}, ${moment(failure.at, now)} UTC`;
  const latest = [`Latest${held || unfinished ? " of those" : ""}: task ${task}`, input && [" (", fileLink(input), ")"], when];
  return el(
    "div.unit",
    el("div", el("b", key || "unknown"), ` – ${plural(failure.count, "time")}${rate}`),
    someTasks(held, failure.held_tasks, "held task"),
    someTasks(unfinished, failure.unfinished_tasks, "unfinished task"),
    el("div.quiet", latest.flat(), cause !== key && `: ${cause}`, failure.task_committed && "; it has committed since"),
    by === "cause" && log_tail !== "" && el("pre", log_tail.replace(TERMINAL_CODES, "")),
  );
}

// `failures` is null until they have come, or else a message if they cannot be had.
function failureReport(name, failures, now) {
  if (!Array.isArray(failures)) return el("p.quiet", failures ?? "Asking…");
  if (!failures.length) return el("p.quiet", "None of its attempts has failed.");
  const sections = Object.entries(FAILURE_HEADINGS).flatMap(([by, heading]) => {
    const its = failures.filter((failure) => failure.by === by);
    return its.length ? [el("h2.below", heading), ...its.map((it) => failureBlock(it, now))] : [];
  });
  return [...sections, el("p.quiet", `As of ${moment(now, now)} UTC. Another task's log: `, el("code", `carousel logs ${name} TASK`))];
}
