"use strict";
// What is shown of one campaign, one file or one task, and of the deliberate stops.

const fullMoment = (at) => `${utc(at, { ...DATE, ...SECOND })} UTC`;

// Messages mark commands with backticks. A user's name may imitate that, so none becomes a `code`.
const withCode = (text, marked = /`(carousel [^`]+)`/) =>
  text.split(marked).map((part, n) => (n % 2 ? el("samp", part) : part));

const campaignLink = (name) => action("button.link", name, { campaign: name });
const fileLink = (name) => action("button.link", name, { file: name });

function facts(rows) {
  const given = rows.filter(([, value]) => value);
  return el("dl", given.flatMap(([name, value]) => [el("dt.quiet", name), el("dd", value)]));
}

function stopLine({ who, what, at, reason }) {
  return [el("b", who), ` ${what} on ${fullMoment(at)}`, reason ? [": ", el("q", reason)] : ", and gave no reason"].flat();
}

function stopRows({ stops = [] }) {
  return stops.toReversed().map((stop) =>
    el("div", stopLine(stop), el("small.quiet", `Once ${stop.who} agrees: `, el("code", stop.undo))),
  );
}

function historyRows(moments) {
  const rows = moments.toReversed().map(({ at, what, who, reason }) => {
    const [first, ...log] = what.split("\n");
    return el(
      "div.unit",
      el("div", el("span.quiet", `${fullMoment(at)} `), withCode(first)),
      who !== "" && el("div.quiet", `asked by ${who}`, reason && [": ", el("q", reason)]),
      log.length > 0 && el("pre", log.join("\n").replace(TERMINAL_CODES, "")),
    );
  });
  return [el("h2.below", "History, latest first"), ...(rows.length ? rows : [el("p.quiet", "Nothing yet.")])];
}

function campaignDetails(campaign, detail, now) {
  const { name, forecast_range: range, reads, redoes, redos } = campaign;
  const cells = [progressCell(campaign, "good"), whyCell(campaign), finishCell(campaign, now)];
  const [progress, why, finish] = cells.map((cell) => [...cell.childNodes]);
  return [
    facts([
      ["State", statePill(campaign)],
      ["Progress", progress],
      ["Limited by", why],
      ["Finish, UTC", finish],
      ["Likely range", range && `${moment(range[0], now)} to ${moment(range[1], now)} UTC`],
      ["Inputs", `${size(campaign.committed_input_bytes)} of ${size(campaign.input_bytes)} processed`],
      ["Buffer", size(campaign.buffer_bytes)],
      ["Outputs", `${size(campaign.output_bytes)}; ${count(campaign.delivered)} delivered`],
      ["Destination", detail.destination?.url],
      ["Command", [el("code", detail.commands.at(-1).join(" ")), ` (revision ${campaign.revision})`]],
      ["Owner", [campaign.owner ?? "the operators", campaign.group].filter(Boolean).join(", in the group ")],
      ["Priority", String(campaign.priority)],
      ["Reads the outputs of", reads && campaignLink(reads)],
      ["Redoes", redoes && campaignLink(redoes)],
      ["Redos", redos.length > 0 && redos.flatMap((redo) => [campaignLink(redo), " "])],
      ["More", el("code", `carousel status ${name}`)],
    ]),
    ...historyRows(detail.history),
  ];
}

function storyDetails({ now, history }) {
  return [el("h2.below", "Now"), ...now.map((line) => el("div", withCode(line))), ...historyRows(history)];
}

// What the table of alarms says of one kind.
function alarmGuide({ kind, severity, host }, guides) {
  const guide = own(guides.kinds, kind);
  const urgency = `${severity}: ${guides.urgency[severity]}`;
  return el(
    "details.guide",
    el("summary", el("b", urgency), host ? `; on ${host}` : ""),
    guide && facts([["At risk", guide.at_risk], ["Cure", withCode(guide.cure, /`([^`]+)`/)]]),
  );
}
