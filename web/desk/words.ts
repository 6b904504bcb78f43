/** How the desk puts times, stages and an office's rules into words. */
import type { Tone } from "../ui/parts.tsx";
import type { Line, Office, Stage } from "./api.ts";

export const figure = (n: number) => n.toLocaleString("en-GB");

const plural = (n: number, noun: string) => `${figure(n)} ${noun}${n === 1 ? "" : "s"}`;

/** Gives a time in an election's zone, or else in the reader's. An older browser knows no zone that is an offset. */
export function when(seconds: number, zone?: string): string {
  const timeZone = zone && /^[+-]/.test(zone) ? "UTC" : zone;
  const date = { weekday: "short", day: "numeric", month: "short", year: "numeric" } as const;
  return new Date(1000 * seconds).toLocaleString("en-GB", {
    ...date,
    hour: "2-digit",
    minute: "2-digit",
    timeZoneName: "short",
    timeZone,
  });
}

/** Gives a time as an election file does. */
export function wallTime(seconds: number, zone: string): string {
  const timeZone = zone.includes("/") ? zone : "UTC";
  return `${new Date(1000 * seconds).toLocaleString("sv-SE", { timeZone }).slice(0, 16)} ${timeZone}`;
}

function length(seconds: number): string {
  const units = Object.entries({ day: 86400, hour: 3600, minute: 60 });
  const [unit, size] = units.find(([, size]) => seconds % size === 0) ?? ["second", 1];
  return plural(seconds / size, unit);
}

export function electorate({ column, values = [] }: Office): string {
  const some = values.length > 6 ? `one of ${values.length}` : values.join(" or ");
  return column ? `the members whose ${column} is ${some}` : "all members";
}

export function rules(office: Office): string {
  return [
    `Its electorate is ${electorate(office)}, and it may make ${plural(office.calls_a_year, "call")} a year.`,
    office.least_notice_seconds > 0 && `A poll needs notice of ${length(office.least_notice_seconds)}.`,
    office.shortest_poll_seconds > 0 && `A poll stays open for at least ${length(office.shortest_poll_seconds)}.`,
    office.confirm && "Every group’s operator must confirm each call.",
  ]
    .filter(Boolean)
    .join(" ");
}

const STAGES: Readonly<Record<Stage, readonly [string, Tone]>> = {
  refused: ["Refused", "bad"],
  called: ["Called", "info"],
  setup: ["Making the roll", "info"],
  approved: ["Ready to open", "info"],
  voting: ["Open", "good"],
  closing: ["Closing", "warn"],
  mixing: ["Counting", "info"],
  final: ["Checking the count", "info"],
  declared: ["Declared", "good"],
};

export function stageOf({ stage, stuck, closes, meeting }: Line): readonly [string, Tone] {
  if (stuck) return ["Members cannot vote", "bad"];
  if (meeting && stage === "declared") return ["Adjourned", "good"];
  return STAGES[stage === "voting" && closes === 0 ? "closing" : stage];
}
