/** How few ballots could have changed a contest's outcome (count.md, "Margins"). It needs only the result. */
import { at, sum } from "./lists.ts";
import type { Election } from "./manifest.ts";
import { isStv } from "./marks.ts";
import { excludedAt, voted, type ContestResult, type Result, type Stage, type Turnout } from "./result.ts";
import { readShare } from "./share.ts";

export interface Margin {
  /** No fewer could have changed the outcome, had they been marked differently, added or left out. */
  readonly ballots: number;
  /** No bound is known but 1, as when STV fills several seats by transfers. */
  readonly unknown?: true;
  /** How many of those are of each class, by its id. It is left out if any would do. */
  readonly classes?: Readonly<Record<string, number>>;
  /** The closest stage of an STV count. To change it need not change who wins. */
  readonly stage?: number;
  readonly by_unused_credentials: boolean;
}

/** What the losing side lacks, and what a changed vote and a new one each take from that. */
interface Gap {
  readonly size: bigint;
  readonly changed: bigint;
  readonly added: bigint;
  readonly stage?: number;
}

type Voters = Turnout & { readonly id: string; readonly weight: number };

/** One vote, in the finest units that any rule has. */
const VOTE = 10n ** 9n;

function total(stage: Stage, option: number): bigint {
  const [whole = "", fraction = ""] = (stage.votes[option] ?? "0").split(".");
  return BigInt(whole + fraction.padEnd(9, "0"));
}

const least = (a: bigint, b: bigint) => (a < b ? a : b);
const rising = (a: bigint, b: bigint) => Number(a - b);
const most = (a: bigint, b: bigint) => (a > b ? a : b);
const add = (a: bigint, b: bigint) => a + b;

function motionGap({ stages, motion, winners }: ContestResult): Gap {
  const [votesFor, against] = [total(at(stages, 0), 1) / VOTE, total(at(stages, 0), 2) / VOTE];
  const share = readShare(motion?.majority ?? "");
  const { numerator: n, denominator: d } = share ?? { numerator: 1n, denominator: 2n };
  const spare = votesFor * (d - n) - against * n - (share ? 0n : 1n);
  if (winners[0] === 1) return { size: spare + 1n, changed: d, added: n };
  return votesFor + against === 0n ? { size: 1n, changed: 1n, added: 1n } : { size: -spare, changed: d, added: d - n };
}

/** Rounds a lead up to whole votes, of which it takes at least one to change anything. */
const inVotes = (lead: bigint) => most(1n, (lead + VOTE - 1n) / VOTE);

function standing({ stages, withdrawn = [] }: ContestResult): number[] {
  const options = Object.keys(at(stages, 0).votes).map(Number);
  return options.filter((option) => !withdrawn.includes(option));
}

function approvalGap(contest: ContestResult): Gap | undefined {
  const { stages, winners, reopened } = contest;
  const totals = (options: readonly number[]) => options.map((option) => total(at(stages, 0), option));
  const losers = totals(standing(contest).filter((option) => !winners.includes(option)));
  const leads: bigint[] = [];
  if (winners.length > 0 && losers.length > 0) leads.push(totals(winners).reduce(least) - losers.reduce(most));
  // "Re-open nominations" is the last option.
  if (reopened && losers.length > 1) leads.push(at(losers, losers.length - 1) - losers.slice(0, -1).reduce(most));
  return leads.length > 0 ? { size: inVotes(leads.reduce(least)), changed: 2n, added: 1n } : undefined;
}

/** Returns, for each k from 1, how far the lowest k of some rising totals were together behind the next. */
function exclusionLeads(totals: readonly bigint[]): bigint[] {
  let behind = 0n;
  return totals.slice(1).map((next, k) => {
    behind += at(totals, k);
    return most(0n, next - behind);
  });
}

