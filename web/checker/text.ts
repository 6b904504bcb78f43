import { at } from "../protocol/lists.ts";
import type { Margin } from "../protocol/margin.ts";
import { isStv } from "../protocol/marks.ts";
import { orderOfElection, type ContestResult } from "../protocol/result.ts";
import type { Report } from "./report.ts";

const DIRECTIONS = [
  "counted as abstentions for want of a direction",
  "cast for",
  "cast against",
  "cast as abstentions",
];

const CAUSES = {
  officer: "by the officer",
  outage: "the voting service was not working",
  entrance: "members could not sign in or open their ballots",
};

const utc = (seconds: number) => new Date(1000 * seconds).toISOString().replace(".000", "");

function describeMargin({ ballots, unknown, classes, stage, by_unused_credentials: byUnused }: Margin): string[] {
  if (unknown) return ["  margin in ballots: not known"];
  const whose = Object.entries(classes ?? {}).map(([id, n]) => `${n} of ${id}`);
  return [
    `  margin in ballots: at least ${ballots}${classes ? ` (${whose.join(", ")})` : ""}${stage ? `, at stage ${stage}` : ""}`,
    ...(byUnused ? ["  that does not show the unused credentials to be too few to matter"] : []),
  ];
}

function describeWinners(contest: ContestResult): string {
  const { rule, question, winners, online_votes } = contest;
  if (online_votes) return `no outcome; online votes for each option: ${online_votes.join(", ")}`;
  if (rule === "motion") return winners[0] === 1 ? "carried" : "not carried";
  const places = isStv(rule) ? orderOfElection(contest).map((level) => level.join(" = ")) : winners;
  return `${question ? "chosen" : "elected"}: ${places.join(", ")}`;
}

function describeContest(contest: ContestResult, margin?: Margin): string[] {
  const { id, rule, valid, blank, stages, withdrawn, unfilled, motion, limits = [] } = contest;
  const { short, reopened, undecided, tied, elected_elsewhere, without_limits, paper } = contest;
  const quota = contest.quota ?? stages[0]?.quota;
  const heading = `${id} (${rule}): ${valid} valid, ${blank} blank`;
  const lots = stages.filter(({ lot, seat_lot }) => lot ?? seat_lot).map(({ stage }) => stage);
  const details = [
    describeWinners(contest),
    motion && `needed ${motion.votes_needed} votes for, and ${motion.members_needed} members to take part`,
    motion?.chair && `votes left to the chair: ${motion.chair.votes}, ${at(DIRECTIONS, motion.chair.direction)}`,
    paper && `online and proved: ${paper.proved.papers}; on paper and only attested: ${paper.attested.papers}`,
    paper && describePaper(paper),
    tied && `seats undecided: ${undecided}, for which these are tied: ${tied.join(", ")}`,
    short && `papers spoiled by too few marks: ${short}`,
    withdrawn && `withdrawn: ${withdrawn.join(", ")}`,
    elected_elsewhere && `elected in another contest: ${elected_elsewhere.join(", ")}`,
    (withdrawn ?? elected_elsewhere) &&
      isStv(rule) &&
      stages.length > 0 &&
      "papers that ranked only those are among the blank ones",
    unfilled && `seats unfilled: ${unfilled}`,
    reopened && "nominations are re-opened for those",
    ...limits.map(({ tag, waived }) => waived && `seats reserved for ${tag} that were opened to others: ${waived}`),
    without_limits &&
      `the limits changed the result, and without them these would have won: ${without_limits.join(", ")}`,
    lots.length > 0 && `a lot was drawn at stage ${lots.join(", ")}`,
  ];
  return [
    quota === undefined ? heading : `${heading}, quota ${quota}, ${stages.length} stages`,
    ...details.flatMap((line) => (line ? [`  ${line}`] : [])),
    ...(margin ? describeMargin(margin) : []),
  ];
}

