/** The result: its totals, and each contest with the reasons for its outcome. Every figure here is signed. */
import type { Board } from "../client/board.ts";
import { at } from "../protocol/lists.ts";
import { Busy, Fact, Icon, Notice } from "../ui/parts.tsx";
import { OptionName, Own, useText } from "../ui/text.tsx";
import { useWatch } from "../ui/watch.ts";
import { Panel } from "./panel.tsx";
import { explainContest, type ContestProps } from "./reasons.ts";
import { readResult } from "./signed.ts";
import { Stages } from "./stages.tsx";
import { Totals } from "./totals.tsx";

function ContestPanel(props: ContestProps) {
  const { contest, result } = props;
  const text = useText();
  const { t } = text;
  return (
    <Panel title={<Own text={contest.title} />}>
      {contest.text && (
        <p class="prose wording">
          <Own text={contest.text} />
        </p>
      )}
      <div class="outcome">
        {contest.rule === "motion" ? (
          <strong>{t(result.winners[0] === 1 ? "carried" : "lost")}</strong>
        ) : (
          <>
            <span class="muted">{t(result.winners.length > 0 ? "elected" : "nobodyElected")}</span>
            {result.winners.map((option) => (
              <strong key={option}>
                <Icon name="good" /> <OptionName contest={contest} option={option} />
              </strong>
            ))}
          </>
        )}
      </div>
      <p>{explainContest(text, props).join(" ")}</p>
      {contest.rule === "scottish-stv" ? <Stages {...props} /> : <Totals {...props} index={0} />}
      <p class="muted">{t("contestTotals", { valid: result.valid, blank: result.blank })}</p>
    </Panel>
  );
}

export function ResultPanels({ board }: { board: Board }) {
  const { t, number } = useText();
  const { value: result } = useWatch(
    (signal) => readResult(board, signal),
    () => undefined,
  );
  return (
    <>
      <Panel title={t("result")}>
        {result ? (
          <>
            <Notice tone="good">{t("resultSigned")}</Notice>
            <dl class="facts figures">
              <Fact label="ballots">{number(result.ballots)}</Fact>
              <Fact label="blankBallots">{number(result.blank)}</Fact>
              <Fact label="spoiledBallots">{number(result.spoiled)}</Fact>
            </dl>
          </>
        ) : (
          <Busy label="replicasAsking" />
        )}
      </Panel>
      {result &&
        board.election.manifest.contests.map((contest, i) => (
          <ContestPanel key={contest.id} contest={contest} result={at(result.contests, i)} />
        ))}
    </>
  );
}
