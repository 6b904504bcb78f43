/** The quick vote. It only marks the ballot and opens the review, so nothing that is sent or stored shows that it was used. */
import { Action } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { ballotOf, type Sheet } from "./ballot.tsx";
import type { Part } from "./paging.tsx";

/** Offers it on the ballot's first screen, if any of the member's contests has recommended marks. */
export function QuickVote({ vote, poll, go, part }: Sheet & { part: Part }) {
  const { t } = useText();
  const { questions, marks } = ballotOf(vote.voter, poll);
  if (part.number > 1 || part.changing || !questions.some(({ contest }) => contest.recommended)) return null;
  function fill() {
    const filled = [...marks];
    for (const { index, contest, marked, withdrawn } of questions) {
      if (marked.length === 0) filled[index] = (contest.recommended ?? []).filter((each) => !withdrawn.includes(each));
    }
    vote.mark(filled);
    go({ is: "review" });
  }
  return (
    <section class="card" aria-label={t("quickTitle")}>
      <p>
        <strong>{t("quickTitle")}.</strong> {t("quickText")}
      </p>
      <div class="actions">
        <Action label="quickDo" onClick={fill} />
      </div>
    </section>
  );
}
