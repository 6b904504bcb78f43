/** Tells a member how to mark a contest. */
import type { Contest } from "../protocol/manifest.ts";
import { isStv, leastMarks, mostMarks } from "../protocol/marks.ts";
import type { Text } from "../ui/text.tsx";
import type { Question } from "./ballot.tsx";

/** Gives what a motion needs beyond more votes for than against, and what becomes of a vote that is left to the chair. */
export function thresholds({ t }: Text, { majority, quorum, chair_decides }: Contest): string[] {
  return [
    ...(majority ? [t("motionMajority", { share: majority })] : []),
    ...(quorum ? [t("motionQuorum", { n: quorum })] : []),
    ...(chair_decides ? [t("chairHelp")] : []),
  ];
}

export function instructions(text: Text, { contest, shape, withdrawn }: Question): string[] {
  const { t } = text;
  const most = mostMarks(shape);
  const least = leastMarks(shape, withdrawn.length);
  const ranked = isStv(shape.rule);
  if (!ranked && most === 1 && (shape.rule === "motion" || shape.question)) {
    return [t("motionHelp"), ...thresholds(text, contest)];
  }
  const sentences = [t(ranked ? "rankHelp" : shape.question ? "answersHelp" : "approveHelp")];
  if (least > 1) sentences.push(t("leastMarks", { n: least }));
  else if (ranked) sentences.push(t("rankAny"));
  if (!ranked || most < shape.options) sentences.push(t("mostMarks", { n: most }));
  return sentences;
}
