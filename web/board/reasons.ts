/** Puts a contest's result into sentences: its rule, and why it ended as it did. */
import { at } from "../protocol/lists.ts";
import type { Contest } from "../protocol/manifest.ts";
import { isStv } from "../protocol/marks.ts";
import { orderOfElection, type ContestResult } from "../protocol/result.ts";
import { readShare } from "../protocol/share.ts";
import { explainSeats } from "../ui/rules.ts";
import type { Text } from "../ui/text.tsx";
import { naming, quotaAt, votesOf, type ContestProps } from "./figures.ts";
import { shareReached } from "./percent.ts";

/** Returns the votes for it that a motion needed. A result of version 1 does not say, and has only simple majorities. */
export function votesNeeded({ motion, stages }: ContestResult): number {
  return motion?.votes_needed ?? Math.floor((votesOf(at(stages, 0), 1) + votesOf(at(stages, 0), 2)) / 2) + 1;
}

function explainMotion({ t, locale }: Text, result: ContestResult): string[] {
  const [votesFor, against] = [votesOf(at(result.stages, 0), 1), votesOf(at(result.stages, 0), 2)];
  const { motion } = result;
  const met = motion?.majority_met ? readShare(motion.majority ?? "") : undefined;
  const share = shareReached(locale, votesFor / Math.max(1, votesFor + against), met);
  const sentences = [
    motion?.majority ? t("motionMajority", { share: motion.majority }) : t("motionSimple"),
    t("motionVotes", { needed: votesNeeded(result), n: votesFor, share }),
  ];
  if (!motion?.quorum) return sentences;
  const members = { needed: motion.members_needed, n: result.valid };
  return motion.quorum_met ? [...sentences, t("quorumMet", members)] : [t("quorumShort", members), ...sentences];
}

function explainQuota({ t }: Text, result: ContestResult): string[] {
  const { rule, question, limits, stages, valid_votes = result.valid } = result;
  const fixed = rule === "scottish-stv" ? "quotaScottish" : "quotaFalling";
  return [
    t("ruleStv", { n: valid_votes }),
    t(limits ? "quotaLimited" : question ? "quotaOfAnswers" : fixed, { quota: quotaAt(result, at(stages, 0)) }),
    ...(rule === "ers97" ? [t("quotaTied")] : []),
    ...(rule === "meek" ? [t("figuresCut")] : []),
  ];
}

function explainLimits(text: Text, { contest, result }: ContestProps): string[] {
  const { t, own } = text;
  const { limits, winners, without_limits: free = winners } = result;
  if (!limits) return [];
  const names = naming(text, contest);
  const holders = (tag: string) =>
    (contest.candidates ?? []).flatMap(({ tags }, i) => (tags?.includes(tag) ? i + 1 : []));
  const listing = (key: "limitGained" | "limitLost" | "limitHolders", options: number[], tag = "") =>
    options.length > 0 ? [t(key, { tag, names: names(options) })] : [];
  return [
    result.without_limits ? t("limitsDecided", { names: names(free) }) : t("limitsIdle"),
    ...listing(
      "limitGained",
      winners.filter((option) => !free.includes(option)),
    ),
    ...listing(
      "limitLost",
      free.filter((option) => !winners.includes(option)),
    ),
    ...limits.flatMap(({ tag, elected, waived }) => [
      ...listing("limitHolders", holders(tag), own(tag).text),
      t("limitElected", { tag: own(tag).text, n: elected }),
      ...(waived ? [t("limitWaived", { tag: own(tag).text, n: waived })] : []),
    ]),
  ];
}

/** Gives whatever, beside the votes, made the winners what they are. */
function explainWinners(text: Text, props: ContestProps): string[] {
  const { t } = text;
  const { contest, result } = props;
  const names = naming(text, contest);
  const { winners, withdrawn, elected_elsewhere, unfilled = 0, reopened = 0, undecided = 0, tied } = result;
  const { lot } = at(result.stages, 0);
  const ranked = isStv(contest.rule);
  const sentences: string[] = [];
  if (tied) sentences.push(t("resultTied", { names: names(tied), n: undecided }));
  if (result.too_many_ties) sentences.push(t("tooManyTies"));
  if (reopened) sentences.push(t("resultReopened", { n: reopened }));
  if (unfilled > reopened) sentences.push(t("resultUnfilled", { n: unfilled - reopened }));
  sentences.push(...explainLimits(text, props));
  if (lot) {
    const drawn = names(lot.filter((option) => winners.includes(option)));
    sentences.push(t("approvalLot", { names: names(lot), drawn }));
  }
  for (const level of ranked && !contest.question ? orderOfElection(result) : []) {
    if (level.length > 1) sentences.push(t("electedLevel", { names: names(level) }));
  }
  if (elected_elsewhere) sentences.push(t("resultElsewhere", { names: names(elected_elsewhere) }));
  if (withdrawn) sentences.push(t("resultWithdrawn", { names: names(withdrawn) }));
  if ((withdrawn ?? elected_elsewhere) && ranked) sentences.push(t("resultWithdrawnBlank"));
  return sentences;
}

function explainChair({ t, option }: Text, { contest, result }: ContestProps): string[] {
  if (!result.motion?.chair) return [];
  const { votes: n, direction } = result.motion.chair;
  return [direction ? t("chairDirected", { n, answer: option(contest, direction).text }) : t("chairSilent", { n })];
}

/** Returns a contest's explanation in paragraphs. `all` holds the election's contests. */
export function explainContest(text: Text, props: ContestProps, all: readonly Contest[]): string[] {
  const { contest, result } = props;
  if (contest.rule === "motion") return [explainMotion(text, result).join(" "), ...explainChair(text, props)];
  const paragraphs = [
    [...explainSeats(text, contest, all), ...explainWinners(text, props)],
    isStv(contest.rule) ? explainQuota(text, result) : [],
  ];
  return paragraphs.map((sentences) => sentences.join(" ")).filter(Boolean);
}
