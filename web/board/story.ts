/** Puts each stage of an STV count into sentences: what it did, and why. */
import { at } from "../protocol/lists.ts";
import { excludedAt, orderOfElection, type Stage } from "../protocol/result.ts";
import type { Text } from "../ui/text.tsx";
import { hasQuota, isReopen, naming, quotaAt, votesOf, type ContestProps } from "./figures.ts";

function explainExclusion(text: Text, { contest, result }: ContestProps, index: number): string[] {
  const { t } = text;
  const { rule, stages } = result;
  const stage = at(stages, index);
  const before = at(stages, index - 1);
  const excluded = excludedAt(stage);
  const first = at(excluded, 0);
  const names = naming(text, contest)(excluded);
  if (excludedAt(before).includes(first)) return [t("stageNextBatch", { names })];

  const earlier = stages.slice(0, index);
  const elected = earlier.flatMap((each) => each.elected ?? []);
  const spared = earlier.some(({ guarded = [] }) => guarded.some((option) => !elected.includes(option)));
  const sparing = spared ? [t("stageSparing")] : [];
  const unmoved = index === stages.length - 1 && votesOf(stage, first) === votesOf(before, first);
  const inBatches = excluded.some((option) => votesOf(stage, option) > 0);
  const moving = t(unmoved ? "stageUnmoved" : inBatches ? "stageBatch" : "stageMoved");
  if (earlier.some(({ doomed }) => doomed?.includes(first))) return [t("stageDoomedOut", { names }), moving];
  if (rule === "scottish-stv" && excluded.length === 1)
    return [t("stageExclusion", { name: names, n: votesOf(before, first) }), ...sparing];
  return [t("stageLowest", { names }), ...sparing, moving];
}

/** Says what moved at a stage. */
function explainMove(text: Text, props: ContestProps, index: number): string[] {
  const { t } = text;
  const { contest, result } = props;
  const stage = at(result.stages, index);
  const before = result.stages[index - 1];
  if (!before) return [t("stageFirst")];
  if (excludedAt(stage).length > 0) return explainExclusion(text, props, index);
  if (!stage.surplus) return [t(result.rule === "meek" ? "stageKept" : "stageNameless")];
  const name = naming(text, contest)([stage.surplus]);
  const total = votesOf(before, stage.surplus);
  const quota = quotaAt(result, stage);
  return [t(result.rule === "ers97" ? "stageLastSurplus" : "stageSurplus", { name, total, n: total - quota, quota })];
}

function explainTie(text: Text, { contest }: ContestProps, { tied, tie_broken_at, lot }: Stage): string[] {
  const { t } = text;
  const names = naming(text, contest);
  if (!tied) return [];
  if (!lot && !tie_broken_at) return [t("stageTied", { names: names(tied) }), t("stageInOrder")];
  if (contest.rule === "meek") return [t("stageCloseLot", { names: names(tied) })];
  const settled = lot ? t("stageLot", { names: names(lot) }) : t("stageTieBroken", { n: tie_broken_at ?? 0 });
  return [t("stageTied", { names: names(tied) }), settled];
}

/** Says who won at a stage, and whose fate the limits then fixed. */
function explainEnd(text: Text, { contest, result }: ContestProps, stage: Stage): string[] {
  const { elected = [], seat_lot = [], guarded = [], doomed = [] } = stage;
  const winners =
    elected.length > 0
      ? orderOfElection(result)
          .flat()
          .filter((option) => elected.includes(option))
      : [];
  const reached = winners.filter((option) => hasQuota(result, stage, option));
  const below = winners.filter((option) => !reached.includes(option));
  const unopposed = result.rule !== "ers97" && !result.undecided;
  const wins = [
    ["stageElected", reached],
    ["stageDoomed", doomed],
    [unopposed ? "stageElectedBelow" : "stageElectedSafe", below],
  ] as const;
  const lists = [
    ["stageSeatLot", seat_lot],
    ...(contest.question
      ? ([
          ["stageChosen", winners],
          ["stageDoomed", doomed],
        ] as const)
      : wins),
    ["stageGuarded", guarded],
  ] as const;
  const names = naming(text, contest);
  const copies = elected.filter((option) => isReopen(contest, option));
  return [
    ...lists.flatMap(([key, options]) => (options.length > 0 ? [text.t(key, { names: names(options) })] : [])),
    ...copies.map((copy) => text.t("stageReopened", { name: names([copy]) })),
  ];
}

/** Explains one stage, counting from 0. */
export function explainStage(text: Text, props: ContestProps, index: number): string[] {
  const { result } = props;
  const stage = at(result.stages, index);
  const quota = quotaAt(result, stage);
  const changed = quota !== quotaAt(result, result.stages[index - 1] ?? stage);
  return [
    ...explainMove(text, props, index),
    ...explainTie(text, props, stage),
    ...(changed ? [text.t("stageQuota", { quota })] : []),
    ...explainEnd(text, props, stage),
  ];
}
