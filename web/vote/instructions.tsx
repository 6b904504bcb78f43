/** Tells a member how to mark a contest. */
import type { Contest } from "../protocol/manifest.ts";
import { isStv, leastMarks, mostMarks } from "../protocol/marks.ts";
import { Disclosure } from "../ui/parts.tsx";
import { explainRule, explainSeats } from "../ui/rules.ts";
import { useText, type Text } from "../ui/text.tsx";
import type { Marker, Question } from "./ballot.tsx";

/** Gives what a motion needs beyond more votes for than against, and what becomes of a vote that is left to the chair. */
function thresholds({ t }: Text, { majority, quorum, chair_decides }: Contest): string[] {
  return [
    ...(majority ? [t("motionMajority", { share: majority })] : []),
    ...(quorum ? [t("motionQuorum", { n: quorum })] : []),
    ...(chair_decides ? [t("chairHelp")] : []),
  ];
}

function instructions(text: Text, { contest, shape, withdrawn }: Question): string[] {
  const { t } = text;
  const most = mostMarks(shape);
  const least = leastMarks(shape, withdrawn.length);
  const ranked = isStv(shape.rule);
  if (!ranked && most === 1 && (shape.rule === "motion" || shape.question)) {
    return [t("motionHelp"), ...thresholds(text, contest)];
  }
  const sentences = [t(ranked ? "rankHelp" : shape.question ? "answersHelp" : "approveHelp")];
  if (least > 1) sentences.push(t("leastMarks", { n: least }));
  else if (ranked && most === shape.options) sentences.push(t("rankAny"));
  if (!ranked || most < shape.options) sentences.push(t("mostMarks", { n: most }));
  return sentences;
}

/** Stands above the options. A motion among others is `brief`, and gives only its thresholds. */
export function Instructions({ voter, question, brief }: { voter: Marker; question: Question; brief?: boolean }) {
  const text = useText();
  const { contest, withdrawn } = question;
  const steps = brief ? [] : instructions(text, question);
  const notes = brief ? thresholds(text, contest) : [];
  if (contest.seats) notes.push(...explainSeats(text, contest, voter.election.manifest.contests));
  const names = withdrawn.map((option) => text.option(contest, option).text);
  return (
    <>
      {steps.length + notes.length > 0 && (
        <p>
          {steps.join(" ")} <span class="muted">{notes.join(" ")}</span>
        </p>
      )}
      {names.length > 0 && <p class="correction">{text.t("withdrawnList", { names: text.list(names) })}</p>}
    </>
  );
}

/** Stands below the options, with what a member can vote without. */
export function Counting({ contest }: { contest: Contest }) {
  const text = useText();
  if (!contest.seats) return null;
  return (
    <Disclosure title="howCounted">
      <p>{explainRule(text, contest).join(" ")}</p>
      {contest.shuffle && <p>{text.t("shuffled")}</p>}
    </Disclosure>
  );
}
