/** Keeps a contest's online votes, which are proved, apart from its paper ones, which are only attested. */
import { at } from "../protocol/lists.ts";
import { isStv } from "../protocol/marks.ts";
import { Disclosure, Notice } from "../ui/parts.tsx";
import { OptionName, useText } from "../ui/text.tsx";
import { Wording } from "../ui/wording.tsx";
import type { ContestProps } from "./figures.ts";
import { Panel } from "./panel.tsx";

/** A contest whose paper ballots were given up. It keeps the ballot's order, which suggests no winner. */
export function OnlineOnly({ contest, result: { online_votes = [], valid, blank } }: ContestProps) {
  const { t, number } = useText();
  return (
    <Panel title={<Wording contest={contest} />}>
      <Notice tone="warn" title={t("incompleteTitle")}>
        {t(isStv(contest.rule) ? "onlineFirsts" : "onlineVotes")}
      </Notice>
      <ul class="plain rows totals">
        {online_votes.map((votes, i) => (
          <li key={i}>
            <span class="name">
              <OptionName contest={contest} option={i + 1} />
            </span>
            <span class="figure">{number(votes)}</span>
          </li>
        ))}
      </ul>
      <p class="muted">{t("contestTotals", { valid, blank })}</p>
    </Panel>
  );
}

export function PaperNote({ contest, result: { paper } }: ContestProps) {
  const { t } = useText();
  if (!paper) return null;
  const { proved, attested, decided } = paper;
  return (
    <>
      <Notice tone={decided ? "warn" : "info"} title={t(decided ? "paperDecided" : "paperIdle")}>
        {t("paperSets", { online: proved.papers, paper: attested.papers })}
      </Notice>
      <Disclosure title="paperApart">
        <ul class="plain rows totals">
          {proved.votes.map((online, i) => (
            <li key={i}>
              <span class="name">
                <OptionName contest={contest} option={i + 1} />
              </span>
              <span class="figure">{t("paperVotes", { online, paper: at(attested.votes, i) })}</span>
            </li>
          ))}
        </ul>
      </Disclosure>
    </>
  );
}
