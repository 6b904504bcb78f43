import type { ContestResult } from "../protocol/result.ts";
import type { Report } from "./report.ts";

function describeContest({ id, rule, valid, blank, quota, stages, winners }: ContestResult): string[] {
  const heading = `${id} (${rule}): ${valid} valid, ${blank} blank`;
  const lots = stages.filter(({ lot }) => lot).map(({ stage }) => stage);
  return [
    quota === undefined ? heading : `${heading}, quota ${quota}, ${stages.length} stages`,
    rule === "motion" ? `  ${winners[0] === 1 ? "carried" : "not carried"}` : `  elected: ${winners.join(", ")}`,
    ...(lots.length > 0 ? [`  a lot was drawn at stage ${lots.join(", ")}`] : []),
  ];
}

/** Writes a report for people. Its last line is the verdict. */
export function describe({ election, log, chain, rejected, seed, result, failure }: Report): string {
  const lines: string[] = [];
  if (election) lines.push(election.title, `election: ${election.fingerprint}`, `groups: ${election.groups}`);
  if (log) {
    lines.push(`log: ${log.entries} entries, ${log.claims} claims, ${log.ballots} ballots`);
    lines.push(
      `unused credentials: ${log.unusedCredentials}`,
      `ballots that repeat randomness: ${log.repeatedRandomness}`,
    );
  }
  if (chain) lines.push(`shuffled by: ${chain.join(", ")}`);
  for (const { entry, party, check, message } of rejected) {
    lines.push(`rejected: entry ${entry} by ${party} fails ${check}: ${message}`);
  }
  if (result) {
    lines.push(
      `seed of the lots: ${seed ?? ""}`,
      "",
      `${result.ballots} ballots: ${result.blank} blank, ${result.spoiled} spoiled`,
    );
    lines.push(...result.contests.flatMap(describeContest), "");
  }
  if (failure) lines.push(`FAILED check ${failure.check}, at fault ${failure.party}: ${failure.message}`);
  else lines.push(election?.insecure ? "VERIFIED, but on INSECURE groups, whose proofs prove nothing" : "VERIFIED");
  return lines.join("\n");
}