/** Returns the lines on one log, and on what follows from it. */
function describeLog(report: Report): string[] {
  const { log, chains = [], links_checked, paired = [], rejected, seed, result, margins = {} } = report;
  const lines: string[] = [];
  if (log) {
    lines.push(`log: ${log.entries} entries, ${log.claims} claims, ${log.ballots} ballots`);
    lines.push(
      `unused credentials: ${log.unusedCredentials}`,
      `ballots that repeat randomness: ${log.repeatedRandomness}`,
      ...log.extensions.map(({ closes, cause }) => `closing time moved to ${utc(closes)}: ${CAUSES[cause]}`),
      ...log.stamped_claims.map(
        ({ party, group, claims }) => `claims after the last call, stamped by ${group} (${party}): ${claims}`,
      ),
      ...log.risks.map(({ party, kind, entries }) =>
        kind === "stated"
          ? `${party} went on from ${entries} entries on its operator's word that they were the latest`
          : `WARNING: ${party} accepted a risk (${kind}) at ${entries} entries, so ballots that have receipts may be missing`,
      ),
    );
  }
  for (const chain of new Set(chains.map((authors) => authors.join(", ")))) lines.push(`shuffled by: ${chain}`);
  if (links_checked !== undefined)
    lines.push(`shuffles that passed alone: ${links_checked} of ${chains.flat().length}`);
  for (const { party, box, list } of paired) {
    lines.push(`not proved alone: the list between ${party} and its partner in box ${box} is ${list}`);
  }
  for (const { entry, party, check, message } of rejected) {
    lines.push(`rejected: entry ${entry} by ${party} fails ${check}: ${message}`);
  }
  if (result?.incomplete) lines.push("INCOMPLETE RESULT: the paper ballots were given up, so no outcome is declared");
  if (result) {
    lines.push(
      `seed of the lots: ${seed ?? ""}`,
      "",
      `${result.ballots} ballots: ${(result.boxes?.length ?? 1) > 1 ? "of their papers in all boxes, " : ""}${result.blank} blank, ${result.spoiled} spoiled`,
    );
    if (result.on_paper) lines.push(`${result.on_paper} of those were on paper, and are attested and NOT verified`);
    const marginsById = new Map(Object.entries(margins));
    for (const contest of result.contests) lines.push(...describeContest(contest, marginsById.get(contest.id)));
    lines.push("");
  }
  return lines;
}

function describeRound(report: Report): string[] {
  const { round, election, void: given } = report;
  if (!round) return [];
  return [
    `ROUND ${round.number}: ${election?.fingerprint ?? "not read"}`,
    ...Object.entries(round.titles).map(([id, title]) => `${id}: ${title}`),
    ...(round.omitted.length > 0 ? [`held without: ${round.omitted.join(", ")}`] : []),
    ...describeLog(report),
    ...(given ? [`VOID: ${given.reason}`] : []),
    ...(given?.shares_may_have_left ? ["every mixer had shuffled, so a mixer may know the outcome"] : []),
    ...(report.result ? [] : [""]),
  ];
}

/** Writes a report for people. Its last line is the verdict. */
export function describe(report: Report): string {
  const { election, paired = [], result, rounds, failure, error, verdict } = report;
  const lines = election ? [election.title, `election: ${election.fingerprint}`, `groups: ${election.groups}`] : [];
  lines.push(...(rounds ? ["", ...rounds.flatMap(describeRound)] : describeLog(report)));
  if (report.void) lines.push(`VOID: ${report.void.reason}`);
  const why = failure ? `check ${failure.check}, at fault ${failure.party}: ${failure.message}` : error;
  if (verdict === "wrong") lines.push(`FAILED ${why}`);
  else if (verdict === "unfinished")
    lines.push(`COULD NOT FINISH, which does not show that the record is wrong: ${why}`);
  else if (election?.insecure) lines.push("VERIFIED, but on INSECURE groups, whose proofs prove nothing");
  else if (report.void) lines.push("VERIFIED, but the round is VOID, and has no result");
  else if (result?.incomplete) lines.push("VERIFIED, but the result is INCOMPLETE");
  else lines.push(paired.length > 0 ? `VERIFIED, but ${paired.length} shuffles only as half of a pair` : "VERIFIED");
  return lines.join("\n");
}

function describePaper({ proved, attested, decided }: NonNullable<ContestResult["paper"]>): string {
  if (proved.papers === 0 && attested.papers > 0) return "the count rests on paper ballots ALONE";
  return `the paper ballots ${decided ? "DECIDED" : "did not decide"} the outcome`;
}
