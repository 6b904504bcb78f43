/** How few ballots could have changed a contest's outcome (count.md, "Margins"). It needs only the result. */
import { at, sum } from "./lists.ts";
import type { Election } from "./manifest.ts";
import type { ContestResult, Result, Stage, Turnout } from "./result.ts";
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

const VOTE = 100_000n;
const total = (stage: Stage, option: number) => BigInt((stage.votes[option] ?? "0").replace(".", ""));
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

/** Returns how far the lowest of some rising totals was from staying in the count. */
function exclusionLead(totals: readonly bigint[]): bigint {
  let behind = 0n;
  return totals.slice(0, -1).reduce((lead, each, k) => most(lead, at(totals, k + 1) - (behind += each)), 0n);
}

/** Returns how far the last winner was ahead of the losers, or in STV how far the votes must grow to outweigh them. */
function lastLead({ rule, winners }: ContestResult, last: Stage, losers: readonly bigint[]): bigint {
  const lowest = at(
    [...(last.elected ?? [])].sort((a, b) => rising(total(last, a), total(last, b))),
    0,
  );
  if (rule !== "scottish-stv") return total(last, lowest) - losers.reduce(most);
  return (
    total(last, lowest) * BigInt(winners.length) -
    [...winners.filter((c) => c !== lowest).map((c) => total(last, c)), ...losers].reduce(add)
  );
}

function candidatesGap(contest: ContestResult): Gap | undefined {
  const { stages, withdrawn = [], winners } = contest;
  const options = Object.keys(at(stages, 0).votes).map(Number);
  const continuing = new Set(options.filter((option) => !withdrawn.includes(option)));
  const totalsAt = (stage: Stage) => Array.from(continuing, (option) => total(stage, option)).sort(rising);
  const leads: { lead: bigint; stage: number }[] = [];
  for (const { stage, excluded, elected = [] } of stages) {
    if (excluded) leads.push({ lead: exclusionLead(totalsAt(at(stages, stage - 2))), stage });
    for (const option of [excluded ?? 0, ...elected]) continuing.delete(option);
  }
  const last = at(stages, stages.length - 1);
  if (continuing.size > 0) leads.push({ lead: lastLead(contest, last, totalsAt(last)), stage: last.stage });
  if (leads.length === 0) return undefined;
  const { lead, stage } = leads.reduce((least, each) => (each.lead <= least.lead ? each : least));
  const size = most(1n, (lead + VOTE - 1n) / VOTE);
  return contest.rule === "scottish-stv"
    ? { size, changed: BigInt(winners.length + 1), added: 1n, stage }
    : { size, changed: 2n, added: 1n };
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
  if (contest.rule === "scottish-stv" && contest.winners.length > 1 && contest.stages.length > 1) {
    // A ballot can move the quota, and with it every surplus and the stage at which each candidate stops taking transfers.
    return { ballots: 1, unknown: true, by_unused_credentials: electorate.some((v) => v.claims > v.ballots) };
  }
  const gap = contest.rule === "motion" ? motionGap(contest) : candidatesGap(contest);
  if (!gap) return undefined;
  const supply = ({ id, weight }: Voters, members: number, each: bigint) => {
    return { id, members, each: BigInt(weight) * each };
  };
  const unused = electorate.map((v) => supply(v, v.claims - v.ballots, gap.added));
  const all = electorate.flatMap((v) => [
    supply(v, v.ballots, gap.changed),
    supply(v, v.members - v.ballots, gap.added),
  ]);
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
  const { classes: turnout = [], contests } = result;
  const found = contests.flatMap((contest, index) => {
    const classes = turnout.map((each, i) => ({ ...at(election.classes, i), ...each }));
    const electorate = classes.filter((each) => each.contests.includes(index));
    const margin = electorate.length > 0 && marginAmong(contest, electorate);
    return margin ? [[contest.id, margin] as const] : [];
  });
  return Object.fromEntries(found);
}