function stvGap(contest: ContestResult): Gap | undefined {
  const { rule, stages, seats = 1 } = contest;
  const continuing = new Set(standing(contest));
  const leads: { lead: bigint; stage: number }[] = [];
  for (const [i, stage] of stages.entries()) {
    const excluded = excludedAt(stage);
    if (excluded.length > 0) {
      const each = exclusionLeads(Array.from(continuing, (option) => total(at(stages, i - 1), option)).sort(rising));
      leads.push({ lead: rule === "ers97" ? at(each, excluded.length - 1) : each.reduce(most), stage: stage.stage });
    }
    for (const option of [...excluded, ...(stage.elected ?? [])]) continuing.delete(option);
  }
  const last = at(stages, stages.length - 1);
  if (continuing.size > 0) {
    const lowest = (last.elected ?? []).map((option) => total(last, option)).reduce(least);
    const all = standing(contest).map((option) => total(last, option));
    leads.push({ lead: BigInt(seats + 1) * lowest - all.reduce(add), stage: last.stage });
  }
  if (leads.length === 0) return undefined;
  const { lead, stage } = leads.reduce((closest, each) => (each.lead <= closest.lead ? each : closest));
  return { size: inVotes(lead), changed: BigInt(seats + 1), added: 1n, stage };
}

function isUnknown({ rule, seats = 1, stages, reopen, limits, without_winners_of, undecided }: ContestResult): boolean {
  // A ballot can move the quota, and with it every surplus and the stage at which each candidate stops taking transfers.
  const transfers = isStv(rule) && seats > 1 && (stages.length > 1 || reopen);
  return [transfers, limits, without_winners_of, undecided].some(Boolean);
}

/** Takes the members who do the most first, until they have made up `size`. */
function fill(size: bigint, supplies: { id: string; members: number; each: bigint }[]) {
  const classes = new Map<string, number>();
  for (const { id, members, each } of supplies.sort((a, b) => rising(b.each, a.each))) {
    if (size <= 0n || members <= 0 || each === 0n) continue;
    const taken = Math.min(members, Number((size + each - 1n) / each));
    classes.set(id, (classes.get(id) ?? 0) + taken);
    size -= BigInt(taken) * each;
  }
  return { ballots: sum([...classes.values()]), classes: Object.fromEntries(classes), filled: size <= 0n };
}

function marginAmong(contest: ContestResult, electorate: readonly Voters[]): Margin | undefined {
  if (isUnknown(contest)) {
    return { ballots: 1, unknown: true, by_unused_credentials: electorate.some((v) => v.claims > v.ballots) };
  }
  const gap = (isStv(contest.rule) ? stvGap : contest.rule === "motion" ? motionGap : approvalGap)(contest);
  if (!gap) return undefined;
  const supply = ({ id, weight }: Voters, members: number, each: bigint) => {
    return { id, members, each: BigInt(weight) * each };
  };
  const unused = electorate.map((v) => supply(v, v.claims - v.ballots, gap.added));
  const all = electorate.flatMap((v) => [supply(v, voted(v), gap.changed), supply(v, v.members - voted(v), gap.added)]);
  const { ballots, classes, filled } = fill(gap.size, all);
  const quorum = contest.motion?.members_needed ?? 0;
  if (!filled || quorum > sum(electorate.map(({ members }) => members))) return undefined;
  const short = quorum - contest.valid;
  const enough = fill(gap.size, unused).filled && short <= sum(unused.map(({ members }) => members));
  const rest = { ...(gap.stage && { stage: gap.stage }), by_unused_credentials: enough };
  if (quorum > 0 && contest.winners[0] === 1 && 1 - short <= ballots) return { ballots: 1 - short, ...rest };
  if (quorum > 0 && short >= ballots) return { ballots: short, ...rest };
  return { ballots, ...(new Set(electorate.map(({ weight }) => weight)).size > 1 && { classes }), ...rest };
}

/**
 * Returns the margin of each contest, by its id, unless no ballots could have changed it.
 * A published result of version 1 lacks the turnout, and so has none.
 */
export function margins(election: Pick<Election, "classes">, result: Result): Record<string, Margin> {
  const electorates = result.contests.map((): Voters[] => []);
  for (const voters of votersIn(election, result))
    for (const index of voters.contests) at(electorates, index).push(voters);
  const found = result.contests.flatMap((contest, index) => {
    const margin = marginOf(contest, at(electorates, index));
    return margin ? [[contest.id, margin] as const] : [];
  });
  return Object.fromEntries(found);
}

/** Returns each class with its turnout. */
export function votersIn({ classes }: Pick<Election, "classes">, { classes: turnout = [] }: Result) {
  return turnout.map((each, i) => ({ ...at(classes, i), ...each }));
}

/** Returns the margin of a contest in which some classes could vote, if it has one. */
export function marginOf(contest: ContestResult, electorate: readonly Voters[]): Margin | undefined {
  return electorate.length > 0 && !contest.online_votes ? marginAmong(contest, electorate) : undefined;
}
